# DeepSeek V4's checkpoints and Kimi K2.5 get tools in another form than their publishers'

Status: open.

**Found by** a model-run tester, at aaf55d4e. Known as H18 and J16.

**How it showed.** The built-in template of DeepSeek V4 has its own words for tools and for the effort. Kimi K2.5 gets JSON where its Python code writes TypeScript. The effect on the real models is unknown.

**Cause.** Both publishers ship that text in Python code, which a node does not run.

**Fix.** None was tried. The exact text would have to be copied from that code, and no weights or prompts of these models were available to check a reimplementation against. A GGUF file, or a `chat_template.jinja` beside the weights, supplies DeepSeek's text.

**Cost.** None.

**Tests.** `kimi_template_gets_its_tools_as_typescript` in crates/chat/tests/chat/prompts.rs is the expected failure.
