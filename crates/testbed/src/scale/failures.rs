//! Failures of one node, of many nodes and of a switch, under light load.

use super::death_log::DeathLog;
use super::memory::MemoryMeter;
use super::{POLL_INTERVAL, Phase, TIMEOUT, is_fully_serving, map_statuses};
use crate::Cluster;
use crate::load::{LoadOptions, RequestRecord, RunningLoad};
use crate::status::{ChainStatus, ClusterStatus};
use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use rand::SeedableRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

const CUT_TIME: Duration = Duration::from_secs(30);
const CHURN_TIME: Duration = Duration::from_secs(60);
const POWER_LOSS_COUNT: usize = 90;
/// How long after the recovery a killed node may still be listed as live.
const DEATH_TIMEOUT: Duration = Duration::from_secs(60);
/// How long after its return a node may still be listed as dead.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(20);

/// Applies faults to a cluster and watches it through nodes that no fault has touched.
pub struct FailureRun<'a> {
    pub cluster: &'a mut Cluster,
    pub random: ChaCha8Rng,
    memory: &'a mut MemoryMeter,
    /// The names of the nodes that are dead or cut off now, and of those that ever were.
    pub absent: BTreeSet<String>,
    touched: BTreeSet<String>,
    /// Untouched nodes that were reported dead.
    evicted: BTreeSet<String>,
}

pub async fn run_failure_phase(
    cluster: &mut Cluster,
    phase: Phase,
    death_log: &mut DeathLog,
    memory: &mut MemoryMeter,
) -> Result<Vec<RequestRecord>> {
    let (seed, node_count) = (cluster.testbed.seed + phase as u64, cluster.nodes.len());
    let options =
        LoadOptions { think_seconds: 2.0, ..LoadOptions::new(node_count.div_ceil(10), 3 * TIMEOUT.as_secs()) };
    let endpoints: Vec<_> = cluster.list_endpoints().into_iter().step_by(10).collect();
    let load = RunningLoad::start_users(&endpoints, &options, cluster.options.context_tokens, seed);
    let (absent, touched, evicted) = Default::default();
    let mut run = FailureRun { cluster, random: ChaCha8Rng::seed_from_u64(seed), memory, absent, touched, evicted };
    let before = run.wait_for_recovery().await?.0;
    let mut phase_records = Vec::new();
    match phase {
        Phase::OneDeath => run.kill_one_member(&before).await?,
        Phase::MassDeath => run.kill_many_nodes(&before).await?,
        Phase::SwitchCut => run.cut_switch().await?,
        Phase::PowerLosses => phase_records = run.repeat_power_losses(POWER_LOSS_COUNT).await?,
        Phase::FewPowerLosses => phase_records = run.repeat_power_losses(POWER_LOSS_COUNT / 10).await?,
        _ => run.churn_nodes().await?,
    }
    if phase != Phase::SwitchCut {
        run.wait_for_deaths().await?;
    }
    let stopped = Vec::from_iter((0..node_count).filter(|&index| !run.cluster.nodes[index].is_started()));
    run.absent.clear();
    let return_time = run.restart_nodes(&stopped).await?;
    run.wait_for_recovery().await?;
    let seconds = return_time.elapsed().as_secs_f64();
    ensure!(seconds < TIMEOUT.as_secs_f64(), "the recovery took {seconds:.1} s; the limit is {TIMEOUT:?}");
    let records = load.drain_requests().await;
    let poll_seconds = return_time.elapsed().as_secs_f64();
    let stale_count = run.wait_for_agreement(return_time).await?;
    println!(
        "  {stale_count} nodes listed a dead member {poll_seconds:.1} s after the return, and none after {:.1} s",
        return_time.elapsed().as_secs_f64()
    );
    death_log.check_new_lines(run.cluster, &run.touched)?;
    death_log.evicted.append(&mut run.evicted);
    let failed_count =
        records.iter().filter(|record| record.has_failed() && !run.touched.contains(&record.node)).count();
    println!(
        "  all back and serving after {seconds:.1} s; {failed_count} of {} requests failed (target 0); {} live nodes evicted so far",
        records.len(),
        death_log.evicted.len()
    );
    Ok(records.into_iter().chain(phase_records).collect())
}

