# A mirror's 403 for an unused file refused the model

Id: upgrade-6 (remainder). Status: fixed.

**Found by** a model-run test of upgrades, hubs and removals.

**How it showed.** A mirror that lists no sizes answered 403 for a file that the model does not use, and the model could not be opened.

**Cause.** The size of each file that could belong to a model is requested, and a 403 for any of them failed the whole list.

**Fix.** Such a file keeps an unknown size, as after a 404. A model that needs it fails with its name and the advice to set a token, and each later use asks again.
The list still fails if no file has a size, which suggests a missing token, or if the Hugging Face cache has the forbidden file, so that this cache is used alone as before.

**Cost.** Each opening of such a repository repeats the refused requests, which takes 0.7 s or more.

**Test.** `mirror_that_fails_for_an_unused_file_supplies_the_model` and `forbidden_file_of_a_mirror_is_named_and_is_used_once_it_is_permitted` in crates/model/src/tests/hub_faults.rs.
The case of the Hugging Face cache has no test.
