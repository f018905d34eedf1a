use super::*;
use crate::{ChainView, DeploymentView, ModelSelection, ModelState, simulation::build_workload};
use layerpool_planner::compute_stage_memory;
use layerpool_types::{DeploymentId, ModelNameHash, Stage, StreamSummary};

const NODE: NodeId = NodeId([1; 32]);
const CONDITIONS: Conditions =
    Conditions { availability: Availability::Available, budget_bytes: 1 << 30, charged_bytes: 0, is_stalled: false };

struct Harness {
    core: WorkerCore,
    now: Duration,
}

impl Harness {
    fn new(view: &ControlView) -> Self {
        let mut core = WorkerCore::new(NODE, CONDITIONS);
        core.set_view(view);
        Self { core, now: Duration::ZERO }
    }

    fn advance_by(&mut self, duration: Duration) -> Vec<Effect> {
        self.now += duration;
        self.core.advance_time(self.now).into_iter().map(|(_, effect)| effect).collect()
    }

    fn get_attempt(&self, id: TaskId) -> AttemptId {
        self.core.tasks[&id].attempt.expect("the task has an attempt")
    }

    fn send_event(&mut self, id: TaskId, event: Event) -> Vec<Effect> {
        self.core.handle_event(self.get_attempt(id), event);
        self.advance_by(Duration::ZERO)
    }

    fn finish_fetch(&mut self, id: TaskId) -> Vec<Effect> {
        self.advance_by(Duration::ZERO);
        self.send_event(id, Event::Fetched { profile: build_workload(0).profile })
    }

    fn start_task(&mut self, id: TaskId) {
        self.finish_fetch(id);
        assert_eq!(self.send_event(id, Event::Reserved), [Effect::Load]);
        for key in self.core.tasks[&id].assignment.shards.clone() {
            self.send_event(id, Event::ShardLoaded(key));
        }
    }

    fn get_report(&self, id: TaskId) -> &ChainReport {
        &self.core.tasks[&id].report
    }
}

fn build_chain(epoch: u64, phase: ChainPhase) -> ChainView {
    let workload = build_workload(5);
    let stages = vec![Stage::new(NODE, 0, 3, compute_stage_memory(&workload.profile, 0..3, 1, 1024))];
    let chain = Chain { epoch, model: workload.model, slot_count: 1, context_tokens: 1024, stages };
    let (id, chain) = (chain.compute_id(), chain.into());
    let (predecessor, is_broken, is_replaced, hops) = Default::default();
    ChainView { id, chain, epoch, request_epoch: epoch, phase, predecessor, is_broken, is_replaced, hops }
}

fn get_task_id(epoch: u64) -> TaskId {
    TaskId::Chain(build_chain(epoch, ChainPhase::Active).id)
}

/// Each chain has its epoch and its phase.
fn build_view(default_chains: &[(u64, ChainPhase)], added_chains: &[(u64, ChainPhase)]) -> ControlView {
    let build_deployment = |id, chains: &[(u64, ChainPhase)]| DeploymentView {
        id,
        workload: Some(build_workload(5).into()),
        chains: chains.iter().map(|&(epoch, phase)| build_chain(epoch, phase)).collect(),
        ..DeploymentView::default()
    };
    let deployments = vec![
        build_deployment(DeploymentId::Default, default_chains),
        build_deployment(DeploymentId::Added(ModelNameHash::new("added")), added_chains),
    ];
    ControlView { is_confirmed: true, chains: deployments[0].chains.clone(), deployments, ..ControlView::default() }
}

/// Adds a drafter for the first chain of `view`. Returns its memory.
fn add_drafter(view: &mut ControlView) -> u64 {
    let workload = build_workload(6);
    let memory = layerpool_planner::compute_drafter_memory(&workload.profile, 4);
    let chains = vec![view.chains[0].id];
    let assignment = layerpool_types::DrafterAssignment { model: workload.model, page_count: 4, memory, chains };
    view.drafters.insert(NODE, assignment.into());
    let model = layerpool_types::DraftModel { hash: workload.model, profile: workload.profile };
    let source = crate::SelectedSource { node: NODE, location: String::new(), start_request: None };
    let draft = Some(crate::DraftSelection { model, source }.into());
    let selection = ModelSelection { draft, ..ModelSelection::new(Default::default(), build_workload(5), None) };
    view.model = Some(ModelState::new(selection).into());
    memory.get_total_bytes()
}

