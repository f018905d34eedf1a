# Twelve contradictions in the manual

Id: X1 to X12. A model found them while it listed the promises, and another checked each against the code. No behaviour changed for these entries.
Where the stronger statement is not kept, the row says why.

| Id | The two statements | What the code does | Decision |
| --- | --- | --- | --- |
| X1 | Memory exceeds the budget by 30 MB; by 64 MiB or more | Both, under different loads | The two pages have the same conditions. See [grammars](bugs/grammar-memory-unbudgeted.md) and [tokenizers](bugs/tokenizer-memory-unbudgeted.md) |
| X2 | No request is silent for 120 s, and only a dead node breaks a connection; a whole response is silent for 240 s and can then break | The checker of the first sends only streams | The guarantee names both. A status line sent earlier would turn more failures from an HTTP error into a broken connection, and after a 200 no other signal is left |
| X3 | Recovery takes 90 s; waits last 120 s, 255 s or a Wi-Fi transfer | The checker's 90 s start when it has undone the fault. The waits of 120 s run while a node is absent or stalled. 255 s follow only repeated failures | The guarantee says when the time starts, and lists the backoff. No fixed time can cover the transfer of any model, so it names the checker's |
| X4 | `/health` is 200 while a complete chain serves; 503 for a slow chain that takes requests | A failed path, which delivers under 400 kbit/s, marks the chain as broken | 503 stays: a load balancer should prefer any other server, and monitoring should alert. Both pages say so |
| X5 | An epoch never stands for two plans; a sole voter's old copy repeats epochs | Epochs now jump after such a start, unless the copy cannot be recognised | The stronger one holds, but for that [open bug](bugs/single-machine-copy-repeats-epoch.md), which the guarantee now names |
| X6 | `dead` takes about 8 s at 1,000 nodes; a stall of 3 s suffices | Suspicion takes 1.2 + 6.6 s. Another node's verdict is checked for 3.6 s, and a healed partition brings many false ones | The stronger one holds without a partition. Both pages name the exception |
| X7 | Penalties count generated tokens; the repetition penalty includes the prompt | The latter, as in Transformers and llama.cpp | The engine's page is corrected |
| X8 | Busy cores cause no replan; layers leave a busy machine | `soak` loads all wired machines equally, so no plan is better. A move needs a gain of 20% | Both hold, and the pages say what separates them |
| X9 | Tools work with any template; they are refused without tool support | No such refusal is left; see `template_without_tools_gets_them_in_the_format_of_its_family` | The stronger one is kept |
| X10 | `drain` frees memory once others have loaded; streams finish first, and pages are copied | The old chain keeps its memory until its streams end. The command then waits up to two minutes for page copies | The command's row says so. Freeing earlier would fail streams, which `drain` promises not to do and `pause` offers |
| X11 | Only pairing needs multicast; so does the `.local` name | Discovery, pairing and the name are all mDNS | The remedy lists all three, with the alternatives |
| X12 | A repair may use any node; not one on battery, or one that refused | A repair ignores only the penalty limits | The page says so. The exclusions are promises to a laptop's owner, and what keeps failing plans from looping |

## The 18 contradictions at aaf55d4e

A model listed them, and each was checked against the code by reading. X1 and X5 are bugs of the product, with files of their own.

| Id | The two statements | What the code does | Decision |
| --- | --- | --- | --- |
| X1 | 30 MB beyond the budget; 35 MB on the leader of 1,000 nodes | It exceeded the promise | The promise stays. See [the scripted cases](bugs/scripted-cases-fail.md) |
| X2 | No stream lacks a token for 120 s; the queue has no timeout, and a prefill takes 218 s | 120 s is the checker's limit for its own model and load | **The sentence was narrowed.** It cannot hold in general: a prompt's arithmetic alone can take longer, which a second model reader confirmed. The guarantee names what does hold: a comment after each 10 s of silence, and by that reader's reading of the code a timeout for each wait that a fault causes |
| X3 | Recovery within 90 s; waits of 120 s | The 90 s start when the fault has ended, and the longer waits run only while it lasts | Both hold, and the guarantee says so. It again includes the transfer, which the checker always counted |
| X5 | An epoch never names two plans; it can after a clock is set back | See [its file](bugs/recover-discards-commits.md) | The promise stays |
| X13 | A stream runs only on chains that its plan listed; answers move to a planned change's chain | Only answers that started after the change's commit move. Earlier ones finish first | The stronger one holds. plans.md was wrong by omission |
| X14 | `model` selects an added model; the default model can answer | [Fixed](bugs/added-model-name-from-stale-view.md) | The stronger one holds |
| X15 | A sole voter that cannot write keeps its vote; it steps down | It stops leading, and no other machine gets the vote | limits.md names both |
| X16 | An answer without a standby waits 35 s; up to 60 s | 35 s, or the wait for a long transfer if that is more, or 60 s if no repair exists | Both pages give all three |
| X17 | Slots that need three chains rebuilt stay missing; they return | `rebuild_many_chains` runs only while no chain is broken | The stronger statement now holds [after ten minutes](bugs/rebuild-awaits-absent-machine.md) |
| X18 | `drain` and `memory` fail no stream; answers fail after 30 minutes, and `memory` ends an added model's | The second is fixed. The first remains | The pages name the timeout. Without one, an endless answer would keep a machine from its owner for ever |
| X19 | Any `--extra-sessions` prevents further chains; it takes 0 on every machine | Any value on a chain's first stage prevents further chains, and only 0 also prevents further sessions | Both hold, and each page says which it means |
| X20 | A last stage needs 67 MiB for grammars; budgets of 10 MB serve | The reservation shrinks below a vocabulary of 32,000 tokens | placement.md says so |
| X21 | Images and documents work in results; media in a result does not reach the model | Images and documents do. Audio and video become a notice | The stronger one holds. The changelog was ambiguous |
| X22 | The file `api-key` holds the node's key; only the committed state makes a key valid | The node commits the file's key | security.md says so |
| X23 | Commands are stored on a full Btrfs disk; copy-on-write can prevent that | The files have Btrfs's no-copy-on-write flag | The stronger one holds for Btrfs. cli.md names APFS and ZFS, which have no such flag |
| X24 | The link outlasts any one machine; a TLS link has one | The private key never leaves its machine | Each page says which link it means. Copying the key to every gateway would weaken it |
| X25 | `model set` gets a hub's newer commit; only if it names the commit | A revision stays pinned, so that `model set` selects the same content offline | The changelog is corrected |
| X26 | Only a standby saves a stream; a replica does too | Both do | The stronger one holds. The README is corrected |

Of the promises that had left the manual (H58), the oldest request's turns and the memory under 1,000 large bodies are back, and both still have their tests. The response times are linked.
