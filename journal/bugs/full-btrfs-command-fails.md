# A command was not stored on a full Btrfs disk

Id: none. Status: fixed.

**Found by** CI at 557e56d. In `commands_on_a_full_btrfs_disk_survive_a_restart`, `resume` exited with 1 and said that its change was in force but not durable.

**Reproduction.** Eight nodes on three cores, each on its own image, ran the test's commands with a refill of the disk before each. Two of 11 runs of
20 commands failed with "No space left on device".

**Cause.** `filefrag` showed that `settings.json` and its spare were inline extents, although both had the no-copy-on-write flag. A write
overwrites the spare's block and then truncates the file to its 1,376 bytes. Linux 7.3 stores a file of that size in the metadata and frees the block,
so the reservation lasted for one write. Later writes needed a free block for the moment of the write, and usually found one that a deleted file had just released.

**Wrong guesses.** Exhausted metadata: 160 KiB of 32 MiB were used. A relocation of block groups, which forces one copy: the files had no block to relocate.

**Fix.** The settings are padded with spaces to a multiple of 8 KiB, so they always own their blocks.

With that and [the reserved control state](../durable-commands.md), none of 40 such runs failed.

**Tests.** The failing test is unchanged. `settings_keep_their_reserved_blocks_on_btrfs` checks the cause directly.
