//! Tests a history against the promises. The comparison with the reference is separate, since it needs the model.

use super::history::{History, OutageKind, format_time, get_host_name};
use crate::load::{ChainUse, Outcome, RequestRecord};
use crate::status::{ChainStatus, StageStatus};
use layerpool_types::Share;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Of the synthetic models: one KV head of size 64, keys and values, 16 bits each.
pub const KV_BYTES_PER_TOKEN_AND_LAYER: u64 = 64 * 2 * 2;
/// The anonymous part of the documented 64 MiB beyond a budget, with the byte-level vocabulary of a synthetic model.
pub const FIXED_OVERHEAD_BYTES: u64 = 30_000_000;

/// The least that `layer` needs for the sessions of `chain`, from the shapes of the preset.
fn count_cache_bytes(preset: &str, chain: &ChainStatus, layer: u32) -> u64 {
    const KV_BYTES: u64 = KV_BYTES_PER_TOKEN_AND_LAYER;
    // A ring of `length` records, which also holds 32 unconfirmed rows, and its snapshot of `snapshot_length`.
    let count_ring = |record_bytes: u64, length: u64, snapshot_length: u64| {
        [0, record_bytes * (length + 32), record_bytes * snapshot_length]
    };
    let window = count_ring(128, 127, 127);
    // The bytes of each part for a token, for a session's state and for a snapshot.
    let parts = match preset {
        "indexed" if layer < 3 || layer % 4 == 2 => vec![[KV_BYTES + 128, 0, 0]],
        "recurrent" if layer % 4 != 3 => vec![[0, 44_000, 18_000]],
        "hybrid" if layer % 4 != 3 => vec![[0, 44_000, 11_000]],
        // One index key for four positions.
        "hybrid" => vec![[KV_BYTES + 128 / 4, 0, 0]],
        "windowed" if layer.is_multiple_of(2) => vec![[0, (128 + 64) * KV_BYTES, 128 * KV_BYTES]],
        "compressed" if layer < 2 => vec![window],
        // Keys and index keys for pools of four positions, or keys for pools of 128.
        "compressed" if layer.is_multiple_of(2) => vec![window, [(128 + 64) / 4, 0, 0], count_ring(1024 + 512, 7, 4)],
        "compressed" => vec![window, [1, 0, 0], count_ring(512, 127, 64)],
        _ => vec![[KV_BYTES, 0, 0]],
    };
    let slot_count = u64::from(chain.slot_count);
    let counts = [slot_count * u64::from(chain.context_tokens), 3 * slot_count, 4 * (slot_count + 1)];
    parts.into_iter().flat_map(|part| part.into_iter().zip(counts)).map(|(byte_count, count)| byte_count * count).sum()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Each request is computed under one committed epoch, by chains that its plan listed.
    SingleEpoch,
    /// Output equals the reference.
    ExactOutput,
    /// A request is answered by the model that its name selects.
    NamedModel,
    /// Every stream completes or ends with an explicit error.
    ExplicitEnd,
    /// A committed plan survives restarts.
    DurablePlan,
    /// No plan exceeds a budget, cache included.
    MemoryBudget,
    /// No request is served by an incomplete chain.
    CompleteChain,
    /// The cluster recovers unaided, no process crashes, and a case meets its limits.
    Recovery,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

/// A chain apart from its state and its display names: (slots, (host, first layer, layer count, share) of each stage).
type Placement<'a> = (u32, Vec<(&'a str, u32, u32, Share)>);

struct Checker<'a> {
    history: &'a History,
    /// Every chain that any node has reported as committed, by epoch.
    chains: BTreeMap<u64, BTreeMap<Placement<'a>, &'a ChainStatus>>,
    chains_by_id: BTreeMap<&'a str, &'a ChainStatus>,
    /// The epoch and placement of each chain in a plan's entry, or in a status with another state than `draining`.
    target_chains: BTreeSet<(u64, Placement<'a>)>,
    violations: BTreeSet<Violation>,
}

