#!/usr/bin/env python3
"""Times commands and endpoints on a usual input and on one ten times as large, and prints Markdown tables.

Usage: scripts/time_interfaces.py LAYERPOOL. Its nodes run on loopback with discovery off. Needs 10 GB of memory,
and 14 GB in the temporary directory.
"""

import http.client
import itertools
import json
import os
import shutil
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

BINARY = sys.argv[1]
DIRECTORY = tempfile.TemporaryDirectory()
ROOT = Path(DIRECTORY.name)
SERVER_OPTIONS = ["--api-listen=127.0.0.1:0", f"--threads={min(4, len(os.sched_getaffinity(0)))}"]
LOOPBACK_OPTIONS = ["--no-discovery", "--listen=127.0.0.1:0", *SERVER_OPTIONS]
os.environ["LAYERPOOL_CACHE_DIR"] = str(ROOT / "cache")
TIMEOUT_SECONDS = 600
STUDIO_PATH = Path(__file__).parent.parent / "fleets/studio.toml"
CHAT_PATH = "/v1/chat/completions"
# Each prompt that must miss the prefix cache starts with the next of these.
PROMPT_NUMBERS = itertools.count()


def run_command(*arguments: object, expected_status: int = 0) -> str:
    command = [BINARY, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, check=False, text=True, timeout=TIMEOUT_SECONDS)
    if result.returncode != expected_status:
        raise RuntimeError(f"{arguments[0]}: status {result.returncode}, expected {expected_status}: {result.stderr}")
    return result.stdout


def run_on_node(node: Path, *arguments: object, expected_status: int = 0) -> str:
    return run_command(*arguments, f"--data-dir={node}", expected_status=expected_status)


def send_request(node: Path, path: str, body: str | None = None, expected_status: int = 200) -> bytes:
    connection = http.client.HTTPConnection((node / "api-address").read_text().strip(), timeout=TIMEOUT_SECONDS)
    headers = {
        "Content-Type": "application/json",
        "Authorization": f"Bearer {(node / 'admin-key').read_text().strip()}",
    }
    connection.request("POST" if body else "GET", path, body, headers)
    response = connection.getresponse()
    text = response.read()
    if response.status != expected_status:
        raise ConnectionError(f"{path}: status {response.status}, expected {expected_status}: {text[:200]!r}")
    return text


def wait_until_serving(node: Path) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            send_request(node, "/health")
            return
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.02)


@contextmanager
def run_node(name: str, *arguments: str) -> Iterator[Path]:
    """Yields the node's data directory once its cluster serves."""
    node = ROOT / name
    (node / "api-address").unlink(missing_ok=True)
    command = [BINARY, "up", f"--data-dir={node}", f"--name={name}", *LOOPBACK_OPTIONS, *arguments]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until_serving(node)
            yield node
        finally:
            process.terminate()


def measure_median(action: Callable[[], object], run_count: int = 5) -> str:
    seconds = []
    for _ in range(run_count):
        start = time.perf_counter()
        action()
        seconds.append(time.perf_counter() - start)
    return format_seconds(statistics.median(seconds))


def format_seconds(seconds: float) -> str:
    return f"{seconds:.1f} s" if seconds >= 1 else f"{seconds * 1000:.{int(seconds < 0.01)}f} ms"


def print_row(*cells: str) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def print_scaling(name: str, size: int, prepare: Callable[[int], Callable[[], object]], run_count: int = 5) -> None:
    print_row(name, f"{size:,}", *(measure_median(prepare(count), run_count) for count in (size, 10 * size)))


def format_chat(texts: list[str], **fields: object) -> str:
    roles = ["user", "assistant"]
    messages = [{"role": roles[index % 2], "content": text} for index, text in enumerate(texts)]
    return json.dumps({"messages": messages, "max_tokens": 1, **fields})


