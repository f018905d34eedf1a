# `share --stop` did not warn that only one disk had it

Status: fixed.

**Found by** a model's reading of the code.

**How it showed.** While every other member was off, `keys revoke` warned that [a restore would undo it](restore-undoes-unseen-revocation.md), and `share --stop` did not.

**Cause.** `revoke_links` discarded the result of the wait for a second copy.

**Fix.** Both commands get the warning from the function that they share.

**Cost.** None.

**Test.** `stop_warns_only_while_every_other_member_is_off` in crates/layerpool/tests/cluster/access/sharing.rs.
