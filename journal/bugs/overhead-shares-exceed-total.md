# The shares of the fixed overhead exceed it together

Status: partly fixed: worker processes no longer add to the node's own peak.

**Found by** a model's reading of the code. Known as J26.

**How it showed.** A node with a full budget of 13 MB had 330 idle connections, 60 queued prompts, bodies of 1.9 MB and an expensive schema. With its worker it reached 101 MB, where the limit is 80, and was above that in 89 of 505 samples.

**Cause.** Connections may use 24 MiB of the overhead, prompts 16 MiB, the parser of large bodies 48 MiB and [grammar workers](grammar-memory-unbudgeted.md) 32 MiB. Nothing prevented all at once, and the promise is 64 MiB.
A running grammar step also kept its limit when a chain reserved that memory.

**First attempt.** Workers get what the node's measured memory leaves of the total, but at least 8 MiB beyond their reservation. Every 100 ms a running step checks that, and the budget, and otherwise ends and is replayed.
Alone this changed nothing in that run: a worker got its grant between two bodies, and a parse takes about as long as that interval. It stays for connections, prompts and chains, which change slowly.

**Second attempt.** A body whose parse may need over 8 MiB takes a grant from the workers' table, as decoders do. The peak of the same run was 80 MB, all of it the node's.

**What remains.** Connections, prompts and one parse can exceed the overhead without any worker: one sample of 459 did, by less than 1 MB. Refusing a body for other callers' connections would let them lock it out.
Outside Linux the node's memory is not measured, so connections, prompts and workers can still reach 72 MiB.

**Cost.** On a full budget, a body above about 400 kB waits for a running step or decoder, and can make a constrained answer replay. Under such a load a schema's heap can be below 24 MiB, which gives a retryable error. One read of `/proc/self/statm` for each mask.

**Tests.** `expensive_schemas_beside_large_bodies_fit_the_fixed_overhead` in crates/layerpool/tests/cluster/access/limits.rs, and two in crates/grammar/src/worker_table.rs. The two expected failures in crates/api/src/capacity.rs compare the limits, and run no node.
