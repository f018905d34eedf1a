"""Checks a file of `record.py` or `inject_faults.py` against the promises, and prints each violation."""

import argparse
import json
import os
import re
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from client import record_request
from traffic import SCHEMA

# An observer notices an outage up to this long after a request does.
OBSERVATION_DELAY_SECONDS = 3
# A started process refuses connections for up to this long.
LISTEN_DELAY_SECONDS = 3
INTERRUPTION_REASONS = ("stage-unavailable", "preempted", "resuming")
LENGTH_REASONS = ("length", "incomplete", "max_tokens", "model_context_window_exceeded")
# A share is a range of these units. A stage that is in no group has all of them.
SHARE_UNIT_COUNT = 40320


def describe_request(record):
    return f"{record['path']} to {record['node']} from {record['start_time']:.3f} to {record['end_time']:.3f}"


def has_output(record):
    return "output_time" in record or record["outcome"] == "completed"


def has_overlap(record, interval, start_margin=0, end_margin=0):
    start_time, end_time = interval["start_time"] - start_margin, interval["end_time"] + end_margin
    return start_time <= record["end_time"] and record["start_time"] <= end_time


def collect_chains(events):
    """The stages of each chain that a node has reported, by id."""
    return {chain_id: stages for status in events["status"] for chain_id, stages in status["chains"].items()}


def collect_chain_models(events):
    """The `model` event of each chain, by id. It is empty for a run that has one model."""
    models = {model["context"]: model for model in events["model"]}
    contexts = (pair for status in events["status"] for pair in status.get("contexts", {}).items())
    return {chain_id: models[context] for chain_id, context in contexts if context in models}


def count_covered_layers(stages: list[list]) -> int | None:
    """Returns None unless the stages cover each unit of each layer once, in order, from layer 0."""
    next_layer, next_unit, group_layer_count = 0, 0, 0
    for _, first_layer, layer_count, _, share_start, share_end in stages:
        if share_start == 0:
            group_layer_count = layer_count
        if (first_layer, layer_count, share_start) != (next_layer, group_layer_count, next_unit):
            return None
        if not share_start < share_end <= SHARE_UNIT_COUNT:
            return None
        next_unit = share_end % SHARE_UNIT_COUNT
        if next_unit == 0:
            next_layer += layer_count
    return next_layer if next_unit == 0 else None


def check_plans(events):
    """An epoch stands for one plan, whose chains cover every layer once within the budgets."""
    plans, budgets, layer_counts = {}, Counter(), set()
    for status in events["status"]:
        budgets |= Counter(status["budgets"])
        for epoch, chains in status["plans"]:
            if plans.setdefault(epoch, chains) != chains:
                yield f"epoch {epoch} is both {plans[epoch]} and {chains}"
    planned_chains = [(f"epoch {epoch}", stages) for epoch, chains in plans.items() for stages in chains]
    models = collect_chain_models(events)
    for name, stages in planned_chains + list(collect_chains(events).items()):
        assigned_bytes = Counter()
        for node, _, _, byte_count, _, _ in stages:
            assigned_bytes[node] += byte_count
            if assigned_bytes[node] > budgets[node]:
                yield f"{name} exceeds the budget of {node}: {stages}"
        layer_count = count_covered_layers(stages)
        if layer_count is None:
            yield f"the shares of {name} do not partition its layers: {stages}"
            continue
        layer_counts.add(layer_count)
        if name in models and layer_count != models[name]["layer_count"]:
            yield f"chain {name} has {layer_count} layers, expected {models[name]['layer_count']}"
    if len(layer_counts) != 1 and not models:
        yield f"the chains have {layer_counts} layers"
    for fault in events["fault"]:
        epoch = max((status["epoch"] for status in events["status"] if status["time"] < fault["start_time"]), default=0)
        if fault["epoch"] < epoch:
            yield f"the cluster recovered to epoch {fault['epoch']} after epoch {epoch} had activated"


def check_chains(events):
    """A request has one committed plan, which listed each chain that computed it, and those chains were complete."""
    chains = collect_chains(events)
    epochs = {epoch for status in events["status"] for epoch, _ in status["plans"]}
    listings = {}
    for epoch, chain_ids in (listing for status in events["status"] for listing in status["listings"]):
        if chain_ids and listings.setdefault(epoch, chain_ids) != chain_ids:
            yield f"plan {epoch} lists both {listings[epoch]} and {chain_ids}"
    for record in filter(has_output, events["request"]):
        if len(record["epochs"]) != 1 or record["epochs"][0] not in epochs:
            yield f"{describe_request(record)} has the epochs {record['epochs']}, expected one committed epoch"
            continue
        first_tokens = [chain["first_token"] for chain in record["chains"]]
        if first_tokens != sorted({0, *first_tokens}):
            yield f"{describe_request(record)} names the chains {record['chains']}, expected one for each token"
        for index, chain_id in enumerate(chain["id"] for chain in record["chains"]):
            if chain_id not in chains or chain_id not in listings.get(record["epochs"][0], []):
                yield f"{describe_request(record)} ran on chain {chain_id}, which its plan did not list"
                continue
            output_time = record["end_time"] if index else record.get("output_time", record["end_time"])
            halts = (halt for halt in events["halt"] if halt["start_time"] < record["start_time"])
            halted_nodes = {halt["name"] for halt in halts if output_time < halt["end_time"]}
            if halted_nodes & {stage[0] for stage in chains[chain_id]}:
                yield f"{describe_request(record)} got output from chain {chain_id} while {halted_nodes} did not run"


