"""Images through the SDKs of OpenAI and Anthropic: on SmolVLM's real weights, and on a small random model."""

import base64
import io
import json
import os
import random
import shutil
import struct
import subprocess
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import ollama
import openai
import pytest
from huggingface_hub import snapshot_download
from local_cluster import LocalCluster, is_every_loss_covered, wait_until
from PIL import Image, ImageDraw, ImageOps
from safetensors import safe_open
from safetensors.numpy import save_file

QUESTION = "What color is the circle?"
EXIF_ORIENTATION = 274


@pytest.fixture(scope="module")
def real_model():
    return Path(
        snapshot_download("HuggingFaceTB/SmolVLM-256M-Instruct", allow_patterns=["*.json", "model.safetensors"])
    )


@pytest.fixture(scope="module")
def small_model(real_model, tmp_path_factory):
    """SmolVLM with two narrow layers in each part. An image has up to 3 x 3 tiles of 64 tokens, and the overview."""
    directory, generator = tmp_path_factory.mktemp("small-model"), np.random.default_rng(1)
    for path in real_model.glob("*.json"):
        shutil.copyfile(path, directory / path.name)
    config = json.loads((directory / "config.json").read_text())
    sizes = {"hidden_size": 96, "intermediate_size": 128, "num_hidden_layers": 2, "num_attention_heads": 3}
    config["text_config"] |= sizes | {"head_dim": 32, "num_key_value_heads": 1}
    config["vision_config"] |= sizes | {"patch_size": 4}
    (directory / "config.json").write_text(json.dumps(config | {"scale_factor": 2}))
    processor = json.loads((directory / "preprocessor_config.json").read_text())
    processor |= {"size": {"longest_edge": 192}, "max_image_size": {"longest_edge": 64}}
    (directory / "preprocessor_config.json").write_text(json.dumps(processor))
    dimensions, tensors = {576: 96, 768: 96, 1536: 128, 3072: 128, 192: 32, 16: 4, 1024: 256, 12288: 384}, {}
    with safe_open(real_model / "model.safetensors", "numpy") as file:
        for name in sorted(file.keys()):
            if ".layers." not in name or int(name.split(".layers.")[1].split(".")[0]) < 2:
                shape = [dimensions.get(size, size) for size in file.get_slice(name).get_shape()]
                tensors[name] = generator.normal("norm" in name and "weight" in name, 0.15, shape).astype(np.float32)
    save_file(tensors, directory / "model.safetensors")
    return directory


@pytest.fixture(scope="module")
def real_node(real_model, tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("real")) as cluster:
        placement = cluster.write_placement({"node-0": 10, "node-1": 20})
        yield cluster.start_nodes(["800MB"] * 2, "--model", real_model, "--context", 1024, "--sessions", 2, placement)[
            1
        ]


@pytest.fixture(scope="module")
def node(small_model, tmp_path_factory):
    """It is the last stage, and its chain has pages for only one long conversation."""
    with LocalCluster(tmp_path_factory.mktemp("small")) as cluster:
        placement = cluster.write_placement({"node-0": 1, "node-1": 1})
        yield cluster.start_nodes(["400MB"] * 2, "--model", small_model, "--context", 2048, "--sessions", 1, placement)[
            1
        ]


@pytest.fixture(scope="module")
def reference(small_model, tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("reference")) as cluster:
        yield cluster.start_reference("--model", small_model, "--threads", 2, "--kernels", "avx2")


def save_image(image, image_format="PNG", **options):
    image.save(file := io.BytesIO(), image_format, **options)
    return file.getvalue()


def draw_circle(color):
    image = Image.new("RGB", (600, 400), "white")
    ImageDraw.Draw(image).circle((300, 200), 150, color)
    return image


def draw_noise(seed, size=(90, 60)):
    return Image.frombytes("RGB", size, random.Random(seed).randbytes(3 * size[0] * size[1]))


def build_url(file):
    return f"data:image/png;base64,{base64.b64encode(file).decode()}"


def build_question(*files, detail="auto"):
    parts = [{"type": "image_url", "image_url": {"url": build_url(file), "detail": detail}} for file in files]
    return {"role": "user", "content": [*parts, {"type": "text", "text": QUESTION}]}


