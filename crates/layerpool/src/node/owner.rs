//! The owner comes first: pauses, the memory limit, the power source and memory pressure decide what the node offers.

use super::{
    context::NodeContext,
    ledger::MemoryLedger,
    upgrade::{CommandGate, cancel_upgrade},
};
use anyhow::{Context, ensure};
use layerpool_api::get_unix_seconds;
use layerpool_platform::{IdleSleepBlock, MemoryPressureMonitor};
use layerpool_types::{Availability, ChainPhase, format_size};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::watch;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Reading a battery's firmware is slow.
const SAMPLES_PER_BATTERY_CHECK: u64 = 15;
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);

/// What the machine's owner allows now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub budget_bytes: u64,
    pub availability: Availability,
}

/// The causes of the node's availability, apart from a pause, which is stored in the settings.
#[derive(Default)]
struct Conditions {
    is_draining: bool,
    /// The running handover, which any later pause, handover or resume cancels.
    handover_id: Option<u64>,
    handover_count: u64,
    handover_error: Option<String>,
    resume_count: u64,
    /// The node's removal is being committed, or its process is exiting, which no resume can undo.
    is_leaving: bool,
    is_on_battery: bool,
    has_memory_pressure: bool,
}

impl Conditions {
    fn select_availability(&self, is_paused: bool) -> Availability {
        match () {
            () if is_paused => Availability::Paused,
            () if self.has_memory_pressure => Availability::MemoryPressure,
            () if self.is_draining || self.handover_id.is_some() => Availability::Draining,
            () if self.is_on_battery => Availability::OnBattery,
            () => Availability::Available,
        }
    }
}

pub struct OwnerControls {
    context: NodeContext,
    ledger: Arc<MemoryLedger>,
    limits: watch::Sender<Limits>,
    conditions: Mutex<Conditions>,
    pub command_gate: CommandGate,
}

impl OwnerControls {
    pub fn start_service(context: NodeContext, ledger: Arc<MemoryLedger>, budget_bytes: u64) -> Arc<Self> {
        let limits = watch::Sender::new(Limits { budget_bytes, availability: Availability::Available });
        let controls = Arc::new(Self {
            context,
            ledger,
            limits,
            conditions: Mutex::default(),
            command_gate: CommandGate::default(),
        });
        // A stored pause takes effect before any chain can load.
        controls.update_conditions(|_| {});
        tokio::spawn(controls.clone().monitor_machine());
        tokio::spawn(controls.clone().publish_limits());
        controls
    }

    pub fn watch_limits(&self) -> watch::Receiver<Limits> {
        self.limits.subscribe()
    }

    /// Returns a function that tells whether a resume has cancelled this drain.
    pub fn start_drain(&self) -> impl Fn() -> bool {
        let resume_count = self.update_conditions(|conditions| {
            conditions.is_draining = true;
            conditions.resume_count
        });
        move || self.conditions.lock().resume_count != resume_count
    }

    pub fn is_draining(&self) -> bool {
        self.conditions.lock().is_draining
    }

    /// Runs `commit_removal` if this node still drains, and refuses resumes meanwhile.
    pub async fn run_departure<T>(&self, commit_removal: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        self.update_conditions(|conditions| {
            ensure!(conditions.is_draining, "`layerpool resume` cancelled the drain");
            conditions.is_leaving = true;
            Ok(())
        })?;
        commit_removal.await.inspect_err(|_| self.conditions.lock().is_leaving = false)
    }

    /// Drains this node until `finish_handover`, and returns the id to pass to that.
    pub fn start_handover(&self) -> u64 {
        self.update_conditions(|conditions| {
            conditions.handover_count += 1;
            conditions.handover_error = None;
            *conditions.handover_id.insert(conditions.handover_count)
        })
    }

    pub fn is_handover_cancelled(&self, id: u64) -> bool {
        self.conditions.lock().handover_id != Some(id)
    }

    pub fn fail_handover(&self, id: u64, error: String) {
        self.update_conditions(|conditions| {
            if conditions.handover_id == Some(id) {
                (conditions.handover_id, conditions.handover_error) = (None, Some(error));
            }
        });
    }

    pub fn get_handover_error(&self) -> Option<String> {
        self.conditions.lock().handover_error.clone()
    }

