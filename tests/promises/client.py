"""Sends one request in any of the four protocols, and reduces the response to fields that all protocols share."""

import http.client
import json
import time

CHAT, COMPLETIONS, RESPONSES, MESSAGES = "/v1/chat/completions", "/v1/completions", "/v1/responses", "/v1/messages"
# A stream has a comment every 10 s, and a whole response withholds its status line for up to 240 s.
STREAM_TIMEOUT_SECONDS, WHOLE_TIMEOUT_SECONDS = 30, 270


def open_response(connection, key, path, body):
    headers = {"Content-Type": "application/json"}
    headers |= {"x-api-key": key} if path == MESSAGES else {"Authorization": f"Bearer {key}"}
    connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
    return connection.getresponse()


def fetch_json(node, key, path, body=None, timeout=5):
    """Returns the status and the body, or (0, {}) after a transport error."""
    connection = http.client.HTTPConnection(node, timeout=timeout)
    try:
        response = open_response(connection, key, path, body)
        return response.status, json.load(response)
    except (OSError, http.client.HTTPException):
        return 0, {}
    finally:
        connection.close()


def record_request(node, key, path, body, cancel_length=None):
    """`outcome` is completed, error, cancelled, truncated, unreachable, broken or timeout.

    A stream is cancelled once its text has `cancel_length` characters.
    """
    record = {"type": "request", "node": node, "path": path, "body": body, "start_time": time.time()}
    record |= {
        "outcome": "unreachable",
        "text": "",
        "call": "",
        "logprobs": [],
        "epochs": [],
        "chains": [],
        "waits": [],
    }
    timeout = STREAM_TIMEOUT_SECONDS if body["stream"] else WHOLE_TIMEOUT_SECONDS
    connection = http.client.HTTPConnection(node, timeout=timeout)
    try:
        connection.connect()
        record["outcome"] = "truncated"
        response = open_response(connection, key, path, body)
        record["status"] = response.status
        if response.status == 200 and body["stream"]:
            read_stream(record, response, cancel_length)
        else:
            apply_payload(record, json.loads(response.read()))
            record["outcome"] = "completed" if response.status == 200 else "error"
    except (OSError, http.client.HTTPException) as error:
        if record["outcome"] == "truncated":
            record["outcome"] = "timeout" if isinstance(error, TimeoutError) else "broken"
    finally:
        connection.close()
    return record | {"end_time": time.time()}


def read_stream(record, response, cancel_length):
    remainder = b""
    # Unlike `readline`, `read1` raises an exception if a chunked body has no final chunk.
    while chunk := response.read1():
        *lines, remainder = (remainder + chunk).split(b"\n")
        for line in lines:
            if line == b"data: [DONE]":
                record["outcome"] = "completed"
            elif line.startswith(b"data: "):
                apply_payload(record, json.loads(line[6:]))
            elif line.startswith(b": waiting "):
                record["waits"].append([json.loads(line[10:])["reason"], len(record["text"])])
            elif line.startswith(b": chain "):
                record["chains"].append(json.loads(line[8:]))
        if cancel_length is not None and len(record["text"]) >= cancel_length and record["outcome"] == "truncated":
            record["outcome"] = "cancelled"
            return


def apply_payload(record, payload):
    """`payload` is a whole response or the data of one event."""
    if payload.get("error"):
        record |= {"outcome": "error", "error": payload["error"]}
        return
    envelope = payload.get("response") or payload.get("message") or payload
    if fingerprint := envelope.get("system_fingerprint"):
        record["epochs"] = sorted({*record["epochs"], int(fingerprint.removeprefix("epoch-"))})
    record["chains"] += payload.get("chains", [])
    apply_fields = {RESPONSES: apply_response, MESSAGES: apply_message}.get(record["path"], apply_completion)
    apply_fields(record, payload)
    if record["text"] or record["call"]:
        record.setdefault("output_time", time.time())


def apply_completion(record, payload):
    for choice in payload["choices"]:
        message = choice.get("delta") or choice.get("message") or {}
        record["text"] += choice.get("text") or message.get("content") or ""
        for call in message.get("tool_calls") or []:
            record["call"] += call["function"]["arguments"]
        logprobs = choice["logprobs"] or {}
        record["logprobs"] += logprobs.get("content") or logprobs.get("token_logprobs") or []
        if choice["finish_reason"]:
            record["finish"] = choice["finish_reason"]
    if usage := payload.get("usage"):
        record["token_counts"] = [usage["prompt_tokens"], usage["completion_tokens"]]
        record["cached_tokens"] = usage["prompt_tokens_details"]["cached_tokens"]


def apply_response(record, payload):
    event = payload.get("type")
    if event == "response.output_text.delta":
        record["text"] += payload["delta"]
    elif event == "response.function_call_arguments.delta":
        record["call"] += payload["delta"]
    elif event in (None, "response.completed", "response.incomplete"):
        for item in payload.get("output", []):
            record["text"] += "".join(part["text"] for part in item.get("content", []))
            record["call"] += item.get("arguments", "")
        response = payload.get("response", payload)
        usage = response["usage"]
        record |= {"outcome": "completed", "finish": response["status"]}
        record["token_counts"] = [usage["input_tokens"], usage["output_tokens"]]
        record["cached_tokens"] = usage["input_tokens_details"]["cached_tokens"]


def apply_message(record, payload):
    for block in payload.get("content") or [payload.get("delta", {})]:
        record["text"] += block.get("text", "")
        record["call"] += json.dumps(block["input"]) if "input" in block else block.get("partial_json", "")
    if (usage := payload.get("usage")) and (stop_reason := payload.get("delta", payload)["stop_reason"]):
        record["finish"] = stop_reason
        record["cached_tokens"] = usage["cache_read_input_tokens"]
        record["token_counts"] = [usage["input_tokens"] + record["cached_tokens"], usage["output_tokens"]]
    if payload["type"] in ("message", "message_stop"):
        record["outcome"] = "completed"