def create_chat(server, *messages, **options):
    options = {"seed": 1, "max_tokens": 8, "logprobs": True} | options
    return server.openai.chat.completions.create(model="any", messages=messages, **options)


def generate_logprobs(server, *messages, **options):
    return create_chat(server, *messages, **options).choices[0].logprobs.content


def test_real_model_sees_each_image_and_caches_it(real_node):
    for color, image_format in [("red", "PNG"), ("blue", "JPEG")]:
        question = build_question(save_image(draw_circle(color), image_format), detail="low")
        response = create_chat(real_node, question, temperature=0, max_tokens=12)
        assert color in response.choices[0].message.content.lower()
        assert response.usage.prompt_tokens_details.cached_tokens < 5
    answer = {"role": "assistant", "content": response.choices[0].message.content.strip()}
    follow_up = create_chat(real_node, question, answer, {"role": "user", "content": "And the background?"})
    assert follow_up.usage.prompt_tokens_details.cached_tokens >= response.usage.prompt_tokens


def test_other_chats_generate_while_an_image_is_encoded(real_node):
    image = {"type": "input_image", "image_url": build_url(save_image(draw_circle("green"), "WEBP")), "detail": "low"}
    question = {"role": "user", "content": [image, {"type": "input_text", "text": QUESTION}]}
    stream = real_node.openai.responses.stream(model="any", input=[question], temperature=0, max_output_tokens=12)
    with stream as events, ThreadPoolExecutor() as executor:
        response, chat_count = executor.submit(events.get_final_response), 0
        while not response.done():
            create_chat(real_node, {"role": "user", "content": "Hello"}, max_tokens=1)
            chat_count += 1
    assert "green" in response.result().output_text.lower()
    # The tile has the arithmetic of 800 tokens. If it ran in one step, chats would pass only its 15 chunks and tokens.
    assert chat_count > 30


def test_all_protocols_give_one_answer_also_about_a_tool_result(node, reference):
    def collect_answers(server, file):
        options = {"model": "any", "extra_body": {"temperature": 0}}
        source = {"type": "base64", "media_type": "image/png", "data": base64.encodebytes(file).decode()}
        image = {"type": "image", "source": source}
        messages = [
            {"role": "user", "content": [image, {"type": "text", "text": QUESTION}]},
            {"role": "assistant", "content": [{"type": "tool_use", "id": "c", "name": "look", "input": {}}]},
            {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "c", "content": [image]}]},
        ]
        message = server.anthropic.messages.create(messages=messages, max_tokens=16, **options)
        count = server.anthropic.messages.count_tokens(model="any", messages=messages)
        image, function = {"type": "input_image", "image_url": build_url(file)}, {"name": "look", "arguments": "{}"}
        items = [
            {"role": "user", "content": [image, {"type": "input_text", "text": QUESTION}]},
            {"type": "function_call", "call_id": "c"} | function,
            {"type": "function_call_output", "call_id": "c", "output": [image]},
        ]
        response = server.openai.responses.create(input=items, max_output_tokens=16, **options)
        call = {"role": "assistant", "tool_calls": [{"id": "c", "type": "function", "function": function}]}
        result = {"role": "tool", "tool_call_id": "c", "content": build_question(file)["content"][:1]}
        chat = create_chat(server, build_question(file), call, result, max_tokens=16, temperature=0)
        return {
            (message.content[0].text, count.input_tokens),
            (response.output_text, response.usage.input_tokens),
            (chat.choices[0].message.content, chat.usage.prompt_tokens),
        }

    [(text, token_count)] = collect_answers(node, save_image(draw_noise(1)))
    assert token_count > 2 * 7 * 64
    assert collect_answers(reference, save_image(draw_noise(1))) == {(text, token_count)}
    assert (text, token_count) not in collect_answers(node, save_image(draw_circle("red")))


def test_images_that_differ_in_one_pixel_share_no_pages(node, reference):
    first, second = draw_noise(2), draw_noise(2)
    second.putpixel((89, 59), (0, 255, 0))
    questions = [build_question(save_image(first), save_image(image)) for image in [first, second]]
    expected = [generate_logprobs(reference, question) for question in questions]
    assert [generate_logprobs(node, question) for question in questions * 2] == expected * 2
    assert expected[0] != expected[1]