    /// In Unix seconds. `None` without a pause, and for one that lasts until a resume.
    pub fn get_pause_end(&self) -> Option<u64> {
        self.context.data_directory.get_settings().pause_end_unix_seconds.filter(|&end| end != u64::MAX)
    }

    /// Pauses, unless a later command has cancelled the handover `id`.
    pub async fn finish_handover(&self, id: u64, duration_seconds: Option<u64>) -> anyhow::Result<String> {
        self.apply_pause(Some(id), duration_seconds).await
    }

    async fn publish_limits(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let mut limits = self.watch_limits();
        loop {
            let Limits { budget_bytes, availability } = *limits.borrow_and_update();
            self.context
                .membership
                .update_facts(|facts| (facts.budget_bytes, facts.availability) = (budget_bytes, availability));
            limits.changed().await?;
        }
    }

    /// The only writer of `Limits::availability`.
    fn update_conditions<T>(&self, update: impl FnOnce(&mut Conditions) -> T) -> T {
        let mut conditions = self.conditions.lock();
        let result = update(&mut conditions);
        let pause_end = self.context.data_directory.get_settings().pause_end_unix_seconds;
        let availability = conditions.select_availability(pause_end.is_some_and(|end| get_unix_seconds() < end));
        self.limits
            .send_if_modified(|limits| std::mem::replace(&mut limits.availability, availability) != availability);
        result
    }

    /// Samples the machine, ends a pause when it is due, and keeps a chain member or source on mains power awake.
    async fn monitor_machine(self: Arc<Self>) {
        let mut pressure_monitor = MemoryPressureMonitor::default();
        let (mut is_on_battery, mut sleep_block) = (false, None);
        // No other machine can depend on a node that listens on loopback.
        let is_networked = !self.context.transport.get_local_address().ip().is_loopback();
        for sample_index in 0u64.. {
            if sample_index % SAMPLES_PER_BATTERY_CHECK == 0 {
                is_on_battery = tokio::task::spawn_blocking(layerpool_platform::is_on_battery).await.unwrap_or(false);
            }
            self.clear_expired_pause();
            let has_memory_pressure = pressure_monitor.sample_pressure();
            self.update_conditions(|conditions| {
                (conditions.is_on_battery, conditions.has_memory_pressure) = (is_on_battery, has_memory_pressure);
            });
            if is_networked && !is_on_battery && (self.has_stage() || self.is_supplying_shards()) {
                // A failure is kept too, so that it is not repeated at every sample.
                sleep_block.get_or_insert_with(|| {
                    IdleSleepBlock::acquire_block()
                        .inspect_err(|error| tracing::info!("cannot block idle sleep: {error}"))
                });
            } else {
                sleep_block = None;
            }
            self.context.transport.get_clock().sleep_until_tick(SAMPLE_INTERVAL).await;
        }
    }

    /// Otherwise a clock that is set back would pause the node again.
    fn clear_expired_pause(&self) {
        let (directory, mut is_cleared) = (self.context.data_directory.clone(), false);
        directory.apply_settings(|settings| {
            is_cleared = settings.pause_end_unix_seconds.take_if(|end| get_unix_seconds() >= *end).is_some();
        });
        if is_cleared {
            tokio::spawn(async move {
                if let Err(error) = directory.store_settings().await {
                    tracing::warn!("cannot store the end of the pause: {error:#}");
                }
            });
        }
    }

    /// Whether a pending chain may be fetching from a model source on this node.
    fn is_supplying_shards(&self) -> bool {
        self.context.get_view().chains.iter().any(|chain| chain.phase == ChainPhase::Pending)
            && self
                .context
                .get_members()
                .get(&self.context.get_id())
                .is_some_and(|own| !own.facts.storage.source_models.is_empty())
    }

    /// Whether a chain of the default model names this node, and its owner lets it run.
    pub fn has_own_layers(&self) -> bool {
        !self.is_paused() && self.context.list_own_chains(&self.context.get_view()).next().is_some()
    }

    fn has_stage(&self) -> bool {
        !self.is_paused() && self.context.iter_own_chains(&self.context.get_view()).next().is_some()
    }

    pub fn is_paused(&self) -> bool {
        self.limits.borrow().availability == Availability::Paused
    }

