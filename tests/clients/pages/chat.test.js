// What the chat page shows and sends.

import assert from "node:assert/strict";
import { DEVICES, MARKUP, testPage } from "./browser.js";
import { SCRIPTED_CHAT_URL, clickButton, completeTurn, getComposer, readMessages, recordRequests, sendMessage, waitForState } from "./chat_page.js";

for (const [deviceName, options] of DEVICES) {
  testPage(`Markdown is rendered and markup stays text on ${deviceName}`, async (page) => {
    const answer = [
      `<think>${MARKUP}</think># Title`,
      `Some **bold *and* more**, \`a<b>\`, snake_case_name, 2*3*4 and ${MARKUP}`,
      "1. one\n   - nested\n2. two",
      "| A | B |\n|---|---|\n| 1 | 2 |",
      `> quoted\n\n\`\`\`html\n<script>alert(1)</script> ${"wide ".repeat(40)}\n\`\`\``,
      "[bad](javascript:alert(1)) ![picture](https://example.invalid/a.png)",
    ];
    await page.goto(SCRIPTED_CHAT_URL);
    await completeTurn(page, `[gap 2] [[${answer.join("\n\n")}]]`);
    const readTexts = (selector) => readMessages(page, `.assistant ${selector}`);
    assert.deepEqual(await readTexts("details span"), [MARKUP]);
    assert.deepEqual(await readTexts(":is(h2, em, p > code, ol ul li, td, blockquote, a)"), [
      ...["Title", "and", "a<b>", "nested", "1", "2", "quoted", "picture"],
    ]);
    assert.match((await readTexts("pre"))[0], /^<script>alert\(1\)<\/script> wide/);
    assert.match((await readTexts("p"))[0], /snake_case_name, 2\*3\*4 and <img/);
  }, options);
}

testPage("delimiters that may be wildcards or start a comment are shown", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, "[[# comment\n\nmytool *foo* **now**]]");
  await readMessages(page);
  assert.deepEqual((await page.locator(".assistant").innerText()).split(/\n+/), ["# comment", "mytool *foo* now"]);
});

testPage("an answer is shown as plain text while its Markdown cannot be parsed", async (page) => {
  await page.route("**/chat/markdown", (route) => route.abort());
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, `[[**bold** ${MARKUP}]]`);
  assert.deepEqual(await readMessages(page, ".assistant"), [`**bold** ${MARKUP}`]);
});

testPage("a request has no sampling values, and follows the thinking switch", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  const requests = recordRequests(page);
  await page.getByRole("switch", { name: "Thinking" }).uncheck();
  await page.reload();
  await completeTurn(page, "[[One]]");
  await page.getByRole("switch", { name: "Thinking" }).check();
  await completeTurn(page, "[[Two]]");
  assert.deepEqual(requests.map((request) => request.enable_thinking), [false, true]);
  assert.deepEqual(Object.keys(requests[0]), ["messages", "seed", "template_unix_seconds", "enable_thinking", "cache_salt", "stream", "stream_options"]);
});

testPage("a long prompt shows its progress and the expected wait", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await sendMessage(page, `[wait 2] [prefill 1200] ${"word ".repeat(6000)}[[Late]]`);
  await page.getByText("2 ahead of you").waitFor();
  await page.getByText(/Reading your conversation: \d\d+ of 30,0\d\d tokens. About \d\d minutes left/).waitFor();
  assert.ok(await page.getByRole("progressbar").evaluate((bar) => bar.value > 0));
});

testPage("regenerating and editing add versions", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  const requests = recordRequests(page);
  await completeTurn(page, "[[One]]");
  await completeTurn(page, "[[Two]]");
  await clickButton(page, "Regenerate");
  await page.locator(".answer[data-state=complete]").getByText("2 / 2").waitFor();
  assert.deepEqual(requests[2].messages, requests[1].messages);
  assert.notEqual(requests[2].seed, requests[1].seed);

  await page.getByRole("button", { name: "Edit" }).first().click();
  await page.getByLabel("Edited text").fill("[[Edited]]");
  await clickButton(page, "Save and ask");
  await page.locator(".question").getByText("2 / 2").waitFor();
  await waitForState(page, "complete");
  await page.reload();
  assert.deepEqual(await readMessages(page), ["[[Edited]]", "Edited"]);
  await clickButton(page, "Previous version");
  await page.getByText("1 / 2").waitFor();
  assert.deepEqual(await readMessages(page), ["[[One]]", "One", "[[Two]]", "Two"]);
});

