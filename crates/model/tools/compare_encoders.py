#!/usr/bin/env python3
"""Compares answers about images with Transformers, through the APIs of the reference and of a node.

The comparison covers the decoders, the processor, the template, the
vision tower and the positions. Needs PyTorch, Transformers and Pillow. The `mmproj` case also needs the path of
llama.cpp's `convert_hf_to_gguf.py` in LLAMA_CPP_CONVERTER.
"""

import argparse
import base64
import contextlib
import io
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import tokenizers
import torch
import transformers
from compare_with_peers import convert_to_gguf
from huggingface_hub import snapshot_download
from PIL import Image, ImageDraw, ImageOps

SMOLVLM = "HuggingFaceTB/SmolVLM-256M-Instruct"
# The decoder's attention has 16-bit operands.
MAX_LOGPROB_ERROR = 0.02
EXIF_ORIENTATION = 274
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
QWEN_TEMPLATE = (
    "{% for message in messages %}<|im_start|>{{ message.role }}: {% for part in message.content %}"
    "{{ part.text if part.type == 'text' else '<|vision_start|><|image_pad|><|vision_end|>' }}"
    "{% endfor %}<|im_end|>{% endfor %}<|im_start|>assistant:"
)

# The directory that Transformers reads, the source that layerpool reads, and the sizes of each conversation's images.
Case = tuple[Path, Path, list[list[tuple[int, int]]]]


