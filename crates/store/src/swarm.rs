//! Chooses the next shard and its sender while several chains load the same model. See `journal/shard-transfer.md`.
//!
//! A node asks the others that need its shards, by datagram, what they have. It takes from a source only what nobody
//! else has or is receiving. No node knows the switches, but a reply that crosses a full uplink waits in its queue. So
//! the first reply names a sender on the same side, and a near node's download is awaited instead of being repeated.
//! A large shard is not awaited: its recipient relays it to one further node while it arrives, which makes a pipeline.

use crate::{
    ShardExchange, Store,
    exchange::{RETRY_INTERVAL, SLOW_HOLDER_RATIO},
    store::Shard,
    upload::Uploader,
};
use layerpool_transport::{Service, Transport};
use layerpool_types::{ContentHash, MAX_UPLOAD_COUNT, NodeId, ShardKey};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::{broadcast, watch},
    time::{Instant, sleep_until, timeout_at},
};

const MAX_PEER_COUNT: usize = 128;
/// This many fit a datagram.
const MAX_KEY_COUNT: usize = 128;
/// Fewer uploads finish sooner, and their recipients can then pass the shards on.
const MAX_SWARM_UPLOAD_COUNT: usize = 4;
/// A smaller shard arrives about as soon as a relay could start.
const MIN_RELAYED_BYTES: u64 = 16 << 20;
/// A source with at most this many uploads has bandwidth to spare, for slow nodes and second copies.
const MAX_IDLE_UPLOAD_COUNT: usize = 1;
const REPLY_TIMEOUT: Duration = Duration::from_millis(300);
/// Limits a waiting node to 100 queries a second.
const QUERY_INTERVAL_PER_PEER: Duration = Duration::from_millis(10);
/// A shard counts as arriving for this long after its last buffer, which covers the sync of its file.
const ARRIVAL_LIFETIME: Duration = Duration::from_secs(3);
/// A shard that no reply has named for this long is requested from its announced holders.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// A peer is far if its round trip exceeds this multiple of a near one's, plus `MIN_QUEUE_DELAY`.
const FAR_ROUND_TRIP_RATIO: u32 = 2;
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(1);

#[derive(Serialize, Deserialize)]
enum Message {
    Query { id: u64, model: ContentHash, keys: Vec<ShardKey> },
    Reply(Offer),
}

