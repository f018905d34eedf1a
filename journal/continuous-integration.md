# The time of CI

## Problem

`.ci/run` took 1,289 s on 32 cores. After the builds its six test steps ran one after another, and most of them wait
for timers: grace periods, elections and injected pauses.

## Options

| Option | Verdict |
| --- | --- |
| cargo-nextest, which runs all test binaries at once | Not tried. The README's command would need a tool that Rust does not ship, and the fault steps, not the workspace's tests, take longest |
| All steps at once on all cores | Not tried. Compute threads run at the lowest priority, so the compiler of the installation check starves them: a prompt of 32,000 tokens took 152 s on cores that compilers filled, and 52 s on an idle VM |
| Three groups, each on its own cores | Chosen, from 32 cores. Smaller machines run the groups in turn |

## Steps

One run on an idle 32-core AMD EPYC VM with nothing cached, after only the groups had been introduced, took 814 s. That
machine could not download the test models, so two tests and the client group failed early; the total is a lower bound.

| Phase | Longest step | Others |
| --- | --- | --- |
| Installing tools | 96 s | |
| Builds and linters | Cross check, 330 s | Tests 198 s, release 147 s, Python 117 s, clippy 100 s |
| Tests | About 385 s for the workspace, on 16 cores: `serving` 147 s, `scale` 65 s, `ring` 50 s | Faults 321 s and the studio 49 s, on 8 cores |

Three changes followed. With all of them a fresh clone passed in 724 s on another 32-core VM, where the system packages and crates were
already downloaded: 66 s for tools, 268 s for builds and 389 s for tests. Their gains were not measured one by one.

- The cross check runs its two emulated builds and its type checks at once.
- Every uniform testbed pinned its nodes to the first cores of the machine, so the concurrent tests of a binary shared
  three to five cores. They now take the cores in turn.
- The ring test runs its 24 seeds on several threads: 15 to 28 s instead of 53 s, all on busy cores.

The tokenizer checks had also rebuilt the dependencies twice, because `cargo run -p` selects other features than a
build of the workspace.

## At commit 1ae760d

A fresh clone passed in 966 s on 32 cores that other work also used, with the system packages and crates already downloaded:
105 s for tools, 337 s for builds and 524 s for tests. The groups took 487 s (workspace), 229 s (clients) and 524 s (the studio
and faults), so the studio's 45 s moved to the clients' group.

Only the direct Python dependencies had been pinned. A new release of an indirect one, httpcore2, failed every model download
in a new virtual environment while all existing ones worked. `constraints.txt` now pins the rest.

## A command that succeeded beside a frozen stage

A run failed in `run_refused_command` of tests/clients/media, on a commit that had passed before.
That commit had a first attempt at [confirming commands](bugs/added-model-name-from-stale-view.md), in which a command learned of first stages from gossip.
Its three new cases froze a stage's node and expected `model add` or `model remove` to fail.
The command succeeded unless its node's gossip already had that stage's latest facts, and nothing made the command or the test wait for them. That is the only
race that a reading found; the log did not name the case, and the failure was not reproduced. It would be a defect of that attempt, not of the test.

The other callers of `run_refused_command` expect refusals that follow from a synchronized view or from the model's header, so they have no such race.
Commands now take the chains from the committed state, and the tests wait until the process has stopped.
