# A blocked read of one model's source kept its memory and all uploads

Status: fixed.

**Found by** a model-run tester.

**How it showed.** An added model's hub or network share stopped answering. The default model's repair, `pause` and `model set` then waited for as long.

**Cause.** A load's thread could not be cancelled, and held the memory of its stage. An upload awaited its read without a timeout, and each retry took another upload.

**Fix.** A load receives its bytes from a reading thread, and stops waiting once it is cancelled. An upload's read times out with its peer, and further reads of that model fail until it returns.

**Cost.** Each load copies its bytes once more, through up to 768 kB of buffers for each thread. A blocked thread stays until its read returns.

**Test.** `reader_delivers_all_bytes_and_a_cancellation_ends_a_blocked_read` in node/models, and `source_that_hangs_keeps_no_upload_from_another_model` in the store.
