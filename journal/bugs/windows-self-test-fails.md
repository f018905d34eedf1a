# A node built with MinGW fails its self-test

Status: open.

**Found by** a model-run check of aaf55d4e under Wine.

**How it showed.** The node reported other hashes than the golden ones, and took no layers. With a fused `fmaf`, 21 answers equalled the reference.

**Cause.** MinGW's `fmaf` rounds twice. The self-test keeps such a node from giving wrong answers.

**Not attempted again.** The patch of that check is lost.

**Test.** None. CI does not run Windows binaries.
