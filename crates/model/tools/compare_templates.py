#!/usr/bin/env python3
"""Compares chat prompts with those of Hugging Face Transformers, for a model's template and for Jinja files.

Where Transformers refuses a conversation or omits a part of it, layerpool's prompt must have every part instead. The
tool calls that a template writes must also match layerpool's grammar and parse to the same calls.
"""

import argparse
import json
import sys
import time
from pathlib import Path
from typing import Any

import jinja2
import transformers
from compare_with_peers import SAMPLES, Json, Outcomes, evaluate_requests, report_outcomes

PROPERTIES = {
    "city": {"type": "string", "enum": ["Köln"], "description": 'A "name"\nin\\full'},
    "days": {"type": "integer", "minimum": 0.5, "description": "Count"},
    "note": {"type": "string", "description": "Free text", "default": None},
    "units": {"type": "array", "items": {"type": ["string", "null"]}, "description": "Symbols"},
    "area": {"type": "object", "additionalProperties": True, "description": "Anything"},
}
TOOLS: list[Json] = [
    {"type": "function", "function": {"name": name, "description": description, "parameters": parameters}}
    for name, description, parameters in [
        (
            "get_weather",
            "<now> & 'later' in Zürich",
            {"type": "object", "properties": PROPERTIES, "required": ["city"]},
        ),
        ("get_time", "PART_tool", {"type": "object", "properties": {}}),
    ]
]
ARGUMENTS = {"city": "Köln", "days": 2, "note": "PART_call\n2", "units": ["°C", None], "area": {"a": True, "b": 1.0}}
CALLS = [
    {"id": f"call0000{index}", "type": "function", "function": {"name": name, "arguments": arguments}}
    for index, (name, arguments) in enumerate([("get_weather", ARGUMENTS), ("get_time", {})])
]
RESULTS: list[Json] = [
    {"role": "tool", "content": '{"c": "PART_result"}', "tool_call_id": call["id"]} for call in CALLS
]
QUESTION = {"role": "user", "content": f"{SAMPLES[6]}PART_question{SAMPLES[3]}"}
SYSTEM = {"role": "system", "content": "PART_system"}
LATER_SYSTEM = {"role": "system", "content": "PART_later"}
ANSWER = {"role": "assistant", "content": "<think>\nConsider.\n</think>\n\n PART_answer. "}
ONE_CALL = {"role": "assistant", "content": "", "tool_calls": CALLS[:1]}
TWO_CALLS = {"role": "assistant", "content": "", "reasoning_content": "Both.", "tool_calls": CALLS}
HARMONY_MARKER = "<|channel|>"
PARTS = [f"PART_{name}" for name in ["tool", "call", "result", "question", "system", "later", "answer"]]
CHATS: dict[str, Json] = {
    "question": {"messages": [QUESTION]},
    "follow-up": {"messages": [SYSTEM, QUESTION, ANSWER, QUESTION]},
    "thinking on": {"messages": [QUESTION], "enable_thinking": True},
    "thinking off": {"messages": [QUESTION], "enable_thinking": False},
    "tools": {"messages": [SYSTEM, QUESTION], "tools": TOOLS},
    "one call": {"messages": [QUESTION, ONE_CALL, RESULTS[0]], "tools": TOOLS},
    "two calls": {"messages": [QUESTION, TWO_CALLS, *RESULTS], "tools": TOOLS},
    "call without tools": {"messages": [QUESTION, ONE_CALL, RESULTS[0], ANSWER, QUESTION]},
    "two questions": {"messages": [QUESTION, QUESTION]},
    "greeting": {"messages": [ANSWER, QUESTION]},
    "two system messages": {"messages": [SYSTEM, LATER_SYSTEM, QUESTION]},
    "later system message": {"messages": [SYSTEM, QUESTION, ANSWER, LATER_SYSTEM, QUESTION]},
    "result without call": {"messages": [RESULTS[0], ANSWER, QUESTION], "tools": TOOLS},
    "call without result": {"messages": [QUESTION, ONE_CALL, QUESTION], "tools": TOOLS},
    "continuation": {
        "messages": [QUESTION, {"role": "assistant", "content": "PART_answer 1, 2, "}],
        "continue_final_message": True,
    },
}


def render_chat(tokenizer: Any, template: str, chat: Json) -> str | None:
    """Transformers' prompt, for the first encoding of tool calls with which it has every part of `chat`."""
    options = {name: value for name, value in chat.items() if name != "messages"}
    options.setdefault("add_generation_prompt", "continue_final_message" not in chat)
    if "enable_thinking" in chat:
        options["thinking"] = chat["enable_thinking"]
    for has_text_arguments in [False, True]:
        messages = json.loads(json.dumps(chat["messages"]))
        if HARMONY_MARKER in template and TWO_CALLS in messages:
            first_call = {**ONE_CALL, "thinking": TWO_CALLS["reasoning_content"]}
            messages = [QUESTION, first_call, RESULTS[0], {**ONE_CALL, "tool_calls": CALLS[1:]}, RESULTS[1]]
        for call in (call for message in messages for call in message.get("tool_calls", []) if has_text_arguments):
            call["function"]["arguments"] = json.dumps(call["function"]["arguments"], ensure_ascii=False)
        try:
            text: str = tokenizer.apply_chat_template(messages, chat_template=template, tokenize=False, **options)
        except (jinja2.TemplateError, TypeError):
            continue
        if not list_missing_parts(chat, text):
            return text
    return None


