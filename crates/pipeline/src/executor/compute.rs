//! The node's compute thread, which drives the compute pool for every stage on the node.

use crate::{
    draft_model::executor::{DraftExecutor, DraftTask},
    executor::{
        Executor, ExecutorCommand,
        encoder_queue::{EncoderJob, EncoderQueue},
        stall_detector::StallDetector,
    },
    ring::heartbeat::HEARTBEAT_INTERVAL,
};
use layerpool_engine::{ComputePool, DEFAULT_SPIN_DURATION, EncoderPass, EngineError, Isa, StageModel};
use layerpool_platform::ComputeThrottle;
use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};
use tokio::sync::oneshot;

/// While work arrives at shorter intervals than this, the threads spin through them. Waking parked threads costs each
/// stage up to half a millisecond, which matters only for tokens this fast (`journal/waiting.md`).
const BUSY_SPIN_DURATION: Duration = Duration::from_millis(30);
/// Drafts reach slower stages at short intervals too, but a wake-up costs those less than 2%.
const MAX_SPINNING_STAGE_TIME: Duration = Duration::from_millis(10);

pub type ExecutorId = u64;

#[allow(clippy::large_enum_variant, reason = "nearly all commands are works, which a box would make allocate")]
pub enum Command {
    Add(ExecutorId, Box<Executor>),
    Remove(ExecutorId),
    Execute(ExecutorId, ExecutorCommand),
    /// Copies KV pages between two steps. Dropped if the stage has stopped.
    AccessPages(ExecutorId, Box<dyn FnOnce(&mut StageModel) + Send>),
    SetDrafter(Option<Box<DraftExecutor>>),
    Draft(DraftTask),
    Encode(Box<EncoderJob>),
    Run(Box<dyn FnOnce(&mut ComputePool) + Send>),
}

/// The thread ends when the last handle is dropped.
#[derive(Clone)]
pub struct ComputeThread {
    pub(crate) thread_count: usize,
    commands: mpsc::Sender<Command>,
    stall_detector: Arc<StallDetector>,
}

impl ComputeThread {
    /// Starts `thread_count` compute threads at a low priority, so that they delay neither heartbeats nor the
    /// machine's owner.
    pub fn start_threads(thread_count: usize, isa: Isa) -> Result<Self, EngineError> {
        let (commands, receiver) = mpsc::channel();
        let (result_sender, result) = mpsc::channel();
        let run_thread = move || match ComputePool::with_lowest_priority(thread_count, isa) {
            Ok(pool) => {
                let stall_detector = Arc::new(StallDetector::new(pool.get_task_counter()));
                _ = result_sender.send(Ok(stall_detector.clone()));
                run_commands(pool, &receiver, &stall_detector);
            }
            Err(error) => _ = result_sender.send(Err(error)),
        };
        std::thread::Builder::new().name("compute".into()).spawn(run_thread).map_err(EngineError::ThreadStart)?;
        let stall_detector = result.recv().expect("the compute thread reports its start")?;
        Ok(Self { thread_count, commands, stall_detector })
    }

    /// Runs `task` between two batches, after every command sent before it.
    pub async fn run_task<T: Send + 'static>(&self, task: impl FnOnce(&mut ComputePool) -> T + Send + 'static) -> T {
        let (sender, receiver) = oneshot::channel();
        self.send_command(Command::Run(Box::new(move |pool| _ = sender.send(task(pool)))));
        receiver.await.expect("the compute thread outlives its handles")
    }

    /// Runs `pass` between the steps of stages, and keeps `reservation` meanwhile. Dropping the future cancels the pass.
    pub async fn run_encoder_pass(
        &self,
        pass: EncoderPass,
        (user_key, is_flex): (u64, bool),
        reservation: Arc<dyn Send + Sync>,
    ) -> Vec<f32> {
        let (output, receiver) = oneshot::channel();
        self.send_command(Command::Encode(Box::new(EncoderJob {
            pass,
            user_key,
            is_flex,
            output,
            _reservation: reservation,
        })));
        receiver.await.expect("the compute thread outlives its handles")
    }

    pub(crate) fn send_command(&self, command: Command) {
        // This comes first, since the thread clears the step only after it has taken a command.
        self.stall_detector.expect_step(Instant::now());
        _ = self.commands.send(command);
    }

    /// Fails once the thread has stalled, so that heartbeats for `operation` do not hide that.
    pub(crate) async fn run_unless_stalled<T>(&self, operation: impl Future<Output = T>) -> std::io::Result<T> {
        let mut operation = std::pin::pin!(operation);
        while !self.is_stalled() {
            if let Ok(output) = tokio::time::timeout(HEARTBEAT_INTERVAL, &mut operation).await {
                return Ok(output);
            }
        }
        Err(std::io::Error::other("the compute thread has stalled"))
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.stall_detector.is_stalled(Instant::now())
    }
}

