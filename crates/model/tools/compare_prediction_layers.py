#!/usr/bin/env python3
"""Compares the logits of random prediction layers with those of Transformers' `MtpModel`.

Exits with status 1 if any case differs.
"""

import argparse
import copy
import json
import sys
import tempfile
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
import transformers
from compare_layers import LayerObserver, get_rows, measure_errors, replace_rows
from compare_with_peers import (
    GLM5_NEXT,
    GLM_DSA,
    LOGIT_TOLERANCE,
    MODELS,
    SIZES,
    Json,
    Outcomes,
    build_byte_tokenizer,
    convert_to_gguf,
    create_model,
    evaluate_requests,
    report_outcomes,
)
from transformers.modeling_layers import MtpModel

LAYER_COUNT = 4
TOKEN_COUNT = 160
DRAFT_COUNT = 3
# 1% of a model's rows may follow layerpool.
MAX_TIE_COUNT = LAYER_COUNT * TOKEN_COUNT // 100
# The first positions show a key for position 0. The others cross the end of a page, and then exceed `index_topk`.
POSITION_RANGES = [range(5), range(60, 65), range(150, 155)]
# A list has an entry for the prediction layer too.
CASES: dict[str, Json] = {
    "deepseek_v3": MODELS["deepseek_v3"],
    "deepseek_v4": {**MODELS["deepseek_v4"], "n_routed_experts": 16, "compress_ratios": [0, 4, 128, 4, 0]},
    "glm4_moe": MODELS["glm4_moe"],
    "glm_moe_dsa": {**GLM_DSA, "index_topk": 120, "indexer_types": ["full", "shared", "shared", "shared", "full"]},
    "glm5_next": {
        **GLM5_NEXT,
        "index_topk": 120,
        "layer_types": ["linear_attention"] * 3 + ["indexed_attention"] * 2,
        "mlp_layer_types": ["dense"] + ["sparse"] * 4,
    },
    "qwen3_5_moe_text": {
        **MODELS["qwen3_5_moe_text"],
        "layer_types": ["linear_attention"] * 3 + ["full_attention"] * 2,
    },
}


def build_model(model_type: str, settings: Json) -> Any:
    """A model whose last layer has the tensors of a prediction layer, under their published names."""
    settings = settings | {"num_hidden_layers": LAYER_COUNT + 1}
    model = create_model(model_type, settings, is_multimodal=model_type == "glm5_next")
    decoder = model.get_decoder()
    layer, size = decoder.layers[-1], settings["hidden_size"]
    layer.enorm, layer.hnorm = copy.deepcopy(decoder.norm), copy.deepcopy(decoder.norm)
    if model_type == "deepseek_v4":
        layer.e_proj, layer.h_proj = (torch.nn.Linear(size, size, bias=False) for _ in range(2))
        layer.own_head = type(decoder.hc_head)(model.config)
    else:
        layer.eh_proj = torch.nn.Linear(2 * size, size, bias=False)
    if model_type == "glm5_next":
        del layer.attn_hc, layer.ffn_hc
    layer.shared_head = torch.nn.ModuleDict({"norm": copy.deepcopy(decoder.norm)})
    return model


def save_model(model: Any, directory: Path) -> None:
    model.save_pretrained(directory)
    build_byte_tokenizer().save(str(directory / "tokenizer.json"))
    config = json.loads((directory / "config.json").read_text())
    settings = config.get("text_config", config)
    settings |= {key: value[:LAYER_COUNT] for key, value in settings.items() if key.endswith("_types")}
    settings |= {"num_hidden_layers": LAYER_COUNT, "num_nextn_predict_layers": 1, "mtp_num_hidden_layers": 1}
    (directory / "config.json").write_text(json.dumps(config))


def rename_like_qwen(directory: Path) -> None:
    """Gives the prediction layer the names that it has in Qwen's checkpoints, which Transformers does not load."""
    stems = {
        "enorm": "pre_fc_norm_embedding",
        "hnorm": "pre_fc_norm_hidden",
        "eh_proj": "fc",
        "shared_head.norm": "norm",
    }
    path, prefix = directory / "model.safetensors", f"model.layers.{LAYER_COUNT}."
    tensors = safetensors.torch.load(path.read_bytes())
    for name in [name for name in tensors if name.startswith(prefix)]:
        stem, suffix = name.removeprefix(prefix).rsplit(".", 1)
        tensors[f"mtp.{stems.get(stem, 'layers.0.' + stem)}.{suffix}"] = tensors.pop(name)
    path.unlink()
    safetensors.torch.save_file(tensors, path)


