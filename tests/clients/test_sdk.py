"""The official OpenAI Python SDK against a cluster, the reference and the scripted server. Started by `run`."""

import json
import os
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest
from prometheus_client.openmetrics.parser import text_string_to_metric_families

WAIT_SECONDS = int(os.environ["WAIT_SECONDS"])
WEATHER_TOOL = {
    "type": "function",
    "function": {
        "name": "get_weather",
        "description": "Get the current weather in a city",
        "parameters": {"type": "object", "properties": {"city": {"type": "string"}}, "required": ["city"]},
    },
}


def create_client(variable):
    # Strict validation compares every response with the SDK's own schema.
    return openai.OpenAI(
        base_url=f"{os.environ[variable]}/v1", api_key="unused", max_retries=0, _strict_response_validation=True
    )


cluster, reference, scripted = map(create_client, ["CLUSTER_URL", "REFERENCE_URL", "SCRIPTED_URL"])


def create_chat(client, content, **options):
    messages = [{"role": "user", "content": content}] if isinstance(content, str) else content
    return client.chat.completions.create(model="any", messages=messages, **options)


def generate_text(**options):
    return create_chat(cluster, "Hello", **{"seed": 1, "max_tokens": 40, **options}).choices[0].message.content


def test_model_list_names_the_model_of_responses():
    [model] = cluster.models.list()
    assert cluster.models.retrieve(model.id).id == create_chat(cluster, "Hello", max_tokens=1).model


def test_six_concurrent_conversations_equal_the_reference():
    def hold_conversation(seed):
        instructions = f"You are assistant {seed}. " * 8
        messages = [{"role": "developer", "content": [{"type": "text", "text": instructions}]}]
        options = {"seed": seed, "max_completion_tokens": 24, "logprobs": True, "top_logprobs": 2}
        for turn_index in range(3):
            messages.append({"role": "user", "content": f"Question {turn_index}: ça va? 🙂"})
            stream = create_chat(cluster, messages, stream=True, stream_options={"include_usage": True}, **options)
            *chunks, usage_chunk = stream
            choices = [chunk.choices[0] for chunk in chunks]
            expected = create_chat(reference, messages, **options).choices[0]
            assert "".join(choice.delta.content or "" for choice in choices) == expected.message.content
            logprobs = [entry for choice in choices if choice.logprobs for entry in choice.logprobs.content]
            assert logprobs == expected.logprobs.content
            assert len(logprobs) == usage_chunk.usage.completion_tokens == 24
            assert choices[-1].finish_reason == "length"
            assert len({chunk.system_fingerprint for chunk in chunks}) == 1
            assert turn_index == 0 or usage_chunk.usage.prompt_tokens_details.cached_tokens > len(instructions)
            messages.append(expected.message)

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(hold_conversation, range(6)))


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_text_completion_equals_the_reference():
    options = {"model": "any", "prompt": "Once upon a time", "seed": 3, "logprobs": 2}
    choice = cluster.completions.create(**options).choices[0]
    assert choice == reference.completions.create(**options).choices[0]
    assert len(choice.logprobs.tokens) == 16
    # The SDK's schema has no null finish_reason for these chunks, although OpenAI sends one too.
    lenient_client = openai.OpenAI(base_url=cluster.base_url, api_key="unused")
    stream = lenient_client.completions.create(stream=True, **options)
    assert "".join(chunk.choices[0].text for chunk in stream) == choice.text


def test_reported_seed_reproduces_the_text():
    response = create_chat(cluster, "Hello", max_tokens=40)
    assert generate_text(seed=response.seed) == response.choices[0].message.content != generate_text(seed=2)


def test_stop_cuts_the_text():
    text = generate_text()
    stop = text[20:23]
    assert generate_text(stop=["never said", stop]) == text[: text.index(stop)]


def test_sampling_parameters_take_effect():
    greedy_text = generate_text(temperature=0)
    assert generate_text() != greedy_text
    for options in [{"top_p": 0}, {"extra_body": {"top_k": 1}}, {"extra_body": {"min_p": 1}}]:
        assert generate_text(**options) == greedy_text
    for name in ["presence_penalty", "frequency_penalty"]:
        assert len(set(generate_text(**{name: 2}))) > len(set(generate_text(**{name: -2})))
    assert generate_text(logit_bias={str(ord("x")): 100}) == "x" * 40


