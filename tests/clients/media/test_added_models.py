"""Chat models beside the default one."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import openai
import pytest
from local_cluster import LAYERPOOL, LocalCluster, block_file_opens, wait_until

DEFAULT_MODEL = ["synthetic:micro", "--context", "1024"]
# It needs two of the three nodes, and the default model needs one.
ADDED_MODEL = ["synthetic:micro,layers=95", "--context", "3584"]
MESSAGES = [{"role": "user", "content": "Name a tree. " * 20}]


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        cluster.start_nodes(["60MB"] * 3, "--model", *DEFAULT_MODEL, "--sessions", 1)
        yield cluster


def create_chat(server, model, **options):
    options = {"max_tokens": 20, "seed": 1, "logprobs": True, "extra_body": {"ignore_eos": True}} | options
    return server.openai.chat.completions.create(model=model, messages=MESSAGES, **options)


def split_nodes(cluster):
    """Returns the name of the default model's node, and then the two spare nodes."""
    [chain] = cluster.nodes["node-0"].fetch_json("/cluster/status")["chains"]
    [name] = (stage["node"] for stage in chain["stages"])
    return name, *(node for other_name, node in cluster.nodes.items() if other_name != name)


def test_name_selects_an_exact_model_on_the_spare_nodes(cluster):
    default_name, node, other_node = split_nodes(cluster)
    default_answer = create_chat(node, "small")
    assert "serving on" in node.run_command("model", "add", *ADDED_MODEL, "--name", "small")
    assert set(other_node.wait_for_added_model("serving")["nodes"]) == cluster.nodes.keys() - {default_name}
    expected = create_chat(cluster.start_reference("--model", *ADDED_MODEL), "any").choices
    assert expected != default_answer.choices
    for server in cluster.nodes.values():
        answer, other_answer = create_chat(server, "Small"), create_chat(server, "gpt-4o")
        assert (answer.model, answer.choices) == ("small", expected)
        assert (other_answer.chains, other_answer.choices) == (default_answer.chains, default_answer.choices)
        assert [model.id for model in server.openai.models.list()] == ["synthetic-micro", "small"]
    assert create_chat(node, "small").usage.prompt_tokens_details.cached_tokens > 0
    assert node.anthropic.messages.create(model="small", messages=MESSAGES, max_tokens=1).model == "small"
    assert node.openai.responses.create(model="small", input="a" * 1100, max_output_tokens=1).model == "small"
    assert node.openai.models.retrieve("small").context_length == 3584
    assert all("small (chat" in node.run_command(*command) for command in [["status"], ["model", "list"]])

    command = ["node", "--test", "--test-reporter", "spec", Path(__file__).parents[1] / "pages/added_models.test.js"]
    subprocess.run(command, check=True, env=os.environ | {"ADDED_MODEL_URL": node.url})

    assert "already added as small" in node.run_refused_command("model", "add", *ADDED_MODEL, "--name", "copy")
    assert "the default model has the name" in node.run_refused_command("model", "add", *DEFAULT_MODEL)
    assert "no added model has the name" in node.run_refused_command("model", "remove", "synthetic-micro")
    other_node.run_command("model", "remove", "small")
    assert create_chat(other_node, "small").choices == default_answer.choices
    members = other_node.fetch_json("/cluster/status")["members"]
    assert [member["name"] for member in members if member["assigned_bytes"]] == [default_name]


def test_added_model_yields_its_memory_and_survives_a_restart(cluster):
    def has_second_copy():
        statuses = [server.fetch_json("/cluster/status") for server in cluster.nodes.values()]
        return sum(each["local"]["shard_bytes_received"] for each in statuses) >= statuses[0]["model"]["weight_bytes"]

    wait_until(has_second_copy)
    default_name, node, _ = split_nodes(cluster)
    node.run_command("model", "add", *ADDED_MODEL, "--name", "small")
    expected = [create_chat(node, name).choices for name in ["any", "small"]]
    cluster.nodes[default_name].kill_process()
    node.wait_for_added_model("waiting")
    assert create_chat(node, "any").choices == expected[0]
    with pytest.raises(openai.InternalServerError, match="the other models do not leave"):
        create_chat(node, "small")

    # A restart changes the port, so another node has to be running at a known one.
    for name in [default_name, node.directory.name]:
        cluster.nodes[name].kill_process()
        node = cluster.start_node(name)
        wait_until(lambda node=node: node.fetch_json("/health"))
        node.wait_for_added_model("serving")
    assert [create_chat(node, name).choices for name in ["any", "small"]] == expected


