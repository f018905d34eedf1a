# An added model answered requests for the default model's name

Status: fixed.

**Found by** a model-run tester, at eeb1596.

**How it showed.** `layerpool model set` selected other weights with the name of an added model. `/v1/models` then listed that id twice, and a request for it got the added model's text.

**Cause, from the code.** Only `model add` compares the names.

**Fix.** `model set` refuses such a model. Where `up --model` or a merge causes the conflict, the name means the default model, and `/v1/models` lists it once.

**Test.** `test_models_keep_their_order_names_and_distinct_epochs` in tests/clients/media/test_added_models.py. It covers the refusal.
