//! The faults, and how each is undone.

use super::disk::{HiddenShards, copy_directory, list_page_files, list_shard_files};
use super::harness::Harness;
use crate::{Network, Node, run_to_completion};
use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The dynamic loader expands `$LIB`.
const FAKETIME_LIBRARY: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";
const CLOCK_OFFSETS_SECONDS: [i64; 6] = [-31_536_000, -3600, -90, 90, 3600, 31_536_000];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum FaultKind {
    /// SIGKILL, and a restart with the same disk
    Kill,
    /// The same, and unsynced writes are lost
    PowerLoss,
    /// Power loss on all nodes at once
    Blackout,
    /// SIGSTOP and SIGCONT, as when a laptop is closed
    Pause,
    /// The node and a random set of others are cut off from the rest
    Partition,
    /// The node's packets are lost
    OutboundLoss,
    /// Packets to the node are lost
    InboundLoss,
    /// Only the link between two adjacent stages is cut
    HopCut,
    /// A restart with an empty disk
    EmptyDisk,
    /// A restart with an earlier snapshot of the disk
    OldDisk,
    /// The running node's address changes
    AddressChange,
    /// The disk fills up while the node runs, and half of the time the node restarts on it
    FullDisk,
    /// A restart with damaged shard files
    CorruptShard,
    /// A restart with damaged and swapped files of KV pages
    CorruptPages,
    /// The wall clock jumps by up to a year, and back
    ClockJump,
    /// A copy of the data directory runs on another host
    CopiedDirectory,
    /// A restart with 20-80% of the memory budget
    SmallerMemory,
    /// `layerpool pause`, then `layerpool resume`
    OwnerPause,
    /// A third each of the running node's shard files are overwritten, truncated and deleted
    DamagedLiveShards,
    /// Reads of the running node's shard files hang
    StalledShards,
    /// They fail
    UnreadableShards,
}

/// A fault that is in force.
pub struct ActiveFault {
    kind: FaultKind,
    pub node_index: usize,
    copy: Option<Node>,
    hidden_shards: Option<HiddenShards>,
}

impl FaultKind {
    /// Whether it leaves a node unaffected that has all its weights in memory.
    pub fn targets_expert_reads(self) -> bool {
        matches!(self, Self::DamagedLiveShards | Self::StalledShards | Self::UnreadableShards)
    }

    /// Whether the node keeps answering with a current view of the cluster.
    pub fn leaves_node_reachable(self) -> bool {
        matches!(
            self,
            Self::FullDisk
                | Self::ClockJump
                | Self::HopCut
                | Self::SmallerMemory
                | Self::CorruptShard
                | Self::CorruptPages
        ) || self.targets_expert_reads()
    }
}

impl Harness {
    /// Makes the nodes' wall clocks follow a file each. Call it before they start.
    pub fn enable_clock_jumps(&mut self) -> Result<()> {
        for node in &mut self.cluster.nodes {
            node.environment.extend(list_clock_variables(&get_clock_path(node)));
            set_clock_offset(node, 0)?;
        }
        let node = &self.cluster.nodes[0];
        let read_clock = || run_to_completion(Command::new("date").arg("+%Y").envs(node.environment.clone()));
        let real_year = read_clock()?;
        set_clock_offset(node, 2 * 31_536_000)?;
        ensure!(read_clock()? != real_year, "clock jumps need {FAKETIME_LIBRARY}, from the package libfaketime");
        set_clock_offset(node, 0)
    }

