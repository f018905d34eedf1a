"""A request gets the model that its name had after the last confirmed command, or an error."""

import contextlib
import json
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest
from local_cluster import LAYERPOOL, LocalCluster, block_file_opens, wait_until

DEFAULT_MODEL = ["--model", "synthetic:micro", "--context", 256, "--sessions", 1]
FIRST_SOURCE, SECOND_SOURCE = "synthetic:micro,layers=2", "synthetic:micro,layers=3"
# A stream of this model outlasts a command.
SLOW_SOURCE = "synthetic:sparse,layers=24"


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        yield cluster


def create_completion(node, model, **options):
    options = {"max_tokens": 16, "seed": 1, "logprobs": 1, "extra_body": {"ignore_eos": True}} | options
    return node.openai.completions.create(model=model, prompt="hello", **options)


def list_added_names(node):
    return [model["name"] for model in node.fetch_json("/cluster/status")["added_models"]]


def list_stage_names(node):
    return [stage["node"] for chain in node.fetch_json("/cluster/status")["chains"] for stage in chain["stages"]]


def wait_for_queued_request(node):
    wait_until(lambda: any(each["queue_position"] for each in node.fetch_json("/cluster/requests")["requests"]))


@pytest.mark.parametrize("body_start", ['{"model": "any", "model": "small"', '{"\\ud83d": null, "model": "small"'])
def test_name_is_read_as_the_protocol_reads_it(cluster, body_start):
    [node] = cluster.start_nodes(["100MB"], *DEFAULT_MODEL)
    node.run_command("model", "add", FIRST_SOURCE, "--name", "small")
    request = urllib.request.Request(f"{node.url}/v1/completions", f'{body_start}, "prompt": "hello"}}'.encode())
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        assert json.load(response)["model"] == "small"


def test_node_that_missed_a_replacement_never_answers_with_the_former_weights(cluster):
    node, stale_node = cluster.start_nodes(["100MB", "1MB"], *DEFAULT_MODEL)
    node.run_command("model", "add", FIRST_SOURCE, "--name", "chat")
    stale_node.wait_for_added_model("serving")
    former_choices = create_completion(stale_node, "chat").choices
    with ThreadPoolExecutor() as executor:
        with stale_node.freeze_process():
            node.run_command("model", "add", SECOND_SOURCE, "--name", "chat")
            node.run_command("model", "add", FIRST_SOURCE, "--name", "former")
            expected = create_completion(node, "chat").choices
            answers = [executor.submit(create_completion, stale_node, "chat") for _ in range(4)]
            time.sleep(1)
        assert [answer.result().choices for answer in answers] == [expected] * 4
    assert expected != former_choices


@contextlib.contextmanager
def replace_frozen_stage(cluster):
    """Yields the frozen node of the default model's former chain, and the node of its current one."""
    stage, node, _ = cluster.start_nodes(["100MB", "100MB", "1MB"], *DEFAULT_MODEL)
    if list_stage_names(node) != ["node-0"]:
        stage, node = node, stage
    node.wait_for_voters(3)
    # This gives the spare its own source of the weights.
    node.run_command("model", "set", "synthetic:micro")
    with stage.freeze_process():
        wait_until(lambda: list_stage_names(node) == [node.directory.name])
        yield stage, node


def test_addition_waits_while_a_replaced_chain_may_serve(cluster):
    with contextlib.ExitStack() as commands, replace_frozen_stage(cluster) as (stage, node):
        # It has seen no state that had the chain.
        other_node = cluster.start_node("node-3", "--memory", "1MB", "--join", node.run_command("invite"))
        wait_until(lambda: other_node.fetch_json("/health"))
        command = ["model", "add", FIRST_SOURCE, "--name", "small"]
        process = commands.enter_context(other_node.start_waiting_command(stage, *command))
        other_node.wait_for_added_model("serving")
        assert create_completion(other_node, "small").model == "small" and process.poll() is None
    assert create_completion(stage, "small").model == "small"


def test_removal_waits_while_the_models_machine_is_unreachable(cluster):
    node, host, _ = cluster.start_nodes(["100MB", "100MB", "1MB"], *DEFAULT_MODEL)
    node.run_command("model", "add", FIRST_SOURCE, "--name", "small")
    if node.wait_for_added_model("serving")["nodes"] != ["node-1"]:
        node, host = host, node
    node.wait_for_voters(3)
    with host.freeze_process(), node.start_waiting_command(host, "model", "remove", "small"):
        assert list_added_names(node) == []
        node.run_command("remove", "--force", host.directory.name)


def test_model_set_waits_while_a_replaced_chain_may_serve(cluster):
    with contextlib.ExitStack() as commands, replace_frozen_stage(cluster) as (stage, node):
        former_choices = create_completion(node, "any").choices
        process = commands.enter_context(node.start_waiting_command(stage, "model", "set", FIRST_SOURCE))
        assert create_completion(node, "any").choices != former_choices
        wait_until(lambda: "may still run a replaced chain" in node.run_command("status"))
        assert process.poll() is None
    assert create_completion(stage, "any").choices == create_completion(node, "any").choices != former_choices


