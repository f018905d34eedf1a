# On the chat page, another model answered than the selector showed

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G22.

**How it showed.** The default model answered for a removed model, and for a question that was sent just after a page load. Opening an older conversation continued it with another model, Retry ignored the selector, and no answer named its model.

**Cause.** The choice was one object for all conversations, which each list of models replaced or reset to the default. The response's `model` was not read.

**Fix.** The choice is a name, for each conversation: the tab's own choice, or else the model of the last request. It needs no list, and a name that is not listed stays selected as "not served". A response of another model fails the answer before any text is stored. Each answer stores and shows the response's `model`. Retry with another selection adds a version.
A choice of the default model sends no name, so it follows `model set`. `/v1/models` has `is_default`, since a starting node can list added models first.

**Cost.** Answers that an earlier release stored name no model, because their request's name may be false. If such a conversation named a default model that has been replaced, the user selects a model once.

**Test.** tests/clients/pages/model_choice.test.js.
