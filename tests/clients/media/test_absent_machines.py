"""What a paused or removed machine leaves behind."""

import time
from pathlib import Path

import openai
import pytest
from local_cluster import LocalCluster, wait_until


def test_new_request_does_not_wait_for_a_paused_machine(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        stage, node = cluster.start_nodes(["100MB", "1MB"], "--model", "synthetic:micro", "--context", 256)
        stage.run_command("pause")
        wait_until(lambda: node.fetch_json("/cluster/status")["state"] != "serving")
        start_time = time.monotonic()
        with pytest.raises(openai.InternalServerError):
            node.openai.completions.create(model="any", prompt="hello")
        assert time.monotonic() - start_time < 30


def test_removed_machine_frees_its_stage(tmp_path):
    def read_anonymous_kilobytes():
        fields = Path(f"/proc/{stage.process.pid}/status").read_text().split()
        return int(fields[fields.index("RssAnon:") + 1])

    with LocalCluster(tmp_path) as cluster:
        node, stage = cluster.start_nodes(["1MB", "400MB"], "--model", "synthetic:sparse", "--context", 256)
        loaded_kilobytes = read_anonymous_kilobytes()
        node.run_command("remove", "--force", "node-1")
        wait_until(lambda: read_anonymous_kilobytes() < loaded_kilobytes / 2)


@pytest.mark.parametrize("is_paused", [False, True])
def test_added_model_of_an_absent_machine_is_not_serving_without_a_leader(tmp_path, is_paused):
    with LocalCluster(tmp_path) as cluster:
        # Two nodes have one voter, which is the first.
        budgets = ["1MB", "100MB"] if is_paused else ["100MB", "1MB"]
        voter, node = cluster.start_nodes(budgets, "--model", "synthetic:micro", "--context", 256)
        voter.run_command("model", "add", "synthetic:micro,layers=2", "--name", "small")
        node.wait_for_added_model("serving")
        voter.kill_process()
        if is_paused:
            node.run_command("pause")
        wait_until(lambda: node.fetch_json("/cluster/status")["added_models"][0]["state"] != "serving")
