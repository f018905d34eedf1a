# What an independent check of the finished code found

The check was model-made, by a reader who had written none of the code: a read of the request path and the node's
wiring, an audit of every change to a fault check, and repeated runs of the whole suite on idle and on overloaded machines.

## Repeating the suite found more than reading it

Three tests failed within a few runs. Two were faults of the product; the third is in the last row of the last table.

| Failure | Wrong first guess | Cause | Fix |
| --- | --- | --- | --- |
| A restart of all nodes transferred 20,991 bytes (2 of 4 runs) | A background copy had not finished before the restart | That is the size of the tokenizer shard. On the node with the model file, fetching it raced the reopening of that file, and peers won. With a slow disk its layers would have followed | Fetches wait up to 10 s for the node's own source (24 of 24 runs pass) |
| Traffic did not return to a replugged cable within 120 s (1 of 3 runs) | CPU starvation; but the machine was idle | Connections were bound to the fastest interface, and datagrams followed the routing table, which preferred Wi-Fi. Once pings over Wi-Fi made the hop look lossy, decode frames became datagrams and left the cable | Decode datagrams use a socket bound to the path's interface (12 of 12 runs pass, each switch in 5.2 s or less) |

Timing each interface at two sizes found a third. A restart took 4.0 s with a model of 0.4 GB and with one of 4.2 GB,
which could not be true. `/health` answered 200 as soon as the stored state was confirmed, while the layers were still
loading. It now also requires the node's own stages to be linked, and the two starts take 4.8 s and 7.0 s.

Reading found that nothing used `NUMERICS_VERSION`: two releases with different result bits and equal messages would have
shared a chain. Sending the number in the handshake was rejected, since the wire version already separates releases.
A compile-time assertion ties the two instead.

## Fault checks that changed after a failure

| Change | Verdict |
| --- | --- |
| Recovery accepted one slot while any node had "failed recently" | Too weak. One failure gives that reason for 154 s, so nearly every recovery in a campaign qualified, whereas the planner withholds slots only after repeated failures. Status now tells the two apart, and only the second is accepted |
| Two records of one epoch could differ by a suffix of their reason | Too weak once records had become immutable. Equality is restored |
| A campaign runs `recover` | Right: only if erased disks leave too few voters, by the documented formula, and there is no leader |
| The stage-failure cases send 1.5 requests for each slot | As strict: every slot must still be streaming at the fault, the number of failed streams is exact, and the queued requests must complete too |
| The quick-restart case limits disks, and allows bytes that arrive as new files | As strict: a spare that has the layers may take over by design, and a refetched shard is no new file |
| The simulator restores no sole voter's old disk while that disk is full | Accepted without a replay of the failing seed. It narrows a case that the guarantees already limit: the only voter, on an old disk |
| After ten of 100 nodes died, the test required every slot while they were still dead; three runs in eight stayed at 49 of 50 | The test asked for more than the planner promises: the only spares left are Wi-Fi laptops, and a repair gives up slots where that is faster. That cause was inferred from the list of spares, not traced. It now also accepts a plan that has lasted 45 s with every chain intact and nine tenths of the slots, and still requires all slots once the nodes are back. This is weaker than before, and three other model readers agreed with it |

## A second reading of the checks that had been loosened

By another model reader, who had written neither the code nor the checks. None of the four was as strict as its promise.

| Check | Promise | Verdict | Now |
| --- | --- | --- | --- |
| A stalled client's slot is free within 60 s of its request | 30 s after the buffers fill | Too weak. The buffers fill in a few seconds, so a timeout of 50 s would have passed, and so would one of 1 s. The change itself was needed: the old case never stalled | The stalled body shows how many tokens the buffers held, a parallel stream shows when that many existed, and a waiting request must get the slot 30 s ± 2 s later |
| A campaign runs `recover` if erased disks leave too few voters to confirm a restart, and there is no leader | `recover` only when too few voters are left | Too weak. With one of three voters erased and the other two *running*, they must elect a leader unaided, and a failure to do so would have been answered with `recover` | It also requires that the voters which ran throughout are no majority, and that status recommends `recover` |
| One slot suffices while any node has failed repeatedly | Only that node is left out | Too weak. The node need not have been the cause, and five slots could be missing for no reason | Status must blame repeated failures for the missing slots and name the nodes. The checker computes how many slots the other nodes hold, and requires those. Campaigns count these recoveries |
| The 100-node test accepts nine tenths of the slots while ten nodes are dead | Every chain that can be repaired serves | Hid a fault. The inferred cause explained one traced failure in three ([lost-slots.md](lost-slots.md)) | The original check is back, and the planner is fixed |

The campaign still takes the product's word that a named node failed twice. The simulator checks that its slots do return.

The simulator's exclusion of a sole voter's old disk that is also full was replayed. Seed 1360 of a generator that forces this case
forks the history: the voter cannot store what it learns, is killed, and starts from the old copy again after its only witness
was erased. That is the documented limit. The exclusion was wider than the limit, though, so the case now runs, with a second
start from the old copy, and the disk is freed before the witness may fail.

## A second client and checker

A further model-made check used a client and a checker that share no code with the testbed, and are not in the repository.
Its nodes ran on loopback in a private network namespace, with mixed kernels and thread counts.

| | |
| --- | --- |
| Requests | Both endpoints, streamed and whole; follow-ups, edits, regenerations, shared documents and prompts of up to 14,000 tokens beside decoding sessions; every sampling parameter; up to 20 `top_logprobs`; biases that provoke drafts. A fifth had a cancellation planned, in prefill or in decode |
| Clusters | `sparse` with 6 slots, with 40, and as three chains with 1% packet loss; `moe`; Granite 1B; `tiny`. In the first row below also SmolLM2 360M, `micro` with a context of 32,768, and 400 s of near idleness |
| Faults | SIGKILL, SIGTERM, SIGSTOP, a kill of all nodes, partitions, one-way loss, TCP resets, damaged shards, `pause`; in some runs up to half overlapped a second fault |
| Planned changes | `drain`, `memory`, `leave`, `remove`, Ctrl-C, `model set` of the model, the sessions and the context, and busy loops on the nodes' cores |
| Checks | The six promises of [guarantees.md](../docs/guarantees.md), recovery within 120 s, no failed request without an unplanned fault, and no leaked request. The cache's size in a plan was not recomputed |