fn build_loaded_report(has_streams: bool) -> Event {
    let streams = Some(StreamSummary { has_streams, oldest_epoch: 1, has_early_stream: false, router_bits: 0 });
    let (hop_fault, speed_percent, load) = Default::default();
    Event::StagesChanged(ChainReport::Loaded {
        is_linked: true,
        has_requests: true,
        streams,
        hop_fault,
        speed_percent,
        load,
    })
}

#[test]
fn stages_start_after_their_last_shard_in_any_order() {
    let (mut harness, id) = (Harness::new(&build_view(&[(1, ChainPhase::Pending)], &[])), get_task_id(1));
    assert_eq!(harness.finish_fetch(id), [Effect::Reserve { budget_bytes: CONDITIONS.budget_bytes }]);
    assert_eq!(harness.send_event(id, Event::Reserved), [Effect::Load]);
    let (profile, mut done_bytes) = (build_workload(5).profile, 0);
    let total_bytes = layerpool_planner::sum_model_disk_bytes(&profile);
    for key in [ShardKey::Layer(2), ShardKey::Head, ShardKey::Layer(0), ShardKey::Embedding] {
        assert_eq!(harness.send_event(id, Event::ShardLoaded(key)), []);
        done_bytes += layerpool_planner::get_shard_disk_bytes(&profile, key);
        assert_eq!(*harness.get_report(id), ChainReport::Loading { done_bytes, total_bytes });
    }
    let effects = harness.send_event(id, Event::ShardLoaded(ShardKey::Layer(1)));
    assert_eq!(effects, [Effect::Start, Effect::SetPhase(ChainPhase::Pending)]);
}

#[test]
fn stages_start_on_their_pinned_weights_unless_an_intact_chain_serves() {
    for is_broken in [false, true] {
        let mut view = build_view(&[(1, ChainPhase::Active), (2, ChainPhase::Pending)], &[]);
        view.deployments[0].chains[0].is_broken = is_broken;
        let (mut harness, id) = (Harness::new(&view), get_task_id(2));
        harness.start_task(get_task_id(1));
        harness.finish_fetch(id);
        harness.send_event(id, Event::Reserved);
        harness.send_event(id, Event::FillProgress { unfilled_bytes: 10 });
        for key in harness.core.tasks[&id].assignment.shards.clone() {
            assert_eq!(harness.send_event(id, Event::ShardLoaded(key)), []);
        }
        let ChainReport::Loading { done_bytes, total_bytes } = *harness.get_report(id) else { panic!() };
        assert_eq!(total_bytes - done_bytes, 10);
        let early_effects = harness.advance_by(Duration::from_secs(1));
        let late_effects = harness.send_event(id, Event::FillProgress { unfilled_bytes: 0 });
        let expected = vec![Effect::Start, Effect::SetPhase(ChainPhase::Pending)];
        assert_eq!([early_effects, late_effects], if is_broken { [expected, vec![]] } else { [vec![], expected] });
    }
}

#[test]
fn new_chain_inherits_shards_before_the_old_one_stops_and_awaits_its_memory_silently() {
    let mut harness = Harness::new(&build_view(&[(1, ChainPhase::Active)], &[]));
    harness.start_task(get_task_id(1));
    let (old_attempt, id) = (harness.get_attempt(get_task_id(1)), get_task_id(2));
    harness.core.set_view(&build_view(&[(2, ChainPhase::Pending)], &[]));
    assert!(matches!(
        harness.advance_by(Duration::ZERO)[..],
        [Effect::Fetch { inherits_shards: true, .. }, Effect::Stop]
    ));
    harness.finish_fetch(id);
    harness.send_event(id, Event::Denied { missing_bytes: 1 });
    assert!(matches!(harness.get_report(id), ChainReport::Fetching { .. }));
    harness.core.handle_event(old_attempt, Event::Released);
    assert!(matches!(harness.advance_by(Duration::ZERO)[..], [Effect::Reserve { .. }]));
    assert!(matches!(harness.get_report(id), ChainReport::Fetching { .. }));
    harness.send_event(id, Event::Denied { missing_bytes: 1 });
    assert_eq!(*harness.get_report(id), ChainReport::WaitingForMemory);
}

