# Shard storage and transfer

## A tree without gossip

With 1,000 nodes every layer is needed about a hundred times within seconds, and the source should send it at most three
times. The obvious design, picking a random holder from gossip, fails exactly then: for the first seconds the source is the
only holder that anyone knows, and publishing each finished shard promptly would send 8,000 updates to 1,000 members.

Instead a node remembers to whom it sent a shard. After two recipients (four for a cached copy) it redirects to them,
and a recipient that is still downloading holds the request until it has finished. A requester reports the targets that
failed it or are far slower, and is then served directly. In the test with 40 requesters and no gossip at all, the source
sends each shard twice.

## Verification without a chunk buffer

Buffering a chunk until its hash is known would tie memory to the manifest's chunk size. Both the download and the load
hash bytes as they pass, and fail at the end of a bad chunk. That is safe because a file gets its name, and a stage its
weights, only after the last byte. The sender verifies nothing; a receiver that gets a bad chunk asks it to, so a corrupt
copy stops being announced.

One shard comes from one peer, in order, and four shards run at once. Resuming is then just verifying the prefix of a
file. The price is that a node that needs a single shard uses a single connection.

## The last copy

Two nodes that each see the other's copy in gossip could evict at the same time. So a node first marks its copy, which
makes it deny confirmations, and then asks a holder to verify and confirm its own. At least one of two simultaneous
evictions is denied.

## A collapsed link stalled the plan that avoided it

In the first run with a link cut from 1 Gbit/s to 5 Mbit/s, the planner dropped that node as intended, and the new
chain was still loading eight minutes after the cut. The downloads chose among holders by estimated rate, and the
dropped node held exactly the layers that had to move. A download now leaves a peer that delivers under 1/32 of its estimate
for two seconds, if another holder exists, and tries that peer last from then on.

## A half-dead holder

A machine whose link drops packets above 1,400 bytes stays alive in gossip, accepts connections, answers a request and then
sends nothing. It holds exactly the layers that its repair needs. Each attempt cost the I/O timeout of 20 s, and only that
shard's download remembered the failure.

A download now leaves a peer that sends no byte for 3 s, if the shard has another holder, and all of the node's downloads try
that peer last for 30 s. For that timeout to cover the response too, an uploader answers `Busy` after 1 s instead of 5 s.
Background downloads are no longer targets of redirects, since a stalled one kept its followers waiting for a minute.

Six nodes of 75 MB served `synthetic:sparse`, and a stage other than the source failed 3 s later. Old and new ran at the same
time, on one core each. Seconds from the repair's commit to service, in six runs:

| Before | After |
| --- | --- |
| 0.6, 0.6, 0.7, 0.9, 40.6, over 50 | 0.3, 0.3, 0.9, 0.9, 1.5, 3.2 |

The three changes were not measured apart. The committed failed paths could save the first 3 s, but would add a second mechanism
and a dependency on the leader. If the half-dead machine has the only copy, nothing helps, and status names the path.

## The first load from one congested source

150 nodes on three floors, with access links of 10 Mbit/s and uplinks of 25 Mbit/s, loaded 128 MB from one source, which needs 103 s to
send it once. An earlier measurement of 574afca gave 8 to 34 plans, and 275 to 372 s for the first chain. Reading the code showed two causes:

- Each waiting node checked its path to the source every 4 s, with 50 kB each way. For 140 nodes that is 14 Mbit/s, so the checks failed and the
  nodes refused their layers. A fetch that peers answer with `Busy` now counts as queued, and checks nothing while a holder has not failed.
- The source sent each shard twice. While all its uploads are in use, it now sends only first copies.

| Run, on four cores | Plans | First chain | All chains | Bound | The source sent |
| --- | --- | --- | --- | --- | --- |
| 6 chains on 72 nodes | 1 | 142 s | 147 s | 103 s | 153 of 768 MB |
| 4 chains on 56 nodes, with a later planner | 1 | 132 s | 138 s | 103 s | 143 of 534 MB |
| Links ten times as fast, 422 MB, 111 nodes | 3 | 175 s | 192 s | 34 s | 450 of 5,561 MB |

The old code was not run beside these, and the two changes were not measured apart. The last run misses its bound by 5.6 times. Four cores
for 150 nodes and their network are the likely limit, but that was not verified. In it a node still refused its layers because of a
fetch, and the leader once took the source for absent.

## A swarm

The tree of redirects knows no topology, and a download that waits for one shard blocks its node's other shards. While several chains load, a node now asks the other
nodes of the same layers by datagram what they have or are receiving, and takes the rarest shard from the first that answers.

