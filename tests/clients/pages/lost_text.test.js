// The chat page loses no text that was typed or received.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { openTab, testPage } from "./browser.js";
import * as chat from "./chat_page.js";

const { SCRIPTED_CHAT_URL, clickButton, completeTurn, getComposer, readMessages } = chat;
const { recordRequests, sendMessage, waitForAnswerText, waitForState } = chat;

testPage("conversations of release 0.1 open whole and continue", async (page) => {
  // The chat page of that release wrote these entries.
  const entries = JSON.parse(readFileSync(new URL("local-storage-0.1.json", import.meta.url), "utf8"));
  await page.goto(SCRIPTED_CHAT_URL);
  await page.evaluate((entries) => Object.assign(localStorage, entries), entries);
  await Promise.all([page.reload(), openTab(page, SCRIPTED_CHAT_URL)]);
  await getComposer(page).waitFor();
  await page.reload();
  const conversations = Object.keys(entries).sort().reverse().map((key) => JSON.parse(entries[key]));
  const requests = recordRequests(page);
  for (const [index, { messages, firstSentIndex }] of conversations.entries()) {
    await page.locator("#conversations button:first-child").nth(index).click();
    const expectedTexts = messages.map(({ content, reasoning }) => (reasoning ? `Reasoning${reasoning}` : "") + content);
    assert.deepEqual(await readMessages(page), expectedTexts);
    await completeTurn(page, "[[Next]]");
    assert.equal(await page.getByText("This answer is incomplete").count(), messages.filter((message) => message.isUnfinished).length);
    const expectedHistory = messages.slice(firstSentIndex).map(({ role, content }) => ({ role, content }));
    assert.deepEqual(requests.at(-1).messages.slice(0, -1), expectedHistory);
  }
  assert.equal(await page.locator("#conversations li").count(), conversations.length);
});

testPage("two tabs share one conversation's turns and one request", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, "[[One]]");
  const otherTab = await openTab(page, SCRIPTED_CHAT_URL);
  await completeTurn(otherTab, "[[Two]]");
  await page.locator(".answer[data-state=complete]").nth(1).waitFor();
  const requests = recordRequests(page);
  await completeTurn(page, "[gap 1000] [[Thirdly]]");
  await otherTab.locator(".answer[data-state=complete]").nth(2).waitFor();
  await page.reload();
  for (const tab of [page, otherTab]) assert.deepEqual(await readMessages(tab, ".assistant"), ["One", "Two", "Thirdly"]);
  assert.equal(requests.length, 1);
});

testPage("a message that loses a race between tabs stays a draft", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, "[[One]]");
  const tabs = [page, await openTab(page, SCRIPTED_CHAT_URL)];
  const texts = ["[wait 60] [[A]]", "[wait 60] [[B]]"];
  for (const [index, tab] of tabs.entries()) await getComposer(tab).fill(texts[index]);
  await Promise.all(tabs.map((tab) => getComposer(tab).press("Enter")));
  await page.getByText("2 ahead of you").waitFor();
  const drafts = await Promise.all(tabs.map((tab) => getComposer(tab).inputValue()));
  assert.deepEqual([...drafts, (await readMessages(page, ".user"))[1]].sort(), ["", ...texts]);
});

testPage("a conversation that another tab is answering stays deleted", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await sendMessage(page, "[gap 1000] [[abcdefghijklmnopqrstuvwxyz]]");
  await waitForAnswerText(page, "a");
  await getComposer(page).fill("[[Unsent]]");
  const cancellation = page.waitForEvent("requestfailed", (request) => request.url().endsWith("/chat/completions"));
  await clickButton(await openTab(page, SCRIPTED_CHAT_URL), /^Delete/);
  await cancellation;
  await getComposer(page).press("Enter");
  await waitForState(page, "complete");
  await page.reload();
  assert.deepEqual(await readMessages(page), ["[[Unsent]]", "Unsent"]);
  assert.equal(await page.locator("#conversations li").count(), 1);
});

