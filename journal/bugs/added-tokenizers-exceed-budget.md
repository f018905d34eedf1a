# Added models' tokenizers took a stage beyond its budget

Status: fixed. [A single tokenizer that does not fit](tokenizer-of-node-without-layers.md) has a file of its own.

**Found by** a model-run tester, at aaf55d4e. Known as G50.

**How it showed.** A stage had 138 of 145 MB assigned. Eight models with vocabularies of 151,936 tokens were added, and ran elsewhere. The stage grew to 194 MB.

**Cause.** Every node built and kept every added model's tokenizer, and a plan reserves one only on that model's stages.

**Fix.** A node keeps each model's entry of `/v1/models`, and loads a tokenizer on demand. Those that no stage has reserved share the ledger's free memory and 12 MB of the overhead.
Unused ones are evicted for another, or for a chain. The same stage now has 156 MB.

**Rejected.** Reserving them in every plan: `model add` would then move the default model's layers.

**Cost.** On a node without free memory, a request may load its tokenizer first. If open requests hold other large ones, it waits for them, and gets 503 after 30 s. A budget of several GB has the room in its unassigned 3%.

**Test.** `tokenizers_of_added_models_stay_within_the_overhead_of_a_node_without_free_memory` in crates/layerpool/tests/cluster/model_sources.rs.
