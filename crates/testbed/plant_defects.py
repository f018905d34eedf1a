"""Shows that the fault checks can fail: plants one defect at a time in a temporary copy of the repository.

Usage, as root: python3 crates/testbed/plant_defects.py [DEFECT...]
"""

import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
RELAY_PATH = "crates/pipeline/src/routing/router/relay.rs"
MODEL_CHANGE_PATH = "crates/layerpool/src/node/replan/model_change.rs"
RUN_TIMEOUT_SECONDS = 1800


@dataclass
class Edit:
    path: str
    original: str
    replacement: str


@dataclass
class Defect:
    edits: list[Edit]
    testbed_arguments: list[str]
    expected_promise: str


def build_campaign_arguments(fault_kind: str) -> list[str]:
    return ["faults", "--topologies=mixed", "--faults-per-cluster=4", "--kinds", fault_kind]


# Replaces the C library's function. The database is created durably, and the plans that follow are never synced.
SKIPPED_SYNC = """
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: i32) -> i32 {
    unsafe extern "C" { safe fn fsync(descriptor: i32) -> i32; }
    static START: std::sync::LazyLock<std::time::Instant> = std::sync::LazyLock::new(std::time::Instant::now);
    if START.elapsed().as_secs() < 3 { fsync(descriptor) } else { 0 }
}
"""

DEFECTS = {
    # A stream whose chain fails accepts the frames of the next epoch's chain. The router and the API both prevent it.
    "foreign-epoch": Defect(
        [
            Edit("crates/pipeline/src/routing/router.rs", "if !relay.output.tokens.is_empty()", "if false"),
            Edit(RELAY_PATH, "delivered_tokens: self.output.tokens.clone()", "delivered_tokens: Vec::new()"),
            Edit(RELAY_PATH, "plan_epoch: self.plan_epoch", "plan_epoch: None"),
            Edit("crates/api/src/generation/completion.rs", "{ position } if !is_started", "{ position }"),
            Edit("crates/api/src/generation/completion.rs", "cached_tokens } if !is_started", "cached_tokens }"),
        ],
        ["cases", "unlisted-repair"],
        "SingleEpoch",
    ),
    # A stream keeps its epoch, and continues on a chain of a later plan.
    "unlisted-chain": Defect(
        [Edit("crates/types/src/plan.rs", "self.epoch <= plan_epoch", "plan_epoch > 0")],
        ["cases", "unlisted-repair"],
        "SingleEpoch",
    ),
    # `model set` succeeds while the former model still answers.
    "former-model": Defect(
        [
            Edit(MODEL_CHANGE_PATH, "is_replaced(view) || is_complete(view)", "is_complete(view) || true"),
            Edit(MODEL_CHANGE_PATH, "confirm_default_model(&self.context, &workload).await?;", ""),
            Edit(MODEL_CHANGE_PATH, "wait_for_drafter(&self.context).await", "None::<String>"),
        ],
        ["faults", "--model-changes", "--topologies=spacious", "--faults-per-cluster=1"],
        "NamedModel",
    ),
    "skipped-layer": Defect(
        [
            Edit(
                "crates/pipeline/src/executor.rs",
                "pool, batch.layer..batch.layer + 1,",
                "pool, batch.layer..batch.layer + u32::from(batch.layer != 50),",
            )
        ],
        build_campaign_arguments("kill"),
        "ExactOutput",
    ),
    "dropped-final-event": Defect(
        [
            Edit(
                "crates/api/src/generation/response.rs",
                "(encoder.encode_error(completion, &error), true)",
                "(String::new(), true)",
            )
        ],
        build_campaign_arguments("kill"),
        "ExplicitEnd",
    ),
    "unsynced-plan": Defect(
        [Edit("crates/control/src/storage.rs", "pub struct Storage {", SKIPPED_SYNC + "pub struct Storage {")],
        build_campaign_arguments("blackout"),
        "DurablePlan",
    ),
    # A stage accepts the stored KV of other tokens.
    "stale-page": Defect(
        [
            Edit(
                "crates/page-store/src/key.rs",
                '"layerpool page encryption", &self.chained_hash',
                '"layerpool page encryption", &[]',
            )
        ],
        build_campaign_arguments("corrupt-pages"),
        "ExactOutput",
    ),
    "uncounted-cache": Defect(
        [Edit("crates/planner/src/memory.rs", "sum::<u64>() * cached_tokens", "sum::<u64>() * cached_tokens.min(1)")],
        build_campaign_arguments("kill"),
        "MemoryBudget",
    ),
}


def run_testbed(copy_directory: Path, arguments: list[str]) -> str:
    """Builds the copy and returns the output of `testbed` with `arguments`."""
    build_command = ["cargo", "build", "--quiet", "--target-dir=target", "-p", "layerpool", "-p", "layerpool-testbed"]
    subprocess.run(build_command, cwd=copy_directory, check=True)
    command = ["target/debug/testbed", *arguments]
    return subprocess.run(
        command, cwd=copy_directory, stdout=subprocess.PIPE, text=True, timeout=RUN_TIMEOUT_SECONDS, check=False
    ).stdout


def is_defect_caught(copy_directory: Path, defect: Defect) -> bool:
    for edit in defect.edits:
        path = copy_directory / edit.path
        source = path.read_text()
        if source.count(edit.original) != 1:
            raise SystemExit(f"{edit.path} contains {edit.original!r} {source.count(edit.original)} times, not once")
        path.write_text(source.replace(edit.original, edit.replacement))
    output = run_testbed(copy_directory, defect.testbed_arguments)
    subprocess.run(["git", "restore", "."], cwd=copy_directory, check=True)
    print(output, flush=True)
    return f"VIOLATION {defect.expected_promise}" in output


def check_defects(names: list[str]) -> None:
    if unknown_names := set(names) - set(DEFECTS):
        raise SystemExit(f"unknown defects {sorted(unknown_names)}; expected some of {list(DEFECTS)}")
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["git", "clone", "--quiet", REPOSITORY, directory], check=True)
        results = {name: is_defect_caught(Path(directory), DEFECTS[name]) for name in names}
    for name, is_caught in results.items():
        print(f"{name}: {'caught' if is_caught else 'NOT caught'} as {DEFECTS[name].expected_promise}")
    sys.exit(0 if all(results.values()) else 1)


if __name__ == "__main__":
    check_defects(sys.argv[1:] or list(DEFECTS))
