//! Running a node from boot, as the current user: a systemd user unit, a launchd daemon or a Windows scheduled task.
//!
//! The command stays down after a clean exit. The definitions hold no secret, since other users can read them.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::Command;

const SERVICE_NAME: &str = "layerpool";
const LAUNCHD_PATH: &str = "/Library/LaunchDaemons/layerpool.plist";

/// Installs and starts a service that runs `command`: a program's absolute path, then its arguments. A service
/// that is installed already is replaced and restarted.
pub fn install_service(command: &[&str]) -> io::Result<()> {
    if let Some(word) = command.iter().find(|word| word.contains(char::is_control)) {
        return Err(io::Error::other(format!("{word:?} contains a control character")));
    }
    if cfg!(target_os = "macos") {
        let file = write_temporary_file(format_launchd_plist(command, &read_variable("USER")?).as_bytes())?;
        if Path::new(LAUNCHD_PATH).exists() {
            // This fails if the daemon is not loaded.
            _ = run_program(&["sudo", "launchctl", "bootout", "system", LAUNCHD_PATH]);
        }
        run_program(&["sudo", "install", "-m", "644", &file.to_string_lossy(), LAUNCHD_PATH])?;
        run_program(&["sudo", "launchctl", "bootstrap", "system", LAUNCHD_PATH])
    } else if cfg!(windows) {
        let user = format!("{}\\{}", read_variable("USERDOMAIN")?, read_variable("USERNAME")?);
        let definition = format!("\u{feff}{}", format_scheduled_task(command, &user));
        let file = write_temporary_file(&definition.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>())?;
        run_program(&["schtasks", "/Create", "/F", "/TN", SERVICE_NAME, "/XML", &file.to_string_lossy()])?;
        run_program(&["schtasks", "/End", "/TN", SERVICE_NAME]).ok();
        run_program(&["schtasks", "/Run", "/TN", SERVICE_NAME])
    } else {
        let path = get_unit_path()?;
        std::fs::create_dir_all(path.parent().unwrap_or(Path::new("/")))?;
        std::fs::write(path, format_systemd_unit(command))?;
        run_program(&["systemctl", "--user", "daemon-reload"])?;
        run_program(&["systemctl", "--user", "enable", SERVICE_NAME])?;
        run_program(&["systemctl", "--user", "restart", SERVICE_NAME])?;
        // Without lingering, a user's units run only between login and logout.
        run_program(&["loginctl", "enable-linger"])
    }
}

/// Stops and removes the service.
pub fn uninstall_service() -> io::Result<()> {
    if cfg!(target_os = "macos") {
        run_program(&["sudo", "launchctl", "bootout", "system", LAUNCHD_PATH])?;
        run_program(&["sudo", "rm", LAUNCHD_PATH])
    } else if cfg!(windows) {
        run_program(&["schtasks", "/End", "/TN", SERVICE_NAME])?;
        run_program(&["schtasks", "/Delete", "/F", "/TN", SERVICE_NAME])
    } else {
        run_program(&["systemctl", "--user", "disable", "--now", SERVICE_NAME])?;
        std::fs::remove_file(get_unit_path()?)
    }
}

fn get_unit_path() -> io::Result<PathBuf> {
    let directory = dirs::config_dir().ok_or_else(|| io::Error::other("this user has no home directory"))?;
    Ok(directory.join(format!("systemd/user/{SERVICE_NAME}.service")))
}

fn read_variable(name: &str) -> io::Result<String> {
    std::env::var(name).map_err(|error| io::Error::other(format!("cannot read {name}: {error}")))
}

fn write_temporary_file(bytes: &[u8]) -> io::Result<tempfile::TempPath> {
    let mut file = tempfile::NamedTempFile::new()?;
    file.write_all(bytes)?;
    Ok(file.into_temp_path())
}

