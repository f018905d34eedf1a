//! Makes this node run exactly its part of the committed chains.

use super::{Node, chain_worker::ChainWorker};
use layerpool_control::ControlView;
use layerpool_types::{ChainId, ChainPhase, ChainReport, ContentHash, ShardKey, ShardSet};
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

struct RunningChain {
    phase: watch::Sender<ChainPhase>,
    _task: AbortOnDropHandle<()>,
}

pub async fn reconcile_chains(node: Arc<Node>) {
    let mut views = node.control.watch_view();
    let mut running: BTreeMap<ChainId, RunningChain> = BTreeMap::new();
    loop {
        let view = views.borrow_and_update().clone();
        if view.is_confirmed {
            node.store.set_pins(list_pins(&node, &view));
            let mut previous = std::mem::take(&mut running);
            for chain in node.list_own_chains(&view) {
                // New chains start before old ones stop, so that they can take over resident shards.
                let entry = previous.remove(&chain.id).or_else(|| {
                    let profile = view.find_workload(chain.chain.model)?.profile.clone();
                    let report = ChainReport::Fetching { done_bytes: 0, total_bytes: 0 };
                    node.reports.send_modify(|reports| _ = reports.insert(chain.id, report));
                    let (phase, phases) = watch::channel(chain.phase);
                    let worker = ChainWorker::new(node.clone(), chain, profile, phases);
                    Some(RunningChain { phase, _task: AbortOnDropHandle::new(tokio::spawn(worker.run_chain())) })
                });
                if let Some(entry) = entry {
                    entry.phase.send_if_modified(|phase| std::mem::replace(phase, chain.phase) != chain.phase);
                    running.insert(chain.id, entry);
                }
            }
            previous.keys().for_each(|id| node.control.set_answer_start_time(*id, None));
            if !previous.is_empty() {
                node.reports.send_modify(|reports| reports.retain(|id, _| running.contains_key(id)));
            }
        }
        if views.changed().await.is_err() {
            return;
        }
    }
}

fn list_pins(node: &Node, view: &ControlView) -> Vec<(ContentHash, ShardSet)> {
    let workloads = view.workload.iter().chain(&view.requested_workload);
    let mut pins: BTreeMap<_, _> =
        workloads.map(|workload| (workload.model, ShardSet::from([ShardKey::Metadata]))).collect();
    for chain in node.list_own_chains(view) {
        pins.entry(chain.chain.model).or_default().extend(node.list_own_shards(&chain.chain));
    }
    pins.into_iter().collect()
}
