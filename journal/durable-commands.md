# A command that exits with 0 is durable

## The problem

Three authorities defined a link or a revocation: the node's files, gossip and the committed state. A loop reconciled them in both directions, and
`keys revoke` and `share` exited with 0 before any commit. So [a revocation left with its machine](bugs/revocation-on-removed-machine.md),
[a restore ended a link](bugs/restored-node-revokes-link.md), and [a late stop ended a newer link](bugs/link-after-missed-stop-ends.md). Each
earlier fix had added a store: a field in the settings, `revoked-keys`, empty files, and marker ids for stops.

## The rule

Only the committed state makes a key or a link valid, and a command succeeds only after its commit. The listeners follow that state.

A revocation must still take effect without a quorum. It is now one of the changes that a node holds for a merge: stored in `control.redb`, enforced,
and sent to each leader until it is committed. Gossip passes it on. That deleted all four stores and the loop.

## A full disk

The stores existed because the only voter of a small cluster could not commit on a full disk.

| Option | Result |
| --- | --- |
| `keys revoke` exits with 1 there | Breaks a documented promise, and two fault tests |
| Replace redb with a reserved file | Three syncs and two copies for each commit, and a new file name in every backup instruction |
| **A redb backend that allocates blocks when the file grows, and never frees them** | Chosen. 50 lines, and 1 MiB on each node in place of about 70 KiB |

A node's first write replaces the file, since a restored one may be sparse or lack Btrfs's no-copy-on-write flag. Voters with a full disk now also
commit plans. File systems that always copy on write (APFS, ZFS) can still refuse, and the command then fails.

## The audit

| Command | Exits with 0 after | What could undo it |
| --- | --- | --- |
| `keys create`, `keys revoke`, `share`, `share --stop`, `remove`, `cache clear` | The commit | Nothing: a merge keeps them |
| `share` with another address or certificate | The commit | The audit found that a late duplicate or a merge restored the earlier listener. The record's time now orders them |
| `leave` | The commit of the removal | Nothing |
| `model set` | The commit | A later one in the other history of a `recover`, which status names |
| `recover` | The new generation's first commit | A later `recover` behind a partition, which status names if it discards a plan |
| `pause`, `resume`, `memory` | The sync of `settings.json` | Restoring that machine's own disk. [A full Btrfs disk](bugs/full-btrfs-command-fails.md) made them fail |
| `drain`, `cancel`, `approve` | Their effect | They store nothing; the manual says that a restart ends a drain |

A commit is as durable as the voters' disks. If a sole voter is restored before any member has seen a command, no copy of it exists.

**Cost.** `share` needs a quorum. A revocation without one takes 10 s to report that it is uncommitted, although it is in force at once.
Replacing the file `api-key` no longer revokes the link; `share --stop` does.

Three earlier reproduction scripts require exit status 0 without a quorum in their set-up, and are obsolete: `revocation_lost_with_its_node`,
`revocation_dropped_on_full_disk` and `revocations_beyond_gossip_limit`. Copies that expect status 1 found no valid revoked key.

## TLS

A link can name a certificate and a key. Committing their content would let every gateway serve it, but would copy what may be a company's wildcard key
to every laptop. The state therefore holds only the paths, and such a link has no gateways. `share` without the options keeps them, since people run
it to print the link again, and it must not open plain HTTP. If the files are missing at a start, the port stays closed.

Tests: `access/durability.rs` and `access/tls.rs` in `crates/layerpool/tests/cluster`.
