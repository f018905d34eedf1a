# A prompt depended on the free memory of the node that received it

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G27, and as the image of G70.

**How it showed.** A valid photograph in a tool's result became a notice on a node with 100 MB, so one seed gave two texts. An image that could be decoded but not scaled got a 400 in every later turn.

**Cause.** A worker's heap limit counted as a fault of the file, whatever that limit was. So did its CPU time, and a system's refusal of memory or of a thread. The cache of texts also ignored the model's limit on their length.

**Fix.** Only what fails on every node becomes a notice: a damaged file, or one that exceeds the fixed 768 MiB. A lower heap limit gives 503 and names `--memory`. So does the CPU limit inside a result.
Any failure to scale an image that was decoded is a 503, and scaling has 30 s of CPU time.

**Cost.** A conversation whose result has such a file gets 503 from a small or slow node, where it got an answer without the file. A file that exceeds the CPU limit on all nodes must be removed from it.

**Tests.** `test_lack_of_memory_is_a_retryable_error_and_only_the_fixed_limit_gives_a_notice` and `test_image_that_is_decoded_but_cannot_be_scaled_gets_a_retryable_error` in tests/clients/media/test_attachment_limits.py.
The first replaces the case of `test_unreadable_documents_are_refused_with_their_cause` that expected 400 from a node with 100 MB. The CPU limit has no test.
