# `synthetic:moe` was 1.06% from llama.cpp's perplexity

Id: KB27. Status: traced to the noise of the measurement. Nothing was changed, and the limit is still 1%.

**Found by** a model-run comparison over 48 chunks of Vim's manual: 536.4 against 530.8.

**Cause.** In 96 random layers, any difference in rounding selects other experts, after which each position's log-probability differs by about 0.5.
llama.cpp does that to itself. These runs used `usr_02.txt` to `usr_09.txt` of Vim 9.0, and llama.cpp's build 9222 without BLAS:

| Compared with llama.cpp `-fa on` | Chunks | Perplexities | Mean divergence | Deviation at one position | Standard error at 48 chunks |
| --- | --- | --- | --- | --- | --- |
| llama.cpp `-fa off` | 13 | 515.1 and 511.4: 0.73% | 0.09 | 0.43 | 0.39% |
| The engine | 48 | 535.8 and 534.9: 0.18% | 0.13 | 0.52 | 0.47% |

The first run was stopped for lack of time. Today's engine passes. The failure was 2.3 standard errors from zero, and the two other runs 0.4 each. With this
noise, a correct engine misses 1% on about one text in thirty, and llama.cpp would miss it against itself on about one in a hundred. The three runs do not exclude a bias of about 0.5%.
Without the selection of experts, the [small `qwen3moe`](loosened-llama-cpp-limits.md) agrees within the limits of a dense model.

**Not done.** 192 chunks would make the limit four standard errors. llama.cpp needed over 15 minutes for 48 on one core, so that was not run.

**Test.** `real_models_are_within_one_percent_of_the_perplexity_of_llama_cpp`, with this file in `LAYERPOOL_TEST_MODELS`. It now prints the standard error, so that a failure can be told from noise.
