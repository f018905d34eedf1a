# An independent check of groups, experts on disk and jobs

Model-run, by a tester that wrote none of the code. It read the documents, and the source of the job routes to choose cases.
The commit tested is 1aed8977, except for the checks of scopes and of plaintext, which ran on d246150f. The fixes were checked on their author's build for 53d7e1f8.
Clusters had one to five nodes with one thread each, on loopback. The machine was overloaded, so no duration here is a measurement.

## Promises

| Feature | Promise | Result on 1aed8977 |
| --- | --- | --- |
| Jobs | A confirmed job survives a restart of every node, and one lost, empty or old disk | Finds 1 and 6 |
| | `leave` and `remove` first wait for other copies | Find 5 |
| | Only the creator's scope lists or reads it, and cached pages stay in one scope | Finds 2 and 3 |
| | A result comes from one model, equals the reference and never changes | Find 4 |
| | Each line of a batch has exactly one result; a resumed stream is never a splice | Held |
| | A deleted job stays deleted | Held, except for find 6 |
| | Revocation ends a key's jobs, and `cache clear` ends none | Held |
| | The chat page's answer outlasts its node, and no disk has its text | Held |
| | A request is deleted when its job ends | Held for `input`. The response repeats `instructions`, so they stay until it is deleted |
| Experts on disk | The same output; a damaged shard fails no stream; streams continue after a lost stage | Held |
| Groups | The same output for any shares, from one epoch; slices are verified; a stream ends explicitly | Held |

## Finds

Finds 1 to 5 were each repeated, and passed without their trigger. None of the five reproduces on 53d7e1f8.

| | Kind | Trigger | What happened |
| --- | --- | --- | --- |
| 1 | Loss | A loopback client sends a valid key to a node that has not learned it: the key is new, or the node has just joined | The node took it for an unknown key, which has a scope of its own. An upload got 200, and then 404 on every node. That hit 3 of 6 uploads after a freeze or restart, and 1 of 18 without a fault. Reads got a false 404 |
| 2 | Leak | A background response has `user` or `cache_salt` only in its query | The job had its own owner, but used the key's unlabelled cache: 906 cached tokens of another user's prompt |
| 3 | Leak | Two clients of a share link have one address | Each listed, read and deleted the other's files |
| 4 | Wrong model | `model remove` runs during a batch whose lines name that model | The default model answered 1,452 of 2,000 lines, with status 200 |
| 5 | Loss | In a pair, one machine has a truncated part of a job, and the other leaves or is removed | The command succeeded, and the file then got 503 |
| 6 | Stale state | A pair's voter starts alone from an old disk | A confirmed file got 404, and a deleted one 200, until the other machine returned. Seen once, and also after `recover` on a lagging voter alone. Not fixed; docs/jobs.md states the first case |

Smaller observations, which are not fixed:

- A machine of a short pool that was frozen three times is [left out](bugs/failure-penalty.md), and 2 of 4 slots serve. Its row in status says so, but the headline says that the pool is 24.8 MB short and recommends another machine. `resume` restores the slots. Seen twice.
- A stage with many damaged shards finds one in each attempt to load. Its chain was broken for 75 s, and no stream failed. Seen once.
- A machine that has left keeps other people's files as plaintext in its data directory.

## What was run

**Jobs.** Three clients created, read, cancelled and deleted responses, files and batches through random nodes, with a fault every few seconds: a kill of one or all nodes, a freeze,
an old disk (also beside a lagging voter), an empty disk, deleted or truncated job files, `model set`, `cache clear`, `leave` and `remove`. Every finished text was compared with `layerpool reference`.

| Commit | Nodes | Responses | Batch lines | Violations |
| --- | --- | --- | --- | --- |
| 1aed8977 | 3, 4, 5 | 763 | 4,323 | One false 404, a second after a node joined, as in find 1 |
| 1aed8977 | 2 | Not compared | Not compared | Lost jobs after damage on both disks and a `remove`, which reduced to find 5 |
| 53d7e1f8 | 2, 3 | 293 | 1,920 | None |

Three earlier campaigns on d246150f first showed find 1. Their comparison of texts was invalid, because the tester gave both models one name.
Scripted cases covered `recover`, revocation during a batch, and five streams that were resumed across kills.

**Streams.** Five clients held conversations that filled contexts of 400 to 1,024 tokens, on models from `model synth`. The faults were kills, freezes, `pause`, `drain`, `memory`, `model set`,
and overwritten, truncated or exchanged shards. `reference --check` compared text and log-probabilities, and found no difference. No stream had an error event, two epochs or a silent end.

| Placement | Presets | Answers | Tokens |
| --- | --- | --- | --- |
| Experts on disk, with takeovers and returning machines | `sparse`, `hybrid`, `indexed` | 207 | 37,889 |
| Forced groups with unequal shares | `divisible` with a draft model, `hybrid`, `compressed`, `indexed` | 401 | 69,802 |
| The planner's groups, with a draft model, takeovers and new shares | `divisible` | 803 | 153,498 |

In both runs of the last row, the planner chose single machines after about a minute despite `LAYERPOOL_GROUPS=always`, so many of those answers came from plain chains.

## Not run

- Power loss with unsynced writes, partitions, slow links, and full or stalled disks.
- Contexts of 32k tokens, real models, groups with experts on disk, and `model set` from one group to another or in a short pool.
- Memory budgets, expiry and quotas of jobs, batches of embeddings, and the chat page in a browser.
- Whether each broken connection coincided with a fault of the client's own node.
- The scripts are not in the repository.
