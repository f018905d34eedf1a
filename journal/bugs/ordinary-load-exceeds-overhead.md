# Ordinary load took 32 to 49 MB beyond the budget

Id: KB7. Status: fixed.

**Found by** a model-run fault campaign, and again by model-run tests under load. The limit is 30 MB, and it held before stored pages.

**Cause.** What grew were [freed page buffers](page-buffers-stay-resident.md), which glibc kept in the arenas of the disk threads.
That bug's fix therefore covers this one, which these runs establish. Each is one run, and shows the highest excess of any node.

| Run | c50e309 | c50e309 with `MALLOC_MMAP_THRESHOLD_=262144` | d0b2c91 |
| --- | --- | --- | --- |
| `testbed faults --seed 313007 --topologies pair` | 30.5 MB, a violation | Not run | 11.3 MB |
| Six nodes, replica chains, ten users and overlapping faults for four minutes | 41.1 MB | 15.8 MB | 11.7 MB |

**Fix.** No further change of code. Neither bound was raised, and placement.md says which applies when.

**Cost.** That of the other fix.

**Test.** `stored_pages_stay_within_the_ordinary_overhead` in `crates/layerpool/tests/access/occupancy.rs`. The node exceeds its budget by
51 MB with c50e309, and by 13 MB now.
