# A link of the first release was valid again after `share --stop`

Status: partly fixed. Known as G45.

**Found by** two model-run testers.

**How it showed.** The link's machine was off while the others were upgraded and ran `share --stop`. Its own upgrade then committed the link.

**Cause.** That release kept a link only in files, and a stop revokes the links that the state lists.

**Fix.** The migration stores the link with the number of revoked links that its node knew. Every stop since 574afca raises that number, so the leader
commits the link as revoked if its own state has more. No clock is involved, and a stop under an earlier release counts too.

**Second fix.** If the link's machine was the only voter and started alone, it committed the import itself, and a later merge with a recovered history that had a stop treated it as any new link. The committed
record now keeps that number. A merge revokes the link if the history that lacks it has more, whichever of the two wins.

**A regression,** found by a model-run tester. A `keys create` without a quorum revoked its unknown key, which has the same record as a stop, and so ended the imported link. The command now first reaches a leader,
and otherwise revokes nothing (`uncommitted_link_outlasts_a_key_creation_that_finds_no_leader`).

**What remains.** A stop under c50e309 that found no link wrote nothing. The state is then the same as that of a cluster without a stop, whose link must keep working, so no fix is possible.
`stop_that_found_no_link_ends_an_imported_link` in crates/control/src/merge.rs is expected to fail.

**Cost.** Any other revocation of a link in that period also ends the imported one, as does a `keys create` whose quorum is lost between its two commits, and `share` makes a new one. `control.redb` has a new optional field.

**Test.** `link_of_the_first_release_does_not_outlast_a_stop_that_its_machine_has_missed` and the former expected failure `link_that_the_only_voter_imports_alone_does_not_outlast_a_stop` in
crates/layerpool/tests/cli/data_directory/upgrade.rs; `stop_in_either_history_ends_an_imported_link` in merge.rs.
