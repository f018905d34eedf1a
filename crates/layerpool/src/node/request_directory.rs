//! Makes every node's open requests visible, and cancellable, from every other node.
//!
//! A node that has requests, or the first stage of a busy chain, reports to one collector each second. A node that is asked
//! for the list fetches it from the collector. The cost follows the number of requests and viewers, and an idle cluster has none.

use super::speed_report::{SAMPLE_LIFETIME, SpeedSample};
use super::{context::NodeContext, key_usage::persist_usage};
use anyhow::{Context, ensure};
use futures::StreamExt;
use layerpool_api::{CacheUsage, KeyUsageTable, OpenRequests, RequestSummary, UsageByKey};
use layerpool_membership::MemberState;
use layerpool_transport::{Connection, Service, read_message, write_message};
use layerpool_types::{ChainPhase, ChainReport, NodeId, PAGE_TOKENS, WorkerReport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::BTreeMap, io, sync::Arc, time::Duration};
use tokio::{
    sync::{broadcast, watch},
    time::{Instant, interval, sleep, sleep_until, timeout},
};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A new collector has every node's report after this time.
const COLLECTION_DELAY: Duration = Duration::from_millis(1500);
/// Covers two lost datagrams.
const REPORT_LIFETIME: Duration = Duration::from_millis(3500);
/// This many of the largest summaries fit one datagram.
const SUMMARIES_PER_REPORT: usize = 5;
/// A fetched list is reused for this time, and for `CACHE_TIME_PER_MEMBER` for each member.
const MIN_CACHE_TIME: Duration = Duration::from_millis(500);
/// Limits the collector to 200 queries a second, even if every node has a viewer.
const CACHE_TIME_PER_MEMBER: Duration = Duration::from_millis(5);
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const CANCELLATION_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_MESSAGE_BYTES: usize = 4 << 20;
const MAX_CONCURRENT_QUERY_COUNT: usize = 32;

pub type RequestsByNode = BTreeMap<NodeId, Vec<RequestSummary>>;

#[derive(Clone, Serialize, Deserialize)]
struct ClusterRequests {
    requests: RequestsByNode,
    used_page_count: u64,
    speed_samples: BTreeMap<NodeId, SpeedSample>,
}

#[derive(Serialize, Deserialize)]
enum Datagram {
    Report(Report),
    /// Replaces `Query::Cancel` for a node that accepts no connection.
    Cancel(u64),
    /// With whether the request was open.
    CancelReply(u64, bool),
    Speed(SpeedSample),
}

/// One datagram with a part of the sender's requests.
#[derive(Serialize, Deserialize)]
struct Report {
    part_index: usize,
    part_count: usize,
    /// Of the chains whose first stage is the sender.
    used_page_count: u32,
    summaries: Vec<RequestSummary>,
}

#[derive(Serialize, Deserialize)]
enum Query {
    /// To the collector, which answers with `ClusterRequests`.
    List,
    /// To the request's node, which answers whether it was open.
    Cancel(u64),
    /// To any node, which answers with its `UsageByKey`.
    KeyUsage,
}

/// The latest reports, by sender and part index.
#[derive(Default)]
struct CollectedReports(BTreeMap<NodeId, BTreeMap<usize, (Instant, Report)>>);

pub struct RequestDirectory {
    pub open_requests: Arc<OpenRequests>,
    context: NodeContext,
    chain_reports: watch::Receiver<WorkerReport>,
    collected: Mutex<CollectedReports>,
    speed_samples: Mutex<BTreeMap<NodeId, (Instant, SpeedSample)>>,
    /// The fields of each `Datagram::CancelReply`.
    cancel_replies: broadcast::Sender<(u64, bool)>,
    /// Since when this node has been the collector.
    collection_start: Mutex<Option<Instant>>,
    /// Locked during a fetch, so that concurrent viewers share it.
    cached_list: tokio::sync::Mutex<Option<(Instant, Option<Arc<ClusterRequests>>)>>,
}

impl RequestDirectory {
    pub fn start_service(context: NodeContext, chain_reports: watch::Receiver<WorkerReport>) -> Arc<Self> {
        let (open_requests, collected, speed_samples, collection_start, cached_list) = Default::default();
        let cancel_replies = broadcast::Sender::new(MAX_CONCURRENT_QUERY_COUNT);
        let directory = Arc::new(Self {
            open_requests,
            context,
            chain_reports,
            collected,
            speed_samples,
            cancel_replies,
            collection_start,
            cached_list,
        });
        persist_usage(directory.open_requests.key_usage.clone(), directory.context.data_directory.get_path());
        tokio::spawn(directory.clone().send_reports());
        tokio::spawn(directory.clone().serve_peers());
        tokio::spawn(directory.clone().follow_collector());
        directory
    }

