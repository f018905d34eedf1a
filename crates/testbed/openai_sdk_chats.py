"""Streams six concurrent multi-turn chats through the official OpenAI SDK, and checks the cluster behind them.

`testbed up` starts the cluster and sets OPENAI_BASE_URL; see docs/testbed.md.
"""

import asyncio
import json
import time
import urllib.request
from dataclasses import dataclass

from openai import AsyncOpenAI
from openai.types.chat import ChatCompletionMessageParam

CHAT_COUNT = 6
TURN_COUNT = 3
MAX_TOKENS = 48
# A stream that waits this long for its first token has heartbeats, which have no fingerprint until then.
FIRST_HEARTBEAT_SECONDS = 100


@dataclass
class Turn:
    text: str
    first_token_time: float
    last_token_time: float
    cached_tokens: int


def check_condition(condition: bool, message: str) -> None:
    if not condition:
        raise SystemExit(f"FAILED: {message}")


async def stream_turn(client: AsyncOpenAI, model: str, messages: list[ChatCompletionMessageParam], seed: int) -> Turn:
    heartbeat_time = time.monotonic() + FIRST_HEARTBEAT_SECONDS
    stream = await client.chat.completions.create(
        model=model,
        messages=messages,
        seed=seed,
        max_completion_tokens=MAX_TOKENS,
        stream=True,
        stream_options={"include_usage": True},
        extra_body={"ignore_eos": True},
    )
    timed_chunks = [(time.monotonic(), chunk) async for chunk in stream]
    choices = [(arrival, choice) for arrival, chunk in timed_chunks for choice in chunk.choices]
    pieces = [(arrival, choice.delta.content) for arrival, choice in choices if choice.delta.content]
    fingerprints = {
        chunk.system_fingerprint
        for arrival, chunk in timed_chunks
        if chunk.system_fingerprint or not heartbeat_time <= arrival < pieces[0][0]
    }
    finish_reason = choices[-1][1].finish_reason
    usage = timed_chunks[-1][1].usage
    check_condition(len(fingerprints) == 1, f"one stream has the fingerprints {fingerprints}")
    check_condition(finish_reason == "length", f"finish_reason is {finish_reason}, expected length")
    if usage is None or usage.completion_tokens != MAX_TOKENS or usage.prompt_tokens_details is None:
        raise SystemExit(f"FAILED: usage is {usage}, expected {MAX_TOKENS} completion tokens and prompt details")
    text = "".join(piece for _, piece in pieces)
    return Turn(text, pieces[0][0], pieces[-1][0], usage.prompt_tokens_details.cached_tokens or 0)


async def run_chat(client: AsyncOpenAI, model: str, chat_index: int) -> list[Turn]:
    messages: list[ChatCompletionMessageParam] = []
    turns = []
    for turn_index in range(TURN_COUNT):
        messages.append({"role": "user", "content": f"Chat {chat_index}, turn {turn_index}: describe a poster layout."})
        turns.append(await stream_turn(client, model, messages, seed=chat_index))
        messages.append({"role": "assistant", "content": turns[-1].text})
    return turns


def check_placement(client: AsyncOpenAI) -> None:
    with urllib.request.urlopen(str(client.base_url.join("/cluster/status")), timeout=10) as response:
        status = json.load(response)
    states = {member["state"] for member in status["members"]}
    check_condition(states == {"alive"}, f"member states are {states}")
    for member in status["members"]:
        check_condition(member["budget_bytes"] < status["model"]["weight_bytes"], f"{member['name']} fits the model")
    print(f"{len(status['members'])} members, none of which can hold the model")


async def run_chats() -> None:
    client = AsyncOpenAI(api_key="unused", max_retries=0, timeout=300)
    check_placement(client)
    model = (await client.models.list()).data[0].id
    chats = await asyncio.gather(*(run_chat(client, model, index) for index in range(CHAT_COUNT)))
    turns = [turn for chat in chats for turn in chat]
    peak_count = max(sum(a.first_token_time <= b.first_token_time <= a.last_token_time for a in turns) for b in turns)
    check_condition(peak_count == CHAT_COUNT, f"at most {peak_count} chats streamed at once, expected {CHAT_COUNT}")
    check_condition(all(turn.cached_tokens for chat in chats for turn in chat[1:]), "a follow-up missed the cache")
    repeated_chat = await run_chat(client, model, 0)
    check_condition(
        [turn.text for turn in repeated_chat] == [turn.text for turn in chats[0]], "a seed changed its text"
    )
    print(f"{CHAT_COUNT} concurrent chats of {TURN_COUNT} turns completed")


if __name__ == "__main__":
    asyncio.run(run_chats())
