//! One stage's process, with the shipped protocol and executor, and a model of its disk that stores whole pages.

use super::Fixture;
use crate::{
    executor::{BatchLimits, Executor, ExecutorCommand, ExecutorContext, StageResources},
    ring::{
        frame::{
            Fence, Frame, MemberMessage, PageMessage, RestoreRequest, RestoreResult, SnapshotRestoreRequest,
            SnapshotStoreRequest, StoreRequest, Work,
        },
        link::StageAddress,
    },
    scheduler::{Output, SchedulerConfig, prefix_cache::PAGE_LENGTH},
    stage::{
        leases::Leases,
        protocol::{Action, PageOutcome, StageConfig, StageProtocol},
        retained_rows::RetainedRows,
    },
};
use layerpool_engine::{ComputePool, PageAccess, StageModel};
use layerpool_page_store::PageKey;
use layerpool_types::{Chain, ChainPhase};
use parking_lot::Mutex;
use rand::Rng;
use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

/// Each reading advances the clock by this much, so that no step takes zero time.
const CLOCK_INCREMENT: Duration = Duration::from_micros(200);
/// About what fits the executor's interval. A count keeps the machine's speed out of a seed's run.
const BACKGROUND_TASKS_PER_STEP: usize = 12;

pub struct Machine {
    pub protocol: StageProtocol,
    pub stored_leases: Leases,
    chain: Arc<Chain>,
    config: SchedulerConfig,
    stage_index: usize,
    executor: Executor,
    context: Arc<Mutex<Context>>,
    /// For the compute thread and the page store, which lag behind the protocol.
    actions: VecDeque<Action>,
    /// By slot, until the result of the previous stages arrives.
    restores: HashMap<u32, RestoreResult>,
}

struct Context {
    now: Instant,
    clock_increment: Duration,
    frames: Vec<Frame>,
    /// Each with its receiver's stage index.
    member_messages: Vec<(usize, MemberMessage)>,
    disk: HashMap<PageKey, Vec<u8>>,
    /// The keys of the pages on `disk`, in the order of their first writes.
    page_keys: Vec<PageKey>,
    retained_rows: RetainedRows,
    page_versions: HashMap<u32, u64>,
    snapshot_versions: HashMap<u32, u64>,
    page_bytes: usize,
    snapshot_bytes: usize,
}

impl Machine {
    pub fn new(
        fixture: &Fixture,
        (chain, config): (&Arc<Chain>, SchedulerConfig),
        stage_index: usize,
        random: &mut impl Rng,
        now: Instant,
    ) -> Self {
        let mut machine = Self::start_process(fixture, (chain, config), (stage_index, Leases::new()), random, now);
        if stage_index == 0 {
            machine.protocol.handle_break("the ring has connected".into(), now);
        }
        machine
    }

    fn start_process(
        fixture: &Fixture,
        (chain, config): (&Arc<Chain>, SchedulerConfig),
        (stage_index, stored_leases): (usize, Leases),
        random: &mut impl Rng,
        now: Instant,
    ) -> Self {
        let retained_rows = RetainedRows::default();
        retained_rows.set_capacity(0);
        let stage_config = StageConfig {
            layers: chain.stages[stage_index].get_layers(),
            share: chain.stages[stage_index].share,
            retained_rows: retained_rows.clone(),
            address: StageAddress { chain: chain.compute_id(), stage_index },
            stage_count: chain.stages.len(),
            peer_members: chain.list_peer_members(stage_index).collect(),
            scheduler: SchedulerConfig { first_page_version: random.random(), ..config },
            stored_leases: stored_leases.clone(),
            seed: random.random(),
        };
        let mut protocol = StageProtocol::new(stage_config, now);
        protocol.handle_phase(ChainPhase::Active);
        let (header, layers) = (fixture.model.get_header(), chain.stages[stage_index].get_layers());
        let share = chain.stages[stage_index].share;
        let shards = if share.is_whole() { fixture.shards.clone() } else { fixture.load_shards(chain, stage_index) };
        let mut model = StageModel::new(header, layers, share, shards, chain.get_page_count()).unwrap();
        if chain.stages[stage_index].has_prediction_layer {
            model = model.with_prediction_layer(&fixture.shards, chain.get_max_session_count()).unwrap();
        }
        let model = model.with_slots(chain.slot_count).unwrap();
        let model = model.with_vocabulary(&fixture.model.get_metadata().vocabulary).unwrap();
        let (stage, profile) = (&chain.stages[stage_index], &fixture.profile);
        let page_bytes = model.get_section_bytes()
            * (profile.list_page_sections(stage.get_layers(), stage.share).len()
                + usize::from(stage.has_prediction_layer) * profile.locate_prediction_sections().len());
        let snapshot_bytes =
            model.get_snapshot_part_bytes() * profile.list_snapshot_sections(stage.get_layers(), stage.share).len();
        let resources = StageResources { model, reservation: Arc::new(()) };
        let mut limits = BatchLimits::from_profile(&fixture.profile, chain, 1);
        limits.min_sharing_job_count = fixture.min_sharing_job_count.unwrap_or(limits.min_sharing_job_count);
        let context = Arc::new(Mutex::new(Context {
            now,
            clock_increment: CLOCK_INCREMENT * if fixture.has_slow_stage && stage_index == 0 { 10 } else { 1 },
            frames: Vec::new(),
            member_messages: Vec::new(),
            disk: HashMap::new(),
            page_keys: Vec::new(),
            retained_rows,
            page_versions: HashMap::new(),
            snapshot_versions: HashMap::new(),
            page_bytes,
            snapshot_bytes,
        }));
        let executor = Executor::new(resources, chain.clone(), stage_index, limits, context.clone());
        let (chain, actions, restores) = (chain.clone(), VecDeque::new(), HashMap::new());
        Self { protocol, stored_leases, chain, config, stage_index, executor, context, actions, restores }
    }

