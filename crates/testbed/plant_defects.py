"""Shows that the fault checks can fail: plants one defect at a time in a temporary copy of the repository.

Usage, as root: python3 crates/testbed/plant_defects.py [DEFECT...]
"""

import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
RUN_TIMEOUT_SECONDS = 1800


@dataclass
class Defect:
    path: str
    original: str
    replacement: str
    fault_kind: str
    expected_promise: str


DEFECTS = {
    # A stream whose chain fails goes on with the frames of the next epoch's chain.
    "foreign-epoch": Defect(
        "crates/pipeline/src/router.rs",
        "is_final || relay.has_started ||",
        "is_final ||",
        "empty-disk",
        "SingleEpoch",
    ),
    "skipped-layer": Defect(
        "crates/pipeline/src/executor.rs",
        "run_layers(pool, layer..layer + 1,",
        "run_layers(pool, layer..layer + u32::from(layer != 50),",
        "kill",
        "ExactOutput",
    ),
    "dropped-final-event": Defect(
        "crates/api/src/openai/response.rs",
        "Err(error) => (encode_event(error.build_body()), true),",
        "Err(_) => (keep_alive(), true),",
        "kill",
        "ExplicitEnd",
    ),
    # The definition replaces the C library's, so the plan is written and never synced.
    "unsynced-plan": Defect(
        "crates/control/src/storage.rs",
        "pub struct Storage {",
        '#[unsafe(no_mangle)]\nextern "C" fn fdatasync(_: i32) -> i32 { 0 }\npub struct Storage {',
        "blackout",
        "DurablePlan",
    ),
    "uncounted-cache": Defect(
        "crates/planner/src/memory.rs",
        "sum::<u64>() * cached_tokens",
        "sum::<u64>() * cached_tokens.min(1)",
        "kill",
        "MemoryBudget",
    ),
}


def run_campaign(copy_directory: Path, fault_kind: str) -> str:
    """Builds the copy and returns the output of a short campaign."""
    build_command = ["cargo", "build", "--quiet", "--target-dir=target", "-p", "layerpool", "-p", "layerpool-testbed"]
    subprocess.run(build_command, cwd=copy_directory, check=True)
    command = ["target/debug/testbed", "faults", "--topologies=mixed", "--faults-per-cluster=4", "--kinds", fault_kind]
    return subprocess.run(
        command, cwd=copy_directory, stdout=subprocess.PIPE, text=True, timeout=RUN_TIMEOUT_SECONDS, check=False
    ).stdout


def is_defect_caught(copy_directory: Path, defect: Defect) -> bool:
    path = copy_directory / defect.path
    source = path.read_text()
    if source.count(defect.original) != 1:
        raise SystemExit(f"{defect.path} contains {defect.original!r} {source.count(defect.original)} times, not once")
    path.write_text(source.replace(defect.original, defect.replacement))
    output = run_campaign(copy_directory, defect.fault_kind)
    path.write_text(source)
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
