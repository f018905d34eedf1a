# The HTTP edge: ending streams, slow clients and long waits

## Problem

The promise is that no stream is silently truncated. HTTP makes that easy to break in three ways: the status line is
sent before the outcome is known, a closed channel looks like a finished one, and clients give up on silence.

## The stream is checked again at the edge

The pipeline numbers its tokens, and the HTTP layer still does not trust it. `Completion` accepts `Finished(Length)` only
after exactly `max_tokens` tokens, and `Finished(StopToken)` only directly after a stop token. Anything else, a closed
channel included, becomes `chain_failed`. One test cuts an answer at each of four points and ends it in each of five
wrong ways, streamed and whole.

## When to send the status line

| Option | Consequence | Used for |
| --- | --- | --- |
| At once | A full queue is an error event inside a 200, on which the SDKs do not retry | |
| At the first token | A queue or a prefill is silence, and Node's `fetch` gives up on headers after 300 s | |
| At the first event, or after 10 s | Refusals are a 429 or 503; a wait is covered by comments | Streams |
| At the end, or after 240 s | Nearly every failure is a real status; a longer wait is covered by line feeds ahead of the JSON | Whole responses |

A whole response that fails after its 200 could carry an error object, but an SDK would return it as a completion with
no choices. So the chunked body is aborted, which every client reports.

With `WAIT_SECONDS=630`, the keep-alive tests of `tests/clients` passed for streamed and whole responses in both SDKs
(Python 3.77, JavaScript 6.49), with their default ten-minute timeouts and retries off.

## A client that stops reading

Passing back-pressure to the pipeline would let one reader hold a stage's buffers. So a relay task drains the backend
into a backlog, which `max_tokens` bounds, and cancels the request when the client has accepted nothing for 30 s. The
kernel would grow a send buffer to megabytes, which is some ten thousand chunks in which a stalled client looks healthy,
so the buffer is fixed at 64 KiB. The slot is freed when the last event is decoded, not when the client has read it.

## Unknown parameters are refused

Ignoring `repetition_penalty` or `response_format` gives an answer that the caller did not ask for. A list of known
harmful parameters goes stale, so the list is of known harmless ones, and everything else is a 400. Parameters that
clients send with their default value are accepted at that value only.

The cost showed with Open WebUI 0.12.4: it adds its built-in tools to every chat, and SmolLM2's template has none, so both
messages got a 400 while the title request succeeded. Dropping the tools silently would tell an agent that the model
declined to call them, so the refusal stays and now says what to change. With Function Calling set to Legacy, a
conversation of two turns on three nodes and its four background requests all completed. With default settings and
granite-3.1-1b, all seven requests completed, and Open WebUI ran a tool that the model called; 17,576 of the 27,052
prompt tokens came from the prefix cache. The model's second call had no marker, so it was shown as text.

`model` is the one exception. A cluster has one model and clients are configured with arbitrary names, so any name is
accepted and the response carries the real one.

## Cost of parsing and tokenizing

Median of five, from the first byte sent to the status line, with SmolLM2's template and 49k vocabulary, development
profile, on an idle 8-core virtual machine:

| Request | Body | Time |
| --- | --- | --- |
| One short message | 139 B | 0.6 ms |
| 200 messages | 19 kB | 3.8 ms |
| 2,000 messages, 38k tokens | 190 kB | 32 ms |
| 20,000 messages, 381k tokens | 1.9 MB | 229 ms |
| One message of 34k tokens | 153 kB | 19 ms |
| One word of 2 MB | 2 MB | 784 ms |

Time is linear, so there is no cache of tokenized history. The body limit follows the context, and at most four requests
are tokenized at once, off the network threads.

A wrong guess: that answering 413 at the limit is a clear refusal. A 20 MB request from Python's `http.client`, which
writes everything before it reads, got a broken pipe and never saw the status. The excess is now read and discarded.
