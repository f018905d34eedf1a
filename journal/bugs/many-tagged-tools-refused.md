# Hundreds of strict tools were refused in the tagged formats

Id: break3-models, a declared cost (a regression). Status: fixed.

Found by a model-run test of the fixes for tool calls.

**Symptom.** With thinking, 256 strict tools of 8 distinct parameter names each got `invalid_schema` in GLM's format, and 320 in
Qwen3-Coder's. The last release accepted them.

**Cause.** The fixes for [closing tags](closing-tag-in-argument.md) and [drafts in the reasoning](calls-lost-or-invented.md) need
three rules for each string argument, about 100 bytes where 70 had sufficed. One limit of 256 KiB applied both to the schemas and to the
grammar that is generated from them.

**Fix.** The grammar has a limit of its own, 512 KiB, which is more than those rules add. The schemas keep theirs, which also bounds the
depth of references and so a worker's stack. With a scripted model, 500 tools of 7 parameters and 8 tools of 400 gave their call within a
second in all three formats. The last release refused the former.

**Cost.** A request can keep a grammar of twice the size in memory. That is charged to the existing limits on open requests and on a chain's queue.

**Test.** `grammar_with_reasoning_fits_400_tools_with_distinct_parameter_names` in crates/model/tests/chat/calls.rs.
