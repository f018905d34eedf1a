//! The handles that every part of a node shares: its settings, its connections and its view of the cluster.

use super::data_directory::DataDirectory;
use anyhow::Context;
use layerpool_control::{ChainView, Control, ControlView, DeploymentView, StoredState};
use layerpool_jobs::{Disk, JobService};
use layerpool_membership::{MemberMap, Membership, MembershipConfig, has_always_been_alone};
use layerpool_transport::{Admission, ClusterCredentials, Identity, Transport};
use layerpool_types::{Chain, NodeFacts, NodeId, ShardKey, ShardSet, Share, Stage, WorkerReport};
use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};
use tokio::sync::watch;

/// The delay after a background task has failed for a local reason, such as a full disk.
const RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct NodeContext {
    pub data_directory: Arc<DataDirectory>,
    pub transport: Transport,
    pub membership: Membership,
    pub control: Control,
    pub jobs: Arc<JobService>,
    pub wait_notices: Arc<super::name_confirmation::WaitNotices>,
}

impl NodeContext {
    /// Starts the transport, gossip with `facts`, the control plane, which sends `reports` to the leader, and the jobs' store.
    pub async fn connect_to_cluster(
        data_directory: DataDirectory,
        credentials: ClusterCredentials,
        facts: NodeFacts,
        job_disk: Arc<Disk>,
        reports: watch::Receiver<WorkerReport>,
    ) -> anyhow::Result<Self> {
        let (path, settings) = (data_directory.get_path().to_owned(), data_directory.get_settings());
        let listen = settings.get_listen_address();
        let identity = Identity::load_or_create(&path)?;
        let is_only_member = settings.is_creator && has_always_been_alone(&path, identity.get_node_id());
        let mut stored_state = match data_directory.take_unstored_state() {
            Some(state) => StoredState::from_unstored(&path, credentials.cluster_id, state),
            None => StoredState::load_or_create(&path, credentials.cluster_id, identity.get_node_id(), is_only_member)?,
        };
        stored_state.is_new_cluster = settings.has_new_cluster;
        if stored_state.is_empty() {
            // A creator that has lost its state gets it from the members, like a machine that joins.
            data_directory.update_settings(|settings| settings.is_creator = false)?;
        }
        let admission = stored_state.build_admission(credentials.secret);
        let transport = Transport::bind_address(identity, credentials.cluster_id, admission, listen).await;
        let transport = transport.with_context(|| format!("cannot listen on {listen}; pass another --listen"))?;
        let config = MembershipConfig {
            is_discovery_enabled: settings.uses_discovery(),
            is_founder: settings.is_creator,
            peers: settings.peers,
            hints: settings.hints,
            data_directory: Some(path.clone()),
        };
        let membership = Membership::start_service(transport.clone(), config, facts)?;
        let control = Control::start_service(
            transport.clone(),
            membership.clone(),
            stored_state,
            (credentials.secret, settings.has_new_secret),
            reports,
        );
        tokio::spawn(store_rotated_secrets(transport.watch_admission(), credentials, path));
        Ok(Self {
            data_directory: Arc::new(data_directory),
            jobs: super::jobs::start_service(job_disk, &transport, &membership, &control),
            transport,
            membership,
            control,
            wait_notices: Arc::default(),
        })
    }

    pub fn get_members(&self) -> Arc<MemberMap> {
        self.membership.watch_members().borrow().clone()
    }

    pub fn get_id(&self) -> NodeId {
        self.transport.get_node_id()
    }

    pub fn get_view(&self) -> Arc<ControlView> {
        self.control.watch_view().borrow().clone()
    }

    /// Whether the committed state admits this node and no other.
    pub fn is_only_member(&self) -> bool {
        self.get_view().nodes.iter().filter(|(_, record)| !record.is_removed).map(|(id, _)| *id).eq([self.get_id()])
    }

    pub fn has_stage(&self, chain: &ChainView) -> bool {
        self.list_own_stages(&chain.chain).next().is_some()
    }

    /// The chains of all deployments in which this node has a stage.
    pub fn iter_own_chains<'a>(
        &'a self,
        view: &'a ControlView,
    ) -> impl Iterator<Item = (&'a DeploymentView, &'a ChainView)> {
        view.iter_chains().filter(|(_, chain)| self.has_stage(chain))
    }

    /// The same for the default model alone.
    pub fn list_own_chains<'a>(&'a self, view: &'a ControlView) -> impl Iterator<Item = &'a ChainView> {
        view.chains.iter().filter(|chain| self.has_stage(chain))
    }

    pub fn list_own_stages<'a>(&self, chain: &'a Chain) -> impl Iterator<Item = (usize, &'a Stage)> + use<'a> {
        let id = self.get_id();
        chain.stages.iter().enumerate().filter(move |(_, stage)| stage.node == id)
    }

    pub fn list_own_shards(&self, chain: &Chain) -> ShardSet {
        self.list_own_stages(chain).flat_map(|(_, stage)| stage.list_shards(chain.get_layer_count())).collect()
    }

    /// Each shard of `list_own_shards`, with the share of it that this node loads.
    pub fn list_own_shares(&self, chain: &Chain) -> BTreeSet<(ShardKey, Share)> {
        let list_shares = |(_, stage): (usize, &Stage)| {
            Vec::from_iter(stage.list_shards(chain.get_layer_count()).map(|key| (key, stage.get_shard_share(key))))
        };
        self.list_own_stages(chain).flat_map(list_shares).collect()
    }

    /// Runs `apply_value` for each new value that `select_value` finds in the view. A newer value cancels the run, and a
    /// failed run is repeated.
    pub async fn follow_view<T: Clone + PartialEq, F: Future<Output = anyhow::Result<()>>>(
        &self,
        select_value: impl Fn(&ControlView) -> Option<T>,
        apply_value: impl Fn(T) -> F,
    ) {
        let mut views = self.control.watch_view();
        loop {
            let value = select_value(&views.borrow_and_update());
            let apply_until_done = async {
                while let Some(value) = value.clone()
                    && let Err(error) = apply_value(value).await
                {
                    tracing::warn!("{error:#}");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                std::future::pending().await
            };
            tokio::select! {
                () = apply_until_done => {}
                result = views.wait_for(|view| select_value(view) != value) => if result.is_err() { return },
            }
        }
    }
}

/// Keeps the secret of the stored `credentials` current, so that a node that loses its state accepts no replaced join code.
async fn store_rotated_secrets(
    mut admission: watch::Receiver<Admission>,
    mut credentials: ClusterCredentials,
    data_directory: PathBuf,
) {
    let is_replaced =
        |admission: &Admission, secret| admission.secret != secret && admission.replaced_secrets.contains(&secret);
    while let Ok(secret) = admission.wait_for(|new| is_replaced(new, credentials.secret)).await.map(|new| new.secret) {
        let path = data_directory.clone();
        match tokio::task::spawn_blocking(move || credentials.store_rotation(secret, &path)).await {
            Ok(Ok(rotated)) => credentials = rotated,
            _ => tokio::time::sleep(RETRY_DELAY).await,
        }
    }
}
