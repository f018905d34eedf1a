#!/usr/bin/env python3
"""Compares each layer of random models with Transformers', on the same input rows and with sparse selections.

Rounding decides between two experts or positions whose scores nearly tie, and with random weights that choice changes
the logits of all later positions. Here each layer of Transformers gets layerpool's input, and selects by itself. So
every row must agree, unless Transformers' own scores tie in that row. Exits with status 1 if any case differs.
"""

import argparse
import re
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch
from checkpoints import BLOCK_COLUMNS
from compare_with_peers import (
    DEEPSEEK_V4,
    EXPERTS,
    LOGIT_TOLERANCE,
    MODELS,
    Json,
    Outcomes,
    evaluate_requests,
    report_outcomes,
    save_case,
)

SPARSE_NAMES = ["kimi_k25", "kimi_k25 INT4", "glm_moe_dsa", "glm_moe_dsa with YaRN", "glm5_next multimodal"]
CASES: dict[str, Json] = {
    **{name: MODELS[name] | EXPERTS for name in SPARSE_NAMES},
    "deepseek_v3": MODELS["deepseek_v3"],
    "deepseek_v4 FP8": DEEPSEEK_V4,
    "gpt_oss MXFP4": {"num_local_experts": 8},
    "qwen3_moe FP8": MODELS["qwen3_moe FP8"] | {"num_experts": 8},
}
# By the last word of a case's name, the parameters that layerpool stores quantized.
QUANTIZED_PATTERNS = {
    "INT4": r"\.experts\.",
    "MXFP4": r"\.experts\.\w+_proj$",
    "FP8": r"\.experts\.|(?<!compressor\.kv)(?<!indexer\.kv)(?<!compressor\.gate)(?<!indexer\.gate)_proj\.weight$",
}
# The largest gap between the last selected score and the next that is a tie, in deviations of the row's scores.
# A router's input has passed attention, whose cache has 16 bits. An indexer's is exact.
ROUTER_TIE_GAP = 0.005
INDEXER_TIE_GAP = 0.0005
# Indexers score more candidates than this, and routers fewer.
MAX_EXPERT_COUNT = 16
# A median over 1,000 rows varies by a few percent.
MAX_LOSS_RATIO = 1.1
# For a layer without quantized weights, whose error is that of its cache.
MIN_LOSS_LIMIT = 0.005
PRODUCT_NAMES = ["linear", "matmul", "bmm"]


