"""`/v1/embeddings` and `/v1/rerank` with the real weights of two MiniLM models."""

import array
import contextlib
import http.client
import json
import math
import resource
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import llama_index.core
import ollama
import openai
import pytest
from huggingface_hub import snapshot_download
from langchain_openai import OpenAIEmbeddings
from llama_index.core import SimpleDirectoryReader, VectorStoreIndex
from llama_index.core.node_parser import TokenTextSplitter
from llama_index.embeddings.openai import OpenAIEmbedding
from llama_index.llms.openai import OpenAI
from local_cluster import LocalCluster, wait_until
from test_batches import create_batch, encode_line, read_results, wait_for_batch

NAME = "sentence-transformers/all-MiniLM-L6-v2"
RERANKER_NAME = "cross-encoder/ms-marco-MiniLM-L6-v2"
# From sentence-transformers.
SENTENCE, FIRST_VALUES = "This is an example sentence", [0.06765688, 0.06349587, 0.04871306]
TEXTS = [SENTENCE, "", "Crème brûlée, 東京 and ☃", "oak " * 254, *(f"Item {index} " * index for index in range(60))]


def download_model(name):
    return snapshot_download(name, allow_patterns=["*.json", "model.safetensors"])


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("embeddings")) as cluster:
        chat_model = download_model("HuggingFaceTB/SmolLM2-135M-Instruct")
        [node] = cluster.start_nodes(["800MB"], "--model", chat_model, "--context", 2048, "--sessions", 1)
        node.run_command("model", "add", download_model(NAME))
        yield node


@pytest.fixture(scope="module")
def reranking_node(tmp_path_factory):
    """Its first encoder is the reranker."""
    with LocalCluster(tmp_path_factory.mktemp("reranking")) as cluster:
        [node] = cluster.start_nodes(["600MB"], "--model", "synthetic:micro", "--context", 128, "--sessions", 1)
        for name in (RERANKER_NAME, NAME):
            node.run_command("model", "add", download_model(name))
        yield node


def embed_texts(node, texts, **options):
    data = node.openai.embeddings.create(model="text-embedding-3-small", input=texts, **options).data
    assert [item.index for item in data] == list(range(len(texts)))
    return [array.array("f", item.embedding) for item in data]


def test_vector_is_that_of_sentence_transformers(node):
    response = node.openai.embeddings.create(model=NAME, input=SENTENCE, dimensions=384, user="a")
    assert (response.model, response.usage.prompt_tokens) == (NAME, 7)
    assert response.data[0].embedding[:3] == pytest.approx(FIRST_VALUES, abs=1e-6)
    assert math.hypot(*response.data[0].embedding) == pytest.approx(1)


def test_default_prompt_and_length_are_applied(tmp_path):
    directory = shutil.copytree(download_model(NAME), tmp_path / "model")
    settings = {"prompts": {"query": "query: "}, "default_prompt_name": "query", "truncate_dim": 64}
    (directory / "config_sentence_transformers.json").write_text(json.dumps(settings))
    (directory / "1_Pooling/config.json").write_text(json.dumps({"pooling_mode": "mean", "include_prompt": False}))
    with LocalCluster(tmp_path) as cluster:
        [node] = cluster.start_nodes(["400MB"], "--model", "synthetic:micro", "--context", 256, "--sessions", 1)
        node.run_command("model", "add", directory)
        [vector] = embed_texts(node, [SENTENCE])
    # From sentence-transformers.
    assert (len(vector), list(vector[:3])) == (64, pytest.approx([0.09779468, 0.18940744, 0.03606508], abs=1e-6))


def test_key_usage_includes_embeddings(node):
    [key] = {word for word in node.run_command("keys", "create", "indexer").split() if word.startswith("lp-")}
    node.openai.with_options(api_key=key).embeddings.create(model=NAME, input=[SENTENCE] * 2)
    [row] = (line.split() for line in node.run_command("keys", "list").splitlines() if "indexer" in line)
    assert row[-3:] == ["1", "14", "0"]


def test_keys_take_turns_at_the_encoder(node):
    def count_running_requests():
        return sum(each["state"] == "prefilling" for each in node.fetch_json("/cluster/requests")["requests"])

    def embed_chunk(client):
        client.embeddings.create(model=NAME, input="oak " * 254)
        return time.monotonic()

    [key] = {word for word in node.run_command("keys", "create", "crawler").split() if word.startswith("lp-")}
    with ThreadPoolExecutor(40) as executor:
        results = [executor.submit(embed_chunk, node.openai.with_options(api_key=key)) for _ in range(120)]
        wait_until(lambda: count_running_requests() > 30)
        start_time = time.monotonic()
        # These need several passes.
        embed_texts(node, ["oak " * 254] * 12)
        end_time = time.monotonic()
    assert sum(start_time < result.result() < end_time for result in results) < 25