    /// Applies `kind` to a started node. `neighbour_index` is the other end of a cut hop.
    pub async fn inject_fault(
        &mut self,
        kind: FaultKind,
        node_index: usize,
        neighbour_index: usize,
    ) -> Result<ActiveFault> {
        self.add_note(format!("inject {kind:?} on {}", self.get_host_name(node_index)));
        let testbed = self.testbed.clone();
        let network = testbed.get_network()?;
        let host_index = self.cluster.nodes[node_index].host_index;
        let other_hosts: Vec<_> = (0..testbed.fleet.machines.len()).filter(|&index| index != host_index).collect();
        let (mut copy, mut hidden_shards) = (None, None);
        match kind {
            FaultKind::Kill => self.kill_node(node_index),
            FaultKind::PowerLoss => self.cut_power(&[node_index])?,
            FaultKind::Blackout => self.cut_power(&self.list_started_nodes())?,
            FaultKind::Pause => self.pause_node(node_index)?,
            FaultKind::Partition => {
                let companion_share = *[0.0, 0.0, 0.3, 0.5].choose(&mut self.random).expect("not empty");
                let (mut inside, outside): (Vec<_>, Vec<_>) =
                    other_hosts.iter().partition(|_| self.random.random_bool(companion_share));
                inside.push(host_index);
                self.add_note(format!("hosts {inside:?} are cut off"));
                network.partition_hosts(&inside, &outside)?;
            }
            FaultKind::OutboundLoss => network.block_traffic(&[host_index], &other_hosts)?,
            FaultKind::InboundLoss => network.block_traffic(&other_hosts, &[host_index])?,
            FaultKind::HopCut => {
                self.add_note(format!("the other end is {}", self.get_host_name(neighbour_index)));
                network.partition_hosts(&[host_index], &[self.cluster.nodes[neighbour_index].host_index])?;
            }
            FaultKind::EmptyDisk => self.erase_disk(node_index)?,
            FaultKind::OldDisk => {
                self.kill_node(node_index);
                copy_directory(&self.get_snapshot_path(node_index), &self.cluster.nodes[node_index].data_directory)?;
            }
            FaultKind::AddressChange => {
                let note_count = self.recorder.lock().notes.len();
                network.change_address(host_index, Network::get_spare_address(note_count))?;
            }
            FaultKind::FullDisk => {
                self.get_disk(node_index).fill_space()?;
                if self.random.random() {
                    self.kill_node(node_index);
                    self.start_nodes(&[node_index]).await?;
                }
            }
            FaultKind::CorruptShard => {
                self.kill_node(node_index);
                self.corrupt_shards(node_index)?;
                self.start_nodes(&[node_index]).await?;
            }
            FaultKind::CorruptPages => {
                // The node is frozen and not killed meanwhile, so that its outage is short enough to keep its plan.
                self.pause_node(node_index)?;
                self.corrupt_pages(node_index)?;
                self.resume_node(node_index)?;
                self.kill_node(node_index);
                self.start_nodes(&[node_index]).await?;
            }
            FaultKind::ClockJump => {
                let offset_seconds = *CLOCK_OFFSETS_SECONDS.choose(&mut self.random).expect("not empty");
                set_clock_offset(&self.cluster.nodes[node_index], offset_seconds)?;
            }
            FaultKind::OwnerPause => drop(self.cluster.nodes[node_index].run_cli(&["pause"])?),
            FaultKind::DamagedLiveShards => self.damage_all_shards(node_index)?,
            FaultKind::StalledShards | FaultKind::UnreadableShards => {
                let directory = &self.cluster.nodes[node_index].data_directory;
                hidden_shards = Some(HiddenShards::hide_files(directory, kind == FaultKind::StalledShards)?);
            }
            FaultKind::CopiedDirectory => copy = Some(self.start_copy(node_index)?),
            FaultKind::SmallerMemory => {
                let share = self.random.random_range(0.2..0.8);
                let budget_bytes = (self.cluster.nodes[node_index].budget_bytes as f64 * share) as u64;
                self.restart_with_budget(node_index, budget_bytes).await?;
            }
        }
        Ok(ActiveFault { kind, node_index, copy, hidden_shards })
    }

    pub async fn undo_fault(&mut self, fault: ActiveFault) -> Result<()> {
        let ActiveFault { kind, node_index, copy, hidden_shards } = fault;
        self.add_note(format!("undo {kind:?} on {}", self.get_host_name(node_index)));
        match kind {
            FaultKind::Kill | FaultKind::PowerLoss | FaultKind::EmptyDisk | FaultKind::OldDisk => {
                self.start_nodes(&[node_index]).await
            }
            FaultKind::Blackout => {
                let stopped: Vec<_> =
                    (0..self.cluster.nodes.len()).filter(|&index| !self.cluster.nodes[index].is_started()).collect();
                self.start_nodes(&stopped).await
            }
            FaultKind::Pause => self.resume_node(node_index),
            FaultKind::OwnerPause => self.cluster.nodes[node_index].run_cli(&["resume"]).map(drop),
            FaultKind::Partition | FaultKind::OutboundLoss | FaultKind::InboundLoss | FaultKind::HopCut => {
                self.testbed.get_network()?.heal_partitions()
            }
            FaultKind::AddressChange | FaultKind::CorruptShard | FaultKind::CorruptPages => Ok(()),
            FaultKind::DamagedLiveShards | FaultKind::StalledShards | FaultKind::UnreadableShards => {
                hidden_shards.map_or(Ok(()), HiddenShards::restore_files)
            }
            FaultKind::FullDisk => self.get_disk(node_index).free_space(),
            FaultKind::ClockJump => set_clock_offset(&self.cluster.nodes[node_index], 0),
            FaultKind::CopiedDirectory => {
                drop(copy);
                Ok(())
            }
            FaultKind::SmallerMemory => {
                let budget_bytes = self.testbed.fleet.machines[self.cluster.nodes[node_index].host_index].budget_bytes;
                self.restart_with_budget(node_index, budget_bytes).await
            }
        }
    }

