# An added model's conversations were not stored

Status: fixed.

**Found by** a model-run tester, at eeb1596.

**How it showed.** On three machines, an added model's host had stored 0 bytes 8 s after a prompt of 1,219 tokens, and computed all of it again after a restart, in four of five runs.
On the default model's own machine, 1,218 tokens were cached in all four runs.

**Cause, from the code.** `update_page_sources` derives the page store's capacity from the default model's layers and backups on that node, and added models prefer nodes without such layers.

**Fix.** The capacity includes 16 contexts for each session of the added models' stages. Their pages are not copied to other machines.

**Test.** `test_spare_stores_the_pages_of_its_added_model` in tests/clients/media/test_added_models.py.