fn run_program(command: &[&str]) -> io::Result<()> {
    let reason = match Command::new(command[0]).args(&command[1..]).status() {
        Ok(status) if status.success() => return Ok(()),
        Ok(status) => status.to_string(),
        Err(error) => error.to_string(),
    };
    Err(io::Error::other(format!("`{}` failed: {reason}", command.join(" "))))
}

fn format_systemd_unit(command: &[&str]) -> String {
    let quote_word =
        |word: &&str| format!("\"{}\"", word.replace('\\', "\\\\").replace('"', "\\\"").replace('%', "%%"));
    let command = command.iter().map(quote_word).collect::<Vec<_>>().join(" ");
    // The prefix `:` turns off the expansion of `$`.
    format!(
        "[Unit]\nDescription=layerpool node\n\n[Service]\nExecStart=:{command}\nRestart=on-failure\nRestartSec=5\n\n\
         [Install]\nWantedBy=default.target\n"
    )
}

fn format_launchd_plist(command: &[&str], user: &str) -> String {
    let arguments: String = command.iter().map(|word| format!("<string>{}</string>", escape_xml(word))).collect();
    // launchd throttles the CPU and disk of any other process type; the node lowers its compute threads itself.
    format!(
        r#"<?xml version="1.0" encoding="UTF-8"?>
<plist version="1.0"><dict>
  <key>Label</key><string>{SERVICE_NAME}</string>
  <key>UserName</key><string>{}</string>
  <key>ProgramArguments</key><array>{arguments}</array>
  <key>RunAtLoad</key><true/>
  <key>KeepAlive</key><dict><key>SuccessfulExit</key><false/></dict>
  <key>ProcessType</key><string>Interactive</string>
</dict></plist>
"#,
        escape_xml(user)
    )
}

fn format_scheduled_task(command: &[&str], user: &str) -> String {
    // A Windows path has no quote, but backslashes before the closing one must be doubled.
    let quote_word = |word: &&str| format!("\"{word}{}\"", &word[word.trim_end_matches('\\').len()..]);
    let arguments = command[1..].iter().map(quote_word).collect::<Vec<_>>().join(" ");
    // By default a task stops on battery power and after three days, and runs below normal priority.
    format!(
        r#"<?xml version="1.0" encoding="UTF-16"?>
<Task version="1.2" xmlns="http://schemas.microsoft.com/windows/2004/02/mit/task">
  <Triggers><BootTrigger/></Triggers>
  <Principals><Principal><UserId>{}</UserId><LogonType>S4U</LogonType></Principal></Principals>
  <Settings>
    <DisallowStartIfOnBatteries>false</DisallowStartIfOnBatteries>
    <StopIfGoingOnBatteries>false</StopIfGoingOnBatteries>
    <ExecutionTimeLimit>PT0S</ExecutionTimeLimit>
    <Priority>4</Priority>
    <RestartOnFailure><Interval>PT1M</Interval><Count>255</Count></RestartOnFailure>
  </Settings>
  <Actions><Exec><Command>{}</Command><Arguments>{}</Arguments></Exec></Actions>
</Task>
"#,
        escape_xml(user),
        escape_xml(command[0]),
        escape_xml(&arguments)
    )
}

fn escape_xml(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

#[cfg(test)]
mod tests {
    use super::*;

    const COMMAND: &[&str] = &["/opt/my apps/layerpool", "up", r"R&D <100%> $HOME\"];

    #[test]
    fn each_format_keeps_special_characters_as_text() {
        let expected = r#"ExecStart=:"/opt/my apps/layerpool" "up" "R&D <100%%> $HOME\\""#;
        assert!(format_systemd_unit(COMMAND).lines().any(|line| line == expected));
        let expected = r"<string>up</string><string>R&amp;D &lt;100%&gt; $HOME\</string>";
        assert!(format_launchd_plist(COMMAND, "zoé").contains(expected));
        let expected = r#"<Arguments>"up" "R&amp;D &lt;100%&gt; $HOME\\"</Arguments>"#;
        assert!(format_scheduled_task(COMMAND, "zoé").contains(expected));
    }
}
