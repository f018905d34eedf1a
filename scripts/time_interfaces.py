#!/usr/bin/env python3
"""Times commands and endpoints on a usual input and on one ten times as large, and prints Markdown tables.

Usage: scripts/time_interfaces.py LAYERPOOL. Its nodes run on loopback with discovery off. Needs 10 GB of memory.
"""

import http.client
import itertools
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

BINARY = sys.argv[1]
DIRECTORY = tempfile.TemporaryDirectory()
ROOT = Path(DIRECTORY.name)
LOOPBACK_OPTIONS = ["--no-discovery", "--listen=127.0.0.1:0", "--api-listen=127.0.0.1:0", "--threads=4"]
TIMEOUT_SECONDS = 600
CHAT_PATH = "/v1/chat/completions"
# Each prompt that must miss the prefix cache starts with the next of these.
PROMPT_NUMBERS = itertools.count()


def run_command(*arguments: object) -> str:
    command = [BINARY, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, check=True, text=True, timeout=TIMEOUT_SECONDS).stdout


def send_request(node: Path, path: str, body: str | None = None, expected_status: int = 200) -> None:
    connection = http.client.HTTPConnection((node / "api-address").read_text().strip(), timeout=TIMEOUT_SECONDS)
    connection.request("POST" if body else "GET", path, body, {"Content-Type": "application/json"})
    response = connection.getresponse()
    text = response.read()
    if response.status != expected_status:
        raise ConnectionError(f"{path}: status {response.status}, expected {expected_status}: {text[:200]!r}")


@contextmanager
def run_node(name: str, *arguments: str) -> Iterator[Path]:
    """Yields the node's data directory once its cluster serves."""
    node, deadline = ROOT / name, time.monotonic() + TIMEOUT_SECONDS
    command = [BINARY, "up", f"--data-dir={node}", f"--name={name}", *LOOPBACK_OPTIONS, *arguments]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            while True:
                try:
                    send_request(node, "/health")
                    break
                except OSError:
                    if process.poll() is not None or time.monotonic() > deadline:
                        raise
                    time.sleep(0.02)
            yield node
        finally:
            process.terminate()


def measure_median(action: Callable[[], object], run_count: int = 5) -> str:
    seconds = []
    for _ in range(run_count):
        start = time.perf_counter()
        action()
        seconds.append(time.perf_counter() - start)
    median = statistics.median(seconds)
    return f"{median:.1f} s" if median >= 1 else f"{median * 1000:.{int(median < 0.01)}f} ms"


def print_row(*cells: str) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def print_scaling(name: str, size: int, prepare: Callable[[int], Callable[[], object]], run_count: int = 5) -> None:
    print_row(name, f"{size:,}", *(measure_median(prepare(count), run_count) for count in (size, 10 * size)))


def format_chat(texts: list[str], **fields: object) -> str:
    roles = ["user", "assistant"]
    messages = [{"role": roles[index % 2], "content": text} for index, text in enumerate(texts)]
    return json.dumps({"messages": messages, "max_tokens": 1, **fields})


def time_requests(node: Path) -> None:
    def prepare_chat(texts: list[str], **fields: object) -> Callable[[], None]:
        send_chat = partial(send_request, node, CHAT_PATH, format_chat(texts, **fields))
        send_chat()
        return send_chat

    def send_new_prompt(token_count: int) -> None:
        send_request(node, CHAT_PATH, format_chat([str(next(PROMPT_NUMBERS)).ljust(token_count, "x")]))

    def prepare_token_ids(count: int) -> Callable[[], None]:
        return partial(send_request, node, "/v1/completions", json.dumps({"prompt": [120] * count, "max_tokens": 1}))

    def prepare_stop_strings(count: int) -> Callable[[], None]:
        return prepare_chat(["x"], max_tokens=100, stop=[str(index).ljust(256, "x") for index in range(count)])

    def prepare_stream(count: int) -> Callable[[], None]:
        return prepare_chat(["x"], max_tokens=count, stream=True, logprobs=True, top_logprobs=20)

    print_scaling("Chat, uncached prompt tokens", 3200, lambda count: partial(send_new_prompt, count), 1)
    print_scaling("Chat, cached prompt tokens", 3200, lambda count: prepare_chat(["x" * count]))
    print_scaling("Chat, cached messages", 200, lambda count: prepare_chat(["x"] * count))
    print_scaling("Completion, cached token ids", 3200, prepare_token_ids)
    print_scaling("Stream with 20 `top_logprobs`, output tokens", 100, prepare_stream)
    print_scaling("100 output tokens, stop strings", 6, prepare_stop_strings)
    print_scaling("`chat`, cached bytes", 3200, lambda n: partial(run_command, *format_chat_command(node, n)))


