# A removed machine kept its memory, and an added model's machine could sleep

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. They are two of the three cases known as G69.

**How it showed.** A machine had all 141 MiB of its stage 40 s after `layerpool remove`. A machine that ran only an added model did not block idle sleep.

**Cause.** The worker acted only on a confirmed view, and that of a removed node is never confirmed. The sleep block counted only the default model's chains.

**Fix.** The worker also applies a removed node's view, which has no chains. The sleep block counts added models' stages.

**Cost.** None.

**Tests.** `test_removed_machine_frees_its_stage` in tests/clients/media/test_absent_machines.py, and `stage_of_an_added_model_blocks_idle_sleep_until_it_is_paused` in crates/layerpool/tests/cluster/operations.rs.
