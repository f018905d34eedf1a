# `upgrade` ended the quorum while a voter was off, and a node that had lost its address

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** With one of three voters off, the command restarted the others, and no leader followed. A node whose `--api-listen` address had gone exited at its restart.

**Cause.** If the wire version stayed, an absent voter was not needed, although a restarted voter [awaits it](dead-voter-and-restart-stop-planning.md). The check before a restart covered only the data directory.

**Fix.** The command needs the absent voters if the others are a bare majority. The check also binds both IP addresses.

**Cost.** Such an upgrade waits until the voter returns or is replaced.

**Test.** `upgrade_is_refused_if_it_would_end_the_quorum` and `upgrade_omits_a_machine_that_has_lost_its_listen_address` in crates/layerpool/tests/cluster/upgrade.rs.
