# The testbed: cleanup, shaping and traffic

## Problem

Tests need 14 to 1,000 shaped hosts on one machine, several sets at a time, on a kernel without `netem`. A test that is
killed must leave nothing behind. Benchmarks need traffic that treats a slow and a fast server alike.

## Cleanup

| Option | Verdict |
| --- | --- |
| Named namespaces (`ip netns add`), removed on exit | Not built: they survive SIGKILL, and need unique names and a sweep for stale ones |
| `PR_SET_PDEATHSIG` on each child | Not built: it fires when the spawning *thread* ends, and does nothing for grandchildren, mounts or cgroups |
| **Anonymous namespaces and a watchdog** | A namespace is only a file descriptor. A shell leads the children's process group and blocks on a pipe, which the kernel closes however the testbed ends |

There is no signal handler at all. With the studio, everything was gone within about a second of SIGKILL. Creating and
removing the 1,000 hosts of `fleets/campus.toml` took 33 s on 8 cores of a busy machine.

One kind of file escaped: libfaketime makes two in `/dev/shm` for each process, named by its id, and unlinks them only at
a normal exit. The testbed now removes them between killing a node and reaping it, while no other process can have that id,
and the watchdog does so for its process group. A sweep of all such files would have hit other runs.

Nodes keep their default API address. The client creates each socket inside the node's namespace with `setns`, so no
management network exists that a node could discover and prefer. That ruled out reqwest; hyper also tells a clean end of a
chunked body from a broken one, which the checker needs.

## Shaping

Wired links use one `tbf` on each end, with a burst of 200 µs of the rate and offload packets limited to half of that.
The one formula gave 9,540 Mbit/s at 10 Gbit/s and 915 to 952 at 1 Gbit/s, so no table of per-rate settings was needed.

Wi-Fi needs a user-space relay for delay anyway, so the relay also does rate, shared airtime, loss and the varying rate.
The alternative, `ifb` with an `htb` class for each station and a `tc` process for each rate change, was not built.

Wrong guess: that the studio's laptops would move data at something like their link rates. With CUBIC and loss that TCP
can see, a 40-300 Mbit/s link with 0.5% loss carries 17 Mbit/s, and one with 2% loss carries 4. Real Wi-Fi retransmits
below TCP, so this fleet is the pessimistic reading of "up to 2% loss".

## Traffic

A run ends after a number of output tokens, not after a time. In a fixed time the slow server would see only first turns
with cold prompts, and the fast one mostly cached follow-ups, which would inflate the ratio between them. For the same
reason the shared system prompts are sent once before the measurement. That was not enough for short runs;
[benchmark.md](benchmark.md) has what the benchmark does now.

The first generator drew turn kinds and lengths independently. Its unit test gave 2 to 3 uncached prompt tokens per
output token over 5,000 requests, but a real run of 3,000 tokens gave 1.29. There were two causes: the test assumed 64
template tokens a turn where the synthetic template adds about 12, and a run of three dozen requests has two pasted
documents on average and sometimes none. Kinds and lengths now come from a low-discrepancy sequence that all users share.

| Simulated runs of 3,000 tokens, 200 seeds | Minimum | Median | Maximum |
| --- | --- | --- | --- |
| Low-discrepancy draws, median message 105 bytes | 1.56 | 2.06 | 2.81 |
| The same, 128 bytes and longer documents (kept) | 1.83 | 2.37 | 3.20 |
