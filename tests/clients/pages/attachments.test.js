// Images and PDFs on the chat page. test_images.py starts this, with a node whose model reads images.

import assert from "node:assert/strict";
import { openTab, testPage } from "./browser.js";
import { attachFiles, completeTurn, getComposer, recordRequests } from "./chat_page.js";

const CHAT_URL = `${process.env.VISION_URL}/chat`;

/** The model has random weights, and would fill its context. */
const limitAnswers = (page) =>
  page.route("**/chat/completions", (route) => route.continue({ postData: { ...route.request().postDataJSON(), logit_bias: { 100: 100, 49279: 98 }, seed: 2 } }));

testPage("an attached and a pasted image are shown, stored and sent with every turn", async (page) => {
  await limitAnswers(page);
  await page.goto(CHAT_URL);
  const [requests, buffer] = [recordRequests(page), await page.screenshot()];
  await attachFiles(page, [{ name: "screen.png", mimeType: "image/png", buffer }]);
  await getComposer(page).evaluate(async (field) => {
    const canvas = new OffscreenCanvas(3000, 300);
    const pixels = Uint8ClampedArray.from({ length: 4 * 3000 * 300 }, () => 256 * Math.random());
    canvas.getContext("2d").putImageData(new ImageData(pixels, 3000), 0, 0);
    const clipboardData = new DataTransfer();
    clipboardData.items.add(new File([await canvas.convertToBlob()], "pasted.png", { type: "image/png" }));
    field.dispatchEvent(new ClipboardEvent("paste", { clipboardData }));
  });
  await page.getByAltText("pasted.png").waitFor();
  await completeTurn(page, "Compare these");
  await page.reload();
  await completeTurn(page, "Why?");
  const [first, second, text] = requests[0].messages[0].content;
  assert.deepEqual([first.image_url.url, text.text], [`data:image/png;base64,${buffer.toString("base64")}`, "Compare these"]);
  assert.match(second.image_url.url, /^data:image\/jpeg/);
  assert.deepEqual(requests[1].messages[0], requests[0].messages[0]);
  assert.equal(await page.getByAltText("pasted.png").evaluate((image) => image.naturalWidth), 2048);
});

testPage("a PDF is sent as its text, and one without text is refused when it is attached", async (page) => {
  const printPage = async (name, html) => {
    const tab = await openTab(page, "about:blank");
    await tab.setContent(html);
    return { name, mimeType: "application/pdf", buffer: await tab.pdf() };
  };
  const files = [await printPage("brief.pdf", "Oak tables"), await printPage("empty.pdf", "<hr>")];
  await limitAnswers(page);
  await page.goto(CHAT_URL);
  const requests = recordRequests(page);
  await attachFiles(page, files);
  await page.getByText("“empty.pdf” cannot be read. The PDF has no text").waitFor();
  await completeTurn(page, "Summarize");
  assert.equal(requests[0].messages[0].content, '<file name="brief.pdf">\n[Page 1]\nOak tables\n</file>\n\nSummarize');
});