The references were those of the first release (238dcf1) and of the commit under test, in turn, so a change of result bits in both
the pipeline and the reference would have shown. Against a reference with other weights the checker rejected 36 of 38 streams.

| Commit | Seeds | Faults and changes | Requests | Streams compared | Tokens compared | Wrong or truncated |
| --- | --- | --- | --- | --- | --- | --- |
| 0f71740 to 1fd7c2d | 7101 to 7111 | 137 | 9,018 | 8,015 | 331,290 | 0 |
| f8f9066 | 8201 to 8207 | 112 | 6,343 | 5,612 | 235,229 | 0 |
| 273bd4e | 9201 to 9207 | 118 | 5,805 | 5,081 | 205,870 | 0 |
| f1e0f8e | 9501 | 18 | 460 | 373 | 15,643 | 0 |

At 273bd4e, 27,592 of 33,451 draft tokens were accepted, so both outcomes of speculation were covered.
The testbed ran with new seeds too:

| Commit | `testbed faults` | `testbed cases` |
| --- | --- | --- |
| 0f71740 | Seed 71000: 72 faults, 7,246 requests, no violation | |
| f8f9066 | Seed 82000: 180 faults, 12,232 requests, no violation | Seed 8300: 15 of 16; see below |
| 273bd4e | Seed 92000: 100 faults, 9,874 requests, no violation | Seed 9300: 17 of 17 |

`testbed load` on a new fleet of six machines, with a 100 Mbit/s uplink and three on Wi-Fi with 3% loss, completed 75 of 75 requests
at 273bd4e, equal to the reference. A cluster written by 238dcf1 served under f1e0f8e after 1.6 s, with the same plan, keys, join code
and text, and no transfer. Nodes of the two releases refuse each other in both directions, and name both wire versions.

| Finding | Why no test saw it | Outcome |
| --- | --- | --- |
| During a change of model, each queued request waited 15 s and then failed with "no complete chain is serving: Serving …". By the code, a shorter context gave them a 400 | `planned-changes` changes only the number of sessions | They fail at once with the retryable `model_changed`. Tokenizing them again was rejected: token ids and `logit_bias` would silently mean something else |
| After a `remove`, a restarted node warned of a replaced join code at a good member. It listened with the original secret during its self-test and speed measurement, before it had read the removal | No test restarts the remaining members after a removal | It now listens after the measurement. The interval until the stored state is read remains, and was not measured |
| `remove` of a chain member fails that chain's streams | The case removes a node that has exited | Right for a revocation; the manual says to drain first |
| With eight busy loops on three cores in the nodes' control group, streams stalled for up to 10 s, the whole burst | The soak has one loop for each core | No request failed. The manual no longer promises 6% of a core |
| `client-stalls` failed with a gap of 1.21 s. The gaps began in the second in which two parallel cases started their references, to which nodes yield as to an owner | It depends on which cases overlap | The reference runs at the lowest priority. The gap was then 0.88 s with that seed and 0.48 s with another, and below 0.1 s in three runs on cores of their own. The limit stays 1 s |

These remain:

- A node that had failed repeatedly, and was serving again, was left out after a `pause` and `resume`. The cluster had four of six
  slots for the 120 s that were observed. This is the documented exception, which the checker accepted from then on; no later run needed it.
- `remove` does not warn when the node has the only copy of a shard. Service then stops, and status names the shard.
- A plan of the first release keeps its scratch size, which is now 0.7 MB too low for Granite 1B.

## Reading the testbed, the CLI and the API

A reading of these crates and of the kernels' latest changes, with each suspicion tried on a running node, found:

| Finding | How it showed | Why no test had seen it |
| --- | --- | --- |
| A node aborted when its output could not be written | `layerpool up 2>/dev/full` ended with SIGABRT at its first line | The full-disk fault fills the data directory's disk, and the logs were on another |
| `tokenizer.json` took twice the fixed overhead ([model-formats.md](model-formats.md)) | 134 MB with Qwen's vocabulary | The synthetic large vocabulary has one merge |
| The `slots` metric counted broken and draining chains | By reading | No test read it during a fault |
| `testbed record` passed if every request was refused | By reading | It checked only promises, and a 503 breaks none |
| A hub's pinned file list was renamed before it was synced, so a power cut could leave it empty and the model unusable until the file was deleted | By reading | Power cuts ran with a local model |

The kernels had no finding. The duplicate report showed no repeated logic, although five waits, five writers of placement
files and three computations of gaps were the same: each was under its threshold of six lines.

An upgrade was run once with two real releases, of wire versions 2 and 3, on two loopback nodes. With one node upgraded, both named
the two versions in status. With both upgraded, the cluster served the same epoch, fetched no shard and gave the same text for a seed.
Response times, taken again after the planner's search was changed, showed that `plan` had become four times slower; no test times it.

## The check after idle heartbeats, third copies and the busy owner

Another model repeated the check with the second client, new seeds, and 8f6a4f3 as the other reference. It ran on six cores that
other programs also used. Against a reference with other weights the checker rejected 18 of 18 streams, and its client recognized a mock
server's truncated, broken and mixed-epoch streams.

**The earlier partitions on loopback were incomplete.** On 127.0.0.0/8 a node's connections leave from 127.0.0.1, so rules on the source
address dropped only datagrams. A warning that named 127.0.0.1 revealed it. From 55df319 on, the nodes had other private addresses.

| Added | |
| --- | --- |
| A new fleet | Four wired machines on two switches and four laptops on Wi-Fi with 1% loss, in the testbed's shaped namespaces, with discovery on |
| Faults | Outbound loss, one-way and two-way partitions of several nodes, an erased disk, a loss that lasts until the repair, and an owner's busy loops for 240 s. About a third were aimed at the leader, and some followed 6 s without new requests |
| Checks | No undisturbed node lists another as dead; status explains missing slots, and asks for no machine that is running |

