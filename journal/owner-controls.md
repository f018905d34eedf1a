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
