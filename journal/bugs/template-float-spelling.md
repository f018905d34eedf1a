# A template spells a small float differently from Transformers

Status: fixed. Known as J17 and H19.

**Found by** a model-run tester, at eeb1596.

**How it showed.** With Qwen3.5's template, a history whose call has the argument `1e-07` gave a prompt that is four bytes longer than Jinja's. That matches `0.0000001`.
The other 37 calls gave equal lengths, as did this one in the templates that use `tojson`.

**The cause.** The `string` filter formats a float as Rust does, and not as Python does.

**Fix.** A float is printed as Python prints it, by itself and within a list or dictionary.

**Test.** `environment_behaves_like_transformers` in crates/chat/tests/chat/main.rs.
