# A client that pauses for over 75 s gets a reset in place of `client_stalled`

Id: serving-3 (a regression of the fix to F54). Status: open.

**Found by** a model-run test of the fixes to Ctrl-C, the HTTP edge and changes of plan. An SDK stream whose consumer paused for 85 s raised a connection error, and lost the tokens that its kernel had buffered. The end is still explicit.

**Cause.** The write timeout resets every connection that accepts nothing for 75 s, which bounds unsent output. Unbounded memory was worse, so that fix stays.

**Not attempted yet.** Once a request is aborted and only its error remains to be written, the timeout could apply under pressure alone.

**Test.** None yet. The existing test of the write timeout requires the reset, so a fix must change it.