    /// Keeps `stored_leases`, and usually the stored pages.
    pub fn restart_process(&mut self, fixture: &mut Fixture, random: &mut impl Rng, now: Instant) {
        // All machines share one pool, where the old process's background passes would block the others'.
        self.executor.get_model_mut().discard_background_layers(&mut fixture.pool);
        let disk = std::mem::take(&mut self.context.lock().disk);
        let page_keys = std::mem::take(&mut self.context.lock().page_keys);
        let stage = (self.stage_index, std::mem::take(&mut self.stored_leases));
        *self = Self::start_process(fixture, (&self.chain, self.config), stage, random, now);
        if random.random_bool(0.8) {
            let mut context = self.context.lock();
            (context.disk, context.page_keys) = (disk, page_keys);
        }
    }

    /// Leaves the disk of a machine that has taken over, and has not copied the last `page_count` pages.
    pub fn delete_latest_pages(&mut self, page_count: usize) {
        let Context { disk, page_keys, .. } = &mut *self.context.lock();
        page_keys.drain(page_keys.len().saturating_sub(page_count)..).for_each(|key| _ = disk.remove(&key));
    }

    pub fn enqueue_action(&mut self, action: Action) {
        if matches!(action, Action::Execute(ExecutorCommand::Reset(_))) {
            self.actions.retain(|action| {
                !matches!(
                    action,
                    Action::Output(
                        Output::FindPages { .. }
                            | Output::FindSnapshots { .. }
                            | Output::Pages(PageMessage::Restored(_))
                    )
                )
            });
        }
        self.actions.push_back(action);
    }

    /// Performs one queued action or one step of the executor. Returns the frames for the next stage.
    pub fn run_step(&mut self, pool: &mut ComputePool, random: &mut impl Rng, now: &mut Instant) -> Vec<Frame> {
        self.context.lock().now = *now;
        match self.actions.pop_front_if(|_| !self.executor.has_work() || random.random_bool(0.7)) {
            Some(Action::Execute(command)) => {
                if let ExecutorCommand::Submit(submission) = &command {
                    let versions =
                        submission.work.allocations.iter().map(|allocation| (allocation.page, allocation.version));
                    self.context.lock().page_versions.extend(versions);
                    let targets = submission.work.state.snapshot_targets.iter();
                    let versions = targets.map(|target| (target.allocation.index, target.allocation.version));
                    self.context.lock().snapshot_versions.extend(versions);
                }
                self.executor.handle_command(pool, command, None);
            }
            Some(Action::Output(output)) => {
                if let Some(outcome) = self.access_disk(output) {
                    self.protocol.handle_page_outcome(outcome, *now);
                }
            }
            _ => self.executor.run_step(pool, Duration::ZERO),
        }
        while self.executor.has_unfinished_samples() {
            std::thread::yield_now();
        }
        let mut context = self.context.lock();
        *now = context.now;
        std::mem::take(&mut context.frames)
    }

    pub fn take_member_messages(&mut self) -> Vec<(usize, MemberMessage)> {
        std::mem::take(&mut self.context.lock().member_messages)
    }

