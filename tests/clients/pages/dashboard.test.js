// The dashboard.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { DEVICES, MARKUP, testPage } from "./browser.js";
import { sendMessage } from "./chat_page.js";

const { CLUSTER_URL, LAYERPOOL, WORK_DIRECTORY } = process.env;

function runCli(...commandArguments) {
  return execFileSync(LAYERPOOL, [...commandArguments, "--data-dir", `${WORK_DIRECTORY}/node-1`], { encoding: "utf8" });
}

for (const [name, options] of DEVICES) {
  testPage(`dashboard shows the chain and names as text on ${name}`, async (page) => {
    await page.goto(CLUSTER_URL);
    await page.locator("#machines").getByText(MARKUP, { exact: true }).waitFor();
    const status = JSON.parse(runCli("status", "--json"));
    const stageNames = status.chains.flatMap((chain) => chain.stages.map((stage) => stage.node));
    assert.deepEqual(await page.locator(".stage strong").allTextContents(), stageNames);
    await page.locator("#plans").getByText(`Epoch ${status.epoch}`, { exact: true }).waitFor();
    assert.ok(await page.getByRole("button", { name: "Pause" }).isDisabled());
  }, options);
}

testPage("dashboard stays small and keeps keyboard focus at 1,000 nodes", async (page) => {
  const status = JSON.parse(runCli("status", "--json"));
  const [[member], [chain]] = [status.members, status.chains];
  status.members = Array.from({ length: 1000 }, (_, index) => ({ ...member, name: `node-${index}` }));
  status.chains = Array.from({ length: 85 }, (_, chainIndex) => {
    const buildStage = (_, index) => ({ ...chain.stages[0], node: `node-${chainIndex * 10 + index}` });
    return { ...chain, stages: Array.from({ length: 10 }, buildStage) };
  });
  await page.route("**/cluster/status", (route) => route.fulfill({ json: status }));
  await page.goto(CLUSTER_URL);
  await page.getByRole("button", { name: "Chain 85" }).press("Enter");
  await page.locator(".stage").getByText("node-849").waitFor();
  assert.equal(await page.evaluate(() => document.activeElement.id), "chain-84");
  await page.getByRole("button", { name: "Next" }).click();
  await page.getByText("26–50 of 1000").waitFor();
  assert.ok((await page.locator("*").count()) < 3000);
  await page.getByLabel("Filter machines").fill("NODE-999");
  assert.deepEqual(await page.locator("#machines strong").allTextContents(), ["node-999"]);
});

testPage("shared link allows chat but no administration", async (page) => {
  const [, address, key] = runCli("share", "--listen", "127.0.0.1:0").match(/(http:\S+)\/chat#key=(\S+)/);
  await page.goto(`${address}/chat`);
  await page.getByLabel("Enter the key").fill(` ${key} `);
  await page.keyboard.press("Enter");
  await page.getByText("running on your own machines").waitFor();
  await sendMessage(page, "Hello");
  await page.locator(".assistant p").first().waitFor();
  await page.getByRole("link", { name: "Cluster" }).click();
  await page.getByText("To change anything").waitFor();
});

testPage("owner pauses, resumes and limits the machine", async (page) => {
  await page.goto(runCli("dashboard").trim());
  const localState = page.locator("#local-state");
  await page.getByRole("button", { name: "Pause" }).click();
  await localState.getByText("paused").waitFor();
  await page.getByRole("button", { name: "Resume" }).click();
  await localState.getByText("available").waitFor();
  await page.getByLabel("Memory limit").fill("250 MB");
  await page.getByRole("button", { name: "Set limit" }).click();
  await localState.getByText("250 MB").waitFor();
  await page.getByLabel("Admit a new machine").fill("not a code");
  await page.keyboard.press("Enter");
  await page.locator("#command-result.failed").waitFor();
  assert.equal(new URL(page.url()).hash, "");

  await page.getByRole("button", { name: "Switch to the dark theme" }).click();
  assert.equal(await page.evaluate(() => getComputedStyle(document.body).backgroundColor), "rgb(17, 19, 24)");
});