impl FailureRun<'_> {
    pub async fn observe_cluster(&mut self) -> Result<ClusterStatus> {
        tokio::time::sleep(POLL_INTERVAL).await;
        let untouched = self.cluster.nodes.iter().filter(|node| !self.touched.contains(&node.name));
        let status = untouched.choose(&mut self.random).context("no node is left")?.endpoint.fetch_status().await?;
        let dead = status.members.iter().filter(|member| member.state == "dead").map(|member| &member.name);
        self.evicted.extend(dead.filter(|name| !self.touched.contains(*name)).cloned());
        self.memory.sample_nodes(self.cluster, status.leader.as_ref())?;
        Ok(status)
    }

    pub async fn observe_until(&mut self, deadline: Instant) -> Result<()> {
        while Instant::now() < deadline {
            self.observe_cluster().await?;
        }
        Ok(())
    }

    /// The slots of the serving chains that have no absent node.
    pub fn count_intact_slots(&self, status: &ClusterStatus) -> u32 {
        let is_intact = |chain: &&ChainStatus| chain.stages.iter().all(|stage| !self.absent.contains(&stage.node));
        status.list_serving_chains().filter(is_intact).map(|chain| chain.slot_count).sum()
    }

    /// Waits until every present node is alive and the cluster serves all sessions without the absent ones.
    async fn wait_for_recovery(&mut self) -> Result<(ClusterStatus, f64)> {
        let start = Instant::now();
        loop {
            let status = self.observe_cluster().await?;
            if is_fully_serving(&status, self.cluster)
                && self.count_intact_slots(&status) >= self.cluster.options.session_count
                && status.count_alive_members() + self.absent.len() >= self.cluster.nodes.len()
            {
                return Ok((status, start.elapsed().as_secs_f64()));
            }
            let slot_count = self.count_intact_slots(&status);
            ensure!(start.elapsed() < TIMEOUT, "no recovery, with {slot_count} slots: {}", status.describe_state());
        }
    }

    /// Waits until an untouched node lists every absent one as dead. A repair can finish before gossip's verdict.
    async fn wait_for_deaths(&mut self) -> Result<()> {
        let start = Instant::now();
        loop {
            let members = self.observe_cluster().await?.members;
            let listed = members.iter().find(|member| member.state != "dead" && self.absent.contains(&member.name));
            let Some(member) = listed else { return Ok(()) };
            ensure!(start.elapsed() < DEATH_TIMEOUT, "{} is killed, but listed as {}", member.name, member.state);
        }
    }

    /// Waits until no node lists a dead member, so that the next phase does not inherit a death of this one. Returns
    /// how many nodes listed one when they were first asked.
    async fn wait_for_agreement(&mut self, return_time: Instant) -> Result<usize> {
        let mut endpoints = self.cluster.list_endpoints();
        let mut first_count = None;
        loop {
            let elapsed = return_time.elapsed();
            let has_dead = |status: ClusterStatus| status.members.iter().any(|member| member.state == "dead");
            let mut results = map_statuses(endpoints.clone(), has_dead).await?.into_iter();
            endpoints.retain(|_| results.next() == Some(true));
            let stale_count = *first_count.get_or_insert(endpoints.len());
            let Some(endpoint) = endpoints.first() else { return Ok(stale_count) };
            ensure!(
                elapsed < AGREEMENT_TIMEOUT,
                "{} lists a dead member {elapsed:.1?} after the return",
                endpoint.name
            );
            self.observe_cluster().await?;
        }
    }

    fn mark_absent(&mut self, node_index: usize) {
        self.absent.insert(self.cluster.nodes[node_index].name.clone());
        self.touched.insert(self.cluster.nodes[node_index].name.clone());
    }

    pub fn kill_node(&mut self, node_index: usize) {
        self.cluster.nodes[node_index].kill_process();
        self.mark_absent(node_index);
    }

    /// Returns when the processes were started. It waits until they answer HTTP, which an observer's status does not
    /// imply: a node gossips before its API listens, and an observer may never have heard of its death.
    pub async fn restart_nodes(&mut self, node_indices: &[usize]) -> Result<Instant> {
        node_indices.iter().try_for_each(|&index| self.cluster.nodes[index].start_process())?;
        let return_time = Instant::now();
        for &index in node_indices {
            self.cluster.nodes[index].wait_for_api(TIMEOUT.saturating_sub(return_time.elapsed())).await?;
            self.absent.remove(&self.cluster.nodes[index].name);
        }
        Ok(return_time)
    }

    async fn kill_one_member(&mut self, before: &ClusterStatus) -> Result<()> {
        let chain = before.chains.choose(&mut self.random).context("no chain serves")?;
        let stage = chain.stages.choose(&mut self.random).context("a chain has no stage")?;
        self.kill_node(self.cluster.find_node(&stage.node)?);
        let (after, seconds) = self.wait_for_recovery().await?;
        let has_chain = |status: &ClusterStatus, chain: &ChainStatus| {
            status.chains.iter().any(|other| other.describe_placement() == chain.describe_placement())
        };
        let ended_count = before.chains.iter().filter(|chain| !has_chain(&after, chain)).count();
        for chain in [chain].into_iter().chain(after.chains.iter().filter(|chain| !has_chain(before, chain))) {
            println!("  {}", chain.describe_placement());
        }
        let created = after.chains.iter().filter(|chain| !has_chain(before, chain));
        let moved_count: usize = created.map(|new_chain| new_chain.count_moved_layers(chain)).sum();
        println!(
            "one death: repaired after {seconds:.1} s; {ended_count} chains replaced; it held {} layers, and {moved_count} moved",
            stage.layer_count
        );
        Ok(())
    }

    async fn kill_many_nodes(&mut self, before: &ClusterStatus) -> Result<()> {
        let leader_index = self.cluster.find_node(before.leader.as_ref().context("there is no leader")?)?;
        // A majority of the voters must survive, or the cluster waits for `layerpool recover`, as designed.
        let candidates =
            (0..self.cluster.nodes.len()).filter(|&index| !before.voters.contains(&self.cluster.nodes[index].name));
        let mut targets =
            candidates.choose_multiple(&mut self.random, (self.cluster.nodes.len() / 10).saturating_sub(1));
        targets.push(leader_index);
        // Waiting for each exit before the next signal would spread the deaths over seconds.
        let death_time = Instant::now();
        targets.iter().try_for_each(|&index| self.cluster.nodes[index].get_process()?.send_signal(Signal::SIGKILL))?;
        targets.into_iter().for_each(|index| self.kill_node(index));
        let slot_count = self.count_intact_slots(before);
        self.wait_for_recovery().await?;
        let seconds = death_time.elapsed().as_secs_f64();
        println!(
            "{} deaths with the leader: {slot_count} slots left; all serve after {seconds:.1} s (target 25)",
            self.absent.len()
        );
        Ok(())
    }

    /// Cuts off the floor switch with the fewest voters, and its Wi-Fi cells.
    async fn cut_switch(&mut self) -> Result<()> {
        let testbed = self.cluster.testbed.clone();
        let voters = self.observe_cluster().await?.voters;
        let mut floors = BTreeMap::<usize, Vec<usize>>::new();
        for (index, machine) in testbed.fleet.machines.iter().enumerate() {
            let get_parent = |segment: &usize| {
                testbed.fleet.segments[*segment].uplink.map(|link| link.segment_index).filter(|parent| *parent > 0)
            };
            let floor = std::iter::successors(Some(machine.links[0].segment_index), get_parent).last();
            floors.entry(floor.unwrap_or(0)).or_default().push(index);
        }
        let count_voters = |hosts: &[usize]| {
            hosts.iter().filter(|&&index| voters.contains(&testbed.fleet.machines[index].name)).count()
        };
        let (segment, hosts) =
            floors.into_iter().min_by_key(|(_, hosts)| count_voters(hosts)).context("the fleet is empty")?;
        let set_uplink =
            |state| testbed.get_network()?.get_fabric().run_ip(&format!("link set uplink{segment} {state}"));
        set_uplink("down")?;
        hosts.iter().for_each(|&index| self.mark_absent(index));
        let start = Instant::now();
        // In a small fleet one switch has more machines than there are spares.
        if hosts.len() * 10 <= self.cluster.nodes.len() {
            println!(
                "switch with {} nodes cut off: all slots serve after {:.1} s",
                hosts.len(),
                self.wait_for_recovery().await?.1
            );
        } else {
            println!("switch with {} nodes cut off: too few machines are left for all slots", hosts.len());
        }
        self.observe_until(start + CUT_TIME).await?;
        set_uplink("up")
    }

    async fn churn_nodes(&mut self) -> Result<()> {
        let (start, death_count) = (Instant::now(), self.cluster.nodes.len().div_ceil(100));
        for (step, index) in
            (0..self.cluster.nodes.len()).choose_multiple(&mut self.random, death_count).into_iter().enumerate()
        {
            self.kill_node(index);
            self.observe_until(start + CHURN_TIME * (step as u32 + 1) / death_count as u32).await?;
        }
        let seconds = self.wait_for_recovery().await?.1;
        println!("churn, {death_count} deaths in {CHURN_TIME:?}: all slots serve {seconds:.1} s after its end");
        Ok(())
    }
}
