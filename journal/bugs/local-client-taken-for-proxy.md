# A local client needed a key because of another program of its account

Status: partly fixed. A regression of [the check for proxies](plain-http.md).

**Found by** a model-run tester of that fix.

**How it showed.** With the node under one account and `curl` under another, or under root, `curl` got 401 while any program of its account had a connection from another machine. The error named no cause.

**Cause.** The node cannot read which sockets another account's processes hold, so it counted all of them as one.

**Fix.** The kernel also reports each socket's control group, and only processes of one group count as one. Under systemd, each service, application and login has its own. The error names the cause.

**Second fix.** The kernel also reports when each socket last received data. A proxy receives a request before it relays it, so a remote connection no longer counts if it has been idle since 10 s before
the client's connection began. That covers keep-alive connections and open web sockets.

**What remains.** A busy server in the client's own group, such as one in the same terminal, still has that effect. So has any download there beside an idle `ssh`, as a model-run tester showed. That also hit clients that the node can inspect, which are now exempt. Nothing that the node may read tells the two from a proxy, and admitting them would admit that proxy's clients.

**Cost.** A proxy of another account whose listener systemd has opened is not recognized, unless it has a service's account. Nor is one that holds a request for over 10 s before it connects.

**Tests.** `idle_connection_of_another_account_counts_as_no_proxy_until_it_sends_a_request` passes, and `local_client_of_another_account_needs_no_key_beside_an_unrelated_server` in crates/layerpool/tests/cluster/access/safe_defaults.rs is expected to fail. The separate group was checked only by a model-run script.
