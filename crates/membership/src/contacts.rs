//! First contacts: the join code's hints, configured peers and remembered peers. They are retried forever, since a
//! node that has found some members may still be apart from the rest.

use crate::driver::Driver;
use crate::{MemberMap, MemberState, MembershipConfig};
use futures::stream::{FuturesUnordered, StreamExt};
use layerpool_transport::{Service, read_state_file, write_state_file};
use layerpool_types::NodeId;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::{sync::mpsc, time::sleep};

const FILE_NAME: &str = "peers";
const MAX_REMEMBERED_COUNT: usize = 64;
const REMEMBERED_ATTEMPTS_PER_ROUND: usize = 3;
const MAX_PENDING_ATTEMPTS: usize = 32;
const MAX_REPORTED_ERROR_COUNT: usize = 8;
const ALONE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RememberedPeers {
    /// Rounded up to a power of two, so that the file is rarely rewritten.
    pub cluster_size: usize,
    /// Includes this node, for [`detect_duplicate`].
    addresses: BTreeMap<NodeId, Arc<[SocketAddr]>>,
}

impl RememberedPeers {
    /// The file is a cache, so an unreadable one counts as empty.
    pub fn load_from_directory(data_directory: &Path) -> Self {
        let result = read_state_file(&data_directory.join(FILE_NAME));
        result
            .inspect_err(|error| tracing::warn!(%error, "cannot read the remembered peers"))
            .ok()
            .flatten()
            .unwrap_or_default()
    }

    /// Refreshes known addresses and adds live members. When full, it replaces the dead.
    fn merge_members(&mut self, local: NodeId, members: &MemberMap) {
        let is_live = |node: &NodeId| members.get(node).is_some_and(|member| member.state != MemberState::Dead);
        for (node, addresses) in &mut self.addresses {
            if let Some(member) = members.get(node).filter(|member| !member.addresses.is_empty()) {
                *addresses = member.addresses.clone();
            }
        }
        self.addresses.entry(local).or_insert_with(|| members[&local].addresses.clone());
        let live_count = self.addresses.keys().filter(|node| is_live(node)).count();
        let candidates = members.iter().filter(|(node, _)| is_live(node) && !self.addresses.contains_key(node));
        let added = candidates.choose_multiple(&mut rand::rng(), MAX_REMEMBERED_COUNT.saturating_sub(live_count));
        if self.addresses.len() + added.len() > MAX_REMEMBERED_COUNT {
            self.addresses.retain(|node, _| is_live(node));
        }
        self.addresses.extend(added.into_iter().map(|(node, member)| (*node, member.addresses.clone())));
        self.cluster_size = self.cluster_size.max(members.len().next_power_of_two());
    }
}

/// Whether `node` has run in `data_directory`, and has never met another member.
pub fn has_always_been_alone(data_directory: &Path, node: NodeId) -> bool {
    RememberedPeers::load_from_directory(data_directory).addresses.keys().eq([&node])
}

/// Looks for a running original at the addresses that this data directory last had. Gossip would find it too, but only
/// after the two processes have disturbed each other for a few seconds.
pub(crate) async fn detect_duplicate(driver: Arc<Driver>, remembered: RememberedPeers) {
    let Some(addresses) = remembered.addresses.get(&driver.transport.get_node_id()) else { return };
    let mut checks: FuturesUnordered<_> =
        addresses.iter().map(|address| driver.transport.has_duplicate_at(*address)).collect();
    while let Some(is_duplicate) = checks.next().await {
        driver.is_duplicate.send_modify(|known| *known |= is_duplicate);
    }
}