def test_preempted_and_drafted_answers_equal_the_reference(node, reference):
    """Three of these start together, and the pages cannot hold all of their answers."""
    questions = [build_question(save_image(draw_noise(seed)), detail="low") for seed in range(10, 15)]
    options = {"max_tokens": 700, "temperature": 0, "extra_body": {"ignore_eos": True}}
    with ThreadPoolExecutor(len(questions)) as executor:
        answers = executor.map(lambda question: generate_logprobs(node, question, **options), questions)
        assert [generate_logprobs(reference, question, **options) for question in questions] == list(answers)


def has_standby(coverage):
    return any(loss["slot_count"] for loss in coverage)


@pytest.mark.parametrize("is_ready", [is_every_loss_covered, has_standby])
def test_stream_continues_on_a_standby(small_model, reference, tmp_path, is_ready):
    """A stage that may have the only shards is started again."""
    question, options = (
        build_question(save_image(draw_noise(3))),
        {"max_tokens": 900, "extra_body": {"ignore_eos": True}},
    )
    with LocalCluster(tmp_path) as cluster:
        nodes = cluster.start_nodes(["400MB"] * 3, "--model", small_model, "--context", 2048, "--sessions", 1)
        wait_until(lambda: is_ready(nodes[0].fetch_json("/cluster/status")["coverage"]))
        wait_until(lambda: len(nodes[0].fetch_json("/cluster/status")["voters"]) == 3)
        first_stage = cluster.nodes.pop(nodes[0].fetch_json("/cluster/status")["chains"][0]["stages"][0]["node"])
        logprobs = []
        for chunk in create_chat(cluster.nodes.popitem()[1], question, stream=True, **options):
            if chunk.choices[0].logprobs:
                first_stage.kill_process()
                if is_ready is has_standby and not logprobs:
                    cluster.start_node(first_stage.directory.name)
                logprobs += chunk.choices[0].logprobs.content
    assert logprobs == generate_logprobs(reference, question, **options)


@pytest.mark.parametrize(("image_format", "options"), [("PNG", {}), ("WEBP", {"lossless": True})])
def test_orientation_is_applied(node, image_format, options):
    for orientation in range(1, 9):
        exif = Image.Exif()
        exif[EXIF_ORIENTATION] = orientation
        file = save_image(draw_noise(4), image_format, exif=exif, **options)
        upright_file = save_image(ImageOps.exif_transpose(Image.open(io.BytesIO(file))))
        assert generate_logprobs(node, build_question(file)) == generate_logprobs(node, build_question(upright_file))


def test_orientation_is_read_wherever_pillow_reads_it(node):
    image = Image.new("RGB", (96, 64), "white")
    image.paste("black", (0, 0, 32, 16))
    exif = b"Exif\0\0MM\0*\0\0\0\x08\0\x01" + struct.pack(">HHIII", EXIF_ORIENTATION, 4, 1, 8, 0)
    xmp = b'<rdf:Description tiff:Orientation="8"/>'

    def append_png_chunk(chunk):
        file = save_image(image)
        return (
            file[:-12] + struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk)) + file[-12:]
        )

    jpeg = save_image(image, "JPEG", quality=100, exif=exif)
    files = [
        jpeg,
        jpeg.replace(b"\xff\xdb", b"\0\0\xff\xdb", 1),
        save_image(image, "JPEG", quality=100, xmp=xmp),
        save_image(image, "WEBP", lossless=True, exif=b"Exif\0\0" + exif),
        save_image(image, "WEBP", lossless=True, xmp=xmp),
        append_png_chunk(b"eXIf" + exif[6:]),
        append_png_chunk(b"zTXtRaw profile type exif\0\0" + zlib.compress(b"\nexif\n32\n" + exif.hex().encode())),
    ]
    assert all(ImageOps.exif_transpose(Image.open(io.BytesIO(file))).size == (64, 96) for file in files)
    expected = generate_logprobs(node, build_question(save_image(image.rotate(90, expand=True))))
    assert [generate_logprobs(node, build_question(file)) == expected for file in files] == [True] * len(files)


