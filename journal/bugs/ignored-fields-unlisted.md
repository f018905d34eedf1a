# Ignored fields of `thinking` and `output_config` were not listed

Id: s3-clients, a minor find. Status: fixed in the manual.

Found by a model-run test of clients.

**How it showed.** `thinking.display: "omitted"` and unknown fields of `output_config` had no effect. A parameter must be honoured, listed as
ignored or refused.

**Cause.** The list of ignored fields named only the objects of OpenAI's protocols.

**Fix.** It names these two as well. Refusing them would fail requests that work today. Omitting the reasoning would remove it from the
history that a client sends back, since no signature holds it here.

**Cost.** None. No code changed, so there is no test.