    async fn restart_with_budget(&mut self, node_index: usize, budget_bytes: u64) -> Result<()> {
        self.kill_node(node_index);
        self.cluster.nodes[node_index].budget_bytes = budget_bytes;
        self.start_nodes(&[node_index]).await
    }

    /// The node will join as a new one. The model file is not on that disk, so the creator offers it again.
    fn erase_disk(&mut self, node_index: usize) -> Result<()> {
        self.kill_node(node_index);
        let snapshot_path = self.get_snapshot_path(node_index);
        let node = &mut self.cluster.nodes[node_index];
        for directory in [&node.data_directory, &snapshot_path].into_iter().filter(|directory| directory.exists()) {
            std::fs::remove_dir_all(directory)?;
        }
        node.name = format!("{}.{}", node.endpoint.name, self.recorder.lock().notes.len());
        node.role_arguments.retain(|argument| argument != "--new" && !argument.starts_with("--join"));
        node.role_arguments.push(format!("--join={}", self.join_code));
        Ok(())
    }

    /// Truncates one shard file, and flips one bit in each of two others.
    fn corrupt_shards(&mut self, node_index: usize) -> Result<()> {
        let paths = list_shard_files(&self.cluster.nodes[node_index].data_directory);
        for (index, path) in paths.choose_multiple(&mut self.random, 3).enumerate() {
            let mut bytes = std::fs::read(path)?;
            let offset = self.random.random_range(0..bytes.len().max(1));
            match index {
                0 => bytes.truncate(offset),
                _ => bytes.iter_mut().skip(offset).take(1).for_each(|byte| *byte ^= 0x40),
            }
            std::fs::write(path, bytes)?;
        }
        Ok(())
    }

    /// The node may delete or replace any file meanwhile.
    fn damage_all_shards(&mut self, node_index: usize) -> Result<()> {
        for (index, path) in list_shard_files(&self.cluster.nodes[node_index].data_directory).iter().enumerate() {
            let Ok(mut file) = std::fs::File::options().write(true).open(path) else { continue };
            let byte_count = file.metadata()?.len();
            match index % 3 {
                0 => std::io::Write::write_all(&mut file, &vec![0x11; byte_count as usize])?,
                1 => file.set_len(self.random.random_range(0..byte_count.max(1)))?,
                _ => _ = std::fs::remove_file(path),
            }
        }
        Ok(())
    }

    /// Damages every page file: with a flipped bit, a torn write, or the intact contents of the previous file.
    fn corrupt_pages(&mut self, node_index: usize) -> Result<()> {
        let mut previous_bytes = Vec::new();
        let mut paths = list_page_files(&self.cluster.nodes[node_index].data_directory);
        // A name ends with its layers, and only a file of the same layers could pass for another.
        paths.sort_by_cached_key(|path| Vec::from_iter(path.to_string_lossy().rsplit('-').take(2).map(str::to_owned)));
        for (index, path) in paths.iter().enumerate() {
            let original_bytes = std::fs::read(path)?;
            let (mut bytes, offset) = (original_bytes.clone(), original_bytes.len() / 2);
            match index % 16 {
                0 => bytes.truncate(offset),
                1 => bytes[offset..].fill(0),
                2 => bytes.iter_mut().skip(offset).take(1).for_each(|byte| *byte ^= 0x40),
                _ => bytes = previous_bytes,
            }
            std::fs::write(path, bytes)?;
            previous_bytes = original_bytes;
        }
        Ok(())
    }

    /// The original must keep running.
    fn start_copy(&mut self, node_index: usize) -> Result<Node> {
        let mut copy =
            Node::prepare_on_host(&self.testbed, self.testbed.fleet.machines.len() - 1, &self.cluster.options)?;
        let original = &mut self.cluster.nodes[node_index];
        original.pause_process()?;
        copy_directory(&original.data_directory, &copy.data_directory)?;
        original.resume_process()?;
        (copy.name, copy.budget_bytes) = (original.name.clone(), original.budget_bytes);
        copy.start_process()?;
        Ok(copy)
    }
}

fn get_clock_path(node: &Node) -> PathBuf {
    node.host_directory.join("clock")
}

fn list_clock_variables(clock_path: &Path) -> Vec<(String, String)> {
    let variables = [
        ("LD_PRELOAD", FAKETIME_LIBRARY),
        ("FAKETIME_TIMESTAMP_FILE", &clock_path.display().to_string()),
        ("FAKETIME_CACHE_DURATION", "1"),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ("NO_FAKE_STAT", "1"),
    ];
    variables.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
}

fn set_clock_offset(node: &Node, offset_seconds: i64) -> Result<()> {
    let path = get_clock_path(node);
    std::fs::write(path.with_extension("new"), format!("{offset_seconds:+}\n"))?;
    std::fs::rename(path.with_extension("new"), &path).with_context(|| format!("cannot write {}", path.display()))
}
