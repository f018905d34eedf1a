# An added model answered requests for the default model's name

Status: open.

**Found by** a model-run tester, at eeb1596.

**How it showed.** `layerpool model set` selected other weights with the name of an added model. `/v1/models` then listed that id twice, and a request for it got the added model's text.

**Cause, from the code.** Only `model add` compares the names.
