"""Files and batches on real nodes, through OpenAI's SDK."""

import json
from collections.abc import Callable, Iterator
from pathlib import Path

import openai
import pytest
from job_cluster import MODEL, JobCluster, retry_request
from local_cluster import wait_until
from openai.types import Batch, Completion, FileObject
from openai.types.chat import ChatCompletion
from openai.types.responses import Response

CHAT_PATH = "/v1/chat/completions"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[JobCluster]:
    with JobCluster(tmp_path_factory.mktemp("shared")) as cluster:
        cluster.start_cluster(3)
        yield cluster


def build_body(index: int, token_count: int = 8) -> dict:
    messages = [{"role": "user", "content": f"Question {index}"}]
    return {"model": "any", "messages": messages, "seed": index, "max_tokens": token_count, "ignore_eos": True}


def encode_line(custom_id: object, body: object, url: str = CHAT_PATH) -> str:
    return json.dumps({"custom_id": custom_id, "method": "POST", "url": url, "body": body}) + "\n"


def encode_requests(count: int, token_count: int = 8) -> str:
    return "".join(encode_line(str(index), build_body(index, token_count)) for index in range(count))


def create_batch(client: openai.OpenAI, text: str, endpoint: str = CHAT_PATH, window: str = "24h") -> Batch:
    file = client.files.create(file=("requests.jsonl", text.encode()), purpose="batch")
    return client.batches.create(input_file_id=file.id, endpoint=endpoint, completion_window=window)


def wait_for_batch(client: openai.OpenAI, batch_id: str, is_expected: Callable[[Batch], bool] | None = None) -> Batch:
    def get_expected_batch() -> Batch | None:
        batch = Batch.model_validate(client.batches.retrieve(batch_id).to_dict())
        return batch if batch.status != "in_progress" or (is_expected and is_expected(batch)) else None

    return retry_request(get_expected_batch)


def read_results(client: openai.OpenAI, file_id: str | None) -> list[dict]:
    return [json.loads(line) for line in client.files.content(file_id).content.splitlines()] if file_id else []


def test_files_are_private_and_listed_in_pages(cluster: JobCluster) -> None:
    key, content = cluster.create_key("files"), bytes(range(256)) * 10_000
    first_client, client, _ = [cluster.connect_client(node, key) for node in cluster.list_running()]
    expiry = {"anchor": "created_at", "seconds": 3600}
    files = [
        first_client.files.create(file=(f"é{index}.jsonl", content), purpose="batch", expires_after=expiry)
        for index in range(3)
    ]
    file = FileObject.model_validate(files[0].to_dict())
    assert (file.filename, file.bytes, file.expires_at) == ("é0.jsonl", len(content), file.created_at + 3600)
    assert client.files.content(file.id).content == content
    assert list(client.files.list(limit=2)) == files[::-1]
    assert list(client.files.list(order="asc", purpose="batch")) == files
    for other in (cluster.connect_client(), client.with_options(default_query={"user": "ben"})):
        assert file.id not in [each.id for each in other.files.list()]
        for method in (other.files.retrieve, other.files.content, other.files.delete):
            with pytest.raises(openai.NotFoundError):
                method(file.id)
        with pytest.raises(openai.NotFoundError):
            other.batches.create(input_file_id=file.id, endpoint=CHAT_PATH, completion_window="24h")
    assert all(client.files.delete(each.id).deleted for each in client.files.list(limit=1))
    assert list(client.files.list()) == []
    with pytest.raises(openai.BadRequestError, match="purpose"):
        client.files.create(file=("a.pdf", content * 10), purpose="user_data")
    with pytest.raises(openai.APIStatusError, match="413.*larger than"):
        client.files.create(file=("a.jsonl", content * 100), purpose="batch")
    for node in cluster.list_running():
        parts = cluster.get_job_directory(node) / "parts"
        wait_until(lambda parts=parts: all(path.stat().st_size < 500_000 for path in parts.iterdir()))


def test_each_malformed_line_gets_its_own_error(cluster: JobCluster) -> None:
    client, reference = cluster.connect_client(), cluster.start_reference(*MODEL, "--threads", 1).openai
    lines = [
        encode_line("first", build_body(0)),
        "\n",
        '{"custom_id": "cut", "body": {\n',
        encode_line("first", build_body(1)),
        encode_line("url", build_body(1), "/v1/embeddings"),
        encode_line("hot", build_body(1) | {"temperature": 9}),
        encode_line("stream", build_body(1) | {"stream": True}),
        encode_line(7, build_body(1)),
        encode_line("long", "x" * (17 << 20)),
        encode_line("last", build_body(2)).strip(),
    ]
    batch = wait_for_batch(client, create_batch(client, "\ufeff" + "".join(lines).replace("\n", "\r\n")).id)
    assert (batch.status, batch.request_counts.to_dict()) == ("completed", {"total": 9, "completed": 2, "failed": 7})
    errors = sorted(
        (each["error"]["line"], each["custom_id"], each["error"]["code"])
        for each in read_results(client, batch.error_file_id)
    )
    assert errors == [
        (3, None, "invalid_json"),
        (4, "first", "duplicate_custom_id"),
        (5, "url", "invalid_parameter"),
        (6, "hot", "invalid_parameter"),
        (7, "stream", "unsupported_parameter"),
        (8, None, "invalid_json"),
        (9, None, "body_too_large"),
    ]
    answers = {
        each["custom_id"]: ChatCompletion.model_validate(each["response"]["body"])
        for each in read_results(client, batch.output_file_id)
    }
    for custom_id, index in [("first", 0), ("last", 2)]:
        expected = reference.post("/chat/completions", body=build_body(index), cast_to=ChatCompletion)
        assert answers[custom_id].choices == expected.choices
    assert batch.usage.total_tokens == sum(answer.usage.total_tokens for answer in answers.values())

    assert client.batches.list(limit=1).data == [batch]
    assert {batch.output_file_id, batch.error_file_id} <= {
        file.id for file in client.files.list(purpose="batch_output")
    }
    client.files.delete(batch.error_file_id)
    assert client.batches.retrieve(batch.id) == batch.model_copy(update={"error_file_id": None})
    with pytest.raises(openai.BadRequestError, match="no requests"):
        create_batch(client, "\r\n")


