# Keys and prompts cross the LAN in the clear

Id: KB17. Status: open.

**Found by** a model's review of the manual.

**How it shows.** `share` serves plain HTTP under an unauthenticated `.local` name, although the manual assumes a hostile LAN.
A proxy in front of the keyless loopback address that rewrites `Host` gives its clients chat without a key.

**Cause.** The API has no TLS. On loopback it recognizes the machine's owner by `Host` and `Origin` alone.

**Why it is open.** No fix was built. Browsers trust no certificate for a `.local` name unless each user installs one, and a
proxy that adds no forwarding header is indistinguishable from a local client.

**Tests.** `shared_listener_takes_no_key_over_plain_http` and `remote_client_of_a_proxy_that_rewrites_host_needs_a_key` in
crates/api/tests/http/access.rs, which are expected to fail. The first binds the shared listener to loopback.
