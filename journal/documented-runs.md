# The commits and runs behind the manual's figures

`docs/` describes the product and cites no commits. Its "first release" is `4ac58ba`, which needs `fde9e87` on top to serve `synthetic:studio`.
Its "baseline" is `3bcd3d8`. All of these commits precede the fixes in the `bug-` files; see [cost-of-fixes.md](cost-of-fixes.md).

| Page | Figures | Commit |
| --- | --- | --- |
| [Performance](../docs/performance.md) | All; its earlier figures are in `eeb1596` | [By run](chat-benchmark.md#after-tuning) |
| [Scale](../docs/scale.md) | Costs and failures | [By run](thousand-nodes.md) |
| [Limits](../docs/limits.md) | Response times | `55df319` |

## 1,000 nodes

The request rate at `af1be67` was under half that of `4ac58ba`, [above all because pages are stored](scale-runs.md#why-a-later-run-looked-slower).
When a tenth of the nodes got almost no CPU time while the cluster formed, live nodes were reported dead and gossip filled every core.

## Fault campaigns

The documented campaign ran at 52af331 with `--seed 730000`, on eight cores, in 56 minutes: 1,032 faults, 87,702 requests and one violation.
In it, [status omitted a machine](bugs/status-omits-excluded-machine.md). That was the first campaign of a thousand faults with stored pages;
[fault-runs.md](fault-runs.md) has the earlier ones. The simulator passed seeds 600000 to 619999 at that commit, and all 33 of `testbed cases`
passed at 62792aa, three at a time.
`testbed faults --during-changes --topologies tight,mixed --clusters 2 --faults-per-cluster 8 --seed 500` passed on two shared cores: 16 faults, of which 14 came during a
fetch or a drain, 1,974 requests and no violation.
At 520d9dd, six topologies with 12 faults each and `--seed 750000` passed too; 57 of the 72 faults came during a change.

`testbed durability` passed at 520d9dd on two real-size layers, with `--context 32768` and every scenario but `working-day`. All 80 answers equalled the reference.
`working-day` passed at dd28ffe with all of an unlimited cache's hits. Its follow-up p95 was 13.0 s, on two cores beside builds and tests; the difference from the documented 1.8 s was not traced.

`testbed scale` passed at 8eee36c, with 13,175 exact requests and no false death. All slots served 66.9 s after 100 deaths.

## The latest runs

They shared 32 cores with each other and with compilers.

| Check | Commit | Result |
| --- | --- | --- |
| `testbed faults --seed 830000`, ten clusters at a time on 16 cores | 1229260 | 1,050 faults, 84,483 requests, no violation |
| `testbed cases` | 1229260 | 30 of 33; [three failed](bugs/failures-on-overloaded-cores.md) |
| `testbed durability`, two real-size layers | 90bed23 | Passed |
| `working-day` | b2864db | Passed. Follow-up p50 2.6 s and p95 10.6 s; c50e309 beside it had 2.7 s and 8.9 s |
| Simulator, seeds 630000 to 649999 | 90bed23 | [Two did not settle](bugs/simulated-cluster-does-not-settle.md) |
| Model-run upgrades from both releases, with the chat page in Chromium | 1229260 | Passed |