| How to find a near peer | Outcome |
| --- | --- |
| The plan names a parent chain, from measured hops | Not built. An uplink that is faster than the access links shows in no single measurement |
| Address prefixes | Not built. Floors often share a subnet |
| The round trip at that moment | Chosen. A reply waits in the uplink's queue exactly when the uplink matters |

`testbed scale --first-load 250` loads 422 MB over 100 Mbit/s, for which the source needs 33.7 s. One run each, on six cores of a busy machine, with exact answers:

| Nodes | Chains | Plans | First chain; all | The source sent | Each uplink carried down |
| --- | --- | --- | --- | --- | --- |
| 120 | 3 | 1 | 44.6 s; 44.6 s | 1.09 models | 0.6 to 0.9 models |
| 150 | 6 | 1 | 64.2 s; 64.8 s | 1.06 | 1.5 to 1.6 |
| 150, with a release build and six cores of its own | 6 | 1 | 43.1 s; 43.7 s | 1.10 | 1.1 to 1.8 |

The second run takes 1.9 times the bound, where the goal is 1.5. The third takes 1.3 with the same transfer code: the source's link was 93% full throughout, and the cores 88%, so a slower build or a shared core is the limit. Their uplinks were a third full, so they had no queue and senders were no nearer than by chance.
Neither run therefore shows the locality, which needs `--first-load 100`. Nor are they comparable with the 192 s above, since the planner placed fewer chains.

`plan` assumes one crossing of each uplink for a fleet file. A live cluster's uplinks are unknown to it.

## 10 Gbit/s

A transfer of `moe` over a shaped 10 Gbit/s link reached 56% of it. `vmstat` showed the disk writing in steps of four shards:
the four downloads had equal sizes and equal shares of the link, so they finished together and then all waited for `fdatasync`
while the link stood idle. They were also polled by one task, so one thread decrypted everything.

`testbed placement transfer`, four cores at each end, on an 8-core VM, one run each:

| | MB/s |
| --- | --- |
| Before | 542 (695 in an earlier run) |
| All three changes | 902 |
| Without syncing a shard during the next download | 712 |
| Without a task for each download | 644 |
| Without buffers of a power of two, which BLAKE3 needs to fill its lanes | 695 |

Three further ideas gained nothing and were dropped. Each had three runs, alternating with the kept code.

| | MB/s | The kept code |
| --- | --- | --- |
| Reading the next buffer while the last is written | 1,000, 893, 953 | 1,012, 908, 922 |
| Buffers four times as large | 968, 934, 962 | the same runs |
| The whole upload on a blocking thread, since the sender's two network threads were 90% busy | 910, 831, 839 | 817, 896, 881 |

On that VM both ends were short of CPU time: the sender's threads also run the emulated network, and waking a thread took a
tenth of the sender's samples. On a VM with reserved CPUs the kept code reached 1,194 MB/s.

## Loading with a cold page cache

The first measurement gave 1.2 GB/s, 42% of a plain read of the same files. I expected hashing and repacking to be the
cause, but 70% of the loading threads' time was in the kernel's `clear_page`: that VM returns free memory to its host, and
the first write to a page faults there. A plain read into new memory, which any load needs, was slower than the load itself
(0.55 to 0.78 GB/s). The test now compares with that read.

Loading had hashed each group of 16 rows as it read it, about 13 kB at arbitrary offsets, so two fifths of BLAKE3's time went
to its one-block path. It now reads through an aligned buffer.

On a VM that keeps its memory, a load then reached 95, 83 and 68% of the plain read. Apart from page faults, packing took 61% of
the loading threads' time, hashing 23% and copying 16%. Q8_0, the simplest type, was the slowest to pack: it flipped each code's sign
bit as a byte, and LLVM then assembled every stored word from single bytes. Flipping whole words packs 2.6 to 3.1 times as fast (about
11 GB/s on one Zen 5 core). On the VM that keeps its memory, three loads then reached 102, 106 and 113% of the plain read; the old code was not run beside them.
The K types pack at 3 to 7 GB/s; passing their decoded blocks through memory, to replace the lane
extractions with plain loads, lost 9 to 21%.

## Rejected

- Checking only that a cached file exists (cake), or a 64-bit hash (llama.cpp RPC): a bad shard gives wrong tokens silently.
- Every node downloading from the hub (exo): the model would cross the studio's Internet link once for each copy.
- Compression (cake): quantized weights are close to incompressible; not measured here.
