"""The checker reports a hit in another scope, an unlisted chain, and a broken connection to a node that runs."""

import pytest
from check import check_cache, check_chains, check_model_names, check_outcomes, check_plans, read_events

PROMPT = "x" * 200


def create_events(*records, **others):
    return read_events([]) | {"request": list(records)} | others


def create_record(key_name, start_time, **fields):
    record = {"path": "/", "node": "a", "start_time": start_time, "end_time": start_time + 1, "outcome": "completed"}
    record |= {"scope": [key_name, ""], "prompt": PROMPT, "text": "answer", "token_counts": [len(PROMPT), 6]}
    return record | {"body": {"stream": True}, "waits": [], "cached_tokens": 0} | fields


@pytest.mark.parametrize(
    ("is_streamed", "waits", "fault_time", "is_reported"),
    [
        (True, [], 10, True),
        (True, [["model-loading", 0], ["reading-pages", 0]], 10, True),
        (True, [["stage-unavailable", 3], ["resuming", 3]], 10, True),
        (True, [["stage-unavailable", 0]], 10, False),
        (False, [], 5, True),
        (False, [], 10, False),
    ],
)
def test_cached_tokens_need_an_earlier_request_or_an_interrupted_prefill(is_streamed, waits, fault_time, is_reported):
    record = create_record("ben", 10, body={"stream": is_streamed}, waits=waits, cached_tokens=128)
    faults = [{"start_time": fault_time, "end_time": fault_time + 1}]
    assert any(check_cache(create_events(create_record("ana", 0), record, fault=faults))) == is_reported
    assert not any(check_cache(create_events(create_record("ben", 0), record, fault=faults)))


@pytest.mark.parametrize(("outcome", "is_reported"), [("unreachable", False), ("broken", True), ("timeout", True)])
def test_only_a_refused_connection_is_excused_after_an_outage(outcome, is_reported):
    halts = [{"nodes": ["a"], "start_time": 0, "end_time": 9}]
    assert any(check_outcomes(create_events(create_record("ana", 10, outcome=outcome), halt=halts))) == is_reported


@pytest.mark.parametrize(
    ("chain_ids", "is_reported"),
    [(["2-a"], False), (["2-a", "1-a"], False), (["2-a", "2-b"], True), (["2-unknown"], True), ([], True)],
)
def test_stream_moves_only_to_a_chain_that_its_plan_listed(chain_ids, is_reported):
    status = {"plans": [[2, []]], "listings": [[2, ["1-a", "2-a"]]], "chains": {"1-a": [], "2-a": [], "2-b": []}}
    chains = [{"id": chain_id, "first_token": index} for index, chain_id in enumerate(chain_ids)]
    record = create_record("ana", 0, epochs=[2], chains=chains)
    assert any(check_chains(create_events(record, status=[status]))) == is_reported


def test_plan_that_gains_a_chain_after_its_commit_is_reported():
    statuses = [{"plans": [], "chains": {}, "listings": [[2, ids]]} for ids in (["2-a"], ["2-a", "2-b"])]
    assert any(check_chains(create_events(status=statuses)))


@pytest.mark.parametrize(("layer_count", "is_reported"), [(20, False), (12, True)])
def test_chain_needs_the_layers_of_its_own_model(layer_count, is_reported):
    models = [{"context": 100, "layer_count": 12}, {"context": 200, "layer_count": 20}]
    chains = {"1-a": [["a", 0, 12, 1, 0, 40320]], "2-a": [["a", 0, layer_count, 1, 0, 40320]]}
    status = {"budgets": {"a": 1}, "plans": [], "chains": chains, "contexts": {"1-a": 100, "2-a": 200}}
    assert any(check_plans(create_events(status=[status], model=models))) == is_reported


@pytest.mark.parametrize(
    ("ranges", "is_reported"),
    [
        pytest.param([(0, 4, 0, 40320), (4, 2, 0, 40320)], False, id="no groups"),
        pytest.param([(0, 4, 0, 100), (0, 4, 100, 40320), (4, 2, 0, 40320)], False, id="group and stage"),
        pytest.param([(0, 4, 0, 40320), (5, 2, 0, 40320)], True, id="skipped layer"),
        pytest.param([(0, 4, 0, 40320), (0, 4, 0, 40320)], True, id="repeated layers"),
        pytest.param([(0, 4, 0, 100), (0, 4, 101, 40320)], True, id="skipped unit"),
        pytest.param([(0, 4, 0, 100), (0, 4, 99, 40320)], True, id="repeated unit"),
        pytest.param([(0, 4, 0, 100), (0, 5, 100, 40320)], True, id="different layer counts"),
        pytest.param([(0, 4, 0, 100), (4, 2, 0, 40320)], True, id="incomplete first group"),
        pytest.param([(0, 4, 0, 40320), (4, 2, 0, 100)], True, id="incomplete last group"),
        pytest.param([(0, 4, 0, 0), (4, 2, 0, 40320)], True, id="empty share"),
        pytest.param([(0, 4, 0, 80640)], True, id="share beyond the last unit"),
    ],
)
def test_shares_partition_every_layer(ranges: list[tuple[int, int, int, int]], is_reported: bool) -> None:
    stages = [["a", first_layer, layer_count, 1, start, end] for first_layer, layer_count, start, end in ranges]
    status = {"budgets": {"a": len(stages)}, "plans": [], "chains": {"1-a": stages}}
    assert any(check_plans(create_events(status=[status]))) == is_reported


@pytest.mark.parametrize(("budget_bytes", "is_reported"), [(5, False), (4, True)])
def test_member_of_a_group_needs_the_budget_for_its_share(budget_bytes: int, is_reported: bool) -> None:
    stages = [["a", 0, 4, 1, 0, 100], ["b", 0, 4, 5, 100, 40320]]
    status = {"budgets": {"a": 1, "b": budget_bytes}, "plans": [], "chains": {"1-a": stages}}
    assert any(check_plans(create_events(status=[status]))) == is_reported


@pytest.mark.parametrize(
    ("body", "change_time", "is_reported"),
    [({"logit_bias": {}}, 10, False), ({"logit_bias": {}}, 5, True), ({}, 10, True)],
)
def test_only_token_ids_excuse_an_error_at_a_change_of_model(body, change_time, is_reported):
    record = create_record("ana", 10, body=body, outcome="error", error={"code": "model_changed", "retryable": True})
    faults = [{"is_planned": False, "start_time": 0, "end_time": 1}]
    changes = [{"start_time": change_time, "end_time": change_time + 1}]
    assert any(check_outcomes(create_events(record, fault=faults, model_change=changes))) == is_reported


@pytest.mark.parametrize(
    ("name", "period", "context", "is_reported"),
    [
        (None, (5, 6), 200, False),
        (None, (5, 6), 100, True),
        (None, (5, 20), 100, False),
        (None, (15, 20), 200, True),
        ("added", (5, 6), 200, False),
        ("added", (5, 6), 100, True),
        ("other", (5, 6), 200, True),
    ],
)
def test_answer_needs_the_model_of_the_last_confirmed_command(name, period, context, is_reported):
    commands = [
        {"name": None, "context": 100, "start_time": 0, "end_time": 1},
        {"name": name, "context": 200, "start_time": period[0], "end_time": period[1]},
    ]
    record = create_record("ana", 10, body={"model": "added"}, chains=[{"id": "1-a"}])
    events = create_events(record, status=[{"contexts": {"1-a": context}}], model=commands, model_command=commands)
    assert any(check_model_names(events)) == is_reported
