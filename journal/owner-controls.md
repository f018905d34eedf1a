# Pause, drain and changes of model

## Problem

The machines belong to designers. Four things can take one away from the cluster: a pause, a drain, the battery and
memory pressure. Gossip carries one `Availability` value.

## One function derives the availability

If each cause wrote the value, the end of a timed pause would mark a draining machine, or one short of memory, as
available. So the causes are stored separately, and one function picks the most restrictive.

A pause is stored as a wall-clock end time in the settings. A timer would be lost when the service restarts, and would
stand still while the laptop sleeps.

A pause does not go through the leader, because it must work without a quorum: the worker drops its stages and the plan
follows. On a node that held 1.03 GB of `synthetic:moe`, `layerpool pause` returned in 49 ms, and the process's anonymous
memory had fallen from 1,003 MB to 10 MB.

## Knowing that a drain cannot succeed

The leader has no reply for a drain: it either commits a plan or does not. A fixed timeout would be wrong both ways,
since moving real layers takes minutes and a pool that is too small is known at once. The command therefore waits for as
long as a chain is loading or draining, gives up when a shortfall or a missing quorum has lasted 5 s, and otherwise after
40 s without a plan. The quorum case was missing at first; reading the code with the evening in mind showed that the last
machines to be switched off would each have waited the full 40 s.

A refused drain stays in force, so that it happens when a machine arrives and the exit after a Ctrl-C earns no penalty.
A refused `model set` is withdrawn, because a model that changes by itself days later would surprise everyone.

## Repeating the first command must not undo `model set`

`up --model A` compares A with the stored source to tell a new request from a resume. After `model set B` on the same
machine the stored source is B, so A looked new. The settings now keep the request that was replaced.

## A foreground job in another terminal

Linux shares the CPUs equally between sessions, and between control groups, and compares nice values only inside one. A job
in another terminal therefore lost a quarter to a third of its time to compute threads at nice 19.

| Option | Verdict |
| --- | --- |
| Lower the nice value of the node's session | The first design (`engine-pool.md`). It applied only where the node led its session, lowered the heartbeats too, and does nothing under the CPU controller of control groups |
| Lower the terminal's session, and restore it at exit | Not built: it slows whatever else runs in that terminal, and outlives a SIGKILL |
| Re-execute in a new session | Not built: it needs a parent that forwards Ctrl-C, and does nothing for control groups either |
| Sleep when the thread's run-queue delay is high | Not built: nodes that share cores, as in the demo, would all yield to each other |
| **Sleep while normal-priority user time fills the cores** | `/proc/stat` counts niced time apart, so other nodes do not look like the owner. It needs no privilege and leaves the network threads alone |

`openssl speed` ran for 6 s on the four cores of a node that served `moe` to six users. Each cell is the job's CPU time as a
share of its time alone, and in parentheses the tokens that the node delivered meanwhile (444 and 727 without a job), one run each.

| The job | Nice 19 only | Sleeping, taking half of what the owner leaves |
| --- | --- | --- |
| Four processes, same session | 100% (23) | 99% (27) |
| Four processes, another session | 73% (149) | 98% (20) |
| Four processes, another control group | 77% (109) | 98% (24) |
| Two processes, another session | 100% (224) | 99% (74) |
| One process, another session | 99% (338) | 100% (228) |

Taking half cost the node two thirds of its tokens beside a job that had needed no protection, so it now takes four fifths. The
fraction must stay below 1: at 1, any division of a contended core is stable. The limit is on the thread's CPU time and not on a
ratio of work to sleep, since a thread that its priority already starves would otherwise sleep on top of that.

## Removing the last copy

`remove` revoked a key without looking at what the machine held, so one command could leave a model with no source.

| Option | Verdict |
| --- | --- |
| Copy the shards first, then remove | Not built: `remove` is also the answer to a stolen machine, and must not wait for it. `drain` already copies |
| Only warn | The revocation cannot be undone, so the warning would come too late |
| **Refuse, with `--force`** | The check uses the holdings that gossip already carries. Only running machines count as other holders, and a machine without facts may hold anything, so it errs toward refusing |

`pause` followed by `leave` is the documented way to leave regardless, so it only warns. The check and the commit are not
atomic: two removals at the same moment can each count on the other machine.

## Sleep, battery and services

| Need | Library considered | Chosen |
| --- | --- | --- |
| Battery | `starship-battery` was used at first. Its units library made a 52 MB rlib and slowed every build, for one boolean | sysfs, `pmset`, `GetSystemPowerStatus` |
| Idle sleep | `keepawake` brings a D-Bus stack into every node | `systemd-inhibit` or `caffeinate` around a `cat` whose pipe closes with the node; a Windows power request |
| Services | `service-manager` 0.11 joins a systemd unit's arguments without quoting, so a path with a space breaks | Three short definitions, each with its own escaping |

None of the three has run on real hardware or under a real service manager.

## The demo's budgets

The demo first scaled the studio's budgets by the weights alone. That works for `tiny`, whose cache has the studio's
share by construction. With `--model synthetic:micro`, whose cache is 18 times its weights, the pool was 83 MB short and
the demo waited for its timeout. Budgets now scale with weights plus cache.
