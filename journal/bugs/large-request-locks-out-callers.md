# One valid large request gave all other callers 429

Status: fixed.

**Found by** two model-run testers, at aaf55d4e. Known as a part of G47.

**How it showed.** During one chat with 29 photographs, every request of another key was refused. Thirteen bytes of an upload that announced 32 MB also failed another key's running answer.

**Cause.** The largest valid body exceeds all memory for open requests, so a caller that held nothing could exceed the limit, which left nothing for others. A body was charged its announced length.
It also kept its permit to be read while its files were decoded, so three callers could hold all permits for large bodies, and four all those for small ones.

**Fix.** One request at a time that exceeds its caller's share is counted outside the limit, which keeps the earlier bound on the total. A body is charged as it arrives, and gives up its permit while its files are decoded.

**Cost.** A second request of that size gets 429 until the first has ended, as before. One caller can now hold such a request and its share together.

**Tests.** `test_largest_body_stops_no_other_caller` and `test_requests_that_wait_for_a_decoder_stop_no_other_body` in tests/clients/media/test_attachment_limits.py; `largest_request_takes_nothing_from_other_callers` in crates/api/src/open_requests.rs.