pub fn check_history(history: &History) -> Vec<Violation> {
    let mut checker = Checker {
        history,
        chains: BTreeMap::new(),
        chains_by_id: BTreeMap::new(),
        target_chains: BTreeSet::new(),
        violations: BTreeSet::new(),
    };
    let statuses = history.observations.iter().map(|observation| &observation.status);
    let reported_chains = statuses.flat_map(|status| status.chains.iter().chain(&status.pending_chains));
    for chain in reported_chains.chain(history.plans.iter().flat_map(|plan| &plan.chains)) {
        checker.chains.entry(chain.epoch).or_default().insert(get_placement(chain), chain);
        checker.target_chains.extend((chain.state != "draining").then(|| (chain.epoch, get_placement(chain))));
        let first = *checker.chains_by_id.entry(&chain.id).or_insert(chain);
        checker.check_promise(get_placement(first) == get_placement(chain), Promise::DurablePlan, || {
            format!("chain {} is both {} and {}", chain.id, first.describe_placement(), chain.describe_placement())
        });
    }
    checker.check_epochs();
    checker.check_chains();
    checker.check_checkpoints();
    checker.check_final_epoch();
    checker.check_process_memory();
    for record in &history.requests {
        checker.check_ending(record);
        if !record.chunk_times.is_empty() {
            checker.check_serving_chains(record);
            checker.check_named_model(record);
        }
    }
    checker.violations.into_iter().collect()
}

fn get_placement(chain: &ChainStatus) -> Placement<'_> {
    let stages = chain
        .stages
        .iter()
        .map(|stage| (get_host_name(&stage.node), stage.first_layer, stage.layer_count, stage.share));
    (chain.slot_count, stages.collect())
}

/// `None` unless the groups are consecutive from layer 0 and the shares of each cover every unit once.
/// It does not call `Share::is_partition`, so that a defect in the product's own check is reported.
fn count_covered_layers(chain: &ChainStatus) -> Option<u32> {
    let append_share =
        |end, &StageStatus { share, .. }: &StageStatus| (share.start == end && share.end > end).then_some(share.end);
    chain.list_groups().try_fold(0, |end, group| {
        let is_partition = group.iter().try_fold(0, append_share) == Some(Share::UNIT_COUNT);
        (is_partition && group[0].first_layer == end).then_some(end + group[0].layer_count)
    })
}

fn describe_request(record: &RequestRecord) -> String {
    format!("the request to {} of {}", record.node, format_time(record.start_time))
}

