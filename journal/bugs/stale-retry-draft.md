# A former model's retry draft made a valid request fail

Id: F40. Status: fixed.

**Found by** model-run tests of the cache and under load. A request was interrupted, the model was changed to one with a smaller vocabulary,
and the same request then got a 400 at every attempt, for a token that it did not contain.

**Cause.** The scheduler checked a draft's tokens as if they were the prompt's, and a failure without output kept the draft.

**Fix.** The scheduler drops a draft that has a token outside the vocabulary. Any other draft of another model is harmless, since each
token is verified before it is delivered, so the key did not need the model.

**Cost.** None.

**Test.** `draft_of_a_model_with_a_larger_vocabulary_is_dropped`.
