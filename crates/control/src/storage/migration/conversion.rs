//! Converts the released types to the current ones.
//!
//! The result depends only on the stored state, so nodes that stored equal states get equal checksums.

use super::{types as released, version_5};
use crate::{
    DiscardedHistory, ModelSelection, ModelState, NodeRecord, PlanRecord, Revision,
    chain_status::{ChainState, ChainStatus},
    merge::UnmergedChanges,
    standby_set::StandbySet,
    state::{Header, State, Version, VoterSet},
};
use layerpool_planner::{ForcedStage, Workload};
use layerpool_types::{
    Chain, ChainId, KeyKind, KeyRecord, LinkEstimate, LinkListener, ModelProfile, ShardKey, ShardProfile, Stage,
    StageMemory,
};
use std::sync::Arc;

pub fn convert_state(state: &released::State) -> State {
    let released::Version { generation, voter_epoch, index, term } = state.version;
    let converted = State {
        version: Version { generation, voter_epoch, index, term },
        header: convert_header(&state.header),
        models: state.workloads.convert_to_row(convert_model(state)),
        nodes: state.nodes.convert_values(convert_node),
        backups: state.backups.convert_values(|shards| shards.iter().map(convert_shard_key).collect()),
        keys: state.keys.convert_values(convert_key),
        cache_generation: state.cache_generation.clone(),
        failed_paths: state.failed_paths.clone(),
        replaced_secrets: state.replaced_secrets.clone(),
        discarded_histories: state.discarded_histories.convert_values(|history| DiscardedHistory {
            unix_seconds: history.unix_seconds,
            description: history.description.clone(),
        }),
        // Penalties expire within minutes, and the next leader computes the summary.
        ..State::default()
    };
    let active_epoch = state.header.active_epoch;
    let tables = version_5::Tables {
        header: version_5::Header { active_epoch, complete_epoch: active_epoch },
        chains: state.chains.convert_rows(|id, chain| Some((convert_chain_id(state, &id)?, convert_chain(chain)))),
        statuses: (state.statuses)
            .convert_rows(|id, status| Some((convert_chain_id(state, &id)?, convert_status(state, id.epoch, status)))),
        listings: state
            .chains
            .convert_rows(|id, _| Some(((convert_chain_id(state, &id)?, id.epoch), StandbySet::default()))),
        plans: state.plans.convert_values(convert_plan),
        ..version_5::Tables::default()
    };
    tables.add_placements(converted)
}

pub fn convert_unmerged_changes(changes: released::UnmergedChanges, committed: &State) -> UnmergedChanges {
    // The release has already found this request to be the later one.
    let revision = committed.get_model().map(|model| model.latest_revision).unwrap_or_default().build_successor(0, 0);
    let convert_request = |(workload, _): &(released::Workload, u64)| {
        let selection =
            ModelSelection { revision, workload: convert_workload(workload).into(), source: None, draft: None };
        (revision, ModelState::new(selection).into())
    };
    UnmergedChanges {
        nodes: changes.nodes.iter().map(|(id, record)| (*id, convert_node(record).into())).collect(),
        keys: changes.keys.iter().map(|(id, record)| (*id, convert_key(record).into())).collect(),
        cache_generation: changes.cache_generation,
        replaced_secrets: changes.replaced_secrets,
        rotated_secret: changes.rotated_secret,
        discarded_histories: changes.discarded_histories,
        models: changes.workload.iter().map(convert_request).collect(),
        added_models: Default::default(),
        imported_link: None,
        shared_prompts: Default::default(),
    }
}

fn convert_header(header: &released::Header) -> Header {
    Header {
        leader: header.leader,
        voters: VoterSet { current: header.current_voters.clone(), outgoing: header.outgoing_voters.clone() },
        epoch: header.epoch,
        min_next_epoch: 0,
        rotated_secret: header.rotated_secret,
        clock_milliseconds: header.clock_milliseconds,
    }
}

