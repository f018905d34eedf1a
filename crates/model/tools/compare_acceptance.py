#!/usr/bin/env python3
"""Trains a small DeepSeek V3 with a prediction layer, and compares its drafts on a cluster with Transformers'.

A wrong draft changes no output, so no other check sees it. Training takes about six minutes on four cores, and is
skipped if DIRECTORY has the model. Exits with status 1 if the verdicts differ.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, NamedTuple

import torch
from compare_prediction_layers import LAYER_COUNT, build_model, compute_draft_logits, load_models, save_model
from compare_with_peers import SIZES, Json, Outcomes, build_byte_tokenizer, report_outcomes

REPOSITORY = Path(__file__).parents[3]
SETTINGS = SIZES | {
    **dict.fromkeys(["hidden_size", "moe_intermediate_size"], 128),
    **dict.fromkeys(["kv_lora_rank", "q_lora_rank"], 64),
    **dict.fromkeys(["qk_nope_head_dim", "qk_rope_head_dim", "v_head_dim"], 32),
    **dict.fromkeys(["first_k_dense_replace", "n_group", "topk_group"], 1),
    **dict.fromkeys(["num_key_value_heads", "n_routed_experts"], 4),
    "routed_scaling_factor": 1.0,
}
STEP_COUNT, BATCH_LENGTH, SEQUENCE_LENGTH = 1500, 8, 192
PROMPT_COUNT, PROMPT_LENGTH, ANSWER_LENGTH = 40, 40, 60
# Rounding decides between nearly equal logits.
MIN_AGREEMENT = 0.98


class Verdict(NamedTuple):
    depth: int
    is_accepted: bool
    is_accepted_by_peer: bool


def read_tokens(directory_name: str) -> Any:
    text = "".join(path.read_text() for path in sorted((REPOSITORY / directory_name).rglob("*.md")))
    return torch.tensor(build_byte_tokenizer().encode(text.encode("ascii", "ignore").decode()).ids)


def train_model(directory: Path) -> None:
    torch.manual_seed(0)
    combined = build_model("deepseek_v3", SETTINGS)
    with tempfile.TemporaryDirectory() as initial_directory:
        save_model(combined, Path(initial_directory))
        model, predictor = load_models(Path(initial_directory))
    parameters, corpus = [*model.parameters(), *predictor.layers.parameters()], read_tokens("journal")
    optimizer = torch.optim.AdamW(parameters)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, 4e-3, total_steps=STEP_COUNT, pct_start=0.1)
    for step in range(STEP_COUNT):
        positions = torch.arange(SEQUENCE_LENGTH)[None]
        tokens = corpus[torch.randint(len(corpus) - SEQUENCE_LENGTH, (BATCH_LENGTH, 1)) + positions]
        states = [model.model(tokens[:, :-1], use_cache=False).last_hidden_state]
        states.append(predictor.forward_layer(0, states[0][:, :-1], positions[:, 1:-1], None, tokens[:, 1:-1]))
        losses = [
            torch.nn.functional.cross_entropy(model.lm_head(rows).flatten(0, 1), tokens[:, 1 + depth :].flatten())
            for depth, rows in enumerate(states)
        ]
        optimizer.zero_grad()
        (losses[0] + 0.3 * losses[1]).backward()
        torch.nn.utils.clip_grad_norm_(parameters, 1.0)
        optimizer.step()
        schedule.step()
        if step % 250 == 249:
            print(f"step {step + 1}: loss {losses[0]:.2f}, and {losses[1]:.2f} in the prediction layer", flush=True)
    state = model.state_dict()
    for name, tensor in predictor.layers[0].state_dict().items():
        published_name = name.removeprefix("mtp_block.").replace("post_norm", "shared_head.norm")
        state[f"model.layers.{LAYER_COUNT}.{published_name}"] = tensor
    combined.load_state_dict(state)
    save_model(combined, directory)


def send_request(port: int, path: str, body: Json | None = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", data, {"Content-Type": "application/json"})
    with urllib.request.urlopen(request, timeout=60) as response:
        return json.load(response)


def wait_for_status(port: int, is_serving: bool) -> None:
    for _ in range(200):
        with suppress(OSError):
            if (send_request(port, "/cluster/status")["state"] == "serving") == is_serving:
                return
        time.sleep(0.2)
    raise TimeoutError(f"the cluster has not reached is_serving={is_serving}")


def start_cluster(options: argparse.Namespace, stack: ExitStack) -> Path:
    """Gives each layer a node on loopback. Returns the log of the last stage."""
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    stages = [f'[[stage]]\nnode = "node-{index}"\nlayer_count = 1\n' for index in range(LAYER_COUNT)]
    (directory / "placement.toml").write_text("".join(stages))
    role = ["--new", f"--model={options.directory}", "--sessions=2", f"--placement={directory}/placement.toml"]
    environment = os.environ | {"LAYERPOOL_LOG": "layerpool_pipeline::executor::prediction=trace", "NO_COLOR": "1"}
    for index in range(LAYER_COUNT):
        port, data_option = options.port + 2 * index, f"--data-dir={directory}/{index}"
        command = [options.binary, "up", *role, data_option, f"--name=node-{index}", "--no-discovery", "--threads=1"]
        command += ["--memory=200MB", f"--api-listen=127.0.0.1:{port}", f"--listen=127.0.0.1:{port + 1}"]
        log = stack.enter_context((directory / f"{index}.log").open("w"))
        process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log, env=environment))
        stack.callback(process.kill)
        if index == 0:
            wait_for_status(port, is_serving=False)
            invitation = subprocess.check_output([options.binary, "invite", data_option], text=True)
            role = ["--join", invitation.strip(), f"--peer=127.0.0.1:{port + 1}"]
    wait_for_status(options.port, is_serving=True)
    return directory / f"{LAYER_COUNT - 1}.log"


def list_verdicts(model: Any, predictor: Any, token_ids: list[int], log: str) -> Iterator[Verdict]:
    """Repeats in Transformers each draft that the last stage has compared with a sample."""
    tokens, depths = torch.tensor([token_ids]), {}
    states = model.model(tokens).last_hidden_state
    for match in re.finditer(r"position=(\d+) (?:depth=(\d+)|is_accepted=(\w+))", log):
        position = int(match[1])
        if match[2]:
            depths[position] = int(match[2])
        elif position in depths:
            depth = depths[position]
            draft = compute_draft_logits(predictor, states[:, : position - depth], tokens, depth)[-1].argmax()
            yield Verdict(depth, match[3] == "true", int(draft) == token_ids[position])


def summarize_verdicts(name: str, verdicts: list[Verdict]) -> tuple[str, str | None]:
    counts = [
        sum(verdict.is_accepted for verdict in verdicts),
        sum(verdict.is_accepted_by_peer for verdict in verdicts),
    ]
    equal_count = sum(verdict.is_accepted == verdict.is_accepted_by_peer for verdict in verdicts)
    print(f"{name}: {counts[0]} of {len(verdicts)} accepted, {counts[1]} in Transformers, {equal_count} equal verdicts")
    return name, None if equal_count > MIN_AGREEMENT * len(verdicts) else f"agreement is below {MIN_AGREEMENT}"


def compare_acceptance(options: argparse.Namespace) -> Outcomes:
    if not (options.directory / "config.json").exists():
        train_model(options.directory)
    (model, predictor), corpus, tokenizer = load_models(options.directory), read_tokens("docs"), build_byte_tokenizer()
    verdicts: dict[str, list[Verdict]] = {"first turns": [], "follow-ups": []}
    with torch.no_grad(), ExitStack() as stack:
        log = stack.enter_context(start_cluster(options, stack).open())
        for passage in corpus.chunk(PROMPT_COUNT):
            tokens = []
            for turn_verdicts, prompt in zip(verdicts.values(), passage.split(PROMPT_LENGTH)):
                tokens += prompt.tolist()
                body = {"prompt": tokens, "max_tokens": ANSWER_LENGTH, "temperature": 0, "logprobs": 0}
                [choice] = send_request(options.port, "/v1/completions", body)["choices"]
                tokens += [tokenizer.encode(text).ids[0] for text in choice["logprobs"]["tokens"]]
                turn_verdicts += list_verdicts(model, predictor, tokens, log.read())
    for turn, turn_verdicts in verdicts.items():
        for depth, name in enumerate(["depth 1", "depth 2", "deeper"], 1):
            selected = [verdict for verdict in turn_verdicts if min(verdict.depth, 3) == depth]
            yield summarize_verdicts(f"{turn}, {name}", selected)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for the trained model")
    parser.add_argument("--binary", default=REPOSITORY / "target/debug/layerpool")
    parser.add_argument("--port", type=int, default=22100, help="the first of eight on loopback")
    sys.exit(report_outcomes(compare_acceptance(parser.parse_args())))
