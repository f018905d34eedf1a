# An independent check of added models and of the tuned scheduler and kernels

A model-run tester that wrote none of the product's code used the CLI and HTTP, on nodes in network namespaces on three x86 cores. It read the code to choose its cases.
Its client shares no code with the testbed's. Expected answers came from eeb1596's reference, so a changed bit in a later commit is a violation too.

## The promises that were checked

| Promise | Check |
| --- | --- |
| Exact output | Text, log-probabilities, finish reason and token counts equal the reference's, for a model that the request's name could select while it was open. An interrupted stream is a prefix |
| One epoch; a durable plan | A response has one fingerprint and one model, and an epoch has one plan hash. Among 48 members, the epoch also never falls |
| Explicit end | Every body ends with `[DONE]` or a retryable error, breaks only while its node is down, and pauses for under 120 s |
| Memory budget | Assigned bytes fit the budget at start, and anonymous memory that plus 64 MiB, sampled each second |
| Recovery | Every model answers on every node within 90 s. The tester ran `resume` after each fault, so penalties were not tested |
| Embeddings | A vector has the same bits in every batch and on every machine |
| Commands | A confirmed command outlasts a power cut; `drain`, `memory`, `leave` and `upgrade` fail no stream; `remove` keeps last copies |
| The cache | A follow-up is cached after a restart, and not after `cache clear` |

A complete chain was checked only through exact output. Only chat completions and embeddings were sent.

## Finds

Each appeared at least twice, and not without its trigger.