| Commit | Seeds | Faults and changes | Requests | Streams compared | Tokens compared | Wrong or truncated | Other findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 44b419a | 15101 to 15106 | 91 | 3,208 | 2,747 | 118,384 | 0 | One `not_serving` during a change of model |
| 55df319 | 15201 | 4 | 896 | 823 | 34,533 | 0 | No recovery, twice; a running machine asked for |
| 553379e | 15201 | 4 | 179 | 159 | 7,210 | 0 | A running machine asked for |
| 452136a | 15202, 15501 to 15505 | 78 | 2,514 | 2,188 | 92,003 | 0 | None |

At 452136a, 17,170 of 28,189 draft tokens were accepted, and one cluster had three chains.

| Commit | `testbed faults` | `testbed cases` |
| --- | --- | --- |
| 44b419a | Seed 151000: 42 faults, 3,805 requests, **one cluster did not recover** | |
| 55df319 | | Seed 15300: 12 of 12, then stopped for the next commit |
| 452136a | The failed cluster's seed: 12 faults, 1,444 requests. Seed 152000: 48 faults, 3,076 requests. No violation | Seed 15400: 17 of 17 |

### Slots waited for a machine that was running

In the studio, a workstation's disk was erased, and a desktop was killed three times. With all 14 machines up again, the cluster
stayed at five slots and said "switch on or resume workstation-1". The desktop was penalized, so the sixth slot needed a laptop. The new
rule against slow laptops then waited for a larger absent machine, and found one: the workstation's former identity, which never returns.
The default topologies of `testbed faults` leave out the studio; this run named it.

A seed does not fix the timing, so the second client scripted the case: erase one machine, and lose another twice. At 55df319 it had four
of six slots for all 120 s. With 553379e, which lets laptops stand in for a penalized node, it had six after 19 s.

The former identity still counts as absent until it is removed, and status still names it beside the machine that is really off. By the
code, it would also keep laptops out after another machine has been removed; one attempt to provoke that took a different repair.

### Elections in an idle cluster

Three and five voters, from the fault until another node names a new leader. The trials are from 44b419a, 55df319 and 452136a.

| Fault | Trials | Time | At 8f6a4f3 |
| --- | --- | --- | --- |
| The leader is killed, paused, cut off, or cannot send | 70 | 0.6 to 1.6 s | 0.5 to 0.7 s (12 trials) |
| The leader cannot receive | 16 | 2.3 to 4.1 s, and once 0.9 s | 2.9 to 3.1 s (3) |
| One direction between the leader and one voter is lost for 4 s | 35 | No election | The same (6) |

The manual had promised 2 s. A leader that cannot receive keeps sending heartbeats until its quorum timeout, and the manual now says so.

### The other changes

| Change | Observed |
| --- | --- |
| Third copies | Where the wired survivors cannot hold the model, the largest machine's loss was repaired in 2.4 s and 1.0 s with no transfer. Where they could with fewer slots, the laptops had no copies and the repair still chose them: 16.7 s and 48 MB |
| Removal | Refused for the last copy, also while its holder was off. After a drain it succeeded. Through four restarts of all running members, none listed the removed key or a holder of the old code |
| Busy owner (44b419a) | The shortage was published, a new plan was committed after 181 s, and no request failed |
| Drain timeout (44b419a) | A stream of 32,000 tokens ended with `chain_failed` 306 s after `drain`, while new requests were served. The manual had said that none fails |
| Upgrade | A cluster written by 8f6a4f3 served after 2.6 s, with the same plan, keys, join code and text, and no transfer |

The diff of the tests and fault checks since 8f6a4f3 loosens no limit and changes no seed. The placement cases' workload did change: they
time three rounds, and only after the wired backups. A failure to sample memory while waiting for a recovery is now retried, and no longer fatal.

Not run: the soak, a real model, the stall timeout, drain timeouts above 5 minutes, and more than 14 nodes.

## A second reading of two tests that changed after a failure

Neither was as strict as before.

- **`busy-owner`** kept its limits, but its loops moved out of the node's session, where the new chain had needed 442 s of the 300
  allowed. That harsher workload is real: a job from the node's own shell has it, and so does any system that compares priorities
  across sessions. It is back, as the case `busy-session`.
- **`testbed scale`** became stricter about false deaths, since it reads every node's log in every phase, and it was right not to blame
  one phase for the previous one's deaths. But a returned node that stayed listed as dead used to fail the next phase if it was sampled, and the
  new wait allowed that for 240 s, where 1,000 nodes need 10. The limit is now 20 s from the return. Logs of nodes that a phase
  has touched remain exempt until that phase ends, as their status was before.

## The check after stored pages, resumed streams and keys

A further model-made check used a new client, which is not in the repository. Each node had its own network namespace, a size-limited
disk, one to three threads and random kernels. The binaries had the development profile, and the machine was overloaded until the last runs.

| | |
| --- | --- |
| Requests | All four protocols, streamed and whole; follow-ups, edits, simultaneous equal prompts, cancellations and seeded retries; penalties, log-probabilities, schemas and forced tools. Most contexts exceeded 768 tokens |
| Models | `sparse`, `moe` with 6 layers and `tiny` with 12; in the first row below also SmolLM2-135M |
| Faults | SIGKILL, SIGTERM, one or repeated freezes, a kill of all nodes, partitions, inbound loss, 20% loss, loss of large packets or of UDP, TCP resets; old, empty and full disks; flipped, truncated, swapped and deleted page files |
| Changes | `drain`, `pause`, `memory`, `model set`, `cache clear`, `keys revoke`, one user filling all slots, an upgrade from 4ac58ba |
| Checks | The six promises; keep-alives; recovery; no failed stream without an unplanned fault or under a plan that stayed; no hit from another scope or after `cache clear`; no prompt on a disk; disk budgets; revoked keys; no leaked request |

| Commit | Seeds | Faults (overlapping) | Requests | Compared | Tokens | Resumed | Preempted | Retries | Wrong or truncated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a6936f5 to f67b8c1 | 21101 to 21111 | 266 (70) | 3,300 | 2,874 | 410,571 | 332 | 30 | 293 | 0 |
| b71f342 | 21201 to 21203 | 122 (36) | 2,188 | 2,063 | 290,887 | 196 | 15 | 163 | 0 |