@pytest.mark.parametrize(
    ("endpoint", "body", "response_type"),
    [
        ("/v1/completions", {"prompt": "Hi", "max_tokens": 3, "ignore_eos": True}, Completion),
        ("/v1/responses", {"input": "Hi", "max_output_tokens": 3, "ignore_eos": True}, Response),
    ],
)
def test_other_endpoints(cluster: JobCluster, endpoint: str, body: dict, response_type: type[openai.BaseModel]) -> None:
    client = cluster.connect_client()
    batch = wait_for_batch(client, create_batch(client, encode_line("a", body, endpoint), endpoint).id)
    [result] = read_results(client, batch.output_file_id)
    assert response_type.model_validate(result["response"]["body"]).usage.total_tokens == batch.usage.total_tokens
    assert batch.usage.output_tokens == 3


def test_cancelled_and_expired_batches_keep_their_results(cluster: JobCluster) -> None:
    client, text = cluster.connect_client(), encode_requests(20_000, 64)
    batch = wait_for_batch(client, create_batch(client, text).id, lambda batch: batch.request_counts.completed > 0)
    cancelled = client.batches.cancel(batch.id)
    assert cancelled.status == "cancelled"
    assert len(read_results(client, cancelled.output_file_id)) == cancelled.request_counts.completed > 0

    expired = wait_for_batch(client, create_batch(client, text, window="2s").id)
    results, errors = (read_results(client, file_id) for file_id in (expired.output_file_id, expired.error_file_id))
    assert (expired.status, {each["error"]["code"] for each in errors}) == ("expired", {"batch_expired"})
    assert sorted(int(each["custom_id"]) for each in results + errors) == list(range(20_000))
    assert client.batches.retrieve(batch.id) == cancelled


def test_batch_gives_each_result_once_through_faults(tmp_path: Path) -> None:
    request_count = 3000
    with JobCluster(tmp_path) as cluster:
        cluster.start_cluster(3)
        client = cluster.connect_client()
        batch = create_batch(client, encode_requests(request_count, 16))
        client.files.delete(batch.input_file_id)

        def replace_leader_disk() -> None:
            leader = cluster.find_leader()
            leader.kill_process()
            cluster.restore_jobs(leader, None)
            cluster.start_member(leader.directory.name)

        for inject_fault in (replace_leader_disk, cluster.restart_nodes):
            earlier_count = batch.request_counts.completed
            batch = wait_for_batch(
                client, batch.id, lambda batch, count=earlier_count: batch.request_counts.completed > count
            )
            assert batch.status == "in_progress"
            inject_fault()
            client = cluster.connect_client()
            assert (
                wait_for_batch(client, batch.id, lambda _: True).request_counts.completed
                >= batch.request_counts.completed
            )

        batch = wait_for_batch(client, batch.id)
        assert (batch.status, batch.error_file_id, batch.usage.output_tokens) == ("completed", None, 16 * request_count)
        results = read_results(client, batch.output_file_id)
        assert sorted(int(each["custom_id"]) for each in results) == list(range(request_count))
        reference = cluster.start_reference(*MODEL, "--threads", 1).openai
        for result in results[::100]:
            expected = reference.post(
                "/chat/completions", body=build_body(int(result["custom_id"]), 16), cast_to=object
            )
            assert result["response"]["body"]["choices"] == expected["choices"]


def test_no_other_model_answers_for_a_removed_one(cluster: JobCluster) -> None:
    node, client = cluster.list_running()[0], cluster.connect_client()
    node.run_command("model", "add", "synthetic:micro,layers=2", "--name", "legal", "--context", "256")
    wait_until(lambda: all(len(each.openai.models.list().data) == 2 for each in cluster.list_running()))
    text = "".join(encode_line(str(index), build_body(index, 64) | {"model": "legal"}) for index in range(5000))
    batch = wait_for_batch(client, create_batch(client, text).id, lambda batch: batch.request_counts.completed > 0)
    node.run_command("model", "remove", "legal")
    batch = wait_for_batch(client, batch.id)
    assert {each["response"]["body"]["model"] for each in read_results(client, batch.output_file_id)} == {"legal"}
    assert {each["error"]["code"] for each in read_results(client, batch.error_file_id)} == {"model_not_found"}


def test_departure_replaces_a_damaged_last_copy(tmp_path: Path) -> None:
    with JobCluster(tmp_path) as cluster:
        cluster.start_cluster(2)
        leaving_node, remaining_node = cluster.list_running()
        file = cluster.connect_client().files.create(file=("a.jsonl", b"intact"), purpose="batch")
        [path] = (remaining_node.directory / "jobs/parts").iterdir()
        path.write_bytes(path.read_bytes()[:-1] + b"?")
        leaving_node.run_command("leave")
        leaving_node.kill_process()
        assert retry_request(lambda: cluster.connect_client().files.content(file.id).content) == b"intact"
