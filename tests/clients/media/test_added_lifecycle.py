"""Added models beside commands and short outages. The control simulator has the variants."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import LocalCluster, wait_until
from test_added_models import DEFAULT_MODEL, create_chat
from test_embeddings import NAME, SENTENCE, download_model

ADDED_SOURCE = "synthetic:micro,layers=95"
ANSWER_TOKENS = 700
QUEUED_STREAM_COUNT = 8


@pytest.fixture
def nodes(tmp_path):
    """The first node holds only the default model, and the second has the added one."""
    with LocalCluster(tmp_path) as cluster:
        [node] = cluster.start_nodes(["50MB"], "--model", *DEFAULT_MODEL, "--sessions", 1)
        host = cluster.start_node("host", "--memory", "120MB", "--join", node.run_command("invite"))
        wait_until(lambda: host.fetch_json("/health"))
        node.run_command("model", "add", ADDED_SOURCE, "--name", "small", "--context", "2048")
        assert node.wait_for_added_model("serving")["nodes"] == ["host"]
        yield node, host


def limit_host_memory(node, host):
    """The default model then fits the host only without the added one."""
    members = node.fetch_json("/cluster/status")["members"]
    host.run_command("memory", str(sum(member["assigned_bytes"] for member in members) * 9 // 10))


def assert_stream_completes(node, run_event):
    expected_text = create_chat(node, "small", max_tokens=ANSWER_TOKENS).choices[0].message.content
    stream = create_chat(node, "small", max_tokens=ANSWER_TOKENS, stream=True)
    chunks = [next(stream) for _ in range(5)]
    run_event()
    assert "".join(chunk.choices[0].delta.content or "" for chunk in [*chunks, *stream]) == expected_text


@pytest.mark.parametrize("command", ["model remove small", "model add synthetic:micro,layers=2 --name small", "drain"])
def test_command_that_ends_the_chain_lets_its_stream_finish(nodes, command):
    node, host = nodes
    if command == "drain":
        limit_host_memory(node, host)
    assert_stream_completes(node, lambda: node.run_command(*command.split()))


def test_handover_that_takes_the_models_memory_lets_its_queued_streams_finish(nodes):
    def read_finish_reason(stream):
        return [*stream][-1].choices[0].finish_reason

    node, host = nodes
    limit_host_memory(node, host)
    with ThreadPoolExecutor(QUEUED_STREAM_COUNT) as executor:
        # Each call returns once its request is in the chain's queue or has started.
        options = {"max_tokens": ANSWER_TOKENS, "stream": True}
        streams = [create_chat(node, "small", seed=seed, **options) for seed in range(QUEUED_STREAM_COUNT)]
        finish_reasons = executor.map(read_finish_reason, streams)
        assert "Paused" in node.run_command("pause", "--handover")
        assert list(finish_reasons) == ["length"] * QUEUED_STREAM_COUNT
    node.wait_for_added_model("waiting")


def test_stream_outlasts_a_freeze_of_its_machine(nodes):
    def freeze_host():
        host.process.send_signal(signal.SIGSTOP)
        time.sleep(12)
        host.process.send_signal(signal.SIGCONT)

    node, host = nodes
    assert_stream_completes(node, freeze_host)


def test_handover_without_room_is_refused(nodes):
    node, host = nodes
    node.run_command("memory", str(node.fetch_json("/cluster/status")["chains"][0]["stages"][0]["cache_bytes"] + 10**7))
    wait_until(lambda: host.wait_for_added_model("serving")["needs_local_node"])
    node_model = node.wait_for_added_model("serving")
    assert not node_model["needs_local_node"] and node_model["memory_bytes"] > node_model["weight_bytes"]
    assert "free for small" in host.run_refused_command("pause", "--handover")
    assert create_chat(node, "small").model == "small"


def test_plan_history_lists_the_chain(nodes):
    node, _ = nodes
    answer = create_chat(node, "small")
    epoch = int(answer.system_fingerprint.removeprefix("epoch-"))
    plan = node.fetch_json(f"/cluster/plans/{epoch}")
    assert (plan["hash"], [chain["id"] for chain in plan["chains"]]) == (answer.plan_hash, [answer.chains[0]["id"]])
    plans = node.fetch_json("/cluster/plans")
    assert plan in plans and plans[-1]["epoch"] == node.fetch_json("/cluster/status")["epoch"]


def test_interrupt_finishes_the_embedding_request_of_another_node(tmp_path):
    with LocalCluster(tmp_path) as cluster, ThreadPoolExecutor() as executor:
        node, host = cluster.start_nodes(["50MB", "400MB"], "--model", "synthetic:micro", "--context", 128)
        node.run_command("model", "add", download_model(NAME))
        response = executor.submit(node.openai.embeddings.create, model=NAME, input=[SENTENCE * 40] * 200)
        wait_until(lambda: node.fetch_json("/cluster/requests")["requests"])
        host.process.send_signal(signal.SIGINT)
        assert len(response.result().data) == 200
        assert host.process.wait(60) == 0
