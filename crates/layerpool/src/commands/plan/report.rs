//! What `layerpool plan` prints.

use crate::commands::status::format_weights;
use crate::commands::terminal::{format_layers, format_table, sanitize_line};
use layerpool_planner::{
    Advice, ChainLayout, Change, CurrentChain, DrafterAssignments, FailureOutcome, Inputs, PlacementError, PolicyState,
    Pool, Traffic, Workload, assess_failure, assess_paging, assess_wireless_loss, assign_backups, explain_nodes,
    find_best_change, get_share_disk_bytes, plan_standbys, predict_drafters, predict_first_token_seconds,
    predict_tokens_per_second, sum_assigned_bytes, sum_model_disk_bytes,
};
use layerpool_types::{
    ChainPhase, DrafterAssignment, LinkEstimate, ModelProfile, NodeId, PAGE_TOKENS, PagingCost, Share, Stage,
    StageMemory, format_bit_rate, format_size,
};
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// Failures are assessed for the machines of this many chains, at one repair search each.
const MAX_ASSESSED_CHAIN_COUNT: usize = 4;
/// The prompts whose time to the first token is predicted, shortened to the context if necessary.
const PROMPT_TOKEN_COUNTS: [u32; 2] = [50, 32_000];

#[derive(Serialize)]
pub struct PlanReport {
    /// Why the model does not fit.
    pub problem: Option<String>,
    shortfall_bytes: u64,
    sessions: u32,
    context_tokens: u32,
    traffic: Traffic,
    #[serde(flatten)]
    prediction: Prediction,
    /// For the chains with which the live cluster serves this model now.
    pub serving: Option<Prediction>,
    /// The losses that the standbys of those chains cover.
    pub coverage: Option<String>,
    /// What is left once all copies exist and all wireless machines leave. `None` if none of them has layers.
    after_wireless_loss: Option<FailureOutcome>,
    /// The change to the machines that would make this plan fastest.
    advice: Option<Advice>,
    transfer_bytes: u64,
    transfer_seconds: f64,
    chains: Vec<ChainReport>,
    /// `None` without `--draft`.
    drafters: Option<Vec<DrafterReport>>,
    nodes: Vec<NodeReport>,
    profile: Arc<ModelProfile>,
}

/// Output tokens per second of one session, counting queueing and prefill.
#[derive(Serialize)]
pub struct Prediction {
    /// With all sessions in flight.
    tokens_per_second: f64,
    /// Alone on the fastest chain.
    single_session_tokens_per_second: f64,
    first_token: Vec<FirstTokenPrediction>,
    expert_paging: Option<PagingCost>,
}

/// For an uncached prompt alone on the fastest chain.
#[derive(Serialize)]
struct FirstTokenPrediction {
    prompt_tokens: u32,
    seconds: f64,
}

impl Prediction {
    pub fn from_layouts(workload: &Workload, pool: &Pool, layouts: &[ChainLayout]) -> Self {
        let has_drafter = !predict_drafters(workload, pool, layouts).is_empty();
        let pool = &Pool { draft: pool.draft.clone().filter(|_| has_drafter), ..pool.clone() };
        let predict = |layout: &ChainLayout, count| predict_tokens_per_second(workload, pool, &layout.stages, count);
        let throughputs =
            layouts.iter().map(|layout| f64::from(layout.slot_count) * predict(layout, layout.slot_count));
        let predict_first_token = |token_count: u32| {
            let prompt_tokens = token_count.min(workload.context_tokens);
            let times = layouts.iter().filter_map(|layout| {
                predict_first_token_seconds(workload, pool, &layout.stages, layout.slot_count, prompt_tokens)
            });
            Some(FirstTokenPrediction { prompt_tokens, seconds: times.reduce(f64::min)? })
        };
        Self {
            expert_paging: assess_paging(workload, pool, layouts),
            first_token: PROMPT_TOKEN_COUNTS.into_iter().filter_map(predict_first_token).collect(),
            tokens_per_second: throughputs.fold(0.0, |sum, value| sum + value) / f64::from(workload.session_count),
            single_session_tokens_per_second: layouts.iter().map(|layout| predict(layout, 1)).fold(0.0, f64::max),
        }
    }

