//! The power source, and keeping the machine awake.

use std::io;

/// Whether the machine runs on its battery. One whose power source cannot be read counts as on mains power. Blocks.
#[cfg(target_os = "linux")]
pub fn is_on_battery() -> bool {
    has_discharging_battery(std::path::Path::new("/sys/class/power_supply"))
}

#[cfg(target_os = "linux")]
fn has_discharging_battery(supplies_directory: &std::path::Path) -> bool {
    supplies_directory.read_dir().into_iter().flatten().flatten().any(|supply| {
        let has_value =
            |name, value| std::fs::read_to_string(supply.path().join(name)).is_ok_and(|text| text.trim() == value);
        // The battery of a mouse or a keyboard has the scope `Device`.
        has_value("type", "Battery") && has_value("status", "Discharging") && !has_value("scope", "Device")
    })
}

/// Whether the machine runs on its battery. Blocks.
#[cfg(target_os = "macos")]
pub fn is_on_battery() -> bool {
    let output = std::process::Command::new("pmset").args(["-g", "ps"]).output();
    output.is_ok_and(|output| String::from_utf8_lossy(&output.stdout).contains("'Battery Power'"))
}

/// Whether the machine runs on its battery.
#[cfg(windows)]
pub fn is_on_battery() -> bool {
    use windows_sys::Win32::System::Power::{GetSystemPowerStatus, SYSTEM_POWER_STATUS};
    let mut status = SYSTEM_POWER_STATUS::default();
    // SAFETY: `status` is valid for writes during the call.
    unsafe { GetSystemPowerStatus(&mut status) != 0 && status.ACLineStatus == 0 }
}

/// Blocks idle sleep until it is dropped or the process ends. The display may still sleep, and so may the machine when
/// its owner closes the lid or asks it to.
#[cfg(unix)]
pub struct IdleSleepBlock(std::process::Child);

#[cfg(unix)]
impl IdleSleepBlock {
    pub fn acquire_block() -> io::Result<Self> {
        use std::os::unix::process::CommandExt;
        use std::process::{Command, Stdio};
        let (program, arguments): (_, &[_]) = match cfg!(target_os = "macos") {
            true => ("caffeinate", &["-i"]),
            false => ("systemd-inhibit", &["--what=idle", "--who=layerpool", "--why=Downloading or serving a model"]),
        };
        // Both programs hold the block while their command runs, and `cat` runs until this process closes the pipe.
        // In a process group of their own, they outlast the Ctrl-C that starts a drain.
        let mut command = Command::new(program);
        command.args(arguments).arg("cat").process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Self)
    }
}

#[cfg(unix)]
impl Drop for IdleSleepBlock {
    fn drop(&mut self) {
        // `wait` closes the pipe. An error means that the process has exited already.
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Blocks idle sleep until it is dropped or the process ends.
#[cfg(windows)]
pub struct IdleSleepBlock {
    _request: std::os::windows::io::OwnedHandle,
}

#[cfg(windows)]
impl IdleSleepBlock {
    pub fn acquire_block() -> io::Result<Self> {
        use std::os::windows::io::{AsRawHandle, HandleOrInvalid, OwnedHandle};
        use windows_sys::Win32::System::Power::{PowerCreateRequest, PowerRequestSystemRequired, PowerSetRequest};
        use windows_sys::Win32::System::Threading::{
            POWER_REQUEST_CONTEXT_SIMPLE_STRING, REASON_CONTEXT, REASON_CONTEXT_0,
        };
        let context = REASON_CONTEXT {
            Version: 0,
            Flags: POWER_REQUEST_CONTEXT_SIMPLE_STRING,
            Reason: REASON_CONTEXT_0 {
                SimpleReasonString: windows_sys::w!("Downloading or serving a model").cast_mut(),
            },
        };
        // SAFETY: `context` and its static string are only read, and the result is an owned or an invalid handle.
        let handle = unsafe { HandleOrInvalid::from_raw_handle(PowerCreateRequest(&context)) };
        let request = OwnedHandle::try_from(handle).map_err(|_| io::Error::last_os_error())?;
        // SAFETY: `request` is an open power request.
        match unsafe { PowerSetRequest(request.as_raw_handle(), PowerRequestSystemRequired) } {
            0 => Err(io::Error::last_os_error()),
            _ => Ok(Self { _request: request }),
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs;

    #[test]
    fn only_a_discharging_system_battery_counts() {
        let directory = tempfile::tempdir().unwrap();
        let add_battery = |name, status, scope| {
            let path = directory.path().join(name);
            fs::create_dir(&path).unwrap();
            for (file_name, value) in [("type", "Battery"), ("status", status), ("scope", scope)] {
                fs::write(path.join(file_name), format!("{value}\n")).unwrap();
            }
            super::has_discharging_battery(directory.path())
        };
        assert!(!add_battery("mouse", "Discharging", "Device"));
        assert!(!add_battery("BAT0", "Not charging", "System"));
        assert!(add_battery("BAT1", "Discharging", "System"));
    }
}
