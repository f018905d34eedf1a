# Gossip about a node's earlier process outranked the running one

Id: F51 and F77. Status: fixed.

Found by a model-run test of the control plane.

**Symptom.** Laptops that had slept through a desktop's restart woke. One old record made the leader replace a healthy chain;
three made the desktop exit as a duplicate.

**Cause.** The incarnation restarted at 0, so old records won, and each one counted as the reply of a running copy.

**Fix.** The incarnation starts at the start time in milliseconds. If a clock was set back, the node overtakes an old record by
2^24 and not by 16, which passes every record of that process at once. Only a running process can then overtake it three times.

**Rejected.** Connecting to the supposed copy before exiting: behind a firewall, two real copies would overtake each other for
ever.

**Cost.** Five more bytes for each record and rumor.

**Tests.** `record_of_an_earlier_process_does_not_replace_the_running_one`, `records_of_an_earlier_process_are_no_duplicate`;
`only_the_later_of_two_running_processes_gives_way` keeps the detection.
