# A second command ended an added model's stream

Status: partly fixed. Once the default model's former chain has ended, the stream still fails. `stream_outlasts_a_second_command_after_the_former_default_chain_has_ended` is an expected failure.

**Found by** a model-run tester, at abf0dd45 and 910bf054.

**How it showed.** The default model's chain drained for `model set --context`. `drain` on one of its stages then moved the new chain to an added model's machine, and that model's stream ended with `chain_failed` at once.

**Cause.** A default model without a serving chain takes an added model's memory like a repair, and a draining chain does not serve.

**Fix.** A draining chain that can take requests again counts as serving. It does take them while its successor waits for the added model, as if it had never drained. Without that, new requests would wait for the added model's stream.

**Why the rest remains.** Without a former chain, either that stream fails, or every request for the default model waits for it, for up to 30 minutes.

**Cost.** The change takes longer: it waits for the added model's stream, and then drains again.

**Test.** `draining_default_chain_serves_again_while_a_second_command_waits_for_the_stream`.