testPage("an answer and its code are copied", async (page) => {
  const answer = "**Run** this:\n\n```sh\nls\n```";
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, `[[${answer}]]`);
  for (const [buttonName, expected] of [["Copy", answer], ["Copy code", "ls\n"]]) {
    await clickButton(page, buttonName);
    await getComposer(page).clear();
    await getComposer(page).press("Control+V");
    assert.equal(await getComposer(page).inputValue(), expected);
  }
});

testPage("text files are attached in any Unicode encoding, and other files are refused", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  const requests = recordRequests(page);
  const files = {
    "utf8.txt": Buffer.from("\ufeffCafé\r\nmenu"),
    "utf16.txt": Buffer.from("\ufeffCafé\r\nmenu", "utf16le"),
    "unwanted.txt": Buffer.from("text"),
    "logo.png": Buffer.from([0x89, 0x50, 0x4e, 0x47, 0]),
    "huge.txt": Buffer.alloc(3_000_000, "a"),
  };
  const [chooser] = await Promise.all([page.waitForEvent("filechooser"), clickButton(page, "Attach file")]);
  await chooser.setFiles(Object.entries(files).map(([name, buffer]) => ({ name, buffer, mimeType: "text/plain" })));
  await page.getByText(/logo.png” is not plain text.*huge.txt” has 3 MB, and a file may have 2 MB/).waitFor();
  await page.reload();
  await clickButton(page, "Remove unwanted.txt");
  await completeTurn(page, "[[Read]]");
  const expectedFiles = ["utf8.txt", "utf16.txt"].map((name) => `<file name="${name}">\nCafé\nmenu\n</file>\n\n`);
  assert.equal(requests[0].messages[0].content, `${expectedFiles.join("")}[[Read]]`);
});

testPage("a document that is too long gets the numbers, and no button that cannot work", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, "[[First]]");
  await completeTurn(page, "word ".repeat(8000), "refused");
  await page.getByText(/has 40,0\d\d tokens \(40,000 characters\), and the model holds 32,768 tokens.* by about 35%/).waitFor();
  assert.equal(await page.locator(".answer-notice button").count(), 0);
});

for (const [buttonName, expectedAnswers] of [["Continue without the oldest messages", ["1", "2", "3"]], ["Ask in a new chat", ["3"]]]) {
  testPage(`“${buttonName}” gets an answer when the context is full`, async (page) => {
    await page.goto(SCRIPTED_CHAT_URL);
    await completeTurn(page, "[[1]]");
    await completeTurn(page, `${"word ".repeat(4000)}[[2]]`);
    await completeTurn(page, `${"word ".repeat(4000)}[[3]]`, "refused");
    await clickButton(page, buttonName);
    await waitForState(page, "complete");
    assert.deepEqual(await readMessages(page, ".assistant"), expectedAnswers);
    assert.equal(await page.getByText("no longer sees the first 4 messages").isVisible(), expectedAnswers.length > 1);
  });
}

testPage("an answer that the context cut off stays marked", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, `${"word ".repeat(6400)}[[1]]`);
  await completeTurn(page, `[[${"long ".repeat(100)}]]`, "truncated");
  await completeTurn(page, "[[3]]", "refused");
  await page.getByText("This answer is incomplete").waitFor();
});

testPage("a long list number is inside the window on a phone", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, "[[299792458. That is in m/s.]]");
  await readMessages(page);
  const getMarkerStart = (item) => item.getBoundingClientRect().left - parseFloat(getComputedStyle(item, "::marker").width);
  assert.ok((await page.locator(".answer li").evaluate(getMarkerStart)) >= 0);
}, DEVICES[1][1]);

testPage("after a failed parse an answer is plain text, and is then parsed again", async (page) => {
  const answer = "```sh\nls -l\n```\nDo **not** delete it.";
  let isFailing = true;
  await page.route("**/chat/markdown", (route) => (isFailing && route.request().postData().includes("Do") ? route.abort() : route.continue()));
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, `[gap 60] [[${answer}]]`);
  assert.deepEqual(await readMessages(page, ".assistant"), [answer]);
  isFailing = false;
  await page.locator(".assistant strong").waitFor();
});

