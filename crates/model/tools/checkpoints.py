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


def round_to_q8_0(weights: Any) -> Any:
    blocks = weights.reshape(-1, BLOCK_COLUMNS)
    scales = blocks.abs().amax(1, keepdim=True) / 127
    codes = (blocks / scales + 0.5 * blocks.sign()).trunc()
    return (codes * scales.half()).reshape(weights.shape)


def quantize_matrix(name: str, weights: Any, *, is_deepseek_v4: bool) -> tuple[Json, Any]:
    """Returns the stored tensors, and the weights that layerpool should derive from them."""
    import torch
    from transformers.integrations.finegrained_fp8 import Fp8Dequantize

    row_count, column_count = weights.shape
    is_fp4 = is_deepseek_v4 and ".experts." in name
    if is_fp4:
        codes = torch.randint(-128, 128, (row_count, column_count // 2), dtype=torch.int8)
        scales = torch.randint(-7, -4, (row_count, column_count // BLOCK_COLUMNS)).exp2()
    else:
        scales = torch.randint(-9, -4, (-(-row_count // FP8_TILE_SIZE), -(-column_count // FP8_TILE_SIZE))).exp2()
        scales *= 1 if is_deepseek_v4 else 1 + torch.rand_like(scales)
        divisors = scales.kron(torch.ones(FP8_TILE_SIZE, FP8_TILE_SIZE))[:row_count, :column_count]
        codes = (weights / divisors).to(torch.float8_e4m3fn)
    decoded = Fp8Dequantize(None).convert({"weight": codes, "weight_scale_inv": scales})["weight"]
    if is_deepseek_v4:
        stored_scales = {name.removesuffix("weight") + "scale": scales.to(torch.float8_e8m0fnu)}
    else:
        stored_scales = {f"{name}_scale_inv": scales}
    return {name: codes, **stored_scales}, decoded if is_fp4 else round_to_q8_0(decoded)


def convert_to_fp8(model: Any, directory: Path) -> Any:
    """Quantizes the saved `model` in `directory`, and returns a float model with the resulting weights."""
    from safetensors.torch import load_file, save_file

    weights: Json = {}
    stored: Json = {}
    for path in sorted(directory.glob("model*.safetensors*")):
        weights |= load_file(path) if path.suffix == ".safetensors" else {}
        path.unlink()
    config = json.loads((directory / "config.json").read_text())
    is_deepseek_v4 = config["model_type"] == "deepseek_v4"
    for name in sorted(filter(FP8_NAME_PATTERN.search, weights)):
        tensors, weights[name] = quantize_matrix(name, weights[name], is_deepseek_v4=is_deepseek_v4)
        stored |= tensors
    weights_path = directory / "model.safetensors"
    save_file(weights, weights_path)
    float_model = type(model).from_pretrained(directory).eval()
    weights_path.unlink()
    config["quantization_config"] = {"quant_method": "fp8", "weight_block_size": [FP8_TILE_SIZE] * 2}
    stored = weights | stored
    save_file(stored, weights_path)
    (directory / "config.json").write_text(json.dumps(config))
    return float_model