#[test]
fn denial_that_a_change_of_memory_has_overtaken_is_retried() {
    let (mut harness, id) = (Harness::new(&build_view(&[(1, ChainPhase::Pending)], &[])), get_task_id(1));
    harness.finish_fetch(id);
    harness.core.set_conditions(CONDITIONS);
    assert!(matches!(harness.send_event(id, Event::Denied { missing_bytes: 1 })[..], [Effect::Reserve { .. }]));
    assert_ne!(*harness.get_report(id), ChainReport::WaitingForMemory);
}

#[test]
fn active_chain_preempts_only_a_pending_one_of_its_deployment_until_it_has_memory() {
    let mut harness =
        Harness::new(&build_view(&[(1, ChainPhase::Active), (2, ChainPhase::Pending)], &[(3, ChainPhase::Pending)]));
    let [active, pending, added] = [1, 2, 3].map(get_task_id);
    [pending, added].into_iter().for_each(|id| harness.start_task(id));
    let pending_attempt = harness.get_attempt(pending);
    harness.finish_fetch(active);
    assert_eq!(harness.send_event(active, Event::Denied { missing_bytes: 1 }), [Effect::Stop]);
    assert_eq!(*harness.get_report(pending), ChainReport::WaitingForMemory);
    harness.core.handle_event(pending_attempt, Event::Released);
    assert!(matches!(harness.advance_by(Duration::ZERO)[..], [Effect::Reserve { .. }]));
    let effects = harness.send_event(active, Event::Reserved);
    assert!(matches!(effects[..], [Effect::Load, Effect::Fetch { inherits_shards: false, .. }]));
}

#[test]
fn drafter_yields_to_any_chain_only_if_that_makes_room() {
    let mut view = build_view(&[(1, ChainPhase::Active)], &[(2, ChainPhase::Pending)]);
    let drafter_bytes = add_drafter(&mut view);
    for (missing_bytes, expected) in [(drafter_bytes, &[Effect::Stop][..]), (drafter_bytes + 1, &[])] {
        let (mut harness, id) = (Harness::new(&view), get_task_id(2));
        harness.start_task(TaskId::Drafter);
        harness.finish_fetch(id);
        assert_eq!(harness.send_event(id, Event::Denied { missing_bytes }), expected);
        assert_eq!(*harness.get_report(id) == ChainReport::WaitingForMemory, expected.is_empty());
    }
}

#[test]
fn lower_budget_stops_the_drafter_and_a_pause_stops_the_chain_too() {
    let mut view = build_view(&[(1, ChainPhase::Active)], &[]);
    add_drafter(&mut view);
    let (mut harness, id) = (Harness::new(&view), get_task_id(1));
    [id, TaskId::Drafter].into_iter().for_each(|id| harness.start_task(id));
    harness.core.set_conditions(Conditions { budget_bytes: 100, charged_bytes: 200, ..CONDITIONS });
    assert_eq!(harness.advance_by(Duration::ZERO), [Effect::Stop]);
    assert!(harness.core.tasks[&id].has_memory());
    harness.core.set_conditions(Conditions { availability: Availability::Paused, ..CONDITIONS });
    assert_eq!(harness.advance_by(Duration::ZERO), [Effect::Stop]);
    assert_eq!(*harness.get_report(id), ChainReport::Refused { reason: "its owner paused it".into() });
}

