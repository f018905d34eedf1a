# Changed tests of the fixes after aaf55d4e, and their second readers

Each reader is a model that wrote none of the changes in its table. None ran a test.
After the first reading, 68744dd7 restored the deleted inputs of constraints and histories, three as expected failures. The last table has the verdict on that commit.
1bd8b4de has since restored `constrained_call_can_end_the_reasoning`, `every_constrained_output_with_calls_in_its_reasoning_parses_to_valid_calls`, `grammar_constrains_the_rest_of_a_continued_call` and
the case of a template that moves system messages. 753ce133 has restored both tests of snapshots, 59ac47d4 the promise about decoding after a restart, and 93a2cee7 has replaced `test_model_set_after_a_loss_takes_effect_and_names_the_machine`.
The other verdicts of "weaker" still stand.

## Constraints and histories

A model that wrote none of these changes read the removed and changed test lines of 96e6d9f0, 85c4d4be, 61521797 and 27317f4f. It ran nothing. None of them changes docs/guarantees.md.

| Test | Was the old one wrong? | Verdict |
| --- | --- | --- |
| `constrained_call_can_end_the_reasoning` | It required a mask inside reasoning, which the fix removes | **Weaker.** An invalid call that ends the reasoning was masked, and now fails the reply. A compact invalid draft before a valid call gave that call, and now gives `InvalidCall`. The case of `</think>` in a JSON call's string was deleted |
| `end_of_reasoning_within_a_string_abandons_a_constrained_draft` | Not shown | **Weaker.** The input with `</think>` in an array's string was replaced by a plain one, and no expectation for it remains |
| `every_constrained_output_with_calls_in_its_reasoning_parses_to_valid_calls` | It depended on that mask | **Weaker.** It skips outputs without `</think>` that have an invalid call. With `tool_choice: required` and strict tools, a reply can now fail where it could not |
| `grammar_constrains_the_rest_of_a_continued_call` | Likewise | As strict outside reasoning. **Weaker** inside, for the same reason |
| `later_system_message_keeps_its_position` | No. The test and its case were new in 96e6d9f0 | **Weaker.** 85c4d4be deleted the case of a template that moves system messages to the start. The journal names that remainder but says "fixed", and it has no expected failure |
| `every_text_that_a_grammar_allows_parses_to_what_was_requested` | It required a constraint on a tool that is not strict | **Weaker.** Both tools are now strict, so no mixed list is sampled. Without a forced format, families with a call separator may return a call's block as text, without a limit on how often |
| `every_text_that_the_grammar_admits_parses_to_exactly_its_calls` | The format gained whitespace and keys | As strict in its cap of a third. It exempts one more kind of error, and trailing whitespace |
| `output_that_is_cut_anywhere_and_continued_has_the_calls_of_the_whole_one` | The grammar now allows trailing whitespace | As strict |
| `the_grammar_enforces_the_tool_choice_and_the_schemas` | Yes, it required the mask that forced a call of another function | As strict. Two cells flip, both without a forced choice |
| `truncated_constrained_call_is_not_parsed_in_a_related_format` | Yes, a strict tool changed how a reply was parsed | As strict: it checks a valid and an invalid call. Its own input, a truncated call, is no longer tested |
| `constrained_properties_have_the_order_of_the_schema` | Yes | Stricter |
| `value_with_a_masked_spelling_has_a_plain_one`, `value_that_contains_a_delimiter_and_the_next_argument_is_two_arguments` | Yes, they asserted bugs | As strict, as expected failures |
| `unquoted_string_with_an_invalid_length_or_pattern_fails_a_strict_call` | Three inputs are now masked | Stricter |
| `calls_are_encoded_as_the_template_needs_them_whatever_their_arguments` | Yes, it required malformed arguments to be dropped | As strict, with `malformed_arguments_reach_the_prompt` |
| `history_that_a_template_refuses_is_flattened`, `consecutive_assistant_messages_are_one_turn_in_anthropics_protocol` | Yes, they asserted moved or fused messages | As strict |
| `request_decides_whether_a_model_with_the_instruct_template_thinks` | No | Stricter: it only gains assertions |
| `impossible_unsupported_and_huge_schemas_are_refused` | An omitted `strict` now means lenient | As strict for strict schemas. The same schemas without `strict`, including the huge one and the one that panics llguidance, are no longer sent |
| `large_constant_that_a_float_holds_exactly_is_generated` | `1e+16` is the same value | As strict |

## Control, sources and commands

A model that wrote none of these changes read the removed and changed test lines since aaf55d4e. It ran nothing. It did not read the fault campaigns' changes in crates/testbed, the other changes of tests/promises (96aa9d72), the simulator's worker, or the move of `requested_model_is_checked_beside_the_served_one`.

| Test | Was the old one wrong? | Verdict |
| --- | --- | --- |
| `service_returns_within_ninety_seconds_of_a_fault_during_any_change` | Arguably: its answer never ends, and may now stay on an outgoing chain | **Weaker.** In that case the change need not complete within 90 s. The test ends the answer and allows 10 s more. No expected failure keeps the old limit |
| docs/guarantees.md, decoding after a restart | It overstated models with a state | **Weaker promise:** up to 63 further tokens are repeated. Its journal file says "partly fixed" |
| `check_outcomes` in tests/promises/check.py | Yes, the manual lists `model_changed` for token ids | Slightly weaker, and narrow: only that code, with `logit_bias`, during a model change |
| `second_copy_avoids_a_disk_that_accepts_no_write` | Not shown | Slightly weaker: it awaits "no shard can be stored", and no longer requires the cause "Read-only file system" |
| `stored_incomplete_chain_serves_nothing_and_is_replaced` | Yes, it forbade chains on demand | As strict: at least one chain, each with all layers |
| The simulator's `check_layers` and `check_budget` | They assumed one model | Stricter: each chain's own model, and added chains unless draining or faulty |
| `partitioned_node_accepts_a_revoked_key_only_until_it_reconnects`, `plan_that_a_recovery_behind_a_partition_discards_is_named_on_every_node` | The first asserted a bug | As strict, with expected failures for the promises |
| `commands_commit_while_every_quorum_has_a_slow_disk` | No | Stricter: the same 40 seeds and limits, and three more seeds |
| `status_names_unverified_weights_that_differ_from_those_of_the_hub` | Yes, it let damaged weights serve | Stricter: intact weights must serve without a command |
| `migration_on_a_full_disk_names_the_cause_and_loses_nothing` | No | As strict in its set-up, which is now shared with a new test |
| `start_sharing`, sharing.test.js, tls.rs, service.rs | No | As strict. They pass `--plain-http`, or add names and a variable |