At b71f342, 10 of 11 scripted cases passed with seed 21300, and `short-cut-off` failed. `testbed faults` with seed 212000 ran 41 faults and
4,190 requests. In one of its four clusters a remounted disk image returned I/O errors. The likely cause is the second client, which had
just copied the mount namespace and so kept the shut-down file system alive. After the last fix below, that cluster's seed passed,
and `short-cut-off`, `short-pause` and `stored-pages` passed. The second client was not run again.

| Finding | Why no test saw it | Fix |
| --- | --- | --- |
| An upgraded cluster kept the stored model profile in every later plan. At real size it would charge 169 MB of scratch memory for 380 MB, and never use long chunks | The fixtures had a dense model, whose profile is unchanged | Nodes commit the profile that they compute, and an undercounted chain is replaced. Budgets of 122.3 MB kept four slots, and 121.1 MB kept three |
| A new leader restarted the 35 s wait for a frozen stage, or dropped it if that was the first stage. The simulator repaired after 52 s or 19 s | `paused-stage` accepted the streams' own timeout, and passed with no repair in 64 s | Every node records when a chain broke |
| A voter set that shrank could exclude the leader, which caused an election within that wait | It cost only an election before | The leader wins ties |
| `stored-pages` had 384 of 473 tokens cached after the loss of a stage. By the code, backups were not reassigned within 120 s of a power cut, even for a new plan | It depends on the cuts | They are, once every node is back and measured. The case then passed with the same seed |
| A request that had waited over 15 s for a broken chain got `not_serving` as the chain returned | The chain must return during a failing attempt | It gets another 15 s |

These remain:

- A node that starts from a disk that predates a revocation accepted the key for about 50 ms, until it heard from a member.
- Status warns of a peer's earlier wire version for two minutes after that peer's upgrade.
- A stage that exits is awaited for only 10 s while its answers are under 20 s old, so a restart of 30 s fails them. That is documented.
- Anonymous memory reached the budget plus 32 MB with `sparse`, and plus 40 MB with SmolLM2. The fixed overhead is 64 MiB, but the campaign allows 30 MB.

Not run: real-size layers, separate machines, shaped links with the second client, and the share link's scopes. The second client's comparison was not tested with a planted defect.

| Changed test | As strict as before? |
| --- | --- |
| `killed-stage`, `paused-stage`, `cut-off-stage` | No. The notice kept its 1 s and 6 s, but the error could take 67 s with no repair. They now require the repair, and the error within the detection limit, the documented wait and 2 s |
| The ring's restart test | Yes: the exact continuation after each stage's restart, and a miss on swapped pages |
| The simulator's drain timeouts | Yes, with the new limits |
| `busy-session`; the wait in `testbed scale` | Yes; stricter |
| `many_large_bodies_fit_the_fixed_overhead` | Stricter. The budget plus the overhead is 87 MB, and the initial size plus the overhead was 93 MB |

Three changes of workload or timing made a check easier to pass, and have had no independent reading:

| Check | Change | What it no longer covers |
| --- | --- | --- |
| The freeze and restart of `testbed durability` (378075d) | The fault comes after a quarter of the first answer, instead of after every stream's first token | A kill before the prompts' pages are written, which [took 7.1 s](resumed-streams.md) to resume. The early kill has since been restored, and takes 1.2 s |
| The three stage cases (378075d) | All requests have one user's key, so exactly the chain's slots fail | Requests of several users that run beyond the slots. They have since been restored. The limit on the error after a kill rose from 13 to 38 s with the documented wait, which another model reader accepted |
| The same (b71f342) | The check waits 1 s for the recorder's next poll | Nothing known: the limits on the recorded times are unchanged |

## The check after segments and the objective of expected tokens

Another model wrote a new client, which is now in `tests/promises`. It runs seven nodes in shaped namespaces, two of them on Wi-Fi, with 19 kinds of fault.
Its checker reports each of the 12 defects of its `plant_defects.py`, and found 32 differences in 17 responses against a model with one layer less.

| Commit | Seeds | Faults (overlapping) | Requests | Compared | Constrained | Resumed | Read pages | Wrong or truncated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d6d67c1, e70a0db | 31101 to 31104 | 159 (53) | 2,547 | 2,396 | 609 | 171 | 511 | 0 |
| af1be67 | 31201 to 31204 | 241 (82) | 3,867 | 3,275 | 888 | 228 | 637 | 0 |
| 3d41e1d, after the last fix | 31301 to 31303 | 49 (17) | 1,082 | 1,024 | 278 | 51 | 192 | 0 |
| 1f8cbc2, four real-size layers on five separate machines | 31001 | 7 (2) | 48 | 42 | 15 | 7 | 12 | 0 |

| Finding | Fix |
| --- | --- |
| A node refused a key with a final 401, 0.35 s after another node had created it | An unknown key waits up to 2 s, and gets a 503 from a node that has not confirmed its state |
| Twice under packet loss, a node refused a revoked key and then accepted it for up to 1.6 s. The gossip of a revocation ends with its commit, which can arrive later | Nodes keep a gossiped revocation until they have the commit |
| A restarted node accepted a revoked key on the routes that generate nothing | Every route waits for the confirmation |
| Without a leader, other nodes reported `serving` while a stage reloaded | Nodes gossip whether their stages are loaded |
| A remounted test disk returned I/O errors. A copy of the mount in another namespace reproduces that: `mount` reuses the loop device | The image is copied while its loop device is in use |

The checker's first version gave six false reports, and was loosened for them: a started process may take 3 s to listen, and an interrupted prefill may find its own pages.
Scopes are therefore checked only on uninterrupted streams. Nobody else has read that change.