#[derive(Clone, Serialize, Deserialize)]
struct Offer {
    query_id: u64,
    upload_count: usize,
    shards: BTreeMap<ShardKey, CopyKind>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum CopyKind {
    Source,
    Stored,
    Arriving,
    /// It is arriving, and the peer can relay it. This many bytes are there.
    Relayable(u64),
}

/// A peer that has offered a shard.
#[derive(Clone, Copy)]
pub(crate) struct Sender {
    pub peer: NodeId,
    pub is_relay: bool,
}

/// A foreground download.
struct Arrival {
    /// Of its last buffer.
    time: Instant,
    /// The bytes in its file. A running relay holds a receiver.
    offset: watch::Sender<u64>,
}

/// What the choice of a sender needs to know about a missing shard.
#[derive(Clone, Copy)]
struct MissingShard {
    key: ShardKey,
    /// The bytes that this node has.
    offset: u64,
    source_upload_limit: usize,
}

/// The most uploads with which a source sends `shard` to a swarm. The recipients of a relayed shard need not finish
/// before they pass it on, and a few of them may not fill the source's link.
pub(crate) fn get_upload_limit(shard: &Shard, is_source: bool) -> usize {
    let is_relayed = shard.get_manifest().byte_count >= MIN_RELAYED_BYTES;
    if is_source && is_relayed { MAX_UPLOAD_COUNT } else { MAX_SWARM_UPLOAD_COUNT }
}

struct Reply {
    peer: NodeId,
    round_trip: Duration,
    offer: Offer,
}

/// The part that all fetches of a node share.
pub(crate) struct SwarmService {
    arrivals: Mutex<BTreeMap<ContentHash, Arrival>>,
    offers: broadcast::Sender<(NodeId, Instant, Offer)>,
}

impl SwarmService {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { arrivals: Mutex::default(), offers: broadcast::Sender::new(2 * MAX_PEER_COUNT) })
    }

    /// The first `offset` bytes of `shard` are in its file.
    pub fn record_arrival(&self, shard: &Shard, offset: u64) {
        let (mut arrivals, time) = (self.arrivals.lock(), Instant::now());
        let arrival = arrivals.entry(shard.get_hash()).or_insert_with(|| Arrival { time, offset: Default::default() });
        arrival.time = time;
        arrival.offset.send_replace(offset);
        arrivals.retain(|_, arrival| arrival.time.elapsed() < ARRIVAL_LIFETIME);
    }

    /// The bytes of an arriving `shard` that can be read, unless it has a relay already.
    pub fn start_relay(&self, shard: &Shard) -> Option<watch::Receiver<u64>> {
        let arrivals = self.arrivals.lock();
        let arrival = arrivals.get(&shard.get_hash())?;
        arrival.offset.is_closed().then(|| arrival.offset.subscribe())
    }

    pub async fn serve_datagrams(self: Arc<Self>, transport: Transport, store: Store, uploader: Arc<Uploader>) {
        let mut datagrams = transport.listen_datagrams(Service::Shards);
        while let Some(datagram) = datagrams.recv().await {
            match postcard::from_bytes(&datagram.payload) {
                Ok(Message::Query { id, model, keys }) if keys.len() <= MAX_KEY_COUNT => {
                    let find_copy = |key| Some((key, self.find_copy(&store, &store.find_shard(model, key)?)?));
                    let shards = keys.into_iter().filter_map(find_copy).collect();
                    let offer = Offer { query_id: id, upload_count: uploader.count_uploads(), shards };
                    send_message(&transport, datagram.sender, &Message::Reply(offer));
                }
                Ok(Message::Reply(offer)) => _ = self.offers.send((datagram.sender, Instant::now(), offer)),
                _ => {}
            }
        }
    }

    fn find_copy(&self, store: &Store, shard: &Shard) -> Option<CopyKind> {
        let describe_arrival = |arrival: &Arrival| {
            let can_relay = arrival.offset.is_closed() && shard.get_manifest().byte_count >= MIN_RELAYED_BYTES;
            let kind = if can_relay { CopyKind::Relayable(*arrival.offset.borrow()) } else { CopyKind::Arriving };
            (arrival.time.elapsed() < ARRIVAL_LIFETIME).then_some(kind)
        };
        let arriving_kind = self.arrivals.lock().get(&shard.get_hash()).and_then(describe_arrival);
        let index = store.lock_index();
        match index.find_source(shard) {
            Some(_) => Some(CopyKind::Source),
            None if index.has_shard(shard) => Some(CopyKind::Stored),
            None => arriving_kind,
        }
    }
}

fn send_message(transport: &Transport, peer: NodeId, message: &Message) {
    transport.send_datagram(
        peer,
        Service::Shards,
        &postcard::to_stdvec(message).expect("plain data always serializes"),
    );
}

/// The missing shards of one fetch, which its downloaders share.
pub(crate) struct ShardQueue {
    shards: Mutex<Vec<Shard>>,
    /// The progress of the shards that were returned.
    reported_bytes: Mutex<BTreeMap<ShardKey, u64>>,
    /// The other nodes that need or have these shards. Without any, the shards are taken in order.
    peers: Vec<NodeId>,
    survey: tokio::sync::Mutex<Survey>,
}

struct Survey {
    /// Nearest first.
    replies: Vec<Reply>,
    end_time: Instant,
    /// Since when no reply has named each shard.
    silence_times: BTreeMap<ShardKey, Instant>,
}

impl ShardQueue {
    pub fn new(shards: Vec<Shard>, peers: Vec<NodeId>) -> Self {
        let survey = Survey { replies: Vec::new(), end_time: Instant::now(), silence_times: BTreeMap::new() };
        Self { shards: shards.into(), reported_bytes: Mutex::default(), peers, survey: survey.into() }
    }

    pub fn return_shard(&self, shard: Shard, reported_bytes: u64) {
        self.reported_bytes.lock().insert(shard.get_key(), reported_bytes);
        self.shards.lock().push(shard);
    }

    pub fn get_reported_bytes(&self, shard: &Shard) -> u64 {
        self.reported_bytes.lock().get(&shard.get_key()).copied().unwrap_or(0)
    }

