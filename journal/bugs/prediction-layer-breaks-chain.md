# GLM-5.3-Flash's prediction layer broke its chain without any fault

Status: fixed.

**Found by** two model-run testers, at aaf55d4e. Known as G52.

**How it showed.** The last stage logged `state 3 cannot continue at position 187`, up to 92 times for one retry. Each time every stream was interrupted, and other users' requests failed at the tenth.

**Cause.** Each part of the stored prediction rows began from an empty snapshot, which made its start the first valid position. Drafts start earlier when a retry's 33 rows are split, or when
speculative works leave the last layer together. The executor treated the draft's error as a violation of the ring's protocol.

**Fix.** Only a session's first rows use the empty snapshot. Any error of the prediction layer is logged, and ends only the drafts of its sessions. The draft model already did that.

**Cost.** None.

**Tests.** `drafts_start_at_any_unverified_row_of_a_layer_with_pools` and `failing_prediction_layer_costs_only_its_drafts` in crates/pipeline/tests/ring/prediction.rs.
