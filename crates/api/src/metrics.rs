//! `/metrics` for Prometheus. No label holds text from a user.

use crate::access::Permission;
use crate::activity::Activity;
use crate::state::ApiState;
use crate::{ChainState, MemberState};
use axum::Extension;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use layerpool_types::{ByDrafter, CacheStatus, DrafterKind, PredictionCounts};
use prometheus_client::metrics::{
    counter::{ConstCounter, Counter},
    family::Family,
    gauge::ConstGauge,
};
use prometheus_client::registry::Registry;
use std::sync::Arc;

pub async fn get_metrics(
    State(state): State<Arc<ApiState>>,
    Extension(permission): Extension<Permission>,
) -> impl IntoResponse {
    let mut registry = Registry::with_prefix("layerpool");
    let activity = &state.activity;
    registry.register("requests", "Completion requests that have ended", activity.requests.clone());
    registry.register("output_tokens", "Generated tokens", activity.output_tokens.clone());
    registry.register("first_token_seconds", "Time to the first token", activity.first_token_seconds.clone());
    registry.register("token_gap_seconds", "Time between two tokens", activity.token_gap_seconds.clone());

    let status = state.backend.get_status();
    let sample = activity.get_current_sample();
    let count_members = |state| status.members.iter().filter(|member| member.state == state).count() as u64;
    let local_member = status.members.iter().find(|member| member.name == status.local.name);
    let serving_chains = status.chains.iter().filter(|chain| chain.state == ChainState::Serving);
    let gauges = [
        ("serving", "1 while a complete chain serves", u64::from(state.backend.is_serving())),
        ("epoch", "The newest plan that has activated", status.epoch),
        ("slots", "Session slots of the serving chains", serving_chains.map(|chain| u64::from(chain.slot_count)).sum()),
        ("shortfall_bytes", "Memory that the pool lacks for the model", status.shortfall_bytes),
        ("on_disk_bytes", "Experts that are read from disk", status.expert_paging.map_or(0, |cost| cost.on_disk_bytes)),
        ("alive_members", "Members that answer", count_members(MemberState::Alive)),
        ("suspect_members", "Members that have missed a probe", count_members(MemberState::Suspect)),
        ("dead_members", "Members that are down", count_members(MemberState::Dead)),
        ("budget_bytes", "This node's memory budget", local_member.map_or(0, |member| member.budget_bytes)),
        ("assigned_bytes", "Memory assigned to this node", local_member.map_or(0, |member| member.assigned_bytes)),
        ("waiting_requests", "Open requests that have no token yet, or wait to continue", sample.waiting_count as u64),
        ("running_requests", "Open requests that produce output", sample.running_count as u64),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    let (pipeline, cache) = (status.local.pipeline, status.local.cache);
    let counters = [
        ("probes", "Bandwidth probes by this node", status.local.probe_count),
        ("probe_sent_bytes", "Bytes sent in bandwidth probes", status.local.probe_bytes_sent),
        ("gossip_sent_bytes", "Bytes sent in gossip", status.local.gossip_bytes_sent),
        ("shard_received_bytes", "Shard bytes received from peers", status.local.shard_bytes_received),
        ("shard_sent_bytes", "Shard bytes sent to peers", status.local.shard_bytes_sent),
        ("cache_damaged_files", "Page files that failed verification", cache.damaged_file_count),
        ("busy_nanoseconds", "Time that this node has computed", pipeline.busy_nanoseconds),
        ("draft_model_nanoseconds", "The part of it in the draft model", pipeline.draft_model_nanoseconds),
        ("accepted_work_nanoseconds", "The part in accepted speculative works", pipeline.accepted_work_nanoseconds),
        ("dropped_work_nanoseconds", "The part in dropped speculative works", pipeline.dropped_work_nanoseconds),
        ("decode_tokens", "Tokens decoded by chains whose first stage is this node", pipeline.decode_token_count),
        ("decode_compute_nanoseconds", "Their time in layers", pipeline.decode_compute_nanoseconds),
        ("decode_exchange_nanoseconds", "Their time in the exchanges of groups", pipeline.decode_exchange_nanoseconds),
        ("decode_queue_nanoseconds", "Their time in queues", pipeline.decode_queue_nanoseconds),
        ("decode_wake_nanoseconds", "Their time in thread wake-ups", pipeline.decode_wake_nanoseconds),
        ("decode_wire_nanoseconds", "Their time on the network", pipeline.decode_wire_nanoseconds),
        ("draft_tokens", "Tokens that speculative decoding predicted and computed", pipeline.draft_token_count),
        ("accepted_draft_tokens", "Those that equalled the sampled token", pipeline.accepted_draft_token_count),
    ];
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    register_predictions(&mut registry, pipeline.drafters);
    if permission.allows_prompt_totals() {
        register_prompt_totals(&mut registry, activity, cache);
    }

    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a String cannot fail");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

fn register_predictions(registry: &mut Registry, mut drafters: ByDrafter<PredictionCounts>) {
    let [predicted, matched]: [Family<[(&str, &str); 1], Counter>; 2] = Default::default();
    for (kind, name) in DrafterKind::ALL {
        predicted.get_or_create(&[("drafter", name)]).inc_by(drafters.get_value_mut(kind).predicted_tokens);
        matched.get_or_create(&[("drafter", name)]).inc_by(drafters.get_value_mut(kind).matched_tokens);
    }
    registry.register("predicted_tokens", "Decoded tokens for which a drafter had a prediction", predicted);
    registry.register("matched_tokens", "Those that equalled it", matched);
}

fn register_prompt_totals(registry: &mut Registry, activity: &Activity, cache: CacheStatus) {
    registry.register("prompt_tokens", "Prompt tokens of started requests", activity.prompt_tokens.clone());
    registry.register("cached_tokens", "Prompt tokens found in the prefix cache", activity.cached_tokens.clone());
    registry.register("cache_stored_bytes", "KV pages on this node's disk", ConstGauge::new(cache.stored_bytes));
    let counters = [
        ("cache_memory_tokens", "Prompt tokens that this node's chains found in memory", cache.hits.memory_tokens),
        ("cache_disk_tokens", "Those read from the stages' disks", cache.hits.disk_tokens),
        ("cache_peer_tokens", "Those read from other nodes", cache.hits.peer_tokens),
        ("cache_computed_tokens", "Those found nowhere", cache.hits.computed_tokens),
        ("cache_written_bytes", "KV pages written to this node's disk", cache.written_bytes),
    ];
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
}
