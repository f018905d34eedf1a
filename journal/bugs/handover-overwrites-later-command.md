# A pending handover overwrote a later pause or resume

Id: F20. Status: fixed.

**Found by** a model-run test of the dashboard. A handover took a later pause for its finished drain, and stored its own duration. A Resume
during its copy of KV pages was followed by the pause.

**Cause.** The handover shared one flag with `drain`, checked it only before the page copy, and paused unconditionally.

**Fix.** A handover has an id, which any later pause, handover or resume clears. It pauses only if that id is current, under the lock that those
commands take. It no longer ends a `drain` that started meanwhile. `resume` now also cancels a `drain` or `leave` that waits for page copies.

**Cost.** The cancelled command fails, and says why.

**Test.** `owner_commands::later_pause_or_resume_cancels_a_handover`. Its resume arrives before the page copy, which only the dashboard's
case reaches.