def test_vector_does_not_depend_on_the_batch_or_the_format(node):
    assert embed_texts(node, TEXTS) == [embed_texts(node, [text], encoding_format="float")[0] for text in TEXTS]


@pytest.mark.parametrize(
    ("options", "parameter", "reason"),
    [
        (
            {"input": ["a", "oak " * 255], "extra_body": {"truncate": False}},
            "input[1]",
            "it has 257 tokens, and the maximum context length",
        ),
        ({"input": []}, "input", "1 to 2048 strings"),
        ({"input": [[1, 2], [101, 7592, 102]]}, "input[1]", "cl100k_base"),
        ({"input": "a", "extra_body": {"truncate_prompt_tokens": 257}}, "truncate_prompt_tokens", "5 to 256"),
        ({"input": "a", "dimensions": 64}, "dimensions", "384"),
    ],
)
def test_bad_request_is_refused(node, options, parameter, reason):
    with pytest.raises(openai.BadRequestError, match=reason) as error:
        node.openai.embeddings.create(model=NAME, **options)
    assert error.value.param == parameter


def test_long_text_gets_the_mean_of_its_windows(node):
    halves = ["Water the tomatoes every morning. " * 40, "The office cat sleeps here. " * 40]
    whole, *parts = embed_texts(node, ["".join(halves), *halves])
    sums = [first + second for first, second in zip(*parts, strict=True)]
    assert list(whole) == pytest.approx([value / math.hypot(*sums) for value in sums], abs=1e-6)


def test_text_is_truncated_on_request(node):
    for options, word_count in [
        ({"truncate": True}, 254),
        ({"truncate_prompt_tokens": -1}, 254),
        ({"truncate_prompt_tokens": 12}, 10),
    ]:
        text = "oak " * word_count
        assert embed_texts(node, [text + "lamp " * 300], extra_body=options) == embed_texts(node, [text])


def test_langchain_sends_token_ids_by_default(node, monkeypatch):
    # This copy of the vocabulary saves a download.
    monkeypatch.setenv("TIKTOKEN_CACHE_DIR", str(Path(llama_index.core.__file__).parent / "_static/tiktoken_cache"))
    embeddings = OpenAIEmbeddings(base_url=f"{node.url}/v1", api_key="unused", max_retries=0)
    texts = [*TEXTS[:8], "lamp " * 600]
    assert [array.array("f", each) for each in embeddings.embed_documents(texts)] == embed_texts(node, texts)
    # OpenAI's limit is 300,000 ids. Each of these words is one unknown token here.
    assert len(embeddings.embed_documents(["☃" * 3000] * 50)) == 50


def rerank_documents(node, query, documents, **options):
    body = {"model": "reranker", "query": query, "documents": documents} | options
    return node.openai.post("/rerank", body=body, cast_to=object)["results"]


def compute_logits(node, query, documents, **options):
    results = rerank_documents(node, query, documents, raw_scores=True, **options)
    return [result["relevance_score"] for result in sorted(results, key=lambda result: result["index"])]


def test_scores_are_those_of_transformers(reranking_node):
    query, answer = "How many people live in Berlin?", "Berlin had a population of 3,520,031 registered inhabitants"
    documents = [
        "Berlin is well known for its museums.",
        f"{answer} in an area of 891.82 square kilometers.",
        "",
        "Crème brûlée, 東京 and [SEP] ☃",
    ]
    expected = [-4.320077, 8.607141, -9.262410, -11.038660]
    assert compute_logits(reranking_node, query, documents) == pytest.approx(expected, abs=1e-4)
    logits = compute_logits(
        reranking_node, "What does [SEP] mean?", ["It separates two texts.", "oak " * 600], truncate=True
    )
    assert logits == pytest.approx([-5.664636, -7.750520], abs=1e-4)
    objects = [{"text": text} for text in documents]
    assert rerank_documents(reranking_node, query, objects, top_n=2, return_documents=True) == [
        {
            "index": index,
            "relevance_score": pytest.approx(1 / (1 + math.exp(-expected[index])), abs=1e-5),
            "document": objects[index],
        }
        for index in (1, 0)
    ]