impl Checker<'_> {
    fn check_promise(&mut self, condition: bool, promise: Promise, describe: impl FnOnce() -> String) {
        if !condition {
            self.violations.insert(Violation { promise, detail: describe() });
        }
    }

    fn is_listed(&self, epoch: u64, chain_id: &str) -> bool {
        self.history.listings.iter().any(|(other_epoch, ids)| *other_epoch == epoch && ids.contains(chain_id))
    }

    /// An epoch that stands for two plans means that the first was lost.
    fn check_epochs(&mut self) {
        let mut first_plans = BTreeMap::new();
        for plan in &self.history.plans {
            let first = *first_plans.entry(plan.epoch).or_insert(plan);
            let is_same_record = (first.unix_seconds, &first.reason) == (plan.unix_seconds, &plan.reason);
            let [first_chains, chains] =
                [first, plan].map(|plan| Vec::from_iter(plan.chains.iter().map(|chain| (&chain.id, chain.epoch))));
            self.check_promise(first_chains == chains, Promise::DurablePlan, || {
                format!("the entry of plan {} has both {first_chains:?} and {chains:?}", plan.epoch)
            });
            self.check_promise(is_same_record, Promise::DurablePlan, || {
                format!("epoch {} is both {:?} and {:?}", plan.epoch, first.reason, plan.reason)
            });
        }
        for (first, second) in self.history.listings.iter().zip(self.history.listings.iter().skip(1)) {
            self.check_promise(first.0 != second.0, Promise::DurablePlan, || {
                format!("plan {} lists both {:?} and {:?}", first.0, first.1, second.1)
            });
        }
        for (epoch, chains) in self.chains.clone() {
            // A listed standby that finishes the answers of a draining chain has that chain's epoch, and takes no request.
            let is_counted = |chain: &&&ChainStatus| {
                self.target_chains.contains(&(epoch, get_placement(chain))) || !self.is_listed(epoch, &chain.id)
            };
            let slot_count: u32 = chains.values().filter(is_counted).map(|chain| chain.slot_count).sum();
            self.check_promise(slot_count <= self.history.session_count, Promise::DurablePlan, || {
                format!("epoch {epoch} has {slot_count} slots in the chains {:?}", chains.keys())
            });
        }
    }

    fn check_chains(&mut self) {
        let model = self.history.observations.iter().find_map(|observation| observation.status.model.as_ref());
        let Some(model) = model else {
            return self.check_promise(false, Promise::Recovery, || "no node ever reported a model".to_owned());
        };
        for chain in self.chains.clone().into_values().flat_map(BTreeMap::into_values) {
            let (layer_count, min_weight_bytes) = match self.history.find_chain_model(chain) {
                Some(model) => (model.layer_count, model.min_weight_bytes),
                None => (model.layer_count, model.weight_bytes),
            };
            self.check_promise(count_covered_layers(chain) == Some(layer_count), Promise::CompleteChain, || {
                format!("{} does not cover each of {layer_count} layers once", chain.describe_placement())
            });
            let weight_bytes: u64 = chain.stages.iter().map(|stage| stage.weight_bytes + stage.on_disk_bytes).sum();
            self.check_promise(weight_bytes >= min_weight_bytes, Promise::MemoryBudget, || {
                format!("{} counts {weight_bytes} of {min_weight_bytes} bytes of weights", chain.describe_placement())
            });
            for group in chain.list_groups() {
                let layers = group[0].get_layers();
                let cache_bytes: u64 = group.iter().map(|stage| stage.cache_bytes).sum();
                let needed_bytes: u64 = layers.map(|layer| count_cache_bytes(&self.history.preset, chain, layer)).sum();
                self.check_promise(cache_bytes >= needed_bytes, Promise::MemoryBudget, || {
                    format!(
                        "epoch {} counts {cache_bytes} of {needed_bytes} bytes of cache on {:?}",
                        chain.epoch,
                        Vec::from_iter(group.iter().map(|stage| &stage.node))
                    )
                });
            }
            self.check_budgets(&[chain], &self.history.budgets);
        }
    }

    /// Chains on one host share the weights of the layers of which they have equal shares, with the newest chain's
    /// cache of experts.
    fn check_budgets(&mut self, chains: &[&ChainStatus], budgets: &BTreeMap<String, u64>) {
        let mut assigned_bytes: BTreeMap<&str, u64> = BTreeMap::new();
        let mut counted_layers = BTreeSet::new();
        let mut newest_first = Vec::from(chains);
        newest_first.sort_by_key(|chain| std::cmp::Reverse(chain.epoch));
        for stage in newest_first.iter().flat_map(|chain| &chain.stages) {
            let host = get_host_name(&stage.node);
            let new_layer_count =
                stage.get_layers().filter(|&layer| counted_layers.insert((host, layer, stage.share))).count() as u64;
            let weight_bytes = stage.weight_bytes * new_layer_count / u64::from(stage.layer_count.max(1));
            *assigned_bytes.entry(host).or_default() += weight_bytes + stage.cache_bytes + stage.scratch_bytes;
        }
        for (host, assigned_bytes) in assigned_bytes {
            let budget_bytes = budgets.get(host).copied().unwrap_or(0);
            self.check_promise(assigned_bytes <= budget_bytes, Promise::MemoryBudget, || {
                let epochs: Vec<_> = chains.iter().map(|chain| chain.epoch).collect();
                format!("epochs {epochs:?} assign {assigned_bytes} bytes to {host}, whose budget is {budget_bytes}")
            });
        }
    }

    /// A run that ends without recovering has no checkpoint after its last fault.
    fn check_final_epoch(&mut self) {
        let epochs = self.history.observations.iter().map(|observation| (&observation.host, observation.status.epoch));
        let highest_epoch = epochs.clone().map(|entry| entry.1).max();
        let final_epoch = epochs.collect::<BTreeMap<_, _>>().into_values().max();
        self.check_promise(final_epoch == highest_epoch, Promise::DurablePlan, || {
            format!("epoch {highest_epoch:?} had activated, and in the end no node knows more than {final_epoch:?}")
        });
    }

    fn check_checkpoints(&mut self) {
        for checkpoint in &self.history.checkpoints {
            let earlier = self.history.observations.iter().filter(|observation| observation.time < checkpoint.time);
            let highest_epoch = earlier.map(|observation| observation.status.epoch).max().unwrap_or(0);
            self.check_promise(checkpoint.status.epoch >= highest_epoch, Promise::DurablePlan, || {
                let (time, epoch) = (format_time(checkpoint.time), checkpoint.status.epoch);
                format!("at {time} the cluster serves epoch {epoch}, although epoch {highest_epoch} had activated")
            });
            self.check_budgets(&checkpoint.status.list_serving_chains().collect::<Vec<_>>(), &checkpoint.budgets);
        }
    }

    fn check_process_memory(&mut self) {
        for (host, &peak_bytes) in &self.history.peak_memory_bytes {
            let limit_bytes = self.history.budgets.get(host).unwrap_or(&0) + FIXED_OVERHEAD_BYTES;
            self.check_promise(peak_bytes <= limit_bytes, Promise::MemoryBudget, || {
                format!("{host} held {peak_bytes} bytes, and its budget with the fixed overhead is {limit_bytes}")
            });
        }
    }

    /// A broken connection is an explicit error only when the client's own node went down.
    fn check_ending(&mut self, record: &RequestRecord) {
        let is_explicit = match record.outcome {
            Outcome::Completed | Outcome::Cancelled | Outcome::ErrorEvent(_) => true,
            Outcome::Refused { status, .. } => [429, 503].contains(&status),
            Outcome::Unreachable(_) | Outcome::TransportError(_) => self.history.outages.iter().any(|outage| {
                (outage.kind, &outage.host) == (OutageKind::ApiDown, &record.node)
                    && outage.start_time <= record.end_time
                    && record.start_time <= outage.get_end_time()
            }),
            Outcome::Truncated | Outcome::Malformed(_) | Outcome::TimedOut => false,
        };
        self.check_promise(is_explicit, Promise::ExplicitEnd, || {
            format!("{} ended with {:?}", describe_request(record), record.outcome)
        });
    }

    /// The stream has one committed plan, and names a chain of that plan for each of its tokens.
    fn check_serving_chains(&mut self, record: &RequestRecord) {
        let is_committed =
            |epoch: &u64| self.chains.contains_key(epoch) || self.history.plans.iter().any(|plan| plan.epoch == *epoch);
        let Some(epoch) = record.get_epoch().filter(is_committed) else {
            return self.check_promise(false, Promise::SingleEpoch, || {
                format!(
                    "{} has the fingerprints {:?}, expected one committed epoch",
                    describe_request(record),
                    record.fingerprints
                )
            });
        };
        let covers_tokens = record.chains.first().is_some_and(|chain| chain.first_token == 0)
            && record.chains.is_sorted_by(|earlier, later| earlier.first_token < later.first_token);
        self.check_promise(covers_tokens, Promise::SingleEpoch, || {
            format!("{} names the chains {:?}, expected one for each token", describe_request(record), record.chains)
        });
        let mut earliest_submission_time = record.start_time;
        for ChainUse { id, time, .. } in &record.chains {
            let is_listed = id
                .split_once('-')
                .and_then(|(first_epoch, _)| first_epoch.parse().ok())
                .is_some_and(|first_epoch: u64| first_epoch <= epoch)
                && self.is_listed(epoch, id);
            let chain = self.chains_by_id.get(id.as_str()).copied();
            self.check_promise(is_listed && chain.is_some(), Promise::SingleEpoch, || {
                format!("{} ran on chain {id}, which plan {epoch} did not list", describe_request(record))
            });
            let mut stages = chain.into_iter().flat_map(|chain| &chain.stages);
            let is_complete = !stages.any(|stage| self.was_halted(stage, earliest_submission_time..*time));
            self.check_promise(is_complete, Promise::CompleteChain, || {
                format!("{} got tokens from chain {id} while a stage was down", describe_request(record))
            });
            earliest_submission_time = record.outage_notice_time.unwrap_or(*time).max(*time);
        }
    }

    /// The output is compared with the reference of the plan's model, so that must be the one that the commands selected.
    fn check_named_model(&mut self, record: &RequestRecord) {
        let history = self.history;
        if history.models.is_empty() {
            return;
        }
        let (model, allowed_models) = (history.find_request_model(record), history.list_allowed_models(record));
        self.check_promise(model.is_some_and(|model| allowed_models.contains(&model)), Promise::NamedModel, || {
            format!(
                "{} for the name {} was answered by {:?}, expected one of {:?}",
                describe_request(record),
                record.request["model"],
                model.map(|model| &model.source),
                Vec::from_iter(allowed_models.iter().map(|model| &model.source))
            )
        });
    }

    /// Whether the process of `stage` did not run at any time of `period`.
    fn was_halted(&self, stage: &StageStatus, period: Range<f64>) -> bool {
        self.history.outages.iter().any(|outage| {
            (outage.kind, outage.host.as_str()) == (OutageKind::Halted, get_host_name(&stage.node))
                && outage.start_time < period.start
                && period.end < outage.get_end_time()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::history::{Checkpoint, Observation, Outage, SelectedModel};
    use super::*;
    use crate::status::{ClusterStatus, ModelStatus, PlanRecord};

    fn build_valid_history() -> History {
        let build_stage = |node: &str, first_layer| StageStatus {
            node: node.to_owned(),
            first_layer,
            layer_count: 1,
            share: Share::WHOLE,
            weight_bytes: 1000,
            on_disk_bytes: 0,
            cache_bytes: 2560,
            scratch_bytes: 40,
        };
        let stages = vec![build_stage("a", 0), build_stage("b.1", 1)];
        let status = ClusterStatus {
            epoch: 2,
            model: Some(ModelStatus { layer_count: 2, weight_bytes: 2000 }),
            chains: vec![ChainStatus {
                id: "2-a".into(),
                epoch: 2,
                state: "serving".into(),
                slot_count: 1,
                context_tokens: 10,
                stages,
            }],
            ..Default::default()
        };
        let budgets = BTreeMap::from([("a".to_owned(), 3600), ("b".to_owned(), 3600)]);
        History {
            session_count: 1,
            requests: vec![RequestRecord {
                node: "a".into(),
                start_time: 2.0,
                chunk_times: vec![3.0],
                end_time: 4.0,
                fingerprints: ["epoch-2".to_owned()].into(),
                chains: vec![ChainUse { id: "2-a".into(), first_token: 0, time: 3.0 }],
                outcome: Outcome::Completed,
                ..Default::default()
            }],
            observations: vec![Observation { time: 1.0, host: "a".into(), status: status.clone() }],
            listings: [(2, ["1-b", "2-a"].map(str::to_owned).into())].into(),
            checkpoints: vec![Checkpoint { time: 5.0, status, budgets: budgets.clone() }],
            budgets,
            ..Default::default()
        }
    }

    /// The stream of plan 2 continues on a chain of plan `epoch`.
    fn move_stream(history: &mut History, epoch: u64) {
        let chain = ChainStatus { id: format!("{epoch}-b"), epoch, ..history.observations[0].status.chains[0].clone() };
        history.requests[0].chains.push(ChainUse { id: chain.id.clone(), first_token: 1, time: 3.5 });
        history.observations[0].status.pending_chains.push(chain);
    }

    /// The command runs during `period`. The request of the valid history has the model with `context_tokens` 10.
    fn select_model(history: &mut History, name: Option<&str>, context_tokens: u32, period: Range<f64>) {
        let chains = history.observations[0].status.chains.clone();
        history.plans = vec![PlanRecord { epoch: 2, unix_seconds: 0, reason: String::new(), chains }];
        history.models.push(SelectedModel {
            source: format!("model-{context_tokens}"),
            context_tokens,
            layer_count: 2,
            min_weight_bytes: 0,
            name: name.map(str::to_owned),
            command_time: period.start,
            confirmation_time: Some(period.end),
        });
    }

    #[test]
    fn answer_needs_the_model_of_the_last_confirmed_command_or_of_a_concurrent_one() {
        // The request is sent at 2.0, and has its first token at 3.0.
        for (requested_name, commands, is_valid) in [
            ("x", [(None, 11, 0.0..0.5), (None, 10, 1.0..1.5)], true),
            ("x", [(None, 10, 0.0..0.5), (None, 11, 1.0..1.5)], false),
            ("x", [(None, 10, 0.0..0.5), (None, 11, 1.0..2.5)], true),
            ("x", [(None, 11, 0.0..0.5), (None, 10, 2.5..9.0)], true),
            ("x", [(None, 11, 0.0..0.5), (None, 10, 3.5..9.0)], false),
            ("x", [(None, 11, 0.0..0.5), (Some("x"), 10, 1.0..1.5)], true),
            ("x", [(None, 10, 0.0..0.5), (Some("x"), 11, 1.0..1.5)], false),
            ("x", [(None, 10, 0.0..0.5), (Some("x"), 11, 1.0..2.5)], true),
            ("x", [(Some("x"), 11, 0.0..0.5), (None, 10, 1.0..1.5)], false),
            ("y", [(None, 11, 0.0..0.5), (Some("x"), 10, 1.0..1.5)], false),
        ] {
            let mut history = build_valid_history();
            history.requests[0].request["model"] = requested_name.into();
            for (name, context_tokens, period) in commands.clone() {
                select_model(&mut history, name, context_tokens, period);
            }
            let promises = Vec::from_iter(check_history(&history).iter().map(|violation| violation.promise));
            assert_eq!(promises, Vec::from_iter((!is_valid).then_some(Promise::NamedModel)), "{commands:?}");
        }
    }

    #[test]
    fn shares_of_a_group_partition_its_layers_and_count_its_cache() {
        const END: u16 = Share::UNIT_COUNT;
        // Each member has a layer count, a share and cache bytes. The two layers need 5120 bytes of cache.
        for (members, expected) in [
            ([(2, 0..100, 2560), (2, 100..END, 2560)], None),
            ([(2, 0..100, 2560), (2, 100..END, 2559)], Some(Promise::MemoryBudget)),
            ([(2, 0..100, 2560), (2, 101..END, 2560)], Some(Promise::CompleteChain)),
            ([(2, 0..100, 2560), (2, 99..END, 2560)], Some(Promise::CompleteChain)),
            ([(2, 0..100, 2560), (2, 100..END - 1, 2560)], Some(Promise::CompleteChain)),
            ([(2, 0..0, 2560), (2, 0..END, 2560)], Some(Promise::CompleteChain)),
            ([(2, 0..END, 2560), (2, 0..END, 2560)], Some(Promise::CompleteChain)),
            ([(1, 0..100, 2560), (2, 100..END, 5120)], Some(Promise::CompleteChain)),
        ] {
            let mut history = build_valid_history();
            history.checkpoints.clear();
            history.budgets.values_mut().for_each(|budget_bytes| *budget_bytes *= 2);
            let stages = history.observations[0].status.chains[0].stages.iter_mut();
            for (stage, (layer_count, Range { start, end }, cache_bytes)) in stages.zip(members.clone()) {
                (stage.first_layer, stage.layer_count, stage.cache_bytes) = (0, layer_count, cache_bytes);
                stage.share = Share { start, end };
            }
            let promises = Vec::from_iter(check_history(&history).iter().map(|violation| violation.promise));
            assert_eq!(promises, Vec::from_iter(expected), "{members:?}");
        }
    }

    #[test]
    fn only_a_listed_standby_that_drains_may_exceed_the_sessions_of_its_epoch() {
        for (id, states, is_valid) in [
            ("1-b", &["draining"][..], true),
            ("1-b", &["serving"], false),
            ("1-b", &["loading", "draining"], false),
            ("2-unlisted", &["draining"], false),
        ] {
            let mut history = build_valid_history();
            let mut chain = ChainStatus { id: id.into(), ..history.observations[0].status.chains[0].clone() };
            (chain.stages[0].node, chain.stages[1].node) = ("b".into(), "a".into());
            let chains = states.iter().map(|state| ChainStatus { state: state.to_string(), ..chain.clone() });
            history.observations[0].status.chains.extend(chains);
            let promises = Vec::from_iter(check_history(&history).iter().map(|violation| violation.promise));
            assert_eq!(promises, Vec::from_iter((!is_valid).then_some(Promise::DurablePlan)), "{id} {states:?}");
        }
    }

    #[test]
    fn each_defect_breaks_exactly_its_promise() {
        let mut history = build_valid_history();
        assert_eq!(check_history(&history), []);
        move_stream(&mut history, 1);
        assert_eq!(check_history(&history), []);
        let check_defect = |expected: Promise, plant_defect: fn(&mut History)| {
            let mut history = build_valid_history();
            plant_defect(&mut history);
            let promises: BTreeSet<_> = check_history(&history).iter().map(|violation| violation.promise).collect();
            assert_eq!(promises, [expected].into());
        };
        check_defect(Promise::SingleEpoch, |history| history.requests[0].fingerprints.extend(["epoch-3".to_owned()]));
        check_defect(Promise::SingleEpoch, |history| history.requests[0].fingerprints = ["epoch-3".to_owned()].into());
        check_defect(Promise::SingleEpoch, |history| move_stream(history, 3));
        check_defect(Promise::SingleEpoch, |history| history.requests[0].chains[0].id = "2-unknown".into());
        check_defect(Promise::SingleEpoch, |history| history.requests[0].chains.clear());
        check_defect(Promise::SingleEpoch, |history| {
            move_stream(history, 1);
            history.listings = [(2, ["2-a".to_owned()].into())].into();
        });
        check_defect(Promise::DurablePlan, |history| {
            history.listings.insert((2, ["1-b", "2-a", "2-b"].map(str::to_owned).into()));
        });
        check_defect(Promise::ExplicitEnd, |history| history.requests[0].outcome = Outcome::Truncated);
        check_defect(Promise::ExplicitEnd, |history| history.requests[0].outcome = Outcome::TransportError("".into()));
        check_defect(Promise::DurablePlan, |history| history.checkpoints[0].status.epoch = 1);
        check_defect(Promise::MemoryBudget, |history| {
            history.observations[0].status.chains[0].stages[0].cache_bytes = 0
        });
        // The stages count keys and values, but no index keys or states.
        check_defect(Promise::MemoryBudget, |history| history.preset = "indexed".into());
        check_defect(Promise::MemoryBudget, |history| history.preset = "compressed".into());
        check_defect(Promise::MemoryBudget, |history| history.checkpoints[0].budgets.extend([("b".to_owned(), 3599)]));
        check_defect(Promise::MemoryBudget, |history| history.peak_memory_bytes.extend([("a".to_owned(), 1 << 30)]));
        check_defect(Promise::CompleteChain, |history| {
            history.observations[0].status.chains[0].stages[1].first_layer = 2
        });
        check_defect(Promise::CompleteChain, |history| {
            history.observations[0].status.chains[0].stages[0].share.end = 1
        });
        check_defect(Promise::CompleteChain, |history| {
            select_model(history, None, 10, 0.0..0.5);
            history.models[0].layer_count = 3;
        });
        check_defect(Promise::CompleteChain, |history| {
            history.outages.push(Outage {
                host: "b".into(),
                kind: OutageKind::Halted,
                start_time: 1.5,
                end_time: None,
            });
        });
    }
}
