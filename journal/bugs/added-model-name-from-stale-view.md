# The default model answered a request for an added model

Status: fixed. The cost below, a command that waits, is necessary.

**Found by** a model-run tester, at eeb1596.

**How it showed.** A node was off, frozen or cut off while `layerpool model add SOURCE --name small` was confirmed. Afterwards it answered requests for `small` with the
default model and status 200: 18 and 13 times after a restart, 18 times and once after a freeze, and in both runs for a request that had waited through the partition.
No answer was wrong if the node had been present.

**Cause, from the code.** `select_model` resolves the name in the node's own view, and an unknown name selects the default model. Nothing checks that choice against a newer state.

**Fix.** Such a request carries the hash of its name. A first stage whose state has that name answers `ModelChanged`, and the client's node resolves the name again.
An embedding request gets the retryable `model_changed`.

**Rejected.** A barrier through the leader for each unknown name. It costs a commit, most clients send such a name, and chains must serve without a quorum.

**Test.** `test_node_that_missed_the_addition_never_answers_with_the_default_model` in tests/clients/media/test_added_models.py.

## A first stage that missed the command

Known as G19. A model-run tester found it at aaf55d4e: with the stage's machine cut off during `model add`, 8 of 8 requests that reached that machine got the
default model's text, or the first embedding model's vectors. `model remove` and `model set` had the same gap.

**Cause.** A command succeeded at its commit, and a chain serves without the voters. A machine that is cut off cannot tell whether they are off or have
changed a name, so either its requests or the command must fail.

| Option | Outcome |
| --- | --- |
| A lease: refuse unknown names without a leader | Not built. Most clients send such a name, so chats would fail without a quorum. It does not cover a replaced name |
| The command waits for every member | Not built. Any laptop that is asleep would fail it |
| Each first stage gossips its chains and its revision | Built, and dropped. A command missed a stage whose facts had not arrived, or were lost in a restart. See [CI](../continuous-integration.md#a-command-that-succeeded-beside-a-frozen-stage) |
| **The committed state lists every chain that may still run** | Chosen. Gossip is unchanged |

**Fix.** A chain that leaves the state enters the table `retired_chains`, until one of its nodes reports a state version that includes this, or is removed.
`name_confirmation.rs` waits until that table has no chain that could answer for the name, and asks the first stage of each such current chain what the name selects there.
A machine whose process has announced a SIGTERM and is gone counts as confirmed, unless another member is absent, since two outdated machines could confirm each other's state after a restart.
At first any refused connection counted. A second tester got a wrong answer with a firewall that rejects packets, so that now holds only over loopback.

All three commands commit first, so the change takes effect on the reachable machines. They then run this check without a timeout: exit status 1 would deny a change that is in force, and 0 would promise too much.
After 5 s the command and status name the absent machines, also without a terminal. A tester found that this wait, which outlives its client, blocked `upgrade`. An upgrade now interrupts it.

**A regression.** For a time the commands also ran the check before their commit, and were refused. One closed laptop with a replica then blocked every change of model, which the script of G4 showed. That check is gone.
If every machine of a chain is unreachable, no outcome has all three of: the command succeeds unaided, chains serve without a quorum, and no request gets the former model. The cut-off side sees the same silence whether the others are off or have changed the model.

**Cost.** `model add` does not exit while the first stage of a chain of the default model or of an embedding model is unreachable, or all machines of a replaced one, until they return or are removed.
`model remove` waits likewise for the name's own chains, and `model set` for those of another default model. The end of a chain takes one more commit. Reports to the leader carry a version. `control.redb` has a further table, without a new format version.

**The script.** `j9_default_model_answers_added_name.py` requires `model add` to succeed during the partition. It now ends with a set-up error, since the command waits.

**Not covered.** `layerpool remove` and `layerpool recover` declare machines as gone, so the commands no longer wait for them. Waiting after a recovery was tried, and failed `model set` there. So did the first check of the chains in the state; the summary now lists those that a recovery has declared as off, until one of their nodes reports.
A chain that was replaced before the upgrade is in no table, but a machine of that release reaches no member. Routes that run on no chain, such as `/v1/models` and `count_tokens`, answer from their node's state.

**Tests.** `test_addition_waits_while_a_replaced_chain_may_serve`, `test_removal_waits_while_the_models_machine_is_unreachable` and the two `test_model_set_` cases
in tests/clients/media/test_model_names.py, and `test_addition_waits_while_the_first_embedding_model_is_unreachable` in test_embeddings.py.
`refused_connection_does_not_confirm_an_added_name` and two more `model_set_` cases are in crates/layerpool/tests/cluster/operations/absent_chains.rs.
