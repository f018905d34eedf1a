# Two RoPE settings were neither applied nor refused

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as a part of G42.

**How it showed.** DeepSeek V4 with nested `rope_parameters` and no `attention_factor` had an error of 48% against Transformers. A Qwen3.5 vision tower with another `rope_theta` had 31%. No published checkpoint is known to have either.

**Cause.** The flat form's default of 1 was applied to both forms, and the tower's base was a constant.

**Fix.** The nested form has YaRN's usual default, and another base of the tower is refused by name.

**Cost.** None for published checkpoints.

**Test.** `only_the_flat_rope_parameters_default_to_an_attention_factor_of_one` and `other_rope_base_of_a_vision_tower_is_refused` in crates/model/src/tests.
