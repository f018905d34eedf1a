# DeepSeek V4's checkpoints and Kimi K2.5 get tools in another form than their publishers'

Status: partly fixed. A DeepSeek V4 directory without its encoder keeps the built-in words, and status names that file for the default model; `checkpoint_without_its_instructions_does_not_get_other_words` is the expected failure.

**Found by** a model-run tester, at aaf55d4e. Known as H18 and J16.

**How it showed.** The built-in template of DeepSeek V4 has its own words for tools and for the effort. Kimi K2.5 gets JSON where its Python code writes TypeScript. The effect on the real models is unknown.

**Cause.** Both publishers ship that text in Python code, which a node does not run.

**Fix.** crates/chat/src/typescript_tools.rs supplies `tools_ts_str` to a template that names it. For 1,000 random lists of tools its text equalled that of the encoder in the Python package `tinker-cookbook`, including the 93 for which both leave the template to write JSON.

DeepSeek's paragraphs are not copied. crates/model/src/safetensors/deepseek_v4_wording.rs reads the constants from the checkpoint's own `encoding/encoding_dsv4.py`, which also follows the two sets of efforts that its releases have. The former shard is an incomplete encoding, so status names `model set`. No real weights were run.

**Failed attempt.** 7afbd4ce refused to select a directory that has neither that file nor a template. A checkpoint that Transformers has saved is such a directory, so `up` ended for a model that earlier releases served, and whose prompts without tools or an effort are exact. The reproduction of an earlier bug stopped working. Refusing only those requests would also refuse them for every model that an earlier release selected. The refusal was removed.

**Cost.** Prompts with tools or an effort change once. A DeepSeek V4 checkpoint gets another hash.

**Tests.** `kimi_template_gets_its_tools_as_typescript` in crates/chat/tests/chat/prompts.rs, and `template_has_the_instructions_of_the_checkpoint` in crates/model/src/tests/deepseek_v4.rs.
