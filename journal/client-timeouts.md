# No client gives up on a working request

## The problem

At one token a second, every phase outlasts some client's timeout. Comments every 10 s satisfied only the clients that count bytes.

| Client | Waits | For | What failed |
| --- | --- | --- | --- |
| nginx, LlamaIndex | 60 s | A byte | Every whole response, which was silent for 240 s, and embeddings, which were silent until their end |
| LangChain, asynchronous | 120 s | A parsed chunk | A queue, a prefill or a call. Chat completions had no heartbeat |
| Anthropic's JavaScript SDK | 300 s | A byte | Omitted reasoning: each token restarted the timer, and encoded to nothing |
| Codex | 300 s | An event | Nothing |
| Claude Code 2.1.361 | About 600 s | An event other than `ping` | A queue, a prefill or a call |

## Streams

Silence is now measured on the encoder's text, and every encoder must have a heartbeat. For Claude Code I tried four against a mock, each for 720 s:

| Heartbeat | Result |
| --- | --- |
| `ping` | Aborted at 621 s, and the request was sent again |
| An empty `text_delta` | Completed. Before any output it needs an empty text block, which clients take for the answer |
| `message_delta` without a stop reason, before any block | Completed, with the final usage |
| The same inside a block | Completed |

An open block gets an empty delta of its own kind, and otherwise `message_delta` is sent. A heartbeat before the first token cannot name the plan, so the first waits 100 s, and shorter waits remain comments.

## Whole responses

After the status line, a failure can only break the connection. Sending it at 50 s for every request would have turned the 503 of a lost machine, which comes at 60 s, into a transport error.
So a request that is queued or computed sends it at 50 s, and one that waits for an absent machine still waits 240 s. `102 Processing` would keep the real status, but hyper's server cannot send it.
A late failure now writes its error object before it breaks the body. `x-accel-buffering: no` lets the line feeds pass nginx.

## A late failure

OpenAI's SDK showed a broken body as `APIConnectionError: Connection error.`, without the cause.

| Option | Verdict |
| --- | --- |
| End the body cleanly after the error object | Rejected: the SDKs return it as a result without choices |
| Withhold the status until the timeout in `x-stainless-read-timeout` | Rejected: it ends at 600 s, and an answer takes longer |
| `102 Processing` for every client | Rejected: Python's `http.client` and older proxies take it for the final status, and the JavaScript SDKs' timeout runs until the final one |
| **`102 Processing` for the Python SDKs, if no proxy is between** | Built, as a wrapper of hyper's socket |

Each client below sent two whole requests that were queued for 130 s, with a timeout of 60 s or its default. One succeeded, and the other got 503 with "the chain failed: a stage was lost".
They were OpenAI's SDK, synchronous and asynchronous, Anthropic's, LangChain and LlamaIndex. Other clients still get the error object and a broken body.

## Downloads over several connections

A file was one request, so a hub that limits each connection limited the model. A large range is now read in segments of 4 MiB over six connections, and handed on in order.
Writing segments at their offsets would need no buffers. But the checksum, the resumable partial file and the scan of a relayed model all need the bytes in order, and stay unchanged this way.
Each segment retries like the whole file did. Files that download together share the six connections, and a mirror that has never answered with a range gets one.
Against a mock that limits each connection to 8 MB/s, a model of 282 MB served after 10.8 s on a busy machine. It had taken 40 s.

## A document's chunks, all at once

Of 1,500 simultaneous embedding requests of one key, 680 got 429, and Open WebUI does not retry.

| Option | Verdict |
| --- | --- |
| Wait with the connection in the table | Rejected: 1,280 of them block every other client in the listener's backlog |
| Raise the limit of connections | Rejected: it is sized for uploads and streams on a node with a full budget |
| **Charge the connection like a prompt, and take it out of the table** | Built. The caller's share of that memory bounds them, up to 3,276 beyond its 819 |

All 1,500 now get a vector. The test without a key still lost connections: the check for a local proxy takes long with that many sockets, and a connection that waited 3 s for it was evicted. It is now protected during the check.

## Real clients

With their default timeouts and without retries, against the scripted server, and except for Claude Code through nginx with its defaults:

| Client | Phase | Result |
| --- | --- | --- |
| Claude Code | Queue, prefill, call and reasoning, about 700 s each | Completed, with one request each |
| LangChain | Prefill of 260 s; call of 164 s; queue of 260 s in `/v1/responses` | Completed |
| Anthropic, JavaScript | Omitted reasoning of 349 s | Completed |
| Anthropic, Python | Queue of 260 s, streamed; 130 s, whole | Completed, with the right usage |
| OpenAI, Python | Queue of 220 s, streamed; 130 s, whole | Completed |
| OpenAI, Python | A whole response fails after 70 s | `APIConnectionError` |
| LlamaIndex | Prefill of 130 s, whole | Completed |
| OpenAI, Python, with a timeout of 60 s | Embeddings of 168 s, on a real node | Completed |

## What remains

- Nothing is sent while a request's attachments are decoded, or while a whole response waits for the schema compiler.
- A whole response behind nginx gets 504 if a machine is absent for over 60 s, even if it then returns.
- A limit on the whole duration, such as aiohttp's 300 s, cannot be met by any keep-alive.