def rename_like_deepseek_v4(directory: Path) -> None:
    path, prefix = directory / "model.safetensors", f"layers.{LAYER_COUNT}."
    tensors = safetensors.torch.load(path.read_bytes())
    for name in [name for name in tensors if prefix in name]:
        suffix = name.split(prefix)[1].removeprefix("shared_head.").replace("own_head.hc_", "hc_head_")
        tensors[f"mtp.0.{suffix}"] = tensors.pop(name)
    path.unlink()
    safetensors.torch.save_file(tensors, path)


class StreamPredictor:
    """DeepSeek V4's prediction layer, which `MtpModel` lacks: Transformers' modules, connected as in llama.cpp."""

    def __init__(self, model: Any) -> None:
        """Takes the last layer out of `model`, which then returns its residual streams."""
        model.model.norm = model.model.hc_head = torch.nn.Identity()
        self.decoder, self.output = copy.deepcopy(model.model), model.lm_head
        del model.model.layers[LAYER_COUNT:], self.decoder.layers[:LAYER_COUNT]
        self.layer = self.decoder.layers[0]

    def forward_layer(self, _index: int, states: Any, _positions: Any, _cache: None, input_ids: Any) -> Any:
        embedded = self.layer.e_proj(self.layer.enorm(self.decoder.embed_tokens(input_ids)))
        streams = embedded[:, :, None] + self.layer.h_proj(self.layer.hnorm(states))
        with self.layer.register_forward_pre_hook(lambda _module, _inputs: (streams,)):
            return self.decoder(input_ids, use_cache=False).last_hidden_state

    def shared_head(self, states: Any) -> Any:
        return self.output(self.layer.shared_head.norm(self.layer.own_head(states[None])))[0]


class PooledPredictor:
    """GLM-5.3-Flash's prediction layer, which has one residual stream: Transformers' modules, connected as in vLLM.

    layerpool counts the indexer's pools from position 0, where a row stands in that no other attends to.
    """

    def __init__(self, model: Any, first_token: Any) -> None:
        """Takes the last layer out of `model`."""
        self.model, self.first_token, self.layer = model, first_token, model.get_decoder().layers.pop(LAYER_COUNT)
        self.layer.self_attn.indexer.register_forward_hook(
            lambda _module, _inputs, positions: positions.masked_fill(positions == 0, -1)
        )

    def forward_layer(self, _index: int, states: Any, _positions: Any, _cache: None, input_ids: Any) -> Any:
        layer, tokens = self.layer, torch.cat([self.first_token, input_ids], dim=1)
        embedded, states = self.model.get_input_embeddings()(tokens), torch.cat([states[:, :1], states], dim=1)
        rows = layer.eh_proj(torch.cat([layer.enorm(embedded), layer.hnorm(states)], dim=2))
        token_counts = torch.arange(tokens.shape[1] + 1)[None]
        rows = (rows + layer.self_attn(layer.input_layernorm(rows), token_counts)[0])[:, 1:]
        return layer.shared_head.norm(rows + layer.mlp(layer.post_attention_layernorm(rows)))

    def shared_head(self, states: Any) -> Any:
        return self.model.lm_head(states)


def load_models(directory: Path) -> tuple[Any, Any]:
    """The model and its prediction layer, through Transformers' own loader."""
    model = transformers.AutoModelForCausalLM.from_pretrained(directory).eval()
    # Transformers has the layer's index in the published models, and does not declare the layer of every type.
    model._keys_to_ignore_on_load_unexpected = [rf"model\.layers\.{LAYER_COUNT}\..*"]
    model.config.num_mtp_layers = 1
    model.config.mtp_mlp_layer_types = ["sparse"]
    model.config.mtp_layer_types = getattr(model.config, "layer_types", [])[-1:]
    predictor: Any = MtpModel.from_pretrained(model).eval()
    # A layer with an indexer returns its selection too.
    predictor.layers[0].mtp_block.register_forward_hook(
        lambda _module, _inputs, output: output[0] if isinstance(output, tuple) else output
    )
    return model, predictor