    fn format_text(&self) -> String {
        let [together, alone] = [self.tokens_per_second, self.single_session_tokens_per_second].map(format_speed);
        let mut text =
            format!("{together} tokens/s for each session, {alone} for one alone (predicted, prompts included)");
        for &FirstTokenPrediction { prompt_tokens, seconds } in &self.first_token {
            let time = if seconds < 10.0 { format!("{seconds:.2}s") } else { format_seconds(seconds) };
            text += &format!("\n  First token after {prompt_tokens} uncached prompt tokens: {time}");
        }
        text.extend(self.expert_paging.map(|cost| format!("\n  {cost}")));
        text
    }
}

#[derive(Serialize)]
struct ChainReport {
    slot_count: u32,
    stages: Vec<StageReport>,
}

#[derive(Serialize)]
struct StageReport {
    node: String,
    first_layer: u32,
    layer_count: u32,
    share: Share,
    has_prediction_layer: bool,
    #[serde(flatten)]
    memory: StageMemory,
    on_disk_bytes: u64,
    /// The hop to the next stage's node.
    link: Option<LinkEstimate>,
}

#[derive(Serialize)]
struct DrafterReport {
    node: String,
    memory_bytes: u64,
    cache_tokens: u32,
}

#[derive(Serialize)]
struct NodeReport {
    name: String,
    budget_bytes: u64,
    assigned_bytes: u64,
    /// For the node's own shards, and for those of standby chains and second copies.
    shard_disk_bytes: u64,
    backup_disk_bytes: u64,
    reason: String,
    /// What is left once those copies exist and this node fails. `None` for a spare.
    after_failure: Option<FailureOutcome>,
}

impl PlanReport {
    pub fn new(workload: &Workload, pool: &Pool, result: Result<Change, PlacementError>) -> Self {
        let (change, error) = (result.as_ref().ok(), result.as_ref().err());
        let layouts = change.map_or(&[][..], |change| &change.added);
        let chains = layouts.iter().map(|layout| layout.clone().into_chain(1, workload));
        let mut chains = Vec::from_iter(chains.map(|chain| CurrentChain::new(chain, ChainPhase::Active)));
        let (inputs, indexes) = (Inputs { workload, pool, chains: &chains }, Vec::from_iter(0..chains.len()));
        for (standbys, current) in plan_standbys(inputs, &indexes, &BTreeSet::new()).into_iter().zip(&mut chains) {
            current.standbys.extend(standbys.into_iter().map(|layout| layout.into_chain(1, workload)));
        }
        let drafters = predict_drafters(workload, pool, layouts);
        let describe_drafter = |(id, drafter): (&NodeId, &DrafterAssignment)| DrafterReport {
            node: pool.nodes[id].name.clone(),
            memory_bytes: drafter.memory.get_total_bytes(),
            cache_tokens: drafter.page_count * PAGE_TOKENS,
        };
        let (nodes, after_wireless_loss) = describe_nodes(Inputs { workload, pool, chains: &chains }, &drafters);
        Self {
            problem: error.map(ToString::to_string),
            shortfall_bytes: match error {
                Some(PlacementError::Memory { missing_bytes, .. }) => *missing_bytes,
                _ => 0,
            },
            sessions: workload.session_count,
            context_tokens: workload.context_tokens,
            traffic: Traffic::from_pool(workload, pool),
            prediction: Prediction::from_layouts(workload, pool, layouts),
            serving: None,
            coverage: None,
            after_wireless_loss,
            advice: find_best_change(Inputs { workload, pool, chains: &chains }),
            transfer_bytes: change.map_or(0, |change| change.transfer_bytes),
            transfer_seconds: change.map_or(0.0, |change| change.transfer_seconds),
            chains: chains.iter().map(|current| describe_chain(pool, current)).collect(),
            drafters: pool.draft.as_ref().map(|_| drafters.iter().map(describe_drafter).collect()),
            nodes,
            profile: workload.profile.clone(),
        }
    }

