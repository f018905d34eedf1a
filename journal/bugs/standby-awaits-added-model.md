# The standby of a draining chain could not load beside an added model

Status: fixed. With `drain`, it was a regression of [the standby of a replaced model](replaced-model-has-no-standby.md).

**Found by** a model-run tester, at abf0dd45.

**How it showed.** Long answers finished on a draining chain, and an added model answered on the spares. `drain` on a stage of that chain moved its answers to a standby on the added model's machine, where they stalled for 60 s and failed. So did they after a kill.

**Cause.** The choice of a standby counted only the default model's memory. An added model yielded its memory at once only to a repair or a broken active chain, and such a standby is neither.

**Fix.** A working chain's answers move only to a standby that fits beside the added models. If none does, those first drain from its machines. After a loss, such a standby is preferred among equal ones, and any other takes the memory like a repair. So does a pending chain for which answers wait.

**A regression,** found by a model-run tester of this fix. Its first version never drained an added model, so an idle one on the spares kept `drain` waiting for the answers.

**Cost.** `drain` also waits for the added model's streams. If the standby needs memory of the served model too, it waits for the answers. After a loss, the added model's streams fail in place of the default model's.

**Tests.** `drain_moves_streams_to_a_standby_once_the_added_model_has_finished_its_own`, `drain_moves_no_working_stream_to_a_standby_that_needs_the_memory_of_an_added_model` and `standby_of_a_lost_draining_chain_takes_the_memory_of_an_added_model`.
