"""Background responses on real nodes, through OpenAI's SDK."""

import itertools
import shutil
from collections.abc import Iterator
from pathlib import Path

import openai
import pydantic
import pytest
from job_cluster import MODEL, JobCluster, retry_request, select_free_address
from local_cluster import LocalCluster, wait_until
from openai.types.responses import Response, ResponseStreamEvent

LONG_TOKEN_COUNT = 6000
EVENT_TYPE = pydantic.TypeAdapter(ResponseStreamEvent)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[JobCluster]:
    with JobCluster(tmp_path_factory.mktemp("shared")) as cluster:
        cluster.start_cluster(3)
        yield cluster


@pytest.fixture(scope="module")
def reference(tmp_path_factory: pytest.TempPathFactory) -> Iterator[openai.OpenAI]:
    with LocalCluster(tmp_path_factory.mktemp("reference")) as cluster:
        yield cluster.start_reference(*MODEL, "--threads", 1).openai


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[JobCluster]:
    with JobCluster(tmp_path) as cluster:
        yield cluster


def create_response(client: openai.OpenAI, text: str, token_count: int = 20, **options: object) -> Response:
    options = {"background": True, "extra_body": {"ignore_eos": True}} | options
    return client.responses.create(model="any", input=text, max_output_tokens=token_count, **options)


def wait_for_end(client: openai.OpenAI, response_id: str, **options: object) -> Response:
    def get_ended_response() -> Response | None:
        response = client.responses.retrieve(response_id, **options)
        return None if response.status in ("queued", "in_progress") else response

    return retry_request(get_ended_response)


def check_answer(reference: openai.OpenAI, text: str, response: Response) -> None:
    options = {"background": False, "extra_body": {"ignore_eos": True, "seed": response.seed}}
    assert response.output_text == create_response(reference, text, response.max_output_tokens, **options).output_text
    assert response.output_text


def join_deltas(events: list[ResponseStreamEvent]) -> str:
    return "".join(event.delta for event in events if event.type == "response.output_text.delta")


def check_not_found(client: openai.OpenAI, response_id: str, **options: object) -> None:
    for method in (client.responses.retrieve, client.responses.cancel, client.responses.delete):
        with pytest.raises(openai.NotFoundError):
            retry_request(lambda method=method: method(response_id, **options))


def test_response_is_read_from_every_node(shared_cluster: JobCluster, reference: openai.OpenAI) -> None:
    clients = [shared_cluster.connect_client(node) for node in shared_cluster.list_running()]
    created = create_response(clients[0], "Hello", metadata={"ticket": "7"})
    assert (created.status, created.background, created.output) == ("queued", True, [])
    first, *others = [wait_for_end(client, created.id) for client in clients]
    assert others == [first, first]
    for response in (created, first):
        Response.model_validate(response.to_dict())
        assert (response.id, response.seed, response.metadata) == (created.id, created.seed, {"ticket": "7"})
    check_answer(reference, "Hello", first)
    assert clients[1].responses.cancel(created.id) == first
    with pytest.raises(openai.BadRequestError, match="temperature"):
        create_response(clients[0], "Hello", temperature=5)


