// The pages at a shared address. Sharing listens on all interfaces, so this file runs in a new network namespace.

import assert from "node:assert/strict";
import { networkInterfaces } from "node:os";
import { before } from "node:test";
import { TEST_SUBNET, openTab, testPage } from "./browser.js";
import { clickButton, readMessages, recordRequests, sendMessage } from "./chat_page.js";
import { ClusterNode, runIpCommands, startCluster, waitUntil } from "./cluster.js";

assert.deepEqual(networkInterfaces(), {}, "expected an empty network namespace; see tests/clients/run");
runIpCommands(["link set lo up", "link add bridge0 up type bridge", `address add ${TEST_SUBNET}1/24 dev bridge0`]);

const nodes = [0, 1, 2].map((index) => new ClusterNode(`node-${index}`));
let [url, key] = ["", ""];

before(async () => {
  for (const [index, node] of nodes.entries()) await node.createNamespace("bridge0", `${TEST_SUBNET}${10 + index}`);
  await startCluster(nodes, "300MB");
  [, url, key] = (await nodes[2].runCli("share", "--plain-http")).match(/(http:\S+)\/chat#key=(\S+)/);
  const fetchSharing = () => fetch(`${url}/cluster/sharing`, { headers: { Authorization: `Bearer ${key}` } });
  await waitUntil(async () => (await (await fetchSharing()).json()).urls.length === nodes.length);
});

testPage("a wrong key is named, and the right one allows chat but no administration", async (page) => {
  await page.goto(`${url}/chat#key=lp-mistyped`);
  await page.locator("dialog").getByText("key is wrong").waitFor();
  await page.getByLabel("Enter the key").fill(` ${key} `);
  await page.keyboard.press("Enter");
  await page.getByText("running on your own machines").waitFor();
  assert.equal(await page.evaluate(() => isSecureContext), false);
  await page.getByRole("link", { name: "Cluster" }).click();
  await page.getByText("To change anything").waitFor();
});

testPage("an answer continues through another machine when the page's own sleeps, until sharing ends", async (page) => {
  await page.goto(`${url}/chat#key=${key}`);
  const requests = recordRequests(page);
  await sendMessage(page, "Hello");
  const countCharacters = async () => (await page.locator(".assistant").textContent()).length;
  await waitUntil(countCharacters);
  const retry = page.waitForRequest("**/chat/completions");
  nodes[2].process.kill("SIGSTOP");
  const sleepTime = Date.now();
  assert.notEqual(new URL((await retry).url()).origin, url);
  console.log(`the page failed over after ${Date.now() - sleepTime} ms`);
  const interruptedLength = await countCharacters();
  await waitUntil(async () => (await countCharacters()) > interruptedLength + 50);
  await nodes[0].runCli("share", "--stop");
  await page.locator(".answer").getByText("This answer is incomplete. Sharing has ended").waitFor();
  assert.deepEqual(await readMessages(page, ".versions"), []);
  assert.deepEqual(requests.at(-1), requests[0]);
});

testPage("sharing starts and stops in the dashboard, and a personal link opens the chat", async (page) => {
  const node = new ClusterNode("owner");
  await startCluster([node], "300MB");
  await page.goto(node.dashboardLink);
  await clickButton(page, "Start sharing");
  await clickButton(page, "Close");
  await page.getByLabel("A key for a person").fill("Ana");
  await clickButton(page, "Create key");
  const chatPage = await openTab(page, await page.locator("dialog code").textContent());
  await chatPage.getByText("running on your own machines").waitFor();
  await clickButton(page, "Close");
  await clickButton(page, "Stop sharing");
  await page.getByText("Sharing is off.").waitFor();
});