    /// `None` if the collector does not answer.
    pub async fn list_peer_requests(&self) -> Option<RequestsByNode> {
        let mut list = self.fetch_list().await?.requests.clone();
        list.remove(&self.context.get_id());
        Some(list)
    }

    pub async fn fetch_cache_usage(&self) -> Option<CacheUsage> {
        let (list, view) = (self.fetch_list().await?, self.context.get_view());
        let chains = view.chains.iter().filter(|chain| chain.phase != ChainPhase::Pending);
        let page_count: u64 = chains.map(|chain| u64::from(chain.chain.get_page_count())).sum();
        let [used_tokens, capacity_tokens] =
            [list.used_page_count.min(page_count), page_count].map(|count| count * u64::from(PAGE_TOKENS));
        Some(CacheUsage { used_tokens, capacity_tokens })
    }

    pub async fn fetch_speed_samples(&self) -> Option<BTreeMap<NodeId, SpeedSample>> {
        Some(self.fetch_list().await?.speed_samples.clone())
    }

    pub fn publish_speed_sample(&self, sample: SpeedSample) {
        match self.select_collector() {
            collector if collector == self.context.get_id() => self.store_speed_sample(collector, sample),
            collector => self.send_datagram(collector, &Datagram::Speed(sample)),
        }
    }

    fn store_speed_sample(&self, node: NodeId, sample: SpeedSample) {
        self.speed_samples.lock().insert(node, (Instant::now(), sample));
    }

    /// The totals of the members that answer, and whether all do.
    pub async fn fetch_key_usage(&self) -> (UsageByKey, bool) {
        let (view, members, table) = (self.context.get_view(), self.context.get_members(), KeyUsageTable::default());
        table.add_usage(self.open_requests.key_usage.get_totals());
        let peers = view.nodes.iter().filter(|(id, record)| !record.is_removed && **id != self.context.get_id());
        let is_running = |id: &NodeId| members.get(id).is_some_and(|member| member.state != MemberState::Dead);
        let (running, absent): (Vec<_>, Vec<_>) = peers.map(|(id, _)| *id).partition(is_running);
        let queries = futures::stream::iter(running).map(|id| self.send_query::<UsageByKey>(id, Query::KeyUsage));
        let (mut results, mut is_complete) = (queries.buffer_unordered(MAX_CONCURRENT_QUERY_COUNT), absent.is_empty());
        while let Some(result) = results.next().await {
            is_complete &= result.map(|totals| table.add_usage(totals)).is_ok();
        }
        (table.get_totals(), is_complete)
    }

    async fn fetch_list(&self) -> Option<Arc<ClusterRequests>> {
        let member_count = self.context.get_members().len() as u32;
        let cache_time = MIN_CACHE_TIME + CACHE_TIME_PER_MEMBER * member_count;
        let mut cached_list = self.cached_list.lock().await;
        if cached_list.as_ref().is_none_or(|(time, _)| time.elapsed() >= cache_time) {
            let list = match self.select_collector() {
                collector if collector == self.context.get_id() => Some(self.list_collected_requests().await),
                collector => self.send_query(collector, Query::List).await.ok(),
            };
            *cached_list = Some((Instant::now(), list.map(Arc::new)));
        }
        cached_list.as_ref()?.1.clone()
    }

    pub async fn cancel_request(&self, id_text: &str) -> anyhow::Result<String> {
        let describe_unknown = || format!("no open request has the id {id_text:?}; `layerpool status` lists them");
        let id = u64::from_str_radix(id_text.trim(), 16).ok().with_context(describe_unknown)?;
        if !self.open_requests.cancel_request(id) {
            let list = self.list_peer_requests().await.context("cannot list the other machines' requests")?;
            let entry = list.into_iter().find(|(_, summaries)| summaries.iter().any(|summary| summary.id == id));
            let node = entry.with_context(describe_unknown)?.0;
            let was_open: bool = match self.send_query(node, Query::Cancel(id)).await {
                Ok(was_open) => was_open,
                Err(error) => (timeout(QUERY_TIMEOUT, self.send_cancel_datagrams(node, id)).await)
                    .map_err(|_| error.context("cannot reach the request's machine"))?,
            };
            ensure!(was_open, describe_unknown());
        }
        Ok(format!("Cancelled request {id:016x}."))
    }