/// Keeps the file of remembered peers current.
pub(crate) async fn remember_peers(driver: Arc<Driver>, data_directory: PathBuf, mut saved: RememberedPeers) {
    let mut members = driver.members.subscribe();
    members.mark_changed();
    let mut has_failed = false;
    while members.changed().await.is_ok() {
        let mut peers = saved.clone();
        peers.merge_members(driver.transport.get_node_id(), &members.borrow_and_update());
        if peers != saved {
            let (path, contents) = (data_directory.join(FILE_NAME), peers.clone());
            match tokio::task::spawn_blocking(move || write_state_file(&path, &contents)).await {
                Ok(Err(error)) if !std::mem::replace(&mut has_failed, true) => {
                    tracing::warn!(%error, "cannot save the remembered peers");
                }
                Ok(Ok(())) => (saved, has_failed) = (peers, false),
                _ => {}
            }
        }
        sleep(Duration::from_millis(200 + 20 * driver.count_live() as u64)).await;
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Contact {
    Address(SocketAddr),
    /// Resolved again for each attempt.
    HostAndPort(String),
}

/// Contacts the configured and remembered peers, and each address from `discovered`.
pub(crate) async fn contact_peers(
    driver: Arc<Driver>,
    config: MembershipConfig,
    remembered: RememberedPeers,
    mut discovered: mpsc::Receiver<SocketAddr>,
) {
    let hints = config.hints.into_iter().map(Contact::Address);
    let configured: Vec<_> = hints.chain(config.peers.into_iter().map(Contact::HostAndPort)).collect();
    // The node that last answered at each contact. While it is a live member, the contact is not needed.
    let mut answers = BTreeMap::new();
    let mut attempts = FuturesUnordered::new();
    // A contact that answers slowly is overloaded by other joiners, and a second attempt would add to that load.
    let mut pending = BTreeSet::new();
    let mut retry_timer = std::pin::pin!(sleep(Duration::ZERO));
    let mut retry_interval = ALONE_RETRY_INTERVAL / 16;
    loop {
        let mut contacts = Vec::new();
        tokio::select! {
            Some(address) = discovered.recv() => contacts.push(Contact::Address(address)),
            Some((contact, result)) = attempts.next() => {
                pending.remove(&contact);
                match result {
                    Ok(peer) if configured.contains(&contact) => drop(answers.insert(contact, peer)),
                    Ok(_) => {}
                    Err(error) => {
                        tracing::debug!(%error, "first contact failed");
                        let mut errors = driver.contact_errors.lock();
                        errors.retain(|(other, _)| *other != contact);
                        errors.truncate(MAX_REPORTED_ERROR_COUNT - 1);
                        errors.insert(0, (contact, io::Error::to_string(&error)));
                    }
                }
            }
            () = &mut retry_timer => {
                // The cluster as a whole makes about one round a second.
                let live_count = driver.count_live();
                if rand::random_range(0..live_count) == 0 {
                    let is_needed = |contact: &&Contact| !answers.get(*contact).is_some_and(|peer| driver.is_live(*peer));
                    contacts.extend(configured.iter().filter(is_needed).cloned());
                    let absent: Vec<_> = remembered.addresses.iter().filter(|(node, _)| !driver.is_live(**node)).collect();
                    let selected = absent.choose_multiple(&mut rand::rng(), REMEMBERED_ATTEMPTS_PER_ROUND);
                    contacts.extend(selected.flat_map(|(_, addresses)| addresses.iter().copied().map(Contact::Address)));
                }
                contacts.extend(driver.transport.take_unknown_sender_address().map(Contact::Address));
                retry_interval = ALONE_RETRY_INTERVAL.min(retry_interval * 2);
                retry_timer.set(driver.transport.get_clock().sleep_until_tick(retry_interval));
            }
        }
        contacts.retain(|contact| pending.len() < MAX_PENDING_ATTEMPTS && pending.insert(contact.clone()));
        attempts.extend(contacts.into_iter().map(|contact| async {
            let result = attempt_contact(&driver, &contact).await;
            (contact, result)
        }));
    }
}

/// Exchanges state with the member at `contact`, unless it is already known to be live.
async fn attempt_contact(driver: &Driver, contact: &Contact) -> io::Result<NodeId> {
    let addresses = match contact {
        Contact::Address(address) => vec![*address],
        Contact::HostAndPort(text) => match tokio::net::lookup_host(text).await {
            Ok(addresses) => addresses.collect(),
            Err(error) => return Err(io::Error::new(error.kind(), format!("cannot resolve {text}: {error}"))),
        },
    };
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in addresses {
        result = driver.transport.connect_to_address(address, Service::Gossip).await.map_err(io::Error::from);
        if result.is_ok() {
            break;
        }
    }
    let connection = result?;
    let peer = connection.get_peer();
    if !driver.is_live(peer) {
        driver.start_sync(connection).await?;
    }
    Ok(peer)
}
