#!/usr/bin/env python3
"""Compares token ids and logits with Hugging Face Transformers and llama.cpp.

Needs `transformers` and `jinja2`, and `torch` for `logits`. Exits with status 1 if any case differs.
"""

import argparse
import importlib
import itertools
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any
from unittest import mock

import transformers
from checkpoints import convert_to_fp8, convert_to_int4, pack_experts

Json = dict[str, Any]
# The name of a case, and the difference if there is one.
Outcomes = Iterator[tuple[str, str | None]]

SAMPLES = [
    "Hello, world! It's 2027; they'VE paid $1,234,567.89 (3.14159e-10).",
    "Grüße aus Köln, l'été à Zürich, cafe\u0301, Đường, İstanbul, ſ, ǅ",
    "Привет, мир! Γειά σου. שלום עולם. مرحبا ١٢٣ नमस्ते दुनिया สวัสดีครับ",
    "你好，世界。こんにちは、カタカナ・ー 안녕하세요 １２３ ①½²",
    "👩‍👩‍👧‍👦 🏳️‍🌈 🇩🇪 👍🏽 ❤️ 𝔘𝔫𝔦 \U0010fffd",
    'fn main() {\n\tlet x = &mut y[0];  // \\n\r\n    println!("{x:?}");\n}\n',
    "  two leading,   three inner,\ttab\u00a0no-break\u3000wide\u2028line \n \n\n  \r\n trailing   ",
    "aaaaaaaaaaaaaaaaaaaaaaa=======================...!!!???___ ▁marker \x00\x01\x7f\x85\ufeff",
]

