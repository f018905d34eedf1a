// test_added_models.py starts this, with a node whose cluster has the added model "small".

import assert from "node:assert/strict";
import { testPage } from "./browser.js";
import { sendMessage } from "./chat_page.js";

testPage("the dashboard lists an added model", async (page) => {
  await page.goto(process.env.ADDED_MODEL_URL);
  await page.getByRole("region", { name: "Added models" }).getByText(/small · chat · .* serving on node-/).waitFor();
});

testPage("the chat page sends the selected model, also after a reload", async (page) => {
  await page.goto(`${process.env.ADDED_MODEL_URL}/chat`);
  const selector = page.getByRole("combobox", { name: "Model" });
  await selector.selectOption("small");
  await page.reload();
  await selector.waitFor();
  assert.equal(await selector.inputValue(), "small");
  const [request] = await Promise.all([page.waitForRequest("**/chat/completions"), sendMessage(page, "Hello")]);
  assert.equal(request.postDataJSON().model, "small");
});
