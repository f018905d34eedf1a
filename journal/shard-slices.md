# Fetching and storing only a share

A member of a group of four computes with a quarter of each layer, but has four times as many layers as a single stage. With whole shards it would fetch and store four times its share.
Its columns of the down matrices are runs of about 400 bytes in every row, so they touch every chunk that the manifest hashes.

| Option | Bytes that a member of four receives, to its share | Why not |
| --- | --- | --- |
| Fetch whole shards, and keep the share | 4 | The link is the limit of loading |
| Prove ranges against the existing hashes, with BLAKE3's tree | About 1.7, calculated | Its leaves have 1 KiB, so nearly all of each down matrix travels |
| A new manifest with the terms in their own order | 1 | The model's hash would change. Each term of a down matrix is also a separate pass over that matrix at the sender |
| One pass that sends the bytes and then their hashes | 1 | A download could not resume, and the sender reads the model once for each member |
| **A manifest for each slice, from a holder of the shard** | 1 | |

The holder reads its shard once, verifies it against the model's manifest, and hashes the slices of all members in that pass. A slice is then an ordinary content-addressed file, so resuming, changing
peers, the budget, eviction and the check at each load needed no new code. Its record has the hash of the selected ranges, so a release that divides layers differently fetches it again.

The member trusts the holder's computation of those hashes, which a whole shard does not require. Damage on either disk or on the link is still detected.

## Measured

The model was `synthetic:studio,layers=4,experts=12,quant=Q4_K_M`, with one source and four other nodes on loopback. All shared four cores of a busy machine, in a development build.

| | Four single stages | A group of four |
| --- | --- | --- |
| Received by a member without the embedding | | 491.8 MB, for 493.4 MB of weights in memory. With whole shards it would be 1,963 MB |
| From the first bytes until the chain serves, in three alternating pairs | 3.0, 3.7 and 8.0 s | 3.6, 7.0 and 21.9 s |

The group was slower in each pair, because this source generates its bytes on the same cores. By calculation a holder reads the model once to hash it, the gate, up and attention input matrices once
more, and the down matrices once for each member: three times the model for groups of four. A relay, which reads its model from a hub, downloads that much, with a request for each expert's rows. Neither a relay nor a real link was tested.

## What remains

- Members cannot supply each other, so a change of shares fetches whole slices again, and needs a whole copy. A group's slices together have every byte, and a shard that is joined from them could be verified against the model's manifest.
- A member with the whole shard reads and verifies all of it to load its share.
- An expert's held terms are three contiguous ranges of a slice, but chunks are not aligned to them. To page experts with a check of each read, a member can hash each expert while it verifies the slice at its load.
