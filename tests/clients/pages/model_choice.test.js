// The model that the chat page's selector shows is the one that answers, and each answer names its model.

import assert from "node:assert/strict";
import { testPage } from "./browser.js";
import { SCRIPTED_CHAT_URL, clickButton, completeTurn, holdRequests, mockModels, readMessages, recordRequests, waitForState } from "./chat_page.js";

const getSelector = (page) => page.getByRole("combobox", { name: "Model" });
const readAnswerModels = (page) => page.locator(".answer-model").allTextContents();

async function openChat(page, selectedId) {
  const models = [{ id: "large" }, { id: "small", context_length: 500 }];
  await mockModels(page, models);
  await page.goto(SCRIPTED_CHAT_URL);
  await getSelector(page).selectOption(selectedId);
  return models;
}

testPage("the default model's answer for a removed model is not shown", async (page) => {
  const models = await openChat(page, "small");
  await completeTurn(page, "[[One]]");
  models.pop();
  await completeTurn(page, "[[Two]]", "failed");
  await page.getByText("The model “small” is not served.").waitFor();
  await page.reload();
  await getSelector(page).locator("option:checked", { hasText: "small (not served)" }).waitFor({ state: "attached" });
  assert.deepEqual(await readMessages(page, ".assistant"), ["One", ""]);

  await getSelector(page).selectOption("large");
  await clickButton(page, "Retry");
  await waitForState(page, "complete");
  assert.deepEqual([await readMessages(page, ".assistant"), await readAnswerModels(page)], [["One", "Two"], ["small", "large"]]);
});

testPage("a conversation keeps its model when another conversation selects a different one", async (page) => {
  await openChat(page, "small");
  await completeTurn(page, "First [[One]]");
  await clickButton(page, "New chat");
  await getSelector(page).selectOption("large");
  await completeTurn(page, "Second [[Two]]");
  await clickButton(page, /^First/);
  assert.equal(await getSelector(page).inputValue(), "small");
  await completeTurn(page, "[[Three]]");
  assert.deepEqual(await readAnswerModels(page), ["small", "small"]);
});

testPage("a conversation with the default model follows a change of that model, and names both", async (page) => {
  const models = await openChat(page, "large");
  await completeTurn(page, "[[One]]");
  models[0] = { id: "larger" };
  await completeTurn(page, "[[Two]]");
  assert.deepEqual(await readAnswerModels(page), ["large", "larger"]);
  await getSelector(page).locator("option:checked", { hasText: "larger" }).waitFor({ state: "attached", timeout: 5000 });
});

for (const [refusal, state] of [["invalid_request", "failed"], ["context_length_exceeded", "refused"]]) {
  testPage(`Retry asks the selected model after ${refusal}`, async (page) => {
    const models = await openChat(page, "small");
    models[1].refusal = refusal;
    const requests = recordRequests(page);
    await completeTurn(page, "[[One]]", state);
    await getSelector(page).selectOption("large");
    await clickButton(page, "Retry");
    await waitForState(page, "complete");
    assert.deepEqual([requests.length, await readAnswerModels(page)], [2, ["large"]]);
  });
}

testPage("a question that precedes the list of models goes to the chosen model", async (page) => {
  await openChat(page, "small");
  await holdRequests(page, "**/v1/models");
  await page.reload();
  const requests = recordRequests(page);
  await completeTurn(page, "[[One]]");
  assert.deepEqual([requests[0].model, await getSelector(page).inputValue()], ["small", "small"]);
});

testPage("the welcome text names the selected model, and the context's limit is that of the answer's model", async (page) => {
  const models = await openChat(page, "small");
  assert.match(await page.locator("#model-name").textContent(), /^small, /);
  await completeTurn(page, "[[One]]");
  models[1].refusal = "context_length_exceeded";
  const releaseRequests = await holdRequests(page, "**/chat/completions");
  await completeTurn(page, "[[Two]]", "active");
  await getSelector(page).selectOption("large");
  releaseRequests();
  await waitForState(page, "refused");
  assert.match(await page.locator(".notice.refused").textContent(), /the model holds 500 tokens/);
  assert.match(await page.locator("#context-usage").textContent(), /of 500 tokens used/);
});
