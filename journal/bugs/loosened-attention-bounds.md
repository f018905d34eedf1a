# The accuracy bounds of attention were raised up to 40 times

Id: KB39. Status: fixed. The loss of accuracy itself [was fixed later](long-context-logit-error.md). The original bounds now hold against exact operands, so `attention_rounding.rs` is deleted.

**Found by** a model's review of changed tests. The relative error of long contexts went from 1e-3 to 4e-2, and that with an outlier from 5e-3 to 2e-2.

**Cause.** Distant chunks got 8-bit operands, and the bounds were fitted to the result. A defect of up to 3% could then hide in the rounding noise.

**Fix.** `attention_rounding.rs` computes attention in `f64` with the same 8-bit operands, and shares no code with the kernel. The original bounds hold
against it. It also predicts the error against exact operands, from a variance of step²/12 for each rounding. The measured error may exceed that by
three standard deviations of a chi-squared sum with one term for each query. The fitted bounds remain too.

| Case | Against rounded operands; bound | Against exact ones; predicted |
| --- | --- | --- |
| 3,000 positions | 7.5e-5; 1e-3 | 2.9e-2; 2.6e-2 |
| 900 latent positions | 5.1e-4; 1e-3 | 1.8e-2; 1.9e-2 |
| An outlier | 1.0e-3; 5e-3 | 6.2e-3; 6.6e-3 |

The reference treats 16-bit operands as exact. It is not applied to the test of a key bias of 300, which was never loosened, and where those differ by 3.9e-3.

**Cost.** None. No result bit changed.

**Tests.** `attention_matches_double_precision` and `outlier_channels_and_a_dominant_position_stay_accurate`. With a gain of 1.4% in the distant
chunks' exponential, both pass their fitted bounds and fail the restored ones.