/// Formats 1 and 2 have no request times, so the index of the row's last change orders their selections.
fn convert_model(state: &released::State) -> Option<ModelState> {
    let convert_selection = |role, unix_seconds: u64| {
        let (nonce, workload) = state.workloads.get_changed_index(&role).zip(state.workloads.get_row(&role))?;
        let revision = Revision { unix_milliseconds: unix_seconds.saturating_mul(1000), nonce };
        Some(ModelSelection { revision, workload: convert_workload(workload).into(), source: None, draft: None })
    };
    let times = state.request_times.get_row(&());
    let requested = convert_selection(released::WorkloadRole::Requested, times.map_or(0, |times| times.latest))?;
    let Some(served) = convert_selection(released::WorkloadRole::Served, times.map_or(0, |times| times.served)) else {
        return Some(ModelState::new(requested));
    };
    Some(ModelState {
        latest_revision: requested.revision.max(served.revision),
        // A newer state of the same history may have withdrawn it.
        provisional: Some(requested).filter(|requested| requested.workload != served.workload),
        served: Some(served.clone()),
        ..ModelState::new(served)
    })
}

fn convert_workload(workload: &released::Workload) -> Workload {
    let convert_stage = |stage: &released::ForcedStage| ForcedStage::new(stage.node.clone(), stage.layer_count);
    Workload {
        model: workload.model,
        profile: Arc::new(convert_profile(&workload.profile)),
        session_count: workload.session_count,
        context_tokens: workload.context_tokens,
        forced_placement: workload.forced_placement.as_ref().map(|stages| stages.iter().map(convert_stage).collect()),
    }
}

fn convert_profile(profile: &released::ModelProfile) -> ModelProfile {
    ModelProfile {
        name: profile.name.clone(),
        embedding: convert_shard_profile(&profile.embedding),
        layers: profile.layers.iter().map(convert_shard_profile).collect(),
        head: convert_shard_profile(&profile.head),
        prediction: None,
        metadata_bytes: profile.metadata_bytes,
        expert_count: profile.expert_count,
        active_expert_count: profile.active_expert_count,
        activation_bytes_per_token: profile.activation_bytes_per_token,
        max_batch_rows: profile.max_batch_rows,
        scratch_bytes: profile.scratch_bytes,
        head_scratch_bytes: profile.head_scratch_bytes,
        // A node commits its own profile once it has the metadata.
        tokenizer_bytes: 0,
        grammar_worker_bytes: 0,
        context_limit: profile.context_limit,
        is_reranker: false,
    }
}

fn convert_shard_profile(shard: &released::ShardProfile) -> ShardProfile {
    ShardProfile {
        disk_bytes: shard.disk_bytes,
        resident_bytes: shard.resident_bytes,
        shared_read_bytes: shard.shared_read_bytes,
        expert_bytes: shard.expert_bytes,
        matrix_operations: shard.matrix_operations,
        attention_operations: shard.attention_operations,
        kv_bytes_per_token: shard.kv_bytes_per_token,
        state_bytes: 0,
        snapshot_bytes: 0,
        selection: Default::default(),
        division: Default::default(),
    }
}

fn convert_node(record: &released::NodeRecord) -> NodeRecord {
    let released::NodeRecord { name, budget_bytes, reason, is_removed } = record.clone();
    NodeRecord { name, budget_bytes, reason, is_removed }
}

/// An id hashes the encoding of its chain. Returns `None` if `state` no longer has the chain.
fn convert_chain_id(state: &released::State, id: &released::ChainId) -> Option<ChainId> {
    Some(convert_chain(state.chains.get_row(id)?).compute_id())
}

fn convert_chain(chain: &released::Chain) -> Chain {
    let released::Chain { epoch, model, slot_count, context_tokens, ref stages } = *chain;
    Chain { epoch, model, slot_count, context_tokens, stages: stages.iter().map(convert_stage).collect() }
}

