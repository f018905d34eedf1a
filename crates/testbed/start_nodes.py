"""Starts this machine's share of a cluster that spans several machines, and times its formation.

Run it on every machine with the same --start-time; see docs/scale.md. The nodes keep running when it exits, and their
process ids are in the file `pids` of the work directory.
"""

import argparse
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

START_SECONDS = 9.0
POLL_SECONDS = 0.5
TIMEOUT_SECONDS = 240.0
FIRST_PORT = 8000
FIRST_API_PORT = 9000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True, help="the layerpool executable")
    parser.add_argument("--work-directory", type=Path, required=True, help="for data directories and logs")
    parser.add_argument("--address", required=True, help="this machine's IP address")
    parser.add_argument("--join", required=True, help="the join code")
    parser.add_argument("--memory", required=True, help="the budget of each node")
    parser.add_argument("--nodes", type=int, required=True, help="the nodes to start on this machine")
    parser.add_argument("--members", type=int, required=True, help="the nodes of all machines")
    parser.add_argument("--sessions", type=int, required=True, help="the slots of a full plan")
    parser.add_argument("--start-time", type=float, required=True, help="in seconds since 1970")
    return parser.parse_args()


def start_node(arguments: argparse.Namespace, node_index: int) -> int:
    """Returns the process id."""
    options = {
        "join": arguments.join,
        # `testbed record` takes names that are equal up to their first dot for one host.
        "name": f"{arguments.address}-{node_index}".replace(".", "-"),
        "memory": arguments.memory,
        "threads": 1,
        "data-dir": arguments.work_directory / str(node_index),
        "listen": f"{arguments.address}:{FIRST_PORT + node_index}",
        "api-listen": f"127.0.0.1:{FIRST_API_PORT + node_index}",
    }
    command = [arguments.binary, "up", "--no-discovery", *(f"--{name}={value}" for name, value in options.items())]
    with (arguments.work_directory / f"{node_index}.log").open("w") as log:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log).pid


def fetch_metrics(node_index: int) -> dict[str, float]:
    """Returns no metric if the node does not answer."""
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{FIRST_API_PORT + node_index}/metrics", timeout=10) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.removeprefix("layerpool_").rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in pairs}


def time_formation(arguments: argparse.Namespace) -> dict[str, float]:
    """Returns the seconds from the last start until each condition holds. Only membership is checked on every node."""
    conditions: dict[str, tuple[list[int], Callable[[dict[str, float]], bool]]] = {
        "members": (
            list(range(arguments.nodes)),
            lambda metrics: metrics.get("alive_members", 0) + metrics.get("suspect_members", 0) >= arguments.members,
        ),
        "first_chain": ([0], lambda metrics: metrics.get("serving", 0) > 0),
        "all_chains": ([0], lambda metrics: metrics.get("slots", 0) >= arguments.sessions),
    }
    last_start_time = arguments.start_time + START_SECONDS
    seconds: dict[str, float] = {}
    while len(seconds) < len(conditions):
        if time.time() > last_start_time + TIMEOUT_SECONDS:
            raise SystemExit(f"timed out after {TIMEOUT_SECONDS} s, with only {seconds}")
        time.sleep(POLL_SECONDS)
        first_metrics = fetch_metrics(0)
        for name, (node_indices, is_met) in conditions.items():
            while node_indices and is_met(fetch_metrics(node_indices[0]) if node_indices[0] else first_metrics):
                node_indices.pop(0)
            if not node_indices:
                seconds.setdefault(name, time.time() - last_start_time)
    return seconds


def run_script() -> None:
    arguments = parse_arguments()
    arguments.work_directory.mkdir(parents=True, exist_ok=True)
    with (arguments.work_directory / "pids").open("a", buffering=1) as process_ids:
        for node_index in range(arguments.nodes):
            time.sleep(max(0.0, arguments.start_time + START_SECONDS * node_index / arguments.nodes - time.time()))
            print(start_node(arguments, node_index), file=process_ids)
    print(*(f"{name}={value:.1f}" for name, value in time_formation(arguments).items()))


if __name__ == "__main__":
    run_script()
