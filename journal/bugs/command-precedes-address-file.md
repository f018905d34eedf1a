# A command found no node although its API answered

Status: fixed.

**Found by** a reproduction script, in whose set-up `layerpool invite` once printed no join code. Its standard error was not kept, so this cause is inferred from the symptom.

**How it shows.** A script starts a new node, polls `/cluster/status` until it answers, and runs a command. That fails with "found no node".

**Cause.** The API served before it had written and synced `api-address`, which commands read.

**Fix.** The file is written between the bind and the first response. Earlier connections wait in the backlog.

**Cost.** The first response follows one more synced write.

**Test.** `command_succeeds_once_the_api_answers_although_the_address_file_is_slow` in crates/layerpool/tests/cli/data_directory.rs, in which a named pipe delays the write. Without the fix, its `invite` failed.
