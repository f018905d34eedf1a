//! Commands that need no cluster of their own: the demo, and clients without a node.

mod chat;
mod lost_reply;

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::{fs, path::Path};

/// A command whose home, temporary directory and `PATH` are all `directory`.
fn create_command(directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_layerpool"));
    command.args(arguments).env_clear().envs(["HOME", "TMPDIR", "PATH"].map(|name| (name, directory)));
    command
}

fn expect_error(directory: &Path, arguments: &[&str], expected: &str) {
    let output = create_command(directory, arguments).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1 | 2)) && message.contains(expected), "{arguments:?}: {message}");
}

/// The number of processes that have `directory` in their command line.
fn count_processes(directory: &Path) -> usize {
    let command_lines =
        fs::read_dir("/proc").unwrap().flatten().flat_map(|entry| fs::read(entry.path().join("cmdline")));
    command_lines.filter(|line| String::from_utf8_lossy(line).contains(directory.to_str().unwrap())).count()
}

#[test]
fn demo_equals_the_reference_and_leaves_nothing_behind() {
    let directory = tempfile::tempdir().unwrap();
    let output = create_command(directory.path(), &["demo", "--model=synthetic:micro"]).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("All 12 answers equal the reference"), "{text}{}", String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success());
    assert_eq!((count_processes(directory.path()), fs::read_dir(&directory).unwrap().count()), (0, 0));
}

#[test]
fn nodes_of_a_killed_demo_exit() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command(directory.path(), &["demo", "--model=synthetic:micro"]);
    let mut demo = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    // The first line of progress follows the start of all nodes.
    let mut progress = BufReader::new(demo.stderr.take().unwrap());
    progress.read_line(&mut String::new()).unwrap();
    assert_eq!(count_processes(directory.path()), 14);
    demo.kill().and_then(|()| demo.wait()).unwrap();
    let have_exited = (0..600).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(50));
        count_processes(directory.path()) == 0
    });
    assert!(have_exited);
}

#[test]
fn bad_arguments_and_a_missing_node_are_explained() {
    let directory = tempfile::tempdir().unwrap();
    let cases: &[(&[&str], &str)] = &[
        (&["status"], "layerpool up"),
        (&["invite", "--api=two words"], "--api"),
        (&["pause", "soon"], "soon"),
        (&["memory", "lots"], "lots"),
        (&["memory", "48"], "no unit"),
        (&["memory", "48", "GB"], "layerpool up"),
        (&["pause", "2", "hours"], "layerpool up"),
        (&["plan", "--model=synthetic:micro", "--fleet=/dev/zero"], "larger than the limit"),
        (&["plan", "--model=owner/repository"], "hf:OWNER/REPO"),
        (&["model", "synth", "micro", "--output=/"], "not a regular file"),
        (&["model", "set"], "--sessions"),
        (&["model", "synth", "huge", "--output=a.gguf"], "huge"),
        (&["reference", "--model=synthetic:micro", "--context=9999999"], "--context"),
    ];
    cases.iter().for_each(|(arguments, expected)| expect_error(directory.path(), arguments, expected));
}

#[test]
fn node_serves_while_its_log_cannot_be_written() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command(directory.path(), &["up", "--model=synthetic:micro", "--context=64"]);
    command.args(["--memory=100MB", "--threads=1", "--no-discovery", "--listen=127.0.0.1:0"]);
    command.args(["--api-listen=127.0.0.1:0", "--exit-with-stdin"]).env("LAYERPOOL_LOG", "info");
    let open_full_device = || fs::File::options().write(true).open("/dev/full").unwrap();
    let mut node = command.stdin(Stdio::piped()).stdout(open_full_device()).stderr(open_full_device()).spawn().unwrap();
    let has_answered = (0..600).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        assert_eq!(node.try_wait().unwrap(), None);
        create_command(directory.path(), &["chat", "--max-tokens=1", "Hello"]).output().unwrap().status.success()
    });
    node.kill().and_then(|()| node.wait()).unwrap();
    assert!(has_answered);
}

#[test]
fn output_that_cannot_be_written_is_an_error_unless_its_reader_has_exited() {
    let directory = tempfile::tempdir().unwrap();
    let arguments =
        ["reference", "--model=synthetic:micro", "--threads=1", "--api-listen=127.0.0.1:0", "--exit-with-stdin"];
    let mut reference =
        create_command(directory.path(), &arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut ready_line = String::new();
    BufReader::new(reference.stdout.take().unwrap()).read_line(&mut ready_line).unwrap();
    let url = ready_line.split_whitespace().last().unwrap().trim_end_matches("/v1");
    let (_, closed_pipe) = std::io::pipe().unwrap();
    for arguments in [
        &["chat", "--api", url, "--max-tokens=2", "Hello"][..],
        &["model", "synth", "micro,layers=1", "--output=a.gguf"],
        &["--help"],
        &["--version"],
    ] {
        let run_with_output = |output: Stdio| {
            create_command(directory.path(), arguments).current_dir(&directory).stdout(output).output().unwrap()
        };
        assert!(run_with_output(closed_pipe.try_clone().unwrap().into()).status.success(), "{arguments:?}");
        let _ = fs::remove_file(directory.path().join("a.gguf"));
        let output = run_with_output(fs::File::create("/dev/full").unwrap().into());
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && message.contains("standard output"), "{arguments:?}: {message}");
    }
    reference.kill().and_then(|()| reference.wait()).unwrap();
}
