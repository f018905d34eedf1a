# Numbers in a call's arguments were rounded

Id: F35 (arguments). Status: fixed.

Found by a model-run test of the clients. The parcel number 9400111899223197428490 arrived as 9.400111899223197e+21. The
same happened to an earlier call on its way into the prompt.

**Cause.** Arguments were parsed into a `serde_json::Value` and written again: in the output parser, in the response of
`/v1/messages`, in the request's body and for the template.

**Fix.** Sampled arguments stay text, from which only whitespace is removed. Arguments that a request has as an object
are taken from the body's text if they have such a number. It passes through the template as a marked string, whose
quotes are removed afterwards.

**Rejected.** serde_json's `arbitrary_precision`, which changes untagged enums, `flatten`, minijinja and llguidance
across the workspace.

**Cost.** Sampled numbers keep their spelling (`1.50`), and a repeated key is passed on. Integers beyond 64 bits in a
tool's schema, or in a result that is JSON instead of text, are still rounded in the prompt.

**Test.** `numbers_keep_their_digits` in crates/model/tests/chat/calls.rs; `numbers_in_earlier_calls_keep_their_digits`
in crates/model/tests/chat/prompts.rs; `call_has_the_sampled_digits_in_every_protocol` and
`arguments_that_are_an_object_reach_the_model_with_their_digits` in crates/api/tests/http/chat_format.rs.
