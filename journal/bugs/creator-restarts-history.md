# A creator without `control.redb` started a second history

Id: F12, and the lead on its replaced join code. Status: fixed.

Found by a model-run test of suspected faults.

**Symptom.** The creator lost the file and started before the other voters. It led alone, repeated epoch 1, and confirmed a key
that was lost when they returned. After a `remove`, it also accepted the replaced join code.

**Cause.** `is_creator` was never cleared, and any start without a state created one. The rotated secret was only in
`control.redb`.

**Fix.** The first state is written before the `cluster` file, so no later start needs to create it. A creator without a state
waits for the members, and stops being the creator. The exception is one whose `peers` file lists only itself: it starts anew,
with epochs from the clock. A rotated secret is also written to `cluster`.

**Rejected.** Trusting `peers` alone: a creator that has lost both files writes a new list with only itself, and would fork at its
second start. Allowing `recover` on an empty state: it would outrank the members' state.

**Cost.** A creator that has lost its state and all its members must delete `cluster` and create a cluster again.

**Tests.** `creator_that_has_lost_its_state_waits_for_the_members`,
`only_member_that_has_lost_its_state_serves_under_a_new_epoch`, `disk_from_before_a_removal_rejoins_the_newer_members`.
