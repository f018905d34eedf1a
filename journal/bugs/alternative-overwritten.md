# `top_logprobs` had the wrong value for two alternatives with one text

Id: s3-clients-4. Status: fixed.

Found by a model-run test of clients.

**How it showed.** With a SentencePiece vocabulary, `/v1/completions` gave -0.0008 for "A" in `token_logprobs`, and -9.6 for "A" in `top_logprobs`.

**Cause.** That endpoint's alternatives are an object whose keys are texts. `A` and `<0x41>` have one text, as do all padding rows, and the less likely
token overwrote the other.

**Fix.** The most likely token of a text keeps the entry. The other protocols use arrays, and were right.

**Cost.** None. Such an object still has fewer entries than were requested, since its keys must differ.

**Test.** `streams::most_likely_of_the_alternatives_with_one_text_gives_its_log_probability` in crates/api/tests/http.
