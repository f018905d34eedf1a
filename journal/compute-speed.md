# Measuring a node's compute speed

## Problem

A node timed its kernels once, for a second at start, and kept the median for the life of the process. Three faults
followed from it. All figures are from 8-core virtual machines unless stated.

- **A Wi-Fi laptop in the first plan,** in 1 of 10 starts of the studio with half its cores. In that start one workstation
  read 13 GB/s and the other 23, since all 14 nodes measured at once.
- **Missing slots.** In a fault campaign one of four identical nodes read 0.38 GB/s against 11 to 19. Its budget was small,
  so it took three short samples, and the stored result survived restarts.
- **Unequal stages on equal machines.** Two workstations got 32 and 24 layers, and were 95% and 58% busy.

## Options

| Option | Verdict |
| --- | --- |
| Correct from the times of real batches | Not built. It helps neither the first plan nor an idle cluster. It would also rate stages on the real model and spares on a synthetic one, so that any difference between the two looks like a gain from swapping them |
| Repeat while idle, and keep the best | Built first. No laptop in 12 starts, but predictions for `moe` were 13 to 32% too high, against errors of -18 to +16% before. The host varies a virtual core's speed by up to 1.7 times, and serving gets the mean |
| Repeat while idle, and keep the mean of what is within twice the best | Chosen. A starved sample is 2.5 to 40 times slower and is dropped; ordinary variation is averaged |
| Pool nodes whose measurements are close | Rejected on paper: identical machines differ by more than three cores do from four |
| Pool nodes with the same processor model, threads and kernels | Chosen. Four equal nodes got 26, 21, 23 and 26 layers without it, and 24 each with it |

## The schedule

A measurement takes a quarter of a second. The repeats start after 0.4 s and their interval doubles, with jitter, so two or
three precede the first plan and nodes that started together measure apart. After six undisturbed ones the interval is an
hour. A fixed schedule would have charged a quiet machine 1% of a core in its second minute.

A much better measurement replaces the others at once, and a much worse one counts only after four hours. A symmetric
rule would move layers away whenever the owner compiles, and back afterwards.

## Memory

A read rate needs far more memory than the last-level cache, and a stage may have filled its budget. It therefore multiplies
with its resident weights, read as Q8_0 whatever they are; the time does not depend on the values. A spare borrows its free
budget. A reservation waits for that loan, because a failed reservation tells the leader to retire the serving chain.

## What went wrong

- The first version took five rounds at least instead of three. With 60 runnable threads on 15 cores, a node at the lowest
  priority then needed over a minute to start, and a test timed out. Only short rounds are now repeated more often.
- A cached proposal ignored speeds, so a correction could arrive before the commit and still not count. The magnitude of the
  read rate is now part of what invalidates it.

## Not solved

With all of this, seven of eight starts of the studio gave the workstations 28 layers each. The eighth still took a laptop, with correct
speeds: one desktop reported its *link* as 18 Mbit/s. [link-probing.md](link-probing.md#a-wired-machine-with-a-laptops-rate) continues that.

Dropping slow samples also hides a lasting shortage of CPU time, from a cgroup quota or from an owner who keeps the cores busy
all day. And a stage that never rests for two seconds is never measured again.

## Where pooling is wrong

On six separate VMs, one workstation measured 37 GB/s and the other 58. A second cluster on the same machines measured 40 and 55, so the difference was real. It was below
the factor of 1.8, and both got 33 layers of `moe`. They were 91 and 61% busy, and one desktop stayed a spare.

`layerpool memory` then forced the slower one down to 23 layers, which brought in that desktop. The same three seeds gave 21.7, 19.4 and 22.6 tokens/s instead of 19.4, 18.6 and 20.6,
half an hour later and not alternating. The slower workstation was still the busiest stage.

An earlier set of such machines had given 24.7 to 26.6. Pooling suits measurement noise, but does not distinguish it from a difference that every sample repeats. The next design to try pools only
nodes whose histories overlap, or corrects the members of a chain relative to each other from their real batch times.

## Pooling within the measurement error

Each node now publishes twice the standard error of its repeated measurements, and is pooled only if it is that close to its class's median. A prior deviation of 20% makes the limit
1.76 after one measurement, near the former 1.8, and 1.15 after four that agree. Machines at 37 and 58 GB/s thus separate within seconds.
Dropping pooling altogether would have brought back the unequal stages on equal machines. The gain above was not measured again.

## A node's own load

On 20 machines that generated and hashed their shards, every node reported a busy owner, because that work runs at normal priority. The sampler now subtracts the process's
user time, less all low-priority time on its cores. Lowering the priority of hashing would have missed decryption and verification in transfers.
