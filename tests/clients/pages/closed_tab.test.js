// An answer continues on real nodes while its page is closed.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { before } from "node:test";
import { openTab, testPage } from "./browser.js";
import { clickButton, readMessages, sendMessage, waitForState } from "./chat_page.js";
import { ClusterNode, startCluster, waitUntil } from "./cluster.js";

/** @import {Page} from "playwright-core" */

const TOKEN_COUNT = 3000;
const LETTER = "Q";
const nodes = [new ClusterNode("first"), new ClusterNode("second")];
before(() => startCluster(nodes, "300MB"));

/** @type {(node: ClusterNode, path: string) => string} */
const buildUrl = (node, path) => new URL(path, node.dashboardLink).href;

/** @type {(node: ClusterNode) => Promise<number>} */
const countOutputTokens = async (node) => Number((await (await fetch(buildUrl(node, "/metrics"))).text()).match(/^layerpool_output_tokens_total (\d+)/m)[1]);

/**
 * @param {ClusterNode} node
 * @param {string} name
 * @returns {Buffer[]}
 */
function readJobFiles(node, name) {
  const directory = `${node.directory}/data/jobs/${name}`;
  return readdirSync(directory).map((file) => readFileSync(`${directory}/${file}`));
}

/**
 * Opens a tab, and returns it once its long answer has begun.
 * @param {Page} page
 * @returns {Promise<Page>}
 */
async function startLongAnswer(page) {
  const tab = await openTab(page, buildUrl(nodes[0], "/chat"));
  const options = { max_tokens: TOKEN_COUNT, logit_bias: { [LETTER.charCodeAt(0)]: 100 } };
  await tab.route("**/chat/completions", (route) => route.continue({ postData: { ...route.request().postDataJSON(), ...options } }));
  await sendMessage(tab, "A private question");
  await tab.locator(".assistant", { hasText: LETTER }).waitFor();
  return tab;
}

testPage("an answer that ends while its tab is closed is stored encrypted, and any machine returns it", async (page) => {
  const earlierCount = await countOutputTokens(nodes[0]);
  await (await startLongAnswer(page)).close();
  assert.ok((await countOutputTokens(nodes[0])) < earlierCount + TOKEN_COUNT);
  for (const node of nodes) {
    await waitUntil(async () => readJobFiles(node, "records").length === 1);
    const bytes = Buffer.concat([...readJobFiles(node, "records"), ...readJobFiles(node, "parts")]);
    assert.deepEqual(["private", "content", LETTER.repeat(8)].filter((text) => bytes.includes(text)), []);
  }
  await page.route("**/chat/completions", async (route) => {
    const headers = { ...route.request().headers(), origin: new URL(nodes[1].dashboardLink).origin };
    await route.fulfill({ response: await route.fetch({ url: buildUrl(nodes[1], "/v1/chat/completions"), headers }) });
  });
  await page.goto(buildUrl(nodes[0], "/chat"));
  await waitForState(page, "truncated");
  assert.deepEqual(await readMessages(page, ".assistant"), [LETTER.repeat(TOKEN_COUNT)]);
  assert.deepEqual(await Promise.all(nodes.map(countOutputTokens)), [earlierCount + TOKEN_COUNT, 0]);
  await waitUntil(async () => nodes.every((node) => readJobFiles(node, "parts").length === 0));
});

testPage("a reload computes nothing again, and Stop ends the work", async (page) => {
  let earlierCount = await countOutputTokens(nodes[0]);
  const tab = await startLongAnswer(page);
  await tab.reload();
  await waitForState(tab, "truncated");
  assert.equal(await countOutputTokens(nodes[0]), (earlierCount += TOKEN_COUNT));
  await clickButton(await startLongAnswer(page), "Stop");
  await waitUntil(async () => (await nodes[0].fetchState("requests")).requests.length === 0);
  assert.ok((await countOutputTokens(nodes[0])) < earlierCount + TOKEN_COUNT);
});
