// Drafts and unsaved turns with several tabs, and the key dialog.

import assert from "node:assert/strict";
import { openTab, testPage } from "./browser.js";
import * as chat from "./chat_page.js";

const { SCRIPTED_CHAT_URL, clickButton, completeTurn, getComposer, readMessages, waitForAnswerText, waitForState } = chat;

/** @import {Page} from "playwright-core" */

/**
 * Aborts the tab's IndexedDB writes, as full storage does, while its `isStorageFull` is true.
 * @param {Page} page
 * @param {boolean} isStorageFull The value at each page load.
 * @returns {Promise<void>}
 */
async function interceptWrites(page, isStorageFull) {
  await page.addInitScript((isStorageFull) => {
    const { put } = IDBObjectStore.prototype;
    globalThis.isStorageFull = isStorageFull;
    IDBObjectStore.prototype.put = function (value) {
      return globalThis.isStorageFull ? this.transaction.abort() : put.call(this, value);
    };
  }, isStorageFull);
}

/** @type {(page: Page, id: string, texts: string[], firstSentIndex?: number) => Promise<void>} */
function storeLegacyConversation(page, id, texts, firstSentIndex = 0) {
  const messages = texts.map((content, index) => ({ role: index % 2 ? "assistant" : "user", content }));
  const json = JSON.stringify({ id, messages, firstSentIndex, seed: 1, tokenCount: 1 });
  return page.evaluate(([id, json]) => localStorage.setItem(`conversation:${id}`, json), [id, json]);
}

/** @type {(page: Page, text: string) => Promise<unknown>} */
const waitForDraft = (page, text) => page.waitForFunction((text) => document.getElementById("draft")?.value === text, text);

const LARGE_FILE_NAMES = ["a.txt", "b.txt", "c.txt"];

/**
 * Stores a draft that exceeds the quotas of `localStorage` and `sessionStorage`.
 * @param {Page} page
 * @param {string} text
 * @returns {Promise<void>}
 */
async function fillLargeDraft(page, text) {
  await getComposer(page).fill(text);
  const files = LARGE_FILE_NAMES.map((name) => ({ name, mimeType: "text/plain", buffer: Buffer.alloc(1_900_000, "a ") }));
  await page.locator("input[type=file]").setInputFiles(files);
  await page.getByLabel(`Remove ${LARGE_FILE_NAMES[0]}`).waitFor();
  await page.waitForFunction(() => !onbeforeunload);
}

/** @type {(page: Page) => Promise<void>} */
async function clearLargeDraft(page) {
  for (const name of LARGE_FILE_NAMES) await page.getByLabel(`Remove ${name}`).click();
  await page.waitForFunction(() => !onbeforeunload);
  await getComposer(page).fill("");
}

/**
 * Makes every route refuse all keys but `server.validKey`, as a shared address does.
 * @param {Page} page
 * @returns {Promise<{validKey: string}>}
 */
async function requireKey(page) {
  const server = { validKey: "lp-valid" };
  const json = { error: { message: "wrong key", code: "invalid_api_key", retryable: false } };
  await page.route(/\/(v1|cluster)\//, (route) =>
    route.request().headers().authorization === `Bearer ${server.validKey}` ? route.continue() : route.fulfill({ status: 401, json }),
  );
  return server;
}

testPage("a tab with an unsaved turn keeps the turn that another tab has stored", async (page) => {
  await interceptWrites(page, false);
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, "[[One]]");
  const otherTab = await openTab(page, SCRIPTED_CHAT_URL);
  await page.evaluate(() => (globalThis.isStorageFull = true));
  await completeTurn(page, "[[Unsaved]]");
  await completeTurn(otherTab, "[[Stored]]");
  await page.evaluate(() => (globalThis.isStorageFull = false));
  await completeTurn(page, "[[Later]]");
  await page.reload();
  assert.deepEqual(await readMessages(page, ".assistant"), ["One", "Unsaved", "Later"]);
  await page.getByText("2 / 2").waitFor();
  await clickButton(page, "Previous version");
  await waitForAnswerText(page, "Stored");
});

