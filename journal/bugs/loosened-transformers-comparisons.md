# Comparisons with Transformers were made easier, and a test of a standby waited longer

Status: fixed. Known as H61 to H64.

**Found by** a model's review of changed tests.

**How it showed.** After failures, some cases activated all experts, Transformers continued with layerpool's selected positions, quantized weights got a limit of 20%, and DeepSeek V4's FP8 case a smaller model.

**Restoring them failed again**, with the same figures: 2.4% for Kimi, 3.8% and 4.6% for GLM, 27% for DeepSeek V4, and 4 of 18 cases of prediction layers. The original form is wrong. The cache has 16 bits, so the two programs can resolve a near tie between experts or positions differently, and with random weights one such row changes all later logits.

**Replacement.** `compare_layers.py` has the original cases, with sparse routing and Transformers' own selections. Each layer of Transformers gets layerpool's input rows, so nothing spreads. The limit of 2% then holds for every row of every layer, not for a median, unless Transformers' own scores tie in that row. Of 36,000 rows, 33 differ, each with a tie. The largest error without one is 0.35%. The prediction layers route sparsely again. Transformers computes their inputs through all layers by itself, and takes a row from layerpool only where it differs after a tie of its own scores: 3 of 3,840 rows. Their largest error is 0.69%. For a time it took all of layerpool's last rows, which was less independent.

With 8-bit inputs no implementation meets 2%: Transformers itself loses 1.2 to 11.5% in one layer if its inputs are rounded by the same rule. layerpool may lose at most 1.1 times that, and loses 0.99 to 1.02 times. The eased cases remain as further checks of whole models.

**Planted errors** that each fail it: a router's bias or an indexer's bias times 0.9, and the experts' output times 1.02 or, for DeepSeek V4, 1.03.

**The standby (H64).** The original set-up failed in five of six runs, exactly those in which status showed that the standby lacked all 39 MB of shards. The killed machine then had the only copy, so no chain could continue, and the stream ended with an explicit error. That set-up is a case again, in which the machine restarts and the stream must equal the reference.

**Cost.** About a minute in CI.