testPage("a new message keeps earlier ones that were refused, stopped or cut off", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  const requests = recordRequests(page);
  const questions = ["brief ".repeat(7000), "[wait 60] [[Never]]", "[gap 1000] [[abcdefghijklmnopqrstuvwxyz]]", "[[Done]]"];
  await completeTurn(page, questions[0], "refused");
  await sendMessage(page, questions[1]);
  await page.getByText("2 ahead of you").waitFor();
  await page.keyboard.press("Escape");
  await waitForState(page, "stopped");
  await sendMessage(page, questions[2]);
  await waitForAnswerText(page, "a");
  await clickButton(page, "Stop");
  await waitForState(page, "stopped");
  await completeTurn(page, questions[3]);
  await page.reload();
  assert.deepEqual(await readMessages(page, ".user"), questions);
  assert.deepEqual(await readMessages(page, ".answer-notice strong"), [
    ...["Too long: the model has not seen this message.", "This message has no answer.", "This answer is incomplete."],
  ]);
  const partialAnswer = (await readMessages(page, ".assistant"))[2];
  const sentTexts = requests.at(-1).messages.map((message) => message.content);
  assert.deepEqual(sentTexts, [questions[2], partialAnswer, questions[3]]);
  assert.deepEqual(await readMessages(page, "article:not(.omitted) .message"), [...sentTexts, "Done"]);
  assert.equal(await page.getByText("Later messages are sent without this turn.").count(), 2);
});

testPage("an unanswered question that the previous release joined to the next one is still sent", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await sendMessage(page, "[wait 60] Document");
  await page.getByText("2 ahead of you").waitFor();
  await page.keyboard.press("Escape");
  await waitForState(page, "stopped");
  await completeTurn(page, "[[Summary]]");
  await page.evaluate(async () => {
    const { listConversations, updateConversation } = await import("/assets/chat/storage.js");
    await updateConversation(listConversations()[0].id, ({ messages }) => {
      messages[0].content = "Document";
      for (const message of messages) delete message.isStandalone;
    });
  });
  await page.reload();
  const requests = recordRequests(page);
  const getSentTexts = () => requests.at(-1).messages.map((message) => message.content);
  await completeTurn(page, "[[Next]]");
  assert.deepEqual(getSentTexts(), ["Document\n\n[[Summary]]", "Summary", "[[Next]]"]);
  assert.equal(await page.locator(".omitted").or(page.getByText("Later messages are sent without")).count(), 0);

  await page.getByRole("button", { name: "Edit", exact: true }).nth(1).click();
  await page.getByLabel("Edited text").fill("[[Shorter]]");
  await page.getByLabel("Edited text").press("Enter");
  await waitForAnswerText(page, "Shorter");
  assert.deepEqual(getSentTexts(), ["Document\n\n[[Shorter]]"]);
});

testPage("answers continue while other conversations are open, beyond the browser's six connections", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  const requests = recordRequests(page);
  const names = ["a", "b", "c", "d", "e", "f", "g"];
  for (const name of names) {
    await sendMessage(page, `${name}: [gap 1000] [[${name.repeat(3)}]]`);
    await clickButton(page, "New chat");
  }
  await page.locator("#conversations:not(:has(.pulse))").waitFor();
  for (const name of names) {
    await clickButton(page, new RegExp(`^${name}:`));
    assert.deepEqual(await readMessages(page, ".assistant"), [name.repeat(3)]);
  }
  assert.equal(requests.length, names.length);
});

testPage("an answer keeps its text and continues after a reload and a closed tab", async (page) => {
  const firstTab = await openTab(page, SCRIPTED_CHAT_URL);
  const requests = recordRequests(page);
  await sendMessage(firstTab, "[gap 1000] [[abcdef]]");
  await waitForAnswerText(firstTab, "abc");
  await Promise.all([firstTab.waitForResponse("**/chat/completions"), firstTab.reload()]);
  assert.match((await readMessages(firstTab, ".assistant"))[0], /^abc/);
  await firstTab.close();
  await page.goto(SCRIPTED_CHAT_URL);
  assert.match((await readMessages(page, ".assistant"))[0], /^abc/);
  await waitForState(page, "complete");
  assert.deepEqual(await readMessages(page, ".assistant"), ["abcdef"]);
  assert.deepEqual(requests.slice(-2), [requests[0], requests[0]]);
});

