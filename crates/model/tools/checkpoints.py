"""Gives random models the quantized layouts of published checkpoints. Transformers decodes their weights."""

import json
import re
from pathlib import Path
from typing import Any

Json = dict[str, Any]

FP8_TILE_SIZE = 128
BLOCK_COLUMNS = 32
FP8_NAME_PATTERN = re.compile(r"(_proj|\.w[123]|\.w[qo]_[ab]|\.attn\.wkv)\.weight$")


def pack_experts(model: Any) -> Json:
    """Gives gpt-oss's experts random MXFP4 weights, and returns the state with those in the published layout."""
    import torch
    from transformers.integrations.mxfp4 import convert_moe_packed_tensors

    state = dict(model.state_dict())
    for name in [name for name in state if name.endswith((".experts.gate_up_proj", ".experts.down_proj"))]:
        expert_count, column_count, row_count = state[name].shape
        shape = (expert_count, row_count, column_count // 32)
        blocks = state[f"{name}_blocks"] = torch.randint(256, (*shape, 16), dtype=torch.uint8)
        scales = state[f"{name}_scales"] = torch.randint(120, 123, shape, dtype=torch.uint8)
        state.pop(name).copy_(convert_moe_packed_tensors(blocks, scales, dtype=torch.float32))
    return state


def round_to_q8_0(weights: Any, *, is_for_converter: bool) -> Any:
    """FP8 weights often lie midway between two codes, where llama.cpp's converter can round the other way."""
    blocks = weights.reshape(-1, BLOCK_COLUMNS)
    scales = blocks.abs().amax(1, keepdim=True) / 127
    codes = ((blocks * (1 / scales) if is_for_converter else blocks / scales) + 0.5 * blocks.sign()).trunc()
    return (codes * scales.half()).reshape(weights.shape)


def quantize_matrix(name: str, weights: Any, *, is_deepseek_v4: bool) -> tuple[Json, Any]:
    """Returns the stored tensors, and the weights that they stand for."""
    import torch
    from transformers.integrations.finegrained_fp8 import Fp8Dequantize

    row_count, column_count = weights.shape
    if is_deepseek_v4 and ".experts." in name:
        codes = torch.randint(-128, 128, (row_count, column_count // 2), dtype=torch.int8)
        scales = torch.randint(-7, -4, (row_count, column_count // BLOCK_COLUMNS)).exp2()
    else:
        scales = torch.randint(-9, -4, (-(-row_count // FP8_TILE_SIZE), -(-column_count // FP8_TILE_SIZE))).exp2()
        scales *= 1 if is_deepseek_v4 else 1 + torch.rand_like(scales)
        divisors = scales.kron(torch.ones(FP8_TILE_SIZE, FP8_TILE_SIZE))[:row_count, :column_count]
        codes = (0.5 * weights / divisors).to(torch.float8_e4m3fn)
    decoded = Fp8Dequantize(None).convert({"weight": codes, "weight_scale_inv": scales})["weight"]
    if is_deepseek_v4:
        stored_scales = {name.removesuffix("weight") + "scale": scales.to(torch.float8_e8m0fnu)}
    else:
        stored_scales = {f"{name}_scale_inv": scales}
    return {name: codes, **stored_scales}, decoded


def publish_name(name: str) -> str:
    """DeepSeek's name for a tensor that Transformers has saved."""
    name = name.removeprefix("model.").replace("embed_tokens", "embed").replace("hc_head.hc_", "hc_head_")
    return name.replace(".attn.norm.", ".attn.kv_norm.")


def publish_config(config: Json) -> None:
    """Replaces the keys that Transformers has saved with DeepSeek's."""
    rates, scaling = config.pop("compress_rates"), config.pop("rope_parameters")["compress"]
    config["compress_ratios"] = [rates.get(kind, 0) for kind in config.pop("layer_types")] + [0]
    config["num_hash_layers"] = config.pop("mlp_layer_types").count("hash_moe")
    config["rope_scaling"] = {key: scaling[key] for key in ["factor", "original_max_position_embeddings"]}
    config["rope_scaling"]["type"] = scaling["rope_type"]
    del config["partial_rotary_factor"]


def take_checkpoint(directory: Path) -> tuple[Json, Json]:
    """Returns the weights and the configuration in `directory`, and removes the files of the weights."""
    from safetensors.torch import load_file

    weights: Json = {}
    for path in sorted(directory.glob("model*.safetensors*")):
        weights |= load_file(path) if path.suffix == ".safetensors" else {}
        path.unlink()
    return weights, json.loads((directory / "config.json").read_text())


def write_checkpoint(model: Any, directory: Path, weights: Json, stored: Json, config: Json) -> Any:
    """Writes the `stored` tensors and `config`, and returns a model like `model` with the float `weights`."""
    from safetensors.torch import save_file

    weights_path = directory / "model.safetensors"
    save_file(weights, weights_path)
    float_model = type(model).from_pretrained(directory).eval()
    weights_path.unlink()
    save_file(stored, weights_path)
    (directory / "config.json").write_text(json.dumps(config))
    return float_model


def convert_to_int4(model: Any, directory: Path) -> Any:
    """Like `convert_to_fp8`, for the routed experts of Kimi K2.5. Its library, `compressed-tensors`, packs them."""
    import torch
    from compressed_tensors.compressors.pack_quantized.helpers import pack_to_int32

    weights, config = take_checkpoint(directory)
    weights = {name.replace(".model.blocks.", ".model.layers."): tensor for name, tensor in weights.items()}
    stored = dict(weights)
    for name in [name for name in weights if ".experts." in name]:
        row_count, column_count = shape = stored.pop(name).shape
        codes = torch.randint(-8, 8, shape, dtype=torch.int8)
        scales = (torch.rand(row_count, column_count // BLOCK_COLUMNS) * 0.4 / column_count**0.5).bfloat16()
        weights[name] = codes * scales.float().repeat_interleave(BLOCK_COLUMNS, dim=1)
        parts = {"packed": pack_to_int32(codes, 4).contiguous(), "scale": scales, "shape": torch.tensor(shape).int()}
        stored |= {f"{name}_{suffix}": tensor for suffix, tensor in parts.items()}
    scheme = {"type": "int", "num_bits": 4, "strategy": "group", "group_size": BLOCK_COLUMNS, "symmetric": True}
    config["text_config"]["quantization_config"] = {
        "quant_method": "compressed-tensors",
        "format": "pack-quantized",
        "config_groups": {"group_0": {"targets": ["Linear"], "weights": scheme}},
    }
    return write_checkpoint(model, directory, weights, stored, config)


def convert_to_fp8(model: Any, directory: Path, *, is_for_converter: bool) -> Any:
    """Quantizes the saved `model` in `directory`, and returns a float model with the resulting weights."""
    weights, config = take_checkpoint(directory)
    stored: Json = {}
    is_deepseek_v4 = config["model_type"] == "deepseek_v4"
    for name in sorted(filter(FP8_NAME_PATTERN.search, weights)):
        tensors, weights[name] = quantize_matrix(name, weights[name], is_deepseek_v4=is_deepseek_v4)
        stored |= tensors
        if tensors[name].is_floating_point():
            weights[name] = round_to_q8_0(weights[name], is_for_converter=is_for_converter)
    config["quantization_config"] = {"quant_method": "fp8", "weight_block_size": [FP8_TILE_SIZE] * 2}
    stored = weights | stored
    if is_deepseek_v4:
        stored = {publish_name(name): tensor for name, tensor in stored.items()}
        publish_config(config)
    return write_checkpoint(model, directory, weights, stored, config)
