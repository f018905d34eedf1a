"""Times files and batches through OpenAI's SDK, and chats beside a batch. Its nodes run on loopback.

Usage: LAYERPOOL=BINARY python time_jobs.py sizes|chats
"""

import json
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import openai
from job_cluster import JobCluster
from local_cluster import LocalCluster
from test_batches import CHAT_PATH, build_body, create_batch, encode_line, encode_requests, read_results

CHAT_MODEL = ["--model", "synthetic:tiny", "--context", "2048"]
IDLE_SECONDS = 2


def time_call(name: str, function: Callable[[], object]) -> object:
    start_time = time.monotonic()
    result = function()
    print(f"{name}: {time.monotonic() - start_time:.3f} s", flush=True)
    return result


def wait_for_end(client: openai.OpenAI, batch_id: str) -> openai.types.Batch:
    while (batch := client.batches.retrieve(batch_id)).status == "in_progress":
        time.sleep(0.1)
    return batch


def time_sizes(directory: Path) -> None:
    with JobCluster(directory) as cluster:
        cluster.start_cluster(3)
        client = cluster.connect_client(cluster.list_followers()[0])
        client.files.list()
        for line_count, padding_bytes in [(10_000, 0), (100_000, 0), (100_000, 1800)]:
            content = encode_requests(line_count).replace("Question", "Question" + "a" * padding_bytes).encode()
            print(f"== {line_count} lines, {len(content) / 1e6:.1f} MB")
            file = time_call("upload", lambda data=content: client.files.create(file=("a", data), purpose="batch"))
            assert time_call("download", lambda id=file.id: client.files.content(id).content) == content
            options = {"input_file_id": file.id, "endpoint": CHAT_PATH, "completion_window": "24h"}
            batch = time_call("create", lambda options=options: client.batches.create(**options))
            time_call("cancel", lambda id=batch.id: client.batches.cancel(id))

        batch = time_call(
            "batch of 10,000", lambda: wait_for_end(client, create_batch(client, encode_requests(10_000)).id)
        )
        results = time_call("its output", lambda: read_results(client, batch.output_file_id))
        choices = {int(each["custom_id"]): each["response"]["body"]["choices"] for each in results}
        with ThreadPoolExecutor(48) as executor:

            def fetch_choices(index: int) -> object:
                return client.post("/chat/completions", body=build_body(index), cast_to=object)["choices"]

            expected = time_call("the same, 48 at a time", lambda: list(executor.map(fetch_choices, range(10_000))))
            assert len(results) == len(expected) and choices == dict(enumerate(expected))
            for file_count in (900, 8000):
                uploads = executor.map(
                    lambda _: client.files.create(file=("a", b"a"), purpose="batch"), range(file_count)
                )
                time_call(f"{file_count} more files", lambda uploads=uploads: list(uploads))
                print(len(time_call("list", lambda: client.files.list().data)), "files")


def generate_text(generator: random.Random, length: int) -> str:
    return "".join(generator.choices("abcdefghijklmnopqrstuvwxyz ", k=length))


def run_chat(client: openai.OpenAI, seed: int, salt: str) -> list[tuple[float, float, str]]:
    """Returns each turn's seconds until the first token and until the end, and its text. The chain idles before a turn."""
    generator, messages, turns = random.Random(seed), [], []
    for _ in range(4):
        time.sleep(IDLE_SECONDS)
        messages.append({"role": "user", "content": generate_text(generator, 100)})
        start_time, first_seconds, text = time.monotonic(), None, ""
        options = {"seed": seed, "max_tokens": 100, "extra_body": {"ignore_eos": True, "cache_salt": salt}}
        for chunk in client.chat.completions.create(model="any", messages=messages, stream=True, **options):
            text += "".join(choice.delta.content or "" for choice in chunk.choices)
            first_seconds = first_seconds or (time.monotonic() - start_time if text else None)
        turns.append((first_seconds, time.monotonic() - start_time, text))
        messages.append({"role": "assistant", "content": text})
    return turns


def time_chats(directory: Path) -> None:
    generator = random.Random(1)
    prompts = (
        [{"role": "user", "content": generate_text(generator, generator.randint(50, 600))}] for _ in range(10_000)
    )
    lines = "".join(
        encode_line(str(index), build_body(index, 32) | {"messages": each}) for index, each in enumerate(prompts)
    )
    with LocalCluster(directory) as cluster:
        placement = cluster.write_placement({f"node-{index}": 32 for index in range(3)})
        client = cluster.start_nodes(["600MB"] * 3, *CHAT_MODEL, placement)[1].openai
        for seed in range(3):
            texts = []
            for name in ("alone", "beside a batch"):
                batch = None if name == "alone" else create_batch(client, lines)
                first_seconds, total_seconds, text = zip(*run_chat(client, seed, name), strict=True)
                texts.append(text)
                result_count = client.batches.cancel(batch.id).request_counts.completed if batch else 0
                first_median, total = statistics.median(first_seconds), sum(total_seconds)
                row = {"first token": round(first_median, 3), "total": round(total, 2), "results": result_count}
                print(name, json.dumps(row), flush=True)
            assert texts[0] == texts[1]


with tempfile.TemporaryDirectory() as name:
    {"sizes": time_sizes, "chats": time_chats}[sys.argv[1]](Path(name))
