//! The identity of the processor.

use sysinfo::{CpuRefreshKind, System};

/// The brand string of the first core, or an empty string where the operating system gives none.
pub fn read_processor_model() -> String {
    let mut system = System::new();
    system.refresh_cpu_list(CpuRefreshKind::nothing());
    system.cpus().first().map(|cpu| cpu.brand().to_owned()).unwrap_or_default()
}
