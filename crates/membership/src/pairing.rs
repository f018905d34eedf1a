//! Pairing over the LAN: a new machine announces that it waits, and a member that was given its code dials it.

use crate::discovery::{Announcement, DiscoveryPacket, DiscoverySocket, Observations};
use layerpool_transport::{Interface, JoinCode, MultiLinkListener, PairingCode, connect_on_any_link, list_interfaces};
use layerpool_types::ClusterId;
use std::{collections::BTreeSet, io, net::SocketAddr, time::Duration};
use tokio::sync::watch;
use tokio::time::timeout;

const ANNOUNCE_INTERVAL: Duration = Duration::from_secs(2);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);
/// A guesser's chance is this many in a million.
const MAX_ATTEMPT_COUNT: u32 = 5;
/// Each machine that a member dials gets one guess at the code.
const MAX_DIALED_COUNT: usize = 3;
const MAX_HEARD_CLUSTER_COUNT: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum PairingError {
    #[error("{MAX_ATTEMPT_COUNT} approvals had a wrong code; run `layerpool up` again for a new code")]
    TooManyAttempts,
    #[error(
        "no waiting machine has a code that starts with {0:02}; where multicast is blocked, use `layerpool invite`"
    )]
    NotHeard(u8),
    #[error("{0} shows another code")]
    WrongCode(String),
    #[error("cannot pair: {0}")]
    Io(#[from] io::Error),
}

/// Announces this machine as `name` on the interfaces of `listen_address`, until a member approves `code`. Calls
/// `report_cluster` with the id and size of each cluster that it hears.
pub async fn wait_for_approval(
    listen_address: SocketAddr,
    name: &str,
    code: PairingCode,
    mut report_cluster: impl FnMut(ClusterId, usize),
) -> Result<JoinCode, PairingError> {
    let mut listener = MultiLinkListener::bind_address(listen_address).await?;
    let announcement = Announcement::Candidate { slot: code.slot, name: name.to_owned() };
    let response = DiscoveryPacket::Response { announcement, port: listener.get_port()? };
    let mut socket = DiscoverySocket::bind_multicast_port()?;
    let mut ticks = tokio::time::interval(ANNOUNCE_INTERVAL);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let (mut clusters, mut attempt_count) = (BTreeSet::new(), 0);
    while attempt_count < MAX_ATTEMPT_COUNT {
        tokio::select! {
            _ = ticks.tick() => {
                let interfaces = list_interfaces(listen_address.ip())?;
                listener.set_interfaces(&interfaces)?;
                socket.set_interfaces(&interfaces);
                socket.send_packet(&DiscoveryPacket::Query).await;
                socket.send_packet(&response).await;
            }
            (packet, _) = socket.receive_packet() => {
                if let DiscoveryPacket::Response { announcement: Announcement::Member { cluster_id, member_count, .. }, .. } = packet
                    && clusters.len() < MAX_HEARD_CLUSTER_COUNT
                    && clusters.insert(cluster_id)
                {
                    report_cluster(cluster_id, member_count);
                }
            }
            Ok((mut stream, address)) = listener.accept_connection() => {
                let exchange = code.receive_join_code(&mut stream, || attempt_count += 1);
                match timeout(EXCHANGE_TIMEOUT, exchange).await {
                    Ok(Ok(join_code)) => return Ok(join_code),
                    _ => tracing::debug!(%address, "pairing attempt failed"),
                }
            }
        }
    }
    Err(PairingError::TooManyAttempts)
}

/// Gives `join_code` to the waiting machine that shows `code`, and returns its name.
pub(crate) async fn approve_candidate(
    mut observations: watch::Receiver<Observations>,
    code: PairingCode,
    join_code: &JoinCode,
    interfaces: &[Interface],
) -> Result<String, PairingError> {
    let list_matches = |observations: &Observations| -> Vec<_> {
        observations
            .list_candidates()
            .filter(|candidate| candidate.slot == code.slot)
            .take(MAX_DIALED_COUNT)
            .cloned()
            .collect()
    };
    let _ = timeout(2 * ANNOUNCE_INTERVAL, observations.wait_for(|each| !list_matches(each).is_empty())).await;
    let candidates = list_matches(&observations.borrow());
    let mut error = PairingError::NotHeard(code.slot);
    for candidate in candidates {
        let exchange = async {
            code.send_join_code(&mut connect_on_any_link(interfaces, candidate.address).await?, join_code).await
        };
        error = match timeout(EXCHANGE_TIMEOUT, exchange).await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(()) => return Ok(candidate.name),
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => PairingError::WrongCode(candidate.name),
            Err(error) => {
                io::Error::new(error.kind(), format!("{} at {}: {error}", candidate.name, candidate.address)).into()
            }
        };
    }
    Err(error)
}
