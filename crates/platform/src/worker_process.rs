//! A child process that runs untrusted input: its start, and the means to limit its heap and CPU time.

use std::alloc::{GlobalAlloc, Layout, System};
use std::io;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicIsize, Ordering::Relaxed};
use std::time::Duration;

/// The exit code of a process that has exceeded the limit of [`limit_heap_growth`].
pub const HEAP_LIMIT_EXIT_CODE: i32 = 86;

static IS_HEAP_LIMITED: AtomicBool = AtomicBool::new(false);
static HEAP_GROWTH_BYTES: AtomicIsize = AtomicIsize::new(0);
static HEAP_LIMIT_BYTES: AtomicIsize = AtomicIsize::new(0);

/// The system's allocator, which counts bytes once [`limit_heap_growth`] has been called. Unlike a limit of the
/// operating system, that count is equal on every machine.
pub struct LimitedAllocator;

/// From now on the process exits if its heap grows by more than `byte_count`, and writes no core dump if it crashes.
/// Its global allocator must be [`LimitedAllocator`].
pub fn limit_heap_growth(byte_count: usize) -> io::Result<()> {
    #[cfg(unix)]
    rlimit::Resource::CORE.set(0, 0)?;
    set_heap_limit(byte_count);
    IS_HEAP_LIMITED.store(true, Relaxed);
    Ok(())
}

/// Replaces the `byte_count` of [`limit_heap_growth`].
pub fn set_heap_limit(byte_count: usize) {
    HEAP_LIMIT_BYTES.store(byte_count as isize, Relaxed);
}

/// The bytes by which the heap has grown since [`limit_heap_growth`].
pub fn get_heap_growth() -> usize {
    HEAP_GROWTH_BYTES.load(Relaxed).max(0) as usize
}

fn record_heap_growth(byte_count: isize) {
    if IS_HEAP_LIMITED.load(Relaxed)
        && HEAP_GROWTH_BYTES.fetch_add(byte_count, Relaxed) + byte_count > HEAP_LIMIT_BYTES.load(Relaxed)
    {
        // Exit handlers may allocate.
        IS_HEAP_LIMITED.store(false, Relaxed);
        std::process::exit(HEAP_LIMIT_EXIT_CODE);
    }
}

// SAFETY: each method passes its arguments to `System` unchanged, and `record_heap_growth` does not unwind.
unsafe impl GlobalAlloc for LimitedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_heap_growth(layout.size() as isize);
        // SAFETY: the caller keeps the contract of this method.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        record_heap_growth(layout.size() as isize);
        // SAFETY: the caller keeps the contract of this method.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        record_heap_growth(new_size as isize - layout.size() as isize);
        // SAFETY: the caller keeps the contract of this method.
        unsafe { System.realloc(pointer, layout, new_size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_heap_growth(-(layout.size() as isize));
        // SAFETY: the caller keeps the contract of this method.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// A command that runs this program again, in a process group that the terminal's Ctrl-C does not reach.
pub fn create_worker_command() -> io::Result<Command> {
    // This path still works after an upgrade has replaced the file.
    let program = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut command = Command::new(program);
    #[cfg(unix)]
    std::os::unix::process::CommandExt::process_group(&mut command, 0);
    #[cfg(unix)]
    std::os::unix::process::CommandExt::arg0(&mut command, "layerpool");
    #[cfg(windows)]
    std::os::windows::process::CommandExt::creation_flags(
        &mut command,
        windows_sys::Win32::System::Threading::CREATE_NO_WINDOW,
    );
    Ok(command)
}

/// The CPU time of all threads of this process. It does not advance during a freeze, a sleep or a wait for a core.
pub fn measure_process_cpu_time() -> io::Result<Duration> {
    cpu_time::ProcessTime::try_now().map(|time| time.as_duration())
}