testPage("an unsaved conversation of release 0.1 outlasts a second tab, and stays deleted", async (page) => {
  await interceptWrites(page, true);
  await page.goto(SCRIPTED_CHAT_URL);
  await getComposer(page).waitFor();
  await storeLegacyConversation(page, "1-1", ["Old", "Answer"]);
  await page.reload();
  await getComposer(page).waitFor();
  const otherTab = await page.context().newPage();
  await interceptWrites(otherTab, true);
  await otherTab.goto(SCRIPTED_CHAT_URL);
  await getComposer(otherTab).waitFor();
  await completeTurn(page, "[[New]]");
  assert.equal(await page.locator("#conversations li").count(), 2);
  await clickButton(page, "Delete Old");
  await otherTab.getByRole("button", { name: "Delete Old" }).waitFor({ state: "detached" });
  await otherTab.reload();
  await getComposer(otherTab).waitFor();
  assert.equal(await otherTab.getByRole("button", { name: "Delete Old" }).count(), 0);
});

testPage("a closed tab's draft outlasts typing in another tab", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, "[[One]]");
  const closedTab = await openTab(page, SCRIPTED_CHAT_URL);
  await getComposer(closedTab).fill("unsent");
  await closedTab.close();
  await completeTurn(page, "[[Two]]");
  assert.equal(await getComposer(await openTab(page, SCRIPTED_CHAT_URL)).inputValue(), "unsent");
});

testPage("a draft that another tab has replaced outlasts the tab that still shows it", async (page) => {
  const firstTab = await openTab(page, SCRIPTED_CHAT_URL);
  await getComposer(firstTab).fill("unsent");
  await page.goto(SCRIPTED_CHAT_URL);
  await waitForDraft(page, "unsent");
  await completeTurn(page, "[[One]]");
  await firstTab.close();
  await clickButton(page, "New chat");
  assert.equal(await getComposer(page).inputValue(), "unsent");
});

testPage("a draft that another tab replaces is restored when its tab returns from another page", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await getComposer(page).fill("unsent");
  await page.goto(new URL("/health", SCRIPTED_CHAT_URL).href);
  const otherTab = await openTab(page, SCRIPTED_CHAT_URL);
  await waitForDraft(otherTab, "unsent");
  await completeTurn(otherTab, "[[One]]");
  await page.goto(SCRIPTED_CHAT_URL);
  assert.equal(await getComposer(page).inputValue(), "unsent");
  await getComposer(page).fill("");
  await page.reload();
  assert.equal(await getComposer(page).inputValue(), "");
});

for (const firstEdit of ["", "unsent and more"]) {
  testPage(`a draft that another tab changes to "${firstEdit}" and replaces outlasts a tab that shows another page`, async (page) => {
    const firstTab = await openTab(page, SCRIPTED_CHAT_URL);
    await getComposer(firstTab).fill("unsent");
    await firstTab.goto(new URL("/health", SCRIPTED_CHAT_URL).href);
    await page.goto(SCRIPTED_CHAT_URL);
    await waitForDraft(page, "unsent");
    await getComposer(page).fill(firstEdit);
    await completeTurn(page, "[[One]]");
    await firstTab.close();
    await clickButton(page, "New chat");
    assert.equal(await getComposer(page).inputValue(), "unsent");
    await getComposer(page).fill("");
    await page.reload();
    assert.equal(await getComposer(page).inputValue(), "");
  });
}

testPage("a closed tab's draft stays deleted once another tab has cleared it", async (page) => {
  const closedTab = await openTab(page, SCRIPTED_CHAT_URL);
  await getComposer(closedTab).fill("unsent");
  await closedTab.reload();
  await waitForDraft(closedTab, "unsent");
  await closedTab.close();
  await page.goto(SCRIPTED_CHAT_URL);
  await waitForDraft(page, "unsent");
  await getComposer(page).fill("");
  await page.reload();
  assert.equal(await getComposer(page).inputValue(), "");
});

testPage("without pageswap, a draft that another tab replaces outlasts a tab that shows another page", async (page) => {
  await page.context().addInitScript(() => {
    delete window.onpageswap;
    addEventListener("pageswap", (event) => event.stopImmediatePropagation());
  });
  const firstTab = await openTab(page, SCRIPTED_CHAT_URL);
  await getComposer(firstTab).fill("unsent");
  await firstTab.goto(new URL("/health", SCRIPTED_CHAT_URL).href);
  await page.goto(SCRIPTED_CHAT_URL);
  await waitForDraft(page, "unsent");
  await completeTurn(page, "[[One]]");
  await firstTab.close();
  await clickButton(page, "New chat");
  assert.equal(await getComposer(page).inputValue(), "unsent");
});

