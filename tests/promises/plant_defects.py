"""Changes a passing record of `inject_faults.py` in one way at a time, and requires a violation for each."""

import sys
from pathlib import Path

from check import collect_chains, list_violations, read_events


def select_requests(events):
    return [record for record in events["request"] if record["outcome"] == "completed" and "scope" in record]


def select_stages(events):
    plans = (chains for status in events["status"] for _, chains in status["plans"])
    return [stages[-1] for chains in plans for stages in chains]


def change_request(**fields):
    return lambda events: select_requests(events)[0].update(fields)


def skip_layer(events):
    for stage in select_stages(events):
        stage[1] += 1


def exceed_budget(events):
    for stage in select_stages(events):
        stage[3] *= 100


def reuse_epoch(events):
    select_stages(events)[0][0] = "another node"


def continue_on_unlisted_chain(events):
    record = select_requests(events)[0]
    chain_id = f"{record['epochs'][0] + 1}-later"
    events["status"][-1]["chains"][chain_id] = collect_chains(events)[record["chains"][0]["id"]]
    record["chains"].append({"id": chain_id, "first_token": record["chains"][-1]["first_token"] + 1})


def share_scopes(events):
    for index, record in enumerate(select_requests(events)):
        record["scope"] = [index]


def halt_all_nodes(events):
    halt = {"nodes": [], "start_time": 0, "end_time": float("inf")}
    events["halt"] += [halt | {"name": name} for name in events["status"][0]["budgets"]]


DEFECTS = {
    "two epochs": change_request(epochs=[1, 2]),
    "unlisted chain": continue_on_unlisted_chain,
    "silent truncation": change_request(outcome="truncated"),
    "broken connection": change_request(outcome="broken", node="a healthy node"),
    "failure without a fault": change_request(outcome="error", error={"retryable": True}, end_time=0),
    "wrong JSON": change_request(constrained_field="text", text='{"unit": "m", "code": ""}', finish="stop"),
    "skipped layer": skip_layer,
    "exceeded budget": exceed_budget,
    "reused epoch": reuse_epoch,
    "lost plan": lambda events: events["fault"][-1].update(epoch=0),
    "shared cache": share_scopes,
    "incomplete chain": halt_all_nodes,
    "revoked key": lambda events: events["key"].append(events["key"][-1] | {"status": 200}),
}

if __name__ == "__main__":
    lines = Path(sys.argv[1]).read_text().splitlines()
    assert not list_violations(read_events(lines)), "the record has violations of its own"
    for name, plant_defect in DEFECTS.items():
        events = read_events(lines)
        plant_defect(events)
        violations = list_violations(events)
        assert violations, f"the checker misses the defect {name!r}"
        print(f"{name}: {violations[0]:.150}")
