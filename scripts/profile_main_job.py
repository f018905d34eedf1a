#!/usr/bin/env python3
"""Measures where the time goes while an emulated fleet starts, reads six histories and serves six chats.

Usage: profile_main_job.py PROGRAM_DIRECTORY OUTPUT_DIRECTORY MODEL CONTEXT REQUESTS [OPTION OF `testbed up`...]
Needs root. Check the answers afterwards with `layerpool reference --check OUTPUT_DIRECTORY/answers.jsonl`.
"""

import collections
import ctypes
import dataclasses
import json
import math
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

SAMPLE_SECONDS = 0.1
SAMPLES_PER_STATUS = 5
ACTIVITIES = ("computing", "disk", "sending", "waiting")
CLONE_NEWNET = 0x40000000


@dataclasses.dataclass
class Sample:
    time: float
    activity: str
    resident_bytes: int
    state: str = ""
    alive_count: int = 0
    received_bytes: int = 0
    busy_seconds: float = 0


def read_activity(process: Path) -> str:
    """The first of ACTIVITIES that applies to any thread or TCP socket of the process."""
    states = {path.read_text().rpartition(")")[2].split()[0] for path in process.glob("task/*/stat")}
    sockets = [
        line.split() for name in ("tcp", "tcp6") for line in (process / "net" / name).read_text().splitlines()[1:]
    ]
    has_unsent_bytes = any(int(fields[4].partition(":")[0], 16) for fields in sockets if fields[3] == "01")
    return ACTIVITIES[["R" in states, "D" in states, has_unsent_bytes, True].index(True)]


def sample_node(process: Path, samples: list[Sample]) -> None:
    """Appends to `samples` until the process exits. The calling thread enters the node's network namespace."""
    with (process / "ns/net").open() as namespace:
        if ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) != 0:
            raise OSError(f"cannot enter the network namespace of {process}")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    sample = Sample(0, "", 0)
    while process.exists():
        time.sleep(SAMPLE_SECONDS)
        try:
            resident_bytes = int((process / "statm").read_text().split()[1]) * 4096
            sample = dataclasses.replace(
                sample, time=time.time(), activity=read_activity(process), resident_bytes=resident_bytes
            )
            samples.append(sample)
            if len(samples) % SAMPLES_PER_STATUS == 0:
                status = json.load(opener.open("http://127.0.0.1:7180/cluster/status", timeout=1))
                sample.state = status["state"]
                sample.alive_count = sum(member["state"] == "alive" for member in status["members"])
                sample.received_bytes = status["local"]["shard_bytes_received"]
                sample.busy_seconds = status["local"]["pipeline"]["busy_nanoseconds"] / 1e9
        except OSError:
            continue  # A thread has just ended, or the API does not listen yet.


def list_descendants(process: Path) -> list[Path]:
    children = [Path("/proc", text) for path in process.glob("task/*/children") for text in path.read_text().split()]
    return children + [descendant for child in children for descendant in list_descendants(child)]


def sample_cluster(testbed: subprocess.Popen[bytes]) -> dict[str, list[Sample]]:
    nodes: dict[str, list[Sample]] = {}
    while testbed.poll() is None:
        time.sleep(SAMPLE_SECONDS)
        try:
            for process in list_descendants(Path("/proc", str(testbed.pid))):
                arguments = (process / "cmdline").read_text().split("\0")
                if arguments[1:3] == ["up", "--name"] and arguments[3] not in nodes:
                    samples = nodes[arguments[3]] = []
                    threading.Thread(target=sample_node, args=(process, samples), daemon=True).start()
        except OSError:
            continue  # A process has just ended.
    return nodes


def get_quantile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def find_counter_end(samples: list[Sample], end_time: float, get_value: Callable[[Sample], float]) -> float:
    """When the counter reached 99% of its value at `end_time`."""
    final_value = max(get_value(sample) for sample in samples if sample.time <= end_time)
    return next(sample.time for sample in samples if get_value(sample) >= 0.99 * final_value)