    /// Repeats the cancellation of request `id` until `node` replies whether it was open.
    async fn send_cancel_datagrams(&self, node: NodeId, id: u64) -> bool {
        let (mut replies, mut retries) = (self.cancel_replies.subscribe(), interval(CANCELLATION_RETRY_INTERVAL));
        loop {
            tokio::select! {
                _ = retries.tick() => self.send_datagram(node, &Datagram::Cancel(id)),
                reply = replies.recv() => match reply {
                    Ok((reply_id, was_open)) if reply_id == id => return was_open,
                    _ => {}
                },
            }
        }
    }

    fn send_datagram(&self, node: NodeId, datagram: &Datagram) {
        let bytes = postcard::to_stdvec(datagram).expect("plain data always serializes");
        self.context.transport.send_datagram(node, Service::RequestList, &bytes);
    }

    fn handle_datagram(&self, sender: NodeId, bytes: &[u8]) {
        match postcard::from_bytes(bytes) {
            Ok(Datagram::Report(report)) => self.collected.lock().handle_report(sender, report),
            Ok(Datagram::Cancel(id)) => {
                self.send_datagram(sender, &Datagram::CancelReply(id, self.open_requests.cancel_request(id)));
            }
            Ok(Datagram::CancelReply(id, was_open)) => _ = self.cancel_replies.send((id, was_open)),
            Ok(Datagram::Speed(sample)) => self.store_speed_sample(sender, sample),
            Err(_) => {}
        }
    }

    /// The first live voter, or else the first live member, so that nodes agree on it without a quorum.
    fn select_collector(&self) -> NodeId {
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let is_reachable = |node: &&NodeId| {
            members.get(node).is_some_and(|member| member.state != MemberState::Dead && !member.link.is_inbound_blocked)
        };
        view.voters.iter().chain(members.keys()).find(is_reachable).copied().unwrap_or(self.context.get_id())
    }

    async fn follow_collector(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let (mut views, mut members) = (self.context.control.watch_view(), self.context.membership.watch_members());
        loop {
            self.update_collection_start();
            tokio::select! {
                result = views.changed() => result?,
                result = members.changed() => result?,
            }
        }
    }

    fn update_collection_start(&self) -> Option<Instant> {
        let (is_collector, mut start) =
            (self.select_collector() == self.context.get_id(), self.collection_start.lock());
        *start = is_collector.then(|| start.unwrap_or_else(Instant::now));
        *start
    }

    /// Waits while this node may lack reports. The asker may have seen the change of collector first.
    async fn list_collected_requests(&self) -> ClusterRequests {
        if !self.context.is_only_member() {
            sleep_until(self.update_collection_start().unwrap_or_else(Instant::now) + COLLECTION_DELAY).await;
        }
        let mut collected = self.collected.lock();
        let mut requests = collected.list_requests();
        requests.insert(self.context.get_id(), self.open_requests.list_summaries());
        let page_counts = collected.0.values().filter_map(|parts| Some(parts.values().next()?.1.used_page_count));
        let used_page_count =
            page_counts.chain([self.count_used_pages(&self.chain_reports.borrow())]).map(u64::from).sum();
        let mut samples = self.speed_samples.lock();
        samples.retain(|_, (time, _)| time.elapsed() < SAMPLE_LIFETIME);
        let speed_samples = samples.iter().map(|(node, (_, sample))| (*node, sample.clone())).collect();
        ClusterRequests { requests, used_page_count, speed_samples }
    }

    async fn send_reports(self: Arc<Self>) {
        loop {
            let mut chain_reports = self.chain_reports.clone();
            tokio::select! {
                () = self.open_requests.wait_for_arrival() => {}
                Ok(_) = chain_reports.wait_for(|reports| self.count_used_pages(reports) > 0) => {}
            }
            let mut has_requests = true;
            while has_requests {
                let (summaries, collector) = (self.open_requests.list_summaries(), self.select_collector());
                let used_page_count = self.count_used_pages(&self.chain_reports.borrow());
                has_requests = !summaries.is_empty() || used_page_count > 0;
                if collector != self.context.get_id() {
                    build_reports(&summaries, used_page_count)
                        .for_each(|report| self.send_datagram(collector, &Datagram::Report(report)));
                }
                sleep(REPORT_INTERVAL).await;
            }
        }
    }

    async fn serve_peers(self: Arc<Self>) {
        let mut datagrams = self.context.transport.listen_datagrams(Service::RequestList);
        let mut connections = self.context.transport.listen_for_service(Service::RequestList);
        loop {
            tokio::select! {
                Some(datagram) = datagrams.recv() => self.handle_datagram(datagram.sender, &datagram.payload),
                Some(connection) = connections.recv() => {
                    tokio::spawn(timeout(QUERY_TIMEOUT, self.clone().answer_query(connection)));
                }
                else => return,
            }
        }
    }

