//! Answers why the cluster is slow. Nodes publish samples through the request directory, and the asked node combines them.

mod sampler;

pub use sampler::{SAMPLE_LIFETIME, SpeedSample};

use super::{names::DisplayNames, request_directory::RequestDirectory, status::build_pool_node, worker::Worker};
use futures::future::{BoxFuture, FutureExt, Shared};
use layerpool_api::{ChainSpeed, FirstTokenTimes, SpeedReport, StageSpeed};
use layerpool_control::{ChainView, ControlView};
use layerpool_membership::{MemberMap, MemberState};
use layerpool_planner::{CurrentChain, HopMeasurement, Inputs, Pool, estimate_layer_seconds, find_best_change};
use layerpool_types::{ChainPhase, ComputeSpeed, ModelProfile, NodeId, StageTimes};
use parking_lot::Mutex;
use sampler::{SAMPLE_INTERVAL, Sampler};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const MAX_CHAIN_COUNT: usize = 4;
/// The search can take seconds. A new plan repeats it at once.
const ADVICE_LIFETIME: Duration = Duration::from_secs(300);
/// A report omits the advice of a search that has run for this long.
const ADVICE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct AdviceSearch {
    epoch: u64,
    start_time: Instant,
    result: Shared<BoxFuture<'static, Option<String>>>,
}

pub struct SpeedReporter {
    worker: Arc<Worker>,
    directory: Arc<RequestDirectory>,
    search: Mutex<Option<AdviceSearch>>,
}

impl SpeedReporter {
    pub fn start_service(worker: Arc<Worker>, directory: Arc<RequestDirectory>) -> Self {
        tokio::spawn(publish_samples(worker.clone(), directory.clone()));
        Self { worker, directory, search: Mutex::default() }
    }

    pub async fn fetch_report(&self) -> Option<SpeedReport> {
        let samples = self.directory.fetch_speed_samples().await?;
        let (view, members) = (self.worker.context.get_view(), self.worker.context.get_members());
        let names = DisplayNames::new(&view, &members);
        let chains = view.chains.iter().filter_map(|chain| {
            describe_chain(chain, &view.find_workload(chain.chain.model)?.profile, &samples, &members, &names)
        });
        let mut chains = Vec::from_iter(chains);
        chains.sort_by(|first, second| second.tokens_per_second.total_cmp(&first.tokens_per_second));
        chains.truncate(MAX_CHAIN_COUNT);
        let first_token_seconds = samples.values().flat_map(|sample| &sample.first_token_seconds);
        let first_tokens = FirstTokenTimes::from_samples(first_token_seconds.copied().collect());
        let advice = if chains.is_empty() { None } else { self.fetch_advice().await };
        Some(SpeedReport { chains, first_tokens, advice })
    }

    async fn fetch_advice(&self) -> Option<String> {
        let (view, members) = (self.worker.context.get_view(), self.worker.context.get_members());
        let AdviceSearch { start_time, result, .. } = {
            let mut search = self.search.lock();
            search.take_if(|search| search.epoch != view.active_epoch || search.start_time.elapsed() > ADVICE_LIFETIME);
            let start_search = || {
                let (epoch, task) =
                    (view.active_epoch, tokio::task::spawn_blocking(move || find_advice(&view, &members)));
                AdviceSearch {
                    epoch,
                    start_time: Instant::now(),
                    result: task.map(|result| result.ok()?).boxed().shared(),
                }
            };
            search.get_or_insert_with(start_search).clone()
        };
        timeout(ADVICE_TIMEOUT.saturating_sub(start_time.elapsed()), result).await.ok()?
    }
}

async fn publish_samples(worker: Arc<Worker>, directory: Arc<RequestDirectory>) {
    let (mut sampler, mut totals) = (Sampler::default(), [0; 2]);
    loop {
        sleep(SAMPLE_INTERVAL).await;
        let new_totals =
            [worker.host.get_counters().busy_nanoseconds, worker.ledger.get_expert_cache_status().wait_nanoseconds];
        let earlier_totals = std::mem::replace(&mut totals, new_totals);
        let [busy_nanoseconds, disk_nanoseconds] =
            [0, 1].map(|index| totals[index].saturating_sub(earlier_totals[index]));
        let interval = SpeedSample {
            stages: worker.host.take_stage_times().into_iter().collect(),
            first_token_seconds: directory.open_requests.take_first_token_times(),
            busy_nanoseconds,
            disk_nanoseconds,
        };
        sampler
            .add_interval(Instant::now(), interval)
            .into_iter()
            .for_each(|sample| directory.publish_speed_sample(sample));
    }
}

