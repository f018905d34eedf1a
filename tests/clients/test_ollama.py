"""Ollama's Python client against a cluster, the reference and the scripted server. Started by `run`."""

import asyncio
import os
from typing import Literal

import ollama
import openai
import pytest
from pydantic import BaseModel

cluster, scripted = (ollama.Client(os.environ[variable]) for variable in ["CLUSTER_URL", "SCRIPTED_URL"])
reference = openai.OpenAI(base_url=f"{os.environ['REFERENCE_URL']}/v1", api_key="unused")
OPTIONS = ollama.Options(seed=7, num_predict=24, temperature=0.8, num_ctx=4096)


class Person(BaseModel):
    job: Literal["designer", "engineer"]


def get_weather(city: str) -> str:
    """Get the current weather in a city."""
    return f"[[It is 17 degrees in {city}.]]"


def build_messages(content: str) -> list[dict[str, str]]:
    return [{"role": "user", "content": content}]


def test_models_are_listed_and_shown() -> None:
    [model], [running_model] = cluster.list().models, cluster.ps().models
    assert model.model == running_model.name == "synthetic-micro" and running_model.context_length == 1024
    assert len(model.digest) == 64 and model.size > 1_000_000
    details = cluster.show(model.model)
    assert details.capabilities == ["completion", "tools"]
    assert details.modelinfo[f"{details.details.family}.context_length"] == 1024


def test_chat_and_generation_equal_the_reference() -> None:
    messages = [{"role": "system", "content": "Be brief."}, *build_messages("Hi")]
    options = {"seed": 7, "max_tokens": 24, "temperature": 0.8, "model": "any"}
    [expected] = reference.chat.completions.create(messages=messages, logprobs=True, top_logprobs=2, **options).choices
    expected_logprobs = [(entry.token, entry.logprob) for entry in expected.logprobs.content]

    reply = cluster.chat("any", messages, options=OPTIONS, logprobs=True, top_logprobs=2)
    assert (reply.message.content, reply.done_reason, reply.eval_count) == (expected.message.content, "length", 24)
    assert [(entry.token, entry.logprob) for entry in reply.logprobs] == expected_logprobs
    assert len(reply.logprobs[0].top_logprobs) == 2
    assert reply.prompt_eval_duration + reply.eval_duration == reply.total_duration and reply.eval_duration > 0

    parts = list(cluster.generate("any", "Hi", system="Be brief.", options=OPTIONS, stream=True, logprobs=True))
    assert "".join(part.response for part in parts) == expected.message.content
    assert [(entry.token, entry.logprob) for part in parts for entry in part.logprobs or []] == expected_logprobs
    assert [part.done for part in parts] == [False] * (len(parts) - 1) + [True]

    [expected] = reference.completions.create(prompt="Hi", **options).choices
    assert cluster.generate("any", "Hi", raw=True, options=OPTIONS).response == expected.text


def test_format_constrains_the_answer() -> None:
    reply = cluster.chat(
        "any", build_messages("Hi"), format=Person.model_json_schema() | {"additionalProperties": False}
    )
    assert Person.model_validate_json(reply.message.content).job in ("designer", "engineer")


def test_request_without_input_loads_the_model() -> None:
    replies = [cluster.chat("any"), cluster.generate("any", keep_alive="1h")]
    assert [(reply.done, reply.done_reason) for reply in replies] == [(True, "load")] * 2


@pytest.mark.parametrize("is_streamed", [False, True])
def test_tool_loop_with_thinking(is_streamed: bool) -> None:
    call = '<tool_call>{"name": "get_weather", "arguments": {"city": "Oslo"}}</tool_call>'
    messages = build_messages(f"[[<think>Ask.</think>{call}]]")
    reply = scripted.chat("any", messages, tools=[get_weather], think=True, stream=is_streamed)
    parts = [part.message for part in reply] if is_streamed else [reply.message]
    [call] = [call for part in parts for call in part.tool_calls or []]
    thinking = "".join(part.thinking or "" for part in parts)
    assert (thinking, call.function.name, call.function.arguments) == ("Ask.", "get_weather", {"city": "Oslo"})
    result = {"role": "tool", "tool_name": call.function.name, "content": get_weather(**call.function.arguments)}
    messages += [ollama.Message(role="assistant", thinking=thinking, tool_calls=[call]), result]
    assert scripted.chat("any", messages, tools=[get_weather]).message.content == "It is 17 degrees in Oslo."


def test_asynchronous_stream_outlasts_a_queue() -> None:
    async def stream_answer() -> list[str]:
        prompt = f"[wait {os.environ['WAIT_SECONDS']}] [[late]]"
        stream = await ollama.AsyncClient(os.environ["SCRIPTED_URL"]).generate("any", prompt, stream=True)
        return [part.response async for part in stream]

    assert "".join(asyncio.run(stream_answer())) == "late"


@pytest.mark.parametrize("is_streamed", [False, True])
def test_failure_raises_an_error(is_streamed: bool) -> None:
    with pytest.raises(ollama.ResponseError, match=r"^the chain failed: a stage was lost"):
        list(scripted.chat("any", build_messages("[fail] [[cut]]"), stream=is_streamed))


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ({"prompt": "a" * 2000}, "maximum context length is 1024"),
        ({"prompt": "a", "options": {"mirostat": 2}}, "mirostat"),
        ({"prompt": "a", "options": {"temprature": 0}}, "options.temprature"),
        ({"prompt": "a", "context": [1]}, "context"),
        ({"prompt": "a", "suffix": "b"}, "suffix"),
        ({"prompt": "a", "images": [b"image"]}, r"images\[0\]: .* cannot read images"),
    ],
)
def test_unsupported_request_is_refused(arguments: dict, expected_message: str) -> None:
    with pytest.raises(ollama.ResponseError, match=expected_message) as error:
        cluster.generate("any", **arguments)
    assert error.value.status_code == 400