def check_outcomes(events):
    """Every request ends explicitly, and fails only because of an unplanned fault."""
    faults = [fault for fault in events["fault"] if not fault["is_planned"]]
    for record in events["request"]:
        outcome, error = record["outcome"], record.get("error", {})
        if outcome in ("completed", "cancelled"):
            continue
        # The token ids of `logit_bias` mean nothing to the next model.
        changes = (change for change in events["model_change"] if "logit_bias" in record["body"])
        if error.get("code") == "model_changed" and any(has_overlap(record, change) for change in changes):
            continue
        outages = (outage for outage in events["outage"] + events["halt"] if record["node"] in outage["nodes"])
        end_margin = LISTEN_DELAY_SECONDS * (outcome == "unreachable")
        was_node_down = any(has_overlap(record, outage, OBSERVATION_DELAY_SECONDS, end_margin) for outage in outages)
        is_explicit = error.get("retryable") or outcome in ("unreachable", "broken", "timeout") and was_node_down
        if not is_explicit or events["fault"] and not any(has_overlap(record, fault) for fault in faults):
            yield f"{describe_request(record)} ended with {outcome} {error}"


def may_have_own_pages(record, events):
    """Whether the prefill may have been interrupted, after which it finds the pages that it has computed itself."""
    if record["body"]["stream"]:
        return any(reason in INTERRUPTION_REASONS and length == 0 for reason, length in record["waits"])
    # A whole response reports no wait. Only a key with two running requests can be preempted.
    peers = (other for other in events["request"] if other is not record and "scope" in other)
    causes = events["fault"] + [other for other in peers if other["scope"][0] == record["scope"][0]]
    return any(has_overlap(record, cause) for cause in causes)


def check_cache(events):
    """Cached tokens come only from the request's own scope, and probes find what must be stored."""
    scopes = defaultdict(list)
    for record in events["request"]:
        scopes[tuple(record.get("scope", ()))].append(record)
    for scope, records in scopes.items():
        for record in (record for record in records if "cached_tokens" in record):
            low, high = record.get("expected_cached_tokens", [0, record["token_counts"][0]])
            if scope and not may_have_own_pages(record, events):
                others = (
                    other for other in records if other is not record and other["start_time"] < record["end_time"]
                )
                pairs = ([record["prompt"], other["prompt"] + other["text"]] for other in others)
                schema_tokens = record["token_counts"][0] - len(record["prompt"])
                high = max((len(os.path.commonprefix(pair)) + schema_tokens for pair in pairs), default=0)
            if not low <= record["cached_tokens"] <= high:
                yield f"{describe_request(record)} has {record['cached_tokens']} cached tokens, expected {low} to {high}"


def check_keys(events):
    """Every node comes to refuse a revoked key, and never accepts it again."""
    statuses = {}
    for event in events["key"]:
        if statuses.get((event["node"], event["name"])) == 401:
            yield f"a revoked key was accepted again: {event}"
        statuses[event["node"], event["name"]] = event["status"]
    yield from (f"{node} never refused the key {name}" for (node, name), status in statuses.items() if status != 401)


def check_schemas(events):
    for record in events["request"]:
        field = record.get("constrained_field")
        if field and record["outcome"] == "completed" and record["finish"] not in LENGTH_REASONS:
            for value in json.loads(f"[{record[field].replace('}{', '},{')}]") or [{}]:
                patterns = {name: definition["pattern"] for name, definition in SCHEMA["properties"].items()}
                if value.keys() != patterns.keys() or not all(re.match(patterns[name], value[name]) for name in value):
                    yield f"{describe_request(record)} does not match its schema: {record[field]!r}"


def compare_records(record, expected):
    """A completed response equals the reference's, and any other is a prefix of it."""
    is_complete = record["outcome"] == "completed"
    for name in ["text", "call", "logprobs"] + ["finish", "token_counts"] * is_complete:
        if record.get(name) != (expected.get(name) if is_complete else expected[name][: len(record[name])]):
            yield f"{describe_request(record)}: {name} is {record.get(name)!r:.400}, expected {expected.get(name)!r:.400}"


