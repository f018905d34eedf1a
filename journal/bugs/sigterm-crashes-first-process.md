# SIGTERM ended the first process of a container by SIGSEGV

Id: break2-chains 5. Status: fixed.

**Found by** a model-run test of the fixes to exits and drains.

**How it showed.** A node with process id 1 exited with status 139 at SIGTERM.

**Cause.** After [its announcement](young-answer-fails-at-restart.md), the node raises SIGTERM again with the default action. The
kernel discards that for process 1, and likewise the SIGABRT of the library's fallback, which ends in an invalid instruction.

**Fix.** Process 1 exits with status 143, as a shell reports SIGTERM.

**Cost.** None. Earlier releases ignored SIGTERM there, until the container's runtime killed them.

**Test.** `first_process_of_a_container_exits_with_status_143_at_sigterm`, which needs root.