def time_requests(node: Path) -> None:
    def prepare_chat(texts: list[str], **fields: object) -> Callable[[], object]:
        send_chat = partial(send_request, node, CHAT_PATH, format_chat(texts, **fields))
        send_chat()
        return send_chat

    def send_new_prompt(token_count: int) -> None:
        send_request(node, CHAT_PATH, format_chat([str(next(PROMPT_NUMBERS)).ljust(token_count, "x")]))

    def prepare_token_ids(count: int) -> Callable[[], object]:
        return partial(send_request, node, "/v1/completions", json.dumps({"prompt": [120] * count, "max_tokens": 1}))

    def prepare_stop_strings(count: int) -> Callable[[], object]:
        return prepare_chat(["x"], max_tokens=100, stop=[str(index).ljust(256, "x") for index in range(count)])

    def prepare_stream(count: int) -> Callable[[], object]:
        return prepare_chat(["x"], max_tokens=count, stream=True, logprobs=True, top_logprobs=20)

    def prepare_concurrent_chats(count: int) -> Callable[[], object]:
        send_chat = prepare_chat(["x"])

        def send_chats() -> None:
            with ThreadPoolExecutor(count) as executor:
                list(executor.map(lambda _: send_chat(), range(count)))

        return send_chats

    def prepare_command(byte_count: int) -> Callable[[], str]:
        return partial(run_on_node, node, "chat", "--max-tokens=1", "x" * byte_count)

    print_scaling("Chat; uncached prompt tokens", 3200, lambda count: partial(send_new_prompt, count), 1)
    print_scaling("Chat; cached prompt tokens", 3200, lambda count: prepare_chat(["x" * count]))
    print_scaling("Chat; cached messages", 200, lambda count: prepare_chat(["x"] * count))
    print_scaling("Completion; cached token ids", 3200, prepare_token_ids)
    print_scaling("Stream with 20 `top_logprobs`; output tokens", 100, prepare_stream)
    print_scaling("100 output tokens; stop strings", 6, prepare_stop_strings)
    print_scaling("`chat`; cached bytes", 3200, prepare_command)
    print_scaling("Chats of one token; number at once", 12, prepare_concurrent_chats)


def time_protocols(node: Path) -> None:
    def prepare_post(path: str, **fields: object) -> Callable[[], object]:
        send_body = partial(send_request, node, path, json.dumps(fields))
        send_body()
        return send_body

    def list_messages(count: int) -> object:
        return json.loads(format_chat(["x"] * (count + 1)))["messages"]

    def prepare_schema(count: int) -> Callable[[], object]:
        schema = {"type": "object", "properties": {str(index): {"type": "null"} for index in range(count)}}
        response_format = {"type": "json_schema", "schema": schema}
        return prepare_post(CHAT_PATH, messages=list_messages(0), max_tokens=1, response_format=response_format)

    def prepare_tools(count: int) -> Callable[[], object]:
        tools = [{"type": "function", "function": {"name": f"f{index}"}} for index in range(count)]
        return prepare_post(CHAT_PATH, messages=list_messages(0), max_tokens=1, tools=tools, tool_choice="required")

    print_scaling(
        "`/v1/responses`; cached messages",
        200,
        lambda count: prepare_post("/v1/responses", input=list_messages(count), max_output_tokens=1),
    )
    print_scaling(
        "`/v1/messages`; cached messages",
        200,
        lambda count: prepare_post("/v1/messages", messages=list_messages(count), max_tokens=1),
    )
    print_scaling(
        "`/v1/messages/count_tokens`; messages",
        200,
        lambda count: prepare_post("/v1/messages/count_tokens", messages=list_messages(count)),
    )
    print_scaling("First token under a cached schema; optional properties", 50, prepare_schema)
    print_scaling("First token of a forced call; cached tools", 20, prepare_tools)
    print_scaling(
        "`/chat/markdown`; list items",
        200,
        lambda count: prepare_post("/chat/markdown", text="- a **b** `c`\n" * count),
    )