def test_reranker_reads_the_end_of_a_long_document_or_query(reranking_node):
    query, answer = "What is the name of the office cat?", "The cat that lives in our office is named Biscuit."
    padding = "Train tickets are refunded within two weeks. " * 120
    documents = [padding + answer * 50, padding]
    (relevant, other), truncated = (
        compute_logits(reranking_node, query, documents, truncate=each) for each in (None, True)
    )
    assert relevant > max(other, *truncated) + 10
    halves = ["oak " * 400, "cat " * 400]
    [whole], [first], [second] = (compute_logits(reranking_node, text, [answer]) for text in ["".join(halves), *halves])
    assert whole == max(first, second) > min(first, second)
    with pytest.raises(openai.BadRequestError, match="documents.1.*maximum context length"):
        rerank_documents(reranking_node, query, [answer, padding], truncate=False)


def test_unknown_name_selects_an_encoder_of_the_right_kind(node, reranking_node):
    assert embed_texts(reranking_node, [SENTENCE]) == embed_texts(node, [SENTENCE])
    with pytest.raises(openai.BadRequestError, match="only reranks"):
        reranking_node.openai.embeddings.create(model=RERANKER_NAME, input=SENTENCE)
    with pytest.raises(openai.BadRequestError, match="computes only embeddings"):
        rerank_documents(reranking_node, "a", ["b"], model=NAME)
    with pytest.raises(openai.NotFoundError, match="no reranking model"):
        rerank_documents(node, "a", ["b"])


def test_batch_gives_the_same_vectors(node):
    lines = "".join(encode_line(str(index), {"input": text}, "/v1/embeddings") for index, text in enumerate(TEXTS[:8]))
    batch = wait_for_batch(node.openai, create_batch(node.openai, lines, "/v1/embeddings").id)
    results = sorted(read_results(node.openai, batch.output_file_id), key=lambda result: result["custom_id"])
    vectors = [array.array("f", result["response"]["body"]["data"][0]["embedding"]) for result in results]
    assert vectors == embed_texts(node, TEXTS[:8])


def test_embedding_model_cannot_chat(node):
    with pytest.raises(openai.BadRequestError, match="computes only embeddings"):
        node.openai.responses.create(model=NAME, input="Hello")
    assert "is an embedding model" in node.run_refused_command("model", "set", download_model(NAME))


def test_llama_index_answers_from_a_directory(node, tmp_path):
    (tmp_path / "garden.txt").write_text("Water the tomatoes every morning, and prune the roses in March. " * 40)
    (tmp_path / "office.md").write_text("The cat that lives in our office is named Biscuit.")
    (tmp_path / "travel.txt").write_text("Train tickets are refunded within two weeks.")
    options = {"api_base": f"{node.url}/v1", "api_key": "unused", "max_retries": 0}
    index = VectorStoreIndex.from_documents(
        SimpleDirectoryReader(tmp_path).load_data(),
        embed_model=OpenAIEmbedding(**options),
        transformations=[TokenTextSplitter(chunk_size=200)],
    )
    engine = index.as_query_engine(OpenAI(temperature=0, max_tokens=30, **options), similarity_top_k=1)
    answer = engine.query("What is the name of the office cat?")
    assert [source.metadata["file_name"] for source in answer.source_nodes] == ["office.md"]
    assert "Biscuit" in answer.response


def test_request_survives_the_loss_of_the_models_node(tmp_path):
    with LocalCluster(tmp_path) as cluster, ThreadPoolExecutor() as executor:
        node, *_ = cluster.start_nodes(["50MB", "200MB", "200MB"], "--model", "synthetic:micro", "--context", 128)
        with pytest.raises(openai.NotFoundError, match="layerpool model add"):
            embed_texts(node, TEXTS)
        node.run_command("model", "add", download_model(NAME))
        expected = embed_texts(node, TEXTS)
        wait_until(lambda: len(node.fetch_json("/cluster/status")["voters"]) == len(cluster.nodes))
        host = cluster.nodes[node.wait_for_added_model("serving")["nodes"][0]]
        vectors = executor.submit(embed_texts, node, TEXTS * 3)
        time.sleep(0.5)
        host.process.send_signal(signal.SIGSTOP)
        assert not vectors.done()
        assert vectors.result() == expected * 3


def copy_model_with_other_hash(directory):
    shutil.copytree(download_model(NAME), directory)
    (directory / "sentence_bert_config.json").write_text('{"max_seq_length": 128, "do_lower_case": false}')
    return directory