LLAMA3_ROPE = {"rope_type": "llama3", "factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0}
YARN_ROPE = {"rope_type": "yarn", "factor": 8.0}
EXPERTS = {
    "first_k_dense_replace": 1,
    "n_routed_experts": 16,
    "n_shared_experts": 2,
    "num_experts_per_tok": 4,
    "moe_intermediate_size": 64,
}
DEEPSEEK = {
    "rope_parameters": {**YARN_ROPE, "mscale": 0.707, "mscale_all_dim": 0.707},
    "num_key_value_heads": 4,
    "kv_lora_rank": 128,
    "qk_nope_head_dim": 64,
    "qk_rope_head_dim": 32,
    "v_head_dim": 64,
    **EXPERTS,
}
# All experts are active, so that rounding selects no other. compare_layers.py routes such cases sparsely.
KIMI_K25 = {**DEEPSEEK, "n_group": 1, "topk_group": 1, "routed_scaling_factor": 2.827, "n_routed_experts": 4}
GLM_DSA = {
    **DEEPSEEK,
    "rope_parameters": {"rope_type": "default"},
    "q_lora_rank": 64,
    "v_head_dim": 96,
    "index_n_heads": 32,
    "index_head_dim": 64,
    "index_topk": 100,
}
DEEPSEEK_V4 = {
    "num_key_value_heads": 1,
    "head_dim": 128,
    "qk_rope_head_dim": 32,
    "q_lora_rank": 64,
    "o_groups": 2,
    "o_lora_rank": 64,
    "n_routed_experts": 8,
    "index_n_heads": 32,
    "index_head_dim": 64,
    "index_topk": 40,
    "compress_ratios": [0, 4, 128, 4],
    "num_hash_layers": 2,
    "swiglu_limit": 1.5,
    "rope_parameters": YARN_ROPE,
}
QWEN35 = {
    "head_dim": 64,
    "linear_key_head_dim": 64,
    "linear_value_head_dim": 64,
    "linear_num_key_heads": 2,
    "linear_num_value_heads": 6,
}
QWEN35_MOE = {**QWEN35, "num_experts": 8, "moe_intermediate_size": 64, "shared_expert_intermediate_size": 96}
GLM5_NEXT = {
    **{key: value for key, value in GLM_DSA.items() if key != "rope_parameters"},
    "qk_rope_head_dim": 0,
    "mla_use_nope": True,
    "mlp_layer_types": ["dense", "sparse", "sparse", "sparse"],
    "linear_attn_config": {"head_dim": 64, "num_heads": 4, "short_conv_kernel_size": 4, "gate_lower_bound": -3.0},
    "index_kpool": 4,
    "swiglu_limit": 1.5,
    "rms_norm_eps": 0.01,
}
# The cases whose name ends with "multimodal" have the published layout, with this tower beside the text model.
VISION_TOWER = {"depth": 1, "hidden_size": 32, "intermediate_size": 32, "num_heads": 2, "out_hidden_size": 256}
KIMI_TOWER = {"num_hidden_layers": 1, "hidden_size": 32, "intermediate_size": 32, "num_attention_heads": 2}
# The first word of a name is the model type.
MODELS: dict[str, Json] = {
    "llama": {"rope_parameters": LLAMA3_ROPE, "attention_bias": True},
    "mistral": {"rope_parameters": {"rope_type": "linear", "factor": 2.0}},
    "qwen2": {"rope_parameters": YARN_ROPE, "tie_word_embeddings": True},
    "qwen3": {"head_dim": 128},
    "qwen3_moe": {"num_experts": 8, "num_experts_per_tok": 2, "moe_intermediate_size": 64, "norm_topk_prob": True},
    "qwen3_5_text": {**QWEN35, "rope_parameters": YARN_ROPE, "full_attention_interval": 2},
    "qwen3_5_moe_text": {
        **QWEN35_MOE,
        "linear_value_head_dim": 96,
        "layer_types": ["linear_attention", "full_attention", "linear_attention", "linear_attention"],
        "attention_bias": True,
    },
    "qwen3_5 multimodal": {**QWEN35, "tie_word_embeddings": True},
    "qwen3_5_moe multimodal": QWEN35_MOE,
    "granitemoe": {"embedding_multiplier": 12.0, "residual_multiplier": 0.22, "attention_multiplier": 0.1},
    "deepseek_v2": {**DEEPSEEK, "q_lora_rank": None},
    "deepseek_v3": {**DEEPSEEK, "q_lora_rank": 64, "n_group": 4, "topk_group": 2},
    "glm4_moe": {**EXPERTS, "attention_bias": True, "use_qk_norm": True, "routed_scaling_factor": 2.5},
    "minimax_m2": {"num_local_experts": 8, "num_experts_per_tok": 2, "rotary_dim": 64},
    "smollm3": {"no_rope_layers": [1, 0, 0, 1], "tie_word_embeddings": False},
    "glm_moe_dsa": {**GLM_DSA, "indexer_types": ["full", "shared", "full", "shared"]},
    # All experts are active, so that rounding selects no other.
    "glm_moe_dsa with YaRN": {
        **GLM_DSA,
        "num_experts_per_tok": 16,
        "rope_parameters": DEEPSEEK["rope_parameters"],
        "index_topk": 400,
    },
    # All experts are active, because a recurrent layer carries one row's other expert into all later selections.
    "glm5_next multimodal": {
        **GLM5_NEXT,
        "layer_types": ["linear_attention", "indexed_attention"] * 2,
        "n_routed_experts": 4,
    },
    "glm5_next shared selection multimodal": {
        **GLM5_NEXT,
        "layer_types": ["linear_attention", "full_attention", "full_attention", "linear_attention"],
        "indexer_types": ["full", "full", "shared", "full"],
        "index_kpool": 32,
        "index_topk": 288,
    },
    "gpt_oss": {
        "num_local_experts": 8,
        "sliding_window": 100,
        "layer_types": ["sliding_attention", "full_attention", "full_attention", "sliding_attention"],
        "swiglu_alpha": 1.3,
        "swiglu_limit": 1.5,
        "rope_parameters": {**YARN_ROPE, "truncate": False},
    },
    "qwen3_moe FP8": {"num_experts": 2, "moe_intermediate_size": 256},
    "deepseek_v4": {**DEEPSEEK_V4, "sliding_window": 20, "hc_mult": 3, "hc_sinkhorn_iters": 2, "hc_eps": 0.05},
    "deepseek_v4 FP8": {**DEEPSEEK_V4, "n_routed_experts": 2, "num_hidden_layers": 3, "index_topk": 200},
    "gpt_oss MXFP4": {"num_local_experts": 2},
    "deepseek_v2 groups": {**DEEPSEEK, "topk_method": "group_limited_greedy", "n_group": 4, "topk_group": 2},
    "deepseek_v3 like Kimi K2": {
        **DEEPSEEK,
        "n_group": 1,
        "topk_group": 1,
        "rope_parameters": {**YARN_ROPE, "mscale": 1.0, "mscale_all_dim": 1.0, "beta_fast": 1.0},
    },
    "kimi_k25": KIMI_K25,
    "kimi_k25 INT4": KIMI_K25,
    "deepseek_v3 without mscale": {**DEEPSEEK, "rope_parameters": {**YARN_ROPE, "mscale_all_dim": 1.0}},
    "qwen3 mscale": {"rope_parameters": {**YARN_ROPE, "mscale": 1.0, "mscale_all_dim": 0.5}},
    "qwen3 attention_factor": {"rope_parameters": {**YARN_ROPE, "attention_factor": 0.8}},
}
MINIMAL_DEEPSEEK = {"n_routed_experts": 32, "kv_lora_rank": 128, "num_key_value_heads": 4, "num_experts_per_tok": 8}
# The `config.json` of these has only the given keys and `SIZES`, so both implementations apply their defaults.
MINIMAL_MODELS: dict[str, Json] = {
    **{model_type: {} for model_type in ["llama", "mistral", "qwen2", "qwen3", "smollm3"]},
    **{model_type: {"num_local_experts": 8} for model_type in ["granitemoe", "minimax_m2", "gpt_oss"]},
    "glm4_moe": {"n_routed_experts": 16},
    "deepseek_v4": {"num_key_value_heads": 1, "n_routed_experts": 8, "index_topk": 100},
    "deepseek_v3": MINIMAL_DEEPSEEK,
    "deepseek_v2": {**MINIMAL_DEEPSEEK, "moe_intermediate_size": 64},
    "qwen3_moe": {"num_experts": 8},
    "qwen3_5_text": {},
    "qwen3_5_moe_text": {"num_experts": 8},
    "glm_moe_dsa": {**MINIMAL_DEEPSEEK, "index_topk": 300, "index_topk_freq": 2},
    "glm5_next": {**MINIMAL_DEEPSEEK, "n_routed_experts": 8, "index_topk": 160},
    "glm_moe_dsa pattern": {**MINIMAL_DEEPSEEK, "index_topk": 300, "index_topk_pattern": "FSSF"},
}
SIZES = {
    "vocab_size": 272,
    "hidden_size": 256,
    "intermediate_size": 128,
    "num_hidden_layers": 4,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "num_experts_per_tok": 2,
    "max_position_embeddings": 1024,
    **dict.fromkeys(["pad_token_id", "bos_token_id", "eos_token_id"], 0),
}
# The median over positions of the largest logit error, relative to the logits' deviation. The KV cache has 16 bits.
LOGIT_TOLERANCE = 0.02
# Products with quantized weights round their inputs to 8 bits, so only the same weights as floats meet that.
QUANTIZED_LOGIT_TOLERANCE = 0.2
# The shortfall of a selection, in 99% of the rows. In the others, rounding may have selected another expert.
SELECTION_TOLERANCE = 0.005
# The same for every row of the first indexer, whose inputs are exact.
FIRST_SELECTION_TOLERANCE = 0.0005
SHORT_POSITIONS = slice(0, 300)
# From position 512, a query attends to three or more chunks.
LONG_POSITIONS = slice(512, 1000)


def evaluate_requests(model_path: Path, requests: list[Json]) -> list[Json]:
    command = ["cargo", "run", "--quiet", "--example", "evaluate", "--", str(model_path)]
    lines = "".join(json.dumps(request) + "\n" for request in requests)
    result = subprocess.run(command, input=lines, stdout=subprocess.PIPE, text=True, check=True)
    return [json.loads(line) for line in result.stdout.splitlines()]


def describe_difference(answer: Json, expected: list[int]) -> str | None:
    actual = answer.get("tokens")
    if actual is None or actual == expected:
        return answer.get("error")
    index = next(index for index in range(len(actual) + 1) if actual[index : index + 1] != expected[index : index + 1])
    return f"at index {index}: {actual[index : index + 8]}, expected {expected[index : index + 8]}"


def generate_texts(count: int) -> list[str]:
    """The samples, then seeded mixtures of their fragments."""
    generator, corpus = random.Random(0), "".join(SAMPLES)

    def draw_fragment() -> str:
        start = generator.randrange(len(corpus))
        return corpus[start : start + generator.randint(1, 12)]

    return SAMPLES + ["".join(draw_fragment() for _ in range(20)) for _ in range(count)]


def compare_tokens(options: argparse.Namespace) -> Outcomes:
    if options.model.is_dir():
        # This class applies tokenizer.json as it is.
        encode_text = transformers.PreTrainedTokenizerFast.from_pretrained(options.model).encode
        texts = generate_texts(5000)
    else:

        def encode_text(text: str) -> list[int]:
            command = [options.llama_cpp / "llama-tokenize", "-m", options.model, "--ids", "--stdin", "--no-escape"]
            output = subprocess.run(command, input=text.encode(), capture_output=True, check=True).stdout
            return list(json.loads(output))

        # Each call loads the vocabulary, so the mixtures are joined.
        texts = [*SAMPLES, "".join(generate_texts(5000))]
    answers = evaluate_requests(options.model, [{"text": text} for text in texts])
    for text, answer in zip(texts, answers, strict=True):
        yield repr(text[:60]), describe_difference(answer, encode_text(text))


def convert_to_gguf(converter_path: Path, directory: Path) -> Path:
    """The converter recognizes only published vocabularies, so it is given the name of the pre-tokenizer."""
    script = (
        "import conversion.base, runpy, sys; conversion.base.TextModel.get_vocab_base_pre = lambda *_: 'gpt-2';"
        "runpy.run_path(sys.argv.pop(1), run_name='__main__')"
    )
    output_path = directory / "model.gguf"
    arguments = [str(converter_path), str(directory), "--outtype", "f32", "--outfile", str(output_path)]
    config_text = (directory / "config.json").read_text()
    if "qwen3_5" in config_text and "mtp_num_hidden_layers" not in config_text:
        # Transformers saves no prediction layer, which the converter otherwise requires.
        arguments.append("--no-mtp")
    subprocess.run([sys.executable, "-c", script, *arguments], check=True)
    return output_path


def follow_selections(
    model_type: str, selections: list[list[list[int]]], shortfalls: list[list[float]]
) -> AbstractContextManager[object]:
    """Replaces the selections of Transformers' indexers with `selections`, which has the last rows of each indexer.

    Rounding decides among nearly equal scores, and with random weights one other position in five rows changes the
    logits of most later rows by several percent. So selections are compared by themselves: `shortfalls` receives, for
    each of those rows, how far its lowest selected score is below Transformers' own, in deviations.
    """
    import torch

    name = "glm5_next" if model_type == "glm5_next" else "glm_moe_dsa"
    modeling = importlib.import_module(f"transformers.models.{name}.modeling_{name}")
    select_indices, layers = modeling.select_topk_indices, iter(selections)

    def replace_indices(scores: Any, budget: int) -> Any:
        positions, indices = torch.tensor(next(layers)), select_indices(scores, budget)
        rows = (0, slice(-len(positions), None))
        expected, actual = (scores[rows].gather(1, selected).amin(1) for selected in (indices[rows], positions))
        shortfalls.append(((expected - actual) / scores[scores.isfinite()].std()).tolist())
        indices[rows] = positions
        return indices

    return mock.patch.object(modeling, "select_topk_indices", replace_indices)


def create_model(model_type: str, settings: Json, *, is_multimodal: bool) -> Any:
    if not is_multimodal:
        config = transformers.AutoConfig.for_model(model_type, **settings)
        return transformers.AutoModelForCausalLM.from_config(config).eval()
    parts = {"text_config": settings, "vision_config": KIMI_TOWER if model_type == "kimi_k25" else VISION_TOWER}
    is_tied = settings.get("tie_word_embeddings", False)
    config = transformers.AutoConfig.for_model(model_type, **parts, tie_word_embeddings=is_tied)
    return transformers.AutoModelForImageTextToText.from_config(config).eval()


def build_byte_tokenizer() -> Any:
    import tokenizers

    alphabet = sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet())
    # The converter requires a merge, and GLM's control tokens.
    token_ids = {text: index for index, text in enumerate([*alphabet, "ab"])}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(token_ids, [("a", "b")]))
    tokenizer.add_special_tokens(["<|endoftext|>", "[gMASK]", "<|user|>", "<|observation|>"])
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=False)
    return tokenizer


