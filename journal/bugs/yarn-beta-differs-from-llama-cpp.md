# A GGUF file with `yarn_beta_fast` gives other results than in llama.cpp

Id: a lead of s3-clients' comparison of GGUF keys. Status: refuted; llama.cpp ignores the key.

**Found by** a model-run comparison of generated GGUF files with llama-server.

**Check.** Random two-layer models with a YaRN factor of 4, against conda-forge's llama-server (3c585b3). The largest difference in the top five log-probabilities:

| Model and key | llama.cpp with and without the key | layerpool and llama.cpp | The same, with `--yarn-beta-fast` or `--yarn-beta-slow` set to the file's value |
| --- | --- | --- | --- |
| `llama`, `yarn_beta_fast` 4 | 0 | 1.21 | 0.0006 |
| `llama`, `yarn_beta_slow` 8 | 0 | 1.51 | 0.0014 |
| `qwen3`, `yarn_beta_fast` 4 | 0 | 0.42 | 0.0002 |
| `qwen3`, `yarn_beta_slow` 8 | 0 | 0.12 | 0.0004 |

**Cause.** llama.cpp's converter copies both values from `config.json`, where Transformers applies them. Its loader reads them for a few other architectures only, and uses 32 and 1 here.

**Decision.** No change. layerpool computes what the model declares, in both formats, and equals llama.cpp once that is given the same values. The manual now names the difference.
