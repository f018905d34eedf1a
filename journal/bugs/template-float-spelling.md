# A template spells a small float differently from Transformers

Status: fixed for a float by itself. One inside a printed list or dictionary keeps the spelling of minijinja.

**Found by** a model-run tester, at eeb1596.

**How it showed.** With Qwen3.5's template, a history whose call has the argument `1e-07` gave a prompt that is four bytes longer than Jinja's. That matches `0.0000001`.
The other 37 calls gave equal lengths, as did this one in the templates that use `tojson`.

**The cause.** The `string` filter formats a float as Rust does, and not as Python does.
