//! `layerpool up` refuses bad input with a message that names the cause, before it creates or joins a cluster.

use layerpool_transport::{ClusterCredentials, JoinCode};
use std::{fs, path::Path, process::Command};

fn expect_error(directory: &Path, arguments: &[&str], expected: &str) {
    let output = Command::new(env!("CARGO_BIN_EXE_layerpool"))
        .args(["up", "--no-discovery", "--listen=127.0.0.1:0", "--api-listen=127.0.0.1:0", "--data-dir=data"])
        .args(arguments)
        .current_dir(directory)
        .env_remove("LAYERPOOL_JOIN")
        .env("LAYERPOOL_CACHE_DIR", directory.join("cache"))
        .output()
        .unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1 | 2)), "{arguments:?}: {}: {message}", output.status);
    assert!(message.contains(expected), "{arguments:?}: expected {expected:?} in {message:?}");
}

#[test]
fn bad_options_and_files_create_no_cluster() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("text.gguf"), "This is not a model file at all.").unwrap();
    fs::write(directory.path().join("short.toml"), "\u{feff}[[stage]]\r\nnode = 'a'\r\nlayer_count = 95\r\n").unwrap();
    let mut damaged_code =
        JoinCode { credentials: ClusterCredentials::generate_random(), hints: Vec::new() }.to_string();
    damaged_code.truncate(damaged_code.len() - 3);
    let cases: &[(&[&str], &str)] = &[
        (&["--memory=plenty"], "plenty"),
        (&["--memory=48"], "no unit"),
        (&["--memory=0.5"], "no unit"),
        (&["--memory=900TB"], "900 TB is more than this machine's"),
        (&["--disk", "48", "GX"], "--disk: invalid size \"48 GX\""),
        (&["--threads=0"], "--threads"),
        (&["--kernels=sse"], "sse"),
        (&["--peer=workstation"], "HOST:PORT"),
        (&["--name= "], "--name"),
        (&["--sessions=2"], "--model"),
        (&["--join=hello"], "join code"),
        (&["--join", &damaged_code], "join code"),
        (&["--model=missing.gguf"], "missing.gguf"),
        (&["--model=text.gguf"], "GGUF"),
        (&["--model=synthetic:huge"], "huge"),
        (&["--model=synthetic:micro", "--sessions=0"], "--sessions"),
        (&["--model=synthetic:micro", "--context=1000000"], "--context"),
        (&["--model=synthetic:micro", "--placement=short.toml"], "95 layers"),
    ];
    for (arguments, expected) in cases {
        expect_error(directory.path(), arguments, expected);
        assert_eq!(
            ClusterCredentials::load_from_directory(&directory.path().join("data")).unwrap(),
            None,
            "{arguments:?}"
        );
    }
}

#[test]
fn data_directory_of_another_cluster_process_or_release_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let data_directory = directory.path().join("data");
    ClusterCredentials::generate_random().save_to_directory(&data_directory).unwrap();
    let code = JoinCode { credentials: ClusterCredentials::generate_random(), hints: Vec::new() }.to_string();
    let (first_half, second_half) = code.split_at(20);
    expect_error(directory.path(), &["--join", first_half, second_half], "belongs to cluster");

    fs::write(data_directory.join("settings.json"), r#"{"format_version": 3, "name": 7}"#).unwrap();
    expect_error(directory.path(), &[], "format version 3");

    let lock = fs::File::create(data_directory.join("lock")).unwrap();
    lock.lock().unwrap();
    expect_error(directory.path(), &[], "another layerpool process");
}

#[test]
fn refused_start_changes_no_setting() {
    let directory = tempfile::tempdir().unwrap();
    let data_directory = directory.path().join("data");
    ClusterCredentials::generate_random().save_to_directory(&data_directory).unwrap();
    let expected = r#"{"format_version": 2, "name": "first", "memory_bytes": 100000000}"#;
    fs::write(data_directory.join("settings.json"), expected).unwrap();
    let code = JoinCode { credentials: ClusterCredentials::generate_random(), hints: Vec::new() }.to_string();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let used_address = listener.local_addr().unwrap().to_string();
    for (listen, api_listen, join_code, message) in [
        ("127.0.0.1:0", "127.0.0.1:0", Some(&code), "belongs to cluster"),
        (&used_address, "127.0.0.1:0", None, "pass another --listen"),
        ("127.0.0.1:0", &used_address, None, "pass another --api-listen"),
    ] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_layerpool"));
        command.args(["up", "--name=second", "--memory=900MB", "--listen", listen, "--api-listen", api_listen]);
        command.args(join_code.map(|code| format!("--join={code}"))).env_remove("LAYERPOOL_JOIN");
        let output = command.arg("--no-discovery").env("LAYERPOOL_DATA_DIR", &data_directory).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(message), "{output:?}");
        assert_eq!(fs::read_to_string(data_directory.join("settings.json")).unwrap(), expected, "{message}");
    }
}