def test_model_set_after_the_loss_of_a_whole_chain_serves_and_waits_until_its_machine_is_removed(cluster):
    node, stage, _ = cluster.start_nodes(["20MB", "400MB", "1MB"], "--model", "synthetic:sparse", *DEFAULT_MODEL[2:])
    node.wait_for_voters(3)
    with stage.freeze_process(), node.start_waiting_command(stage, "model", "set", FIRST_SOURCE) as process:
        assert create_completion(node, "any").model == "synthetic-micro" and process.poll() is None
        node.run_command("remove", "node-1")


def test_waiting_model_set_fails_once_a_later_one_serves(cluster):
    node, stage, _ = cluster.start_nodes(["20MB", "400MB", "1MB"], "--model", "synthetic:sparse", *DEFAULT_MODEL[2:])
    node.wait_for_voters(3)
    with ThreadPoolExecutor() as executor, stage.freeze_process():
        earlier = executor.submit(node.run_refused_command, "model", "set", FIRST_SOURCE)
        wait_until(lambda: "the change is in force" in node.run_command("status"))
        assert "Ctrl-C" not in node.run_command("status")
        later = executor.submit(node.run_command, "model", "set", SECOND_SOURCE)
        assert "replaced this change" in earlier.result()
    later.result()


@pytest.mark.parametrize("has_other_model", [False, True])
def test_queued_request_for_a_removed_model_fails(cluster, has_other_model):
    [node] = cluster.start_nodes(["600MB"], *DEFAULT_MODEL, "--extra-sessions", 0)
    node.run_command("model", "add", SLOW_SOURCE, "--name", "small", "--context", "12k")
    if has_other_model:
        node.run_command("model", "add", FIRST_SOURCE, "--name", "other")
    with ThreadPoolExecutor() as executor, create_completion(node, "small", max_tokens=12_000, stream=True) as stream:
        next(stream)
        answer = executor.submit(create_completion, node, "small")
        wait_for_queued_request(node)
        removal = executor.submit(node.run_command, "model", "remove", "small")
        assert isinstance(answer.exception(), openai.NotFoundError)
    removal.result()


def test_queued_request_gets_the_raised_context(cluster):
    options = ["--context", "8k", "--sessions", 1, "--extra-sessions", 0]
    [node] = cluster.start_nodes(["600MB"], "--model", SLOW_SOURCE, *options)
    # The prompt leaves two tokens of the former context.
    parameters = {"model": "any", "prompt": [1] * 8190, "max_tokens": 4}
    with ThreadPoolExecutor() as executor:
        with create_completion(node, "any", max_tokens=8000, stream=True) as stream:
            next(stream)
            answer = executor.submit(node.openai.completions.create, **parameters, extra_body={"ignore_eos": True})
            wait_for_queued_request(node)
            node.run_command("model", "set", "--context", "9k")
        assert answer.result().usage.completion_tokens == 4


@pytest.mark.parametrize("later_command", [["add", SECOND_SOURCE, "--name", "chat"], ["remove", "chat"]])
def test_slow_addition_does_not_replace_a_later_command(cluster, later_command):
    path = cluster.directory / "slow.gguf"
    subprocess.run([LAYERPOOL, "model", "synth", "micro", "--layers=4", f"--output={path}"], check=True)
    node, other_node = cluster.start_nodes(["100MB", "1MB"], *DEFAULT_MODEL)
    node.run_command("model", "add", FIRST_SOURCE, "--name", "chat")
    with ThreadPoolExecutor() as executor:
        with block_file_opens(path) as is_open_blocked:
            error = executor.submit(node.run_refused_command, "model", "add", path, "--name", "chat")
            wait_until(is_open_blocked)
            other_node.run_command("model", *later_command)
            expected = create_completion(node, "chat").choices
        assert "another command has changed chat" in error.result()
    assert create_completion(node, "chat").choices == expected


def test_slow_addition_is_refused_once_the_default_model_has_its_name(cluster, monkeypatch):
    def is_reading_model():
        return other_node.fetch_json("/cluster/status")["model_preparation"]

    # With a cached manifest, the command would not read the model.
    monkeypatch.setenv("LAYERPOOL_CACHE_DIR", str(cluster.directory / "cache"))
    node, other_node = cluster.start_nodes(["100MB", "1MB"], *DEFAULT_MODEL)
    command = ["model", "add", "synthetic:dense,layers=600", "--name", "synthetic-sparse"]
    with ThreadPoolExecutor() as executor:
        error = executor.submit(other_node.run_refused_command, *command)
        wait_until(is_reading_model)
        with other_node.freeze_process():
            node.run_command("model", "set", "synthetic:sparse,layers=2")
        assert "the default model has the name" in error.result()
    assert list_added_names(node) == []
