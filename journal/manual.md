# What belongs in the manual

The manual had 20,025 words. Each fix had added its exception to the sentence that it touched, and each trim had removed the connecting words. Terms such as stage, slot and shard were used before any page defined them.

| Option | Outcome |
| --- | --- |
| Expand every sentence | Not tried. The length could only grow |
| Shorten further | Earlier trims did that, and one removed two promises |
| **Keep what an operator can observe or act on** | Chosen. Each page opens with its rule and an example, and [one table](../docs/limits.md#timeouts) has the timeouts |

guarantees.md keeps its own durations, because there they are promises. Figures of earlier releases were removed; [documented-runs.md](documented-runs.md) says where they came from.

## Details that left the manual and still hold

**Plans.** Every duration of the leader is in `control/src/coordinator/timer.rs`. On each node, active chains get memory first, then draining ones, then pending ones. Without a leader, a draining or pending chain takes requests if no other serves.
A new leader continues the wait for a lost node. Deaths, restarts, memory pressure and failed hops earn a decaying penalty, which survives a change of leader. A leader whose entries reach no quorum for 5 s steps down.
A woken machine that reaches nobody for 15 s serves as one that is cut off. Between two histories of one generation, that with more voter changes wins, and then the longer. Another cluster's state is renamed to `control.foreign-TIME.redb`.

**Commands.** `up` waits 5 s for a previous process to release the data directory. A stalled client delays Ctrl-C by 80 s at most. Of two `model set` on one machine, the later goes first. Without a source, that command changes a model that is still requested.
A size without a unit counts bytes, and is refused below a million. The share link of a leaving machine takes no new requests. `scripts/check-install` tries both ways of installing, and an archive whose binary could not be started has `-never-run` in its name.

**Placement.** A lone session counts for a third of the expected tokens. A node's speed is the mean of four hours without starved samples, and identical machines are drawn towards their mean. A repair gives up slots where that needs no transfer or saves two minutes.
A restoration waits for a tenth of its transfer time. A standby uses wireless spares only for slots that it would lack without them. Further grammar workers use unassigned budget, or take turns of a second.

**Cache.** The new rows of an unfinished page are stored twice a second, also on wired backups. An answer's snapshots reach the disk at least 256 tokens and 2 s apart, and each slot reserves three states and four snapshots.
A chain runs eight sessions for each slot, and at most 64 or 1.5 for each. By calculation, the 420 GB model with its backup writes 0.8 MB a prompt token, 1.2 MB an output token and 130 MB a request.

**Network.** [gossip.md](gossip.md), [failed-paths.md](failed-paths.md) and [link-probing.md](link-probing.md) describe the detectors, and their constants are documented in `membership/src/swim`, `membership/src/probe` and `pipeline/src/ring/hop_health.rs`.
Gossip, and with it the published round trip, follows the system's route. Control messages take every path while the best one is silent.

**Tokenizers.** `split_special_tokens` and a GGUF file's `add_eos_token` apply to raw prompts only. `add_bos_token` applies only to `LlamaTokenizer`, as in Transformers 4, and otherwise the post-processor decides.
`special_tokens_map.json` is read if `tokenizer_config.json` has no `added_tokens_decoder` and omits `bos_token` or `eos_token`. A GGUF file with `add_bos_token` gets BOS even if its template has none.
Its `yarn_beta_fast` and `yarn_beta_slow` apply, which llama.cpp needs as options. Fused tensors are split. With the first template of Qwen3-Instruct-2507, only a request's explicit switch closes `<think>`.

## A newcomer's run

A model that had not seen the project set up two nodes from the manual. Chat, keys, `pause` and embeddings worked, and six sentences were corrected. Three observations remain:
`keys list` does not count embeddings; redirected output omits the dashboard's key; and after `pause` without a spare, a new request waited for over 40 s, where the reader expected 503 after 15 s.