def check_model_names(events: dict) -> Iterator[str]:
    """An answer has the model of the last command for its name that ended before it, or of a concurrent command."""
    models = collect_chain_models(events)
    for record in (record for record in events["request"] if events["model_command"] and record.get("chains")):
        answer_time = record.get("output_time", record["end_time"])
        started = [command for command in events["model_command"] if command["start_time"] < answer_time]
        commands = [
            command for command in started if command["name"] and command["name"] == record["body"].get("model")
        ]
        if not any(command["end_time"] < record["start_time"] for command in commands):
            commands = [command for command in started if command["name"] is None] + commands
        ended = [command for command in commands if command["end_time"] < record["start_time"]]
        expected = [command["context"] for command in commands if command not in ended[:-1]]
        contexts = {models.get(chain["id"], {}).get("context") for chain in record["chains"]}
        if not contexts <= set(expected):
            yield f"{describe_request(record)} has the model with the context {contexts}, expected one of {expected}"


def group_by_model(records, events, options):
    """By the source and the context of the chain on which each request started."""
    models, groups = collect_chain_models(events), defaultdict(list)
    for record in records:
        model = models.get(record["chains"][0]["id"]) if record["chains"] else None
        groups[(model["source"], model["context"]) if model else (options.model, options.context)].append(record)
    return groups


def compare_with_reference(source, context, records, options):
    command = [options.binary, "reference", f"--model={source}", f"--context={context}"]
    command += [f"--threads={options.threads}", "--api-listen=127.0.0.1:0"]
    violations = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            address = re.search("http://(.*)/v1", process.stdout.readline())[1]
            for record in records:
                is_whole = record["outcome"] == "completed" or record["call"]
                cancel_length = None if is_whole else max(len(record["text"]), len(record["logprobs"])) + 1
                expected = record_request(address, "", record["path"], record["body"], cancel_length)
                violations += compare_records(record, expected)
        finally:
            process.kill()
    return violations


def count_coverage(events):
    counts = Counter(faults=sum(len(fault["kinds"]) for fault in events["fault"]))
    counts["overlapping faults"] = sum(len(fault["kinds"]) - 1 for fault in events["fault"])
    counts["recoveries with fewer slots"] = sum(fault["lacks_slots"] for fault in events["fault"])
    counts["epochs"] = len({status["epoch"] for status in events["status"]} - {0})
    counts["revoked keys"] = len({event["name"] for event in events["key"]})
    for record in events["request"]:
        counts.update(["requests", record.get("error", {}).get("code", record["outcome"])])
        if has_output(record):
            counts[record["path"]] += 1
            counts["constrained"] += bool(record.get("constrained_field"))
            counts["retries"] += bool(record.get("attempt_index"))
            counts["cache probes"] += "expected_cached_tokens" in record
            counts["read pages"] += any(reason == "reading-pages" for reason, _ in record["waits"])
            counts["moved"] += len(record["chains"]) > 1
            counts["resumed"] += any(0 < length < len(record["text"]) for _, length in record["waits"])
    return dict(counts)


def read_events(lines):
    events = defaultdict(list)
    for event in map(json.loads, lines):
        events[event["type"]].append(event)
    return events


def list_violations(events):
    violations = [event["message"] for event in events["violation"]]
    if not any(record["outcome"] == "completed" for record in events["request"]):
        violations.append("no request completed")
    checks = (check_plans, check_chains, check_model_names, check_outcomes, check_cache, check_keys, check_schemas)
    return violations + [violation for check in checks for violation in check(events)]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=argparse.FileType())
    parser.add_argument("--binary", required=True, help="the layerpool executable of the reference")
    parser.add_argument("--model", default="synthetic:sparse")
    parser.add_argument("--context", type=int, default=2048)
    parser.add_argument("--processes", type=int, default=1, help="each holds the whole model")
    parser.add_argument("--threads", type=int, default=1, help="of each process")
    parser.add_argument("--part", default="1/1", metavar="K/N", help="compare only this share with the reference")
    options = parser.parse_args()
    events = read_events(options.record)
    violations = list_violations(events)
    print(count_coverage(events), *violations, sep="\n", flush=True)
    part_number, part_count = map(int, options.part.split("/"))
    records = list(filter(has_output, events["request"]))[part_number - 1 :: part_count]
    with ThreadPoolExecutor(options.processes) as executor:
        groups, step = group_by_model(records, events, options), options.processes
        shares = ((*model, group[index::step]) for model, group in groups.items() for index in range(step))
        for differences in executor.map(lambda share: compare_with_reference(*share, options), shares):
            print("".join(line + "\n" for line in differences), end="")
            violations += differences
    byte_count = sum(len(record["text"] + record["call"]) for record in records)
    print(f"Compared {len(records)} responses with {byte_count} bytes of output; {len(violations)} violations")
    raise SystemExit(bool(violations))
