# Streams failed during two concurrent commands

Status: open, and not reproduced.

**Found by** a model-run tester of the fixes, at f79753b3 without 38ca9219.

**How it showed.** With no fault, a `drain` beside a `model set` failed two streams with `chain_failed`. Plan 7 followed the drain's pending plan 6 after 47 ms. In the same run, one stream failed during `pause` beside a change of context. About 40 targeted trials and a second run of the seed passed. Whether aaf55d4e has it is unknown.

**Cause.** Unknown. The tester guesses that `Preconditions` ignores a healthy pending chain's `stream_epoch`, so that an earlier proposal can commit after the handover.

**Test.** None, since no trigger is known.