def test_drain_moves_an_added_model_without_failing_its_stream(cluster):
    node = cluster.nodes[split_nodes(cluster)[0]]
    node.run_command("model", "add", ADDED_MODEL[0], "--name", "small")
    [host_name] = node.wait_for_added_model("serving")["nodes"]
    stream = create_chat(node, "small", max_tokens=700, stream=True)
    chunks = [next(stream), next(stream)]
    cluster.nodes[host_name].run_command("drain")
    cluster.nodes[host_name].kill_process()
    text = "".join(chunk.choices[0].delta.content or "" for chunk in [*chunks, *stream])
    assert node.wait_for_added_model("serving")["nodes"] != [host_name]
    assert text == create_chat(node, "small", max_tokens=700).choices[0].message.content


def test_added_model_outlives_the_node_that_runs_it_and_has_its_source(cluster):
    def count_received_bytes():
        return sum(server.fetch_json("/cluster/status")["local"]["shard_bytes_received"] for server in [node, spare])

    default_name, spare, host = split_nodes(cluster)
    node = cluster.nodes[default_name]
    spare.run_command("pause")
    initial_bytes = count_received_bytes()
    host.run_command("model", "add", "synthetic:tiny,layers=4", "--name", "small")
    model = node.wait_for_added_model("serving")
    assert model["nodes"] == [host.directory.name]
    expected = create_chat(node, "small").choices
    wait_until(lambda: count_received_bytes() - initial_bytes >= model["weight_bytes"])
    spare.run_command("resume")
    wait_until(lambda: len(node.fetch_json("/cluster/status")["voters"]) == 3)
    host.kill_process()
    wait_until(lambda: node.wait_for_added_model("serving")["nodes"] == [spare.directory.name])
    assert create_chat(node, "small").choices == expected


def test_stream_of_an_added_model_continues_on_the_standby_that_status_reports(cluster: LocalCluster) -> None:
    node = cluster.nodes[split_nodes(cluster)[0]]
    node.wait_for_voters(3)
    node.run_command("model", "add", ADDED_MODEL[0], "--name", "small", "--context", "1024", "--sessions", "1")
    [loss] = wait_until(
        lambda: [each for each in node.wait_for_added_model("serving")["coverage"] if each["slot_count"]]
    )
    host = cluster.nodes[loss["node"]]
    assert host is not node and not host.wait_for_added_model("serving")["needs_local_node"]
    expected_text = create_chat(node, "small", max_tokens=700).choices[0].message.content
    stream = create_chat(node, "small", max_tokens=700, stream=True)
    chunks = [next(stream), next(stream)]
    host.kill_process()
    assert "".join(chunk.choices[0].delta.content or "" for chunk in [*chunks, *stream]) == expected_text
    assert node.wait_for_added_model("serving")["nodes"] != [loss["node"]]


def test_node_that_missed_the_addition_never_answers_with_the_default_model(cluster):
    _, node, stale_node = split_nodes(cluster)
    wait_until(lambda: len(node.fetch_json("/cluster/status")["voters"]) == 3)
    stale_node.process.send_signal(signal.SIGSTOP)
    node.run_command("model", "add", ADDED_MODEL[0], "--name", "small")
    expected = create_chat(node, "small").choices
    with ThreadPoolExecutor() as executor:
        answers = [executor.submit(create_chat, stale_node, "small") for _ in range(4)]
        time.sleep(1)
        stale_node.process.send_signal(signal.SIGCONT)
        assert [answer.result().choices for answer in answers] == [expected] * 4


@pytest.mark.parametrize("command", ["memory 5MB", f"model add {ADDED_MODEL[0]} --name small --context 512"])
def test_lower_budget_or_new_options_let_a_stream_finish(cluster, command):
    node = cluster.nodes[split_nodes(cluster)[0]]
    node.run_command("model", "add", ADDED_MODEL[0], "--name", "small")
    model = node.wait_for_added_model("serving")
    stream = create_chat(node, "small", max_tokens=700, stream=True)
    chunks = [next(stream) for _ in range(50)]
    cluster.nodes[model["nodes"][0]].run_command(*command.split())
    assert [*chunks, *stream][-1].choices[0].finish_reason == "length"
    wait_until(lambda: node.wait_for_added_model("serving")["chain"] != model["chain"])


