# A node that missed a replacement answered with the former weights

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G18.

**How it showed.** A node was off or frozen during `model add V2 --name chat` and `model add V1 --name chat-old`. On its return, 11 to 16 requests for `chat` got V1's text, status 200 and `"model": "chat"`, in 4 of 4 runs.

**Cause.** The node resolved the name once, in its outdated view, and routed the request by the model's hash, which led to the chain of `chat-old`. The first stage checked only names that the client's node did not know.

**Fix.** Every request carries its name and the model that it selected (`ResolvedName`). The first stage applies the same rules (`node/model_names.rs`) to its own view, and answers `ModelChanged` if the result differs.
The client's node then resolves the name again. The node of an embedding model checks likewise. An embedding request whose model is replaced now gets `model_changed` at once; it had waited 45 s for the former weights.

**Cost.** About 70 bytes in each submission, in the new wire version.

**Tests.** `test_node_that_missed_a_replacement_never_answers_with_the_former_weights` in tests/clients/media/test_model_names.py, and `test_request_fails_at_once_when_its_model_is_replaced` in test_embeddings.py.
