"""What status and `doctor` say about a slow cluster."""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import LocalCluster, wait_until

MODEL = ["--model", "synthetic:tiny,layers=12", "--context", 16384, "--sessions", 1]
PART_NAMES = ["compute_seconds", "queue_seconds", "link_seconds", "disk_seconds"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Three stages of equal size. The second has scalar kernels, and the third has no room for pages."""
    with LocalCluster(tmp_path_factory.mktemp("speed")) as cluster:
        placement = cluster.write_placement({"first": 4, "slow": 4, "full": 4})
        join_code = cluster.start_node("first", "--memory", "200MB", "--new", *MODEL, placement).run_command("invite")
        cluster.start_node("slow", "--memory", "200MB", "--join", join_code, "--kernels", "scalar")
        cluster.start_node("full", "--memory", "200MB", "--join", join_code, "--disk", "25MB")
        for node in cluster.nodes.values():
            wait_until(lambda node=node: node.fetch_json("/health"))
        yield cluster


def create_completion(node, prompt, token_count, **options):
    return node.openai.completions.create(
        model="any", prompt=prompt, max_tokens=token_count, extra_body={"ignore_eos": True}, **options
    )


def test_any_node_shows_the_slow_stage_and_the_time_that_the_client_measures(cluster):
    times = [
        time.monotonic(),
        *(time.monotonic() for _ in create_completion(cluster.nodes["first"], "Hello", 200, stream=True, seed=1)),
    ]
    viewer = cluster.nodes["full"]
    # The last sample follows the last token within two seconds.
    time.sleep(3)
    speed = json.loads(viewer.run_command("status", "--json"))["requests"]["speed"]
    [chain] = speed["chains"]
    first, slow, full = chain["stages"]
    assert [stage["node"] for stage in chain["stages"]] == ["first", "slow", "full"]
    assert slow["compute_seconds"] > first["compute_seconds"] + full["compute_seconds"]
    assert sum(stage[name] for stage in chain["stages"] for name in PART_NAMES) == pytest.approx(
        chain["token_seconds"], rel=0.2
    )
    assert chain["tokens_per_second"] == pytest.approx(199 / (times[-1] - times[1]), rel=0.3)
    assert chain["tokens_per_second"] < chain["max_tokens_per_second"] / 2
    assert speed["first_tokens"]["request_count"] == 1
    assert 0 < speed["first_tokens"]["median_seconds"] <= times[1] - times[0]
    wait_until(lambda: "Best change: Let the planner choose the placement" in viewer.run_command("status"))
    assert "% of the hardware's limit" in viewer.run_command("status")


def test_doctor_names_the_slow_machine_and_the_full_cache(cluster):
    wait_until(lambda: "the cache on full has no room" in cluster.nodes["first"].run_command("status"))
    findings = cluster.nodes["first"].run_command("doctor")
    assert "Slow machine: slow (" in findings and "the cache on full has no room" in findings


def test_progress_of_a_prompt_is_shown_on_another_node(cluster):
    node, viewer = cluster.nodes["first"], cluster.nodes["full"]

    def find_progress():
        requests = json.loads(viewer.run_command("status", "--json"))["requests"]["requests"]
        return next(
            (each for request in requests if (each := request["prompt_progress"]) and each["remaining_seconds"]), None
        )

    with create_completion(node, "a long prompt " * 200, 1, stream=True):
        assert 0 < wait_until(find_progress)["done_percent"] < 100
        assert re.search(r"prefilling \d+%, \d+ s left", viewer.run_command("status"))


def test_status_says_that_a_plan_waits_for_an_answer(tmp_path):
    """The budget holds either model, but not both."""
    with LocalCluster(tmp_path) as cluster, ThreadPoolExecutor() as executor:
        [node] = cluster.start_nodes(
            ["130MB"], "--model", "synthetic:tiny,layers=16", "--context", 8192, "--sessions", 1
        )
        with create_completion(node, "Hello", 8000, stream=True) as stream:
            next(iter(stream))
            change = executor.submit(node.run_command, "model", "set", "synthetic:tiny,layers=15")
            expected = "waits for running answers, which hold the memory that it needs on node-0"
            wait_until(lambda: expected in node.run_command("status"))
        change.result()
        wait_until(lambda: "waits for" not in node.run_command("status"))
