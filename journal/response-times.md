# Response times at `55df319`

Every interface at its usual size and at ten times that, from `scripts/time_interfaces.py`.

The figures are for commit `55df319` (the first row for `7556bad`), on two cores of a busy AMD EPYC (Zen 5) VM, with data directories in a tmpfs. Requests and quick commands
show the median of five runs, and the rest one run. Requests go to `synthetic:micro`, so they show the cost around the model.

## Ten times the input

| Interface | Input | Size | Time | At 10 times the size |
| --- | --- | --- | --- | --- |
| `plan` | machines | 100 | 6.7 s | 7.1 s |
| | | 10,000 | 11 s | 84 s |
| | vocabulary entries | 15,000 | 1.1 s | 1.5 s |
| `model synth` | MB of model | 422 | 0.4 s | 2.8 s |
| `reference`, until it serves | MB of model | 422 | 0.9 s | 6.9 s |
| First `up`, to the first token | MB of model | 422 | 4.3 s | 9.5 s |
| First `up`, until it serves | vocabulary entries | 15,000 | 4.4 s | 3.4 s |
| Later `up`, to the first token | MB of model | 422 | 4.0 s | 8.5 s |
| `up` with a full shard cache, to the first token | MB of model | 422 | 4.1 s | 5.8 s |
| `up --join`, until it answers | MB of model | 422 | 0.3 s | 0.5 s |
| `pause` | MB of model | 422 | 23 ms | 53 ms |
| `resume`, until it serves | MB of model | 422 | 0.3 s | 2.0 s |
| `model set --sessions` | MB of model | 422 | 1.6 s | 0.1 s |
| `model set SOURCE`, already hashed | MB of model | 422 | 0.4 s | 2.2 s |
| `drain` to one node on loopback | MB of model | 422 | 5.5 s | 15 s |
| `leave`, after that drain | MB of model | 422 | 1.2 s | 13 ms |
| Chat | uncached prompt tokens | 3,200 | 0.7 s | 50 s |
| | cached prompt tokens | 3,200 | 5.5 ms | 32 ms |
| | cached messages | 200 | 5.8 ms | 26 ms |
| Completion | cached token ids | 3,200 | 5.9 ms | 49 ms |
| Stream with 20 `top_logprobs` | output tokens | 100 | 56 ms | 2.9 s |
| 100 output tokens | stop strings | 6 | 73 ms | 97 ms |
| | vocabulary entries | 15,000 | 69 ms | 167 ms |
| The same with `top_p`, `top_logprobs` and 1,024 biases | vocabulary entries | 15,000 | 66 ms | 177 ms |
| Chats of one token, on two slots | number at once | 12 | 28 ms | 324 ms |
| `chat` | cached bytes | 3,200 | 13 ms | 69 ms |

Most of the time of `plan` goes to choosing backup copies, which repeats a repair for each chain member. Two rows grow faster than their input, the uncached prompt and the stream, because each token attends to all earlier
ones. About 4 s of a restart pass before the node has a leader, whatever the model's size. The model's file was in the
page cache. The synthetic vocabularies have one merge; [models.md](../docs/models.md) times
tokenizing with a real one. [scale.md](../docs/scale.md) times status and the dashboard with up to 1,000 nodes.

## Fixed requests

| Request or command | Time |
| --- | --- |
| Each `GET` route | 0.3 to 0.5 ms |
| `status`, `invite`, `dashboard`, `memory`, `share` | 5 to 6 ms |
| `plan` on a live cluster of one; `remove` | 13 ms; 22 ms |
| `approve`, from `cargo test -p layerpool --test network -- --nocapture approval` | 14 ms |
| `recover`, which collects the other members' states for 2 s | 2.0 s |
| `doctor`, which samples swapping for 2 s | 2.0 s |
| `demo` | 28 s |

`service` has not been timed, since it has run only against stand-ins.

## Refusals

| Refused input | Time |
| --- | --- |
| A prompt of 2 MB; 20,000 messages, beyond the context | 108 ms; 95 ms |
| 20,001 messages | 24 ms |
| 513 tools, 65 stop strings, 1,025 biases, 100,000 levels of nesting or a body of 2.2 MB | 0.6 to 2.5 ms |
| More than 100,000 sessions, or a context beyond the model's limit (1,048,576 tokens at most) | 6 ms |
| A GGUF header above 128 MiB | 12 ms |
| A fleet or placement file above 16 MiB; a fleet of more than 100,000 machines | 42 ms; 238 ms |
| `recover` while there is a leader | 11 ms |
| `approve` of a code that no machine shows, which waits for announcements | 4.0 s |
| `model set` that does not fit, which waits for the planner's verdict to last | 5.1 s |

## Interfaces added after `4ac58ba`

At `9666f13`, on four cores of a busy AMD EPYC VM, with data directories on ext4.

| Interface | Input | Size | Time | At 10 times the size |
| --- | --- | --- | --- | --- |
| `/v1/responses`; `/v1/messages` | cached messages | 200 | 8.1; 8.2 ms | 31; 26 ms |
| `/v1/messages/count_tokens` | messages | 200 | 2.5 ms | 12 ms |
| First token under a schema | optional properties | 50 | 12 ms | 72 ms |
| First token of a forced call | tools | 20 | 12 ms | 37 ms |
| `/chat/markdown` | list items | 200 | 1.2 ms | 3.0 ms |
| `/cluster/requests`; `status`; `cancel` | open requests | 12 | 1.0; 7.4; 6.3 ms | 7.1; 8.3; 9.1 ms |
| `keys create`; `list`; `revoke` | keys | 40 | 21; 6.0; 21 ms | 21; 6.9; 21 ms |
| `reference --check` | answers | 36 | 0.9 s | 7.7 s |
| `cache` | pages | 500 | 7.0 ms | 6.6 ms |
| `cache clear`, until the last page is gone | pages | 500 | 333 ms | 3.3 s |

The last row was the worst. Pages left the index one by one with their files, the newest last, so by the code a request could
find them for seconds after the command. The index is now emptied first. At `e70a0db` the command and a request that misses take
153 and 104 ms together.
