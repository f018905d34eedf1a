# A call whose arguments had another key was returned without them

Id: s4-clients 6. Status: fixed. Every key is now compared with the [normalized schema](../call-syntax.md) (`call_with_any_misplaced_parameter_is_text`). Only `"type": "function"`, which Llama writes, is no argument unless the function requires a `type`. "What remains" describes the earlier state.

**Found by** a model-run test of the clients, with a scripted model.

**How it showed.** For `{"name": "list_files", "path": "/a"}`, or with `"args": {...}`, the client got `list_files({})` and no text.

**Cause.** The parser read `arguments` or `parameters`, took their absence for `{}`, and ignored other keys.

**Fix.** A call with empty arguments is malformed, and so returned as text, if it has a further key other than `id`, `type` and `index`. So is a call with arguments, if that key
is a declared parameter that they omit, such as `dry_run`. A model that read the first fix pointed out this case. Other keys are ignored.

**What remains.** A model-run test (s4-break-last 1) showed that such a parameter is still dropped if its name is `id`, `type` or `index`, or if a `$ref` or `allOf` at the schema's top
declares it. No fix was tried. `call_with_a_misplaced_parameter_named_index_is_text` is the expected failure.

**Cost.** A call without arguments to which the model adds a key of its own, such as `reason`, is now text.

**Test.** `call_with_misplaced_arguments_is_text` in crates/model/tests/chat/calls.rs.
