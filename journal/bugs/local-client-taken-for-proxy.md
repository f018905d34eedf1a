# A local client needed a key because of another program of its account

Status: partly fixed. A regression of [the check for proxies](plain-http.md).

**Found by** a model-run tester of that fix.

**How it showed.** With the node under one account and `curl` under another, or under root, `curl` got 401 while any program of its account had a connection from another machine. The error named no cause.

**Cause.** The node cannot read which sockets another account's processes hold, so it counted all of them as one.

**Fix.** The kernel also reports each socket's control group, and only processes of one group count as one. Under systemd, each service, application and login has its own. The error names the cause.

**What remains.** A server in the client's own group, such as one in the same terminal, still has that effect. Nothing that the node may read tells the two from a proxy, and admitting them would admit that proxy's clients.

**Cost.** A proxy of another account whose listener systemd has opened is not recognized, unless it has a service's account.

**Test.** `local_client_of_another_account_needs_no_key_beside_an_unrelated_server` in crates/layerpool/tests/cluster/access/safe_defaults.rs is expected to fail. The separate group was checked only by a model-run script.
