# Anthropic's `oversized_image` was ignored

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as the second half of G79.

**How it showed.** An image of 5,000 x 3,000 pixels with `transformations.oversized_image: "error"` was scaled down and answered.

**Cause.** An image part was replaced before any parser saw its other fields.

**Fix.** It gets 400 with its size and the largest that fits, also inside a result. So does an unknown value.

**Cost.** None.

**Test.** `test_oversized_image_is_refused_if_the_client_asks_for_that` in tests/clients/media/test_attachment_limits.py.