def save_case(case_name: str, settings: Json, directory: str, *, is_for_converter: bool = False) -> tuple[Any, Any]:
    """Saves a seeded random model as sharded safetensors. Returns that model with float weights, and a prompt."""
    import torch

    model_type = case_name.split()[0]
    torch.manual_seed(0)
    if "rope_parameters" in settings:
        rope = {"rope_theta": 10000.0, "original_max_position_embeddings": 128, **settings["rope_parameters"]}
        settings = {**settings, "rope_parameters": rope}
    is_multimodal = case_name.endswith("multimodal") or model_type in ("glm5_next", "kimi_k25")
    model = create_model(model_type, SIZES | settings, is_multimodal=is_multimodal)
    config = model.config
    tokens = torch.randint(256, (1, SHORT_POSITIONS.stop))
    with torch.no_grad():
        for name, tensor in model.state_dict().items():
            if name.endswith(".tid2eid"):
                tensor.random_(config.n_routed_experts)
                continue
            tensor.normal_(float("norm" in name), 1.28 / tensor.shape[-1] ** 0.5 if tensor.dim() > 1 else 0.08)
            if name.endswith(".sinks"):
                tensor.normal_(4.0, 1.0)
            if name.endswith(("_hc.scale", ".hc_scale", "_hc.base", ".hc_base", ".position_bias")):
                tensor.normal_(float(name.endswith("scale")), 0.5)
            if name.endswith(".dt_bias"):
                # Some heads then remember hundreds of positions.
                tensor.normal_(-4.0, 2.0)
            if name.endswith(".A_log"):
                tensor.normal_(0.0, 0.5)
            if "q_proj" in name:
                # Granite's default multiplier of 1 would give scores 8 times as large as the other cases'.
                tensor /= max(1.0, 8 * getattr(config, "attention_multiplier", 0.0))
        tokens = torch.cat([tokens, torch.randint(256, (1, LONG_POSITIONS.stop - SHORT_POSITIONS.stop))], dim=1)
        state = pack_experts(model) if case_name.endswith("MXFP4") else None
        model.save_pretrained(directory, max_shard_size="1MB", state_dict=state)
        build_byte_tokenizer().save(f"{directory}/tokenizer.json")
        if case_name.endswith("defaults"):
            names = {"model_type": model_type, "architectures": [type(model).__name__]}
            Path(directory, "config.json").write_text(json.dumps(names | SIZES | settings))
        if case_name.endswith("FP8"):
            model = convert_to_fp8(model, Path(directory), is_for_converter=is_for_converter)
        if case_name.endswith("INT4"):
            model = convert_to_int4(model, Path(directory))
    return model, tokens


