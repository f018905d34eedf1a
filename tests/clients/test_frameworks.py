"""Common clients with their default settings, against a real model and the scripted server. Started by `run`."""

import asyncio
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any, Literal

import agents
import anthropic
import openai
import pydantic_ai
import pytest
from langchain_openai import ChatOpenAI
from pydantic import BaseModel, Field
from pydantic_ai.models.openai import OpenAIChatModel, OpenAIResponsesModel
from pydantic_ai.providers.openai import OpenAIProvider

REAL_URL, SCRIPTED_URL = os.environ["REAL_MODEL_URL"], os.environ["SCRIPTED_URL"]
QUESTION = "Ada is 36 years old and works as a designer. Describe her."
CALL_SCRIPT = (
    '[[<think>Ask.</think>Wait.<tool_call>{"name": "get_weather", "arguments": {"city": "Oslo"}}</tool_call>]]'
)
# The default real model is too small to decide on a call by itself.
CALLERS = [pytest.param(SCRIPTED_URL, CALL_SCRIPT, id="scripted")]
if os.environ.get("CHAT_MODEL"):
    CALLERS.append(pytest.param(REAL_URL, "What is the weather in Oslo?", id="real"))
for_each_caller = pytest.mark.parametrize(("url", "prompt"), CALLERS)


class Person(BaseModel):
    name: str = Field(max_length=20)
    age: int = Field(ge=0, le=120)
    job: Literal["designer", "engineer"]


def get_weather(city: Literal["Oslo", "Bern"]) -> str:
    """Get the current weather in a city."""
    return json.dumps({"celsius": 17, "summary": f"[[It is 17 degrees in {city}.]]"})


def create_openai_client(url: str) -> openai.OpenAI:
    # Strict validation compares every response with the SDK's own schema.
    return openai.OpenAI(base_url=f"{url}/v1", api_key="unused", max_retries=0, _strict_response_validation=True)


def create_anthropic_client(url: str) -> anthropic.Anthropic:
    return anthropic.Anthropic(base_url=url, api_key="unused", max_retries=0, _strict_response_validation=True)


def build_chat(content: str, **options: Any) -> dict[str, Any]:
    return {"model": "any", "max_tokens": 1000, "messages": [{"role": "user", "content": content}], **options}


def test_constrained_output_of_the_cluster_equals_the_reference() -> None:
    tool = openai.pydantic_function_tool(Person)
    for seed, options in enumerate([{"response_format": Person}, {"tools": [tool], "tool_choice": "required"}] * 2):
        body = build_chat("Hi", seed=seed, logprobs=True, parallel_tool_calls=False, **options)
        actual, expected = (
            create_openai_client(os.environ[name]).chat.completions.parse(**body).choices[0]
            for name in ["CLUSTER_URL", "REFERENCE_URL"]
        )
        assert actual.logprobs == expected.logprobs
        assert isinstance(actual.message.parsed or actual.message.tool_calls[0].function.parsed_arguments, Person)


def test_openai_sdk_parses_structured_output() -> None:
    client = create_openai_client(REAL_URL)
    person = (
        client.chat.completions.parse(**build_chat(QUESTION, response_format=Person, seed=1)).choices[0].message.parsed
    )
    assert isinstance(person, Person)
    with client.responses.stream(model="any", input=QUESTION, text_format=Person, extra_body={"seed": 1}) as stream:
        assert stream.get_final_response().output_parsed == person


def test_hints_leave_the_output_unchanged() -> None:
    hints = {
        "reasoning_effort": "low",
        "verbosity": "low",
        "prediction": {"type": "content", "content": "Ada"},
        "prompt_cache_options": {},
    }
    create_chat = create_openai_client(REAL_URL).chat.completions.create
    body = build_chat(QUESTION, seed=1, max_tokens=8)
    assert create_chat(**body, **hints).choices == create_chat(**body).choices


@pytest.mark.parametrize("options", [{}, {"method": "function_calling"}])
def test_langchain_returns_structured_output(options: dict[str, Any]) -> None:
    model = ChatOpenAI(model="any", base_url=f"{REAL_URL}/v1", api_key="unused")
    assert isinstance(model.with_structured_output(Person, **options).invoke(QUESTION), Person)


def test_llm_command_returns_structured_output(tmp_path: Path) -> None:
    models = [{"model_id": "pool", "model_name": "any", "api_base": f"{REAL_URL}/v1", "supports_schema": True}]
    (tmp_path / "extra-openai-models.yaml").write_text(json.dumps(models))
    command = [sys.executable, "-m", "llm", "-m", "pool", "--schema", json.dumps(Person.model_json_schema()), QUESTION]
    environment = {**os.environ, "LLM_USER_PATH": str(tmp_path)}
    assert Person.model_validate_json(subprocess.check_output(command, env=environment, stdin=subprocess.DEVNULL))


def create_pydantic_agent(model_class: Any, url: str, **options: Any) -> pydantic_ai.Agent[None, Any]:
    return pydantic_ai.Agent(
        model_class("any", provider=OpenAIProvider(base_url=f"{url}/v1", api_key="unused")), **options
    )


@pytest.mark.parametrize("model_class", [OpenAIChatModel, OpenAIResponsesModel])
def test_pydantic_ai_returns_structured_output(model_class: Any) -> None:
    # The grammar allows any number of calls, so an unseeded sample could reach the end of the context.
    settings = {"extra_body": {"seed": 1}}
    agent = create_pydantic_agent(model_class, REAL_URL, output_type=Person, model_settings=settings)
    assert isinstance(agent.run_sync(QUESTION).output, Person)


