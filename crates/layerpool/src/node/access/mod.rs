//! Creates and revokes the cluster's keys and links, and keeps this node's access policy current.
//!
//! Only the committed state makes a key or a link valid. A revocation is in force even before its commit.

mod commands;
mod gossip;
mod key_file;
mod policy;
mod reachability;
mod second_copy;

pub use policy::list_blocked_gateways;
pub use second_copy::{SecondCopy, announce_departure, wait_for_second_copy};

use super::context::NodeContext;
use layerpool_api::AccessPolicy;
use parking_lot::Mutex;
use policy::PolicyInputs;
use std::sync::Arc;
use tokio::sync::watch;

pub struct AccessManager {
    context: NodeContext,
    policy: watch::Sender<AccessPolicy>,
    /// Held while a policy is built and published.
    policy_lock: Mutex<()>,
    /// As `PolicyInputs::gateway_port`.
    gateway_port: watch::Sender<Option<u16>>,
    /// `None` without discovery.
    host_name: Option<String>,
    name_rank: watch::Sender<Option<u32>>,
    /// As `PolicyInputs::is_cut_off`.
    is_cut_off: watch::Sender<bool>,
}

impl super::Node {
    /// To call once the API has started.
    pub fn apply_key_file(&self) {
        tokio::spawn(self.access.clone().apply_key_file());
    }
}

impl AccessManager {
    pub fn start_service(context: NodeContext) -> Arc<Self> {
        let host_name = format!("layerpool-{:.6}.local", context.transport.get_cluster_id());
        let name_rank = watch::Sender::new(None);
        let has_name = context.membership.serve_host_name(host_name.clone(), name_rank.subscribe());
        tokio::spawn(gossip::exchange_revocations(context.clone()));
        let manager = Arc::new(Self {
            policy: watch::Sender::default(),
            policy_lock: Mutex::default(),
            gateway_port: watch::Sender::default(),
            host_name: has_name.then_some(host_name),
            name_rank,
            is_cut_off: watch::Sender::default(),
            context,
        });
        manager.refresh_policy();
        tokio::spawn(manager.clone().publish_policies());
        if has_name {
            tokio::spawn(manager.clone().check_paths());
        }
        manager
    }

    pub fn watch_policy(&self) -> watch::Receiver<AccessPolicy> {
        self.policy.subscribe()
    }

    pub fn publish_gateway_port(&self, port: Option<u16>) {
        if send_if_changed(&self.gateway_port, port) {
            self.context.membership.update_facts(|facts| facts.gateway_port = port);
            self.refresh_policy();
        }
    }

    async fn publish_policies(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let (mut views, mut members) = (self.context.control.watch_view(), self.context.membership.watch_members());
        let mut is_cut_off = self.is_cut_off.subscribe();
        loop {
            self.refresh_policy();
            let has_keys = !self.policy.borrow().keys.is_empty();
            tokio::select! {
                result = views.changed() => result?,
                result = members.changed(), if has_keys => result?,
                result = is_cut_off.changed() => result?,
            }
        }
    }

    fn refresh_policy(&self) {
        let _guard = self.policy_lock.lock();
        let inputs = PolicyInputs {
            node: self.context.get_id(),
            cluster_id: self.context.transport.get_cluster_id(),
            listen_address: self.context.transport.get_local_address().ip(),
            host_name: self.host_name.as_deref(),
            view: self.context.get_view(),
            members: self.context.get_members(),
            gateway_port: *self.gateway_port.borrow(),
            is_cut_off: *self.is_cut_off.borrow(),
        };
        send_if_changed(&self.policy, inputs.build_policy());
        send_if_changed(&self.name_rank, inputs.compute_name_rank());
    }
}

fn send_if_changed<T: PartialEq>(sender: &watch::Sender<T>, value: T) -> bool {
    sender.send_if_modified(|current| std::mem::replace(current, value) != *current)
}