| Find | Kind | Status |
| --- | --- | --- |
| [The default model answered for an added one](bugs/added-model-name-from-stale-view.md) | Wrong answer | Fixed; verified at 1647f86 |
| [An added model answered for the default one](bugs/added-model-shadows-default.md) | Wrong answer | The same |
| [Repeating `model add` changed the default embedding model](bugs/added-model-order-changes.md) | Wrong answer | The same |
| [`remove` expelled an added model's only holder](bugs/added-model-last-copy-removed.md) | Loss | The same |
| [`memory` failed an added model's stream](bugs/added-model-stream-fails-at-memory.md) | Failed stream | The same |
| [Two chains had one epoch](bugs/added-model-epoch-repeats.md) | Wrong report | The same |
| [An added model's pages were not stored](bugs/added-model-pages-not-stored.md) | Time | The same |
| [A template spelled `1e-07` differently](bugs/template-float-spelling.md) | Changed prompt | Fixed; verified at 25c8510 |
| [A drafter that is cut off from the leader stays assigned](bugs/drafter-cut-off-from-leader.md) | Time | Fixed; verified at f003d44 |

Scripted cases found all nine. A random run with added models found none of their seven at the same commit: it added no name during a fault, and accepted any retryable error.

## Conversations under faults

Clients continued, edited, regenerated, cancelled and retried, with penalties, stop strings, schemas, text files and PDFs. Each node had its own ext4 image, so a power cut discarded unsynced writes.
Delayed links also reordered 2% of the packets and duplicated 1%. Each row is one run, with accepted drafts and no violation.

| Commit | Model | Also | Faults and commands | Answers compared | Moved between chains |
| --- | --- | --- | --- | --- | --- |
| eeb1596 | `recurrent` | Twelve power cuts, four of them of all nodes; 2% loss | 20 | 245 | 26 |
| eeb1596 | `sparse` and `hybrid` | Two added chat models; 167 embedding requests; `model set` | 22 | 2,189 | 1 |
| eeb1596 | A random SmolVLM | Images that differ in one sample; a draft model | 16 | 329 | 10 |
| eeb1596 | A random DeepSeek V4 | Its prediction layer matched 1,292 tokens | 13 | 401 | 29 |
| eeb1596 | `compressed` | 3% loss and overlapping network faults; 596 MB travelled in large datagrams, so the tunnel was in use | 29 | 142 | 15 |
| eeb1596 | `windowed`, two runs | Slow stages | 4 | 256 | 8 |
| 876a489 | `hybrid` | A draft model; ten users on two slots | 13 | 141 | 17 |
| 876a489 | `micro` | A draft model; chains on demand | 12 | 235 | 7 |
| 1647f86 | `indexed` and `sparse` | Added models on several stages; overlapping faults | 32 | 958 | 7 |
| 25c8510 | `recurrent` | A draft model, and a bias that makes its drafts probable enough to join a chunk's pass | 11 | 163 | 25 |
| 25c8510 | `compressed` | The same; three instruction sets in one cluster; 2% loss | 9 | 44 | 9 |
| 25c8510 | `windowed` | A draft model and that bias; 3% loss and overlapping network faults | 17 | 71 | 5 |
| 25c8510 | A random DeepSeek V4 | Its prediction layer and that bias | 5 | 114 | 9 |
| 25c8510 | A random SmolVLM | Images; a draft model | 5 | 176 | 5 |
| f003d44 | `hybrid` | A draft model and that bias; overlapping faults | 13 | 162 | 22 |
| 056ba2e, with planning by the busiest stage | `sparse` and `indexed` | A draft model and that bias; unequal budgets; `model set` and `memory` | 13 | 335 | 1 |

No counter shows how many drafts joined a pass.

**Slow stages.** Status showed 21 to 33% of the planned speed. The stage was replaced after 47, 49 and 76 s, and once not within 90 s. That is near the threshold of 40%, and was not traced.

## Other checks

| Check | Result |
| --- | --- |
| 48 members all lose power right after `keys revoke`, `model add`, `model set`, `remove`, `model remove` and `drain`, in four cuts. After the last, the voters stay off and a member runs `recover` | At eeb1596 and 25c8510, every node had every change, and 240 and 166 answers were exact |
| `layerpool upgrade` to the same build under streams of two models: with a power cut, and with a gateway left out | Every stream was exact, and keys and revocations remained |
| 38 calls that each template writes, as a scripted model's output: Qwen3.5, GLM-5.3, its Flash, gpt-oss (37) and the built-in DeepSeek V4 | All parse to the written call. Follow-up prompts have Jinja's length, but for the float above |
| The same through `llama-server` | It agrees on 28 of Qwen3.5's and 19 of gpt-oss's. It trims whitespace, parses none of GLM-5.3's, and exits at an integer of 17 digits, so the templates were the standard |
| e5-small-v2 and multi-qa-MiniLM against a BERT in NumPy, ten texts | Cosine similarity 1.000000. A cross-encoder and a Unigram tokenizer are refused |
| 68 PDFs of Debian's manuals against PDFium, before and after a39f73d | No file lost 2% of its words, numbers or word pairs. Two with Type 3 fonts are refused as having no text, and a Hindi one has 86% of PDFium's words |
| Kernels at 67bc6c5: 16 tensor types on three instruction sets, and six presets on four; 1,080 answers of up to 700 prompt tokens | The bits of eeb1596 |
| At 25c8510: Granite in Q5 on three instruction sets; `compressed`, `hybrid` and `indexed` up to 2,500 tokens on two; 24 answers | The same |

## Changed tests

| Change | Verdict |
| --- | --- |
| The drafter scenario (b48f694) | Weaker: it no longer required all slots, and ended its answer before the only fault that takes the drafter's memory |
| The stage simulation discards a dead process's background passes (0c6950a) | As strict: the product does the same when it drops an executor |
| The pages' tests allow `img.preview` (cd77209) | As strict: only an attachment gets that class |
| The mock chain accepts further samples during a flush (6105fed) | As strict: only dropped works run then |
| Ctrl-C after a long paste, and three former expected failures (d0b22d9, 7db13cc) | Stricter |
| The executor's time shares and draft probabilities (f9e6781); the extracted short-fault scenario (ca339b8) | As strict: the tolerances and seeds are unchanged |
| With planning by the busiest stage: the drafter scenario, a laptop's break-even speed, and the bounds on replans | Stricter. The scenario requires all slots and a takeover again |
| With it too: the machine with a port stuck at 100 Mbit/s; the real-size studio | Weaker. That machine is 2% faster instead of 4%. The studio has 3,000 s instead of 1,500, other link rates, and no case without a draft model |
| A mass death's signals and clock (ce0b6ac) | Stricter |

## Not tried

Later commits than those above, NEON, the read paths for Zen 3, real weights of the new architectures, Qwen3.5's images, full disks, old disks and forked histories with added models, and an upgrade from an earlier release, which lacks the command.
DeepSeek V4's published template was not available: the copy of llama.cpp's repository was refused for its size.
