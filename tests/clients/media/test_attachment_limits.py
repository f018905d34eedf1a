"""The memory and the workers of attachments: they change no prompt, end with their request, and stop no other caller."""

import base64
import bisect
import contextlib
import http.client
import json
import os
import signal
import time
from pathlib import Path

import anthropic
import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, wait_until
from PIL import Image
from test_documents import build_document_block, build_pdf
from test_images import real_model, save_image, small_model  # noqa: F401

DECODER_COUNT = 2
PAGE = b"BT /F 12 Tf 72 700 Td (Oak) Tj ET "
# Its worker runs for seconds.
SLOW_DOCUMENT = build_document_block(build_pdf(PAGE + b"0 0 m 1 1 l S\n" * 2_000_000))


@pytest.fixture
def node(small_model, tmp_path):  # noqa: F811
    with LocalCluster(tmp_path) as cluster:
        yield cluster.start_nodes(["1200MB"], "--model", small_model, "--context", 2048, "--sessions", 2)[0]


def join_small_node(cluster, node):
    small_node = cluster.start_node("small", "--memory", "100MB", "--join", node.run_command("invite"))
    wait_until(lambda: small_node.fetch_json("/health"))
    return small_node


def create_key(node, name):
    [key] = {word for word in node.run_command("keys", "create", name).split() if word.startswith("lp-")}
    return key


def build_image_block(width, height, **fields):
    file = save_image(Image.new("RGB", (width, height), "red"), compress_level=1)
    source = {"type": "base64", "media_type": "image/png", "data": base64.b64encode(file).decode()}
    return {"type": "image", "source": source} | fields


def build_result(*blocks):
    call = {"role": "assistant", "content": [{"type": "tool_use", "id": "c", "name": "read", "input": {}}]}
    result = {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "c", "content": blocks}]}
    return [{"role": "user", "content": "Read it."}, call, result]


def count_tokens(node, *blocks):
    return node.anthropic.messages.count_tokens(model="any", messages=build_result(*blocks)).input_tokens


def open_connection(node):
    return contextlib.closing(http.client.HTTPConnection(node.url.removeprefix("http://"), timeout=TIMEOUT_SECONDS))


@contextlib.contextmanager
def start_request(node, block, key="unused", path="/v1/messages"):
    options = {"max_tokens": 1} if path == "/v1/messages" else {}
    with open_connection(node) as connection:
        connection.request("POST", path, json.dumps({"messages": build_result(block)} | options), {"x-api-key": key})
        yield connection


def send_greeting(node, key):
    messages = [{"role": "user", "content": "Hello"}]
    return node.openai.with_options(api_key=key).chat.completions.create(model="any", messages=messages, max_tokens=1)


def read_process_state(directory):
    return (directory / "stat").read_text().rpartition(")")[2].split()[0]


def stop_running_worker(node):
    for file in Path(f"/proc/{node.process.pid}/task").glob("*/children"):
        for directory in (Path("/proc", word) for word in file.read_text().split()):
            if b"media-worker" in (directory / "cmdline").read_bytes() and read_process_state(directory) != "T":
                os.kill(int(directory.name), signal.SIGSTOP)
                while (state := read_process_state(directory)) not in "TZX":
                    time.sleep(0.001)
                return directory if state == "T" else None
    return None


@contextlib.contextmanager
def suspend_worker(node):
    """Yields the `/proc` directory of a worker, which then never ends by itself."""
    directory = wait_until(lambda: stop_running_worker(node))
    try:
        yield directory
    finally:
        with contextlib.suppress(OSError):
            if read_process_state(directory) == "T":
                os.kill(int(directory.name), signal.SIGKILL)


def test_lack_of_memory_is_a_retryable_error_and_only_the_fixed_limit_gives_a_notice(node, tmp_path):
    with LocalCluster(tmp_path) as cluster:
        small_node = join_small_node(cluster, node)
        for block in [build_image_block(8000, 6000), build_document_block(build_pdf(PAGE + b" " * (150 << 20)))]:
            assert count_tokens(node, block)
            with pytest.raises(anthropic.InternalServerError, match=r"503.*raise its `--memory`"):
                count_tokens(small_node, block)
    block = build_document_block(build_pdf(b" " * (800 << 20)))
    notice = '[Content of type "document" is omitted: decoding the file needs more than 768 MiB of memory.]'
    assert count_tokens(node, block) == count_tokens(node, {"type": "text", "text": notice})
    with pytest.raises(anthropic.BadRequestError, match="768 MiB of memory"):
        node.anthropic.messages.count_tokens(model="any", messages=[{"role": "user", "content": [block]}])


