# The leader of 1,000 nodes exceeded its budget by 35 MB

Status: open. Two attempts have not brought the leader of 1,000 nodes within the limit. No expected failure exists, since 100 nodes stay within it.

**Found by** `testbed scale`, which only printed the figure. Known as J24, H34 and J29.

**How it showed.** The limit is 30 MB. Smaller clusters had exceeded it by up to 7 MB in single runs.

**Cause.** Little of it is live. In the leader of 250 nodes, which was also the source, a heap profile had 6 MB in use, and 11 MB while all stages connected to it. With 200 nodes glibc held 17 MB of free memory beside 6 MB in use: each thread has its own arena, which keeps that thread's peak. Trimming released 3 to 6 MB of that. With one arena, another run held 5 MB free.

**Fix.** All threads share two arenas, and a node returns free pages every 5 s. `testbed scale` samples the leader at each poll of every fault phase and all nodes every 5 s, and fails beyond 30 MB.
The leader of 200 nodes then exceeded its budget by 13 MB under load, in a debug build. It had been 21 MB in a release build, under the load of another phase.

**Cost.** Threads can wait for each other's allocations, which was not timed.

## With 1,000 nodes

At abf0dd45 the leader exceeded its budget by 24.3 MB when idle, 29.7 MB during power losses, and 36.8 MB after 100 nodes had died with the former leader. Other nodes reached 12.3, 15.8 and 20.3 MB.
The causes come from a heap profile of the first leader of 150 nodes, and from a counting allocator around the planner with 1,000.

| Memory | Measured | Change |
| --- | --- | --- |
| Replies to nodes that fetch the state: up to 64 at once, each kept until its peer closes | 1.0 MB of rows and 1.0 MB of transfers with 150 nodes. The rows grow with the nodes, so about 7 MB with 1,000, plus their encodings | At most 20 replies above 32 kB at once, each freed when it is written |
| The report on the pool | 1.0 MB for the pool, and for each of two further copies | They are made only if they differ |
| A search for improvements | 3.6 MB, with copies of its indexes | The copies share them |
| The status of the node's own display, kept between its polls | About 1 MB, scaled from 150 nodes | It is freed at once |

The two planner threads together can still take about 10 MB. No decision of the planner changes.

**These changes did not help.** At f88d43b1, on an idle machine with the data on a tmpfs, the leader exceeded its budget by 24.4, 28.6 and 38.4 MB in the same three phases, and other nodes by 11.6, 25.0 and 26.2 MB.
All 11,776 requests equalled the reference, and no live node was evicted. The 100 nodes that returned served after 26.3 s, and the last listing of a dead member ended after 43.1 s, which was not traced.
The run at abf0dd45 had filled its disk, so the two are not strictly comparable.

**Cost.** A node whose large reply is dropped repeats its fetch after a timeout, as it did beyond 64 transfers.

**Tests.** `testbed scale`, of which CI runs 100 nodes, and `burst_of_fetches_holds_few_large_replies_and_blocks_no_small_one` in crates/control/src/network.rs.