def round_inputs(values: Any) -> Any:
    """To 8 bits, with a scale that also bounds the sums of pairs and of the magnitudes of octets."""
    blocks = values.reshape(-1, BLOCK_COLUMNS)
    pair_sums = blocks.reshape(-1, BLOCK_COLUMNS // 2, 2).sum(2).abs()
    octet_sums = blocks.abs().reshape(-1, 2, 4, 2, 2).sum((2, 4)).flatten(1)
    scales = torch.cat([blocks.abs(), pair_sums, octet_sums * 127 / 248], 1).amax(1, keepdim=True).clamp(1e-30) / 127
    return ((blocks / scales).round() * scales).reshape(values.shape)


class LayerObserver(torch.overrides.TorchFunctionMode):  # type: ignore[misc, unused-ignore]
    """Records the rows whose selections tie, and rounds the inputs of products with the `quantized` parameters."""

    def __init__(self, row_count: int, quantized: list[Any]) -> None:
        super().__init__()
        self.storage_addresses = {parameter.untyped_storage().data_ptr() for parameter in quantized}
        # An indexer's ties last until the next indexer, since later layers may share its selection.
        self.router_ties = self.indexer_ties = torch.zeros(row_count, dtype=torch.bool)

    def __torch_function__(
        self, function: Callable[..., Any], _types: Any, arguments: Any = (), options: Json | None = None
    ) -> Any:
        if function.__name__ in PRODUCT_NAMES and arguments[1].untyped_storage().data_ptr() in self.storage_addresses:
            arguments = (round_inputs(arguments[0]), *arguments[1:])
        result = function(*arguments, **(options or {}))
        if function.__name__ == "topk":
            self.record_ties(arguments[0], result.values.shape[-1])
        return result

    def record_ties(self, scores: Any, selected_count: int) -> None:
        scores = scores.reshape(-1, scores.shape[-1])
        if len(scores) != len(self.router_ties) or selected_count == scores.shape[1]:
            return
        last, first_other = scores.sort(descending=True).values[:, selected_count - 1 : selected_count + 1].T
        gaps = (last - first_other) / scores[scores.abs() < torch.finfo(scores.dtype).max].std()
        if scores.shape[1] > MAX_EXPERT_COUNT:
            self.indexer_ties = gaps < INDEXER_TIE_GAP
        else:
            self.router_ties = self.router_ties | (gaps < ROUTER_TIE_GAP)

    def take_ties(self) -> Any:
        ties, self.router_ties = self.router_ties | self.indexer_ties, torch.zeros_like(self.router_ties)
        return ties


def get_rows(output: Any) -> Any:
    """A layer may return its selection too."""
    return output[0] if isinstance(output, tuple) else output


def replace_rows(output: Any, rows: list[list[float]]) -> Any:
    """Each of `rows` may end with a token or a selection."""
    shape = get_rows(output).shape
    replacement = torch.tensor([row[: shape[2:].numel()] for row in rows]).reshape(shape)
    return (replacement, *output[1:]) if isinstance(output, tuple) else replacement


def run_layers(model: Any, tokens: Any, outputs: list[Any], quantized: list[Any]) -> tuple[Any, Any, Any]:
    """By layer and position: the rows of `outputs`, Transformers' own for those inputs, and whether a selection ties."""
    observer, results = LayerObserver(tokens.shape[1], quantized), list[tuple[Any, Any, Any]]()

    def replace_output(_module: Any, _inputs: Any, output: Any) -> Any:
        replacement = replace_rows(output, outputs[len(results)])
        results.append((get_rows(replacement)[0].flatten(1), get_rows(output)[0].flatten(1), observer.take_ties()))
        return replacement

    hooks = [layer.register_forward_hook(replace_output) for layer in model.get_decoder().layers]
    with observer:
        model(tokens)
    for hook in hooks:
        hook.remove()
    actual, expected, ties = (torch.stack(tensors) for tensors in zip(*results, strict=True))
    return actual, expected, ties


def measure_errors(actual: Any, expected: Any) -> Any:
    """The largest error of each row, in deviations of its layer's output."""
    return (actual - expected).abs().amax(2) / expected.std((1, 2))[:, None]


def check_float_layers(case_name: str, model: Any, tokens: Any, outputs: list[Any]) -> str | None:
    actual, expected, ties = run_layers(model, tokens, outputs, [])
    errors = measure_errors(actual, expected)
    is_different = ~(errors < LOGIT_TOLERANCE)
    print(
        f"{case_name}: largest error {errors[~ties].max():.4f} without a tie; {int(is_different.sum())} rows differ, "
        f"and {int(ties.sum())} of {ties.numel()} have a tie"
    )
    locations = (is_different & ~ties).nonzero().tolist()
    return f"these layers and positions differ without a tie: {locations[:10]}" if locations else None


def check_quantized_layers(case_name: str, model: Any, tokens: Any, outputs: list[Any]) -> str | None:
    """Each layer may lose only as much accuracy as Transformers does with the same rounding of its inputs."""
    pattern = QUANTIZED_PATTERNS[case_name.split()[-1]]
    quantized = [tensor for name, tensor in model.named_parameters() if re.search(pattern, name)]
    actual, exact, _ = run_layers(model, tokens, outputs, [])
    rounded = run_layers(model, tokens, outputs, quantized)[1]
    losses, expected_losses, differences = (
        measure_errors(*pair).median(1).values for pair in [(actual, exact), (rounded, exact), (actual, rounded)]
    )
    for title, errors in [("error", losses), ("Transformers' error", expected_losses), ("difference", differences)]:
        print(f"{case_name}, 8-bit inputs: median {title} by layer", *(f"{error:.4f}" for error in errors))
    limits = (MAX_LOSS_RATIO * expected_losses).clamp(min=MIN_LOSS_LIMIT)
    return None if (losses.maximum(differences) < limits).all() else f"an error exceeds its limit of {limits.tolist()}"


def compare_case(case_name: str, directory: str) -> Outcomes:
    model, tokens = save_case(case_name, CASES[case_name], directory)
    model.set_experts_implementation("eager")
    choices = [True, False] if case_name.split()[-1] in QUANTIZED_PATTERNS else [True]
    requests = [{"tokens": tokens[0].tolist(), "dequantizes_weights": choice} for choice in choices]
    float_answer, *quantized_answers = evaluate_requests(Path(directory), requests)
    yield case_name, check_float_layers(case_name, model, tokens, float_answer["outputs"])
    for answer in quantized_answers:
        yield f"{case_name}, 8-bit inputs", check_quantized_layers(case_name, model, tokens, answer["outputs"])


def compare_cases(case_names: list[str]) -> Outcomes:
    for case_name in case_names or CASES:
        with torch.no_grad(), tempfile.TemporaryDirectory() as directory:
            yield from compare_case(case_name, directory)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help="names in CASES [default: all]")
    sys.exit(report_outcomes(compare_cases(parser.parse_args().cases)))