**Scripts with a bare `share`.** From the code, `share` is refused only without a certificate, on an address that is not loopback, without `--plain-http` and without an existing plain link. Five scripts do that in their set-ups: `suspects/j77_link_clients_share_cache_scope.py`, `upgrade/stopped_link_returns.py`, and in `leads/` `linked_key_file_overwritten.py`, `leave_confirmed_before_commit.py` and `kb4_full_btrfs.py`. That refusal is intended, and suffices for their `error`. They were not run, so nothing shows that their bugs are absent; that needs copies with the option.

## The data path, PDFs and limits

A model read the changed lines of these tests and of docs/guarantees.md. It ran none of them.

| Test or text | Was the old one wrong? | Verdict |
| --- | --- | --- |
| `cached_tokens_reveal_a_prompt_only_to_its_sender_on_any_node`: two unsalted cases | Yes: they needed the reuse of a partial prompt in a shared scope | As strict. `clients_of_one_link_behind_one_address_cannot_confirm_a_part_of_a_prompt` has both cases, and asserts 0 for each guess and reuse of a whole prompt |
| Its search repeats after exit status 2 | Yes: a renamed file failed it | As strict. It still needs one complete search without a match |
| `clients_of_one_link_behind_one_address_reuse_only_whole_prompts_without_a_cache_salt` | Its name described the leak | Slightly weaker: it no longer asserts that two user agents share a scope. It adds the checkpoint, and the cluster test above covers reuse |
| `last_stage_knows_the_streams_during_an_outage_of_the_first` | Yes: a request without a token held its plan | As strict for a stream with a token. The new `waiting_flex_request_delays_no_planned_change` covers one without |
| `follow_ups_and_edits_continue_from_the_nearest_snapshot_in_memory_and_on_disk` | No | Stricter: 2,880 tokens after every outage |
| `interrupted_answer_computes_at_most_one_interval_again_and_keeps_few_snapshots` | No | Stricter on recomputation (one page). **Weaker on disk:** 4 and 6 snapshots instead of 3 and 5, the cost of the snapshot at 1,024 tokens. It also allows the extra one before that position |
| `follow_up_and_edit_of_a_fast_answer_continue_from_stored_snapshots` (new) | - | Its set-up was raised from 8 to 64 snapshots after it was written, because the mock writes late. The fix is thus not tested with few snapshots |
| `inject_random_faults` | No | As strict: the same seeds and checks, with one user in a shared scope |
| `backup_copies_evicted_and_skipped_pages_once_its_disk_has_room`; two tests in checkpoints.rs | No | Stricter |
| `pages_on_a_hung_disk_are_recomputed`; reuse.rs; attachments.test.js | No | Unchanged: a helper moved, or a parameter was added |
| guarantees.md: "A model with a state also repeats up to 63 tokens" | The code did not keep the promise | **A weaker promise.** It links an open bug, whose expected failure asserts the earlier one |
| `wildcards_after_an_unknown_command_are_emphasis` | Yes: it asserted the bug | Stricter: an expected failure asserts the promise |
| `partitioned_node_accepts_a_revoked_key_only_until_it_reconnects`; `replay_is_accepted_at_most_once_after_the_recipient_restarts` | Each half asserted a bug | As strict: that half is an expected failure, and the other still passes |
| `plan_that_a_recovery_behind_a_partition_discards_is_named_on_every_node` | No | As strict: it excludes the plan's epoch. It still asserts the loss that the new expected failure denies, so a fix must change it |
| `test_columns_of_prose_stay_apart`; `test_text_is_read_as_it_is_drawn` | No | Stricter: more cases |

## Model names and attachments

A model read the removed and changed lines of these tests and of docs/guarantees.md, and two scripts with their logs. It ran nothing.

| Test, text or script | Was the old one wrong? | Verdict |
| --- | --- | --- |
| test_documents.py: the case "MiB of memory" | Yes: it expected 400 for a node's lack of memory | As strict. `test_lack_of_memory_is_a_retryable_error_and_only_the_fixed_limit_gives_a_notice` asserts 503 there, and 400 at the fixed limit |
| `answer_continues_in_a_background_job` ends its shell with CR | No | The same assertions, but **its input was changed to suit the fix**: a line feed no longer ends a line in the terminal mode that the job leaves. A keyboard sends CR. No test covers the line feed there |
| test_embeddings.py: the wait for over 30 requests | No | Stricter: they must be listed as running |
| `test_slow_addition_does_not_replace_a_later_command` (new in this release) | No | As strict. Its `model set` case became `test_slow_addition_is_refused_once_the_default_model_has_its_name`, which asserts the same error, and that no model was added |
| `test_model_set_is_refused_while_a_replaced_chain_may_serve` (new in this release) | It accepted a command that failed and took effect | Stricter: nothing may change. But `test_model_set_after_a_loss_takes_effect_and_names_the_machine` **asserts that outcome for another case as an ordinary test** |
| `test_queued_request_for_a_removed_model_fails`; the idle-sleep test | No | Stricter: one more case each |
| The ring tests and the API's scripted backend | No | Unchanged but for types |
| guarantees.md: "A change of model or context" | It covered only a shorter context | A stronger promise |
| The script of G19 | Its set-up needs `model add` to succeed while the stage is cut off | Confirmed: the log's only error is "nothing was changed, because stage cannot be reached". The name is then never confirmed, so no wrong answer can follow. The script does not reach its check, so it is no evidence of the fix |
| G62's `replaced_encoder_holds_request.py` | Its set-up needs the request to outlast the command | Partly confirmed: the log's only error is "the request ended before the command", so the request did not wait 45 s. The log lacks the response, so `model_changed` is the author's observation, and a request that simply finished would give the same error |
| The errors of F16, of one run of G58, and of the script that pastes into a terminal | | Not checked |

## The fixes after 9a8a042d

A model that wrote none of these changes read the removed and changed test lines up to 40fdddc5, and ran nothing. Of a long hunk, it read only the first added lines. The authors were told of each "weaker".

