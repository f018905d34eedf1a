# Mutation tests of the prefix cache and of memory accounting

The scheduler's random tests compare every answer with a mock's. They could not show that the cache is useful, since a miss gives the same answer.

```sh
cargo mutants -p layerpool-pipeline -f prefix_cache.rs -f '**/scheduler/reuse.rs' -f storage.rs --timeout 40 --cargo-arg=--lib -- scheduler::
cargo mutants -p layerpool-planner -f '**/planner/src/memory.rs' --cargo-arg=--test=memory
```

| Code | Mutants that compile | Survived | After new tests |
| --- | --- | --- | --- |
| Prefix cache, reuse and storage | 207 | 44 | 9 |
| Memory accounting | 67 | Not run; it had no direct test | 0 |

Only the scheduler's own tests ran. Later runs used `--iterate`, and three mutants that hang count as caught.

Among the 44, `clear_cache` could do nothing, routing could forget every evicted conversation, a page could be evicted too early, a session could wait for a whole prompt instead of its
shared part, and the hits by tier and the read timeout could be arbitrary.

Of the nine, two change a tie between equal matches or an empty match, two move the limit of 1,024 conversations by at most two, two derive a key that names nothing, and three change when a
resumed stream's old segments are deleted.
Eight of them [now fail a test](bugs/surviving-cache-mutants.md), and one is equivalent.