def test_addition_waits_while_the_first_embedding_model_is_unreachable(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        cluster.start_nodes(["50MB"], "--model", "synthetic:micro", "--context", 128)
        node = cluster.nodes["node-0"]
        for name in ["node-1", "node-2"]:
            cluster.start_node(name, "--memory", "400MB", "--join", node.run_command("invite"))
        node.wait_for_voters(3)
        node.run_command("model", "add", download_model(NAME))
        host = cluster.nodes[node.wait_for_added_model("serving")["nodes"][0]]
        command = ["model", "add", copy_model_with_other_hash(tmp_path / "other"), "--name", "other"]
        with contextlib.ExitStack() as commands, host.freeze_process():
            commands.enter_context(node.start_waiting_command(host, *command))
        assert host.openai.embeddings.create(model="other", input=SENTENCE).model == "other"


def test_request_fails_at_once_when_its_model_is_replaced(tmp_path):
    with LocalCluster(tmp_path) as cluster, ThreadPoolExecutor() as executor:
        [node] = cluster.start_nodes(["400MB"], "--model", "synthetic:micro", "--context", 128)
        node.run_command("model", "add", download_model(NAME), "--name", "encoder")
        vectors = executor.submit(embed_texts, node, ["oak " * 120] * 2048)
        wait_until(lambda: count_prompt_tokens(node))
        node.run_command("model", "add", copy_model_with_other_hash(tmp_path / "other"), "--name", "encoder")
        assert vectors.exception().code == "model_changed"


def count_prompt_tokens(node):
    requests = json.loads(node.run_command("status", "--json"))["requests"]["requests"]
    return sum(request["prompt_tokens"] for request in requests)


def test_status_reports_weights_that_are_missing_after_a_restart(tmp_path):
    model_directory = shutil.copytree(download_model(NAME), tmp_path / "model")
    with LocalCluster(tmp_path) as cluster:
        [node] = cluster.start_nodes(["300MB"], "--model", "synthetic:micro", "--context", 128)
        node.run_command("model", "add", model_directory)
        expected = embed_texts(node, [SENTENCE])
        node.kill_process()
        moved_directory = model_directory.rename(tmp_path / "moved")
        node = cluster.start_node("node-0")
        wait_until(lambda: node.fetch_json("/health"))
        wait_until(lambda: "no running machine has its weights" in node.run_command("model", "list"))
        node.run_command("model", "add", moved_directory.rename(model_directory))
        assert embed_texts(node, [SENTENCE]) == expected


def test_simultaneous_chunks_beyond_the_limit_of_open_requests_are_all_embedded(tmp_path):
    """A budget of 5 GB admits about 1,400 open requests, of which one caller gets 80%."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with LocalCluster(tmp_path) as cluster:
        node, encoder = cluster.start_nodes(["4GB", "5GB"], "--model", "synthetic:micro", "--context", 256)
        node.run_command("model", "add", download_model(NAME))
        [expected] = embed_texts(node, [SENTENCE])
        [encoder_name] = node.wait_for_added_model("serving")["nodes"]
        node, encoder = (node, encoder) if encoder_name == "node-1" else (encoder, node)
        embed_texts(node, [SENTENCE])
        connections = [http.client.HTTPConnection(node.url.removeprefix("http://"), timeout=90) for _ in range(1500)]
        with encoder.freeze_process():
            for connection in connections:
                connection.request("POST", "/v1/embeddings", json.dumps({"input": SENTENCE}))
            assert node.fetch_json("/v1/models")["data"]
        for connection in connections:
            with contextlib.closing(connection):
                assert array.array("f", json.load(connection.getresponse())["data"][0]["embedding"]) == expected


def test_anthropic_sdk_pages_through_the_models(node):
    ids = [model.id for model in node.openai.models.list()]
    assert len(ids) == 2 and [model.id for model in node.anthropic.models.list(limit=1)] == ids
    page = node.anthropic.models.list(before_id=ids[1])
    assert ([model.id for model in page.data], page.first_id, page.has_more) == (ids[:1], ids[0], False)


def test_ollama_client_gets_the_same_vectors_and_truncates_only_on_request(node):
    client = ollama.Client(node.url)
    assert client.show(NAME).capabilities == ["embedding"]
    assert [array.array("f", each) for each in client.embed(NAME, TEXTS).embeddings] == embed_texts(node, TEXTS)
    assert [array.array("f", client.embeddings(NAME, SENTENCE).embedding)] == embed_texts(node, [SENTENCE])
    with pytest.raises(ollama.ResponseError, match="maximum context length"):
        client.embed(NAME, "oak " * 300, truncate=False)
    [vector] = client.embed(NAME, "oak " * 254 + "lamp " * 50, truncate=True).embeddings
    assert [array.array("f", vector)] == embed_texts(node, ["oak " * 254])
