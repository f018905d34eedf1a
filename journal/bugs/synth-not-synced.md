# `model synth` did not sync its file

Id: operator-8. Status: fixed.

**Found by** a model-run test that cut the power 7 s after "Wrote FILE".

**How it showed.** The file had 0 bytes under its final name.

**Cause.** It was renamed without a sync.

**Fix.** The file is synced before the rename, and its directory after it.

**Cost.** The command waits for the disk.

**Test.** `synthesized_model_survives_a_power_cut` in crates/layerpool/tests/disks.rs, which needs root.
