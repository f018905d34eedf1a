# An abandoned `model add` replaced a later command

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G11.

**How it showed.** `model add hf:WRONG --name chat` was ended with Ctrl-C during its download, and `model add RIGHT --name chat` succeeded. When the download ended, the first command's weights answered for `chat`. A later `model remove` was undone likewise.

**Cause.** A command outlives its caller, and took its revision after the download. The name and the limit of eight models were checked only before it,
so a second tester got a `model set` during the download to take the name, and both commands succeeded.

**Fix.** A command takes its revision at its start. Before its commit it synchronizes its view, fails if another command has changed that name meanwhile, and repeats its checks.
On one node it first waits for later commands of that name, so that the later one wins even if it is the slower. `model set` checks the name right before its commit too. The sources of a refused command are closed.

**Cost.** One more barrier for each command.

**Tests.** `test_slow_addition_does_not_replace_a_later_command` and `test_slow_addition_is_refused_once_the_default_model_has_its_name` in tests/clients/media/test_model_names.py.