| Other runs | Result |
| --- | --- |
| `testbed faults`, e70a0db, seed 311000 | 150 faults, 10,882 requests, no violation |
| The same, af1be67, seeds 312100 and 312200, with 28 clusters at once on 32 cores | **Only 13 of 56 clusters passed,** with 234 faults. The six failures whose output was kept are timeouts before the cluster formed; the others were not read. The manual allows 20 clusters, and by the code all clusters of one process put their first host on the same core |
| The same, 3d41e1d, seeds 313000 to 313019, five clusters on each eight cores of a busy host | 247 faults in 19 clusters; the twentieth was stopped unfinished after 440 s. **One violation, not fixed:** with seed 313007 a node held its budget plus 31.9 MB, where 30 MB are allowed. No campaign of 1,000 faults was completed |
| Control simulator, a02a202, seeds 700000 to 711999 | No failure. At 1.55 core-seconds each, 100,000 seeds were not run |
| `testbed cases --parallel 3`, af1be67, seed 31300 | **27 of 29**; neither failure was fixed or repeated |
| `slow-fetch` | The repair started after 14 s, but after 30 s status named only one of the slow node's two paths, and not the required one |
| `client-stalls` | A gap of 1.35 s against a limit of 1 s, while two other clusters ran on the same cores. The cause was not traced |
| Three nodes of 4ac58ba, upgraded | The same members and voters, a new plan as the changelog says, and no transfer |
| The README as a user who is not root | The demo, the installation and a chat through two nodes work. The tests were stopped after nine minutes, with 315 passed and none failed. One hub mirror listed a file without its size, which `up` refuses |

| Changed test | As strict as before? |
| --- | --- |
| The freeze and restart of `testbed durability` | Stricter: every stage, right after the first tokens, and a failed stream fails the run |
| The three stage cases | Several users again, with exact counts. The error after a kill may take 38 s instead of 13, which is looser and follows the newly documented wait |
| The simulator's waits for a stage | Stricter for a restart; the other limits follow the same wait |
| The gateway's name moves | It once paused the creator before the model had a second copy, and got the explicit error. It now waits for the backups, with the same assertions; a second model reader agreed. That wait infers completion from 5 s without transfers |
| The last run of `testbed durability freeze restart` | Its workload changed from `--answer-tokens 60` to 150, because a stream had ended before the fault. No second reader |

## The first fixes after aaf55d4e

All testers are models that wrote none of the code. Each bug's cost is in its file in bugs/, and the changed tests are in [changed-tests.md](changed-tests.md). The machine had 32 cores and was overloaded, so no timing here is a measurement.

| Tester | Build | Ran | Found |
| --- | --- | --- | --- |
| The core, with a record of requests | aaf55d4e | 12,739 requests, 247 faults and commands, 6,186 comparisons | Five bugs: a read-only spare that holds all second copies, a stalled shard disk, slow uploads, a stream whose own machine is cut off, and recomputation with a state |
| Clients | aaf55d4e | 33 faults, 678 answers, 104 embedding responses, Codex | Eight: Codex's sub-agents, Vercel's stopped answers, PDF markup, TLS links, slow uploads, constrained values, embeddings on a slow link, and pastes |
| Operation | aaf55d4e | 378 commands, 2,472 comparisons, faulty disks | Nine, with a lost model (`leave` beside `remove`) and a wrong answer (a slow `model add` beside `model set`) |
| The fixes of chains, names and copies | e1d74a17, 96aa9d72 | 7,289 requests, 101 faults and commands, 1,800 comparisons, ten upgrades from four releases | Three gaps and two regressions. Four are fixed; commands are still refused while a chain's machine is off |
| The fixes of formats, PDFs, pages and tokenizers | 340ee5db, d38f5242 | 27 PDFs, 135 replies, 13 histories in seven templates | Five regressions. Widely spaced digits, a covered transcript, a property name with U+007F and a refused embedding model remain |
| The fixes of access, attachments, added models and upgrades | f79753b3 without 38ca9219 | 2,860 requests, 47 faults and commands, 480 comparisons | A missing warning, and [streams that failed once](bugs/streams-fail-beside-two-commands.md) |

No tester has tried to break the fixes of G8, G37, G39, G42, G45, G46, G48, G52, G56, G58, G60, G62, G68, G71, G73, G77 and G78, most of G41, or the repairs of the regressions in PDFs and histories.

**At bfacf07e,** on a release build:

- Six chats on the emulated studio, before, during and after a `model set` from 96 to 64 layers: all 189 answers equalled the reference of their plan's model, and none failed. The command took 33 s.
- The scripts of G1 to G14, G16, G18, G20, G21, G45 and G46 say `absent`, and G43's does with `--plain-http` added. G15 shows, which has no fix. G19's set-up fails, because its `model add` is now refused.
- A machine behind a rejecting firewall no longer lets `model add` succeed.

**Not run:** 1,000 faults, `--during-changes`, all `cases`, `soak`, `durability`, `scale`, 20,000 seeds, the real-size takeover, most scripts of earlier fixed bugs, and timings of the fixes' costs.

**Open without an expected failure:** the real-size takeover, the scripted cases, the leader's memory at 1,000 nodes, the Windows self-test, a repeated epoch, HTTP/1.0 behind a proxy, drafts without `pageswap`, and `model set` after a loss.

**Not begun:** most outages that only the journal records, most tests that were loosened before aaf55d4e, and the contradictions between documents.

**Leads:** a new chat that waits for its PDF takes over the view; assistant text before `</think>` is lost; a background copy took two thirds of a link that had fallen to 600 kbit/s; requests stalled for 35 s while an added model's machine ran the earlier release; 51 of 1,561 embeddings with rare marks differed from Transformers'; the item cache evicts across callers; status shows one source warning for each node.

## The fixes after 9a8a042d

Six new testers, all models, wrote none of the code. The first three tested 9a8a042d for 40 to 50 minutes each, and the others the fixes as they arrived. None saw an answer that differed from the reference of its plan's model.
The kernel had no `netem`, so links had rate limits but neither delay nor loss.

