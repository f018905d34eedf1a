# No command could use a TLS link

Status: fixed.

**Found by** a model-run tester of the clients.

**How it showed.** `chat --api https://...` failed with `UnknownIssuer` for every certificate.

**Cause.** The client had an empty list of roots, so that it starts on a system without any.

**Fix.** An `https` address uses the system's roots, or `SSL_CERT_FILE`.

**Cost.** None.

**Test.** `link_with_a_certificate_never_serves_plain_http` in crates/layerpool/tests/cluster/access/tls.rs.