fn run_commands(mut pool: ComputePool, commands: &mpsc::Receiver<Command>, stall_detector: &StallDetector) {
    let mut executors: BTreeMap<ExecutorId, Box<Executor>> = BTreeMap::new();
    let mut drafter: Option<Box<DraftExecutor>> = None;
    let mut throttle = ComputeThrottle::new(pool.get_thread_count());
    let mut encoder_queue = EncoderQueue::default();
    let mut previous_step_time = Duration::ZERO;
    loop {
        if throttle.is_limiting() {
            pool.set_spin_duration(DEFAULT_SPIN_DURATION);
            // Background tasks pause too.
            pool.reserve_threads(usize::MAX);
        }
        let pause_start = throttle.is_limiting().then(Instant::now);
        let is_pausing = throttle.pause_for_owner();
        if let Some(pause) = pause_start.and_then(|start| start.elapsed().checked_div(executors.len() as u32)) {
            executors.values().for_each(|executor| executor.speed_meter.lock().record_time(pause));
        }
        let is_idle = encoder_queue.jobs.is_empty()
            && !executors.values().any(|executor| executor.has_work())
            && !drafter.as_deref().is_some_and(DraftExecutor::has_work);
        let (mut first_command, idle_start) = (None, is_idle.then(Instant::now));
        if is_idle {
            stall_detector.clear_step();
            let may_spin = executors.values().all(|executor| executor.get_solo_time() < MAX_SPINNING_STAGE_TIME);
            // The other members answer within about the time of a block, and each wake-up would delay them all.
            if executors.values().any(|executor| executor.has_exchanges()) && !throttle.is_limiting() {
                pool.set_spin_duration(BUSY_SPIN_DURATION);
            }
            let poll_members = || executors.values().for_each(|executor| executor.poll_members());
            let Some(command) = wait_for_command(&mut pool, commands, may_spin, poll_members) else { return };
            first_command = Some(command);
        }
        for command in first_command.into_iter().chain(commands.try_iter()) {
            match command {
                Command::Add(id, executor) => _ = executors.insert(id, executor),
                Command::Remove(id) => {
                    executors.remove(&id).into_iter().for_each(|mut e| e.reset_sessions(&mut pool, None))
                }
                Command::Execute(id, command) => {
                    if let Some(executor) = executors.get_mut(&id) {
                        executor.handle_command(&mut pool, command, idle_start);
                    }
                }
                Command::AccessPages(id, task) => {
                    if let Some(executor) = executors.get_mut(&id) {
                        task(executor.get_model_mut());
                        executor.get_model_mut().finish_reclaims(&mut pool);
                    }
                }
                Command::SetDrafter(executor) => drafter = executor,
                Command::Draft(task) => _ = drafter.as_mut().map(|drafter| drafter.handle_task(task)),
                Command::Encode(job) => encoder_queue.jobs.push_back(*job),
                Command::Run(task) => {
                    pool.reserve_threads(usize::MAX);
                    throttle.run_without_pause(|_| task(&mut pool))
                }
            }
        }
        if is_pausing {
            stall_detector.clear_step();
            continue;
        }
        if let Some(drafter) = &mut drafter {
            stall_detector.start_step(Instant::now());
            if drafter
                .run_step(&mut pool, executors.values().map(|executor| executor.get_priority()).fold(0.0, f32::max))
            {
                continue;
            }
        }
        let (has_several_stages, round_start) = (executors.len() > 1, Instant::now());
        for executor in executors.values_mut() {
            let started_at = Instant::now();
            stall_detector.start_step(started_at);
            executor.run_step(&mut pool, if has_several_stages { previous_step_time } else { Duration::ZERO });
            previous_step_time = started_at.elapsed();
        }
        let has_work = executors.values().any(|executor| executor.has_work());
        encoder_queue.run_steps(&mut pool, has_work.then(|| round_start.elapsed()));
    }
}

/// Also sets how long the threads spin in the next idle period.
fn wait_for_command(
    pool: &mut ComputePool,
    commands: &mpsc::Receiver<Command>,
    may_spin: bool,
    poll_members: impl Fn(),
) -> Option<Command> {
    let started_at = Instant::now();
    let poll_command = || commands.try_recv().inspect_err(|_| poll_members()).ok();
    let command = pool.spin_for_value(poll_command).or_else(|| commands.recv().ok())?;
    let expects_work = matches!(
        command,
        Command::Execute(_, ExecutorCommand::Submit(_) | ExecutorCommand::ApplyVerdict(_))
            | Command::AccessPages(..)
            | Command::Draft(_)
    ) && started_at.elapsed() < BUSY_SPIN_DURATION;
    let is_exchange = matches!(command, Command::Execute(_, ExecutorCommand::Receive { .. }));
    let keeps_spinning = is_exchange || (expects_work && may_spin);
    pool.set_spin_duration(if keeps_spinning { BUSY_SPIN_DURATION } else { DEFAULT_SPIN_DURATION });
    pool.wake_workers();
    Some(command)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn wait_for_a_stalled_thread_fails() {
        let compute = ComputeThread::start_threads(1, Isa::detect_best()).unwrap();
        let (_guard, blocker) = mpsc::channel::<()>();
        let (start_sender, start) = oneshot::channel();
        compute.send_command(Command::Run(Box::new(move |_| _ = (start_sender.send(()), blocker.recv()))));
        start.await.unwrap();
        let stall_time = Instant::now() - Duration::from_secs(59);
        compute.stall_detector.start_step(stall_time - Duration::from_secs(1));
        assert!(!compute.stall_detector.is_stalled(stall_time));
        let result = compute.run_unless_stalled(compute.run_task(|_| ()));
        assert!(tokio::time::timeout(Duration::from_secs(30), result).await.unwrap().is_err());
    }

    #[test]
    fn thread_that_hangs_outside_a_step_is_stalled_until_it_continues() {
        let compute = ComputeThread::start_threads(1, Isa::detect_best()).unwrap();
        let barrier = Arc::new(std::sync::Barrier::new(2));
        let task_barrier = barrier.clone();
        compute.send_command(Command::Run(Box::new(move |_| _ = [task_barrier.wait(), task_barrier.wait()])));
        barrier.wait();
        compute.send_command(Command::Remove(0));
        let start_time = Instant::now();
        let is_stalled_after = |seconds| compute.stall_detector.is_stalled(start_time + Duration::from_secs(seconds));
        assert_eq!([1, 61, 62].map(is_stalled_after), [false, false, true]);
        barrier.wait();
        while is_stalled_after(62) {
            assert!(start_time.elapsed() < Duration::from_secs(60), "an idle thread is stalled");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}