fn convert_stage(stage: &released::Stage) -> Stage {
    let released::Stage { node, first_layer, layer_count, weight_bytes, cache_bytes, scratch_bytes } = *stage;
    Stage::new(node, first_layer, layer_count, StageMemory { weight_bytes, cache_bytes, scratch_bytes })
}

fn convert_status(state: &released::State, epoch: u64, status: &released::ChainStatus) -> ChainStatus {
    let convert_hop = |hop: &released::LinkEstimate| {
        let released::LinkEstimate { bits_per_second, round_trip_microseconds, loss_per_million } = *hop;
        LinkEstimate { bits_per_second, round_trip_microseconds, loss_per_million, ..LinkEstimate::default() }
    };
    let (clock_ms, is_active) = (state.header.clock_milliseconds, matches!(status.phase, released::ChainPhase::Active));
    ChainStatus {
        state: match status.phase {
            released::ChainPhase::Pending => {
                ChainState::Pending { is_repair: status.is_repair, is_blocked: status.is_broken, stream_epoch: None }
            }
            released::ChainPhase::Active if status.is_broken && status.is_repair && !status.successors.is_empty() => {
                ChainState::Replaced
            }
            released::ChainPhase::Active => ChainState::Active,
            released::ChainPhase::Draining => ChainState::Draining { start_ms: clock_ms, is_final: false },
        },
        epoch,
        outage_start_ms: (is_active && status.is_broken).then_some(clock_ms),
        min_stream_epoch: epoch,
        predecessor: None,
        successors: status.successors.iter().filter_map(|id| convert_chain_id(state, id)).collect(),
        hops: status.hops.iter().map(|hop| hop.as_ref().map(convert_hop)).collect(),
    }
}

fn convert_plan(plan: &released::PlanRecord) -> PlanRecord {
    let chains = plan.chains.iter().map(|chain| convert_chain(chain).into()).collect();
    PlanRecord { epoch: plan.epoch, unix_seconds: plan.unix_seconds, reason: plan.reason.clone(), chains }
}

fn convert_shard_key(key: &released::ShardKey) -> ShardKey {
    match *key {
        released::ShardKey::Metadata => ShardKey::Metadata,
        released::ShardKey::Embedding => ShardKey::Embedding,
        released::ShardKey::Head => ShardKey::Head,
        released::ShardKey::Layer(index) => ShardKey::Layer(index),
    }
}

fn convert_key(record: &released::KeyRecord) -> KeyRecord {
    let kind = match record.kind.clone() {
        released::KeyKind::Personal { name } => KeyKind::Personal { name },
        released::KeyKind::Link { node, listen } => {
            KeyKind::Link { node, listener: LinkListener { address: listen, tls: None } }
        }
    };
    KeyRecord {
        kind,
        created_unix_seconds: record.created_unix_seconds,
        is_revoked: record.is_revoked,
        origin: Default::default(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SelectionChange;

    /// A state of format 1 whose workload last changed at `index`.
    fn build_state(index: u64, session_count: u32) -> State {
        let zero_bytes = [0; 256];
        let (released::Record { committed: mut state, .. }, _) =
            released::version_1::decode_record(&zero_bytes).unwrap();
        for role in [released::WorkloadRole::Requested, released::WorkloadRole::Served] {
            let workload = released::Workload { session_count, ..postcard::from_bytes(&zero_bytes).unwrap() };
            state.workloads.insert_row(role, workload);
        }
        state.workloads.stamp_changes(index);
        convert_state(&state)
    }

    #[test]
    fn later_untimed_selection_outranks_its_ancestor() {
        let (ancestor, changed) = (build_state(5, 6), build_state(9, 77));
        for (mut adopted, replaced) in [(ancestor.clone(), &changed), (changed.clone(), &ancestor)] {
            SelectionChange::Merge(replaced.get_model().unwrap().clone()).apply_to_state(&mut adopted, 0);
            assert_eq!(adopted.get_requested_workload().unwrap().session_count, 77);
            assert_eq!(adopted.discarded_selections.iter_rows().len(), 0);
        }
    }
}
