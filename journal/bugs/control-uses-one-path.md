# Control messages used only the first path

Id: s3-network-1. Status: fixed.

Found by a model-run test of networks in namespaces.

**Symptom.** Four machines on one LAN, with two direct cables that had self-assigned addresses, never got a first plan. When a
wired switch stopped forwarding beside working Wi-Fi, all members stayed alive and the cluster had no leader for good.

**Cause.** Datagrams went to the best path alone, whose rank depends only on subnets and rates. Gossip and connections try the
other paths, but control messages, progress and request lists did not.

**Fix.** While the best address has answered no probe for 1.5 s, the same sealed packet goes to every address, and the
recipient drops the copies as replays. Gossip keeps its own retries, since it measures the best path.

The first fix took any datagram from that address as proof, and so never left a path that failed only in the sending direction (J41). A probe takes only the best path, and its reply takes all.

**Cost.** The first message after a pause is sent once for each address. While a node sends to a member with several addresses, it adds up to two probes a second.

**Tests.** `datagram_arrives_once_on_another_path_if_the_best_one_is_silent`, `datagram_takes_another_path_if_the_best_one_fails_in_one_direction` and
`address_is_silent_unless_it_has_recently_answered_a_probe`.
