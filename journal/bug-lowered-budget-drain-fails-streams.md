# After `memory`, another stage's short restart fails the draining streams

Id: serving-5 (a gap in F75). Status: open.

**Found by** a model-run test of the fixes to changes of plan. After `layerpool memory SIZE` had started a drain, a 2 s restart of another stage failed the
running streams with a retryable error. After `drain` they survive.

**Cause.** By the tester's reading, the diagnosis takes the lowered budget for a fault that excludes waiting for the restarted stage.

**Not attempted yet.**

**Test.** None yet.
