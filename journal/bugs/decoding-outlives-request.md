# Files were decoded after their request or key had ended

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G44 and G49.

**How it showed.** 100 cancelled photographs took a node with 950 MB to 1.6 GB, and delayed a request for JSON by 52 s. After `keys revoke`, a request with 100 PDFs was decoded for 10 s more, and answered. No list showed it.

**Cause.** Neither the wait for a worker's memory nor the worker could be cancelled, and each kept its body after the charge had ended. Scaling bypassed the limit on workers. Nothing awaited a request's cancellation before its generation.

**Fix.** Dropping a request ends its wait and kills its worker. A revocation or `cancel` ends a request from its first byte. While its files are read, it is listed as waiting, and charged for its body and its text.
Two workers scale at a time, one for each caller. JSON escapes are removed within the worker's heap limit, instead of in uncharged copies.

**Cost.** Two threads for each running worker.

**Tests.** `test_disconnection_ends_the_worker_that_reads_or_scales_a_file` and `test_revocation_ends_a_request_whose_file_is_being_read` in tests/clients/media/test_attachment_limits.py.
