# Keys and prompts cross the LAN in the clear

Id: KB17. Status: fixed by [TLS for links](../durable-commands.md#tls) and `up --require-key`. Both are options, for the reasons below.

**Found by** a model's review of the manual.

**How it shows.** `share` serves plain HTTP under an unauthenticated `.local` name, although the manual assumes a hostile LAN.
A proxy in front of the keyless loopback address that rewrites `Host` gives its clients chat without a key.

**Cause.** The API has no TLS. On loopback it recognized the machine's owner by `Host` and `Origin` alone.

**Fix.** A request on loopback needs a key if a forwarding header names a client or a host other than loopback. Every entry
counts, so a client cannot hide behind one that it adds. The pages still load, and ask for the key.

**Cost.** A proxy that authenticates remote clients itself must add a key. A proxy with local clients is unaffected.

**Why no default.** Browsers trust no certificate for a `.local` name unless each user installs one. A proxy that adds no
forwarding header, as nginx by default, sends the same bytes as a local client, which is promised chat without a key.

**Tests.** `remote_client_of_a_proxy_that_rewrites_host_needs_a_key` in crates/api/tests/http/access.rs.
`crates/layerpool/tests/cluster/access/tls.rs` covers both options.
