//! Tests each protocol in each direction between this node and one peer.

use super::{MAX_MESSAGE_BYTES, Prober, Request};
use layerpool_transport::{Service, read_message};
use layerpool_types::NodeId;
use serde::{Deserialize, Serialize};
use std::{io, time::Duration};
use tokio::time::{sleep, timeout};

/// Enough that random loss does not look like a filter.
const ATTEMPT_COUNT: u32 = 5;
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);

/// What one node received from the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reception {
    pub has_datagram: bool,
    /// `None` if either node has discovery off.
    pub has_multicast: Option<bool>,
}

/// The result of a test with a peer that this node could connect to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reachability {
    pub can_peer_connect: bool,
    pub carries_bulk_data: bool,
    pub local_reception: Reception,
    pub peer_reception: Reception,
}

impl Prober {
    pub async fn test_reachability(&self, peer: NodeId) -> io::Result<Reachability> {
        let mut connection = self.send_request(peer, Request::ExchangePackets).await?;
        let (local_reception, peer_reception, can_peer_connect, path_check) = tokio::join!(
            self.exchange_packets(peer),
            timeout(super::TRANSFER_TIMEOUT, read_message::<Reception>(&mut connection, MAX_MESSAGE_BYTES)),
            self.call_peer(peer, Request::DialBack),
            self.check_own_path(peer),
        );
        let peer_reception = peer_reception??;
        let mask_multicast = |own: Reception, other: Reception| Reception {
            has_multicast: other.has_multicast.and(own.has_multicast),
            ..own
        };
        Ok(Reachability {
            can_peer_connect: can_peer_connect?,
            carries_bulk_data: !matches!(path_check, Err(super::HopError::Blocked(_))),
            local_reception: mask_multicast(local_reception, peer_reception),
            peer_reception: mask_multicast(peer_reception, local_reception),
        })
    }

    /// Both nodes run this at the same time.
    pub(super) async fn exchange_packets(&self, peer: NodeId) -> Reception {
        let mut senders = self.datagram_senders.subscribe();
        let mut has_datagram = false;
        for _ in 0..ATTEMPT_COUNT {
            self.driver.transport.send_datagram(peer, Service::Probe, &[]);
            if let Some(discovery) = &self.discovery {
                discovery.announcement_requests.notify_one();
            }
            sleep(ATTEMPT_INTERVAL).await;
            has_datagram |= std::iter::from_fn(|| senders.try_recv().ok()).any(|sender| sender == peer);
        }
        let has_multicast =
            self.discovery.as_ref().map(|discovery| discovery.observations.borrow().has_heard_member(peer));
        Reception { has_datagram, has_multicast }
    }
}
