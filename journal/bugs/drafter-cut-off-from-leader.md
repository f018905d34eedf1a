# A drafter that cannot reach the leader's shards stays assigned

Status: fixed. A stall now counts while gossip shows a quorum of voters, whether or not the drafter reaches their leader.

**Found by** a model-run tester, at 1647f86.

**How it showed.** Of four machines, the leader had the draft model's source. The drafter's paths to it and to the backup were cut during the download.
In both runs, status said `loading` with no problem for 90 s, although two other machines had room. Answers were exact. Without the cut, or with only the backup cut off, the draft model served.

**A likely cause.** The drafter counts a stall only while its own view has a leader (`expects_drafter_link`), and here the holder is the leader. The leader still sees it as alive through the fourth machine.
