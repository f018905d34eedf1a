//! Operating system calls, with one version for each of Linux, macOS and Windows.

mod cgroup;
mod change_time;
mod cpu_share;
mod descriptors;
mod directory_sync;
mod editor_signals;
mod heap;
mod huge_pages;
mod memory;
mod memory_pressure;
mod power;
mod private_file;
mod processor;
#[cfg(unix)]
mod pseudo_terminal;
mod reserved_file;
mod restart;
mod service;
mod socket_owner;
mod swap;
mod tcp_path;
#[cfg(target_os = "linux")]
mod tcp_sockets;
mod termination;
mod thread_priority;
mod throttle;
mod type_ahead;
mod uncached_file;
mod worker_process;

pub use change_time::{format_change_time, get_change_time};
pub use cpu_share::CpuShareSampler;
pub use descriptors::raise_descriptor_limit;
pub use directory_sync::sync_parent_directory;
pub use editor_signals::{ResizeSignalGuard, reset_interrupt_handler};
pub use heap::{fix_mmap_threshold, limit_arena_count, release_free_heap, release_mapped_code};
pub use huge_pages::HugePageBuffer;
pub use memory::{
    FIXED_OVERHEAD_BYTES, get_default_disk_budget, get_default_memory_budget, get_total_memory, measure_anonymous_bytes,
};
pub use memory_pressure::MemoryPressureMonitor;
pub use power::{IdleSleepBlock, is_on_battery};
pub use private_file::{
    copy_parent_owner, create_owned_directory, is_exclusive_file, read_optional_file, restrict_permissions,
    write_private_file,
};
pub use processor::read_processor_model;
#[cfg(unix)]
pub use pseudo_terminal::{PseudoTerminal, StreamRedirection};
pub use reserved_file::{create_overwritable_file, open_reserved_file, write_padded_text, write_reserved_file};
pub use restart::{find_program_path, has_had_other_threads, read_process_start_time, restart_process};
pub use service::{install_service, uninstall_service};
pub use socket_owner::is_proxy_socket;
pub use swap::measure_swap_activity;
pub use tcp_path::{TcpPath, read_tcp_path};
pub use termination::delay_termination;
pub use thread_priority::{lower_process_priority, lower_thread_priority, request_short_time_slices};
pub use throttle::ComputeThrottle;
pub use type_ahead::TypeAheadMode;
pub use uncached_file::{UNCACHED_ALIGNMENT_BYTES, UncachedFile, align_buffer};
pub use worker_process::{
    HEAP_LIMIT_EXIT_CODE, LimitedAllocator, create_worker_command, get_heap_growth, limit_heap_growth,
    measure_process_cpu_time, set_heap_limit,
};