/// `None` until every stage has reported.
fn describe_chain(
    view: &ChainView,
    profile: &ModelProfile,
    samples: &BTreeMap<NodeId, SpeedSample>,
    members: &MemberMap,
    names: &DisplayNames,
) -> Option<ChainSpeed> {
    let stages = &view.chain.stages;
    let find_times = |index: usize| samples.get(&stages[index].node)?.stages.get(&(view.id, index));
    let chain_times = find_times(0).filter(|times| times.round_trip_count > 0.0)?;
    let estimate_hop_seconds = |index: usize| match view.hops.get(index).copied().flatten() {
        _ if !stages[index].share.is_last() => 0.0,
        Some(link) => {
            let bit_count = 8.0 * profile.activation_bytes_per_token as f32;
            link.round_trip_microseconds as f32 * 0.5e-6 + bit_count / link.bits_per_second.max(1) as f32
        }
        None => f32::EPSILON,
    };
    let hop_scale = chain_times.wire_seconds
        / chain_times.round_trip_count
        / (0..stages.len()).map(estimate_hop_seconds).sum::<f32>();
    let describe_stage = |index: usize| {
        let (times, sample) =
            (find_times(index).filter(|times| times.work_count > 0.0)?, &samples[&stages[index].node]);
        let disk_share = (sample.disk_nanoseconds as f32 / sample.busy_nanoseconds.max(1) as f32).min(1.0);
        Some(StageSpeed {
            node: names.get_name(&stages[index].node),
            compute_seconds: (1.0 - disk_share) * times.compute_seconds / times.work_count,
            queue_seconds: times.queue_seconds / times.work_count,
            link_seconds: times.exchange_seconds / times.work_count + hop_scale * estimate_hop_seconds(index),
            disk_seconds: disk_share * times.compute_seconds / times.work_count,
        })
    };
    let nodes = BTreeSet::from_iter(stages.iter().map(|stage| stage.node));
    let speeds: Option<Vec<_>> = nodes.iter().map(|node| members.get(node)?.facts.speed).collect();
    Some(ChainSpeed {
        id: view.id.to_string(),
        token_seconds: chain_times.round_trip_seconds / chain_times.round_trip_count,
        tokens_per_second: chain_times.token_count / chain_times.active_seconds.max(f32::EPSILON),
        max_tokens_per_second: speeds.map(|speeds| compute_max_rate(profile, &speeds, chain_times)),
        stages: (0..stages.len()).map(describe_stage).collect::<Option<_>>()?,
    })
}

/// The tokens a second of one machine that has the sum of `speeds`, and computes the works in flight as one batch.
fn compute_max_rate(profile: &ModelProfile, speeds: &[ComputeSpeed], times: &StageTimes) -> f32 {
    let sum_rates = |get_rate: fn(&ComputeSpeed) -> u64| speeds.iter().map(get_rate).sum();
    let speed = ComputeSpeed {
        read_bytes_per_second: sum_rates(|speed| speed.read_bytes_per_second),
        matrix_operations_per_second: sum_rates(|speed| speed.matrix_operations_per_second),
        attention_operations_per_second: sum_rates(|speed| speed.attention_operations_per_second),
        layer_overhead_nanoseconds: 0,
        ..speeds[0]
    };
    let row_count = (times.work_seconds / times.active_seconds.max(f32::EPSILON)).round().max(1.0) as usize;
    let position = (times.position_sum / times.token_count.max(1.0)) as u32;
    let rows = std::iter::repeat_n(position..position + 1, row_count);
    let layer_seconds =
        (0..profile.layers.len() as u32).map(|layer| estimate_layer_seconds(profile, &speed, layer, rows.clone()));
    let head_seconds = profile.head.shared_read_bytes as f64 / speed.read_bytes_per_second as f64;
    (row_count as f64 / (layer_seconds.sum::<f64>() + head_seconds)) as f32
}

fn find_advice(view: &ControlView, members: &MemberMap) -> Option<String> {
    let workload = view.workload.as_ref()?;
    let chains =
        view.chains.iter().filter(|each| each.phase == ChainPhase::Active && each.chain.model == workload.model);
    let hops = chains.clone().flat_map(|each| {
        let nodes = each.chain.stages.iter().map(|stage| stage.node);
        let hops = nodes.clone().zip(nodes.cycle().skip(1)).zip(&each.hops).filter(|(_, link)| link.is_some());
        hops.map(|(hop, &link)| (hop, HopMeasurement { link, measured_at_ms: 0 }))
    });
    let running_members = members.iter().filter(|(_, member)| member.state != MemberState::Dead);
    let nodes = running_members.map(|(&id, member)| (id, build_pool_node(member, workload.model)));
    let draft = view.model.as_ref().and_then(|model| Some(model.get_current().draft.as_ref()?.model.clone()));
    let pool = Pool { draft, ..Pool::from_measurements(nodes.collect(), hops.collect()) };
    let chains = Vec::from_iter(chains.map(|each| CurrentChain::new((*each.chain).clone(), ChainPhase::Active)));
    let has_all_nodes =
        chains.iter().flat_map(|each| &each.chain.stages).all(|stage| pool.nodes.contains_key(&stage.node));
    Some(has_all_nodes.then(|| find_best_change(Inputs { workload, pool: &pool, chains: &chains }))??.to_string())
}