testPage("a large draft that another tab continues, reloads and clears stays in its own tab", async (page) => {
  const firstTab = await openTab(page, SCRIPTED_CHAT_URL);
  await fillLargeDraft(firstTab, "unsent");
  await firstTab.goto(new URL("/health", SCRIPTED_CHAT_URL).href);
  await page.goto(SCRIPTED_CHAT_URL);
  await waitForDraft(page, "unsent");
  await getComposer(page).fill("unsent and more");
  await page.waitForFunction(() => !onbeforeunload);
  await page.reload();
  await waitForDraft(page, "unsent and more");
  await clearLargeDraft(page);
  await firstTab.goto(SCRIPTED_CHAT_URL);
  assert.equal(await getComposer(firstTab).inputValue(), "unsent");
  assert.equal(await firstTab.locator(".attachments li").count(), LARGE_FILE_NAMES.length);
});

testPage("a closed tab's large draft stays deleted once another tab has cleared it", async (page) => {
  const closedTab = await openTab(page, SCRIPTED_CHAT_URL);
  await fillLargeDraft(closedTab, "unsent");
  await closedTab.close();
  await page.goto(SCRIPTED_CHAT_URL);
  await page.waitForFunction(() => Object.keys(localStorage).some((key) => key.startsWith("released:")));
  await page.reload();
  await waitForDraft(page, "unsent");
  await clearLargeDraft(page);
  await page.reload();
  assert.equal(await getComposer(page).inputValue(), "");
});

testPage("a new chat that waits for its PDF leaves the view to the conversation that was opened since", async (page) => {
  await page.route("**/chat/document", (route) => route.fulfill({ json: { text: "Oak" } }));
  const releaseRequests = await chat.holdRequests(page, "**/chat/document");
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, "First [[One]]");
  await clickButton(page, "New chat");
  await chat.attachFiles(page, [{ name: "a.pdf", mimeType: "application/pdf", buffer: Buffer.from("%PDF-") }]);
  await getComposer(page).fill("Second [[Two]]");
  await getComposer(page).press("Enter");
  await clickButton(page, /^First/);
  await getComposer(page).fill("before ");
  const response = page.waitForResponse("**/chat/completions");
  releaseRequests();
  await response;
  await page.keyboard.type("after");
  assert.equal(await getComposer(page).inputValue(), "before after");
  await clickButton(page, /^Second/);
  await waitForAnswerText(page, "Two");
});

testPage("each browser profile has a cache salt of its own, which all its tabs send", async (page) => {
  const otherProfile = await page.context().browser().newPage();
  const [bodies, otherBodies] = [page, otherProfile].map(chat.recordRequests);
  for (const [index, tab] of [page, await page.context().newPage(), otherProfile].entries()) {
    await tab.goto(SCRIPTED_CHAT_URL);
    await completeTurn(tab, `[[${index}]]`);
  }
  await otherProfile.close();
  assert.equal(bodies[0].cache_salt, bodies[1].cache_salt);
  assert.notEqual(bodies[0].cache_salt, otherBodies[0].cache_salt);
});

for (const [action, replacement] of [["cleared", ""], ["replaced", "other"]]) {
  testPage(`a draft that another tab has continued and then ${action} is stored again`, async (page) => {
    const firstTab = await openTab(page, SCRIPTED_CHAT_URL);
    await getComposer(firstTab).fill("unsent");
    await page.goto(SCRIPTED_CHAT_URL);
    await waitForDraft(page, "unsent");
    await getComposer(page).fill("unsent and more");
    await getComposer(page).fill(replacement);
    await page.waitForFunction(() => Object.values(localStorage).some((json) => json.includes('"unsent"')));
    await firstTab.close();
    await waitForDraft(await openTab(page, SCRIPTED_CHAT_URL), "unsent");
  });
}

testPage("a draft that another tab has continued and sent does not return", async (page) => {
  const firstTab = await openTab(page, SCRIPTED_CHAT_URL);
  await getComposer(firstTab).fill("Begun");
  await page.goto(SCRIPTED_CHAT_URL);
  await waitForDraft(page, "Begun");
  await completeTurn(page, "Begun [[One]]");
  await firstTab.close();
  await clickButton(page, "New chat");
  assert.equal(await getComposer(page).inputValue(), "");
});

