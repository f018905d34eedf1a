"""Chat models beside the default one."""

import os
import subprocess
from pathlib import Path

import openai
import pytest
from local_cluster import LocalCluster, wait_until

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
