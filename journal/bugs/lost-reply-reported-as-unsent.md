# A command that had lost its node said that no node answers, and then took effect

Status: fixed.

**Found by** a model-run tester, at caa3220e.

**How it showed.** The node was killed after it had committed a `model set`. The command asked whether `layerpool up` is running and exited with 1, and after a restart the new model served.

**Cause.** The client gave a refused connection and a broken one the same message.

**Fix.** Only a failure to connect counts as unsent. A broken connection, a cut reply and a proxy's 5xx are a lost reply, and every command that changes the cluster then says that its outcome is unknown, and which command shows it. The match on the commands is exhaustive, so a new one must name its check.

**Cost.** None. The exit status is still 1.

**Tests.** crates/layerpool/tests/cli/commands/lost_reply.rs.