def draw_image(size: tuple[int, int], orientation: int) -> bytes:
    noise = np.random.default_rng(size).integers(170, 256, (size[1], size[0], 3), np.uint8)
    image, exif, file = Image.fromarray(noise), Image.Exif(), io.BytesIO()
    ImageDraw.Draw(image).ellipse((0, 0, size[0] // 2, size[1] // 2), "red")
    ImageDraw.Draw(image).text((size[0] // 3, size[1] // 2), "Oak", "navy", font_size=min(size) // 3)
    exif[EXIF_ORIENTATION] = orientation
    image.save(file, "PNG", exif=exif)
    return file.getvalue()


def save_random_model(config: Any, directory: Path) -> None:
    torch.manual_seed(1)
    model: Any = transformers.AutoModelForImageTextToText.from_config(config, dtype=torch.float32)
    for name, parameter in model.named_parameters():
        deviation = 0.2 if parameter.ndim == 1 else 1.5 / parameter[0].numel() ** 0.5
        mean = float(parameter.data.mean()) if "norm" in name else 0
        parameter.data.normal_(mean, 0.5 if "position" in name or "pos_embed" in name else deviation)
    model.save_pretrained(directory)


def prepare_idefics(directory: Path) -> Case:
    config: Any = transformers.AutoConfig.from_pretrained(SMOLVLM, scale_factor=2)
    sizes = {"hidden_size": 96, "intermediate_size": 144, "num_hidden_layers": 2, "num_attention_heads": 3}
    config.text_config.update(sizes)
    config.vision_config.update(sizes | {"image_size": 80, "patch_size": 8, "num_attention_heads": 4})
    save_random_model(config, directory)
    processor = load_processor(SMOLVLM)
    processor.image_seq_len = 25
    processor.image_processor.size = {"longest_edge": 240}
    processor.image_processor.max_image_size = {"longest_edge": 80}
    processor.save_pretrained(directory)
    image_sizes = [(333, 200), (40, 77), (900, 100), (240, 240), (500, 333), (61, 50), (130, 390)]
    return directory, directory, [*([size] for size in image_sizes), image_sizes[:3]]


def prepare_smolvlm(_: Path) -> Case:
    directory = Path(snapshot_download(SMOLVLM, allow_patterns=["*.json", "model.safetensors"]))
    return directory, directory, [[(1000, 240)], [(2500, 1700)]]


def prepare_qwen(directory: Path) -> Case:
    characters = sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet())
    vocabulary = {text: index for index, text in enumerate([*characters, "th"])}
    tokenizer: Any = transformers.Qwen2Tokenizer(vocab=vocabulary, merges=[("t", "h")])  # type: ignore[list-item]
    names = ["im_start", "im_end", "vision_start", "vision_end", "image_pad", "video_pad"]
    tokenizer.add_tokens([f"<|{name}|>" for name in names], special_tokens=True)
    ids = {f"{name.removesuffix('_pad')}_token_id": tokenizer.vocab[f"<|{name}|>"] for name in names[2:]}
    rope = {"rope_type": "default", "rope_theta": 50, "partial_rotary_factor": 0.5, "mrope_section": [7, 5, 4]}
    text = {"hidden_size": 128, "intermediate_size": 96, "num_hidden_layers": 4, "full_attention_interval": 2}
    text |= {"vocab_size": len(tokenizer), "num_attention_heads": 2, "num_key_value_heads": 1, "head_dim": 64}
    text |= {"linear_num_key_heads": 1, "linear_num_value_heads": 2}
    # The heads have 72 values, as in the large models.
    vision = {"depth": 2, "hidden_size": 144, "intermediate_size": 200, "num_heads": 2, "out_hidden_size": 128}
    parts = {"text_config": text | {"rope_parameters": rope}, "vision_config": vision | {"num_position_embeddings": 49}}
    save_random_model(transformers.AutoConfig.for_model("qwen3_5", **parts, **ids), directory)
    tokenizer.chat_template = QWEN_TEMPLATE
    tokenizer.save_pretrained(directory)
    settings = {
        "processor_class": "Qwen3VLProcessor",
        "image_processor_type": "Qwen2VLImageProcessor",
        "size": {"shortest_edge": 1 << 16, "longest_edge": 1 << 20},
        "patch_size": 16,
        **dict.fromkeys(["image_mean", "image_std"], (0.5, 0.4, 0.3)),
    }
    (directory / "preprocessor_config.json").write_text(json.dumps(settings))
    return directory, directory, [[(333, 200)], [(40, 77)], [(1500, 1000)], [(400, 272), (100, 900), (256, 256)]]


def prepare_qwen_gguf(directory: Path) -> Case:
    _, _, conversations = prepare_qwen(directory)
    converter_path, source = Path(os.environ["LLAMA_CPP_CONVERTER"]), directory / "gguf"
    source.mkdir()
    os.environ["PYTHONPATH"] = str(converter_path.parent)
    convert_to_gguf(converter_path, directory).rename(source / "model.gguf")
    arguments = [str(directory), "--mmproj", "--outtype", "f32", "--outfile", str(source / "mmproj-F32.gguf")]
    subprocess.run([sys.executable, converter_path, *arguments], check=True)
    return directory, source, conversations


CASES: dict[str, Callable[[Path], Case]] = {
    "idefics3": prepare_idefics,
    "smolvlm-256m": prepare_smolvlm,
    "qwen3_5": prepare_qwen,
    "qwen3_5-mmproj": prepare_qwen_gguf,
}


def load_processor(source: str | Path) -> Any:
    library: Any = transformers
    if library.AutoConfig.from_pretrained(source).model_type == "idefics3":
        return library.AutoProcessor.from_pretrained(source, backend="pil")
    # The video processor would need torchvision.
    library.Qwen3VLProcessor.check_argument_for_proper_class = lambda *_: None
    tokenizer = library.AutoTokenizer.from_pretrained(source)
    image_processor = library.Qwen2VLImageProcessorPil.from_pretrained(source)
    return library.Qwen3VLProcessor(image_processor, tokenizer, chat_template=tokenizer.chat_template)


@contextlib.contextmanager
def start_server(*command: str | Path) -> Iterator[str]:
    with subprocess.Popen(
        [*command, "--api-listen", "127.0.0.1:0"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        try:
            url = next(match[0] for line in process.stdout or [] if (match := re.search(r"http://[\d.:]+", line)))
            for _ in range(600):
                with contextlib.suppress(OSError):
                    OPENER.open(f"{url}/health").close()
                    break
                time.sleep(0.1)
            yield f"{url}/v1"
        finally:
            process.kill()


def post_json(url: str, body: object) -> Any:
    with OPENER.open(urllib.request.Request(url, json.dumps(body).encode())) as response:
        return json.load(response)


def compare_answer(url: str, node_url: str, model: Any, processor: Any, files: list[bytes]) -> float:
    """Returns the largest error of the most likely tokens' log-probabilities."""

    def build_messages(build_part: Callable[[bytes], object]) -> list[object]:
        parts = [*map(build_part, files), {"type": "text", "text": "Describe the image."}]
        if len(files) > 1:
            parts.insert(1, {"type": "text", "text": "Compare that with these:"})
        return [{"role": "user", "content": parts}]

    messages = build_messages(
        lambda file: {"type": "image_url", "image_url": f"data:image/png;base64,{base64.b64encode(file).decode()}"}
    )
    body = {"messages": messages, "max_tokens": 12, "temperature": 0, "logprobs": True, "top_logprobs": 10}
    start_time = time.monotonic()
    response = post_json(f"{url}/chat/completions", body)
    own_seconds = time.monotonic() - start_time
    assert post_json(f"{node_url}/chat/completions", body)["choices"] == response["choices"]
    text = processor.apply_chat_template(build_messages(lambda _: {"type": "image"}), add_generation_prompt=True)
    images = [ImageOps.exif_transpose(Image.open(io.BytesIO(file))) for file in files]
    inputs = processor(text=text, images=images, return_tensors="pt")
    assert response["usage"]["prompt_tokens"] == inputs.input_ids.numel(), (response["usage"], inputs.input_ids.shape)
    output = model.generate(
        **inputs, max_new_tokens=12, do_sample=False, output_logits=True, return_dict_in_generate=True
    )
    peer_seconds = time.monotonic() - start_time - own_seconds
    choice = response["choices"][0]
    actual = torch.tensor([[top["logprob"] for top in each["top_logprobs"]] for each in choice["logprobs"]["content"]])
    expected = torch.cat(output.logits).log_softmax(-1).topk(10).values
    error = float((actual - expected[: len(actual)]).abs().max())
    print(f"  {inputs.input_ids.numel()} tokens: error {error:.5f}, {own_seconds:.1f} s against {peer_seconds:.1f} s")
    print(f"    {choice['message']['content']!r}")
    return error


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the layerpool executable")
    parser.add_argument("cases", nargs="+", choices=CASES)
    arguments = parser.parse_args()
    errors = []
    for name in arguments.cases:
        print(name)
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory, source, conversations = CASES[name](Path(temporary_directory))
            model = transformers.AutoModelForImageTextToText.from_pretrained(directory, dtype=torch.float32)
            node_options = ["--new", "--no-discovery", "--listen=127.0.0.1:0", f"--data-dir={temporary_directory}/node"]
            with (
                start_server(arguments.binary, "reference", "--model", source) as url,
                start_server(
                    arguments.binary, "up", "--model", source, "--context=2048", "--memory=2GB", *node_options
                ) as node_url,
            ):
                processor = load_processor(directory)
                for orientation, sizes in enumerate(conversations, 1):
                    files = [draw_image(size, orientation) for size in sizes]
                    errors.append(compare_answer(url, node_url, model, processor, files))
    if not all(error <= MAX_LOGPROB_ERROR for error in errors):
        raise SystemExit(f"the errors are {errors}; expected at most {MAX_LOGPROB_ERROR}")


if __name__ == "__main__":
    main()
