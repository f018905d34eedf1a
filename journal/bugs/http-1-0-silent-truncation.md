# A truncated HTTP/1.0 stream looked complete

Id: F28. Status: partly fixed. If the node dies, a proxy cannot tell an HTTP/1.0 client. That has no fix in the node. Known as J85.

**Found by** a model-run test of real clients behind nginx.

**How it showed.** With nginx's defaults, or any HTTP/1.0 client, a stream whose node was killed ended regularly. 17 of
24 clients returned the cut text without an error. A whole response that failed after 240 s ended in the same way.

**Cause.** HTTP/1.0 has no chunks, so the end of the connection is the end of the body, and the kernel closes a dead
process's socket with a FIN.

**Fix.** For an HTTP/1.0 response of unknown length, the listener sets `SO_LINGER` to 0, so that any close is a reset. It
clears the option when hyper shuts the socket down after a complete response. nginx then omits its final chunk.

**Limit.** A proxy whose own client uses HTTP/1.0 ends that connection regularly. A dead node sends nothing, so only its earlier bytes could mark the end as early, and HTTP/1.0 has one such mark, `Content-Length`.
A stream's length is unknown. Declaring an upper bound would need padding up to it after every complete answer, which is megabytes, and buffering the answer would end streaming. Neither could be
limited to these clients, since nginx speaks HTTP/1.0 upstream for all. Such a client must look for the final event.

**Checked behind nginx 1.22.** A node was killed with SIGKILL during six streams to `curl`:

| Path | Result |
| --- | --- |
| HTTP/1.0, direct | Error (reset) |
| HTTP/1.1 to nginx with its defaults | Error |
| HTTP/1.1 through two nginx with `proxy_http_version 1.1` | Error |
| HTTP/1.0 to nginx, with either upstream version | No error |
| HTTP/1.1 through two nginx with their defaults | No error, since the outer one is an HTTP/1.0 client |

So the reset arrives, and nginx drops it on any hop of HTTP/1.0 after itself. With `proxy_http_version 1.1` the node receives the same request from both kinds of client, so refusing HTTP/1.0 would not end the case either.

**Failed attempt.** gzip has an end marker of its own, and passes through proxies. Behind the two nginx, `curl`, Requests, HTTPX and Node's `fetch` all accepted a gzip stream from a mock that lacked it.

**Cost.** None.

**Tests.** `http_1_0_stream_is_reset_if_the_server_stops`, `late_http_1_0_response_is_reset_if_it_fails` and, as the
control, `complete_http_1_0_stream_ends_without_a_reset`, in `crates/api/tests/http/connections.rs`. For the limit, `http_1_0_client_behind_a_proxy_gets_an_error_if_the_server_stops` is expected to fail.
