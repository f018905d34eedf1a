# The last member gave useless advice

Status: fixed.

**Found by** a model-run test of the operator's commands.

**How it showed.** `leave` advised `pause`, after which it was refused too. Status warned that "no other member has been reached".

**Cause.** `leave` gave that advice for every failed drain. The node keeps contacting the addresses of former members.

**Fix.** The only member refuses `leave` before it starts a drain, and says how to end the cluster. The warning is omitted once all others have left or been removed.

**Cost.** None.

**Tests.** `only_member_refuses_to_leave_and_names_the_remedy` and `last_member_reports_no_contact_error` in crates/layerpool/tests/operations/exits.rs.