def compare_logits(options: argparse.Namespace) -> Outcomes:
    """Runs a random model of each type in both implementations."""
    import torch

    minimal_models = {f"{model_type} defaults": settings for model_type, settings in MINIMAL_MODELS.items()}
    cases = MODELS | minimal_models
    for case_name in options.cases or cases:
        model_type = case_name.split()[0]
        with torch.no_grad(), tempfile.TemporaryDirectory() as directory:
            model, tokens = save_case(case_name, cases[case_name], directory, is_for_converter=bool(options.converter))
            model_path = convert_to_gguf(options.converter, Path(directory)) if options.converter else Path(directory)
            [answer] = evaluate_requests(model_path, [{"tokens": tokens[0].tolist()}])
            shortfalls: list[list[float]] = []
            with follow_selections(model_type, answer.get("selections", []), shortfalls):
                expected = None if "error" in answer else model(tokens).logits[0]
        if expected is None:
            yield case_name, answer["error"]
            continue
        if shortfalls:
            yield f"{case_name}, selections", check_selections(shortfalls)
        for title, logits, tolerance in [
            (case_name, answer["logits"], LOGIT_TOLERANCE),
            (f"{case_name}, 8-bit inputs", answer["quantized_logits"], QUANTIZED_LOGIT_TOLERANCE),
        ]:
            if logits is not None:
                yield from check_logits(title, torch.tensor(logits), expected, tolerance)[: 1 + options.long_context]