    async fn answer_query(self: Arc<Self>, mut connection: Connection) -> io::Result<()> {
        match read_message(&mut connection, MAX_MESSAGE_BYTES).await? {
            Query::List => write_message(&mut connection, &self.list_collected_requests().await).await,
            Query::KeyUsage => write_message(&mut connection, &self.open_requests.key_usage.get_totals()).await,
            Query::Cancel(id) => write_message(&mut connection, &self.open_requests.cancel_request(id)).await,
        }
    }

    async fn send_query<T: DeserializeOwned>(&self, node: NodeId, query: Query) -> anyhow::Result<T> {
        let exchange = async {
            let mut connection = self.context.transport.connect_to_node(node, Service::RequestList).await?;
            write_message(&mut connection, &query).await?;
            Ok(read_message(&mut connection, MAX_MESSAGE_BYTES).await?)
        };
        timeout(QUERY_TIMEOUT, exchange).await?
    }

    /// Of the default model's chains.
    fn count_used_pages(&self, reports: &WorkerReport) -> u32 {
        let count_pages = |chain: &layerpool_control::ChainView| match reports.get(&chain.id) {
            Some(ChainReport::Loaded { load, .. }) => load.used_page_count,
            _ => 0,
        };
        self.context.get_view().chains.iter().map(count_pages).sum()
    }
}

/// Yields at least one datagram, so that the collector learns of the last request's end.
fn build_reports(summaries: &[RequestSummary], used_page_count: u32) -> impl Iterator<Item = Report> {
    let mut parts = summaries.chunks(SUMMARIES_PER_REPORT);
    let part_count = parts.len().max(1);
    (0..part_count).map(move |part_index| Report {
        part_index,
        part_count,
        used_page_count,
        summaries: parts.next().unwrap_or_default().to_vec(),
    })
}

impl CollectedReports {
    fn handle_report(&mut self, sender: NodeId, report: Report) {
        let parts = self.0.entry(sender).or_default();
        parts.retain(|&part_index, _| part_index < report.part_count);
        parts.insert(report.part_index, (Instant::now(), report));
    }

    fn list_requests(&mut self) -> RequestsByNode {
        self.0.retain(|_, parts| {
            parts.retain(|_, (time, _)| time.elapsed() < REPORT_LIFETIME);
            !parts.is_empty()
        });
        let lists = self.0.iter().map(|(node, parts)| {
            // A request only moves to earlier parts, so after a lost datagram the earliest copy is the newest.
            let summaries = parts.values().rev().flat_map(|(_, report)| &report.summaries);
            let by_id: BTreeMap<_, _> = summaries.map(|summary| (summary.id, summary.clone())).collect();
            (*node, by_id.into_values().collect())
        });
        lists.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_api::RequestState;
    use layerpool_transport::MAX_DATAGRAM_PAYLOAD_BYTES;

    fn build_largest_summary(index: u64) -> RequestSummary {
        RequestSummary {
            id: u64::MAX - 100 + index,
            queue_key: u64::MAX,
            user: "u".repeat(100),
            model: "m".repeat(64),
            state: RequestState::Generating,
            queue_position: Some(u32::MAX),
            elapsed_seconds: 1.0,
            prompt_tokens: u32::MAX,
            output_tokens: u32::MAX,
            tokens_per_second: Some(1.0),
            prompt_progress: Some(layerpool_api::PromptProgress { done_percent: 1, remaining_seconds: Some(1.0) }),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn collector_tolerates_loss_and_forgets_a_silent_node() {
        let (node, summaries) = (NodeId([1; 32]), Vec::from_iter((0..20).map(build_largest_summary)));
        let mut collected = CollectedReports::default();
        let mut send_reports = |summaries, delivered_count| {
            for report in build_reports(summaries, u32::MAX).take(delivered_count) {
                let bytes = postcard::to_stdvec(&Datagram::Report(report)).unwrap();
                assert!(bytes.len() <= MAX_DATAGRAM_PAYLOAD_BYTES);
                let Ok(Datagram::Report(report)) = postcard::from_bytes(&bytes) else { panic!("it is no report") };
                collected.handle_report(node, report);
            }
            assert_eq!(collected.list_requests()[&node], summaries);
        };
        send_reports(&summaries, 4);
        send_reports(&summaries[2..], 1);
        send_reports(&[], 1);
        send_reports(&summaries, 4);
        tokio::time::advance(REPORT_LIFETIME).await;
        assert!(collected.list_requests().is_empty());
    }
}
