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
- The first release's link existed only in files, and is imported, like a later release's uncommitted one, [unless a stop has ended it](bugs/imported-link-outlasts-stop.md).
- [An ambiguous memory limit](bugs/upgrade-undoes-memory-command.md) becomes the lower value.
- Stored pages are deleted, since the numerics changed.

**Rejected.** Migrating in memory when the disk is full. Every later write would need to know whether the old files are still authoritative, which
is how the previous release got three fallbacks for one revocation. The node exited and named the full disk. That was [later reversed](bugs/upgrade-on-full-disk.md).

## Machines on different releases

The handshake's `Hello` has had one layout in every release, and TLS has authenticated its sender. It therefore already is a frozen announcement of the
version, which even the previous release sends, and no new message was needed. Status names each member that has shown another version in the last two
minutes. While one of them is a voter, the leader changes no voter except for a removal. Otherwise the votes follow the machines that are upgraded last.

The cost is that a failed voter is not replaced either until the upgrade is complete. A vote can still move if its machine is off for over 5 s between the
two releases, and a chain through such a machine is repaired as if it were dead.

Not built: restarting the machines together. A node would hash its executable's path when that changes, gossip the new wire version as a fact and keep
serving. Once the voters and one complete chain have it, a committed command would drain the streams and have those nodes execute the new file.

## Tests

`crates/layerpool/tests/fixtures` has directories that the three releases' own binaries wrote. `data-directory-4` is a cluster of three voters with keys,
a revocation, a stopped and a valid link, a removal, a `memory` command and shards. `cli/data_directory/upgrade.rs` also interrupts the
migration after each step and runs it on a full disk.

Four running nodes of 574afca with a GGUF file were also upgraded two at a time. They served 2 s after the last start, under the same plan, with no shard
transferred, the same link and keys, and the new reference's text.
