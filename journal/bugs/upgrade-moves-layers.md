# An upgrade changed the stages, although the changelog said that it kept the plan

Status: fixed in the changelog. The nodes behaved correctly.

**Found by** a model-run test of upgrades on tight budgets.

**Cause.** Wire version 9 reserves memory for the tokenizer and a grammar worker. A stage that no longer fits must move, since no plan may exceed a budget.

**Check.** SmolLM2-135M on three nodes of 574afca, one run each. With 300 MB the stages stayed, and the first grew by 82 MB. With 215 MB that growth did not fit the
first stage's 156 MB, and layers moved. From aaf55d4e, four clusters with tight budgets kept their plan and its epoch.

**Test.** `cluster_of_version_5_keeps_its_plan_its_models_and_the_effect_of_every_command` in crates/layerpool/tests/cli/data_directory/version_5.rs.