    /// Waits for the next shard to download, and returns it with the peer that has offered it.
    pub async fn take_shard(&self, exchange: &ShardExchange, slow_peers: &[NodeId]) -> Option<(Shard, Option<Sender>)> {
        if self.peers.is_empty() {
            return Some((self.shards.lock().pop()?, None));
        }
        let (mut survey, has_slow_link) = (self.survey.lock().await, exchange.peers.has_slow_link());
        if survey.end_time.elapsed() > REPLY_TIMEOUT {
            survey.replies.clear();
        }
        let mut query_time = Instant::now();
        loop {
            let selection = survey.select_shard(&exchange.store, &mut self.shards.lock(), has_slow_link);
            if selection.is_some() || self.shards.lock().is_empty() {
                return selection;
            }
            if survey.replies.iter().any(|reply| !reply.offer.shards.is_empty()) {
                exchange.history.lock().busy_time = Some(Instant::now());
            }
            sleep_until(query_time).await;
            let peer_count = self.peers.len().min(MAX_PEER_COUNT) as u32;
            query_time = Instant::now() + RETRY_INTERVAL.max(QUERY_INTERVAL_PER_PEER * peer_count);
            survey.replies = self.collect_replies(exchange, slow_peers).await;
            survey.end_time = Instant::now();
        }
    }

    async fn collect_replies(&self, exchange: &ShardExchange, slow_peers: &[NodeId]) -> Vec<Reply> {
        let shards = Vec::from_iter(self.shards.lock().iter().take(MAX_KEY_COUNT).cloned());
        let (model, keys) = (shards[0].model.hash, Vec::from_iter(shards.iter().map(Shard::get_key)));
        let excluded = [slow_peers, &exchange.history.lock().list_failed_peers()].concat();
        let get_rate = |peer: &NodeId| exchange.peers.estimate_download_rate(*peer);
        let mut peers =
            BTreeSet::from_iter(keys.iter().filter_map(|&key| exchange.select_holder(model, key, &excluded)));
        let min_rate = peers.iter().filter_map(get_rate).min().unwrap_or(0) / SLOW_HOLDER_RATIO;
        let usable = self.peers.iter().filter(|peer| !excluded.contains(peer) && get_rate(peer) >= Some(min_rate));
        peers.extend(usable.choose_multiple(&mut rand::rng(), MAX_PEER_COUNT));

        let (id, mut offers, mut replies) = (rand::random(), exchange.swarm.offers.subscribe(), Vec::new());
        let query = Message::Query { id, model, keys };
        let send_query = |peer| {
            let send_time = Instant::now();
            send_message(&exchange.transport, peer, &query);
            (peer, send_time)
        };
        let mut send_times = BTreeMap::from_iter(peers.into_iter().map(send_query));
        let deadline = Instant::now() + REPLY_TIMEOUT;
        while !send_times.is_empty()
            && let Ok(Ok((peer, time, offer))) = timeout_at(deadline, offers.recv()).await
        {
            if offer.query_id == id
                && let Some(send_time) = send_times.remove(&peer)
            {
                replies.push(Reply { peer, round_trip: time - send_time, offer });
            }
        }
        replies.sort_by_key(|reply| reply.round_trip);
        replies
    }
}

impl Survey {
    /// Removes the selected shard from `shards`. First copies precede others, since every chain waits for the last of them.
    fn select_shard(
        &mut self,
        store: &Store,
        shards: &mut Vec<Shard>,
        has_slow_link: bool,
    ) -> Option<(Shard, Option<Sender>)> {
        let keys = || shards.iter().take(MAX_KEY_COUNT).map(Shard::get_key).enumerate();
        let describe_shard = |shard: &Shard| MissingShard {
            key: shard.get_key(),
            offset: store.lock_index().files.get(&shard.get_hash()).map_or(0, |file| file.verified_bytes),
            source_upload_limit: get_upload_limit(shard, true),
        };
        let options = keys().filter_map(|(index, _)| {
            Some((select_sender(&self.replies, describe_shard(&shards[index]), has_slow_link)?, index))
        });
        if let Some(((_, reply_index), index)) = options.min() {
            let (Reply { peer, offer, .. }, shard) = (&mut self.replies[reply_index], shards.remove(index));
            offer.upload_count += 1;
            // A relay is offered to one recipient at a time.
            let relay = offer.shards.get_mut(&shard.get_key()).filter(|kind| matches!(kind, CopyKind::Relayable(_)));
            let is_relay = relay.map(|kind| *kind = CopyKind::Arriving).is_some();
            return Some((shard, Some(Sender { peer: *peer, is_relay })));
        }
        self.replies
            .iter()
            .flat_map(|reply| reply.offer.shards.keys())
            .for_each(|key| _ = self.silence_times.remove(key));
        let is_silent = |&(_, key): &(usize, ShardKey)| {
            self.silence_times.entry(key).or_insert_with(Instant::now).elapsed() >= SILENCE_TIMEOUT
        };
        let (index, _) = keys().find(is_silent)?;
        Some((shards.remove(index), None))
    }
}