def print_phase(name: str, start_time: float, end_times: dict[str, float], nodes: dict[str, list[Sample]]) -> None:
    """Prints when the machines finished, and what each did until 90% of them had."""
    seconds = [end_time - start_time for end_time in end_times.values()]
    half, most, last = (get_quantile(seconds, share) for share in (0.5, 0.9, 1))
    print(f"\n{name}: half after {half:.1f} s, 90% after {most:.1f} s, the last after {last:.1f} s")
    for node, end_time in sorted(end_times.items(), key=lambda item: item[1]):
        samples = [sample for sample in nodes[node] if start_time <= sample.time <= start_time + most] or nodes[node][
            :1
        ]
        counts = collections.Counter(sample.activity for sample in samples)
        shares = ", ".join(f"{activity} {counts[activity] / len(samples):.0%}" for activity in ACTIVITIES)
        busy_share = (samples[-1].busy_seconds - samples[0].busy_seconds) / most
        received_bytes = samples[-1].received_bytes - samples[0].received_bytes
        print(
            f"  {node}: {end_time - start_time:.1f} s; {shares}; in layers {busy_share:.0%}; {received_bytes / 1e9:.1f} GB of shards"
        )


def print_report(start_time: float, nodes: dict[str, list[Sample]], answers_path: Path) -> None:
    def find_first_times(condition: Callable[[Sample], bool]) -> dict[str, float]:
        return {node: next(sample.time for sample in samples if condition(sample)) for node, samples in nodes.items()}

    records = [json.loads(line) for line in answers_path.read_text().splitlines()]
    serving_time = max(find_first_times(lambda sample: sample.state == "serving").values())
    chat_start, chat_end = (
        min(record["start_time"] for record in records),
        max(record["end_time"] for record in records),
    )
    stages = {node: samples for node, samples in nodes.items() if samples[-1].busy_seconds > 0}
    print_phase("Join", start_time, find_first_times(lambda sample: sample.alive_count == len(nodes)), nodes)
    phases: list[tuple[str, float, float, Callable[[Sample], float]]] = [
        ("Fetch and load", start_time, serving_time, lambda sample: sample.resident_bytes),
        ("Histories", serving_time, chat_start, lambda sample: sample.busy_seconds),
        ("Chats", chat_start, chat_end, lambda sample: sample.busy_seconds),
    ]
    for name, phase_start, phase_end, get_value in phases:
        end_times = {node: find_counter_end(samples, phase_end, get_value) for node, samples in stages.items()}
        print_phase(f"{name} ({phase_end - phase_start:.1f} s)", phase_start, end_times, nodes)
    print()
    for record in records:
        first_token, duration = (
            record["chunk_times"][0] - record["start_time"],
            record["end_time"] - record["start_time"],
        )
        print(f"{record['kind']} {record['usage']}: first token after {first_token:.1f} s, end after {duration:.1f} s")


def main() -> None:
    programs, output_directory, model, context, request_count, *options = sys.argv[1:]
    program, answers_path = Path(programs, "testbed"), Path(output_directory, "answers.jsonl").absolute()
    workload = ["--model", model, "--context", context]
    measure = [program.absolute(), "measure", "127.0.0.1:7180", *workload, "--scenarios=real-chat", "--during-backups"]
    measure += ["--requests", request_count, "--record", answers_path]
    start_time = time.time()
    testbed = subprocess.Popen([str(argument) for argument in (program, "up", *workload, *options, "--", *measure)])
    nodes = sample_cluster(testbed)
    raw_samples = json.dumps({"start_time": start_time, "nodes": nodes}, default=dataclasses.asdict)
    Path(output_directory, "samples.json").write_text(raw_samples)
    if testbed.returncode != 0:
        sys.exit(f"`testbed up` exited with {testbed.returncode}")
    print_report(start_time, nodes, answers_path)


if __name__ == "__main__":
    main()