| Tester | Build | Ran | Found |
| --- | --- | --- | --- |
| The core, with a record of requests | 9a8a042d | 164 rounds of up to five commands and faults, 2,734 comparisons, 595 follow-ups | Seven: five ways in which concurrent commands failed answers, a slow stage that ignored its standby, and recomputation with a state |
| Clients | 9a8a042d | 3,000 constrained values, 201 histories, 261 streams with images and 1,907 embedding requests under faults | Eight: PDFs, continued calls, a paste, a `$ref`, a notice and a result's URL. Two were regressions |
| Operation | 9a8a042d | 20 random runs, half of them from earlier releases; 3,549 comparisons | Fifteen, with a join code that outlasted `remove`, a lost added model, and a name that other weights took |
| The fixes of PDFs, pages and formats | 59ac47d4 to 6a8b16be | 144 PDFs, 96 combinations of drafts, 600 tagged strings, 1,975 embeddings | Nine, of which eight were regressions |
| The fixes of streams, access and upgrades | 59ac47d4, a55c1b3a | Seven live upgrades, 110 rounds of `cache clear`, seven one-way path failures | Five, of which three were regressions |
| The fixes of plans and commands | a55c1b3a | 42 rounds, 1,159 comparisons | Three, of which two were regressions |

The first full run of CI then found two more regressions: a refusal of small nodes, which was undone, and a new request that evicted an accepted one from a full queue.
Two tests in access/capacity.rs also failed there, while compilers shared their cores. They passed 17 runs each afterwards, and the cause is not proven. The second run failed by [a simulation that read real time](bugs/stage-simulation-reads-real-time.md), and the third by [a bug that is still open](bugs/leader-behind-late-firewall.md).

**No tester has tried to break** anything after 6a8b16be, which includes the last repairs of PDFs, `layerpool chat` and `cache clear`; nor ce704ab1, datagram replay, eviction by caller, J48, J49, J55, the default disk budget, Markdown's delimiters,
the tools of Kimi and DeepSeek V4, default embedding prompts, SmolVLM as GGUF, or the MinGW fix. The fixes of G8, G42, G48, G60 and G62 were only read.

| Long run | Build | Result |
| --- | --- | --- |
| Real-size takeover with two conversations of 30,000 tokens, also after a full disk | 9a8a042d | Both pass, one run each |
| `faults --during-changes`, seeds 42005 and 42007, 25 faults each | Development builds | Both pass |
| `cases` | Development builds, and 9a8a042d for four | All pass, mostly in one run, except `throttled-stage` (one of three, and not repeated since its fix) and `soak` |
| `soak`, with all 14 nodes on three cores of a busy machine | 59ac47d4 | **Fails:** one replan after nine minutes, and 13 MB of growth. All 4,417 requests completed and equalled the reference. Not traced; it predates the limit on heap arenas |
| Control simulator, 2,000 further seeds | ce704ab1 | 14 of 46 scenarios ran, and pass. The others ran 200 seeds on an earlier build |

**Not run:** 1,000 faults, the other `durability` scenarios, 20,000 seeds, and the scripts of the earlier bugs as a whole.

**Leads:** two answers failed once when a draining chain's first stage froze beside `model set --context`; a stage that slept through `cache clear` once reported cached tokens; a node answers 503 just after `upgrade`;
a restart on a full disk deletes a tenth of the second copies; `share` can fail for its port and leave the link committed; a refused `up` has already migrated an old data directory; a spare's restart made a machine without layers copy all pages;
a cut-off node answered embeddings only after 47 s; white text in a PDF's border is read; an object with over 64 optional properties can repeat a key; `layerpool chat MESSAGE` ignores piped input; `remove` of an unknown name without a quorum blames the quorum.
The terminal tests leak `layerpool chat` processes where SIGHUP is ignored, since each inherits its terminal's master.

## The fixes after 910bf054

Six new testers, all models, wrote none of the code. The first three tested 910bf054 for 40 to 55 minutes each, and the others the fixes as they arrived, for 40 to 50. None saw an answer that differed from the reference.
The kernel had no `netem`, so links had neither delay nor jitter.

| Tester | Build | Ran | Found |
| --- | --- | --- | --- |
| The core, with a record of requests | 910bf054 | 94 rounds of commands and faults; about 13,000 comparisons with the model that each request named | Eight, with a model lost after a start beside an outdated member |
| Clients | 910bf054 | 1,074 calls, 720 requests through SDKs, 388 constrained streams under faults, both pages | Ten, with numbers that a schema changed, and another model's projector |
| Operation | 910bf054 | 273 random steps, 82 power cuts, 22 live upgrades, and starts after all four earlier releases | Ten, with two lost models: a restored only voter, and a deleted manifest |
| The fixes of streams and pages | 43e80c55 to b03e6477 | About 4,000 requests under faults | Three, with a regression that undid the fix of J39 |
| The fixes of plans and commands | 43e80c55 to b03e6477 | Six live upgrades, 1,494 comparisons | Four, of which one was a regression |
| The fixes of formats, PDFs and sources | 43e80c55 to 507b21be | About 230 PDFs, 550 cuts, 3,383 random schemas | Seven, of which five were regressions |

At 507b21be, the testers' scripts for the two firewalls, an added model on a full disk, a freeze during `cache clear` and an exit beside `flex` no longer show their bugs, in one run each.

**No tester has tried to break** the commits after 507b21be; the fixes of streams, plans and commands after b03e6477; tunnels, an imported link after a merge, a refused `up` on an old directory, the request list after a change of voters, J26, the refusal of a large tokenizer, X17,
an absent router beside a change of leader, the pause dialog, the hub cache's `trees/`, resumed downloads, second attempts under `minLength`, or objects with over 64 optional properties.

| Long run | Build | Result |
| --- | --- | --- |
| The 167 scripts of the G bugs, on two shared cores | 910bf054 | 162 are absent, and G15 shows. G19, G43 and one of G62 end in their set-ups; adapted copies of the last two are absent. G4's error was a regression, a refused `model set` |
| The scripts of G1 to G42, G54, G66 and G70 to G72 | 7afbd4ce | G4 is absent again, and G15 and G19 are unchanged. One script each of G39 and G42 ended at a new refusal, which was undone |
| The 172 scripts of earlier fixed bugs | 910bf054 | 150 are absent. F43 and F70 show and twelve end in their set-ups, as at aaf55d4e. Seven more do so after intended changes (F10, F11, F16, F21, F27, F65), and a tester's adapted copies are absent; that of F27 no longer checks a superseded model. F79 once got no join code, which was not traced |
| `soak` | 910bf054 | [Passes](bugs/soak-memory-growth.md) |
| Control simulator, all 55 seeded scenarios | 910bf054; 7afbd4ce | 300 new seeds each pass. Of 400 further ones, seed 1000375 failed one scenario, which was fixed |