def test_models_keep_their_order_names_and_distinct_epochs(cluster):
    def list_epochs():
        models = node.fetch_json("/cluster/status")["added_models"]
        is_moved = all((model["state"], model["nodes"]) == ("serving", [default_name]) for model in models)
        return is_moved and [create_chat(node, model["name"]).system_fingerprint for model in models]

    default_name, node, other_node = split_nodes(cluster)
    other_node.run_command("pause")
    for name, layer_count in [("synthetic-sparse", 2), ("second", 3), ("synthetic-sparse", 2)]:
        node.run_command("model", "add", f"synthetic:micro,layers={layer_count}", "--name", name)
    assert [model.id for model in node.openai.models.list()] == ["synthetic-micro", "synthetic-sparse", "second"]
    assert "an added model has the name" in node.run_refused_command("model", "set", "synthetic:sparse,layers=2")
    node.run_command("pause")
    assert len(set(wait_until(list_epochs))) == 2


def test_spare_stores_the_pages_of_its_added_model(cluster):
    node = cluster.nodes[split_nodes(cluster)[0]]
    node.run_command("model", "add", "synthetic:tiny,layers=4", "--name", "small")
    host = cluster.nodes[node.wait_for_added_model("serving")["nodes"][0]]
    create_chat(node, "small")
    wait_until(lambda: host.fetch_json("/cluster/status")["local"]["cache"]["stored_bytes"] > 0)


def test_added_model_with_the_default_weights_serves_while_the_default_has_no_chain(tmp_path):
    source = "synthetic:sparse,layers=24"
    with LocalCluster(tmp_path) as cluster:
        node = cluster.start_node("node-0", "--memory", "60MB", "--new", "--model", source, "--context", "32k")
        wait_until(lambda: node.fetch_json("/cluster/status")["shortfall_bytes"])
        node.run_command("model", "add", source, "--name", "small", "--context", "512")
        assert create_chat(node, "small").model == "small"


def test_replacement_that_cannot_fit_is_refused(cluster):
    node, command = cluster.nodes["node-0"], ["model", "add", ADDED_MODEL[0], "--name", "small"]
    node.run_command(*command)
    expected = create_chat(node, "small")
    assert "nothing was changed" in node.run_refused_command(*command, "--context", "32k", "--sessions", "8")
    answer = create_chat(node, "small")
    assert (answer.chains, answer.choices) == (expected.chains, expected.choices)


def test_request_waits_while_an_added_model_reloads(tmp_path):
    path = tmp_path / "added.gguf"
    subprocess.run([LAYERPOOL, "model", "synth", "micro", "--layers=4", f"--output={path}"], check=True)
    with LocalCluster(tmp_path) as cluster, ThreadPoolExecutor() as executor:
        # Two nodes have one voter, which is the first.
        node, host = cluster.start_nodes(["1MB", "100MB"], "--model", *DEFAULT_MODEL, "--sessions", 1)
        host.run_command("model", "add", path, "--name", "small")
        expected = create_chat(node, "small").choices
        host.kill_process()
        with block_file_opens(path):
            cluster.start_node("node-1")
            answer = executor.submit(create_chat, node, "small")
            # A request that finds no chain fails after 15 s.
            time.sleep(20)
        assert answer.result().choices == expected


def test_request_waits_for_new_options_whose_memory_a_stream_holds(tmp_path):
    command = ["model", "add", "synthetic:sparse,layers=24", "--name", "small", "--context"]
    with LocalCluster(tmp_path) as cluster, ThreadPoolExecutor() as executor:
        [node] = cluster.start_nodes(["150MB"], "--model", "synthetic:micro", "--context", 256, "--sessions", 1)
        node.run_command(*command, "12k")
        with create_chat(node, "small", max_tokens=11_000, stream=True) as stream:
            next(chunk for chunk in stream if chunk.choices[0].delta.content)
            change = executor.submit(node.run_command, *command, "11k")
            wait_until(lambda: node.fetch_json("/cluster/status")["added_models"][0]["context_tokens"] == 11 << 10)
            answer = executor.submit(create_chat, node, "small")
            wait_until(lambda: answer.done() or node.fetch_json("/cluster/requests")["waiting_count"])
        assert answer.result().choices[0].finish_reason == "length"
        change.result()