    fn access_disk(&mut self, output: Output) -> Option<PageOutcome> {
        let (mut context, model) = (self.context.lock(), self.executor.get_model_mut());
        match output {
            Output::FindPages { slot, parent, tokens, .. } => {
                return Some(PageOutcome::Found { slot, token_count: context.count_stored_tokens(parent, &tokens) });
            }
            Output::Pages(PageMessage::Restored(previous)) => {
                return Some(PageOutcome::Restored { own: self.restores.remove(&previous.slot)?, previous });
            }
            Output::Pages(PageMessage::Restore(request)) => {
                self.restores.insert(request.slot, context.restore_pages(model, &request));
            }
            Output::FindSnapshots { slot, keys, .. } => {
                let is_stored = keys.iter().map(|key| context.disk.contains_key(key)).collect();
                return Some(PageOutcome::FoundSnapshots { slot, is_stored });
            }
            Output::Pages(PageMessage::RestoreSnapshot(request)) => {
                self.restores.insert(request.slot, context.restore_snapshot(model, request));
            }
            Output::Pages(PageMessage::StoreSnapshot(request)) => context.store_snapshot(model, request),
            Output::Pages(PageMessage::Store(request)) => context.store_pages(model, &request),
            _ => {}
        }
        None
    }
}

impl Context {
    fn count_stored_tokens(&self, mut key: PageKey, tokens: &[u32]) -> usize {
        let stored_pages = tokens.chunks(PAGE_LENGTH).take_while(|tokens| {
            key = key.derive_child(tokens);
            self.disk.contains_key(&key)
        });
        stored_pages.map(<[u32]>::len).sum()
    }

    fn store_pages(&mut self, model: &mut StageModel, request: &StoreRequest) {
        for (allocation, key) in &request.pages {
            if self.page_versions.get(&allocation.page) == Some(&allocation.version) {
                let mut bytes = vec![0; self.page_bytes];
                model.access_page(allocation.page, PageAccess::Export(&mut bytes)).unwrap();
                self.page_keys.extend(self.disk.insert(*key, bytes).is_none().then_some(*key));
            }
        }
    }

    fn store_snapshot(
        &mut self,
        model: &StageModel,
        SnapshotStoreRequest { allocation, key, .. }: SnapshotStoreRequest,
    ) {
        if self.snapshot_versions.get(&allocation.index) == Some(&allocation.version) {
            let mut bytes = vec![0; self.snapshot_bytes];
            model.export_snapshot(allocation.index, 0, &mut bytes).unwrap();
            self.disk.insert(key, bytes);
        }
    }

    fn restore_snapshot(&mut self, model: &mut StageModel, request: SnapshotRestoreRequest) -> RestoreResult {
        let SnapshotRestoreRequest { slot, allocation, key, .. } = request;
        self.snapshot_versions.insert(allocation.index, allocation.version);
        let result = self.disk.get(&key).map(|bytes| model.import_snapshot(allocation.index, 0, bytes).unwrap());
        RestoreResult { slot, page_count: result.is_some().into(), ..RestoreResult::default() }
    }

    fn restore_pages(&mut self, model: &mut StageModel, request: &RestoreRequest) -> RestoreResult {
        self.page_versions.extend(request.pages.iter().map(|(allocation, _)| (allocation.page, allocation.version)));
        let imports = request.pages.iter().map_while(|(allocation, key)| {
            model.access_page(allocation.page, PageAccess::Import(self.disk.get(key)?)).ok()
        });
        RestoreResult { slot: request.slot, page_count: imports.count() as u32, ..RestoreResult::default() }
    }
}

impl ExecutorContext for Mutex<Context> {
    fn get_time(&self) -> Instant {
        let mut context = self.lock();
        let increment = context.clock_increment;
        context.now += increment;
        context.now
    }

    fn run_background_tasks(&self, pool: &mut ComputePool, _: Duration) {
        let pass_count = pool.count_background_passes();
        for _ in 0..BACKGROUND_TASKS_PER_STEP {
            if pool.count_background_passes() == pass_count {
                pool.run_background_tasks(Duration::ZERO);
            }
        }
    }

    fn send_frame(&self, frame: Frame) {
        self.lock().frames.push(frame);
    }

    fn send_to_member(&self, stage_index: usize, message: MemberMessage) {
        self.lock().member_messages.push((stage_index, message));
    }

    fn store_work(&self, model: &mut StageModel, _: Fence, work: &Work) {
        work.store_request.iter().for_each(|request| self.lock().store_pages(model, request));
    }

    fn retain_rows(&self, work: &Work, activations: &[f32]) {
        self.lock().retained_rows.insert_rows(work.next_layer, &work.row_keys, activations);
    }

    fn report_violation(&self, _: Fence, reason: String) {
        panic!("a stage refused work: {reason}");
    }

    fn record_busy_time(&self, _: Duration) {}
}
