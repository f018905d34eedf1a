# Keys and prompts cross the LAN in the clear, and a proxy looks like a local client

Id: KB17. Status: partly fixed: for links, and on Linux for common relays and for a proxy that listens and connects in one process. Open for other relays and other systems. Known as J32.

**Found by** a model's review of the manual.

**How it shows.** `share` served plain HTTP under an unauthenticated `.local` name, although the manual assumes a hostile LAN.
A proxy in front of the keyless loopback address that rewrites `Host` gives its clients chat without a key.

**Cause.** The API had no TLS. On loopback it recognized the machine's owner by `Host` and `Origin` alone. The first remedies,
[TLS for links](../durable-commands.md#tls) and `up --require-key`, were off by default.

**Fix.** A new link on another address than loopback needs a certificate or `--plain-http`, and the dashboard asks. Existing links, and a cluster that has one,
need nothing. A request on loopback needs a key if a forwarding header names a client or a host other than loopback; every entry counts. On Linux it also
does if the kernel says that a system account owns the connecting socket, as with the packaged nginx, Apache and HAProxy.

**Rejected.** A self-signed certificate by default: browsers and SDKs refuse it, and a user who clicks through is not protected from the same network. A key for
all HTTP/1.0 requests, which nginx sends by default: local clients use that version too.

**A proxy that runs as root or as a person** sends the same bytes from the same account as a local client. But its process also holds its client's connection. So a keyless request needs a key while the process
that sent it has accepted a connection from another machine. Each request is checked, since a proxy reuses connections. Processes of one account and control group that the node cannot inspect [count as one](local-client-taken-for-proxy.md). Port 22 is exempt, because
`ssh -L` has authenticated its user. Refusing every process that listens on the network was rejected: a web application that only its owner uses would need a key.

**Tunnels and pipelines.** `ssh -R` dials out, and in `nc -l | nc` another process has the remote connection. To the kernel, the first is a program with one outgoing connection to another machine and one to the node,
exactly like a browser with the chat page. Only its name differs. So all processes named `ssh`, `socat`, `nc` and the like count as one, and need a key while one of them has a TCP connection with another machine.
One scan of the processes serves all connections that were accepted before it, and runs only if another program has such a connection. Counting a parent's connections was rejected, since every terminal of a remote editor has such a parent.

**A relay of another account.** A model-run tester got keyless chat through root's `ssh -R` beside an unprivileged node, which cannot read that process's sockets. It can read its name, account and control group.
A client with that account and group now needs a key if one of their connections to another machine has received data since 10 s before the client connected. That can [refuse a local client](local-client-taken-for-proxy.md) of the same session.

**What remains.** Any other tunnel or relay of that shape, one whose process or control group the node cannot see (as with `hidepid`), one in another network namespace or on UDP, and all on macOS and Windows. The only complete fix is a key for every local client,
which would end the documented use without one. They need `--require-key`, unless they add a forwarding header.

**Cost.** Scripts that create a plain link need the option, and a local service with its own account needs a key. So does an application while it serves another machine, and `nc` beside an `ssh` session. Three netlink queries for each keyless request, a walk of all sockets for each new connection, and one of all processes if another program uses the network.
Five reproduction scripts run `share` without the option, and now end in their set-up: `j77_link_clients_share_cache_scope`, `linked_key_file_overwritten`,
`leave_confirmed_before_commit`, `kb4_full_btrfs` and `sharing_reported_off`. The test helper `start_sharing` and sharing.test.js pass the option; no assertion changed.

**Tests.** crates/layerpool/tests/cluster/access/safe_defaults.rs, where `remote_client_of_a_proxy_that_runs_as_the_owner_needs_a_key` and `client_of_an_ssh_tunnel_needs_a_key` (with bash under that name, also beside a node that cannot inspect it) pass, and `client_of_a_tunnel_that_runs_as_the_owner_needs_a_key` is expected to fail;
`remote_client_of_a_proxy_that_rewrites_host_needs_a_key` in crates/api/tests/http/access.rs; and tls.rs beside the first.