    /// The pause outlasts a restart, and its time runs on while the machine sleeps.
    pub async fn pause_node(&self, duration_seconds: Option<u64>) -> anyhow::Result<String> {
        self.apply_pause(None, duration_seconds).await
    }

    async fn apply_pause(&self, handover_id: Option<u64>, duration_seconds: Option<u64>) -> anyhow::Result<String> {
        let end = duration_seconds.map_or(u64::MAX, |seconds| seconds.saturating_add(get_unix_seconds() + 1));
        let mut charged_bytes = self.ledger.watch_charged_bytes();
        let size = format_size(*charged_bytes.borrow());
        self.update_conditions(|conditions| {
            ensure!(
                handover_id.is_none() || conditions.handover_id == handover_id,
                "a later `layerpool pause` or `layerpool resume` cancelled the handover"
            );
            (conditions.handover_id, conditions.handover_error) = (None, None);
            self.context.data_directory.apply_settings(|settings| settings.pause_end_unix_seconds = Some(end));
            Ok(())
        })?;
        let result = self.store_change().await;
        let is_freed = tokio::time::timeout(RELEASE_TIMEOUT, charged_bytes.wait_for(|&bytes| bytes == 0)).await.is_ok();
        let period = duration_seconds.map_or("until `layerpool resume`".to_owned(), |seconds| {
            format!("for {}", humantime::format_duration(Duration::from_secs(seconds)))
        });
        let verb = if is_freed { "Freed" } else { "Still freeing" };
        result.map(|()| format!("Paused {period}. {verb} {size} of memory; the shards stay on disk."))
    }

    pub async fn resume_node(&self) -> anyhow::Result<String> {
        self.update_conditions(|conditions| {
            ensure!(!conditions.is_leaving, "it is too late to resume: this machine is leaving the cluster or exiting");
            (conditions.is_draining, conditions.handover_id, conditions.handover_error) = (false, None, None);
            conditions.resume_count += 1;
            self.context.data_directory.apply_settings(|settings| settings.pause_end_unix_seconds = None);
            Ok(())
        })?;
        self.context.membership.update_facts(|facts| facts.resume_count += 1);
        let upgrade_outcome = cancel_upgrade(&self.context).await;
        self.store_change().await.map(|()| format!("Resumed. The cluster may use this machine again.{upgrade_outcome}"))
    }

    pub async fn set_memory_budget(&self, budget_bytes: u64) -> anyhow::Result<String> {
        super::defaults::check_memory_budget(budget_bytes)?;
        self.context.data_directory.apply_settings(|settings| {
            let earlier_bytes = settings.memory_bytes.replace(budget_bytes);
            if !std::mem::replace(&mut settings.is_memory_replaced, true) {
                settings.replaced_memory_bytes = earlier_bytes;
            }
        });
        self.limits.send_modify(|limits| limits.budget_bytes = budget_bytes);
        let charged_bytes = *self.ledger.watch_charged_bytes().borrow();
        let mut message = format!("The memory limit is now {}.", format_size(budget_bytes));
        if charged_bytes > layerpool_planner::get_usable_bytes(budget_bytes) {
            let size = format_size(charged_bytes);
            message +=
                &format!(" This machine holds {size} until a new plan has moved layers; a pause frees it at once.");
        }
        self.store_change().await.map(|()| message)
    }

    /// An owner's command takes effect whatever the state of the disk, so an error only says that it is not durable.
    async fn store_change(&self) -> anyhow::Result<()> {
        let result = self.context.data_directory.store_settings().await;
        result.context(
            "the change is in force, but a restart may undo it until the disk works, since it cannot be stored",
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_restrictive_condition_decides() {
        let mut conditions = Conditions::default();
        assert_eq!(conditions.select_availability(false), Availability::Available);
        conditions.is_on_battery = true;
        assert_eq!(conditions.select_availability(false), Availability::OnBattery);
        conditions.is_draining = true;
        assert_eq!(conditions.select_availability(false), Availability::Draining);
        conditions.has_memory_pressure = true;
        assert_eq!(conditions.select_availability(false), Availability::MemoryPressure);
        assert_eq!(conditions.select_availability(true), Availability::Paused);
    }
}
