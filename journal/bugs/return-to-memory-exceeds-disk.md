# The return to memory kept proposing a chain that a disk could not hold

Status: open. No test has it.

**Found by** the takeover on 20 machines, at d246150f, with `--disk 22.5GB` and layers of 4.36 GB.

**How it showed.** The first stage was killed, and later returned. Eight plans in a row then failed on one machine, whose disk budget was 285 MB short. The chain with 2.6 GB of experts on disk kept serving.

**Cause.** Not traced. The planner and that node disagreed about the shards that its disk had to keep, and the planner repeated its proposal after each refusal.