    pub fn format_text(&self) -> String {
        let mut text = format!(
            "{}: {}, {} layers, {} sessions of up to {} tokens\n",
            sanitize_line(&self.profile.name),
            format_size(sum_model_disk_bytes(&self.profile)),
            self.profile.layers.len(),
            self.sessions,
            self.context_tokens
        );
        if self.problem.is_none() {
            let Traffic { prompt_ratio, mean_context_tokens, observed_request_count, .. } = self.traffic;
            text += &format!(
                "Traffic: {prompt_ratio:.1} uncached prompt tokens per output token, mean context \
                 {mean_context_tokens:.0} (from typical chat and {observed_request_count} observed requests)\n"
            );
            text += &format!(
                "Speed: {}\nLoading: {} to transfer, about {}\n",
                self.prediction.format_text(),
                format_size(self.transfer_bytes),
                format_seconds(self.transfer_seconds)
            );
        }
        if self.drafters.as_ref().is_some_and(Vec::is_empty) && self.problem.is_none() {
            text += "Draft model: no machine has room for it\n";
        }
        for DrafterReport { node, memory_bytes, cache_tokens } in self.drafters.iter().flatten() {
            let (node, size, percent) =
                (sanitize_line(node), format_size(*memory_bytes), 100.0 * self.traffic.draft_acceptance);
            text += &format!(
                "Draft model: {size} on {node}, with a cache of {cache_tokens} tokens; {percent:.0}% acceptance assumed\n"
            );
        }
        if let Some(advice) = &self.advice {
            text += &format!("Best change: {}\n", sanitize_line(&advice.to_string()));
        }
        if let Some(serving) = &self.serving {
            text += &format!("Serving now: {}\n", serving.format_text());
        }
        if let Some(coverage) = &self.coverage {
            text += &format!("Standby chains now: {}\n", sanitize_line(coverage));
        }
        for chain in &self.chains {
            let rows = chain.stages.iter().map(|stage| {
                [
                    format_layers(stage.first_layer, stage.layer_count, stage.share, stage.has_prediction_layer),
                    stage.node.clone(),
                    format_weights(stage.memory.weight_bytes, stage.on_disk_bytes),
                    format_size(stage.memory.cache_bytes),
                    format_size(stage.memory.scratch_bytes),
                    stage.link.map_or("-".to_owned(), |link| format_bit_rate(link.bits_per_second)),
                ]
            });
            text += &format!("\nChain with {} slots", chain.slot_count);
            if self.profile.prediction.is_some() && !chain.stages.iter().any(|stage| stage.has_prediction_layer) {
                text += ", and no room for the prediction layer";
            }
            text += &format_section(["LAYERS", "MACHINE", "WEIGHTS", "CACHE", "SCRATCH", "NEXT HOP"], rows);
        }
        let node_rows = self.nodes.iter().map(|node| {
            let [assigned, budget, shards, backups] =
                [node.assigned_bytes, node.budget_bytes, node.shard_disk_bytes, node.backup_disk_bytes]
                    .map(format_size);
            [node.name.clone(), assigned, budget, shards, backups, node.reason.clone()]
        });
        text += &format_section(["MACHINE", "MEMORY", "BUDGET", "DISK", "BACKUPS", "REASON"], node_rows);
        let failures = self.nodes.iter().filter_map(|node| Some((node.name.as_str(), node.after_failure.as_ref()?)));
        let failures =
            failures.chain(self.after_wireless_loss.iter().map(|outcome| ("all wireless machines", outcome)));
        let failure_rows = failures.map(|(name, outcome)| match outcome.slot_count {
            0 => [name.to_owned(), "none: service stops".to_owned(), "-".to_owned(), "-".to_owned()],
            slot_count => [
                name.to_owned(),
                match outcome.on_disk_bytes {
                    0 => slot_count.to_string(),
                    on_disk_bytes => format!("{slot_count}, with {} on disk", format_size(on_disk_bytes)),
                },
                format_speed(outcome.tokens_per_second),
                format!("{}, {}", format_size(outcome.transfer_bytes), format_seconds(outcome.transfer_seconds)),
            ],
        });
        if self.problem.is_none() {
            text += &format_section(["WITHOUT", "SLOTS", "TOKENS/S", "TO TRANSFER"], failure_rows);
        }
        text
    }
}