| Test | Was the old one wrong? | Verdict |
| --- | --- | --- |
| `stored-pages` with a state | It accepted either of two counts | Stricter in its count. **Weaker in its input:** answers have 65 tokens instead of 8, so a follow-up from the prompt's snapshot is no longer run. Its author then made the first answer short again |
| `standby_is_not_ready_while_it_cannot_store_pages` | No | **Weaker** since 58d4c338: readiness also returns on an idle cluster, so its last wait no longer shows a copy. crates/page-store/tests/store.rs still does. Its author then added a wait for a copied page |
| `restart-with-many-sessions` (new) | - | **Its set-up went from two nodes to four after it had failed,** by the wait of a restarted only voter. Nothing keeps the first form. docs/guarantees.md now names that wait |
| `wait_until_covered` of the takeover cases | It would have waited for page copies, which it never had | As strict on pages. Status now names the standby that the leader takes, so the faults come later; with the earlier status, `repeated-lids` had failed |
| `client-stalls`; `client_that_reads_too_little_to_open_its_window_...` | Yes, they required the stream to fail | Stricter: the same rate and limit for the slot, and the whole answer |
| `loss-during-drain`; the two tests of snapshots; drafts' cached count; the checker's cache sizes; the benchmark's rates; `cache clear` | No | Restored or stricter |
| `check_sampled_texts` | Not shown | **Weaker:** a tool that is not strict may fail with "repeats an argument", without a cap, and that counts as a call. 892efda7 caps it at 2 of 30 and no longer counts it; the exemption remains |
| `every_allowed_unquoted_string_has_a_valid_length` | It discarded all errors | Stricter on which errors may occur. **Weaker in number:** it required 50 returned calls, and then none. 892efda7 restored the 50 |
| `whole_response_with_a_cut_second_call_is_continued` (new in 1bd8b4de) | Not shown | **Its input was changed:** 326b7a82 removed the line feeds between the calls. 892efda7 restored them in the answer, and expects the continued prompt without them |
| `keyword_that_cannot_be_enforced_is_refused_only_if_strict` | Yes, it required an answer that can violate its schema to complete | As strict, though it does not check that the refused text is invalid |
| The expected failures for `uniqueItems` and `minLength` | - | Replaced by wider tests. `uniqueItems` gets an error instead of the mask that the old one asserted |
| Calls in reasoning; `every_text_that_the_grammar_admits_parses_to_exactly_its_calls`; histories for Mistral and DeepSeek; Kimi's tools; separators that stop | The first of Mistral's and the separators asserted bugs | Restored or stricter: exact prompts, and an error only where the mask confirms it |
| `test_root_and_displayed_fraction_keep_their_operands` (new) | Not shown | **Its input was changed to suit a fix,** by 0.3 pt. 1b5a2fb8 keeps the former input as an expected failure |
| The table in `PDF_TEXT`; embedding settings; FP8 scales; SmolVLM's projector; Markdown delimiters | They asserted the former behaviour, or were expected failures | As strict or stricter |
| [Comparisons with Transformers](bugs/loosened-transformers-comparisons.md) | By that file's figures, yes: near ties spread | As strict by its account, with planted errors. The script is below |
| `test_stream_continues_on_a_standby` | Its first form could kill the only copy | The existing case is as strict. The added one restarts that machine, and still requires the reference |
| `test_model_set_after_the_loss_of_a_whole_chain_...`; the simulator's streams | Yes, the first asserted a failed command's effect | Stricter |
| tests/clients/run | No | The same files, in three processes |

### Later changes

The same reader read the changed tests up to 8308ad18, the restorations named above and compare_layers.py. It ran nothing.

| Test | Was the old one wrong? | Verdict |
| --- | --- | --- |
| `long_stream_and_service_outlast_a_short_fault_during_any_change` (seed 1422) | Yes, by its author's trace: it sampled one instant, within the drain's own handover | **Slightly weaker.** No failure is allowed in the 30 s, as before. If all chains are then pending, the answer gets one load and a second more. Nothing checks that the change, and not the fault, causes that load. **Since then,** it checks that, and a scenario without a fault [shows the former check wrong](bugs/simulator-seeds-outlast-limits.md) |
| `chain_alternates_between_wired_machines_and_isolated_wireless_clients` (seeds 900085, 1061) | Plausibly: no limit holds for every sequence of losses | **Its set-up was eased after a failure:** every node's view gets 15 s instead of 10. Service still needs 10 s, and the scenario's own assertions are unchanged. **Since restored,** after [a fix](bugs/simulator-seeds-outlast-limits.md) |
| `service_returns_within_ninety_seconds_of_a_fault_during_any_change` (seed 900228) | For that seed, yes: completing would fail the endless answer | Stricter than in 9a8a042d, and two seeds pass by a fix. The exemption remains where no listed chain with all slots is usable, with no expected failure |
| The drafter scenario (H60) | No | Restored: all slots, a running answer and a takeover onto the drafter's machine. **Not in full:** it keeps six machines, and starts a new answer before the second fault. **Since then,** a second scenario keeps one answer throughout, and [found a delay](bugs/path-check-delays-takeover.md) |
| Epochs in running_streams.rs and leader_changes.rs (H70) | No | Restored: an exact epoch, which is 2 after the set-up. The drain on four machines is back for the answer of three hours. The scenario of 25 minutes and interrupted_changes.rs were not restored. **Since then,** a scenario of 25 minutes has the former change of sessions and an exact epoch |
| The draft model's gain; the laptop's speeds (H73) | No | The gain of 2.3 is restored. The speeds are fixed again, but **fitted to today's planner:** 1.9, 2.1 and 2.4 instead of 2.3 and 3.0 |
| `wait_for_an_exited_stage_follows_the_age_of_its_streams`; the plan bound of an unreliable machine | The first never advanced the clock | Stricter |
| `stream_that_starts_during_a_reactivation_blocks_requests_for_thirty_minutes_at_most` | Yes, it asserted zero slots | As strict, with an expected failure for the promise |
| Two scenarios of failed paths; the text of a shortfall; the key of a checked removal; absent_chains.rs | No | Unchanged for the default seeds, or adapted to a message or a signature |
| `invalid_number_is_masked_or_fails_the_reply` | `09` now gives 9 | As strict: `013` is invalid, and a new test asserts the exact result for `09` |
| `follow_ups_continue_from_the_last_page_boundary_while_all_states_are_in_use` | No | Stricter: one more case, and an expected failure |
| compare_layers.py | - | Stricter than a median for unquantized weights: every row without a tie has the limit. **Two gaps:** nothing caps the share of rows that count as ties, and layers with 8-bit inputs compare medians, so an error in under half of the rows passes |

