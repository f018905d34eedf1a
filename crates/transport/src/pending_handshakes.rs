//! Bounds the handshakes of accepted connections, so that no address can keep out another.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use tokio::task::{AbortHandle, JoinSet};

pub(crate) const MAX_PENDING_HANDSHAKES: usize = 256;
/// An address with at most this many handshakes keeps them, so a burst from many members waits and loses nothing.
const PROTECTED_HANDSHAKE_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct PendingHandshakes {
    tasks: JoinSet<()>,
    /// Oldest first.
    by_address: HashMap<IpAddr, VecDeque<AbortHandle>>,
}

impl PendingHandshakes {
    /// At the limit, this aborts the oldest handshake of the address that has the most, or else waits until one ends.
    pub async fn start_handshake(&mut self, address: IpAddr, handshake: impl Future<Output = ()> + Send + 'static) {
        while self.tasks.try_join_next().is_some() {}
        self.by_address.retain(|_, handles| {
            handles.retain(|handle| !handle.is_finished());
            !handles.is_empty()
        });
        if self.tasks.len() >= MAX_PENDING_HANDSHAKES {
            let longest = self.by_address.values_mut().max_by_key(|handles| handles.len());
            if let Some(oldest) =
                longest.filter(|all| all.len() > PROTECTED_HANDSHAKE_COUNT).and_then(VecDeque::pop_front)
            {
                oldest.abort();
            }
            self.tasks.join_next().await;
        }
        self.by_address.entry(address).or_default().push_back(self.tasks.spawn(handshake));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::net::Ipv4Addr;
    use tokio::sync::oneshot;

    /// Starts a handshake that never ends. The result is closed once it is aborted.
    async fn start_idle_handshake(handshakes: &mut PendingHandshakes, address_index: usize) -> oneshot::Sender<()> {
        let (sender, receiver) = oneshot::channel();
        handshakes.start_handshake(Ipv4Addr::from_bits(address_index as u32).into(), receiver.map(drop)).await;
        sender
    }

    #[tokio::test]
    async fn flood_from_one_address_aborts_only_its_own_oldest_handshakes() {
        let mut handshakes = PendingHandshakes::default();
        let member = start_idle_handshake(&mut handshakes, 0).await;
        let mut flood = Vec::new();
        for _ in 0..3 * MAX_PENDING_HANDSHAKES {
            flood.push(start_idle_handshake(&mut handshakes, 1).await);
        }
        assert!(!member.is_closed());
        assert_eq!(flood.iter().position(|sender| !sender.is_closed()), Some(2 * MAX_PENDING_HANDSHAKES + 1));
    }

    #[tokio::test]
    async fn burst_from_many_addresses_waits_and_aborts_nothing() {
        let (mut handshakes, mut members) = (PendingHandshakes::default(), Vec::new());
        for index in 0..MAX_PENDING_HANDSHAKES {
            members.push(start_idle_handshake(&mut handshakes, index).await);
        }
        let mut next = Box::pin(start_idle_handshake(&mut handshakes, MAX_PENDING_HANDSHAKES));
        assert!((&mut next).now_or_never().is_none());
        members.pop();
        next.await;
        assert!(members.iter().all(|sender| !sender.is_closed()));
    }
}