def check_selections(shortfalls: list[list[float]]) -> str | None:
    first_maximum, percentile = max(shortfalls[0]), statistics.quantiles(itertools.chain(*shortfalls), n=100)[-1]
    if first_maximum < FIRST_SELECTION_TOLERANCE and percentile < SELECTION_TOLERANCE:
        return None
    return f"the first indexer's largest shortfall is {first_maximum}, and the 99th percentile of all {percentile}"


def check_logits(title: str, actual: Any, expected: Any, tolerance: float) -> list[tuple[str, str | None]]:
    """The outcomes for `SHORT_POSITIONS` and for `LONG_POSITIONS`."""
    errors = (actual - expected).abs().amax(1)
    error, long_error = (
        float(errors[positions].median() / expected[positions].std()) for positions in (SHORT_POSITIONS, LONG_POSITIONS)
    )
    suffix, difference = f"from position {LONG_POSITIONS.start}", f"the error exceeds {tolerance}"
    print(f"{title}: relative logit error {error:.4f}, and {long_error:.4f} {suffix}")
    return [
        (title, None if error < tolerance else difference),
        (f"{title} {suffix}", None if long_error < tolerance else difference),
    ]


def measure_speed(options: argparse.Namespace) -> Outcomes:
    tokenizer = transformers.PreTrainedTokenizerFast.from_pretrained(options.model)
    text, repeat_count = options.text.read_text(), 5
    for answer in evaluate_requests(options.model, [{"text": text}] * repeat_count):
        start = time.perf_counter()
        expected = tokenizer.encode(text)
        peer_seconds = time.perf_counter() - start
        print(f"{len(expected)} tokens: {answer['seconds'] * 1000:.1f} ms, Transformers {peer_seconds * 1000:.1f} ms")
        yield options.text.name, describe_difference(answer, expected)