### Operation and security

Another model, which wrote none of these changes, read the changed tests of b6bae0b5 and 2daef3dc, and two earlier changes that nobody had read. It ran nothing for this.

| Test | Was the old one wrong? | Verdict |
| --- | --- | --- |
| Replays of datagrams, with their property test and fuzz target | One accepted a replay after a restart | Stricter: the expected failure passes, and covers the deleted test. The others keep their assertions |
| `address_is_silent_...`; the proxy's expected failure; gossip's overhead | No | As strict or stricter |
| `migration_on_a_full_disk_names_the_cause_and_loses_nothing` | Yes, it asserted the failure | Stricter on data. No test checks the error's text any more |
| `node_that_could_not_start_again_is_not_restarted` | Not shown | Stricter for a voter. **Narrower:** it no longer covers another node, or an abort during an upgrade |
| `model_option_is_no_command_...` | Not shown | **Its input was changed to suit the fix:** the stand-in has a second thread. The former one stays as a negative case |
| The store's exchange tests; the memory limit of `testbed scale` | No | As strict or stricter. The latter was read only in part |
| The campaigns' checker, from aaf55d4e to 9a8a042d | It assumed one model | Stricter: each chain's own model, and every plan. **A gap:** the reference is that of the request's plan, so an answer by another model than the named one would pass. A campaign checks that for only one answer after each fault |
| 68744dd7 | No | Stricter: it only adds inputs. Its cap on calls returned as text is loose (half), two schemas are exempt without `strict`, and the truncated call lacks only its last line feed |

`refused_session_count_commits_no_plan` was changed after it failed in CI: it now waits for the spare's standby before it counts plans. A model that did not write that change read it, and found it as strict.
It no longer covers a refusal while a machine is still joining, which it had met only by chance.

## The stage simulation's background passes

A model that did not write 6225e1e3 read it, with the pool's code that it calls.

| Test | Was the old one wrong? | Verdict |
| --- | --- | --- |
| The stage simulation's seeds | Yes: a step ran for real time, so no seed replayed | As strict. Seeds and assertions are unchanged, and a node runs the same call as before. The simulation has one thread, and each call with no duration runs one task, so no clock remains on that path. **The count of 12 was chosen after the failure,** and the test of shared passes still relies on one of six seeds merging a pass, though now on every run alike. The replay test compares the runs' counters, not their events |

**The laptop's speeds (H73)** cannot have their original values again. The test first failed when c0c44811 charged a departure with a takeover instead of a failed answer, which was intended.
With the former charge restored for one run, the break-even speeds are 2.05 with shards and 2.25 without, against 2.0 and 2.19 today. The original assertion needs over 2.3 without shards,
so that charge explains at most half of the shift. The rest was not traced; the wireless download rate has also changed since. Today's assertions imply the other three of the original four.

## The fixes after 910bf054

A model that wrote none of these changes read every test, checker and tool that lost a line up to 92e696c9, and the changes of the manual. It ran nothing. No CI file changed.

| Test | Was the old one wrong? | Verdict |
| --- | --- | --- |
| The two tests of access/capacity.rs | For a preempted stream, yes: it has no event until the other ends | Requests and assertions are unchanged, and the `flex` stream must now complete. **The timeout was eased after a failure:** any stream's token restarts the 120 s, and nothing else limits one stream's silence. A stream that hangs still fails, once the others end. The second test's cause is inferred, and neither was run again beside the load |
| `follow_ups_continue_from_the_last_page_boundary_if_the_stages_write_late` (expected failure) | Its mock lacks the buffers that are the fix | **Deleted, and its replacement is narrower:** real stages, but one follow-up after sequential requests, instead of 8 seeds of 150 requests with all states in use |
| `chain_without_the_memory_of_its_tokenizer_may_not_serve` (expected failure) | Yes, it also refused chains within the overhead | **Deleted, and its replacement is weaker:** it checks the arithmetic. No test fails if a stage omits the check |
| `tokenizer_of_a_node_without_layers_stays_within_the_overhead` | No | The same model and limit, and more steps. **It passes by a refusal:** the former test required the tokenizer on that budget |
| `answer_of_three_hours_outlasts_a_change_...`, `reactivated_chain_serves_again_right_after_a_restart_of_all_voters` and the two tests of an answer that starts during a reactivation | Yes, they asserted a final drain for a context, or a drain that keeps the owner's memory | As strict for their new inputs. **Narrower:** a change of context on full machines no longer meets an answer of three hours, or a restart of all voters |
| The simulator's streams and worker | They lacked the new moves | They follow the router. **Slightly easier:** machine 0 reports a refused connection at once for a dead first stage, also across a partition |
| `stream_of_a_replaced_model_outlasts_a_pause` | No | It passes with its input, and the remainder is an expected failure. `run_commands` still exempts every pause after a replacement, without checking that memory is the cause |
| Seeds 1422 and 900085; `restart-with-many-sessions`; the drain of three hours | No | Stricter or restored. Seed 1422 keeps a narrower exemption |
| `leader_whose_firewall_starts_later_commits_large_commands` (new) | No, it found a bug | **Its set-up was eased after it had failed.** That bug is an expected failure, whose cause was not confirmed |
| The five pytest cases of commands beside an unreachable machine; `refused_connection_does_not_confirm_an_added_name` | Yes, they asserted [a regression](bugs/added-model-name-from-stale-view.md) | As strict, except in time: the cases of a removal and of an embedding model check that the command waits only at its notice, after 5 s. The refusal came after 15 s |
| `paused_node_leaves_while_the_only_voter_is_off` | Yes, a name could expel a namesake | It no longer checks the argument. A new test runs the printed command |
| The expected failures for Ghostscript's digits, a displayed fraction and a check box of pixels | The first contradicted another test | **Rewritten, not made to pass:** they required the value, and now require a note or a marker. The text is compared exactly. A box's state is still not read |
| The expected failure for a line chart; the other PDF expectations that gained markers | They asserted a silent omission | As strict. A plain total above a rule now gets the note of a fraction |
| `model_that_thinks_with_the_instruct_template_...` (expected failure) | Yes, `true` is wrong for the published model | **Rewritten** to expect null. The published model's correct `false` became null too |
| `cut_commentary_is_continued_in_its_channel` (expected failure) | Yes, a bare text has no channel | Rewritten as a round trip, with exact prompts. It depends on a marker in the client's text |
| `invalid_number_is_masked_or_fails_the_reply`; the order of required properties; `None`; continued reasoning; a whole call beside a marker | Yes, they asserted bugs | As strict, with more cases |
| `keyword_that_cannot_be_enforced_is_refused_only_if_strict`, `check_sampled_texts`, `every_text_that_the_grammar_admits_parses_to_exactly_its_calls` | They were too weak | Stricter. The exemptions of the last two remain |
| `violation_of_a_keyword_that_no_mask_enforces_fails_the_reply` | One case's valid text was invalid | Stricter |
| Expected failures that pass: anchors, `oneOf`, a document's source, three freezes, a voter beside another release, a frozen disk, an imported link, options on any member, a slow link | No | The same inputs or wider ones, and as strict or stricter |
| Expected failures that remain: a removed machine's keys, a local client | No | As strict. The first accepts a suspended key |
| Both campaigns' checkers; compare_prediction_layers.py | They were too weak | Stricter. The script prints how many rows follow a tie, and does not cap that number |
| The others | No | Adapted to a field, a name or a signature |