**Leads:** `drain` and `leave` count skipped pages as copied; a path that fails every 30 s prevents new standbys; a stream might move to a chain of another context after two changes; a machine lost during the load of another context can leave no service;
`pause --handover` refuses an added model's queued streams; a hub source of 574afca has no commit in the state; a pinned model can block `model set` after all machines were restored; an evicted reasoning item is dropped from `item_reference`;
`model set SOURCE` drops `--placement` silently; a refused `remove --keep-keys` has already moved the keys; 18 checkpoints with a Metaspace step did not start; aaf55d4e does not refuse a newer data directory.
On a terminal, a slow command can print the notice of another one that waits (by reading).

The first full run of CI found a regression of embeddings during the loss of their machine, whose repair undid the fix of a cut-off node's 47 s. The second failed by [a race in the testbed](bugs/last-plan-not-recorded.md).
The detection of a hung drafter has no test, and was never run. **Not run:** 1,000 nodes, 1,000 faults, the `cases` outside CI, `durability`, 20,000 seeds, and 2,000 seeds of every scenario.

## The fixes after abf0dd45

Six new testers, all models, wrote none of the code. The first three tested abf0dd45 for about 50 minutes each, and the others the fixes as they arrived, for 30. Their cores were overloaded, and most builds of the fixes were optimized debug builds.

| Tester | Ran | Found |
| --- | --- | --- |
| The core, with a record of requests | About 400 commands, 135 faults and 4,800 comparisons with the model that each request named | Six, of which two were regressions since 910bf054: [a command that succeeded while the former model answered](bugs/second-command-skips-confirmation.md), and [failed answers after `drain`](bugs/standby-awaits-added-model.md) |
| Clients | 1,300 constrained values, 588 histories, 26 scenarios of a mirror, both pages | Six, with swapped arguments, an incomplete snapshot and PDF tables |
| Operation | 193 random commands on faulty disks, and upgrades from five releases | Nine: three of access, three outages and a lost link among them |
| The fixes of formats, PDFs and sources | 13,300 random tables, 91 calls, about 20 faults of a hub | Five, of which two were regressions. Of 5,000 hard tables, 320 read better than at abf0dd45, and ten with merged headings read worse |
| The fixes of plans and queues | 270 commands, 39 faults, 1,423 comparisons | Three, of which two were regressions |
| The fixes of keys and commands | About 70 scenarios | Five, of which three were regressions |

The first tester gave its checker 200 s more for a recovery while a planned chain is pending, after one run had exceeded 90 s in that state.

**No tester has tried to break** b266835b, the two last repairs of the warning about uncopied pages, the notice about `--placement`, or the planner's shared indexes.
Of the fixes that no tester had tried before, the hung drafter and the promoted `flex` request now have tests; X17, J26 and the stream and plan fixes after b03e6477 were covered only by the random loads.

**CI's fault steps** were repeated 142 times on the builds from abf0dd45 to 8db4659c, with up to five at once on the same eight cores. Two runs showed [a wrong check](bugs/checker-ignores-slot-demand.md).
`standby-after-leader-kill --preset recurrent` exceeded its gap of 8 s in 3 of 30 runs, with 8.1 to 13.4 s. The time went into loading and recomputing, on cores that the other clusters filled; one node reported 28% of its planned speed. No other cause was found, and none is excluded.

**Leads:** waiting requests get `model_changed` at the ninth change; `model set` chose busy machines beside four idle ones; one second of resets failed 7 of 10 streams of a displaced added model;
the leader plans an added model on a stalled machine again just after it has moved; a node with a frozen disk times out on requests for a new added model; after `recover` a pair took 36 s to serve;
`leave` does not warn if a successor that skipped pages has disconnected; a checksum in the hub cache's `trees/` is not applied to a mirror without checksums; an overprinted varnish hides a PDF's text; rotated headings and drop caps leave their positions;
Typst's `(1 + r/12)^n` loses its exponent's position; the pause dialog can miss a stream that has just begun; `administrator_sees_cancels_and_revokes_from_another_node` timed out once in 103 runs on overloaded cores.

### Long runs

All ran at once on the release build of f88d43b1, so no core was idle. The run with 1,000 nodes had the machine to itself.