testPage("an answer continues with the same date after the computer slept overnight", async (page) => {
  await page.clock.install();
  await page.goto(SCRIPTED_CHAT_URL);
  const requests = recordRequests(page);
  await sendMessage(page, "[gap 3000] [[ab]]");
  await waitForAnswerText(page, "a");
  await page.clock.setSystemTime(Date.now() + 86_400_000);
  await waitForState(page, "complete");
  assert.deepEqual(await readMessages(page, ".assistant"), ["ab"]);
  assert.deepEqual(requests, [requests[0], requests[0]]);
});

testPage("retries have the same seed, and never shorten the text", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  const requests = recordRequests(page);
  const lengths = await page.evaluateHandle(() => {
    const lengths = [];
    const recordLength = () => lengths.push(document.querySelector(".assistant")?.textContent.length ?? 0);
    new MutationObserver(recordLength).observe(document.body, { subtree: true, childList: true });
    return lengths;
  });
  await completeTurn(page, "[fail] [gap 30] [[Half-an-ans]]", "failed");
  await page.context().setOffline(true);
  await clickButton(page, "Retry");
  await page.getByText("No connection").waitFor();
  await clickButton(page, "Stop");
  await page.context().setOffline(false);
  await waitForState(page, "stopped");
  assert.equal(new Set(requests.map((request) => request.seed)).size, 1);

  await completeTurn(page, "[fail once] [[A whole answer]]");
  assert.deepEqual(await readMessages(page, ".assistant"), ["Half-an-ans", "A whole answer"]);
  const recordedLengths = await lengths.jsonValue();
  assert.deepEqual(recordedLengths, recordedLengths.toSorted((a, b) => a - b));
  assert.doesNotMatch(await page.locator("main").innerText(), /stage|chain/);
});

testPage("a retry that gives other text keeps the first text as a version", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, "[fail once] [[Try-{attempt}-and-more-text]]");
  assert.deepEqual(await readMessages(page, ".assistant"), ["Try-2-and-more-text"]);
  await clickButton(page, "Previous version");
  await waitForAnswerText(page, "Try-1");
  await page.getByText("This answer is incomplete").waitFor();
});

testPage("a draft stays with its conversation and its tab", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, "First [[One]]");
  await getComposer(page).fill("for the first chat");
  await clickButton(page, "Edit");
  await page.getByLabel("Edited text").fill("an unsent edit");
  await clickButton(page, "New chat");
  assert.equal(await getComposer(page).inputValue(), "");
  await getComposer(page).fill("for a new chat");

  const otherTab = await openTab(page, SCRIPTED_CHAT_URL);
  assert.equal(await getComposer(otherTab).inputValue(), "for a new chat");
  await completeTurn(otherTab, "Second [[Two]]");
  await page.reload();
  assert.equal(await getComposer(page).inputValue(), "for a new chat");
  await clickButton(page, /^First/);
  assert.equal(await getComposer(page).inputValue(), "for the first chat");
  assert.equal(await page.getByLabel("Edited text").inputValue(), "an unsent edit");
});

testPage("full storage is reported, and the text is saved once there is room", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  const session = await page.context().newCDPSession(page);
  const { origin } = new URL(SCRIPTED_CHAT_URL);
  await getComposer(page).waitFor();
  await session.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1 });
  await completeTurn(page, "[[One]]");
  await page.getByText("storage is full").waitFor();
  await session.send("Storage.overrideQuotaForOrigin", { origin });
  await completeTurn(page, "[[Two]]");
  await page.reload();
  assert.deepEqual(await readMessages(page, ".assistant"), ["One", "Two"]);
});