**Promises that became weaker.** A node can answer 503 for a tokenizer above 262,144 tokens. `/v1/models` can report null for thinking. Requests during a change of context get the shorter one.
A restarted only voter can serve an older state for 3 s. An `enum` keeps the schema's order beyond 2,048 names. gpt-oss's cut commentary has a visible marker.

**Remainders without a row in the README or an expected failure,** by the bug files and their authors' accounts, at that commit:

- [PDFs](bugs/pdf-fixes-move-text.md): matrices, binomials and displayed limits are read line by line without a marker, and two close tables without borders keep shifted headings. A small scan's transcript is still lost, with a marker.
- [Validation](bugs/lenient-schema-keyword-ignored.md): a value beyond the validator's depth or steps passes, although the manual says that every answer is validated.
- [Follow-ups](bugs/state-models-recompute-answers.md) compute over 71 tokens again if a write takes over 1 s.
- [A background copy](bugs/background-copy-fills-slow-link.md) is not slowed on a link above 100 Mbit/s.
- [The late warning](bugs/failures-on-overloaded-cores.md) is still open in its file.
- [A single machine with a former default](bugs/former-defaults.md) in some keys answers 503 until `model set`.
- A hung drafter is not detected, and the notice of a waiting command stays in status after Ctrl-C.

The README's row for 1,000 nodes has no expected failure. Every expected failure has a row.

### The answers to those verdicts

Another model, which wrote none of these changes, read every test and check that lost or changed a line from 3f122c1b to b0b5e87f. It ran nothing.

| Test | Was the old one wrong? | Verdict |
| --- | --- | --- |
| `cached_file_without_a_checksum_is_compared_once_with_a_mirror_that_has_none` | In part: the same rule let a damaged mirror replace an intact copy | **Replaced, and weaker in one case.** A new damaged copy must be refused, which is as strict. A damaged copy that was first used offline had to be found and replaced. It now keeps serving, and no expected failure shows that |
| `violation_of_a_keyword_that_no_mask_enforces_fails_the_reply` | For a forced call, by a changed promise | **It lost its `oneOf` case.** Other tests require the failure for an answer and a strict call. A forced call of a tool that is not strict must now pass |
| The two tests of piped input to `chat` | They tested an undone change | Deleted with it. A new test requires the former behaviour |
| `run_commands` | It was too weak | **No stricter.** Its exemption now needs less memory than 24 layers after the pause, but its four fleets then have 12 or 16 |
| The simulator's refused connections; `paused_node_leaves_while_the_only_voter_is_off`; the waiting commands of pytest; compare_prediction_layers.py | They were too weak | Stricter. No refusal crosses a partition, the id is checked, a command still waits after 15 s, and ties have a cap of 1% |
| `follow_ups_..._if_the_stages_write_late`; the answer of three hours; the restart of all voters | No | Restored. The first passes since its mock models the buffers, and is an expected failure without them. A change of context must now move the later answer |
| The expected failure of a firewall that hides the only copy | No | Stricter: status must name the firewall and the shard |

The removed requirements for the tokenizer's memory, a displayed fraction and a check box of pixels are expected failures again. These verdicts still stand:

- capacity.rs now limits each stream's silence to 120 s, but a comment counts, and the time after its last token or comment does not.
- No test fails if a stage omits the check of the tokenizer's memory.
- The set-up of `leader_whose_firewall_starts_later_commits_large_commands` stays eased, and seed 1422 keeps its exemption.
- The rewritten tests of Ghostscript's digits, of thinking and of cut commentary, and the weaker promises, are unchanged. The README lists the first two, without expected failures.

The listed remainders now have rows and expected failures, except the late warning, which has only a row. The notice in status no longer mentions Ctrl-C. A hung drafter is reported, which no test checks.
The row for 1,000 nodes still has no expected failure, nor has the damaged mirror in the row for files without checksums.

**Weakened after a failure:** the limit on an epoch's slots in `faults --model-changes`. [Its file](bugs/checker-ignores-slot-demand.md) has the second reader's verdict.

**Expected failures of formats that a fix made pass.** Those of a pasted hyperlink, of two Escape keys and of an image in a pattern are ordinary tests, with more cases. Three others were replaced by a passing test with their input or its like, and by an expected failure for what remains:

| Test | The expected failure now has |
| --- | --- |
| `violation_beyond_the_step_limit_fails_the_reply` | 10,000 constants and 10,000 values, instead of 500 and 1,000 |
| `test_stacked_formula_without_a_bar_is_one_line_or_is_marked` | The same inputs. It requires one line, and no longer accepts a note |
| `test_centered_headings_of_two_close_tables_keep_their_columns` | Two tables with different headings. Both cases also check the values |

## The firewall test and the exemption of `run_commands`

These entries are their author's, a model's. No input, limit or assertion was removed.