def compute_states(model: Any, tokens: Any, outputs: list[Any]) -> tuple[Any, int]:
    """Transformers' own last states, and how many rows of its layers were replaced with those of `outputs`.

    A tie between two experts or positions would change the inputs of all later drafts. So a row is replaced if it
    differs and Transformers' own scores tie in it, and for no other reason.
    """
    observer, replaced_counts = LayerObserver(tokens.shape[1], []), list[int]()

    def resolve_ties(_module: Any, _inputs: Any, output: Any) -> Any:
        own_rows, other_rows = get_rows(output), get_rows(replace_rows(output, outputs[len(replaced_counts)]))
        errors = measure_errors(other_rows.flatten(2), own_rows.flatten(2))[0]
        is_replaced = observer.take_ties() & (errors >= LOGIT_TOLERANCE)
        own_rows[0, is_replaced] = other_rows[0, is_replaced]
        replaced_counts.append(int(is_replaced.sum()))

    hooks = [layer.register_forward_hook(resolve_ties) for layer in model.get_decoder().layers[:LAYER_COUNT]]
    with observer:
        states = model.model(tokens).last_hidden_state
    for hook in hooks:
        hook.remove()
    return states, sum(replaced_counts)


def compute_draft_logits(predictor: Any, states: Any, tokens: Any, draft_count: int) -> Any:
    """The logits of each draft after the model's `states`, if the earlier drafts are the following `tokens`."""
    for _ in range(draft_count):
        positions = torch.arange(1, states.shape[1] + 1)
        outputs = predictor.forward_layer(0, states, positions[None], None, input_ids=tokens[:, positions])
        states = torch.cat([states, outputs[:, -1:]], dim=1)
    return predictor.shared_head(states[0, -draft_count:])


def compare_case(model_type: str, directory: Path, converter_path: Path | None) -> Outcomes:
    torch.manual_seed(0)
    settings: Json = SIZES | CASES[model_type]
    if "rope_parameters" in settings:
        settings["rope_parameters"] |= {"rope_theta": 10000.0, "original_max_position_embeddings": 128}
    model = build_model(model_type, settings)
    for name, tensor in model.state_dict().items():
        if name.endswith(".tid2eid"):
            tensor.random_(settings["n_routed_experts"])
            continue
        # Norms differ strongly, so that applying a wrong one shows.
        deviation = 1.28 / tensor.shape[-1] ** 0.5 if tensor.dim() > 1 else 0.3 if "norm" in name else 0.08
        tensor.normal_(float("norm" in name or name.endswith("scale")), deviation)
    save_model(model, directory)
    tokens = torch.randint(256, (1, TOKEN_COUNT))
    if model_type == "deepseek_v4":
        rename_like_deepseek_v4(directory)
        predictor: Any = StreamPredictor(model)
    elif model_type == "glm5_next":
        predictor = PooledPredictor(model, tokens[:, :1])
    else:
        model, predictor = load_models(directory)
    if model_type.startswith("qwen"):
        rename_like_qwen(directory)
    model_path = convert_to_gguf(converter_path, directory) if converter_path else directory
    request = {"tokens": tokens[0].tolist()}
    answer, model_answer = evaluate_requests(
        model_path, [request | {"draft_count": DRAFT_COUNT}, request | {"dequantizes_weights": False}]
    )
    if "error" in answer:
        yield model_type, answer["error"]
        return
    states, tie_count = compute_states(model, tokens, model_answer["outputs"])
    print(f"{model_type}: {tie_count} of {LAYER_COUNT * TOKEN_COUNT} rows follow layerpool after a tie")
    yield f"{model_type} ties", None if tie_count <= MAX_TIE_COUNT else f"tie_count exceeds {MAX_TIE_COUNT}"
    actual = torch.tensor(answer["logits"])
    for positions in POSITION_RANGES:
        rows = [compute_draft_logits(predictor, states[:, : index + 1], tokens, DRAFT_COUNT) for index in positions]
        expected = torch.stack(rows)
        errors = (actual[positions] - expected).abs().amax(2).median(0).values / expected.std()
        name = f"{model_type} from position {positions.start}"
        print(f"{name}: relative logit error by depth", *(f"{error:.4f}" for error in errors))
        yield name, None if errors.max() < LOGIT_TOLERANCE else f"the error exceeds {LOGIT_TOLERANCE}"


def compare_cases(options: argparse.Namespace) -> Outcomes:
    for model_type in options.cases or CASES:
        with torch.no_grad(), tempfile.TemporaryDirectory() as directory:
            yield from compare_case(model_type, Path(directory), options.converter)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help="model types [default: all]")
    parser.add_argument("--converter", type=Path, help="llama.cpp's convert_hf_to_gguf.py, to run each model as GGUF")
    sys.exit(report_outcomes(compare_cases(parser.parse_args())))