def format_chat_command(node: Path, byte_count: int) -> list[str]:
    return ["chat", f"--data-dir={node}", "--max-tokens=1", "x" * byte_count]


def prepare_plan(machine_count: int) -> Callable[[], str]:
    path = ROOT / "fleet.toml"
    groups = (
        f"[[machine]]\nname = 'm{budget}'\ncount = {machine_count // 2}\nbudget = '{budget} GB'\ncores = 8\n"
        f"links = [{{ to = 'core', rate = '{rate} Gbit/s' }}]\n"
        for budget, rate in [(28, 1), (120, 10)]
    )
    path.write_text("switch = [{ name = 'core' }]\n" + "".join(groups))
    return partial(run_command, "plan", "--model=synthetic:studio", f"--fleet={path}")


def time_model_files() -> None:
    rows: dict[str, list[str]] = {"`model synth`": [], "First `up` to the first token": [], "Later `up`": []}
    for preset in ["tiny", "moe"]:
        path = ROOT / f"{preset}.gguf"

        def start_node(name: str = preset, model_path: Path = path) -> None:
            with run_node(name, "--new", f"--model={model_path}", "--context=512", "--memory=6GB") as node:
                send_request(node, CHAT_PATH, format_chat(["x"]))

        write_model = partial(run_command, "model", "synth", preset, f"--output={path}")
        actions: list[Callable[[], object]] = [write_model, start_node, start_node]
        for cells, action in zip(rows.values(), actions):
            cells.append(measure_median(action, 1))
    for name, cells in rows.items():
        print_row(f"{name}, MB of model", "422", *cells)


def time_fixed_inputs(node: Path) -> None:
    print("\n| Request or command | Time |\n| --- | --- |")
    for path in ["/health", "/v1/models", "/cluster/status", "/cluster/plans", "/cluster/activity", "/metrics", "/"]:
        print_row(f"`GET {path}`", measure_median(partial(send_request, node, path)))
    for command in ["status", "invite", "dashboard"]:
        print_row(f"`{command}`", measure_median(partial(run_command, command, f"--data-dir={node}")))
    refusals = [
        ("a prompt of 2 MB", format_chat(["x" * 2_000_000]), 400),
        ("20,000 messages, beyond the context", format_chat(["x"] * 20_000), 400),
        ("20,001 messages", format_chat(["x"] * 20_001), 400),
        ("100,000 levels of nesting", "[" * 100_000, 400),
        ("a body of 2.2 MB", format_chat(["x" * 2_200_000]), 413),
    ]
    for name, body, status in refusals:
        print_row(f"Refusal of {name}", measure_median(partial(send_request, node, CHAT_PATH, body, status)))


if __name__ == "__main__":
    print("| Interface, input | Size | Time | At 10 times the size |\n| --- | --- | --- | --- |")
    print_scaling("`plan`, machines", 100, prepare_plan)
    time_model_files()
    with run_node("micro", "--new", "--model=synthetic:micro", "--sessions=2", "--memory=2GB") as micro_node:
        time_requests(micro_node)
        time_fixed_inputs(micro_node)
