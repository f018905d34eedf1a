//! The load progress of other nodes, which is asked for only while someone builds a status that shows it.
//!
//! An empty datagram is a query, and any other is a reply. Progress changes too often for gossip or the committed state.

use super::{context::NodeContext, status::is_chain_intact};
use layerpool_api::Progress;
use layerpool_control::ControlView;
use layerpool_membership::MemberMap;
use layerpool_transport::Service;
use layerpool_types::{ChainId, ChainPhase, ChainReport, NodeId, WorkerReport};
use parking_lot::Mutex;
use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::watch;

const QUERY_INTERVAL: Duration = Duration::from_millis(250);
const REPLY_LIFETIME: Duration = Duration::from_secs(10);
/// Of the stages of the first chains that are loading, so that the cost does not grow with the cluster.
const MAX_QUERY_COUNT: usize = 24;
/// This many fit one datagram.
const MAX_REPORT_COUNT: usize = 8;

type ProgressReports = Vec<(ChainId, Progress)>;

#[derive(Default)]
struct PeerProgress {
    replies: HashMap<NodeId, (Instant, ProgressReports)>,
    query_time: Option<Instant>,
}

pub struct LoadProgress {
    context: NodeContext,
    reports: watch::Receiver<WorkerReport>,
    peer_progress: Mutex<PeerProgress>,
}

impl LoadProgress {
    pub fn start_service(context: NodeContext, reports: watch::Receiver<WorkerReport>) -> Arc<Self> {
        let progress = Arc::new(Self { context, reports, peer_progress: Mutex::default() });
        tokio::spawn(progress.clone().exchange_progress());
        progress
    }

    async fn exchange_progress(self: Arc<Self>) {
        let mut datagrams = self.context.transport.listen_datagrams(Service::Status);
        while let Some(datagram) = datagrams.recv().await {
            if datagram.payload.is_empty() {
                let reply = postcard::to_stdvec(&self.list_own_progress()).expect("plain data always serializes");
                self.context.transport.send_datagram(datagram.sender, Service::Status, &reply);
            } else if let Ok(reports) = postcard::from_bytes(&datagram.payload) {
                self.peer_progress.lock().replies.insert(datagram.sender, (Instant::now(), reports));
            }
        }
    }

    /// The replies appear in the next status.
    pub fn request_progress(&self, view: &ControlView, members: &MemberMap) {
        let mut progress = self.peer_progress.lock();
        if progress.query_time.is_some_and(|time| time.elapsed() < QUERY_INTERVAL) {
            return;
        }
        progress.query_time = Some(Instant::now());
        progress.replies.retain(|_, (time, _)| time.elapsed() < REPLY_LIFETIME);
        let chains =
            view.chains.iter().filter(|chain| chain.phase == ChainPhase::Pending || !is_chain_intact(chain, members));
        let nodes = chains.flat_map(|chain| &chain.chain.stages).map(|stage| stage.node).take(MAX_QUERY_COUNT);
        for node in nodes.filter(|&node| node != self.context.get_id()).collect::<BTreeSet<_>>() {
            self.context.transport.send_datagram(node, Service::Status, &[]);
        }
    }

    pub fn find_progress(&self, node: NodeId, chain: ChainId) -> Option<Progress> {
        let reports = match node == self.context.get_id() {
            true => self.list_own_progress(),
            false => self.peer_progress.lock().replies.get(&node)?.1.clone(),
        };
        reports.into_iter().find_map(|(id, progress)| (id == chain).then_some(progress))
    }

    fn list_own_progress(&self) -> ProgressReports {
        let describe_report = |(&id, report): (&ChainId, &ChainReport)| {
            let (activity, done_bytes, total_bytes) = match *report {
                ChainReport::Fetching { done_bytes, total_bytes } => ("fetching", done_bytes, total_bytes),
                ChainReport::Loading { done_bytes, total_bytes } => ("loading", done_bytes, total_bytes),
                _ => return None,
            };
            (total_bytes > 0).then(|| (id, Progress { activity: activity.into(), done_bytes, total_bytes }))
        };
        self.reports.borrow().iter().filter_map(describe_report).take(MAX_REPORT_COUNT).collect()
    }
}
