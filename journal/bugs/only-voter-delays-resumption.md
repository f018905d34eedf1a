# The restart of the only voter delayed its streams by 3 s

Status: fixed. Known as H68.

**Found by** the case `restart-with-many-sessions`, whose streams resumed after 4.4 to 5.3 s on two nodes instead of 3 s. The case had then been moved to four nodes.

**Cause.** A restarted only voter waits 3 s for unknown members before it leads, and its stage loaded only after that.

**Fix.** It serves once every member that it knows has shown that it has no newer state, and still waits before it leads. The case has two nodes again, and the streams resumed within 1.9 s.

**Rejected.** Leading early too: a restored disk could then fork the history while a member that it does not know has the newer one.

**Cost.** In that situation, and only if all known members are outdated as well, the node serves the older state for up to 3 s.

**Tests.** That case, and `restarted_only_voter_serves_before_it_leads` in the simulator.
