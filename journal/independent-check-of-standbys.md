# An independent check of selections, upgrades, admission and standbys

A model-run tester that wrote none of the code used only the CLI and HTTP, on nodes in network namespaces of one busy x86 machine.
It also read the changes to existing tests and checkers between 574afca and 8daf0d7. The last commit that it ran is 9961ad7.

## Finds

No answer differed from the reference of the model that served. All three finds selected the wrong model. Each appeared twice, and not without its trigger.

| Trigger | Effect | Status |
| --- | --- | --- |
| `up --model B` starts on a cut-off creator; a later `model set C` succeeds | B replaced C once the creator reconnected. 574afca did the same | Fixed by b092052; the script passes |
| The creator's disk is restored to before its `up --model B`, which `model set C` had followed | The unchanged command line selected B again. 574afca did the same | Fixed by b092052; the script passes |
| A member selects B with `up`, later starts with a copy of C, then repeats its first command | That fix made it ignore the command, silently | Fixed by 879773c, with a test; the script was not run again |

**Wrong guesses.** `model set --sessions 1` did not return within 150 s under long answers. That is the documented wait for answers whose plan
lacks the new chain; in two repetitions, new requests took 0.2 s at most meanwhile. A shortfall of "166 MB" looked wrong, since 20 MB more on each of three
machines sufficed. Four machines of 160 MB got the same figure, so it is probably what the last stage needs on one machine. The message does not say so.

## Random faults under load

Clients used all four protocols, schemas, forced calls, penalties, cancellations and retries. Up to three faults or commands overlapped.

| Commit | Nodes | Faults and commands | Requests | Equal to the reference, of all with output | Moved between chains |
| --- | --- | --- | --- | --- | --- |
| f1d69f9 | 6 | 34 | 1,236 | 1,139 | Not counted |
| fc7843c | 8 | 12 | 446 | 403 | Not counted |
| c527993 | 6 | 20 | 700 | 658 | 33 |
| 9961ad7 | 4 | 10 | 1,157 | 1,038 | 12 |
| 9961ad7, commands only | 4 | 14 | 1,144 | 1,110 | 29 |

The checker also covered epochs, explicit ends, budgets, cache scopes and revocations. In the last three runs it required each named chain in
`/cluster/plans/EPOCH`, and that this list never changed. There it checked budgets for each chain, and not for chains that ran together.

It reported two events, both in the first run. A node whose outgoing packets were dropped accepted a key 5.1 s after its revocation, which is the
documented limit. One repeated prompt had no cached tokens after `cache clear`, a change of sessions and a handover; that was not traced.

## Scripted cases

Each ran once.

| Commit | Case | Result |
| --- | --- | --- |
| f1d69f9 | 96 chats outgrow two slots, with `flex`, restarts or `cache clear` | 95 preemptions; all exact |
| f1d69f9 | Seven upgrades of three 574afca nodes, after `model set`, `up --model` or an overwritten file | The model and its options remained |
| f1d69f9 | Upgrades with SmolLM2-135M on three nodes of 165, 185 or 260 MB | All served exactly, also after a restart and a pause. The first kept its old plan |
| f1d69f9 | Every disk of 1, 2, 3 or 5 nodes is restored | No epoch repeated |
| f1d69f9 | `recover` behind a partition, with commands on both sides; also across the upgrade | The later model, all keys and all revocations remained. Across the upgrade, status named the discarded plan but not its `model set` |
| fc7843c | SmolLM2 copies text on four stages, with restarts | 61 exact answers; 223 of 600 drafts accepted |
| c527993 | 17 cases with standbys: second losses, paused, shrunken or corrupt spares, a frozen gateway, `remove`, `leave`, changes of model, an upgraded plan | None of 51 streams failed; 42 moved. All were exact as far as they had run, on listed chains |

## Changed tests

Most changes were as strict or stricter, or followed a removed mechanism. Many deleted tests were judged by their names and replacements only. These were weaker:

| Change | Outcome |
| --- | --- |
| Random calls accepted any number of errors | Restored |
| Two simulator scenarios no longer bounded the number of plans | Restored |
| The short outages ran no session beyond the slots | Restored |
| The deadline without a listed chain was checked only after a kill | Restored |
| The checkers inferred a plan's chains from their ids | They now read the plan's list |
| A strict tool's string length was masked in tagged formats, and is now an error | Open; an upgrade step |
| A node on a full disk does not start after the upgrade | Open; an upgrade step |
| An old answer without a standby awaits a stage for 35 s, not up to 60 s | Open |
| The test of a cached hub model without `special_tokens_map.json`, and the expected failure of [former defaults](bugs/former-defaults.md), were deleted | Open |

By reading, `short-pause`, `short-cut-off` and `quick-restart` at 8daf0d7 expect an unchanged plan, although their spare now takes over or adds a plan. They were not run here.
Running the first two without a spare would keep their limits, and leave no case that freezes a stage beside a standby.

`compare_with_peers.py` keeps its tolerance for every earlier case. Two new ones prove less. MXFP4 has ten times the tolerance, so it checks only the layout.
For GLM, Transformers follows layerpool's selection among scores within 2% of their deviation, so a smaller error of the indexer would pass.

## Not tried

Anything after 9961ad7, which includes gpt-oss and the last changes to moved streams. Hub sources, links and TLS, full disks and real power loss. Tagged call formats,
GLM's sparse attention, more than eight nodes, wrong clocks, and upgrades from the first two releases. The reference shares the engine and the parsers, and no other implementation was compared.
