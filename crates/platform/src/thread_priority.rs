//! Scheduling priority of compute threads.

use std::io;

/// Its weight is a third of a normal thread's, which leaves 6% of a core beside five of those in one session or control
/// group. At 19 a thread gets 1.4% beside one, and cannot raise its priority again.
#[cfg(unix)]
const LOWERED_NICE_VALUE: i32 = 5;

/// Keeps a higher nice value, such as that of a node started with `nice`. Returns whether it succeeded.
#[cfg(unix)]
fn raise_nice_value(id: libc::id_t) -> bool {
    // SAFETY: the calls take no pointer.
    unsafe {
        libc::getpriority(libc::PRIO_PROCESS, id) >= LOWERED_NICE_VALUE
            || libc::setpriority(libc::PRIO_PROCESS, id, LOWERED_NICE_VALUE) == 0
    }
}

/// Makes the calling thread yield to the owner's programs and to this process's network threads. An unprivileged
/// thread cannot undo it.
pub fn lower_thread_priority() -> io::Result<()> {
    // On Linux, process id 0 selects the calling thread only.
    #[cfg(target_os = "linux")]
    let is_lowered = raise_nice_value(0);

    // The background class would confine the thread to efficiency cores even on an idle machine.
    // SAFETY: the call takes no pointer and affects the calling thread only.
    #[cfg(target_os = "macos")]
    let is_lowered = unsafe { libc::pthread_set_qos_class_self_np(libc::qos_class_t::QOS_CLASS_UTILITY, 0) } == 0;

    #[cfg(windows)]
    let is_lowered = {
        use windows_sys::Win32::System::Threading::{GetCurrentThread, SetThreadPriority, THREAD_PRIORITY_IDLE};
        // SAFETY: `GetCurrentThread` returns a pseudo-handle that is always valid and needs no closing.
        unsafe { SetThreadPriority(GetCurrentThread(), THREAD_PRIORITY_IDLE) != 0 }
    };

    if is_lowered { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Lets the calling thread preempt a running one as soon as it wakes, instead of at the end of that thread's time slice
/// of up to 4 ms. Its share of the core stays. Linux honors the request from version 6.12.
pub fn request_short_time_slices() {
    #[cfg(target_os = "linux")]
    {
        const MIN_SLICE_NANOSECONDS: u64 = 100_000;
        // SAFETY: the structure consists of integers. Both calls get its address and size, and affect this thread only.
        unsafe {
            let mut attributes: libc::sched_attr = std::mem::zeroed();
            let result = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of_val(&attributes), 0);
            if result == 0 && attributes.sched_policy == libc::SCHED_OTHER as u32 {
                // Threads that this one starts keep the default.
                attributes.sched_flags = libc::SCHED_FLAG_RESET_ON_FORK as u64;
                attributes.sched_runtime = MIN_SLICE_NANOSECONDS;
                libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
            }
        }
    }
}

/// `lower_thread_priority` for every thread of this process.
pub fn lower_process_priority() -> io::Result<()> {
    // On Linux, a process id selects one thread.
    #[cfg(unix)]
    let ids: Vec<libc::id_t> = match cfg!(target_os = "linux") {
        true => std::fs::read_dir("/proc/self/task")?
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
            .collect(),
        false => vec![0],
    };
    #[cfg(unix)]
    let is_lowered = ids.into_iter().all(raise_nice_value);

    #[cfg(windows)]
    let is_lowered = {
        use windows_sys::Win32::System::Threading::{GetCurrentProcess, IDLE_PRIORITY_CLASS, SetPriorityClass};
        // SAFETY: `GetCurrentProcess` returns a pseudo-handle that is always valid and needs no closing.
        unsafe { SetPriorityClass(GetCurrentProcess(), IDLE_PRIORITY_CLASS) != 0 }
    };

    if is_lowered { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
    use rustix::time::{ClockId, clock_gettime};
    use std::time::{Duration, Instant};

    /// The throttle's floor, as a fraction of a core.
    const MIN_THROTTLE_SHARE: f64 = 0.06;

    fn get_nice_value() -> i32 {
        // SAFETY: the call takes no pointer.
        unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) }
    }

    #[test]
    fn only_the_calling_thread_is_lowered() {
        let initial_value = get_nice_value();
        let thread = std::thread::spawn(|| super::lower_thread_priority().map(|()| get_nice_value()));
        assert_eq!(thread.join().unwrap().unwrap(), initial_value.max(super::LOWERED_NICE_VALUE));
        assert_eq!(get_nice_value(), initial_value);
    }

    #[test]
    fn higher_nice_value_is_kept() {
        let thread = std::thread::spawn(|| {
            // SAFETY: the call takes no pointer.
            assert_eq!(unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, 19) }, 0);
            super::lower_thread_priority().map(|()| get_nice_value())
        });
        assert_eq!(thread.join().unwrap().unwrap(), 19);
    }

    /// The CPU time of a lowered thread on a core with `busy_count` other threads, as a fraction of their total.
    fn measure_lowered_share(busy_count: usize) -> f64 {
        // Two measurements on one core would leave each too few time slices.
        static MEASUREMENT_LOCK: std::sync::Mutex<()> = std::sync::Mutex::new(());
        let _guard = MEASUREMENT_LOCK.lock().unwrap();
        let (mut cores, end_time) = (CpuSet::new(), Instant::now() + Duration::from_secs(2));
        cores.set(sched_getcpu());
        let threads = Vec::from_iter((0..=busy_count).map(|index| {
            std::thread::spawn(move || {
                sched_setaffinity(None, &cores).unwrap();
                if index == 0 {
                    super::lower_thread_priority().unwrap();
                }
                while Instant::now() < end_time {}
                Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap()
            })
        }));
        let times = Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()));
        times[0].div_duration_f64(times.iter().sum())
    }

    #[test]
    fn lowered_thread_keeps_a_share_beside_busy_threads_of_its_session() {
        let share = measure_lowered_share(4);
        assert!(share >= MIN_THROTTLE_SHARE, "{share}");
    }

    #[test]
    #[should_panic(expected = "known bug busy-session-starves-compute")]
    fn lowered_thread_keeps_a_share_beside_twenty_busy_threads_of_its_session() {
        let share = measure_lowered_share(20);
        assert!(share >= MIN_THROTTLE_SHARE, "known bug busy-session-starves-compute: {share}");
    }
}