#[test]
fn failure_is_reported_until_the_next_attempt_advances_and_a_corrupt_shard_is_fetched_at_once() {
    let (mut harness, id) = (Harness::new(&build_view(&[(1, ChainPhase::Pending)], &[])), get_task_id(1));
    harness.advance_by(Duration::ZERO);
    let build_failure = |is_corrupt_shard| Event::Failed { reason: "full".into(), is_corrupt_shard };
    assert!(matches!(harness.send_event(id, build_failure(true))[..], [Effect::Stop, Effect::Fetch { .. }]));
    assert_eq!(harness.send_event(id, build_failure(false)), [Effect::Stop]);
    assert_eq!(harness.advance_by(Duration::from_secs(9)), []);
    assert!(matches!(harness.advance_by(Duration::from_secs(1))[..], [Effect::Fetch { .. }]));
    harness.send_event(id, Event::FetchProgress { done_bytes: 1 << 20, total_bytes: 1 << 21 });
    assert_eq!(*harness.get_report(id), ChainReport::Refused { reason: "full".into() });
    assert_eq!(harness.advance_by(FETCH_CHECK_INTERVAL), []);
    assert_eq!(*harness.get_report(id), ChainReport::Fetching { done_bytes: 1 << 20, total_bytes: 1 << 21 });
}

#[test]
fn fetch_is_refused_after_two_consecutive_path_problems() {
    let (mut harness, id) = (Harness::new(&build_view(&[(1, ChainPhase::Pending)], &[])), get_task_id(1));
    harness.advance_by(Duration::ZERO);
    for (has_problem, is_refused) in [(true, false), (false, false), (true, false), (true, true), (false, false)] {
        assert_eq!(harness.advance_by(FETCH_CHECK_INTERVAL), [Effect::CheckPaths]);
        harness.send_event(id, Event::PathsChecked { problem: has_problem.then(|| "blocked".into()) });
        assert_eq!(matches!(harness.get_report(id), ChainReport::Refused { .. }), is_refused);
    }
}

#[test]
fn stalled_node_holds_no_chain_until_it_computes_again() {
    let (mut harness, id) = (Harness::new(&build_view(&[(1, ChainPhase::Active)], &[])), get_task_id(1));
    harness.start_task(id);
    harness.core.set_conditions(Conditions { is_stalled: true, ..CONDITIONS });
    assert_eq!(harness.advance_by(Duration::ZERO), [Effect::Stop]);
    assert_eq!(harness.advance_by(Duration::from_secs(60)), []);
    harness.core.set_conditions(CONDITIONS);
    assert!(matches!(harness.advance_by(Duration::ZERO)[..], [Effect::Fetch { .. }]));
}

#[test]
fn drafter_without_a_link_fails_and_stays_off_for_the_failure_period() {
    let mut view = build_view(&[(1, ChainPhase::Active)], &[]);
    add_drafter(&mut view);
    let mut harness = Harness::new(&view);
    [get_task_id(1), TaskId::Drafter].into_iter().for_each(|id| harness.start_task(id));
    harness.send_event(TaskId::Drafter, Event::DrafterChecked { has_link: true });
    assert!((0..19).all(|_| harness.advance_by(DRAFTER_CHECK_INTERVAL).is_empty()));
    assert!(matches!(harness.core.build_drafter_outcome(), Some((_, DrafterOutcome::Loaded))));
    assert_eq!(harness.advance_by(DRAFTER_CHECK_INTERVAL), [Effect::Stop]);
    [&build_view(&[(1, ChainPhase::Active)], &[]), &view].into_iter().for_each(|view| harness.core.set_view(view));
    assert_eq!(harness.advance_by(DRAFTER_FAILURE_PERIOD - DRAFTER_CHECK_INTERVAL), []);
    assert!(matches!(harness.core.build_drafter_outcome(), Some((_, DrafterOutcome::Failed(_)))));
    assert!(matches!(harness.advance_by(DRAFTER_CHECK_INTERVAL)[..], [Effect::Fetch { .. }]));
}

#[test]
fn displaced_chain_keeps_its_queue_while_it_has_streams() {
    let (mut harness, id) = (Harness::new(&build_view(&[], &[(1, ChainPhase::Active)])), get_task_id(1));
    harness.start_task(id);
    harness.send_event(id, build_loaded_report(true));
    harness.core.set_view(&build_view(&[], &[(1, ChainPhase::Draining)]));
    assert_eq!(harness.advance_by(Duration::ZERO), []);
    assert_eq!(harness.send_event(id, build_loaded_report(false)), [Effect::SetPhase(ChainPhase::Draining)]);
}