fn format_section<const COUNT: usize>(heading: [&str; COUNT], rows: impl Iterator<Item = [String; COUNT]>) -> String {
    format!("\n{}", format_table(&Vec::from_iter([heading.map(str::to_owned)].into_iter().chain(rows))))
}

fn format_speed(tokens_per_second: f64) -> String {
    format!("{tokens_per_second:.*}", if tokens_per_second < 3.0 { 2 } else { 1 })
}

fn format_seconds(seconds: f64) -> String {
    humantime::format_duration(Duration::from_secs(seconds.ceil() as u64)).to_string()
}

fn describe_chain(pool: &Pool, current: &CurrentChain) -> ChainReport {
    let stages = &current.chain.stages;
    let next_nodes = stages.iter().cycle().skip(1).map(|stage| stage.node);
    let describe_stage = |(stage, next_node): (&Stage, NodeId)| StageReport {
        node: pool.nodes[&stage.node].name.clone(),
        first_layer: stage.first_layer,
        layer_count: stage.layer_count,
        share: stage.share,
        has_prediction_layer: stage.has_prediction_layer,
        memory: stage.memory,
        on_disk_bytes: stage.get_on_disk_bytes(),
        link: pool.estimate_hop((stage.node, next_node)).filter(|_| stage.node != next_node),
    };
    ChainReport {
        slot_count: current.chain.slot_count,
        stages: stages.iter().zip(next_nodes).map(describe_stage).collect(),
    }
}

/// Also returns `PlanReport::after_wireless_loss`.
fn describe_nodes(inputs: Inputs, drafters: &DrafterAssignments) -> (Vec<NodeReport>, Option<FailureOutcome>) {
    let profile = &inputs.workload.profile;
    let mut stages: BTreeMap<NodeId, (usize, Vec<&Stage>)> = BTreeMap::new();
    let mut loaded_pool = inputs.pool.clone();
    loaded_pool.add_chain_shards(inputs.chains);
    for (chain_index, current) in inputs.chains.iter().enumerate() {
        for stage in &current.chain.stages {
            stages.entry(stage.node).or_insert((chain_index, Vec::new())).1.push(stage);
        }
    }
    let backups = assign_backups(Inputs { pool: &loaded_pool, ..inputs });
    loaded_pool.add_backups(&backups);
    let describe_node = |(id, reason): (NodeId, String)| {
        let node = &inputs.pool.nodes[&id];
        let own_stages = || stages.get(&id).into_iter().flat_map(|(_, stages)| stages);
        let get_copied_bytes =
            |(key, share)| if node.has_share(key, share) { 0 } else { get_share_disk_bytes(profile, key, share) };
        let backup_shards = backups.shards.get(&id).into_iter().flatten().map(|&key| (key, Share::WHOLE));
        let is_assessed = stages.get(&id).is_some_and(|&(chain_index, _)| chain_index < MAX_ASSESSED_CHAIN_COUNT);
        NodeReport {
            name: node.name.clone(),
            budget_bytes: node.budget_bytes,
            assigned_bytes: sum_assigned_bytes(own_stages().copied(), id)
                + drafters.get(&id).map_or(0, |drafter| drafter.memory.get_total_bytes()),
            shard_disk_bytes: own_stages()
                .flat_map(|stage| stage.list_shard_shares(profile.layers.len() as u32))
                .map(get_copied_bytes)
                .sum(),
            backup_disk_bytes: backup_shards
                .chain(backups.slices.get(&id).into_iter().flatten().copied())
                .map(get_copied_bytes)
                .sum(),
            reason,
            after_failure: is_assessed.then(|| assess_failure(Inputs { pool: &loaded_pool, ..inputs }, id)),
        }
    };
    let nodes = explain_nodes(&PolicyState::default(), 0, inputs).into_iter().map(describe_node).collect();
    (nodes, assess_wireless_loss(Inputs { pool: &loaded_pool, ..inputs }))
}