| Test | Change |
| --- | --- |
| `layers_move_from_second_copies_once_the_firewall_of_the_leader_starts` (new) | It has the original set-up of `leader_whose_firewall_starts_later_commits_large_commands`, in which only the creator has the model, and waits for the second copies. The round with two firewalls keeps a source on each machine, since those can hide both copies of a shard, which is a known bug |
| `run_commands` | Its exemption now applies only to a pause after a change of context that already served, with the answer still running. It had also covered another model, and a change that took effect after the pause. The exempt case is the known bug of a replaced chain without spare memory |
| `stream_outlasts_any_pause_beside_a_model_command_with_memory_for_both_chains` (new) | The same scenario on two fleets to which the exemption cannot apply. A third, of six machines for six layers each, failed 8 of 600 seeds, and became an expected failure of [that bug](bugs/replaced-model-has-no-standby.md) |
| `every_path_of_a_stage_that_cannot_fetch_is_published` | Unchanged, but its set-up is shared with two expected failures |

**Fonts of the PDF tests.** `test_formulas_cells_and_icons_are_read_or_marked_as_chromium_shows_them` passed only on a machine with Latin Modern Math, with which Chromium leaves a gap after a root. `print_pdf` now allows only the Liberation and DejaVu families, which CI installs. That case expects `√(2)3` instead of `√(2) 3`, which has the same value. The whole file passes with and without Latin Modern on the machine.

**Undone fixes of formats.** `test_white_text_that_inverts_its_backdrop_is_read` became an expected failure when its fix was undone. `model_cannot_repeat_the_digits_of_a_time_without_end` has the bound of 24 digits that replaced 9.

## The second reading from abf0dd45 to 41a18c75

A model that wrote none of these changes read every test, check and CI script that lost or changed a line, the new tests, and the changes to the manual. It ran nothing.

| Test | Was the old one wrong? | Verdict |
| --- | --- | --- |
| The limit on an epoch's slots | Yes, by the code; the failed run was not reproduced | Stricter than a8d6ffb2, since no plan may exceed the sessions. **Weaker than 910bf054 in one case:** a listed chain that was only seen draining is not counted, in any campaign and whatever its slots. The comparisons of an epoch's entries and listings remain |
| `test_formulas_cells_and_icons_...`; `print_pdf` | Yes, it depended on the machine's fonts | As exact. No test now prints with a font for formulas |
| `test_white_text_that_inverts_its_backdrop_is_read`; the digits of a time | They tested fixes that were undone or widened | Both are new since abf0dd45, so nothing of that commit is lost |
| The expected failures of the step limit, of stacked formulas and of close tables | Fixes made them pass | As strict or stricter. Each former input is still checked |
| The pasted hyperlink, two Escape keys, the image in a pattern, `client_of_an_ssh_tunnel_needs_a_key`, `run_commands` | They were expected failures, or too weak | Stricter. `run_commands` keeps a narrower exemption |
| The test of a late firewall; shared set-ups of drafts, failed paths, file lists and thinking; the collector's reports | No | The same assertions. The original set-up of the first returns for one firewall, after a wait for second copies |
| .ci | No | Fonts, backtraces and the order of logs. Each failure still fails the run |

Each new expected failure asserts the promise, and each new test asserts something. `command_does_not_print_the_notice_of_another_that_waits` also passes if its second command has not started within 8 s.

**Tests that may fail on a loaded machine,** by reading only:

- `removal_that_is_refused_after_a_concurrent_one_keeps_no_keys` removes two of three nodes at once, and retries nothing. An election gives "no machine was removed", and it accepts only "was not removed".
- `model_that_only_a_machine_behind_a_firewall_has_replaces_none` needs "serving on" from a command that waits 5 s for a placement.
- `draft_model_on_a_hung_compute_thread_moves` needs ptrace, and can stop the thread after it has woken and taken a lock.

**Weaker promises.** A paused sole voter cannot leave alone after any revocation or removal. A reference to missing reasoning gets 400. Times and durations have bounded digits. `Metaspace` has a stated limit, which the code already had.
The changelog limits "a refused `up` changes no setting" to a refusal before the node runs. docs/cli.md keeps the whole promise, and the README lists the violation, as it does for the streams of added models and the warning of `leave`.

**A lead.** `wait_until_copied` ignores `has_skipped_files` once that successor has disconnected, so `leave` would then not warn. The README's rows for 1,000 nodes and for clusters that failed to form have no expected failure.

**After that reading.** The violation of an epoch's slots was [reproduced twice](bugs/checker-ignores-slot-demand.md), with exactly the chain that the check now omits.
The test of the firewall's `model add`, and one of a change of options, now wait for their states. The drafter's test checks its thread again after the stop, and is skipped without root. Those three changes had no second reader.
Their author kept the test of concurrent removals, since its other message needs 20 s without a leader.

## The second reading from caa3220e to 7f06e9fb

This reading was model-run, by a reader who wrote none of the changes. It covered every test, checker and scenario that lost or changed a line, and the changes to the promises in the manual. The reader ran only the tests that it restored.

**Weaker, and restored.**

| Check | What was lost | Restoration |
| --- | --- | --- |
| The testbed's hang check, "no token for 120 s" | Its code had not changed, but each new heartbeat restarted its timeout, so **it could not fail.** Fault runs from 22d65c07 until 52ca2f74 did not check that promise | Heartbeats no longer count. `stream_with_only_heartbeats_times_out` fails without that |
| One fingerprint, in `load/record.rs` and `openai_sdk_chats.py` | Any chunk before the first text could lack it, and the script also ignored a wrong one there | It may be null only after a wait that can cause a heartbeat. The script was not run |
| `pages_count_as_copied_if_the_successor_disconnects_directly_after_its_copy` | It passed an empty set of successors, so it could not fail | `..._after_its_acknowledgement` names the successor. **Still narrower:** one that disconnects before its acknowledgement and does not return now causes the warning |
| The control simulator's checker | It compared only an added model's last two plans, and had lost cases of unloaded and superseded chains | By its author, in d5abd34b. A draining chain in an outage is exempt from the check of loads |

**Still weaker.**

