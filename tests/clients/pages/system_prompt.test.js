// A new chat can have a shared prompt, a system prompt of the user's own, or both.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { before } from "node:test";
import { DEVICES, MARKUP, testPage } from "./browser.js";
import { SCRIPTED_CHAT_URL, clickButton, completeTurn, getComposer, mockModels, recordRequests, sendMessage, waitForState } from "./chat_page.js";
import { ClusterNode, startCluster, waitUntil } from "./cluster.js";

const GUIDE = Array.from({ length: 200 }, (_, index) => `Rule ${index}.`).join("\n");
const node = new ClusterNode("studio");

const getSelector = (page) => page.getByRole("combobox", { name: "Shared prompt" });
const getChatUrl = () => new URL("/chat", node.dashboardLink).href;

async function addPrompt(name, text) {
  writeFileSync(`${node.directory}/prompt.txt`, text);
  await node.runCli("prompt", "add", name, `${node.directory}/prompt.txt`);
}

async function writeInstructions(page, text) {
  await page.locator("summary", { hasText: "Your own system prompt" }).click();
  await page.getByRole("textbox", { name: "Your own system prompt" }).fill(text);
}

/** Limits the answers, which a synthetic model does not end. Returns the cached tokens of each. */
async function recordCachedTokens(page) {
  const counts = [];
  await page.route("**/chat/completions", async (route) => {
    const response = await route.fetch({ postData: { ...route.request().postDataJSON(), max_tokens: 4 } });
    const body = await response.text();
    counts.push(Number(body.match(/"cached_tokens":(\d+)/)[1]));
    await route.fulfill({ response, body: body.replace('"finish_reason":"length"', '"finish_reason":"stop"') });
  });
  return counts;
}

before(async () => {
  await startCluster([node], "400MB");
  await addPrompt(`Guide/${MARKUP}`, `\uFEFF${GUIDE.replaceAll("\n", "\r\n")}\r\n`);
  await waitUntil(async () => (await node.runCli("prompt", "list")).endsWith(" computed"));
});

for (const [device, contextOptions] of DEVICES) {
  const usePrompts = async (page) => {
    const [requests, cachedCounts] = [recordRequests(page), await recordCachedTokens(page)];
    await page.goto(getChatUrl());
    await getSelector(page).selectOption(`Guide/${MARKUP}`);
    await writeInstructions(page, "Be brief.");
    await completeTurn(page, "Hello");
    assert.deepEqual(requests[0].messages[0], { role: "system", content: `${GUIDE}\n\nBe brief.` });
    assert.ok(cachedCounts[0] > GUIDE.length - 80, `${cachedCounts}`);
    await page.getByText(`System prompt: Guide/${MARKUP}`).click();
    await page.locator("#system-prompt-text", { hasText: "Be brief." }).waitFor();

    await clickButton(page, "New chat");
    await page.reload();
    await clickButton(page, "New chat");
    assert.deepEqual([await getSelector(page).inputValue(), await page.locator("#instructions").inputValue()], [`Guide/${MARKUP}`, "Be brief."]);
    assert.ok(await page.locator("#transcript").evaluate((element) => element.scrollWidth <= element.clientWidth));
  };
  testPage(`a new browser profile on ${device} finds the shared prompt cached, and keeps its choice`, usePrompts, contextOptions);
}

testPage("a conversation keeps the text of a removed prompt, and a new chat is not sent without it", async (page) => {
  await addPrompt("Draft", "Answer in French.");
  const requests = recordRequests(page);
  await recordCachedTokens(page);
  await page.goto(getChatUrl());
  await getSelector(page).selectOption("Draft");
  await completeTurn(page, "First");
  await node.runCli("prompt", "remove", "draft");
  await page.reload();
  await completeTurn(page, "Second");
  assert.deepEqual(requests.map(({ messages }) => messages[0].content), ["Answer in French.", "Answer in French."]);

  await clickButton(page, "New chat");
  await getSelector(page).locator("option:checked", { hasText: "Draft (removed)" }).waitFor({ state: "attached" });
  await getComposer(page).fill("Third");
  await getComposer(page).press("Enter");
  await page.getByText("Your message was not sent").waitFor();
  assert.deepEqual([await getComposer(page).inputValue(), requests.length], ["Third", 2]);
  await getSelector(page).selectOption("None");
  await completeTurn(page, "Third");
  assert.deepEqual(requests[2].messages, [{ role: "user", content: "Third" }]);
});

testPage("a change of the user's own system prompt affects only new chats", async (page) => {
  const requests = recordRequests(page);
  await page.goto(SCRIPTED_CHAT_URL);
  await writeInstructions(page, "Be brief.");
  assert.equal(await getSelector(page).count(), 0);
  await completeTurn(page, "First [[One]]");
  await clickButton(page, "New chat");
  await page.getByRole("textbox", { name: "Your own system prompt" }).fill("Be thorough.");
  await completeTurn(page, "Second [[Two]]");
  await clickButton(page, /^First/);
  await completeTurn(page, "[[Three]]");
  assert.deepEqual(requests.map(({ messages }) => messages[0].content), ["Be brief.", "Be thorough.", "Be brief."]);
});

testPage("a system prompt that fills the context is named as the cause", async (page) => {
  await mockModels(page, [{ id: "small", context_length: 500, refusal: "context_length_exceeded" }]);
  await page.goto(SCRIPTED_CHAT_URL);
  await writeInstructions(page, GUIDE);
  await sendMessage(page, "Hello");
  await waitForState(page, "refused");
  assert.match(await page.locator(".notice.refused").textContent(), /The system prompt and your message have .* shorter system prompt/);
});
