"""Seeded conversations for a synthetic model, whose tokens are bytes."""

import random

from client import CHAT, COMPLETIONS, MESSAGES, RESPONSES

WORDS = ["poster", "margin", "serif", "budget", "draft", "timber", "glass", "review", "the", "and", "why", "three"]
SCHEMA = {
    "type": "object",
    "properties": {
        "unit": {"type": "string", "pattern": "^(mm|pt|px)$"},
        "code": {"type": "string", "pattern": "^([0-9]{4}-[a-z]{3};){12}$"},
    },
    "required": ["unit", "code"],
    "additionalProperties": False,
}
# What a schema or a tool adds to a prompt, at most.
SCHEMA_TOKENS = 450
MAX_OUTPUT_TOKENS = 300
SAMPLING_CHOICES = {
    "temperature": [0, 0.7, 1.5],
    "top_p": [0.9],
    "top_k": [5, 40],
    "min_p": [0.05],
    "frequency_penalty": [0.3],
    "repetition_penalty": [1.2],
    # Repetitive output provokes drafts.
    "logit_bias": [{"97": 12, "98": 10}],
}


def generate_text(generator, length):
    return " ".join(generator.choices(WORDS, k=length // 4 + 1))[:length]


def render_messages(messages, start="<|im_start|>", end="<|im_end|>"):
    turns = (f"{start}{message['role']}\n{message['content']}{end}\n" for message in messages)
    return "".join(turns) + f"{start}assistant\n"


def build_request(generator, messages, label):
    """Returns the path, the body, and the field of the record that must match `SCHEMA`, if any."""
    path = generator.choice([CHAT, CHAT, RESPONSES, MESSAGES] * 2 + [COMPLETIONS])
    body = {"model": "any", "seed": generator.randrange(1 << 31), "stream": generator.random() < 0.85}
    body |= {name: generator.choice(values) for name, values in SAMPLING_CHOICES.items() if generator.random() < 0.3}
    body["cache_salt"] = label
    constrained_field = None if path == COMPLETIONS else generator.choice([None] * 4 + ["text", "call"])
    max_tokens = MAX_OUTPUT_TOKENS if constrained_field else generator.randint(1, MAX_OUTPUT_TOKENS)
    body["max_output_tokens" if path == RESPONSES else "max_tokens"] = max_tokens
    if path == COMPLETIONS:
        body |= {"prompt": render_messages(messages), "logprobs": 1}
    else:
        body["input" if path == RESPONSES else "messages"] = list(messages)
    if path == CHAT:
        body |= {"logprobs": True, "top_logprobs": generator.choice([0, 0, 2])}
    if path in (CHAT, COMPLETIONS) and body["stream"]:
        body["stream_options"] = {"include_usage": True}
    return path, body | build_constraint(path, constrained_field), constrained_field


def build_constraint(path, constrained_field):
    text_format = {"type": "json_schema", "name": "size", "schema": SCHEMA}
    function = {"name": "resize", "parameters": SCHEMA, "strict": True}
    return {
        (CHAT, "text"): {"response_format": {"type": "json_schema", "json_schema": {"name": "size", "schema": SCHEMA}}},
        (RESPONSES, "text"): {"text": {"format": text_format}},
        (MESSAGES, "text"): {"output_config": {"format": text_format}},
        (CHAT, "call"): {"tools": [{"type": "function", "function": function}], "tool_choice": "required"},
        (RESPONSES, "call"): {"tools": [{"type": "function", **function}], "tool_choice": "required"},
        (MESSAGES, "call"): {"tools": [{"name": "resize", "input_schema": SCHEMA}], "tool_choice": {"type": "any"}},
    }.get((path, constrained_field), {})


class Conversation:
    """All users draw from the same three system prompts, so a hit in another user's cache would show."""

    def __init__(self, generator, context_tokens):
        self.generator = generator
        self.prompt_limit = context_tokens - MAX_OUTPUT_TOKENS - SCHEMA_TOKENS
        self.messages = []
        self.label = ""

    def build_next_request(self):
        generator = self.generator
        kind = generator.choices(["follow-up", "edit", "new"], [7, 1, 2])[0]
        if kind == "edit" and len(self.messages) > 2:
            del self.messages[-2:]
        length = generator.randint(10, self.prompt_limit // generator.choice([3, 20, 20, 20]))
        message = {"role": "user", "content": generate_text(generator, length)}
        if kind == "new" or not self.messages or len(render_messages([*self.messages, message])) > self.prompt_limit:
            text = generate_text(random.Random(generator.randrange(3)), self.prompt_limit // 4)
            self.messages = [{"role": "system", "content": text}]
            self.label = generator.choice(["", str(generator.randrange(20))])
        self.messages.append(message)
        return build_request(generator, self.messages, self.label)

    def add_answer(self, text):
        self.messages.append({"role": "assistant", "content": text or "done"})
