# A node that could not load the former model was left out of the new one

Id: models-7. Status: fixed.

**Found by** a model-run test of model sources.

**How it showed.** The source machine's `--disk` was below its layers. Its file was replaced by one with other weights, and it restarted. Status
advised `model set SOURCE`, which failed each time with "the disk budget (--disk) is 36.2 kB short", although a source needs no disk space.

**Cause.** The node refused its stage of the former chain, whose shards it now had to store. The leader excludes a node for as long as it reports
a refusal, and the exclusion applied to the plan of the requested model too.

**Fix.** A refusal excludes no node that has a source of the requested model and none of the refused chain's model. If the node also refuses
the requested model's chain, that excludes it.

**Cost.** A refusal with another cause costs one failed plan of the requested model.

**Test.** `source_that_cannot_load_the_former_model_takes_the_new_one` in crates/layerpool/tests/disks/copies.rs.