def time_open_requests(node: Path, request_count: int) -> list[str]:
    def list_ids() -> list[str]:
        return [request["id"] for request in json.loads(send_request(node, "/cluster/requests"))["requests"]]

    with ThreadPoolExecutor(request_count) as executor:
        for _ in range(request_count):
            executor.submit(send_request, node, CHAT_PATH, format_chat(["x"], max_tokens=30_000), 410)
        wait_for_status(node, lambda status: status["requests"]["waiting_count"] >= request_count - 2)
        times = [measure_median(list_ids), measure_median(partial(run_on_node, node, "status"))]
        ids = iter(list_ids())
        times.append(measure_median(lambda: run_on_node(node, "cancel", next(ids))))
        while remaining_ids := list_ids():
            run_on_node(node, "cancel", remaining_ids[0])
    return times


def time_cache(node: Path, page_count: int) -> list[str]:
    run_on_node(node, "cache", "clear")
    for _ in range(page_count // 10):
        body = format_chat([str(next(PROMPT_NUMBERS)).ljust(600, "x")])
        send_request(node, CHAT_PATH, body)
    times = [measure_median(partial(run_on_node, node, "cache"))]
    start = time.perf_counter()
    run_on_node(node, "cache", "clear")
    assert json.loads(send_request(node, CHAT_PATH, body))["usage"]["prompt_tokens_details"]["cached_tokens"] == 0
    return [*times, format_seconds(time.perf_counter() - start)]


def time_answer_check(node: Path, answer_count: int) -> list[str]:
    path = ROOT / "answers.jsonl"
    with path.open("w") as file:
        for seed in range(answer_count):
            body = format_chat([str(seed).ljust(200, "x")], max_tokens=50, seed=seed)
            text = json.loads(send_request(node, CHAT_PATH, body))["choices"][0]["message"]["content"]
            print(json.dumps({"request": json.loads(body), "text": text, "finish_reason": "length"}), file=file)
    return [measure_median(partial(run_command, "reference", "--model=synthetic:micro", f"--check={path}"), 1)]


def print_scaling_rows(names: list[str], unit: str, size: int, measure_times: Callable[[int], list[str]]) -> None:
    for name, *times in zip(names, measure_times(size), measure_times(10 * size)):
        print_row(f"{name}; {unit}", f"{size:,}", *times)


def time_node_state(node: Path) -> None:
    print_scaling_rows(
        ["`/cluster/requests`", "`status`", "`cancel`"], "open requests", 12, partial(time_open_requests, node)
    )
    print_scaling_rows(["`cache`", "`cache clear`, and a request that misses"], "pages", 500, partial(time_cache, node))
    print_scaling_rows(["`keys create`", "`keys list`", "`keys revoke`"], "keys", 40, partial(time_keys, node))
    print_scaling_rows(["`reference --check`"], "answers", 36, partial(time_answer_check, node))


def prepare_plan(machine_count: int, expected_status: int = 0) -> Callable[[], str]:
    path = ROOT / "fleet.toml"
    groups = (
        f"[[machine]]\nname = 'm{budget}'\ncount = {machine_count // 2}\nbudget = '{budget} GB'\ncores = 8\n"
        f"links = [{{ to = 'core', rate = '{rate} Gbit/s' }}]\n"
        for budget, rate in [(28, 1), (120, 10)]
    )
    path.write_text("switch = [{ name = 'core' }]\n" + "".join(groups))
    return partial(run_command, "plan", "--model=synthetic:studio", f"--fleet={path}", expected_status=expected_status)


def time_model_commands(preset: str) -> Iterator[tuple[str, str]]:
    """Takes one model through the commands whose time depends on its size."""
    path, clock = ROOT / f"{preset}.gguf", [time.perf_counter()]

    def end_step(name: str) -> tuple[str, str]:
        clock.append(time.perf_counter())
        return name, format_seconds(clock[-1] - clock[-2])

    run_command("model", "synth", preset, f"--output={path}")
    yield end_step("`model synth`")
    model_options = [f"--model={path}", "--context=512"]
    with subprocess.Popen([BINARY, "reference", *model_options, *SERVER_OPTIONS], stdout=subprocess.PIPE) as process:
        assert process.stdout is not None and b"serving" in process.stdout.readline()
        yield end_step("`reference`, until it serves")
        process.terminate()
    for name in ["First `up`", "Later `up`"]:
        end_step("exit")
        with run_node("source", "--new", *model_options, "--memory=6GB") as source:
            send_request(source, CHAT_PATH, format_chat(["x"]))
            yield end_step(f"{name}, to the first token")
    with run_node("source") as source:
        end_step("restart")
        run_on_node(source, "pause")
        yield end_step("`pause`")
        run_on_node(source, "resume")
        wait_until_serving(source)
        yield end_step("`resume`, until it serves")
        run_on_node(source, "model", "set", "--sessions=2")
        yield end_step("`model set --sessions`")
        run_on_node(source, "model", "set", "synthetic:micro")
        end_step("change to another model")
        run_on_node(source, "model", "set", path)
        yield end_step("`model set SOURCE`")
        join_code = run_on_node(source, "invite").strip()
        with run_node("member", f"--join={join_code}", "--memory=6GB") as member:
            yield end_step("`up --join`, until it answers")
            run_on_node(source, "drain")
            yield end_step("`drain` to that node")
            run_on_node(source, "resume")
            run_on_node(member, "pause", "--handover")
            yield end_step("`pause --handover`, back to the first node")
            run_on_node(member, "resume")
            run_on_node(source, "drain")
            end_step("second drain")
            run_on_node(source, "leave")
            yield end_step("`leave`")
    end_step("exit")
    with run_node("member"):
        send_request(member, CHAT_PATH, format_chat(["x"]))
        yield end_step("`up` with a full shard cache, to the first token")
    for directory in [source, member]:
        shutil.rmtree(directory)
    path.unlink()


def time_model_files() -> None:
    for (name, small_time), (_, large_time) in zip(*(list(time_model_commands(preset)) for preset in ["tiny", "moe"])):
        print_row(f"{name}; MB of model", "422", small_time, large_time)


def time_vocabulary(token_count: int) -> list[str]:
    path = ROOT / f"vocabulary-{token_count}.gguf"
    run_command("model", "synth", "micro", f"--vocabulary={token_count}", f"--output={path}")
    times = [measure_median(partial(run_command, "plan", f"--model={path}", f"--fleet={STUDIO_PATH}"))]
    start = time.perf_counter()
    with run_node(path.stem, "--new", f"--model={path}", "--context=512", "--memory=1GB") as node:
        times.append(format_seconds(time.perf_counter() - start))
        biases = {str(index): 1 for index in range(1024)}
        for fields in [{}, {"top_p": 0.9, "logprobs": True, "top_logprobs": 20, "logit_bias": biases}]:
            body = format_chat(["x"], max_tokens=100, ignore_eos=True, **fields)
            times.append(measure_median(partial(send_request, node, CHAT_PATH, body)))
    return times


def time_vocabularies() -> None:
    names = [
        "`plan`",
        "First `up`, until it serves",
        "100 output tokens",
        "The same with `top_p`, `top_logprobs` and 1,024 biases",
    ]
    print_scaling_rows(names, "vocabulary entries", 15_000, time_vocabulary)


def wait_for_status(node: Path, is_expected: Callable[[dict[str, Any]], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_expected(status := json.loads(run_on_node(node, "status", "--json"))):
        if time.monotonic() > deadline:
            raise TimeoutError(f"after {TIMEOUT_SECONDS} s, {node.name} reports: {status['explanation']}")
        time.sleep(0.1)


def time_recovery() -> str:
    """Two of three voters stop, and the third forms a new voter set."""
    with run_node("voter-0", "--new", "--model=synthetic:micro", "--context=512", "--memory=1GB") as node:
        options = [f"--join={run_on_node(node, 'invite').strip()}", "--memory=0"]
        with run_node("voter-1", *options), run_node("voter-2", *options):
            wait_for_status(node, lambda status: len(status["voters"]) == 3)
        wait_for_status(node, lambda status: "layerpool recover" in status["explanation"])
        return measure_median(partial(run_on_node, node, "recover"), 1)


def time_fixed_inputs(node: Path) -> None:
    print("\n| Request or command | Time |\n| --- | --- |")
    paths = ["/health", "/v1/models", "/v1/models/synthetic-micro", "/metrics", "/", "/chat"]
    paths += ["/cluster/requests", "/cluster/sharing", "/admin/keys"]
    for path in [*paths, "/cluster/status", "/cluster/plans", "/cluster/activity"]:
        print_row(f"`GET {path}`", measure_median(partial(send_request, node, path)))
    print_row("`GET /admin/access`", measure_median(partial(send_request, node, "/admin/access", None, 204)))
    commands = [
        "status",
        "status --json",
        "invite",
        "dashboard",
        "memory 2GB",
        "plan --model=synthetic:micro --sessions=2",
    ]
    for command in [*commands, "share --listen=127.0.0.1:0", "share --stop", "doctor"]:
        print_row(f"`{command}`", measure_median(partial(run_on_node, node, *command.split())))
    with run_node("removed", f"--join={run_on_node(node, 'invite').strip()}", "--memory=0"):
        print_row("`remove`", measure_median(partial(run_on_node, node, "remove", "removed"), 1))
    print_row("`recover`", time_recovery())
    print_row("`demo`", measure_median(partial(run_command, "demo"), 1))


def time_keys(node: Path, key_count: int) -> list[str]:
    names = [f"person-{key_count}-{index}" for index in range(key_count)]
    created_names, revoked_names = iter(names), iter(names)
    return [
        measure_median(lambda: run_on_node(node, "keys", "create", next(created_names)), key_count),
        measure_median(partial(run_on_node, node, "keys", "list")),
        measure_median(lambda: run_on_node(node, "keys", "revoke", next(revoked_names))),
    ]


def time_refusals(node: Path) -> None:
    print("\n| Refused input | Time |\n| --- | --- |")
    requests = [
        ("A prompt of 2 MB", format_chat(["x" * 2_000_000]), 400),
        ("20,000 messages, beyond the context", format_chat(["x"] * 20_000), 400),
        ("20,001 messages", format_chat(["x"] * 20_001), 400),
        ("513 tools", format_chat(["x"], tools=[{"function": {"name": "f"}}] * 513), 400),
        ("65 stop strings", format_chat(["x"], stop=["x"] * 65), 400),
        ("1,025 biases", format_chat(["x"], logit_bias={str(index): 1 for index in range(1025)}), 400),
        ("100,000 levels of nesting", "[" * 100_000, 400),
        ("A body of 2.2 MB", format_chat(["x" * 2_200_000]), 413),
    ]
    for name, body, status in requests:
        print_row(name, measure_median(partial(send_request, node, CHAT_PATH, body, status)))
    header_path = ROOT / "large-header.gguf"
    header_path.write_bytes(b"GGUF" + struct.pack("<IQQQ", 3, 0, 1, 129 << 20))
    commands = [
        "model set --sessions=100001",
        "model set --context=32769",
        "model set --sessions=1000",
        "plan --model=synthetic:micro --fleet=/dev/zero",
        f"plan --model={header_path}",
        "recover",
        "approve 12-345-678",
    ]
    for command in commands:
        refuse_command = partial(run_on_node, node, *command.split(), expected_status=1)
        print_row(f"`{command.replace(f'{ROOT}/', '')}`", measure_median(refuse_command, 3))
    print_row("`plan` for 100,002 machines", measure_median(prepare_plan(100_002, expected_status=1)))


if __name__ == "__main__":
    print("| Interface; input | Size | Time | At 10 times the size |\n| --- | --- | --- | --- |")
    print_scaling("`plan`; machines", 100, prepare_plan)
    print_scaling("`plan`; machines", 10_000, prepare_plan, 1)
    time_model_files()
    time_vocabularies()
    with run_node("micro", "--new", "--model=synthetic:micro", "--sessions=2", "--memory=2GB") as micro_node:
        time_requests(micro_node)
        time_protocols(micro_node)
        time_node_state(micro_node)
        time_fixed_inputs(micro_node)
        time_refusals(micro_node)
