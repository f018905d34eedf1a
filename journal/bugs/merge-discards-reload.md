# A merge discarded a reload if the other side had changed the session count

Id: s3-break-store-2. Status: fixed.

**Found by** a model-run test of recent changes to the store and the model's source.

**How it showed.** A pair's voter, which had the source, was off. The member ran `recover` and `model set --sessions 2`. The voter started alone with an edited template, or after an
upgrade that changed the hash. After the merge the former metadata served for good.

**Cause.** A merge [kept a reload](reload-outranks-model-set.md) only if the other history had exactly the reloaded request, including its options. The source had already
forgotten its former hash, so it did not request the reload again.

**Fix.** If one history's latest request is a reload, and the other has a later command for the former content, the merge requests the new content with that command's options,
whichever history survives.

**Failed attempt.** The first version required a later time, which commands of earlier releases lack. The tester's upgrade case showed it.

**Rejected.** A source that follows its former hashes for ever would also undo a deliberate `model set` of an old copy, without any fork.

**Cost.** On the other side of a fork, a `model set` of an identical copy of the former content counts as a change of options, [unless it changes the model](late-member-undoes-restored-model.md). [Several reloads](merge-discards-repeated-reload.md) needed a further fix.

**Tests.** `merge_combines_a_reload_with_a_changed_session_count` in the control simulator, and `reload_is_combined_with_the_options_that_an_earlier_release_has_set`.
