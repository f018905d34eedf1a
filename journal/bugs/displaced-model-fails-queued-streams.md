# A command that took an added model's memory failed its queued streams

Status: fixed.

**Found by** a model-run tester, as a lead about `pause --handover`.

**How it showed.** The default model's layers moved to the added model's machine, and no other had room for the added model. The command succeeded, and 18 of 20 streams ended with an error 15 s later. The two that had started finished.
With room elsewhere, or without room for the default model, none failed.

**Cause.** A first stage returns its queue to the routers when it starts to drain, so that they find the successor. This chain had none.

**Fix.** While the model is selected and all of its chains drain, the node tells the stage of the drain only once it has no stream. Routers send it nothing new, since they follow the committed phase.
A successor, `model remove` or other weights end that delay at once.

**Cost.** Such a command, or a lowered `memory`, also waits for the queue, within the drain's 30 minutes.

**Test.** `test_handover_that_takes_the_models_memory_lets_its_queued_streams_finish` in tests/clients/media/test_added_lifecycle.py.