def test_errors_become_the_matching_exceptions():
    with pytest.raises(openai.BadRequestError) as error:
        generate_text(n=17)
    assert error.value.param == "n"
    with pytest.raises(openai.BadRequestError) as error:
        create_chat(cluster, "long " * 1000, stream=True)
    assert error.value.code == "context_length_exceeded"
    with pytest.raises(openai.InternalServerError):
        create_chat(scripted, "[fail] [[abc]]")


def test_failure_in_a_stream_raises_after_the_text_so_far():
    texts = []
    with pytest.raises(openai.APIError, match="a stage was lost") as error:
        for chunk in create_chat(scripted, "[fail] [[é🙂]]", stream=True, seed=5):
            texts.append(chunk.choices[0].delta.content)
    assert texts == ["", "é", "🙂"]
    assert (error.value.body["retryable"], error.value.body["seed"]) == (True, 5)


def test_stream_helper_assembles_reasoning_and_tool_calls():
    calls = "".join(f'<tool_call>{{"name": "get_weather", "arguments": {{"city": "{c}"}}}}</tool_call>' for c in "AB")
    messages = [{"role": "user", "content": f"[[<think>Two cities.</think>{calls}]]"}]
    whole = create_chat(scripted, messages, tools=[WEATHER_TOOL])
    stream_state = openai.lib.streaming.chat.ChatCompletionStreamState()
    for chunk in create_chat(scripted, messages, tools=[WEATHER_TOOL], stream=True):
        stream_state.handle_chunk(chunk)
    for choice in [whole.choices[0], stream_state.get_final_completion().choices[0]]:
        assert (choice.finish_reason, choice.message.reasoning_content) == ("tool_calls", "Two cities.")
        assert [json.loads(call.function.arguments)["city"] for call in choice.message.tool_calls] == ["A", "B"]
    results = [
        {"role": "tool", "tool_call_id": call.id, "content": "9"} for call in whole.choices[0].message.tool_calls
    ]
    follow_up = create_chat(
        cluster, [*messages, whole.choices[0].message, *results], tools=[WEATHER_TOOL], max_tokens=1
    )
    assert follow_up.choices[0].finish_reason == "length"


def test_keep_alives_carry_queued_requests():
    content = f"[wait {WAIT_SECONDS}] [[late]]"
    with ThreadPoolExecutor() as pool:
        whole = pool.submit(create_chat, scripted, content)
        stream = create_chat(scripted, content, stream=True)
        assert "".join(chunk.choices[0].delta.content or "" for chunk in stream) == "late"
        assert whole.result().choices[0].message.content == "late"


def test_metrics_parse_with_the_prometheus_client():
    generate_text()
    with urllib.request.urlopen(f"{os.environ['CLUSTER_URL']}/metrics") as response:
        families = list(text_string_to_metric_families(response.read().decode()))
    values = {sample.name: sample.value for family in families for sample in family.samples}
    assert (values["layerpool_serving"], values["layerpool_alive_members"]) == (1, 3)
    assert values["layerpool_output_tokens_total"] >= 40


@pytest.mark.skipif(not os.environ.get("CHAT_MODEL"), reason="the default model is too small to decide on a call")
def test_real_model_calls_a_tool_and_uses_its_result():
    client = create_client("REAL_MODEL_URL")
    options = {"tools": [WEATHER_TOOL], "temperature": 0, "max_tokens": 400, "reasoning_effort": "none"}
    messages = [{"role": "user", "content": "What is the weather in Oslo?"}]
    message = create_chat(client, messages, **options).choices[0].message
    [call] = message.tool_calls
    assert (call.function.name, json.loads(call.function.arguments)) == ("get_weather", {"city": "Oslo"})
    messages += [message, {"role": "tool", "tool_call_id": call.id, "content": '{"temperature_celsius": 17}'}]
    assert "17" in create_chat(client, messages, **options).choices[0].message.content
