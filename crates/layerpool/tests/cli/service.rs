//! The service, with stand-ins for systemd's programs and a real node on loopback.

use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, Stdio};
use std::{fs, path::Path, time::Duration};

/// Kills the process when it is dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

fn create_command(home: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_layerpool"));
    command.args(arguments).current_dir(home).env_clear().envs(["HOME", "PATH"].map(|name| (name, home)));
    command.stdout(Stdio::null()).stderr(Stdio::null());
    command
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    assert!((0..600).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        condition()
    }));
}

#[test]
fn service_starts_no_node_after_a_departure_or_without_a_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let (home, data_directory) = (directory.path(), directory.path().join("data"));
    let start_service = || {
        let mut command = create_command(home, &["service", "run", "--data-dir=data"]);
        Process(command.stderr(fs::File::create(home.join("output")).unwrap()).spawn().unwrap())
    };
    let read_first_line = || {
        let read_output = || fs::read_to_string(home.join("output")).unwrap();
        wait_until(|| read_output().contains('\n'));
        read_output().lines().next().unwrap().to_owned()
    };
    fs::create_dir(&data_directory).unwrap();
    layerpool_transport::ClusterCredentials::generate_random().save_to_directory(&data_directory).unwrap();
    fs::write(data_directory.join("settings.json"), r#"{"format_version": 1, "has_left": true}"#).unwrap();
    let mut service = start_service();
    assert_eq!(read_first_line(), "This machine has left its cluster, and the service ends.");
    assert!(service.0.wait().unwrap().success());

    fs::remove_dir_all(&data_directory).unwrap();
    let _service = start_service();
    assert!(read_first_line().contains("belongs to no cluster") && !data_directory.exists());
}

#[test]
fn service_keeps_its_environment_logs_and_restarts_a_killed_node() {
    let directory = tempfile::tempdir().unwrap();
    let home = directory.path();
    for program in ["systemctl", "loginctl"] {
        fs::write(home.join(program), format!("#!/bin/sh\necho {program} \"$@\" >>\"$HOME/calls\"\n")).unwrap();
        fs::set_permissions(home.join(program), fs::Permissions::from_mode(0o755)).unwrap();
    }
    let run_command = |arguments: &[&str]| create_command(home, arguments).status().unwrap().success();
    let wait_for_answer = || wait_until(|| run_command(&["chat", "--max-tokens=1", "Hello"]));
    let refusal = create_command(home, &["service", "install"]).stderr(Stdio::piped()).output().unwrap();
    assert!(!refusal.status.success() && String::from_utf8_lossy(&refusal.stderr).contains("no cluster"));
    let mut up = create_command(home, &["up", "--model=synthetic:micro", "--context=64", "--memory=100MB"]);
    up.args(["--threads=1", "--no-discovery", "--listen=127.0.0.1:0", "--api-listen=127.0.0.1:0"]);
    let node = Process(up.spawn().unwrap());
    wait_for_answer();
    drop(node);

    let data_directory = home.join(".local/share/layerpool");
    fs::write(data_directory.join("admin-key"), "\u{feff}key-saved-by-notepad\r\n").unwrap();
    let variables = [
        ("HF_TOKEN", "hf_secret"),
        ("HF_HUB_OFFLINE", "1"),
        ("https_proxy", "http://127.0.0.1:9"),
        ("LAYERPOOL_CACHE_DIR", "cache"),
    ];
    let mut install = create_command(home, &["service", "install"]);
    assert!(install.envs(variables).env("OTHER_SECRET", "1").status().unwrap().success());
    let unit_path = home.join(".config/systemd/user/layerpool.service");
    let unit = fs::read_to_string(&unit_path).unwrap();
    let unit_arguments: Vec<_> = unit.split('"').skip(3).step_by(2).collect();
    let supervisor = Process(create_command(home, &unit_arguments).spawn().unwrap());
    wait_for_answer();
    assert!(run_command(&["invite"]));

    let read_log = || fs::read_to_string(data_directory.join("service.log")).unwrap();
    let find_process_id = || read_log().rsplit_once("runs as process ").unwrap().1.lines().next().unwrap().to_owned();
    let read_environment = || fs::read_to_string(format!("/proc/{}/environ", find_process_id())).unwrap_or_default();
    wait_until(|| read_log().contains("Ready."));
    assert!(Command::new("kill").args(["-KILL", &find_process_id()]).status().unwrap().success());
    wait_until(|| read_log().matches("Ready.").count() == 2);
    wait_for_answer();
    let cache_entry = format!("LAYERPOOL_CACHE_DIR={}/cache", home.display());
    for entry in ["HF_TOKEN=hf_secret", "HF_HUB_OFFLINE=1", "https_proxy=http://127.0.0.1:9", &cache_entry] {
        assert!(read_environment().split('\0').any(|actual| actual == entry), "{entry}");
    }
    assert!(!read_environment().contains("OTHER_SECRET") && !unit.contains("hf_secret"));
    assert!(read_log().contains("SIGKILL") && read_log().contains("--join CODE "), "{}", read_log());
    for name in ["service.log", "service-environment.json"] {
        assert_eq!(data_directory.join(name).metadata().unwrap().permissions().mode() & 0o077, 0, "{name}");
    }
    drop(supervisor);
    wait_until(|| read_environment().is_empty());

    assert!(run_command(&["service", "uninstall"]) && !unit_path.exists());
    let expected = "systemctl --user daemon-reload\nsystemctl --user enable layerpool\nsystemctl --user restart layerpool\n\
                    loginctl enable-linger\nsystemctl --user disable --now layerpool\n";
    assert_eq!(fs::read_to_string(home.join("calls")).unwrap(), expected);
}
