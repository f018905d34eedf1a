//! `layerpool plan` on the studio's fleet file.

use serde_json::Value;
use std::process::{Command, Output};

fn run_plan(arguments: &[&str]) -> Output {
    let directory = tempfile::tempdir().unwrap();
    Command::new(env!("CARGO_BIN_EXE_layerpool"))
        .args([
            "plan",
            "--model=synthetic:studio",
            "--fleet",
            concat!(env!("CARGO_MANIFEST_DIR"), "/../../fleets/studio.toml"),
        ])
        .args(arguments)
        .env("LAYERPOOL_CACHE_DIR", directory.path())
        .output()
        .unwrap()
}

#[test]
fn the_full_model_fits_the_studio_and_every_single_failure_leaves_service() {
    let output = run_plan(&["--json"]);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(output.status.success());
    assert_eq!((&report["chains"][0]["slot_count"], &report["context_tokens"]), (&6.into(), &32_768.into()));
    for node in report["nodes"].as_array().unwrap() {
        let [assigned_bytes, budget_bytes] = ["assigned_bytes", "budget_bytes"].map(|key| node[key].as_u64().unwrap());
        assert!(assigned_bytes * 100 <= budget_bytes * 97, "{node}");
        assert_eq!(node["after_failure"]["slot_count"].as_u64() > Some(0), assigned_bytes > 0, "{node}");
    }
}

#[test]
fn a_workload_that_does_not_fit_fails_with_the_missing_bytes() {
    let output = run_plan(&["--sessions=60"]);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && message.contains("GB short"), "{message}");
}
