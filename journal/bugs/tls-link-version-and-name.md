# A TLS link served TLS 1.2, and named `localhost`

Status: fixed. Known as the first halves of G51 and G79.

**Found by** two model-run testers.

**How it showed.** The manual promises only TLS 1.3. A certificate that lists `localhost` first gave a link that no other machine can use.

**Cause.** The listener took the library's default versions, and the first name that is no wildcard.

**Fix.** It offers TLS 1.3 alone, and skips names of loopback. Without another name, the link has the machine's addresses.

**Cost.** Clients without TLS 1.3 are refused.

**Test.** `link_with_a_certificate_never_serves_plain_http` in crates/layerpool/tests/cluster/access/tls.rs.
