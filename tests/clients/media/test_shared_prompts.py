"""Shared prompts on real nodes, through the SDKs."""

import concurrent.futures
import json
import random
import signal
from collections.abc import Iterator
from pathlib import Path

import anthropic
import openai
import pytest
from local_cluster import LocalCluster, Server, is_every_loss_covered, wait_until

MODEL = ["--model", "synthetic:micro,layers=4", "--context", "4096"]
# A page, and the tokens that may merge with the text after the prompt.
MAX_UNSHARED_TOKENS = 64 + 9


def generate_text(byte_count: int, seed: int) -> str:
    """The synthetic tokenizer has one token for each byte."""
    return "".join(random.Random(seed).choices("abcdefg \n", k=byte_count - 2)).join("..")


GUIDE = generate_text(2000, 0)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    with LocalCluster(tmp_path) as cluster:
        yield cluster


def add_prompt(node: Server, text: str = GUIDE) -> str:
    path = node.directory.parent / "guide.txt"
    path.write_text(text)
    return node.run_command("prompt", "add", "guide", path)


def list_models(node: Server) -> list[dict]:
    [prompt] = json.loads(node.run_command("prompt", "list", "--json"))
    return prompt["models"]


def wait_until_computed(node: Server, chain_counts: tuple[int, ...] = (1,)) -> None:
    wait_until(lambda: tuple(model["computed_chain_count"] for model in list_models(node)) == chain_counts)


def create_keys(node: Server, count: int) -> list[str]:
    return node.run_command("keys", "create", *(f"user-{random.random()}" for _ in range(count))).split()


def request_chat(
    server: Server, key: str, system: str = GUIDE, question: str = "Hi", model: str = "any"
) -> tuple[str, int]:
    """Returns the answer and the cached tokens."""
    messages = [{"role": "system", "content": system}, {"role": "user", "content": question}]
    client = server.openai.with_options(api_key=key)
    reply = client.chat.completions.create(model=model, messages=messages, seed=1, max_tokens=8)
    return reply.choices[0].message.content, reply.usage.prompt_tokens_details.cached_tokens


def check_new_key(node: Server, reference: Server | None = None, model: str = "any") -> None:
    answer, cached_count = request_chat(node, create_keys(node, 1)[0], model=model)
    assert cached_count >= len(GUIDE) - MAX_UNSHARED_TOKENS
    assert reference is None or answer == request_chat(reference, "unused")[0]


# The second model has recurrent state.
@pytest.mark.parametrize("source", ["synthetic:micro,layers=4", "synthetic:recurrent,layers=4"])
def test_each_protocol_and_key_reuses_the_prompt_and_nothing_after_it(cluster: LocalCluster, source: str) -> None:
    model = ["--model", source, "--context", "4096"]
    placement = cluster.write_placement({"node-0": 2, "node-1": 2})
    first, second = cluster.start_nodes(["2GB"] * 2, *model, "--sessions", "2", placement)
    reference = cluster.start_reference(*model)
    keys, secret = create_keys(first, 5), generate_text(300, 1)
    expected_answer, _ = request_chat(reference, "unused", GUIDE + secret)
    assert request_chat(first, keys[0], GUIDE + secret) == (expected_answer, 0)

    assert "Added" in add_prompt(second)
    wait_until_computed(second)
    answer, public_count = request_chat(second, keys[1], GUIDE + secret)
    assert answer == expected_answer and len(GUIDE) - MAX_UNSHARED_TOKENS <= public_count <= len(GUIDE) + 20
    assert request_chat(first, keys[1], GUIDE + secret)[1] >= public_count + 200
    assert request_chat(first, keys[2], GUIDE + secret) == (expected_answer, public_count)

    client = openai.OpenAI(base_url=f"{first.url}/v1", api_key=keys[3])
    text = client.get("../cluster/prompts/guide", cast_to=object)["text"]
    response = client.responses.create(model="any", instructions=text + secret, input="Hi", max_output_tokens=16)
    assert response.usage.input_tokens_details.cached_tokens == public_count
    messages = anthropic.Anthropic(base_url=first.url, api_key=keys[4]).messages
    reply = messages.create(
        model="any", system=text + secret, messages=[{"role": "user", "content": "Hi"}], max_tokens=8
    )
    assert reply.usage.cache_read_input_tokens == public_count

    second.run_command("prompt", "remove", "GUIDE")
    assert request_chat(second, create_keys(second, 1)[0], GUIDE + secret) == (expected_answer, 0)
    assert "no shared prompt is named" in second.run_refused_command("prompt", "remove", "guide")


