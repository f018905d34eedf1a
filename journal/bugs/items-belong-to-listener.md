# `item_reference` items belonged to a listener

Id: F90. Status: fixed.

**Found by** a model-run test of access control.

**Symptom.** A personal key could not refer to its own item on the node's other listener, or after the shared listener had been
replaced by `share --stop` and `share`, or by a change of the gateways.

**Cause.** Each listener built its own router, and the router created the cache. Each listener could thus also hold 4 MiB.

**Fix.** The cache is part of the state that all listeners of a node share.

**Cost.** None.

**Test.** `item_reference_resolves_on_another_listener` in `crates/api/tests/http/access.rs`.
