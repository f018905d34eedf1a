//! Connects running stages, encoders and drafters to the worker: it passes their settings in, and their status out.

use super::attempt::{Attempt, Effects, receive_effect};
use anyhow::bail;
use futures::{FutureExt, future::select_all};
use layerpool_control::{
    ControlView,
    worker::{DRAFTER_CHECK_INTERVAL, Effect, Event},
};
use layerpool_pipeline::{LoadedEncoder, RunningStage};
use layerpool_planner::estimate_layer_seconds;
use layerpool_types::{ChainId, ChainPhase, ChainReport, ChainUsage, ModelProfile, StreamSummary, list_group_speeds};
use std::{convert::Infallible, sync::Arc, time::Duration};

const SPEED_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

/// `stages` has each one's index in the chain.
pub(super) async fn serve_stages(
    attempt: &Attempt,
    (id, profile): (ChainId, &Arc<ModelProfile>),
    stages: &[(usize, RunningStage)],
    effects: &mut Effects,
) -> anyhow::Result<Infallible> {
    let context = &attempt.worker.context;
    let mut statuses: Vec<_> = stages.iter().map(|(_, stage)| stage.watch_status()).collect();
    let mut faults: Vec<_> = stages.iter().flat_map(|(_, stage)| stage.watch_hop_faults()).collect();
    let mut views = context.control.watch_view();
    let mut speed_ticks = context.transport.get_clock().create_interval(SPEED_SAMPLE_INTERVAL);
    let (mut load, mut speed_percent, mut sent_report) = (ChainUsage::default(), None, None);
    let mut expert_wait = attempt.measure_expert_wait();
    views.mark_changed();
    loop {
        tokio::select! {
            // A stage gets the plan's epoch before the phase in which it admits requests.
            biased;
            result = views.changed() => {
                result?;
                let view = views.borrow_and_update().clone();
                apply_view(attempt, id, &view, stages);
            }
            result = receive_phase(effects) => {
                let phase = result?;
                stages.iter().for_each(|(_, stage)| stage.set_phase(phase));
            }
            _ = speed_ticks.tick() => {
                (speed_percent, load) = (sample_speed(attempt, profile, stages), stages[0].1.watch_status().borrow().load);
                // The planned speed is that of computation, so time on the disk would look like a slow processor.
                if std::mem::replace(&mut expert_wait, attempt.measure_expert_wait()) != expert_wait {
                    speed_percent = None;
                }
            }
            (result, ..) = select_all(statuses.iter_mut().map(|status| status.changed().boxed())) => result?,
            (result, ..) = select_all(faults.iter_mut().map(|(_, fault)| fault.changed().boxed())) => result?,
        }
        let current: Vec<_> =
            stages.iter().zip(&statuses).map(|((index, _), status)| (*index, *status.borrow())).collect();
        let report = ChainReport::Loaded {
            is_linked: current.iter().all(|(_, status)| status.is_linked),
            hop_fault: faults.iter().find_map(|(node, fault)| Some((*node, (*fault.borrow())?))),
            has_requests: current.iter().any(|(index, status)| *index == 0 && !status.is_drained),
            streams: current.first().and_then(|(_, status)| status.streams),
            speed_percent,
            load,
        };
        if sent_report.replace(report.clone()).as_ref() != Some(&report) {
            attempt.events.send_event(Event::StagesChanged(report));
        }
    }
}

fn apply_view(attempt: &Attempt, id: ChainId, view: &ControlView, stages: &[(usize, RunningStage)]) {
    let Some((deployment, own)) = view.iter_chains().find(|(_, chain)| chain.id == id) else { return };
    let members = attempt.worker.context.get_members();
    let speeds =
        list_group_speeds(&own.chain.stages, |stage| members.get(&stage.node)?.facts.speed).unwrap_or_default();
    for (_, stage) in stages {
        stage.set_drafter(view.find_drafter(id));
        stage.set_stage_speeds(speeds.clone());
        stage.set_context_limit(deployment.limit_context(own.chain.get_model_key()).context_tokens);
        stage.set_plan_epoch(own.request_epoch);
    }
}

fn sample_speed(attempt: &Attempt, profile: &Arc<ModelProfile>, stages: &[(usize, RunningStage)]) -> Option<u16> {
    let context = &attempt.worker.context;
    let speed = context.get_members().get(&context.get_id())?.facts.speed?;
    let sample_stage = |(_, stage): &(usize, RunningStage)| {
        let profile = profile.clone();
        stage.sample_speed(Box::new(move |layer, rows| estimate_layer_seconds(&profile, &speed, layer, rows)))
    };
    stages.iter().filter_map(sample_stage).max().inspect(|percent| tracing::trace!(percent, "observed the speed"))
}

/// It reports no streams, since any chain of the model can continue its requests. A drain still waits for them.
pub(super) async fn serve_embeddings(
    attempt: &Attempt,
    id: ChainId,
    encoder: Arc<LoadedEncoder>,
    effects: &mut Effects,
) -> anyhow::Result<Infallible> {
    attempt.worker.host.embeddings.add_encoder(id, &encoder);
    let streams =
        Some(StreamSummary { has_streams: false, oldest_epoch: id.epoch, has_early_stream: false, router_bits: 0 });
    let (mut is_draining, mut has_requests) = (false, true);
    loop {
        let (hop_fault, speed_percent, load) = Default::default();
        let report = ChainReport::Loaded { is_linked: true, has_requests, load, hop_fault, streams, speed_percent };
        attempt.events.send_event(Event::StagesChanged(report));
        tokio::select! {
            result = receive_phase(effects) => (is_draining, has_requests) = (result? == ChainPhase::Draining, true),
            () = encoder.wait_until_idle(), if is_draining && has_requests => has_requests = false,
        }
    }
}

pub(super) async fn serve_drafts(attempt: &Attempt, has_link: impl Fn() -> bool) -> anyhow::Result<Infallible> {
    loop {
        attempt.events.send_event(Event::DrafterChecked { has_link: has_link() });
        attempt.worker.context.transport.get_clock().sleep_until_tick(DRAFTER_CHECK_INTERVAL).await;
    }
}

async fn receive_phase(effects: &mut Effects) -> anyhow::Result<ChainPhase> {
    match receive_effect(effects).await? {
        Effect::SetPhase(phase) => Ok(phase),
        effect => bail!("the worker has sent {effect:?} after `Start`"),
    }
}
