# Fault runs before streams could outlast an outage

These were measured at 4ac58ba or earlier, when any break of a chain failed its streams and emptied its cache. [Guarantees](../docs/guarantees.md) has the method.

## Random faults

A run of 30 clusters with 35 faults each, divided among three 8-core x86 VMs, took about 18 minutes:

| Faults | Requests | Completed | Interrupted with an error | Tokens compared | Plans | Uses of `recover` | Recoveries with fewer slots | Broken promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,050 | 68,087 | 37,646 | 2,940 | 688,015 | 590 | 2 | 36 | 0 |

The other requests were refused, or were retries against a node that was down. All 30 clusters recovered from every fault.
More than five clusters on eight cores can make a request queue for longer than the checker's 120 s.

## Scripted cases

Times are from four cores of an x86 VM, with two cases at
once and the takeover cases alone. Their limit leaves out the load time, which other clusters on the same cores can triple.

| Case | Required | Measured |
| --- | --- | --- |
| `killed-stage` | Affected streams get their error within 1 s; other chains are untouched | 0.05 s; all 18 streams on the other chain completed |
| `paused-stage`, `cut-off-stage` | The same within 6 s | 4.5 s; the same |
| `spare-takeover` | A spare with the layers on disk serves within 3 s of the kill, loading included | 1.0 s, with no transfer |
| `leader-takeover` | The same when that stage was the leader | 1.9 s |
| `corrupt-last-copy` | If the last reachable copy of a shard is corrupt, requests get an error that says so | After 17 s; service returned with the model file |
| `quick-restart` | A stage that is back after 3 s keeps the plan, and fetches no shard again | Met for each of four stages; serving 2.1 s after the start at worst |
| `blackout` | After a power cut the same plan serves, with no transfer | 1.7 s after the start |
| `voters-stay-off` | Status names the two missing voters, `recover` works, and they can return later | Serving 12.5 s after `recover` and a replacement machine |
| `quorum-loss` | No stream fails when the leader dies or the quorum is lost; an intact chain also serves after a power cut | 0 of 487 requests failed; serving 5.8 s after its last stage returned |
| `creator-loss` | After background copying, the cluster outlives the only model file, and new nodes join | Six slots after 2.8 s; the creator was replaced as a voter |
| `laptops-leave` | Eight laptops go, the creator among them: no replan, no failed stream, a leader | Met for 60 s and 809 requests |
| `evening-failure` | A desktop dies with no laptop present: fewer slots, status names it, and six when it returns | Four slots after 12 s; six 7.5 s after its return |
| `two-clusters` | Same model and names, swapped addresses, crossed `--peer`: both keep their members, serve, and name each other | Met |
| `client-disconnects` | The slot is free within 2 s | A waiting request had a token after 0.07 s |
| `client-stalls` | The slot is free 30 s ± 2 s after the buffers fill, and the stream ends with `client_stalled` | 30.1 s; no other gap exceeded 0.4 s |
| `planned-changes` | `drain`, `memory`, `model set --sessions`, Ctrl-C, `leave`, and `remove` of a node that has exited fail no stream | 0 of 289 requests failed |
| `soak` | The studio on four cores, each with a busy loop, and shaky Wi-Fi for 30 minutes: no failed request, replan or false failure, and no growth | 0 of 812 requests failed; at most 0.35 MB of memory, no log bytes and one descriptor were added |

## Fuzzing

Five minutes for each target, 47 million inputs in all, found no panic, timeout or large allocation.

## Separate machines

`testbed record` was run once against the studio on 14 separate VMs serving `synthetic:moe`, with desktops capped at 1 Gbit/s and laptops at
150 Mbit/s with delay and 1% loss. In 440 s there were five power losses that dropped unsynced writes (two desktops, the
creator, all laptops, all 14 machines), two partitions, a one-way partition and a pause. Of 701 requests, 240 completed, 43
were interrupted with an error, and nearly all others were retries against a node that was down. There were 10 plans and
no violation. Service returned 24 s after the power cut of all machines, 12 to 18 s of which they were off.
