# A response format's description never reached the model

Id: clients-7. Status: fixed.

Found by a model-run test of the clients. `json_schema.description`, a tool's `input_examples` and `reasoning.enabled`
had no effect, and without a user message the prompt had no schema at all.

**Cause.** The fields were never read, and the schema was appended only to an existing user message.

**Fix.** The description joins that of the schema, the examples join the tool's description, and `reasoning.enabled` is
a thinking switch. A conversation without a user message gets one for the schema. The other fields of `reasoning`,
`text` and `stream_options` are now listed as ignored: SDKs send hints there, such as `summary`, and refusing them would
break clients.

**Cost.** Longer prompts for these requests.

**Test.** `descriptions_of_formats_and_tools_reach_the_model` in crates/api/tests/http/chat_format.rs.
