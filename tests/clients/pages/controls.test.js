// Repeated clicks, scrolling and small screens on the chat page.

import assert from "node:assert/strict";
import { DEVICES, openTab, testPage } from "./browser.js";
import * as chat from "./chat_page.js";

const { SCRIPTED_CHAT_URL, clickButton, completeTurn, getComposer, readMessages, sendMessage, waitForAnswerText, waitForState } = chat;

testPage("a double click on Stop keeps the draft", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await sendMessage(page, "[wait 600] [[Never]]");
  await getComposer(page).fill("[[Draft]]");
  await clickButton(page, "Stop");
  await waitForState(page, "stopped");
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await completeTurn(page, "[[Later]]");
  assert.deepEqual(await readMessages(page, ".user"), ["[wait 600] [[Never]]", "[[Later]]"]);
});

testPage("another version of an early answer is shown at the same position", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, "[[Early]]");
  await completeTurn(page, `[[${"line\n\n".repeat(100)}end]]`);
  await page.getByRole("button", { name: "Regenerate" }).first().click();
  await page.getByText("2 / 2").waitFor();
  await waitForState(page, "complete");
  await clickButton(page, "Previous version");
  await waitForAnswerText(page, "end");
  await readMessages(page);
  await page.evaluate(() => new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve))));
  assert.equal(await page.locator("#transcript").evaluate((transcript) => transcript.scrollTop), 0);
});

testPage("a phone types line breaks, and lists its conversations", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await getComposer(page).pressSequentially("[[One]]\nmore");
  assert.equal(await getComposer(page).inputValue(), "[[One]]\nmore");
  for (const title of ["One", "Two", "Three", "Four"]) {
    await completeTurn(page, `[[${title}]]`);
    await clickButton(page, "New chat");
  }
  await clickButton(page, "Conversations");
  const hasNoOverflow = (list) => list.clientHeight >= list.scrollHeight && list.clientWidth >= Math.max(300, list.scrollWidth);
  assert.ok(await page.locator("#conversations").evaluate(hasNoOverflow));
  await clickButton(page, "[[Two]]");
  await waitForAnswerText(page, "Two");
  assert.ok(await page.locator("#conversations").isHidden());
}, DEVICES[1][1]);

testPage("the end of an earlier link does not explain a later network error", async (page) => {
  const error = { message: "ended", code: "sharing_ended", retryable: false };
  await page.goto(`${SCRIPTED_CHAT_URL}#key=lp-old`);
  await page.route("**/chat/completions", (route) => route.fulfill({ status: 401, json: { error } }));
  await completeTurn(page, "[[One]]", "failed");
  await clickButton(page, "Close");
  await (await openTab(page, SCRIPTED_CHAT_URL)).evaluate(() => localStorage.setItem("key", "lp-new"));
  await page.route("**/chat/completions", (route) => route.abort());
  await sendMessage(page, "[[Two]]");
  await page.getByText("No connection").waitFor();
});
