# Bugs by cause

Each file says how one bug showed, its cause, the fix and its test. Its second paragraph has the status. The groups are model-labelled.

## Tests and checkers were wrong or too weak

- [Three tests with a real model were made easier](agent-tests-loosened.md)
- [Scripted cases fail because they predate standby chains](cases-predate-standbys.md)
- [The checker counted the standby of a draining chain as a second plan](checker-ignores-slot-demand.md)
- [The second checker skipped cache scopes for most requests](checker-skips-scopes.md)
- [The checkers took the model from the plan that answered](checker-trusts-answering-plan.md)
- [The testbed missed a plan that served just before a run ended](last-plan-not-recorded.md)
- [Two tests of capacity failed beside compilers](capacity-tests-time-out.md)
- [No test paused a gateway before the model had a second copy](gateway-before-backups-untested.md)
- [The case `corrupt-last-copy` failed in its set-up](last-copy-case-set-up.md)
- [The accuracy bounds of attention were raised up to 40 times](loosened-attention-bounds.md)
- [The limits of the comparison with llama.cpp were raised](loosened-llama-cpp-limits.md)
- [Comparisons with Transformers were made easier, and a test of a standby waited longer](loosened-transformers-comparisons.md)
- [The accuracy bounds of matrix products were raised](loosened-matrix-bounds.md)
- [The bound of a prompt's time share was raised](loosened-prompt-share-test.md)
- [An outage run got longer answers after it had failed](outage-workload-changed.md)
- [The test of a 21 GB model had its allowance doubled](peak-memory-allowance-doubled.md)
- [`testbed scale` aborted after a quick repair](scale-check-precedes-death.md)
- [`testbed scale` ended at a refused status request](scale-run-queries-stopped-node.md)
- [Five seeds of the simulator outlasted their scenarios' limits](simulator-seeds-outlast-limits.md)
- [A seed of the stage simulation did not replay](stage-simulation-reads-real-time.md)
- [The stage-failure cases allow 38 s for the error](stage-failure-error-limit.md)
- [Nine mutants of the prefix cache survived](surviving-cache-mutants.md)
- [A test's count of accepted drafts depended on measured times](draft-count-depends-on-load.md)

## Pages and the terminal kept stale state

- [Attachments hid the question and the Send button, and slowed the answer](attachments-obstruct-chat-page.md)
- [The chat page's notices named the wrong model, limit or cause](chat-notices-name-wrong-cause.md)
- [The chat page sent a question without its refused attachment](question-sent-without-refused-file.md)
- [On the chat page, another model answered than the selector showed](chat-page-asks-other-model.md)
- [The pause dialog omitted an outage](pause-dialog-omits-outage.md)
- [The chat page's editor lost typed and pasted text](chat-editor-loses-text.md)
- [The chat page showed other text than the answer](answer-shown-with-other-text.md)
- [The chat page showed a formula's minus signs as bullets](formula-signs-become-bullets.md)
- [`layerpool chat` cut a line that was pasted during an answer](chat-cuts-pasted-line.md)
- [`layerpool chat MESSAGE` ignores piped input](chat-ignores-piped-input.md)
- [After Ctrl-V, `layerpool chat` lost the later lines of a paste](prefix-key-cuts-paste.md)
- [The chat page lost drafts](chat-drafts-lost.md)
- [`layerpool chat` dropped the indentation of a paste's first line](chat-drops-indentation.md)
- [Five controls of the chat page did the wrong thing](chat-page-controls.md)
- [The chat page retried for ever under "No connection"](chat-page-retries-for-ever.md)
- [The dashboard cancelled the wrong chat](dashboard-cancels-wrong-request.md)
- [In `layerpool chat`, Escape consumes the next key](escape-consumes-next-key.md)
- [One Markdown request allocated gigabytes](markdown-table-memory.md)
- [Repeated input, two keys and small screens on the pages](page-controls-and-phones.md)
- [The pause dialog omitted an outage, waiting answers and a warning](pause-dialog-omissions.md)
- [With redirected output, `layerpool chat` split a paste during an answer](redirected-chat-splits-paste.md)
- [A window resize ended or hung `layerpool chat`](resize-ends-terminal-chat.md)
- [The chat page sent another history than it showed](sent-history-differs-from-shown.md)
- [The dashboard said that sharing was off while a link served](sharing-reported-off.md)
- [A long suspension could cut an answer of `layerpool chat`](suspension-cuts-chat-answer.md)
- [The terminal chat's prompt blocked its connections](terminal-chat-blocks-runtime.md)
- [The terminal chat sent another conversation than it showed](terminal-chat-loses-turns.md)
- [A tab with unsaved text erased another tab's turn](unsaved-tab-erases-stored-turn.md)

## Code guessed what an earlier release had meant

- [An upgrade changed the stages, although the changelog said that it kept the plan](upgrade-moves-layers.md)
- [The migration dropped an uncommitted `up --model` and an uncommitted link](migration-drops-uncommitted-commands.md)
- [A leftover `control.redb` replaced another cluster's state](foreign-control-state.md)
- [The first release's wrong defaults survive where the model file is gone](former-defaults.md)
- [An upgrade without the hub could adopt an older commit's metadata](offline-upgrade-adopts-older-metadata.md)
- [After an upgrade without the hub, a cached model did not open](offline-upgrade-needs-token-map.md)
- [An upgrade without the hub stopped service](offline-upgrade-stops-service.md)
- [A sole voter's backup from before the upgrade repeats epochs](pre-upgrade-backup-repeats-epoch.md)
- [After an upgrade on a full disk, a revocation without a quorum did not outlast a restart](revocation-after-full-disk-upgrade.md)
- [On a Btrfs disk that was full at the upgrade, a revocation without a quorum was not stored](revocation-on-full-btrfs-after-upgrade.md)
- [An upgrade on a full disk lost the space for the settings](upgrade-loses-reserved-space.md)
- [An upgrade that repeats `--memory` undoes an earlier `layerpool memory`](upgrade-undoes-memory-command.md)

## Nodes inferred the selected model from their files

- [`layerpool upgrade` ran the first `up --model` again](upgrade-repeats-command-line.md)
- [Status did not name a requested model's file that had changed](changed-requested-source-not-named.md)
- [An intact copy was matched with an older, damaged manifest](copy-matched-with-older-manifest.md)
- [A joiner's copy replaced the cluster's model](copy-replaces-model.md)
- [A deleted model file counted as a copy](deleted-model-file-counts.md)
- [An earlier `model set` replaced or rolled back a later one](earlier-model-set-wins.md)
- [A source that a restart would forget counted as a copy](forgotten-source-counts-as-copy.md)
- [A node that could not load the former model was left out of the new one](former-model-excludes-source.md)
- [An edit of a former source replaced the selected backup](former-source-replaces-backup.md)
- [A former source undoes a merged, later `model set`](former-source-undoes-merged-command.md)
- [A restart forgot the change that `up --model` was downloading](interrupted-up-change-forgotten.md)
- [A joiner's copy dropped the creator's sessions and context](joiner-overrides-creator.md)
- [A late member of a merged history undid the `model set` of a restored file](late-member-undoes-restored-model.md)
- [A merge of histories discarded a confirmed `model set`](merge-discards-model.md)
- [A merge discarded a reload if the other side had changed the session count](merge-discards-reload.md)
- [A merge returned to a former hash after two reloads, or a reload and a command](merge-discards-repeated-reload.md)
- [A merge replaced a selected backup with the other history's edit](merge-reloads-selected-backup.md)
- [A merge requested content that the model file no longer had](merge-requests-vanished-edit.md)
- [A merge undoes a `model set` that an earlier release committed](merge-undoes-untimed-request.md)
- [A change of metadata moved the weights, or stopped the cluster](metadata-change-moves-weights.md)
- [`model set` is withdrawn while the leader still waits for a dead stage](model-set-withdrawn-during-wait.md)
- [`model set --sessions` applied to a requested model that had lost its source](options-inherit-orphaned-request.md)
- [A requested model without a source made `remove` refuse every machine](orphaned-request-blocks-remove.md)
- [A cluster that was created again ignored `--model`](recreated-cluster-has-no-model.md)
- [An automatic reload outranked a confirmed `model set` in a merge](reload-outranks-model-set.md)
- [`remove` was refused right after `model set`, although the stage had every shard](remove-refused-after-model-set.md)
- [`remove` took the only holder of the model while it hashed its file](remove-takes-hashing-source.md)
- [A restarted source does not reopen the file of a replaced model](replaced-source-not-reopened.md)
- [`remove` and `leave` ignored a model that was still being distributed](requested-model-unprotected.md)
- [Undoing an edit of a model's metadata was ignored](reverted-metadata-ignored.md)
- [A superseded model was downloaded again](superseded-model-downloaded-again.md)
- [An upgrade undid a confirmed `model set`](superseded-source-returns.md)
- [`model set SOURCE` forgot the source when slots were missing](supplied-source-forgotten.md)

## Downloads and cached files were trusted, or not retried

- [An incomplete Hugging Face snapshot was selected during a short outage of the hub](partial-snapshot-selected.md)
- [After a power failure during a download, `up` exited](damaged-partial-download-ends-node.md)
- [A short outage of the hub ended an `up` with `--draft`](draft-hub-outage-ends-node.md)
- [An unsupported `mmproj` file prevented serving the text model](projector-file-refuses-text-model.md)
- [An upgrade without the hub served nothing, although all weights were cached](offline-upgrade-serves-nothing.md)
- [The service dropped `HF_HUB_OFFLINE`](service-drops-offline-variable.md)
- [A cleared cache rolled the cluster back to an older commit](cleared-cache-restores-older-commit.md)
- [A member's damaged download was never replaced](damaged-download-becomes-relay.md)
- [A download that the disk had damaged was never replaced](damaged-download-kept.md)
- [A damaged header of a hub download became the cluster's model](damaged-header-becomes-model.md)
- [`model set` refused a hub model that fitted](download-check-ignores-context.md)
- [A maintenance page or a damaged header stopped a download for good](download-never-recovers.md)
- [A disk that was briefly full ended a download and its node](full-disk-ends-download.md)
- [A hub's reply changed the served weights](hub-reply-changes-weights.md)
- [The documented update of a hub model left the old weights serving](hub-update-ignored.md)
- [An update by deletion downloaded a commit that the pool cannot hold](hub-update-skips-capacity-check.md)
- [An interrupted first download served without the token map](interrupted-download-omits-token-map.md)
- [Damaged weights kept serving after the hub had replaced a member's file](member-keeps-damaged-weights.md)
- [A mirror's temporary 404 was pinned as an empty file](mirror-404-pinned-as-empty-file.md)
- [A mirror's failure for an unused file delayed or refused the model](mirror-fails-for-unused-file.md)
- [A mirror's 403 for an unused file refused the model](mirror-forbids-unused-file.md)
- [A mirror that lists no file sizes was refused](mirror-without-sizes.md)
- [A first start without the hub exited if the cache's disk was briefly full](offline-pin-on-full-disk.md)
- [A first start without the hub pinned no commit](offline-start-pins-nothing.md)
- [A maintenance page in plain text became the start of a download](plain-maintenance-page.md)
- [A replaced model file kept the former file's hashes](stale-file-hashes.md)
- [A GGUF model got another model's `mmproj` file](projector-of-other-model.md)
- [A new file in a model's directory ended the service at the next start](directory-source-resolves-again.md)
- [A damaged model file was recorded as verified, and an incomplete split was served](unverified-file-recorded.md)
- [An intact hub model is not served if its verification cannot be recorded](unwritable-verification-record.md)

## Links and revocations had several authorities

- [`remove` of a machine that had left kept the join code valid](remove-after-leave-keeps-join-code.md)
- [The only voter left with the only copy of a revocation](sole-voter-leaves-with-revocation.md)
- [`leave` succeeded although only one disk had it](leave-confirmed-on-one-disk.md)
- [`remove` of an unknown name without a quorum blamed the quorum](remove-unknown-name-blames-quorum.md)
- [The `remove` that `leave` recommended expelled another machine of the same name](recommended-remove-expels-namesake.md)
- [No command could use a TLS link](commands-trust-no-certificate.md)
- [Replacing the file `api-key` left the former key valid](replaced-key-file-keeps-link.md)
- [A link of the first release was valid again after `share --stop`](imported-link-outlasts-stop.md)
- [`share` failed for its port and left the link committed](failed-share-commits-link.md)
- [A removed machine was a member again after a lost disk and `recover`](removed-machine-returns-after-recovery.md)
- [Restoring the only voter undid a revocation that no member had stored](restore-undoes-unseen-revocation.md)
- [A TLS link served TLS 1.2, and named `localhost`](tls-link-version-and-name.md)
- [`approve` sent a join code that a removal had replaced](approve-sends-replaced-code.md)
- [Two simultaneous removals took a shard's last copies](concurrent-removals.md)
- [A refused `remove --keep-keys` kept the keys through a later removal](refused-removal-moves-keys.md)
- [Commands reported a failure and took effect, and two keys got one name](failed-key-command-takes-effect.md)
- [`leave` reported an outcome that was not the committed one](leave-confirmed-before-commit.md)
- [`leave` failed every stream of the machine's share link](leave-ends-link-streams.md)
- [A link ends if its machine hears of an earlier `share --stop` only afterwards](link-after-missed-stop-ends.md)
- [After 1,000 revocations, a merge drops new keys](merge-beyond-revoked-key-limit.md)
- [A node that had missed a `remove` refused all newer members](outdated-secret-refuses-members.md)
- [A partitioned node accepts a revoked key](partitioned-node-accepts-revoked-key.md)
- [Beyond 1,000 revoked keys, a revocation did not end open requests](pruned-revocation-keeps-requests.md)
- [`share` and `invite` succeeded on a removed machine](removed-machine-prints-link.md)
- [`recover` on a removed machine undid its removal](removed-node-recovers.md)
- [A node that is restored from before its `share` revokes the link](restored-node-revokes-link.md)
- [A stored revocation was deleted without a commit](revocation-dropped-by-outdated-state.md)
- [A revocation was lost with the machine that issued it](revocation-lost-with-its-node.md)
- [`keys revoke` succeeded on a removed machine](revocation-on-removed-machine.md)
- [Only 24 uncommitted revocations reached a restarted member](revocations-beyond-gossip-limit.md)
- [A restored node accepted a revoked key on loopback](revoked-key-unknown-on-loopback.md)
- [`share --stop` missed the link of a machine that was off](share-stop-misses-uncommitted-link.md)

## A history forked, or a voter was lost

- [A failed voter was not replaced while another ran another release](voter-not-replaced-beside-other-release.md)
- [An epoch can name two plans after the clock is set back with the disks](clock-restore-repeats-epoch.md)
- [Voters with slow disks split one election after another](slow-disk-command-seeds.md)
- [A creator without `control.redb` started a second history](creator-restarts-history.md)
- [One dead voter of three and one restart stop all planning](dead-voter-and-restart-stop-planning.md)
- [After a disk fault, a pair's vote stays on the spare](handover-moves-pair-vote.md)
- [A backup of hard links changed with the node's control state](linked-backup-changes.md)
- [A leader that had just become a voter, or restarted, failed running answers](new-voter-knows-no-answers.md)
- [`pause` and `leave` failed while the only voter was off](paused-leave-needs-voter.md)
- [`recover` discarded confirmed removals, revocations and keys](recover-discards-commits.md)
- [After a restore on Btrfs, a revocation on a full disk was lost at a restart](restored-spare-on-btrfs.md)
- [Two recoveries gave one epoch to two plans](second-recovery-repeats-epoch.md)
- [Two simulated clusters served but did not settle](simulated-cluster-does-not-settle.md)
- [A restored sole voter repeats the epochs that no member saw](single-machine-copy-repeats-epoch.md)
- [A leader that can send but not receive is replaced late](slow-election-after-inbound-loss.md)
- [A node that held a whole chain confirmed its state with itself](sole-stage-serves-stale-state.md)
- [A shortfall of disk space prevents experts on disk](disk-shortfall-prevents-paging.md)
- [The control state outgrew its reserved space](control-state-outgrows-reserve.md)
- [A sole voter with a full disk silently blocked every repair](sole-voter-full-disk.md)
- [A sole voter on an old disk repeated epochs and lost keys](sole-voter-old-disk.md)
- [A sole voter with a stalled disk silently blocked every repair](sole-voter-stalled-disk.md)
- [A machine that woke from sleep trusted its state at once](wake-trusts-old-state.md)

## A call or a schema was constrained and parsed by different rules

- [`format: date-time` let a model write fraction digits until the context was full](time-format-loops.md)
- [Beside many optional properties, two required arguments swapped their values](required-arguments-swapped.md)
- [An invalid strict call in unclosed reasoning fails instead of being steered](call-in-reasoning-not-steered.md)
- [A strict tool made gpt-oss call a function that it had not chosen](strict-tool-invents-call.md)
- [A strict tool changed text, reasoning and the calls of other tools](strict-tool-changes-text.md)
- [A constrained tagged call lost the arguments that `additionalProperties` allows](tagged-call-loses-undeclared-arguments.md)
- [Valid numbers and null could not be written, and February 29 always could](valid-values-masked.md)
- [DeepSeek's marker tokens were masked, and a Harmony call without its prefix was text](marker-token-masked.md)
- [A tagged string can violate its length or pattern](tagged-string-not-masked.md)
- [Output can violate an unsupported keyword of a schema that is not strict](lenient-schema-keyword-ignored.md)
- [Numbers in a call's arguments were rounded](argument-digits-rounded.md)
- [JSON inside `arguments` escaped the limit on values](arguments-exceed-value-limit.md)
- [A bound on a number changed values that had an exponent or a trailing zero](bounded-number-changed.md)
- [A string with a length bound failed in mid-answer](bounded-string-fails.md)
- [A call whose arguments had another key was returned without them](call-loses-misplaced-arguments.md)
- [Calls were lost in reasoning and prose, and invented from examples](calls-lost-or-invented.md)
- [A closing tag inside an argument cut its value](closing-tag-in-argument.md)
- [A continuation was parsed without the text before it](continuation-parsed-as-new-answer.md)
- [A continued answer repeats the whitespace at which it was cut](continued-answer-repeats-whitespace.md)
- [A call that is cut and then continued stays text](continued-call-stays-text.md)
- [A constant in a tagged call bypassed the schema's other keywords](enum-bypasses-keywords.md)
- [Constrained JSON corrupted characters that the model wrote as escapes](json-escape-corrupted.md)
- [A schema masks some spellings of valid JSON values](json-spelling-masked.md)
- [A schema that was not strict was refused](lenient-schema-refused.md)
- [Hundreds of strict tools were refused in the tagged formats](many-tagged-tools-refused.md)
- [A missing closing tag merged two arguments](missing-closing-tag.md)
- [An optional property is lost if the model writes a later one first](optional-property-cannot-follow.md)
- [A response format turned indented JSON into `{}`](masked-whitespace-empties-json.md)
- [Qwen3-Coder's lists came back as strings](python-literal-argument.md)
- [A key was repeated to satisfy `minProperties`](repeated-key-satisfies-min-properties.md)
- [A restricted string of a tagged call is changed under a grammar](restricted-tagged-string-needs-quotes.md)
- [On a full budget, a batch of constrained requests got 429](schema-batch-refused.md)
- [A schema's 64-bit integers gave a value outside the schema](schema-integers-rounded.md)
- [A tagged argument with a union schema got the wrong type](tagged-argument-type.md)
- [Texts before and after a call were joined without whitespace](texts-joined-around-call.md)
- [A strict GLM call that the token limit cut was returned](truncated-call-in-related-format.md)
- [A call that the token limit cut was returned as finished](unfinished-call-returned.md)

## A prompt or a response differed from what its protocol means

- [An `item_reference` to missing reasoning was ignored](referenced-reasoning-dropped.md)
- [Anthropic's `oversized_image` was ignored](oversized-image-option-ignored.md)
- [A prompt depended on the free memory of the node that received it](prompt-depends-on-free-memory.md)
- [A PDF with a damaged object stream gave other text](pdf-object-streams-unchecked.md)
- [The orientation of some images was ignored](image-orientation-ignored.md)
- [A padded JPEG, a padded PDF and a form with a button were refused](readable-files-refused.md)
- [Strike-outs, rich comments and formatted values of PDFs were lost](pdf-markup-and-formats-lost.md)
- [Brackets, accents, vertical text and UTF-16LE values of PDFs were garbled](pdf-scripts-and-encodings-garbled.md)
- [The PDF reader changed exponents and fractions, and read invisible text](pdf-changes-values-and-adds-hidden-text.md)
- [Values in a PDF left their sentence, label or column](pdf-values-leave-labels.md)
- [A PDF's shaded cells and the levels of its lists were not read](pdf-layout-not-read.md)
- [A comment on a hidden layer of a PDF was read](pdf-comment-on-hidden-layer.md)
- [A failed download was read as a PDF, and a reload dropped a file without a word](failed-download-read-as-pdf.md)
- [The PDF reader joined words of one character](pdf-joins-single-characters.md)
- [The PDF reader dropped letters and whole runs](pdf-drops-overlapping-text.md)
- [Texts of a history were replaced, dropped or fused](history-text-lost-or-fused.md)
- [Some cut calls were not continued, and a completed message was](cut-call-not-continued.md)
- [A continued answer lost its reasoning](continued-answer-loses-reasoning.md)
- [`reasoning_effort` alone did not turn thinking on](effort-does-not-enable-thinking.md)
- [A long tool loop was flattened, and DeepSeek V4 got a wrong type and no effort](prompt-differs-silently.md)
- [Four kinds of valid chat request got 400](valid-chat-requests-refused.md)
- [Follow-ups were computed again, because their prompt changed earlier text](follow-up-differs-from-earlier-prompt.md)
- [A Codex sub-agent, or a stopped answer of Vercel's SDK, blocked its conversation](responses-items-block-conversation.md)
- [An answer lost its first indentation, and the argument `a>b` became `a`](indentation-and-argument-name-changed.md)
- [`thinking.display: "omitted"` returned the reasoning](omitted-thinking-returned.md)
- [DeepSeek V4's checkpoints and Kimi K2.5 get tools in another form than their publishers'](publisher-wording-differs.md)
- [`top_logprobs` had the wrong value for two alternatives with one text](alternative-overwritten.md)
- [BOS and EOS were missing from prompts unless `tokenizer_config.json` named them](boundary-tokens-missing.md)
- [A chat prompt lacked BOS, and an answer began with a space](chat-bos-and-prefix-space.md)
- [`/v1/messages` and `/v1/responses` rendered consecutive assistant messages as separate turns](consecutive-assistant-messages.md)
- [A vocabulary with a repeated token got another hash](duplicate-token-changes-hash.md)
- [A response format's description never reached the model](format-description-ignored.md)
- [Output ran on after end-of-generation tokens that stop llama.cpp](hidden-end-tokens-do-not-stop.md)
- [Text with rare combining marks got other tokens than in Transformers](rare-marks-change-embeddings.md)
- [Ignored fields of `thinking` and `output_config` were not listed](ignored-fields-unlisted.md)
- [An image in a result that is JSON text blocked the conversation](image-in-json-text.md)
- [The first template of Qwen3-Instruct-2507 counted as a reasoning template](instruct-template-counted-as-reasoning.md)
- [`item_reference` items belonged to a listener](items-belong-to-listener.md)
- [A final message that opened the reasoning was dropped](reasoning-prefill-dropped.md)
- [Text of a request became control tokens](request-text-becomes-control-token.md)
- [Text in a tool's result was replaced by a notice](result-text-omitted.md)
- [A PDF's text reached the model reordered or incomplete](pdf-text-loses-structure.md)
- [Results of parallel calls were paired by position](results-out-of-order.md)
- [A model with `split_special_tokens` stopped serving after an upgrade](split-special-tokens-refused.md)
- [A stop string that names a control token never matched](stop-string-control-token.md)
- [Templates dropped the system message, or the text beside a call](system-message-dropped.md)
- [Templates differed from Jinja](template-percent-formatting.md)
- [Further keys of `tokenizer_config.json` gave other token ids than in Transformers](tokenizer-settings-ignored.md)
- [An answer that was cut inside a character ended in U+FFFD](truncated-character-replaced.md)

## Arithmetic or settings differed from another implementation

- [Two RoPE settings were neither applied nor refused](rope-settings-ignored.md)
- [BERT models whose norms are named `gamma` and `beta` were refused](bert-gamma-and-beta-refused.md)
- [Settings of embedding models were ignored](embedding-settings-ignored.md)
- [Qwen3.5's safetensors got wrong token ids for text with combining marks](qwen35-splits-combining-marks.md)
- [A template spells a small float differently from Transformers](template-float-spelling.md)
- [Logits are less accurate beyond position 512](long-context-logit-error.md)
- [Some model settings silently gave another model than in Transformers](model-settings-differ.md)
- [`synthetic:moe` was 1.06% from llama.cpp's perplexity](moe-perplexity-differs.md)
- [Qwen's GGUF files omitted NFC, and latent norms used another epsilon](qwen-nfc-and-latent-epsilon.md)
- [Rare GGUF keys and `config.json` values were read differently from their reference implementation](rare-settings-misread.md)
- [A GGUF file with `yarn_beta_fast` gives other results than in llama.cpp](yarn-beta-differs-from-llama-cpp.md)

## Memory or CPU time was outside a budget

- [The leader of 1,000 nodes exceeded its budget by 35 MB](leader-keeps-free-heap.md)
- [Files were decoded after their request or key had ended](decoding-outlives-request.md)
- [Programs in the node's session stalled every stream](busy-session-starves-compute.md)
- [After a freeze, new prompts got no compute for eleven times as long](freeze-starves-prefill.md)
- [On a full budget, a long valid answer ended with `invalid_schema`](full-budget-ends-answer.md)
- [Grammar workers' memory was outside the budget](grammar-memory-unbudgeted.md)
- [JSON within the limits took several times the memory bound](nested-json-memory.md)
- [Ordinary load took 32 to 49 MB beyond the budget](ordinary-load-exceeds-overhead.md)
- [Freed page buffers stayed resident](page-buffers-stay-resident.md)
- [A node's memory grew during the soak](soak-memory-growth.md)
- [A schema with the integer -2^63 aborted the node](schema-aborts-node.md)
- [A request that waited for its schema check was silent](schema-queue-is-silent.md)
- [A schema of 1 kB took unbounded memory and time](schema-unbounded-cost.md)
- [The tokenizer's memory is outside the plans](tokenizer-memory-unbudgeted.md)
- [Unsent output and queued prompts were outside every limit](unsent-output-memory.md)
- [A whole response with log-probabilities took up to 1 GB](whole-response-logprobs-memory.md)

## A full, slow or damaged disk was mishandled

- [The default model's plans alternated between two stalled disks](plans-alternate-between-stalled-disks.md)
- [The default disk budget rose beyond the disk, or not at all](default-budget-counts-unwritten-bytes.md)
- [`leave` relied on a holder whose manifest file was gone](manifest-file-not-restored.md)
- [A restored sole voter deleted the last copies of the selected model](restored-voter-evicts-model.md)
- [The default disk budget kept its highest sample](default-budget-keeps-highest-sample.md)
- [A restart on a full disk deleted a tenth of the second copies](full-disk-restart-evicts-copies.md)
- [A node does not start after an upgrade on a full disk](upgrade-on-full-disk.md)
- [A blocked read of one model's source kept its memory and all uploads](blocked-read-keeps-memory-and-uploads.md)
- [A stalled shard disk froze the whole node](stalled-shard-disk-freezes-node.md)
- [A node that could not write answered only 503 after `model set`](unwritable-disk-has-no-tokenizer.md)
- [A restart undoes an owner's command that the disk could not store](unwritable-disk-loses-command.md)
- [A stopped terminal or a stalled log file froze a node](blocked-output-stops-node.md)
- [A start on a full disk fixed the disk budget at almost zero](full-disk-at-start-fixes-budget.md)
- [A restart undid commands that ran on a full Btrfs disk](commands-undone-on-full-btrfs.md)
- [A damaged shard on a full disk was never fetched again](damaged-shard-on-full-disk.md)
- [Two machines over their `--disk` passed the same layers back and forth](disk-drains-alternate.md)
- [An eviction on a hung disk froze the node](eviction-on-hung-disk-freezes-node.md)
- [A shard whose eviction failed no longer counted against `--disk`](failed-eviction-uncounted.md)
- [Root's first start after an upgrade locked out the data directory's owner](first-start-by-root-locks-out-owner.md)
- [A node deleted a user's files below `pages`](foreign-files-in-pages.md)
- [A command was not stored on a full Btrfs disk](full-btrfs-command-fails.md)
- [A full disk prevented a member's start](full-disk-prevents-start.md)
- [An incomplete shard file did not count against the disk budget](incomplete-shard-outside-budget.md)
- [Key files that the owner wrote stayed readable by every user](key-files-readable-by-others.md)
- [A lowered `--disk` evicted nothing](lowered-disk-budget.md)
- [A plan that changes soon after a cold start has no backups](no-backups-after-cold-start.md)
- [A preallocated shard file was deleted while it was being copied](preallocated-shard-deleted.md)
- [One read error deleted an intact shard](read-error-deletes-shard.md)
- [Shard files that returned exceeded the disk budget](returned-shards-exceed-budget.md)
- [Shards that were unreachable for a second were forgotten](returned-shards-forgotten.md)
- [A shard file that was being moved back was deleted](returning-shard-deleted.md)
- [Shard files that were absent at the start were not noticed when they returned](shards-absent-at-start.md)
- [A stage kept its shards beyond a lowered `--disk`, without a warning](stage-exceeds-lowered-disk-budget.md)
- [Commands on a stalled disk froze the whole node](stalled-disk-freezes-node.md)
- [One start by root made the data directory unusable for its owner](start-by-root-locks-out-owner.md)
- [`model synth` did not sync its file](synth-not-synced.md)
- [A node overwrote its user's files](user-files-overwritten-by-reserved-files.md)

## Stored pages were lost, shared or misnamed

- [A request that ran during `cache clear` left its conversation in the cache](running-request-outlasts-cache-clear.md)
- [`drain` and `leave` counted skipped pages as copied](drain-counts-skipped-pages.md)
- [Models with a state recomputed answers and common prefixes](state-models-recompute-answers.md)
- [A first stage that was absent during `cache clear` used its pages once more](absent-stage-uses-cleared-pages.md)
- [Status called a standby ready while it got no pages](standby-ready-behind-stalled-disk.md)
- [A new chain abandoned its page reads, and a backup never copied skipped pages](new-chain-abandons-page-reads.md)
- [A confirmed `cache clear` left hits on a stalled disk, and kept the items of responses](cache-clear-leaves-hits.md)
- [People who share a cache scope could probe each other's prompts](shared-cache-scope.md)
- [Timing confirmed another key's image or schema](caches-reveal-images-and-schemas.md)
- [KV memory had aliased mutable references](aliased-kv-references.md)
- [A follow-up right after a drain has few cached tokens](follow-up-after-drain-uncached.md)
- [A full connection table closed connections that clients were about to reuse](idle-eviction-breaks-reuse.md)
- [`user` did not separate two people in two places](labels-do-not-separate-people.md)
- [A conversation's last page was lost if the next request evicted it at once](last-page-lost.md)
- [After the clock was set back, a full page store kept no new conversation](page-store-clock-step.md)
- [Follow-ups went to the replica without their pages after a restart or a drain](replica-follow-up-misses-pages.md)
- [After an eviction or a restart, a follow-up that omitted the answer's end computed up to 63 old tokens](shortened-answer-recomputes-page.md)
- [Pages that could not be deleted were forgotten](undeleted-pages-forgotten.md)

## Failures and running streams were inferred from timers

- [Two draining chains on the same machines blocked new requests](two-draining-chains-block-requests.md)
- [`drain` and `memory` waited for a long answer beside an idle standby](drain-awaits-disjoint-chain.md)
- [An answer of a replaced model had no standby](replaced-model-has-no-standby.md)
- [The exit of a chain's only machine was noticed after 6 s](sole-stage-exit-unnoticed.md)
- [A check of the path to a frozen stage delayed its standby](path-check-delays-takeover.md)
- [Slots that needed three rebuilt chains stayed missing while a machine was absent](rebuild-awaits-absent-machine.md)
- [An old answer without a standby was given up after 35 s](old-answer-awaited-briefly.md)
- [A short freeze added standby chains](freeze-adds-standbys.md)
- [Streams failed during two concurrent commands](streams-fail-beside-two-commands.md)
- [The replacement of a slow stage waited for the running answers](slow-stage-awaits-answers.md)
- [Short connection resets replaced a working chain by an equal one](equal-chain-replaces-working-one.md)
- [A chain was replaced before the streams of its predecessor had reached it](moving-streams-have-no-lease.md)
- [After `model set --sessions`, an answer failed although its plan listed a ready standby](standby-unused-after-change-of-sessions.md)
- [Long prompts or embeddings that shared a slow link all got 503](slow-upload-counts-as-silence.md)
- [GLM-5.3-Flash's prediction layer broke its chain without any fault](prediction-layer-breaks-chain.md)
- [A blocked drain asked to switch on the draining machine](blocked-drain-names-itself.md)
- [A change committed at the moment of a stage's return, and failed its streams](change-commits-at-stage-return.md)
- [An idle replica that was replaced no longer protected the answers of another](idle-replica-leaves-listing.md)
- [One long answer blocked new requests during a change](drain-blocks-new-requests.md)
- [Repeated connection resets ended streams that were advancing](streams-fail-after-resets.md)
- [Embedding requests had timeouts of their own, and none on a hung thread](embedding-requests-wait-wrongly.md)
- [The restart of the only voter delayed its streams by 3 s](only-voter-delays-resumption.md)
- [A change failed accepted requests with `queue_full`](accepted-requests-overflow-next-queue.md)
- [A waiting `flex` request blocked `leave` and Ctrl-C on its node](flex-request-blocks-exit.md)
- [A draining chain did not await a stream whose end it had computed but not delivered](drain-drops-finished-stream.md)
- [A draining chain took no request while a replanned successor fetched](drain-outlasts-successor.md)
- [A stream on a draining chain did not survive a short outage](draining-stream-lost-in-outage.md)
- [A machine that fails repeatedly costs both slots and replans](failure-penalty.md)
- [A fault during `model set` left no chain, or the refused model serving](fault-during-model-set.md)
- [Other nodes reported health while an interrupted stage refused every request](healthy-during-interrupt.md)
- [Ctrl-C waited 70 s, or 10 minutes, for a stream that had ended](interrupt-awaits-ended-stream.md)
- [Ctrl-C on a needed stage exited during a short outage of the first stage](interrupt-during-outage.md)
- [One Ctrl-C failed other people's streams, and cut off a whole response](interrupt-fails-streams.md)
- [Ctrl-C never exited beside a stalled client or overlapping requests](interrupt-never-exits.md)
- [A change of leader ended the answers of a draining chain](leader-change-ends-drain.md)
- [Streams on a chain that served without a quorum failed at a short outage](leaderless-successor-loses-streams.md)
- [`leave` cut off the streams of its own clients](leave-cuts-off-streams.md)
- [After `memory`, another stage's short restart failed the draining streams](lowered-budget-drain-fails-streams.md)
- [New requests failed during a change of model](model-change-fails-new-requests.md)
- [Waiting requests fail at a change of model](model-change-fails-waiting-requests.md)
- [A dead stage was not replaced while a new model was fetched](no-repair-during-fetch.md)
- [Without a leader, a stream waited 10 minutes for a paused stage](paused-stage-awaited-without-leader.md)
- [Without a leader, status said that a paused stage is loading](paused-stage-without-leader.md)
- [Quick restarts of a stage were taken for a failed hop](quick-restarts-blame-hop.md)
- [After a quorum loss during a drain, an intact chain took no request](quorum-loss-during-drain.md)
- [A short fault made a reactivated chain block new requests again](reactivated-chain-blocks-again.md)
- [A refused `model set --sessions` committed two plans](refused-sessions-replan.md)
- [The repair of one chain ended the answers of another](repair-affects-intact-chain.md)
- [A stage that died during a drain stopped service until `resume`](repair-ignores-draining-machine.md)
- [A repair gave the layers to the node whose compute thread hung](repair-reuses-stalled-node.md)
- [A restart soon after a freeze was taken for a failed hop](restart-after-freeze-blames-hop.md)
- [`kill PID; layerpool up` was refused, and then no node ran](restart-after-sigterm-refused.md)
- [A restart during a drain deadlocked the cluster](restart-during-drain-deadlocks.md)
- [A restart during the fetch of a new model stopped service](restart-during-fetch-stops-service.md)
- [A quick restart of the first stage failed the answers of a reactivated chain](restarted-leader-ends-reactivated-chain.md)
- [A restarted first stage awaited a cut-off client's stream for only 5 s](restarted-stage-forgets-streams.md)
- [A constrained stream failed when it was resumed](resumed-grammar-fails.md)
- [A resumed stream omitted one token, and completed](resumed-stream-omits-token.md)
- [After `leave`, the service restarted the node every 5 s](service-restarts-after-leave.md)
- [A short return between two outages was taken for a failed hop](short-return-blames-hop.md)
- [A slow layer made a live stage drop its links](slow-layer-drops-links.md)
- [All slots took 74.8 s to return after 100 deaths](slow-recovery-after-many-deaths.md)
- [A former model's retry draft made a valid request fail](stale-retry-draft.md)
- [A stalled single node was blamed for its hop to itself](stalled-node-blames-own-hop.md)
- [A young answer failed at a quick restart if a spare was ready](young-answer-fails-at-restart.md)
- [An answer kept waiting for a standby after its lost machine had returned](answer-awaits-slow-standby.md)
- [A takeover that involved laptops took longer than 8 s](wireless-takeover-too-slow.md)

## Requests were admitted, queued or cancelled unfairly

- [A request that was cancelled during its page read kept its slot](cancelled-page-read-holds-slot.md)
- [`flex` requests kept a stream from a free replica, and added chains](flex-requests-count-as-load.md)
- [One waiting `flex` request blocked `memory`, `drain` and `model set`](flex-request-blocks-change.md)
- [One caller's images or embeddings starved another's](tiles-and-encoders-take-no-turns.md)
- [One valid large request gave all other callers 429](large-request-locks-out-callers.md)
- [A disconnect during a long prefill held the slot for seconds](cancelled-prefill-holds-slot.md)
- [One client locked everyone out of a node's API](connection-lockout.md)
- [An entitled request waited behind whole answers](entitled-request-waits.md)
- [A stream had a gap of 1.35 s in `client-stalls`](gap-beside-stalled-client.md)
- [A truncated HTTP/1.0 stream looked complete](http-1-0-silent-truncation.md)
- [After a first stage's restart, a request that was admitted in fewer pages displaced another user's stream](limited-stream-displaces-another.md)
- [Closing a listener cut a large whole response](listener-change-cuts-response.md)
- [A client that paused for over 75 s got a reset in place of `client_stalled`](paused-reader-reset.md)
- [After a first stage's restart, queued requests took the slots of running streams](queued-request-takes-stream-slot.md)
- [A slow reader was cancelled as stalled](slow-reader-cancelled.md)
- [A request lost its position in the queue whenever its chain changed](queue-position-lost.md)
- [The dashboard showed a speed while no token was produced](speed-of-waiting-requests.md)
- [A disconnect did not cancel a request that was followed by other bytes](trailing-bytes-prevent-cancellation.md)
- [A queued request could get no token for over 120 s](unbounded-queue-time.md)
- [A preemption freed too few pages, and two requests stalled](useless-preemption.md)

## Gossip, names and connections failed under load or behind a filter

- [A restarted node was taken for one behind a firewall](restarted-node-taken-for-firewalled.md)
- [A leader behind a new firewall committed no large command](leader-behind-late-firewall.md)
- [A background copy takes most of a slow link](background-copy-fills-slow-link.md)
- [A spare's restart moved its backups to another machine](spare-restart-moves-backups.md)
- [Control messages used only the first path](control-uses-one-path.md)
- [A drafter that cannot reach the leader's shards stays assigned](drafter-cut-off-from-leader.md)
- [A recorded datagram is accepted again after a restart](datagram-replay.md)
- [Status omitted a failed path of a slow node](failed-path-not-checked.md)
- [Four checks failed on overloaded cores](failures-on-overloaded-cores.md)
- [A fast hop with loss was treated as lossless](fast-lossy-hop.md)
- [Idle connections of an outsider delay every new connection between members](idle-handshakes-block-members.md)
- [The link's name stayed on a gateway that could not serve](name-points-to-cut-off-gateway.md)
- [The `.local` name stayed with a gateway that refused requests](name-points-to-departing-gateway.md)
- [No cluster formed on four kinds of network, and ZFS counted as memory pressure](networks-without-a-cluster.md)
- [Keys and prompts cross the LAN in the clear](plain-http.md)
- [A local client needed a key because of another program of its account](local-client-taken-for-proxy.md)
- [One caller evicted the others' response items and attachments](caller-evicts-other-items.md)
- [`share --stop` did not warn that only one disk had it](share-stop-omits-warning.md)
- [An interface that was created again with its address received no mDNS](recreated-interface-misses-mdns.md)
- [Failures that only long runs have shown](seen-only-in-long-runs.md)
- [Gossip about a node's earlier process outranked the running one](stale-gossip-outranks-process.md)
- [Starved members were declared dead again and again](starved-members-cause-gossip-storm.md)
- [The testbed's starved relay cut off a Wi-Fi cell](starved-relay-cuts-off-cell.md)
- [`large-packet-loss` saw no repair on overloaded cores](tunnel-hides-large-packet-loss.md)

## A command raced with another, or reported the wrong state

- [A command that had lost its node said that no node answers, and then took effect](lost-reply-reported-as-unsent.md)
- [A command printed the notice of another that waited](command-prints-other-notice.md)
- [An `up --model` that is refused after its start keeps its other options](late-refusal-keeps-options.md)
- [`cancel` could not end the request of a member that accepts no connection](cancel-behind-firewall.md)
- [A command found no node although its API answered](command-precedes-address-file.md)
- [A removal took the only copy of a model that was added meanwhile](removal-beside-model-add.md)
- [A refused `remove` blocked evictions for an hour](refused-remove-blocks-eviction.md)
- [One machine cancelled every `upgrade`, and nothing said so](upgrade-cancelled-silently.md)
- [`resume` reported a cancellation, and some machines restarted](resume-cancels-part-of-upgrade.md)
- [An abandoned `model add` blocked `upgrade` while the hub was down](stalled-command-blocks-upgrade.md)
- [`upgrade` left an added model's machine on another wire version](upgrade-omits-added-model.md)
- [Status named one source problem of each node, and a layer that no model had](status-shows-one-source-problem.md)
- [`model set SOURCE` ended a forced placement silently](model-set-ends-placement.md)
- [Remainders of status and of `model set`](operator-remainders.md)
- [`indispensable_nodes` was empty while a node had the only copy](last-copy-not-indispensable.md)
- [`layerpool upgrade` ended nodes that could not start again](upgrade-ends-unstartable-node.md)
- [A model command whose source hung blocked `upgrade`](hung-source-blocks-upgrade.md)
- [A node answered 503 "the cluster has no model yet" just after `upgrade`](restarted-node-denies-model.md)
- [`upgrade` ended the quorum while a voter was off, and a node that had lost its address](upgrade-ends-quorum-or-node.md)
- [A refused `up` had already migrated an old data directory](refused-up-migrates-directory.md)
- [`leave` beside `remove` lost the last copies of the model](leave-and-remove-lose-model.md)
- [The dashboard's figures were wrong for added models, drafts and waiting answers](dashboard-figures-wrong.md)
- [The pause dialog was skipped or wrong](pause-dialog-wrong.md)
- [Status and the dashboard called a loss covered that was not](status-calls-loss-covered.md)
- [`layerpool upgrade` refused a late machine, missed a symbolic link and interrupted commands](upgrade-ignores-commands-and-late-machines.md)
- [`layerpool upgrade` waited without a limit, and nothing cancelled it](upgrade-cannot-be-cancelled.md)
- [A refused `up` stored its options](refused-start-stores-options.md)
- [An expired pause returned when the clock was set back](expired-pause-returns.md)
- [A pending handover overwrote a later pause or resume](handover-overwrites-later-command.md)
- [`--help` and `--version` exited with 0 if their output was lost](help-write-error-ignored.md)
- [The last member gave useless advice](last-member-advice.md)
- [On busy cores, a speed measurement delayed the next request by half a minute](measurement-delays-first-answer.md)
- [Commands ignored a failure to write their output](output-write-error-ignored.md)
- [Some predictions miss their goal of 20%](prediction-errors.md)
- [Repeating the first command undid `layerpool memory`](repeated-memory-option.md)
- [`resume` was confirmed, and the machine left for good](resume-during-leave.md)
- [SIGTERM ended the first process of a container by SIGSEGV](sigterm-crashes-first-process.md)
- [Status briefly names the wrong cause](status-names-wrong-cause.md)
- [Status named only some of the machines that were left out for their failures](status-omits-excluded-machine.md)

## Nothing checked a chain against its model

- [`model set --context` on a busy cluster committed chains above the budgets](context-change-exceeds-budgets.md)
- [After `model set` on a busy cluster, incomplete chains served wrong text](incomplete-chains-serve.md)
- [Chains of two models aborted one leader after another](mixed-chains-abort-leaders.md)
- [`model set` to a model with fewer layers aborted the leader of a busy cluster](model-set-aborts-leader.md)
- [An entry of `/cluster/plans` changed after its commit](plan-entry-changes.md)

## Shards were deleted or not copied unless a caller listed their model

- [A state that only an outdated member had confirmed deleted a model's last shards](outdated-witness-evicts-last-copy.md)
- [A restart deleted last copies to make room for a tokenizer](restart-evicts-last-copy.md)
- [A merge deleted the last copies of the model that it then selected](merge-evicts-last-copy.md)
- [The second copy was assigned to a disk that an added model filled](added-model-blocks-second-copy.md)
- [`model remove` closed the default model's last copy](model-remove-closes-last-copy.md)
- [`remove` expelled the only holder of a draft model, or of a copy that was opening](remove-expels-opening-or-draft-copy.md)
- [An added model got no second copy, and its deleted file was neither copied nor named](added-model-has-no-second-copy.md)
- [An added or draft model's shards blocked the default model's repair](added-model-blocks-repair.md)
- [A spare with a read-only disk kept all second copies](read-only-spare-keeps-second-copies.md)
- [A restarted stage evicted backups and fetched them again](restart-fetches-backups-again.md)

## Added models lacked what the default model has

- [A command that took an added model's memory failed its queued streams](displaced-model-fails-queued-streams.md)
- [An added model's chain was removed with its streams when its shards no longer fitted the disk](added-chain-dropped-for-disk.md)
- [`model add` behind a firewall replaced a serving model by one that nobody could fetch](added-model-behind-firewall.md)
- [`model add` waited for ever once the quorum was lost](added-model-loads-without-quorum.md)
- [The default model took an added model's name](default-model-takes-added-name.md)
- [The disk space for an added model was miscounted](added-model-disk-miscounted.md)
- [Two chains of added models had one epoch](added-model-epoch-repeats.md)
- [`remove` expelled the only holder of an added model](added-model-last-copy-removed.md)
- [The default model answered a request for an added model](added-model-name-from-stale-view.md)
- [Repeating `model add` changed the default embedding model](added-model-order-changes.md)
- [An added model's conversations were not stored](added-model-pages-not-stored.md)
- [An added model answered requests for the default model's name](added-model-shadows-default.md)
- [A node that missed a replacement answered with the former weights](replaced-name-answered-by-former-weights.md)
- [The default model answered for a removed name, and for a repeated `model` key](default-model-answers-named-request.md)
- [A request that waited while the context was raised was cut at the former context](queued-request-keeps-former-context.md)
- [An abandoned `model add` replaced a later command](abandoned-model-add-replaces-later-command.md)
- [Embeddings were missing from a key's usage](embeddings-missing-from-key-usage.md)
- [A short outage ended an added model's streams, and the model followed a failing machine](added-model-short-outages.md)
- [Commands failed the streams of an added model](added-model-stream-fails-at-memory.md)
- [Waits for an added model had no limit](added-model-waits-without-limit.md)
- [Added models' tokenizers took a stage beyond its budget](added-tokenizers-exceed-budget.md)
- [An added model without weights was reported as serving](added-model-without-weights-reported-serving.md)
- [An added model stayed off its machine for a minute after `resume`](added-model-awaits-resumed-machine.md)
- [A second command ended an added model's stream](second-command-ends-added-stream.md)
- [The standby of a draining chain could not load beside an added model](standby-awaits-added-model.md)
- [An added model alternated between two stalled disks](added-model-alternates-between-stalled-disks.md)
- [A second command ended the wait for a cut-off chain with exit status 0](second-command-skips-confirmation.md)
- [An added model answered 503 although it could serve](added-model-refuses-requests.md)
- [A removed machine kept its memory, and an added model's machine could sleep](removed-machine-keeps-memory.md)
- [A request got 503 as `model set` took effect, or waited a minute for a paused machine](request-refused-during-model-set.md)
- [`layerpool memory` failed the stream of an added model](added-model-stream-fails-at-memory.md)

## Open, and not grouped

- [Running streams delay the return to memory](streams-delay-return-to-memory.md)
- [The return to memory kept proposing a chain that a disk could not hold](return-to-memory-exceeds-disk.md)
- [Standbys take minutes to become ready again](standby-copies-are-slow.md)
- [A failed link between two members of a group is neither named nor repaired](failed-member-link-not-repaired.md)
- [A follow-up after a change of groups can compute its unfinished page again](regrouping-misses-last-page.md)
- [Smaller differences between groups or shared prompts and their documents](group-and-prompt-remainders.md)
- [A loss during the load of a longer context does not bring back the former one](moved-answers-confirm-context.md)
- [`drain` waits for long answers while a change of model is pending](drain-awaits-answers-during-model-set.md)
- [Scripted fault cases fail outside CI](scripted-cases-fail.md)
- [A node built with MinGW fails its self-test](windows-self-test-fails.md)
- [SmolVLM as GGUF reads no images](smolvlm-gguf-reads-no-images.md)
- [Keys and machines that a removed machine admitted stay valid](removed-machine-keeps-its-keys.md)
- [A removed machine's keys worked again](suspended-keys-return.md)
- [After a restart, a stream of a model with a state recomputes more than 0.5 s of decoding](state-stream-recomputes-page.md)
- [`layerpool chat` sends parts of the color codes of a paste](chat-prompt-keeps-color-codes.md)
- [The PDF reader does not interpret drawings](pdf-drawings-not-read.md)
- [Fixes of the PDF reader moved and dropped text, and formulas changed their value](pdf-fixes-move-text.md)
- [Very small FP8 weights lose their scale](small-fp8-weights-lose-scale.md)
- [A real-size takeover did not continue two long answers](real-size-standby-lacks-pages.md)
- [One tokenizer can exceed the budget of a node that has no stage of its model](tokenizer-of-node-without-layers.md)
- [The shares of the fixed overhead exceed it together](overhead-shares-exceed-total.md)
- [A chain of wire version 8 can serve above its budget](earlier-chain-lacks-tokenizer-memory.md)
- [The scenario of commands on slow disks fails for some seeds](slow-disk-command-seeds.md)