def report_outcomes(pending_outcomes: Outcomes) -> int:
    """Returns the exit status."""
    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    outcomes = list(pending_outcomes)
    failures = [f"{name}: {difference}" for name, difference in outcomes if difference]
    print(*failures[:200], f"{len(outcomes) - len(failures)} of {len(outcomes)} cases agree", sep="\n")
    return 1 if failures or not outcomes else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    tokens = commands.add_parser("tokens", help="a directory against Transformers, or a GGUF file against llama.cpp")
    tokens.add_argument("model", type=Path)
    tokens.add_argument("--llama-cpp", type=Path, default=Path(), help="the directory of llama-tokenize")
    tokens.set_defaults(compare=compare_tokens)
    speed = commands.add_parser("speed", help="times the tokenization of a text file")
    speed.add_argument("model", type=Path)
    speed.add_argument("text", type=Path)
    speed.set_defaults(compare=measure_speed)
    logits = commands.add_parser("logits", help="random models of every architecture")
    logits.add_argument("cases", nargs="*", help="names in MODELS [default: all]")
    logits.add_argument("--converter", type=Path, help="llama.cpp's convert_hf_to_gguf.py, to run each model as GGUF")
    logits.add_argument("--long-context", action="store_true", help="applies the tolerance from position 512 too")
    logits.set_defaults(compare=compare_logits)
    options = parser.parse_args()
    return report_outcomes(options.compare(options))


if __name__ == "__main__":
    sys.exit(main())
