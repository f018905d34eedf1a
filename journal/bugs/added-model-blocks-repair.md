# An added or draft model's shards blocked the default model's repair

Status: fixed. Known as G53.

**Found by** a model-run tester.

**How it showed.** The only spare had a disk for either model. After a stage's loss, status said for good that its disk budget was short.

**Cause.** Added models and drafters yielded only memory, so their shards stayed pinned.

**Fix.** `coordinator/pinned_disk.rs` ends an added chain or a drafter whose shards do not fit beside a stage of the default model. Their last copies stay, and the planner counts them.

**Cost.** The added model's streams end then, as they do when it yields memory.

**Test.** `disks::retained_models::added_model_and_draft_model_yield_their_disk_to_a_repair`.
