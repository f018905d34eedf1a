# An added model answered 503 although it could serve

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G64.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With the default model's weights, while that had no chain | The router was guessed from the hash | The selected model says whether it is added |
| For good, after a `model add` with a context that cannot fit, which exited with 0 | Nothing compared the replacement with the free memory | The command searches a placement first, and without one changes nothing |
| After 15 s, while its machine reloaded | Its chain never counted as broken | It has the [default model's verdicts](added-model-short-outages.md), so requests wait |
| After new options, while a stream held the memory | It had no chain until the stream ended | The successor is pending meanwhile, so requests wait |

**Cost.** The search uses the budgets that the command's node knows, and can refuse while a needed machine is absent. A new name still waits for room.

**Tests.** In tests/clients/media/test_added_models.py: `test_added_model_with_the_default_weights_serves_while_the_default_has_no_chain`, `test_replacement_that_cannot_fit_is_refused`,
`test_request_waits_while_an_added_model_reloads` and `test_request_waits_for_new_options_whose_memory_a_stream_holds`.
