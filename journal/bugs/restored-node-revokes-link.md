# A node that is restored from before its `share` revokes the link

Id: s4-upgrade 2. Status: fixed by [committing before success](../durable-commands.md), which replaced the mechanisms and the tests below.

**Found by** a model-run test of upgrades and restores. One of three nodes was restored from a backup that preceded its `share`, and every
node then refused the link's key. Restoring another node kept it.

**Cause.** A node's files define its link. `commit_differences` revokes each committed link of the node that they lack.

**Failed attempt.** Revoking only if the files hold another link. The link survived, but so did one whose node had run `share --stop`
while the voter was off, and was then restored. Both cases leave the same restored disk and the same committed state, so no rule
tells them apart. Ending a link is safer than accepting a stopped one.

**Tests.** The expected failure `committed_link_outlasts_a_restore_from_before_its_creation`;
`uncommitted_stop_outlasts_a_restore_from_before_the_link`, which the attempt failed.
