# No cluster formed on four kinds of network, and ZFS counted as memory pressure

Id: none. Status: fixed on Linux. Several link-local cables were not tried on macOS or Windows.

**Found by** model-run equivalents of failures that users of other tools have reported.

| Network | Cause | Fix |
| --- | --- | --- |
| 22 container networks before the LAN interface | Linux lets a socket join 20 multicast groups, and the join code held the first three addresses | Further sockets hold the other memberships. Interfaces on which the machine has the subnet's first address rank last, and those with a member are measured first |
| Three machines cabled in pairs, all in 169.254.0.0/16 | One interface has the route for the whole range | Each such interface has its own listener and UDP socket on the node's port, and a node remembers on which it heard each member |
| IPv6 only, with `--listen [::]:PORT` | Only IPv4 addresses were listed | `::` covers both families |
| mDNS records in the answer section | Only the additional section was read | Both are read, and SRV and TXT are matched by name |
| ZFS's cache fills the memory | Linux does not count it as available | Its part above `c_min` counts. Checked only with a mock of `/proc` |

For the cables, dialing through every interface looked sufficient. It is not: a listener's reply to a SYN also follows the routing table. Sending every
datagram on every link was rejected, since packets that wait for a failing ARP request fill the socket's buffer.

`doctor` found no problem in the first and third case, because no attempt had failed: the join code held no address, or only ones that the joining machine
has too. It now reports any machine that expects members and has met none, with each attempt's error and the state of discovery, and any that has no leader.

Pairing has its own listener and connection, which kept following the routing table (H57). They now use each such link too.

**Tests.** Five in `crates/layerpool/tests/network/topologies.rs`, `records_of_two_nodes_in_the_answer_section_are_not_mixed` and `zfs_cache_is_reclaimable_down_to_its_minimum`.