def test_image_that_is_decoded_but_cannot_be_scaled_gets_a_retryable_error(real_model, tmp_path):  # noqa: F811
    def exceeds_memory(height):
        try:
            return count_tokens(small_node, build_image_block(8000, height)) < 200
        except anthropic.InternalServerError:
            return True

    with LocalCluster(tmp_path) as cluster:
        [node] = cluster.start_nodes(["950MB"], "--model", real_model, "--context", 2048, "--sessions", 1)
        small_node, heights = join_small_node(cluster, node), range(2000, 8000, 100)
        block = build_image_block(8000, heights[bisect.bisect(heights, False, key=exceeds_memory) - 1])
        with pytest.raises(anthropic.InternalServerError, match=r"503.*raise its `--memory`"):
            small_node.anthropic.messages.create(model="any", messages=build_result(block), max_tokens=1)


def test_disconnection_ends_the_worker_that_reads_or_scales_a_file(node):
    image = build_image_block(8000, 6000)
    # The size is then cached, so the next worker is the one that scales.
    with start_request(node, image, path="/v1/messages/count_tokens") as connection:
        assert connection.getresponse().status == 200
    for block in [SLOW_DOCUMENT, image]:
        with start_request(node, block) as connection, suspend_worker(node) as worker:
            connection.close()
            wait_until(lambda: not worker.exists())


@pytest.mark.parametrize("path", ["/v1/messages", "/v1/messages/count_tokens"])
def test_revocation_ends_a_request_whose_file_is_being_read(node, path):
    with (
        start_request(node, SLOW_DOCUMENT, create_key(node, "ana"), path) as connection,
        suspend_worker(node) as worker,
    ):
        assert len(node.fetch_json("/cluster/requests")["requests"]) == 1
        node.run_command("keys", "revoke", "ana")
        assert connection.getresponse().status == 401
        wait_until(lambda: not worker.exists())


def test_requests_that_wait_for_a_decoder_stop_no_other_body(node):
    """They are as many as the bodies that are read at once."""
    keys = [create_key(node, f"user-{index}") for index in range(5)]
    with contextlib.ExitStack() as stack:
        for index, key in enumerate(keys[:4] * 4):
            stack.enter_context(start_request(node, SLOW_DOCUMENT, key))
            if index < DECODER_COUNT:
                stack.enter_context(suspend_worker(node))
        wait_until(lambda: len(node.fetch_json("/cluster/requests")["requests"]) == 16)
        assert send_greeting(node, keys[4]).choices


def test_largest_body_stops_no_other_caller(node):
    """The node has 34.8 MB for open requests."""
    ana_key, ben_key = create_key(node, "ana"), create_key(node, "ben")
    with open_connection(node) as connection:
        headers = {"x-api-key": ana_key, "content-length": "36500000"}
        connection.request("POST", "/v1/messages", b" " * 36_499_999, headers)
        assert send_greeting(node, ben_key).choices
        connection.send(b" ")
        assert connection.getresponse().status != 429


def test_oversized_image_is_refused_if_the_client_asks_for_that(node):
    expected = count_tokens(node, build_image_block(193, 100))
    assert count_tokens(node, build_image_block(193, 100, transformations={"oversized_image": "downsize"})) == expected
    assert count_tokens(node, build_image_block(192, 100, transformations={"oversized_image": "error"})) == expected
    for mode, reason in [("error", "has 193 x 100 pixels.* 192 x 99"), ("crop", "oversized_image")]:
        with pytest.raises(anthropic.BadRequestError, match=reason):
            count_tokens(node, build_image_block(193, 100, transformations={"oversized_image": mode}))


def test_record_with_a_file_keeps_its_other_fields(node):
    document = {"type": "document", "title": "quote", "source": {"type": "text", "data": "Oak"}}
    for block in [build_image_block(8, 8), document]:
        expected = count_tokens(node, {"type": "text", "text": '{"author":"Ana"}'}, block)
        assert count_tokens(node, block | {"author": "Ana"}) == expected > count_tokens(node, block)
