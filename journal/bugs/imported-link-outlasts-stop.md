# A link of the first release was valid again after `share --stop`

Status: partly fixed. Known as G45.

**Found by** two model-run testers.

**How it showed.** The link's machine was off while the others were upgraded and ran `share --stop`. Its own upgrade then committed the link.

**Cause.** That release kept a link only in files, and a stop revokes the links that the state lists.

**Fix.** The migration stores the link with the number of revoked links that its node knew. Every stop since 574afca raises that number, so the leader
commits the link as revoked if its own state has more. No clock is involved, and a stop under an earlier release counts too.

**What remains.** A stop under c50e309 that found no link has left no trace. And if the link's machine is the only voter and starts alone, it commits the import itself, and a later merge with a recovered history
that has a stop treats it as any new link. Both need a machine of the first release. No fix was attempted. `link_that_the_only_voter_imports_alone_does_not_outlast_a_stop` is expected to fail.

**Cost.** Any other revocation of a link in that period also ends the imported one, and `share` makes a new one. `control.redb` has a new optional field.

**Test.** `link_of_the_first_release_does_not_outlast_a_stop_that_its_machine_has_missed` in crates/layerpool/tests/cli/data_directory/upgrade.rs.