| Run | Result |
| --- | --- |
| CI | Passes at 41a18c75 and at f88d43b1, in one run each. It includes an installation outside the checkout |
| `layerpool demo` | All 12 answers equal the reference. It ran from the built binary, and not in a fresh clone |
| Upgrades from 4ac58ba, c50e309, 574afca, aaf55d4e and 910bf054, the last two live, from debug builds | All 292 checks of members, keys, revocations, links, models, the plan, shards and the browser's conversations pass |
| The first tester's record of requests, seed 21 | 26 commands, 9 faults, 260 comparisons and 262 embedding responses; no violation. One follow-up beside a pause had no cached tokens |
| `faults --draft`, seeds from 74000 | **200 faults, not 1,000,** in ten clusters with 12,977 requests; no violation. Five more clusters were stopped without a verdict |
| The same with `--during-changes`, seeds from 75000 | One cluster passed six faults, and two were stopped without a verdict |
| The 48 `cases` outside CI, without the soak | 45 pass. **`repeated-lids`, `short-power-loss` and `throttled-stage` [fail](bugs/scripted-cases-fail.md)** |
| The 167 scripts of the G bugs | 160 are absent, and G15 shows. G19, G43 and one of G62 end in their set-ups, as before. On shared cores, G1 and G3 got no chains on demand, and one of G78 was too slow, the first and the last repeatedly; on idle cores G1 and G78 are absent, and G3 was at its second run |
| The 172 scripts of earlier fixed bugs | 149 are absent. F43 and F70 show, and 19 end in their set-ups, as before. One script of F64 showed a transfer of the whole model, and one of F72 timed out; both were absent in a second run, and neither was traced |
| `durability`, with a scaled model | The follow-ups after an eviction and after restarts were cached. The run's context was then too short for its prompt, so no other scenario ran |
| `scale --phases idle,few-power-losses,mass-death` with 1,000 nodes | Every answer equals the reference, and the cluster recovers. **It fails by [the leader's memory](bugs/leader-keeps-free-heap.md#with-1000-nodes).** The other phases were not run |

**Not run:** the soak, 20,000 new seeds of the simulator, 2,000 of each scenario, and six chats on the studio through a `model set`, which last passed at bfacf07e. The simulator's code changed after its last campaign, and has since run only its default seeds and some of single scenarios.

### What is open

The README's known issues describe each of these. The ids were mapped from its rows by a model, and not checked one by one.

| Area | Open, or open in part |
| --- | --- |
| Chains, copies and commands | G15 and G16; J70 and J71; H5, H13 to H15 and H25 |
| Formats, tokenizers and PDFs | G24, G30 to G33, G36, G37 and G39; J10 to J14, J16, J18 to J21, J72 to J74, J85 and J86; H3, H9 to H12, H16 to H18, H20 and H22 |
| Access and memory | G45 and G50; J24, J26 to J29, J32, J33, J75 and J76; H6, H7, H27 and H34 |
| Outages | G61 and G62; J38, J39, J46, J51, J54, J55, J57, J58, J60, J64, J65, J79 to J81, J84 and J88; H31, H38 to H40, H44 to H47 and H54 |
| Refusals and tests | G73; H65, H71 and H73 |

G15, J12, J13, J55 and H31 are argued to have no fix. These wrong answers and losses still have a fix left to try:

- PDFs: nested lists, shaded cells, list boxes, floated prices, comments on hidden layers, the rows of a matrix, close tables and merged cells.
- Schemas: `100.5` under `maximum: 100`, answers beyond the validator's limits, escapes after `[`, raw tabs in calls, and an `enum` with over 2,048 names.
- Sources: an incomplete snapshot without the hub, and a mirror without checksums.
- Commands: two of three voters that leave with the only copies of a revocation, and a `keys create` that loses its quorum beside an imported link.

## Groups and shared prompts at 92aaead9

This check was model-run, by a tester who wrote none of the product's code. It used a release build in network namespaces, with up to six clusters on four cores, so it measures no speed.
Nodes alternated between `avx512` and `avx2`. "Equal" compares text, log-probabilities, finish reason and token counts with `layerpool reference`; a broken stream must be a prefix.
**It found no wrong answer and no loss of confirmed data, but [a failed link between members is not repaired](bugs/failed-member-link-not-repaired.md).**

| Promise | Run | Result |
| --- | --- | --- |
| The output is the same for any shares | Four placements in turn, with shares down to 1 in 103, for eight presets and SmolLM2; two with a draft model. Two placements of Granite 3.1 1B, and one image on SmolVLM | All 113 answers are equal |
| The same under load | For `indexed` and `compressed`: a prompt of 3,919 tokens, and 20 sessions on three slots with preemption, cancellation, `cache clear` and a kill. Four choices for `indexed` | Equal; streams broke only on the killed node |
| Pages are valid under any shares | Follow-ups in those runs, and 26 random placements under load, with kills, freezes and damaged pages; six of them with a node in both groups | All 189 outputs are equal. [An unfinished page can be missed](bugs/regrouping-misses-last-page.md) |
| One epoch, explicit end, complete chain, durable plan | `record.py` and `check.py` on groups of four and two, with 32 faults: kills, freezes of up to 66 s, `pause`, `cache clear`, damaged, deleted and exchanged slices, damaged pages, and five faults between non-neighbours | All 75 outputs are equal, and the chain served within 4 s of each fault's end. One report was the checker's error (below) |
| A broken chain is repaired | A cut between two members of a group that the planner manages | **Fails for non-neighbours.** Passes for neighbours, and for kills, `drain`, `memory` and `model set` |
| Slices are verified, and are no copy | The source and all copies damaged; a restart of only the members; `leave` and `remove` of the only source, with no room for whole shards | Nothing serves until the file is restored; the members serve without a quorum; both commands are refused |
| Budgets | `dense,layers=4` with budgets 4% above the plan, through a load, prefill and new shares; disks with room for one set of slices | A peak of 98 of 182 MB; changes that exceed a disk are not planned, and status says why |
| Only a published text crosses scopes | 192 requests of two keys on `sparse` and `recurrent`: suffixes, nested prompts, page boundaries, tools, schemas, removal, `cache clear`, restarts and `model set`. Five requests of one link | All are equal. The other key found only the published text, the template's fixed text, and [leading whitespace](bugs/group-and-prompt-remainders.md) |
| A confirmed prompt is kept | A kill of all nodes directly after `prompt add`, an old disk, a removal beside a stopped node, a minority's command, five concurrent commands, and 12 unusual inputs | Every node has the last confirmed text; invalid input is refused |
| Bad placements get a clear error | 22 files | Each serves equal answers, is refused, or is explained by status |

`check.py` reported 1,024 cached tokens for a bound of 1,023 on `windowed`. It computes that bound with ChatML, and this preset has the Harmony template, under which an earlier request of the same scope shares 1,025 tokens. The bound was left unchanged.

Both checkers now require that the shares of each group partition its layers, with their own code. For a group, the testbed compares the members' total cache with the layers' need, so it does not detect one member that counts too little while another counts too much.

**Not run:** any later commit; power losses, full or stalled disks and lossy links; groups of more than five; layers of real size and the `deepseek` preset; `scalar`, `avxvnni` and `neon`; a relay as the sender of slices;
timing as a channel between scopes; an upgrade; and the ten-minute timeout of a stream whose machines cannot link. The two longest such waits, one of them without groups, were stopped after five minutes.
`testbed faults` and `inject_faults.py` still form no groups, and the scripts of these runs are not in the repository.
