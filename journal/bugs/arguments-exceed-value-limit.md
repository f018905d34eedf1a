# JSON inside `arguments` escaped the limit on values

Id: F55 (arguments), connectors-6. Status: fixed.

Found by model-run tests of the clients and of access. An `arguments` text of 2 MB took a node with a budget of 100 MB
to 507 MB.

**Cause.** The limit on JSON values does not look into strings, and this string is parsed into a tree for the template.

**Fix.** The values in all `arguments` texts of a request are counted before that. The limit is one for each token of
the context, which a longer history would exceed anyway, and at least 32,768. Each call counts as three more values:
43,000 calls without arguments had taken a node with a budget of 20 MB to 129 MB.

**Cost.** Such a request gets 413 `body_too_large` instead of 400 `context_length_exceeded`.

**Test.** `values_in_the_text_of_arguments_are_limited` and `calls_without_arguments_count_against_the_limit_on_values` in crates/api/tests/http/chat_format.rs.
