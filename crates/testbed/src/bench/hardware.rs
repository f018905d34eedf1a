//! Memory bandwidth and peak arithmetic rate of each wired host, measured without the product's kernels.

use crate::{CoreList, Testbed};
use anyhow::{Result, ensure};
use layerpool_fleet::Fleet;
use layerpool_roofline::{ColdMemory, Isa, OperandType, ThreadGroup, run_arithmetic_loop};
use serde::Serialize;
use std::time::Duration;

/// About the time that a token spends on a stage.
const SAMPLE_DURATION: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Serialize)]
pub struct HostLimits {
    pub host_index: usize,
    pub read_bytes_per_second: f64,
    /// Multiplications plus additions of 8-bit integers.
    pub operations_per_second: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct HardwareLimits {
    pub hosts: Vec<HostLimits>,
    /// All wired hosts at once, since they share this machine's memory bus.
    pub total_read_bytes_per_second: f64,
}

impl HardwareLimits {
    pub fn measure_hosts(testbed: &Testbed, memory: &ColdMemory) -> Result<Self> {
        let (wired_indices, all_cores) = (testbed.list_wired_hosts(), testbed.merge_wired_cores());
        ensure!(!wired_indices.is_empty(), "the roofline needs a fleet with wired machines");
        let isa = Isa::detect_best();
        ensure!(isa != Isa::Scalar, "the roofline needs a CPU with AVX2, AVX-512 or NEON");
        let measure_cores = |cores: &CoreList, max_thread_count: usize| {
            let threads = ThreadGroup {
                thread_count: cores.get_indices().len().min(max_thread_count),
                sample_duration: SAMPLE_DURATION,
                prepare_thread: &|thread_index| cores.select_core(thread_index).pin_current_thread(),
            };
            let read_rate = memory.measure_bandwidth(&threads)?;
            anyhow::Ok((read_rate, threads.measure_rate(|| run_arithmetic_loop(isa, OperandType::Integer8))?))
        };
        let measure_host = |host_index: usize| {
            let core_count = testbed.fleet.machines[host_index].core_count as usize;
            let (read_bytes_per_second, operations_per_second) =
                measure_cores(testbed.get_cores(host_index), core_count)?;
            Ok(HostLimits { host_index, read_bytes_per_second, operations_per_second })
        };
        Ok(Self {
            hosts: wired_indices.into_iter().map(measure_host).collect::<Result<_>>()?,
            total_read_bytes_per_second: measure_cores(&all_cores, usize::MAX)?.0,
        })
    }

    /// Keeps the higher of each pair of rates, since interference only slows a measurement.
    pub fn raise_limits(&mut self, other: &Self) {
        for (host, other_host) in self.hosts.iter_mut().zip(&other.hosts) {
            host.read_bytes_per_second = host.read_bytes_per_second.max(other_host.read_bytes_per_second);
            host.operations_per_second = host.operations_per_second.max(other_host.operations_per_second);
        }
        self.total_read_bytes_per_second = self.total_read_bytes_per_second.max(other.total_read_bytes_per_second);
    }

    pub fn describe_hosts(&self, fleet: &Fleet) -> String {
        let describe_host = |host: &HostLimits| {
            let (read_rate, operation_rate) = (host.read_bytes_per_second / 1e9, host.operations_per_second / 1e9);
            format!("{} {read_rate:.0}, {operation_rate:.0}; ", fleet.machines[host.host_index].name)
        };
        let hosts: String = self.hosts.iter().map(describe_host).collect();
        format!("  limits in GB/s, GOP/s: {hosts}all at once {:.0}\n", self.total_read_bytes_per_second / 1e9)
    }
}