| Test or promise | Verdict |
| --- | --- |
| A whole response that fails late | It has an HTTP status for 50 s instead of 240 s, unless it already waits for an absent machine. Later it gets 200, the error object and a broken connection, so its end is explicit. A proxy's HTTP/1.0 client sees a regular end after that object. `tests/promises` is unchanged, and reports the broken connection as a violation |
| A stream's first chunk; a chain's queue; cache scopes | The fingerprint is null after a wait of 100 s. An overloaded chain can refuse before its queue is full. A shared prompt's cached tokens reveal its use, with the caller's leading whitespace. The manual states all three |
| `most_tokens_are_drafted_...` | **Its limit was lowered after a failure,** from 30 drafts to 1. [Its author's runs](bugs/draft-count-depends-on-load.md) show that it also failed under load at caa3220e. A new test requires over 50 for the same architectures in virtual time, so only the real threads and links lose that check |
| `test_documents.py` | `extract_lines` now ignores spacing, and `extract_rows` assigns each cell to its nearest heading. Wrapped cells are expected on separate lines, values below a merged heading in one cell, and two short columns side by side. The case without headings has a third row. Five expected failures and one case now pass; that of different layouts passes if any space differs |
| `cut_commentary_has_only_the_text_of_the_model` | **The expected failure became a passing test by allowing invisible characters.** The content still differs from the model's text, and the README no longer lists that. It also checks the continuation now |
| The widening test of bench-model | Its input was enlarged after the new numerics. Equal bits hold only from 512 to 6,144 columns, which `widening.rs` states |
| `test_spare_machine_computes_the_prompt_after_a_takeover` (new) | A wait for second copies was added before its kill |

**As strict.**

| Tests | Verdict |
| --- | --- |
| Engine, pipeline, planner and page-store tests of pages by KV head; the checks of plans in the testbed and in `tests/promises` | New signatures and section numbers. Shares must partition each layer. The testbed checks a group's cache as a sum. No tolerance or existing hash of the kernels or of the model tools changed |
| `drain_and_leave_warn_...`; the successor that has not connected | Stricter: no retry, two more cases, and the stored pages are checked |
| The two outage scenarios of added models | Their spare now joins late, so that the stream has no standby. A new scenario has the former fleet, and requires that the stream continues |
| The other control scenarios, and `select_draft` | Renamed, with the same limits and seeds. They run the shipped worker, which needs the draft model's files. No golden trace has more failed streams |
| `revocable_memory_is_revoked_...`; the call of `plan_takeover` | Their mechanisms were deleted. `drafter_yields_to_any_chain_only_if_that_makes_room` has the same boundary |
| The hub's partial snapshots | Stricter: they are refused instead of selected late. A cache without a file list remains a known bug, now without an expected failure |
| `escape_gets_the_logit_...`, `syntax.rs` and the expected failures of raw whitespace | Raw whitespace is now allowed and then escaped. The parsed values are still compared exactly |
| The expected failures of validation | Their former inputs pass as ordinary tests. The new ones have 130 levels, and a union of 500 schemas |
| `n`, the dashboard, the scheduler's tests, the request reports and the data directory of version 5 | Adapted to a new limit, column, constant or order. `n` is refused for 0 and 17 |

## Experts on disk

`evening-failure`, `restart-beside-smaller-standby`, `wireless-stages-leave-at-peak` and `faults-during-restoration` need a loss that costs slots, which experts on disk would save.
Their nodes now declare no usable disk rate. Their limits and workloads are unchanged, and `evening-takeover` covers the default. No second reader has checked this.
The other three passed. `restart-beside-smaller-standby` failed both of its runs, on cores with a load of 60 and 200: once with gaps of 9 s, and once since its streams outlasted the 90 s for the recovery. It has had no run on idle cores.

## Groups, experts on disk and jobs

This review was model-run, by a reader who wrote none of the changes. It covers cca7836f to 6e514ad1, and ran nothing. No golden trace changed.

| Test or checker | Change | Verdict |
| --- | --- | --- |
| The fault checker's `check_chains` | `on_disk_bytes` counts as weights | Justified by experts on disk, but **weaker:** it has no upper bound, so a stage may report pinned weights as on disk. The sampled memory is still checked |
| Its `check_budgets` | A shared layer counts with the newest chain's size | Justified: two chains share one cache, which is resized |
| The simulator's `check_budget` | Divides by share, and subtracts bytes on disk | As strict: it caps them at the experts' bytes, and a planted defect tests that |
| Its `check_layers` and `count_serving_slots` | Shares must partition each layer, and member links must work | Stricter |
| All existing scenarios of the control simulator | Seeds below 1,000,000,000 use `GroupPolicy::Never` | **Weaker:** only two tests use the default policy. Changes of plan and of model run with groups forced or disabled. Three tests failed with the default, and are not named |
| The simulator's datagrams and metadata | None reaches an erased identity, and a fetch stores the metadata | Justified: both match the real node |
| Its `lower_budget` | A member keeps three quarters of its memory | As strict: unchanged without groups |
| The planner's `Simulation::new` | No disk has a measured rate | **Weaker:** only the scenarios of paging.rs can page, whereas real nodes measure their disks |
| `the_real_size_studio_serves_from_its_cables_first_and_adds_laptops_only_on_good_wifi` | `Never` in its three cases, and one more with the default | **Weaker:** good Wi-Fi has no expectation under the default |
| `slow_stage_is_replaced_although_probes_against_it_have_spoiled_the_access_link_of_the_spare` | `Never` | **Weaker:** the default proposes a group with the slow machine, and nothing checks the result |
| `chain_is_replaced_for_a_draft_model_only_if_it_leaves_no_room` | `Never` | Justified for the unchanged chain. **Weaker** for the last assertion, that a drafter is assigned |
| `a_laptop_gets_layers_only_if_they_repay_its_transfers_and_departures` | `Never` | Justified: its thresholds compare two single machines |
| `check_standbys` | `check_chain` replaces the comparison of layers | Stricter: it also checks shares and memory, independently of the search |
| `the_search_is_within_two_percent_of_exhaustive_search` | Its seeds moved into a function | As strict for single machines. Groups have a separate, looser test |
| The tests of operations/exits.rs | `prevent_paging` in their shared set-up | Justified for needed stages, but **weaker:** it applies to the whole file, and no test interrupts a stage whose peer can take over from disk |
| `evening-failure`, `restart-beside-smaller-standby`, `wireless-stages-leave-at-peak`, `faults-during-restoration` | `prevent_paging` | Justified: they need a loss of slots. **Their default is unverified:** `evening-takeover` fails on an open bug. The second case has not passed since the change |
| `short-power-loss` | Forced placement | **Weaker:** the default now has a standby with experts on disk, and no case times a short power loss beside it |
| `testbed faults` | A further topology, faults of expert reads, and cuts between members | Stricter. The first ten clusters keep their topologies. The 100 Mbit/s limit applies only to the new `--groups` |
| The testbed's `has_state`, load and `measure` | A further preset, and records of untimed requests | As strict: each finished request is still checked |
| `restarted_node_is_healthy_only_once_its_layers_are_in_memory` | A dense model | Justified: only pinned weights precede health. A new test covers the sparse model and the later fill |
| `no_node_reports_serving_while_a_stage_reloads_without_a_leader` | Likewise | Justified: the same assertion, for a model that is all pinned |
| Three tests on Btrfs | Also skipped without `mkfs.btrfs` | As strict in CI, which installs it |
| `tasks_cover_each_part_of_each_product_once` | The assertion of one panel for each part was deleted | Justified: it protected the choice of a lock, which now depends on the group of rows |
| `a_stage_stays_within_its_profile_and_runs_without_allocating` | Adds experts on disk | Stricter |
| `bits_do_not_depend_on_instruction_set_batch_split_or_stale_bytes` | Merges several rows for two of three stale bytes | As strict: a third of the cases keep one row |
| `shared_passes_change_no_output_with_experts_state_or_a_prediction_layer` | Four more seeds with a slow stage. `joined_chunk_count` was deleted | The deletion is justified, since drafts no longer join chunks. **Weaker:** one `any` spans both kinds of seeds, so merged chunks can satisfy it in place of drafts. Nothing asserts that a chunk joined a decode batch, which needs eight decode jobs beside the prompt; there are eight clients |
| `blocked_drafts_join_a_chunk_and_hold_their_slot_until_its_layer_ends` | Deleted | Justified: the mechanism was removed |
| `probable_draft_overtakes_a_background_chunk_but_no_decode_row` | 0.55 instead of 0.95 | Stricter: it is just above the new threshold of 0.5. Another test keeps 0.3 behind the chunk |
| The mock chain's row bound | Adds `reserved_draft_rows` | As strict, since the value is 0 in every test. **That hides the default:** no test bounds the rows with a reserve |
| `group_divides_the_reads_of_a_lone_token_and_adds_two_exchanges_for_each_layer` | Expects an overhead for each exchange | Justified: the simulation has it too, and the tolerance is unchanged |
| `the_scarcer_resource_limits_the_requests` | 2,560 requests instead of 1,024 | Justified by the new limit, with one more case |
| `test_simultaneous_chunks_beyond_the_limit_of_open_requests_are_all_embedded` | The node has about 1,750 connections instead of 1,280 | **Weaker:** its 1,500 connections still exceed the limit of requests, but no longer that of connections |
| `test_bad_request_is_refused`, `test_ollama_client_gets_the_same_vectors_and_truncates_only_on_request` | A long text is refused only with `truncate: false`, and OpenAI's token ids are accepted | Justified: both are documented, and new tests cover the defaults |
| `compact_file_has_the_same_shards_and_no_two_are_equal` | Only the distinct shards remain | Justified: the compact format was removed |
| The other tests of bench-model | New signatures and messages | As strict |
| `waitUntilServing` in the page tests | Two nodes need one voter | As strict: only a new test has two nodes |
| The coordinator's timers | 18d56165 deleted the wait after an activation, and 9a2fd81d restored it | Stricter: the seed that lost a stream is now a test. No `Timer` was deleted |
| `displayed_source_parses_to_itself`, `conversation_stays_on_its_chain_unless_another_finishes_much_sooner`, `batches_grow_with_shared_weights_with_sessions_and_with_fewer_stages`, `near_copy_is_awaited_and_a_busy_source_sends_only_first_copies` | More cases | Stricter |
| The remaining changed tests | New fields, parameters or names | As strict |

Each of the 159 new Rust and Python tests has an assertion, or calls a function that has one. `invariants_hold_and_service_returns_where_groups_are_faster` does not assert that any seed formed a group, so it may test only single machines.

**Restored after this review,** with no second reading:

| Test | Added check | Remaining gap |
| --- | --- | --- |
| The control simulator | 20 seeds of `run_short_fault`, 8 of `run_commands_and_fault` and 2 of `run_changes` with the default policy | They do not assert that a group formed. The three failed tests remain unnamed |
| `invariants_hold_and_service_returns_where_groups_are_faster` | It asserts a committed group. None of its 30 seeds had one, so 12 more have a CPU share of 10% | |
| `shared_passes_change_no_output_...` | Slow seeds must merge passes for each architecture, and normal seeds for at least one | Drafts no longer merge. Normal seeds merge only the chunks of competing prompts, and those of `qwen35moe` merge none |
| `chunk_that_joins_a_decode_batch_changes_no_output` | New: a chunk joins with `min_sharing_job_count` = 1, and none with `u32::MAX` | The stage simulation does not reach the default threshold |
| `random_traffic_with_shared_prefixes_drafts_and_cancellations_is_exact` | 30 more seeds with `reserved_draft_rows` = 10 | |
| The planner's three tests with `Never` | Each has a case with `WhereFaster`: good Wi-Fi adds no laptop, the slow stage's replacement is 1.5 times as fast, and a drafter is assigned | |
| The planner's repairs and standbys | Two scenarios of each also run with `set_disk_rate` | The others have no disk rate |

**Still open,** since they need processes: the bound of `on_disk_bytes` in `check_chains`, operations/exits.rs with paging, the default of the four cases with `prevent_paging`,
`short-power-loss` beside a standby with experts on disk, and the test beyond the limit of connections.

**Two new tests were replaced after they had failed:**

| Test | Change | Verdict |
| --- | --- | --- |
| `follow_up_of_a_broken_or_overloaded_chain_reads_its_pages_on_a_replica` | The replica is linked before the follow-up | As strict, by a model-run second reading |
| `check_shard_repairs`, for a chain and for a group | A removed damaged file counts as repaired if another complete file was added | **Weaker, with no second reading:** the added file's bytes and layer are not compared. The cause, that a whole backup replaces the slice, was inferred and not confirmed. The answers must still equal the reference |
