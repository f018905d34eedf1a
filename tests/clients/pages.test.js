// The dashboard and the chat page in Chromium. Started by `run`. SCREENSHOT_DIRECTORY keeps each test's last view.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const { CLUSTER_URL, SCRIPTED_URL, LAYERPOOL, WORK_DIRECTORY, SCREENSHOT_DIRECTORY } = process.env;
const MARKUP = "<img src=x onerror=alert(1)>";
const PHONE = { viewport: { width: 360, height: 740 }, hasTouch: true, colorScheme: "dark" };

const browser = await chromium.launch({ executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim() });
after(() => browser.close());

function runCli(...commandArguments) {
  return execFileSync(LAYERPOOL, [...commandArguments, "--data-dir", `${WORK_DIRECTORY}/node-1`], { encoding: "utf8" });
}

/** Every test also fails on a script error, an alert, a request to another host or a page wider than its window. */
function testPage(name, contextOptions, usePage) {
  test(name, async () => {
    const page = await browser.newPage(contextOptions);
    const problems = [];
    page.on("pageerror", (error) => problems.push(error.stack));
    page.on("console", (message) => /Content Security/.test(message.text()) && problems.push(message.text()));
    page.on("request", (request) => new URL(request.url()).hostname !== "127.0.0.1" && problems.push(request.url()));
    page.on("dialog", (dialog) => {
      if (dialog.type() !== "confirm") problems.push(dialog.message());
      dialog.accept();
    });
    try {
      await usePage(page);
      assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
      assert.equal(await page.locator("main img").count(), 0);
      assert.deepEqual(problems, []);
    } finally {
      const path = `${SCREENSHOT_DIRECTORY}/${name.replaceAll(/\W+/g, "-")}.png`;
      if (SCREENSHOT_DIRECTORY) await page.screenshot({ path, fullPage: true });
      await page.close();
    }
  });
}

async function sendMessage(page, text) {
  await page.getByRole("textbox", { name: "Message" }).fill(text);
  await page.keyboard.press("Enter");
}

async function completeTurn(page, text) {
  await sendMessage(page, text);
  await page.getByRole("button", { name: "Send" }).waitFor();
}

for (const [name, options] of [["a desktop", {}], ["a phone", PHONE]]) {
  testPage(`dashboard shows the chain and names as text on ${name}`, options, async (page) => {
    await page.goto(CLUSTER_URL);
    await page.locator("#machines").getByText(MARKUP, { exact: true }).waitFor();
    const status = JSON.parse(runCli("status", "--json"));
    const stageNames = status.chains.flatMap((chain) => chain.stages.map((stage) => stage.node));
    assert.deepEqual(await page.locator(".stage strong").allTextContents(), stageNames);
    await page.locator("#plans").getByText(`Epoch ${status.epoch}`, { exact: true }).waitFor();
    assert.ok(await page.getByRole("button", { name: "Pause" }).isDisabled());
  });

  testPage(`chat renders Markdown and keeps markup as text on ${name}`, options, async (page) => {
    const answer = [
      `<think>${MARKUP}</think># Title`,
      `Some **bold *and* more**, \`a<b>\`, snake_case_name, 2 * 3 * 4 and ${MARKUP}`,
      "1. one\n   - nested\n2. two",
      "| A | B |\n|---|---|\n| 1 | 2 |",
      `> quoted\n\n\`\`\`html\n<script>alert(1)</script> ${"wide ".repeat(40)}\n\`\`\``,
      "[bad](javascript:alert(1)) ![picture](https://example.invalid/a.png)",
    ];
    await page.goto(`${SCRIPTED_URL}/chat`);
    await completeTurn(page, `[[${answer.join("\n\n")}]]`);
    await page.reload();
    const readTexts = (selector) => page.locator(`.assistant ${selector}`).allTextContents();
    await page.locator(".assistant h2").waitFor();
    assert.deepEqual(await readTexts("details span"), [MARKUP]);
    assert.deepEqual(await readTexts(":is(h2, em, p > code, ol ul li, td, blockquote, a)"), [
      ...["Title", "and", "a<b>", "nested", "1", "2", "quoted", "picture"],
    ]);
    assert.match((await readTexts("pre"))[0], /^<script>alert\(1\)<\/script> wide/);
    assert.match((await readTexts("p"))[0], /snake_case_name, 2 \* 3 \* 4 and <img/);
  });
}

testPage("Markdown of random delimiters keeps every letter", {}, async (page) => {
  await page.goto(`${SCRIPTED_URL}/chat`);
  const failures = await page.evaluate(async () => {
    const { renderMarkdown } = await import("/assets/markdown.js");
    const pieces = ["é", "é", " ", "  ", "\n", "\n", "*", "**", "_", "`", "~~", "> ", "- ", "1. ", "# ", "|", "-", "[", "]", "\\"];
    let state = 1;
    const pickPiece = () => pieces[(state = (state * 48271) % 2147483647) % pieces.length];
    const texts = Array.from({ length: 5000 }, () => Array.from({ length: 30 }, pickPiece).join(""));
    texts.push(...pieces.map((piece) => `${piece.repeat(20_000)}é`));
    const countLetters = (text) => text.split("é").length;
    const renderText = (text) => renderMarkdown(text).map((element) => element.textContent).join("");
    // The rest of a line that opens a code block is its language, which is not shown.
    return texts.filter((text) => !/```|~~~/.test(text) && countLetters(renderText(text)) !== countLetters(text));
  });
  assert.deepEqual(failures, []);
});

testPage("chat shows the queue position, stops, and retries with the same seed", {}, async (page) => {
  await page.goto(`${SCRIPTED_URL}/chat`);
  await sendMessage(page, "[wait 60]");
  await page.getByText("2 ahead of you").waitFor();
  await page.keyboard.press("Escape");
  await page.getByText("Stopped.").waitFor();

  const seeds = [];
  page.on("request", (request) => request.method() === "POST" && seeds.push(request.postDataJSON().seed));
  await completeTurn(page, "[fail] [[Half an ans]]");
  await page.getByText("a stage was lost").waitFor();
  await page.getByRole("button", { name: "Retry" }).press("Enter");
  await page.getByText("a stage was lost").waitFor();
  assert.deepEqual(await page.locator(".message").allTextContents(), ["[fail] [[Half an ans]]", "Half an ans"]);
  assert.deepEqual(seeds, [seeds[0], seeds[0]]);

  await page.getByRole("button", { name: /^Delete/ }).click();
  await page.getByText("What are you working on?").waitFor();
  assert.equal(await page.locator("#conversations li").count(), 0);
});

testPage("chat offers a way forward when the context is full", {}, async (page) => {
  await page.goto(`${SCRIPTED_URL}/chat`);
  await completeTurn(page, `${"word ".repeat(4000)}[[First.]]`);
  await completeTurn(page, `${"word ".repeat(4000)}[[Second.]]`);
  await page.getByRole("button", { name: "Continue without the oldest messages" }).click();
  await page.getByText("Second.", { exact: true }).waitFor();
  await page.getByText("no longer sees the first 2 messages").waitFor();
});

testPage("dashboard stays small and keeps keyboard focus at 1,000 nodes", {}, async (page) => {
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

testPage("shared link allows chat but no administration", {}, async (page) => {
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

testPage("owner pauses, resumes and limits the machine", { colorScheme: "light" }, async (page) => {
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
