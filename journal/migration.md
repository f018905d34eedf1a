# One migration

## The problem

Running code read four control formats and guessed what older settings meant. The readers of the old formats used the current row types, in a
positional encoding, so no stored type could change.

## Decisions

- `crates/layerpool/src/migration.rs` runs under the directory's lock, before anything else reads it. Each step replaces one file atomically and is
  skipped if that file is current, so there is no progress marker, and a single file from an old backup is converted too.
- Formats 1, 2 and 4 have frozen copies of every nested type. The conversion depends only on the stored state, since members compare checksums.
  Penalties and the planner's summary are dropped. Format 3 was never released.
- Format 5 is MessagePack with named fields, so that a new field needs no new format. JSON cannot key a map by a struct. The stored delta's checksum
  is no longer verified, because it covers the positional wire encoding.
- The first release's link existed only in files, and is imported. A later release's uncommitted link is not, since a stop may have ended it: the
  log names the `share` command, which prints the same link again.
- [An ambiguous memory limit](bugs/upgrade-undoes-memory-command.md) becomes the lower value.
- Stored pages are deleted, since the numerics changed.

**Rejected.** Migrating in memory when the disk is full. Every later write would need to know whether the old files are still authoritative, which
is how the previous release got three fallbacks for one revocation. The node now exits and names the full disk; deleting the pages first usually makes the room.

## Tests

`crates/layerpool/tests/fixtures` has directories that the three releases' own binaries wrote. `data-directory-4` is a cluster of three voters with keys,
a revocation, a stopped and a valid link, a removal, a `memory` command and shards. `cli/data_directory/upgrade.rs` also interrupts the
migration after each step and runs it on a full disk.