/// Returns the number of copies of `shard` apart from sources, and the index of the reply whose peer should send it now.
fn select_sender(replies: &[Reply], shard: MissingShard, has_slow_link: bool) -> Option<(usize, usize)> {
    let get_kind = |reply: &Reply| reply.offer.shards.get(&shard.key).copied();
    let mut copies = replies.iter().filter(|reply| get_kind(reply).is_some_and(|kind| kind != CopyKind::Source));
    let copy_count = copies.clone().count();
    let max_round_trip =
        copies.next().map_or(Duration::MAX, |near| FAR_ROUND_TRIP_RATIO * near.round_trip + MIN_QUEUE_DELAY);
    let can_send = |reply: &Reply| match get_kind(reply) {
        Some(CopyKind::Source) if copy_count > 0 || has_slow_link => reply.offer.upload_count <= MAX_IDLE_UPLOAD_COUNT,
        Some(CopyKind::Source) => reply.offer.upload_count < shard.source_upload_limit,
        Some(CopyKind::Stored) => reply.offer.upload_count < MAX_SWARM_UPLOAD_COUNT,
        Some(CopyKind::Arriving | CopyKind::Relayable(_)) | None => false,
    };
    // Only a peer that is ahead of this node, so that relays form no cycle.
    let can_relay = |reply: &Reply| {
        matches!(get_kind(reply), Some(CopyKind::Relayable(offset)) if offset > shard.offset)
            && reply.offer.upload_count < MAX_SWARM_UPLOAD_COUNT
    };
    let mut near_replies = replies.iter().take_while(|reply| reply.round_trip <= max_round_trip);
    Some((copy_count, near_replies.clone().position(can_send).or_else(|| near_replies.position(can_relay))?))
}

#[cfg(test)]
mod tests {
    use super::{CopyKind::*, *};

    #[test]
    fn near_copy_is_awaited_and_a_busy_source_sends_only_first_copies() {
        // A reply is its round trip in milliseconds, its copy and its upload count.
        for (replies, has_slow_link, expected_index) in [
            (vec![(1, Arriving, 0), (20, Stored, 0)], false, None),
            (vec![(1, Stored, 4), (20, Stored, 0)], false, None),
            (vec![(1, Arriving, 0), (2, Stored, 0)], false, Some(1)),
            (vec![(18, Arriving, 0), (20, Stored, 3)], false, Some(1)),
            (vec![(20, Source, 3)], false, Some(0)),
            (vec![(20, Source, 3)], true, None),
            (vec![(20, Source, 3), (20, Arriving, 0)], false, None),
            (vec![(1, Source, 1), (1, Arriving, 0)], true, Some(0)),
            (vec![(1, Source, 3), (1, Arriving, 1), (1, Relayable(11), 0)], false, Some(2)),
            (vec![(1, Source, 3), (1, Relayable(10), 0)], false, None),
            (vec![(1, Relayable(11), 0), (1, Stored, 1)], false, Some(1)),
        ] {
            let build_reply = |(milliseconds, kind, upload_count)| Reply {
                peer: NodeId([0; 32]),
                round_trip: Duration::from_millis(milliseconds),
                offer: Offer { query_id: 0, upload_count, shards: [(ShardKey::Head, kind)].into() },
            };
            let replies = Vec::from_iter(replies.into_iter().map(build_reply));
            let shard = MissingShard { key: ShardKey::Head, offset: 10, source_upload_limit: MAX_SWARM_UPLOAD_COUNT };
            assert_eq!(select_sender(&replies, shard, has_slow_link).map(|(_, index)| index), expected_index);
        }
    }
}