testPage("a draft beyond the size of localStorage is stored, and does not return once it is sent", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await getComposer(page).fill("Summarise");
  for (const name of ["a.txt", "b.txt", "c.txt"]) {
    await page.locator("input[type=file]").setInputFiles({ name, mimeType: "text/plain", buffer: Buffer.alloc(1_900_000, "a ") });
    await page.getByLabel(`Remove ${name}`).waitFor();
  }
  await getComposer(page).fill("Summarise these");
  await page.waitForFunction(() => !onbeforeunload);
  await page.reload();
  assert.equal(await getComposer(page).inputValue(), "Summarise these");
  assert.equal(await page.locator(".attachments li").count(), 3);
  await getComposer(page).press("Enter");
  await waitForState(page, "refused");
  await clickButton(page, "New chat");
  await page.reload();
  assert.equal(await getComposer(page).inputValue(), "");
});

testPage("the draft of a conversation that another tab deletes moves to a new chat", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, "[[One]]");
  await getComposer(page).fill("unsent");
  await clickButton(await openTab(page, SCRIPTED_CHAT_URL), /^Delete/);
  await page.locator("#welcome").waitFor();
  await clickButton(page, "New chat");
  assert.equal(await getComposer(page).inputValue(), "unsent");
  await page.reload();
  assert.equal(await getComposer(page).inputValue(), "unsent");
});

testPage("drafts with the keys of the previous release open", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await getComposer(page).waitFor();
  await page.evaluate(() => {
    const formatDraft = (content) => JSON.stringify({ content, attachments: [] });
    sessionStorage.setItem("draft:new", formatDraft("[[Of this tab]]"));
    localStorage.setItem("draft:new", formatDraft("[[Of a closed tab]]"));
    localStorage.setItem("draft:1-1", formatDraft("[[Of a deleted conversation]]"));
  });
  await page.reload();
  const drafts = [];
  for (let index = 0; index < 4; index++) {
    drafts.push(await getComposer(page).inputValue());
    await completeTurn(page, "[[One]]");
    await clickButton(page, "New chat");
  }
  assert.deepEqual(drafts.sort(), ["", "[[Of a closed tab]]", "[[Of a deleted conversation]]", "[[Of this tab]]"]);
});

testPage("an early turn of a trimmed conversation of release 0.1 is asked again with its history", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await getComposer(page).waitFor();
  await storeLegacyConversation(page, "1-1", ["[[A]]", "A", "[[B]]", "B", "[[C]]", "C"], 4);
  await page.reload();
  await clickButton(page, "[[A]]");
  const request = page.waitForRequest("**/chat/completions");
  await page.getByRole("button", { name: "Regenerate" }).nth(1).click();
  assert.deepEqual((await request).postDataJSON().messages.map(({ content }) => content), ["[[A]]", "A", "[[B]]"]);
});

testPage("the key dialog leaves the focus in a message that is being typed", async (page) => {
  const server = await requireKey(page);
  await page.clock.install();
  await page.goto(`${SCRIPTED_CHAT_URL}#key=lp-valid`);
  await page.getByText("running on your own machines").waitFor();
  await page.keyboard.type("before ");
  server.validKey = "lp-other";
  await page.clock.fastForward(10_000);
  await page.locator("dialog").waitFor();
  await page.keyboard.type("after");
  assert.equal(await page.locator("#draft").inputValue(), "before after");
}, { viewport: { width: 360, height: 740 } });

for (const wrongKey of ["lp-wrong", "lp-val…"]) {
  testPage(`a link with the key ${wrongKey} opens the dialog, and only a valid key replaces the stored one`, async (page) => {
    const server = await requireKey(page);
    const readStoredKey = () => page.evaluate(() => localStorage.getItem("key"));
    await page.goto(`${SCRIPTED_CHAT_URL}#key=lp-valid`);
    await page.goto(`${SCRIPTED_CHAT_URL}#key=${wrongKey}`);
    await page.getByRole("button", { name: "Close" }).click();
    assert.equal(await readStoredKey(), "lp-valid");
    await completeTurn(page, "[[One]]", "failed");
    await clickButton(page, "Retry");
    server.validKey = "lp-new";
    await page.getByLabel("Enter the key").fill("lp-new");
    await Promise.all([page.waitForEvent("load"), page.keyboard.press("Enter")]);
    await page.waitForFunction(() => localStorage.getItem("key") === "lp-new");
  });
}