@for_each_caller
@pytest.mark.parametrize("model_class", [OpenAIChatModel, OpenAIResponsesModel])
def test_pydantic_ai_uses_a_tool(model_class: Any, url: str, prompt: str) -> None:
    assert "17" in create_pydantic_agent(model_class, url, tools=[get_weather]).run_sync(prompt).output


@for_each_caller
def test_openai_agents_use_a_tool_in_a_stream(url: str, prompt: str) -> None:
    async def run_agent() -> str:
        # With thinking on, SmolLM3's most likely reply to this tool's result is the same call again.
        settings = agents.ModelSettings(reasoning={"effort": "none"} if url == REAL_URL else None)
        agent = create_agent(url, tools=[agents.function_tool(get_weather)], model_settings=settings)
        result = agents.Runner.run_streamed(agent, prompt)
        assert "tool_output" in [event.name async for event in result.stream_events() if hasattr(event, "name")]
        return str(result.final_output)

    assert "17" in asyncio.run(run_agent())


def create_agent(url: str, **options: Any) -> agents.Agent[None]:
    client = openai.AsyncOpenAI(base_url=f"{url}/v1", api_key="unused")
    return agents.Agent(name="Test", model=agents.OpenAIResponsesModel("any", client), **options)


def test_openai_agents_return_structured_output() -> None:
    result = asyncio.run(agents.Runner.run(create_agent(REAL_URL, output_type=Person), QUESTION))
    assert isinstance(result.final_output, Person)


def test_response_stream_has_all_items_and_an_explicit_end() -> None:
    responses = create_openai_client(SCRIPTED_URL).responses
    body = {"model": "any", "input": CALL_SCRIPT, "tools": [{"type": "function", "name": "get_weather"}]}
    with responses.stream(**body) as stream:
        assert "".join(getattr(event, "delta", "") for event in stream) == 'Ask.Wait.{"city":"Oslo"}'
        for response in [stream.get_final_response(), responses.create(**body)]:
            reasoning, _, call = response.output
            assert (reasoning.summary[0].text, response.output_text, call.name) == ("Ask.", "Wait.", "get_weather")
    *_, last_event = responses.create(**body, stream=True, max_output_tokens=9)
    assert (last_event.type, last_event.response.incomplete_details.reason) == (
        "response.incomplete",
        "max_output_tokens",
    )
    with pytest.raises(openai.APIError, match="a stage was lost"):
        list(responses.create(model="any", input="[fail] [[abc]]", stream=True))
    with pytest.raises(openai.BadRequestError, match="not stored"):
        responses.create(**body, previous_response_id="resp_1")


def test_anthropic_sdk_continues_counts_and_parses() -> None:
    client = create_anthropic_client(REAL_URL)
    body = build_chat("Count to ten.", extra_body={"temperature": 0}, stop_sequences=[", 8"])
    body["messages"].append({"role": "assistant", "content": "1, 2, 3, 4,"})
    message = client.messages.create(**body)
    assert (message.content[0].text, message.stop_reason, message.stop_sequence) == (" 5, 6, 7", "stop_sequence", ", 8")
    count = client.messages.count_tokens(model="any", messages=body["messages"])
    assert count.input_tokens == message.usage.input_tokens + message.usage.cache_read_input_tokens
    assert isinstance(
        client.messages.parse(
            **build_chat(QUESTION, output_format=Person, extra_body={"temperature": 0})
        ).parsed_output,
        Person,
    )
    assert [model.id for model in anthropic.Anthropic(base_url=REAL_URL, api_key="unused").models.list()] == [
        message.model
    ]


@for_each_caller
def test_anthropic_tool_runner_uses_a_tool(url: str, prompt: str) -> None:
    runner = create_anthropic_client(url).beta.messages.tool_runner(
        **build_chat(prompt, tools=[anthropic.beta_tool(get_weather)])
    )
    assert "17" in runner.until_done().content[0].text


def test_anthropic_stream_has_all_blocks_and_an_explicit_end() -> None:
    messages = create_anthropic_client(SCRIPTED_URL).messages
    body = build_chat(CALL_SCRIPT, tools=[{"name": "get_weather", "input_schema": {}}], thinking={"type": "adaptive"})
    with messages.stream(**body) as stream:
        for message in [stream.get_final_message(), messages.create(**body)]:
            reasoning, text, call = message.content
            assert (reasoning.thinking, text.text, call.input, message.stop_reason) == (
                "Ask.",
                "Wait.",
                {"city": "Oslo"},
                "tool_use",
            )
    assert messages.create(**build_chat("[[abc]]", max_tokens=1)).stop_reason == "max_tokens"
    with pytest.raises(anthropic.APIError, match="a stage was lost"):
        list(messages.create(**build_chat("[fail] [[abc]]", stream=True)))


def test_heartbeats_carry_queued_requests_of_langchain_and_anthropic() -> None:
    prompt = f"[wait {os.environ['WAIT_SECONDS']}] [[late]]"
    model = ChatOpenAI(model="any", base_url=f"{SCRIPTED_URL}/v1", api_key="unused", max_retries=0)

    async def stream_with_langchain() -> str:
        # Only asynchronous streams have a timeout between chunks.
        return "".join([chunk.text async for chunk in model.astream(prompt)])

    def stream_with_anthropic() -> str:
        with create_anthropic_client(SCRIPTED_URL).messages.stream(**build_chat(prompt)) as stream:
            assert stream.get_final_message().usage.cache_read_input_tokens == 3
            return stream.get_final_text()

    async def run_streams() -> list[str]:
        return list(await asyncio.gather(stream_with_langchain(), asyncio.to_thread(stream_with_anthropic)))

    assert asyncio.run(run_streams()) == ["late", "late"]
