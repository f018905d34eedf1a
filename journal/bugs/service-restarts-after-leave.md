# After `leave`, the service restarted the node every 5 s

Id: F94. Status: fixed.

**Found by** a model-run test of the operator's commands, with stand-ins for systemd.

**How it showed.** From the next boot on, the service started the node without end. Once the data directory was deleted, as `leave`
advises, it created a new one and waited for pairing.

**Cause.** `up` fails on a machine that has left, and the supervisor restarts after every failure.

**Fix.** Before each start, the supervisor ends if the machine has left, and waits while the directory belongs to no cluster.
It does not end in the second case, since the directory's disk may be mounted late.

**Cost.** An idle supervisor remains until `service uninstall` if the directory was deleted.

**Test.** `service_starts_no_node_after_a_departure_or_without_a_cluster`.