def list_missing_parts(chat: Json, text: str) -> list[str]:
    """A later system message counts as missing if it precedes the answer that it follows."""
    if ANSWER in chat["messages"] and text.rfind("PART_later") < text.find("PART_answer"):
        text = text.replace("PART_later", "")
    return [part for part in PARTS if part in json.dumps(chat) and part not in text]


def describe_text_difference(actual: str, expected: str) -> str:
    index = next((index for index in range(len(actual)) if actual[index] != expected[index : index + 1]), len(actual))
    start = max(0, index - 20)
    return f"{actual[start : index + 60]!r}, expected {expected[start : index + 60]!r}"


def render_calls(tokenizer: Any, template: str) -> str | None:
    """The text of `CALLS` in an assistant message, if the template writes them after the message's content."""
    answer = {"role": "assistant", "content": "PART_answer"}
    plain_text, call_text = (
        render_chat(
            tokenizer,
            template,
            convert_call_ids(template, {"messages": [QUESTION, message], "add_generation_prompt": False}),
        )
        for message in [answer, {**answer, "tool_calls": CALLS}]
    )
    # gpt-oss's template writes that content as reasoning, and only the first call.
    if plain_text is None or call_text is None or HARMONY_MARKER in template:
        return None
    return call_text.split("PART_answer")[1].removesuffix(plain_text.split("PART_answer")[1]).strip()


def convert_call_ids(template: str, chat: Json) -> Json:
    """Kimi's templates print ids, which must have the form that the model writes."""
    text = json.dumps(chat)
    if "<|tool_calls_section_begin|>" in template:
        text = text.replace("call00000", "functions.get_weather:0").replace("call00001", "functions.get_time:1")
    return dict(json.loads(text))


def compare_templates(model_path: Path, template_paths: list[Path]) -> Outcomes:
    tokenizer = transformers.PreTrainedTokenizerFast.from_pretrained(model_path)
    files = [file for path in template_paths for file in (sorted(path.glob("*.jinja")) if path.is_dir() else [path])]
    templates = {model_path.name: tokenizer.chat_template} | {file.stem: file.read_text() for file in files}
    # Transformers formats the local time, and layerpool formats UTC.
    unix_seconds = int(time.time()) + time.localtime().tm_gmtoff
    cases = []
    for name, template in templates.items():
        cases += [(f"{name}, {title}", template, convert_call_ids(template, chat)) for title, chat in CHATS.items()]
        if output := render_calls(tokenizer, template):
            chat = {**CHATS["tools"], "enable_thinking": False, "output": output}
            cases.append((f"{name}, free output", template, {**chat, "is_output_free": True}))
            # The first template of Qwen3-Coder writes Python literals, where the grammar requires JSON.
            for value in [ARGUMENTS["units"], ARGUMENTS["area"]]:
                output = output.replace(str(value), json.dumps(value, ensure_ascii=False))
            cases.append((f"{name}, output", template, {**chat, "output": output}))
    requests = [{**chat, "template": template, "unix_seconds": unix_seconds} for _, template, chat in cases]
    exact_count = 0
    for (name, template, chat), answer in zip(cases, evaluate_requests(model_path, requests), strict=True):
        if "error" in answer:
            yield name, answer["error"]
        elif "output" in chat:
            is_equal = answer["calls"] == [call["function"] for call in CALLS]
            yield name, None if is_equal else f"{chat['output']!r} gave {answer['calls']}"
        elif (expected := render_chat(tokenizer, template, chat)) is None:
            missing_parts = list_missing_parts(chat, tokenizer.decode(answer["tokens"]))
            yield name, f"the prompt lacks {missing_parts}" if missing_parts else None
        else:
            # Where a template has no switch, layerpool closes the reasoning block.
            is_off = chat.get("enable_thinking") is False and "think>" in template
            if is_off and expected == render_chat(tokenizer, template, CHATS["thinking on"]):
                expected += "\n</think>\n\n" if expected.rstrip().endswith("<think>") else "<think>\n\n</think>\n\n"
            elif chat.get("enable_thinking") is False and HARMONY_MARKER in template:
                expected += "<|channel|>analysis<|message|><|end|><|start|>assistant"
            is_equal = answer["tokens"] == tokenizer.encode(expected, add_special_tokens=False)
            exact_count += is_equal
            yield name, None if is_equal else describe_text_difference(tokenizer.decode(answer["tokens"]), expected)
    print(f"{len(templates)} templates; {exact_count} prompts have the tokens of Transformers")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="a safetensors directory, which supplies the tokenizer")
    parser.add_argument("templates", type=Path, nargs="*", help="Jinja files, or directories of *.jinja files")
    options = parser.parse_args()
    return report_outcomes(compare_templates(options.model, options.templates))


if __name__ == "__main__":
    sys.exit(main())