def test_color_modes_and_jpeg_variants_give_equal_pixels(node):
    """JPEG keeps whole blocks of black and white exactly."""
    image, exif = Image.new("RGB", (96, 64), "white"), Image.Exif()
    image.paste("black", (0, 0, 32, 16))
    transparent = Image.new("RGBA", image.size, (255, 0, 0, 0))
    transparent.paste("black", (0, 0, 32, 16))
    exif[EXIF_ORIENTATION] = 6
    files = [save_image(image.convert(mode)) for mode in ["1", "L", "LA", "P"]] + [save_image(transparent)]
    files.append(save_image(Image.fromarray(np.asarray(image.convert("L"), np.uint16) * 256)))
    files += [save_image(image.convert(mode), "JPEG", quality=100) for mode in ["RGB", "L", "CMYK"]]
    files.append(save_image(image.rotate(90, expand=True), "JPEG", quality=100, progressive=True, exif=exif) + b"tail")
    expected = generate_logprobs(node, build_question(save_image(image)))
    assert [generate_logprobs(node, build_question(file)) == expected for file in files] == [True] * len(files)


def test_photograph_of_24_megapixels_works(node, reference):
    file = save_image(draw_noise(5, (1500, 1000)).resize((6000, 4000)), "JPEG", quality=90)
    assert len(file) > 8_000_000
    assert generate_logprobs(node, build_question(file)) == generate_logprobs(reference, build_question(file))


def build_huge_png():
    file = save_image(draw_noise(6))
    header = b"IHDR" + (20_000).to_bytes(4) * 2 + file[24:29]
    return file[:12] + header + zlib.crc32(header).to_bytes(4) + file[33:]


@pytest.mark.parametrize(
    ("url", "reason"),
    [
        *((build_url(save_image(draw_noise(6), name)[:2000]), "is damaged") for name in ["PNG", "JPEG", "WEBP"]),
        (build_url(save_image(draw_noise(6), "GIF")), "not a PNG, JPEG or WebP"),
        (build_url(save_image(draw_noise(6, (1, 300)))), "aspect ratio"),
        (build_url(build_huge_png()), "20000 x 20000 pixels"),
        ("data:image/png;base64,a*b?", "not base64"),
        ("https://example.invalid/a.png", "fetches no URL"),
    ],
    ids=lambda value: value[:30],
)
def test_bad_image_is_refused(node, url, reason):
    with pytest.raises(openai.BadRequestError, match=reason) as error:
        create_chat(node, {"role": "user", "content": [{"type": "image_url", "image_url": {"url": url}}]})
    assert error.value.param == "messages[0].content[0]"


def test_text_only_model_refuses_an_image_by_name(tmp_path):
    with LocalCluster(tmp_path) as cluster, pytest.raises(openai.BadRequestError, match=r"micro.* reads only text"):
        create_chat(cluster.start_reference("--model", "synthetic:micro"), build_question(save_image(draw_noise(7))))


def test_chat_page(node):
    command = ["node", "--test", "--test-reporter", "spec", Path(__file__).parents[1] / "pages/attachments.test.js"]
    subprocess.run(command, check=True, env=os.environ | {"VISION_URL": node.url})


def test_ollama_client_sends_the_same_images(node, reference):
    files = [save_image(draw_noise(seed), image_format) for seed, image_format in [(1, "PNG"), (2, "JPEG")]]
    expected = [entry.logprob for entry in generate_logprobs(reference, build_question(*files))]
    client, options = ollama.Client(node.url), {"options": {"seed": 1, "num_predict": 8}, "logprobs": True}
    reply = client.chat("any", [{"role": "user", "content": QUESTION, "images": files}], **options)
    assert [entry.logprob for entry in reply.logprobs] == expected
    assert [entry.logprob for entry in client.generate("any", QUESTION, images=files, **options).logprobs] == expected
    assert "vision" in client.show("any").capabilities
    with pytest.raises(ollama.ResponseError, match=r"^messages\[0\]\.images\[1\]"):
        client.chat("any", [{"role": "user", "content": QUESTION, "images": [files[0], b"no image"]}])
