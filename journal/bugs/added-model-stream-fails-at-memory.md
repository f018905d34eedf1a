# Commands failed the streams of an added model

Status: fixed.

**Found by** model-run testers, at eeb1596 and aaf55d4e. Known as G61.

**How it showed.** Each of these ended an added model's stream with `chain_failed`:

- `memory` on its machine, `model remove`, and `model add` with other weights or options.
- `drain`, `leave` and `model set`, if the default model's new chain needed its memory, or only seemed to.
- `model set --draft`, although another machine could draft.

Without room elsewhere, `drain`, `leave` and `pause --handover` reported success on its machine. Ctrl-C did not wait for another node's embedding request.

**Cause.** Added models had their own, weaker lifecycle. A chain was dropped in the entry that gave its memory away. Two chains of the default model were counted as if they shared no weights. Drafters saw an added model's memory as free. An encoder reported no requests.

**Failed attempt.** The first fix drained only chains on machines without the default model.

**Fix.** Every outdated chain drains, with the default model's timeouts. A planned change of the default model waits for that drain, and its old chain serves meanwhile. Only a repair, or a default model that has no serving chain, takes the memory at once.
A drafter displaces an added model only if it fits nowhere else. `drain`, `leave` and `pause --handover` wait for added models by the default model's rules, and fail without room. Encoders count their requests.

**Cost.** A planned change can take as long as an added model's stream, up to 30 minutes. Added chains report to the leader instead of through gossip, which changes the wire format. The stored state has new optional fields.

**Tests.** The simulator's `scenarios/added_models.rs`, and tests/clients/media/test_added_lifecycle.py.
