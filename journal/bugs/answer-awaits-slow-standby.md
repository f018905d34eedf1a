# An answer kept waiting for a standby after its lost machine had returned

Status: fixed.

**How it showed.** Seed 730199 failed `long_stream_and_service_outlast_a_short_fault_during_any_change`. A machine was cut off for 29 s while
the answer waited for a restoration to load. A standby replaced that pending chain, and was still fetching 30 s after the machine's return.

**Cause.** A pending chain that is replaced is removed, so it cannot recover as an active one does, and nothing reconsidered a chain without a fault.

**Fix.** While streams wait for a chain that lacks shards, another chain of their plan replaces it if that has all its shards, as many slots, and loads sooner than the transfer ends.

**Test.** `stream_leaves_a_slowly_fetching_standby_once_the_lost_machine_returns`.