def test_stream_continues_on_another_node(shared_cluster: JobCluster, reference: openai.OpenAI) -> None:
    first_client, second_client, _ = [shared_cluster.connect_client(node) for node in shared_cluster.list_running()]
    with create_response(first_client, "Go on", 2000, stream=True) as stream:
        events = list(itertools.islice(stream, 30))
    response_id = events[0].response.id
    events += second_client.responses.retrieve(response_id, stream=True, starting_after=events[-1].sequence_number)
    assert [event.sequence_number for event in events] == list(range(len(events)))
    response = first_client.responses.retrieve(response_id)
    assert join_deltas(events) == response.output_text == events[-1].response.output_text
    check_answer(reference, "Go on", response)
    for event in events:
        EVENT_TYPE.validate_python(event.to_dict())
    for start in (0, 1, 2, len(events) // 2, len(events) - 1):
        assert (
            list(first_client.responses.retrieve(response_id, stream=True, starting_after=start)) == events[start + 1 :]
        )
    with first_client.responses.stream(response_id=response_id) as stream:
        assert sum(event.type == "response.incomplete" for event in stream) == 1


def test_only_the_own_scope_reads_a_response(shared_cluster: JobCluster) -> None:
    client, node = shared_cluster.connect_client(), shared_cluster.list_running()[0]
    plain, labelled = create_response(client, "Mine"), create_response(client, "Mine", user="ana")
    admin_key = (node.directory / "admin-key").read_text().strip()
    for key in (shared_cluster.create_key("ben"), admin_key, "unused"):
        check_not_found(shared_cluster.connect_client(node, key), plain.id)
    for response, query in [(plain, {"cache_salt": "x"}), (labelled, {}), (labelled, {"user": "ben"})]:
        check_not_found(client, response.id, extra_query=query)
    node.run_command("cache", "clear")
    assert wait_for_end(client, plain.id).output_text
    assert wait_for_end(client, labelled.id, extra_query={"user": "ana"}).output_text


def test_label_in_the_query_shares_no_cache(shared_cluster: JobCluster) -> None:
    client, cached_counts = shared_cluster.connect_client(), []
    for query in ({}, {}, {"user": "ben"}):
        created = create_response(client, "A private text. " * 40, extra_query=query)
        cached_counts.append(
            wait_for_end(client, created.id, extra_query=query).usage.input_tokens_details.cached_tokens
        )
    assert [count > 0 for count in cached_counts] == [False, True, False]


def test_key_that_the_node_does_not_know_creates_no_job(shared_cluster: JobCluster) -> None:
    with pytest.raises(openai.InternalServerError, match="503.*does not know the key"):
        create_response(shared_cluster.connect_client(key="lp-" + "0" * 32), "Lost")


def test_link_lists_files_only_with_a_salt(shared_cluster: JobCluster) -> None:
    node = shared_cluster.list_running()[0]
    node.run_command("share", "--plain-http", "--listen", select_free_address())
    key = (node.directory / "api-key").read_text().strip()
    client = shared_cluster.connect_client(node, key)
    for resource in (client.files, client.batches):
        with pytest.raises(openai.PermissionDeniedError, match="cache_salt"):
            resource.list()
        assert resource.list(extra_query={"cache_salt": "secret"}).data == []
    node.run_command("share", "--stop")


def test_cancellation_and_revocation_stop_the_work(shared_cluster: JobCluster) -> None:
    node, client = shared_cluster.list_running()[0], shared_cluster.connect_client()
    temporary_client = shared_cluster.connect_client(key=shared_cluster.create_key("temporary"))
    for owner, code in [(client, "request_cancelled"), (temporary_client, "key_revoked")]:
        stream = create_response(owner, "Stop me", LONG_TOKEN_COUNT, stream=True)
        response_id = next(iter(stream)).response.id
        if owner is client:
            assert client.responses.cancel(response_id).status == "cancelled"
            assert client.responses.retrieve(response_id).status == "cancelled"
        else:
            node.run_command("keys", "revoke", "temporary")
        with pytest.raises(openai.APIError) as error:
            list(stream)
        assert error.value.code == code
    # A job that has ended keeps no request.
    for node in shared_cluster.list_running():
        wait_until(lambda node=node: not shared_cluster.has_text(node, "Stop me"))
    assert not shared_cluster.has_text(node, f'"output_tokens":{LONG_TOKEN_COUNT}')


def test_jobs_survive_the_loss_of_their_machine_and_a_restart(cluster: JobCluster, reference: openai.OpenAI) -> None:
    cluster.start_cluster(4)
    leader, client = cluster.find_leader(), cluster.connect_client(cluster.list_followers()[0])
    finished = wait_for_end(client, create_response(client, "Short", instructions="Marker").id)
    stream = iter(create_response(client, "Long", LONG_TOKEN_COUNT, stream=True))
    events = list(itertools.islice(stream, 10))
    leader.kill_process()
    shutil.rmtree(leader.directory)
    with pytest.raises(openai.APIError, match="stopped answering"):
        events.extend(stream)
    response_id, options = events[0].response.id, {"stream": True, "starting_after": events[-1].sequence_number}
    with pytest.raises(openai.APIError) as error:
        list(retry_request(lambda: client.responses.retrieve(response_id, **options)))
    assert error.value.code == "response_restarted"
    for node in cluster.list_running():
        wait_until(lambda node=node: cluster.has_text(node, "Marker"))

    # Restarted voters elect a leader only while none of them is missing.
    wait_until(lambda: leader.directory.name not in cluster.find_leader().fetch_json("/cluster/status")["voters"])
    queued = create_response(client, "Queued")
    cluster.restart_nodes()
    client = cluster.connect_client()
    response = wait_for_end(client, response_id)
    check_answer(reference, "Long", response)
    assert join_deltas(list(client.responses.retrieve(response_id, stream=True))) == response.output_text
    check_answer(reference, "Queued", wait_for_end(client, queued.id))
    assert client.responses.retrieve(finished.id) == finished


@pytest.mark.parametrize("node_count", [2, 3])
def test_old_disk_returns_no_job(cluster: JobCluster, node_count: int) -> None:
    cluster.start_cluster(node_count)
    leader, client = cluster.find_leader(), cluster.connect_client()
    deleted = wait_for_end(client, create_response(client, "Delete", instructions="Secret").id)
    # The old disk has this job as running.
    wait_until(lambda: cluster.has_text(leader, "Secret"))
    cancelled = create_response(client, "Cancel", LONG_TOKEN_COUNT)
    with leader.freeze_process():
        backup = shutil.copytree(leader.directory / "jobs", cluster.directory / "backup")
    assert retry_request(lambda: client.responses.cancel(cancelled.id)).status == "cancelled"
    client.responses.delete(deleted.id)
    later = create_response(client, "Later")

    cluster.restart_nodes(lambda: cluster.restore_jobs(leader, backup))
    client = cluster.connect_client(cluster.nodes[leader.directory.name])
    check_not_found(client, deleted.id)
    assert client.responses.retrieve(cancelled.id).status == "cancelled"
    assert wait_for_end(client, later.id).output_text
    for node in cluster.list_running():
        wait_until(lambda node=node: not cluster.has_text(node, "Secret"))


def test_full_disk_refuses_a_job_and_a_departure(tmp_path: Path) -> None:
    with JobCluster(tmp_path, job_disk_bytes=20 << 20) as cluster:
        cluster.start_cluster(1)
        first_node, client = cluster.find_leader(), cluster.connect_client()
        kept, deleted = [wait_for_end(client, create_response(client, text).id) for text in ("Kept", "Deleted")]

        def fill_disk(directory: Path) -> Path:
            (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free))
            return directory / "filler"

        filler = fill_disk(cluster.get_job_directory(first_node))
        with pytest.raises(openai.APIStatusError, match="507.*no storage space"):
            create_response(client, "Refused")
        client.responses.delete(deleted.id)
        assert client.responses.retrieve(kept.id) == kept
        filler.unlink()

        # The second machine's disk is full before it gets a copy.
        with first_node.freeze_process():
            second_node = cluster.start_member("node-1", "--join", cluster.join_code)
            filler = fill_disk(cluster.get_job_directory(second_node))
        wait_until(lambda: second_node.fetch_json("/health"))
        with pytest.raises(openai.APIStatusError, match="507.*no storage space"):
            create_response(client, "Refused")
        assert "too few other running machines have stored" in first_node.run_refused_command("leave")
        filler.unlink()
        first_node.run_command("leave")
        assert wait_for_end(cluster.connect_client(second_node), kept.id) == kept
        wait_until(lambda: not cluster.has_text(second_node, "Refused"))
