# JSON within the limits took several times the memory bound

Id: F55, apart from JSON text inside `arguments`. Status: fixed.

**Found by** a model-run test of limits.

**How it showed.** Four bodies of at most 261 kB, with nested arrays in `tools`, took a node with a budget of 20 MB to 290 MB.

**Cause.** A one-element array or object takes up to 400 bytes, not 100, and rendering copies tools and arguments several
times. Small bodies, of which three are parsed at once, could have as many values as large ones.

**Fix.** A body with more than 2,048 values is parsed by the one thread of large bodies. Tools, schemas and other
parameters may have 32,768 values, which is over 100,000 tokens, and arguments that are objects count like those in
text. The limit for a whole body no longer grows by four values for each token of context. The worst body that was
found takes that node to 79 MB, where 87 MB are allowed.

A model that read the code found a way around all of these limits: serde_json parses a string under the key
`$serde_json::private::RawValue` as JSON. That key is now refused with `invalid_json`, also inside `arguments`.

**Longer contexts (J31).** The limits on a body's bytes and values grow with the context, and only those of 32k fit the overhead. The worst bodies took 20 bytes for each byte of text, 1,100 for each object in a call's
arguments and 200 for each token id. Above 32k, the part of that estimate beyond 48 MiB is charged to the memory of open requests, as is any body above 2 MiB while it is read. One that cannot fit gets 413.
An ordinary prompt of 500,000 tokens is charged nothing, and a budget of 16 GB holds 900,000 token ids. The test is `largest_bodies_of_a_long_context_fit_the_fixed_overhead`.

**Cost.** 413 beyond the new limits, or `invalid_schema` for a response's schema. A request with many values can wait
for a large body to be parsed.

**Tests.** `deeply_nested_json_fits_the_fixed_overhead` in `crates/layerpool/tests/access/occupancy.rs`, and
`key_that_would_make_the_parser_expand_a_string_is_refused` in `crates/api/tests/http/parameters.rs`.
