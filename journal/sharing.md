# One address and one request list for the cluster

A share link died with its machine, and a full cluster looked idle from every node but the clients' own.

## Who answers for the name

| Option | Time to move | Problem |
| --- | --- | --- |
| A floating IP address | Not built | Needs root and a free address |
| The leader answers mDNS | Election plus time to live | Stops without a quorum, while chains still serve |
| The first gateway that gossip calls alive | Failure detection plus time to live | Detection slows as the cluster grows |
| **Every gateway, after 120 ms for each rank, unless it hears another** | The time to live, 5 s | Chosen |

With python-zeroconf as the resolver and the answering machine's link set down, the name moved in 5.0, 5.2 and 5.2 s. An uncached
one-shot query reaches the next gateway after 0.12 s, and a multicast one after 1.1 s, since RFC 6762 allows one answer a second
(`cargo test -p layerpool --test access name_moves -- --nocapture`). The resolvers of macOS and Windows have not been tried.

Browsers keep addresses for longer than the time to live, so `/cluster/sharing` lists the gateways for the chat page to try. The name holds
six digits of the cluster id instead of probing for conflicts: it never changes, and so neither does the origin of the page's history.

## The request list

Only the client's node knows a request's user, and only it knows those that wait for a chain to load. The costs are calculated, for 1,000
nodes and 500 requests; the list has run on three.

| Option | Cost |
| --- | --- |
| Gossip | Each change reaches 1,000 nodes, and speeds change every second |
| A viewer asks every node | 1,000 queries for each refresh |
| A viewer asks every first stage | One query for each chain; misses requests without a chain |
| **Nodes with requests report to one collector** | 500 datagrams a second there, and about 30 kB for each viewer's refresh. Nothing while idle |

A node caches the list for 0.5 s plus 5 ms for each member, which bounds the collector at 200 queries a second. The list is not part of
`/cluster/status`, which must answer at once during a partition.