def test_simultaneous_first_requests_compute_the_prompt_once(cluster: LocalCluster) -> None:
    [node] = cluster.start_nodes(["1GB"], *MODEL)
    keys = create_keys(node, 24)
    add_prompt(node)
    with concurrent.futures.ThreadPoolExecutor(len(keys)) as executor:
        results = list(executor.map(lambda key: request_chat(node, key), keys))
    assert len({answer for answer, _ in results}) == 1
    assert sum(len(GUIDE) - cached_count for _, cached_count in results) <= len(GUIDE) + 24 * MAX_UNSHARED_TOKENS


def test_prompt_outlasts_a_restart_a_cache_clear_and_changes_of_models(cluster: LocalCluster) -> None:
    [node] = cluster.start_nodes(["1GB"], *MODEL)
    add_prompt(node)
    wait_until_computed(node)
    node.kill_process()
    node = cluster.start_node("node-0")
    wait_until_computed(node)
    check_new_key(node, cluster.start_reference(*MODEL))

    node.run_command("cache", "clear")
    wait_until_computed(node)
    check_new_key(node)

    node.run_command("model", "set", "synthetic:micro,layers=3")
    wait_until_computed(node)
    check_new_key(node, cluster.start_reference("--model", "synthetic:micro,layers=3", "--context", "4096"))

    node.run_command("model", "add", "synthetic:micro,layers=2", "--name", "second", "--context", "4096")
    node.run_command("model", "add", "synthetic:micro,layers=1", "--name", "short", "--context", "1024")
    wait_until_computed(node, (1, 1, 0))
    check_new_key(node, model="second")
    assert "not computed: it exceeds the context of 1024 tokens" in node.run_command("prompt", "list")


def test_replicas_and_the_chain_after_a_loss_have_the_prompt(cluster: LocalCluster) -> None:
    nodes = cluster.start_nodes(["1GB"] * 3, *MODEL, "--sessions", "18")
    nodes[0].wait_for_voters(3)
    chain_count = wait_until(lambda: (count := len(nodes[0].fetch_json("/cluster/status")["chains"])) > 1 and count)
    add_prompt(nodes[0])
    wait_until(
        lambda: (model := list_models(nodes[1])[0])["computed_chain_count"] == model["chain_count"] >= chain_count
    )
    with concurrent.futures.ThreadPoolExecutor(12) as executor:
        results = list(executor.map(lambda key: request_chat(nodes[2], key), create_keys(nodes[0], 12)))
    assert min(cached_count for _, cached_count in results) >= len(GUIDE) - MAX_UNSHARED_TOKENS

    nodes[0].kill_process()
    wait_until(lambda: (model := list_models(nodes[1])[0])["computed_chain_count"] == model["chain_count"] > 0)
    check_new_key(nodes[1], cluster.start_reference(*MODEL))


def test_spare_machine_computes_the_prompt_after_a_takeover(cluster: LocalCluster) -> None:
    nodes = cluster.start_nodes(["1GB"] * 3, *MODEL, "--sessions", "1")
    nodes[0].wait_for_voters(3)
    add_prompt(nodes[0])
    wait_until_computed(nodes[0])
    wait_until(lambda: is_every_loss_covered(nodes[0].fetch_json("/cluster/status")["coverage"]))
    [chain] = nodes[0].fetch_json("/cluster/status")["chains"]
    cluster.nodes.pop(chain["stages"][0]["node"]).kill_process()
    survivor = next(iter(cluster.nodes.values()))
    wait_until_computed(survivor)
    check_new_key(survivor, cluster.start_reference(*MODEL))


def test_node_exits_without_waiting_for_a_prompt(cluster: LocalCluster) -> None:
    [node] = cluster.start_nodes(["3GB"], "--model", "synthetic:moe,layers=18", "--context", "32768", "--sessions", "1")
    add_prompt(node, generate_text(32_000, 0))
    wait_until(lambda: list_models(node)[0]["computed_percent"] > 0)
    assert request_chat(node, "unused", "Be brief.")[0] is not None
    assert "continues in idle time" in node.run_command("prompt", "list")
    node.process.send_signal(signal.SIGINT)
    assert node.process.wait(20) == 0


@pytest.mark.parametrize(
    ("content", "expected_reason"),
    [
        (b"a" * 5000, "has a context of 4096"),
        (b"a" * (2**20 + 1), "limit of 1048576 bytes"),
        (GUIDE.encode("utf-16"), "not plain text in UTF-8"),
        (b"\xef\xbb\xbf\r\n", "the text is empty"),
    ],
    ids=["context", "size", "encoding", "empty"],
)
def test_unusable_file_is_refused(cluster: LocalCluster, content: bytes, expected_reason: str) -> None:
    [node] = cluster.start_nodes(["1GB"], *MODEL)
    (cluster.directory / "guide.txt").write_bytes(content)
    assert expected_reason in node.run_refused_command("prompt", "add", "guide", cluster.directory / "guide.txt")
    assert node.run_command("prompt", "list", "--json").strip() == "[]"