testPage("an answer beyond the limits of the Markdown route is shown as plain text", async (page) => {
  const answer = `${"|a".repeat(300)}|\n${"|-".repeat(300)}|\n${"a\n".repeat(300)}`.trim();
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, `[[${answer}]]`);
  assert.deepEqual(await readMessages(page, ".assistant"), [answer]);
});

testPage("a partial answer whose retry was refused is left out with its question", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  const requests = recordRequests(page);
  await completeTurn(page, "[[One]]");
  await completeTurn(page, "[fail] [[Partial]]", "failed");
  const json = { error: { message: "too long", code: "context_length_exceeded", retryable: false } };
  await page.route("**/chat/completions", (route) => route.fulfill({ status: 400, json }), { times: 1 });
  await clickButton(page, "Retry");
  await waitForState(page, "refused");
  await completeTurn(page, "[[Three]]");
  const sentTexts = requests.at(-1).messages.map(({ content }) => content);
  assert.deepEqual(sentTexts, ["[[One]]", "One", "[[Three]]"]);
  assert.deepEqual(await readMessages(page, "article:not(.omitted) .message"), [...sentTexts, "Three"]);
});

for (const [status, expectedState] of [[413, "refused"], [403, "failed"]]) {
  testPage(`a reverse proxy's status ${status} ends the answer`, async (page) => {
    await page.route(/chat\/completions|count_tokens/, (route) => route.fulfill({ status, body: "<html></html>" }));
    await page.goto(SCRIPTED_CHAT_URL);
    await completeTurn(page, "[[One]]", expectedState);
    if (status === 413) assert.match(await page.locator(".notice.refused").textContent(), /has \d+ B, which is more than the machine/);
  });
}

testPage("the timeouts of a long message allow for a slow upload", async (page) => {
  await page.clock.install();
  // The clock does not control native timeouts.
  await page.addInitScript(() => {
    AbortSignal.timeout = (milliseconds) => {
      const controller = new AbortController();
      setTimeout(() => controller.abort(), milliseconds);
      return controller.signal;
    };
  });
  await page.route(/chat\/completions|count_tokens/, async (route) => {
    await page.clock.runFor(30_000);
    await route.continue();
  });
  await page.goto(SCRIPTED_CHAT_URL);
  const requests = recordRequests(page);
  await completeTurn(page, "word ".repeat(50_000), "refused");
  assert.equal(requests.length, 1);
});

testPage("a double click on Send does not stop the answer", async (page) => {
  await page.clock.install();
  await page.goto(SCRIPTED_CHAT_URL);
  await getComposer(page).fill("[gap 500] [[ab]]");
  await page.clock.pauseAt(Date.now() + 60_000);
  await clickButton(page, "Send");
  await clickButton(page, "Stop");
  await page.locator(".answer:not([data-state=active])").waitFor();
  assert.equal(await page.locator(".answer").getAttribute("data-state"), "complete");
});

testPage("Previous shows the version that a retry with other text has inserted", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, "[fail once] [[Try-{attempt}-and-more-text]]");
  await clickButton(page, "Regenerate");
  await page.locator(".answer[data-state=complete]").getByText("4 / 4").waitFor();
  await clickButton(page, "Previous version");
  await page.getByText(/[123] \/ 4/).waitFor();
  assert.deepEqual(await readMessages(page, ".versions"), ["‹3 / 4›"]);
});

testPage("a file with a replacement character is attached, and Copy includes it", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  const files = { "valid.log": Buffer.from("a \ufffd"), "latin1.log": Buffer.from("café", "latin1") };
  await page.locator("input[type=file]").setInputFiles(Object.entries(files).map(([name, buffer]) => ({ name, buffer, mimeType: "text/plain" })));
  await page.getByText("latin1.log” is not plain text").waitFor();
  await completeTurn(page, "[[Read]]");
  await page.locator(".question").getByRole("button", { name: "Copy" }).click();
  await getComposer(page).press("Control+V");
  assert.equal(await getComposer(page).inputValue(), '<file name="valid.log">\na \ufffd\n</file>\n\n[[Read]]');
});
