// The chat page's editor, while files are read, refused, pasted and dropped.

import assert from "node:assert/strict";
import { DEVICES, testPage } from "./browser.js";
import {
  SCRIPTED_CHAT_URL,
  attachFiles,
  clickButton,
  completeTurn,
  getComposer,
  holdRequests,
  mockModels,
  recordRequests,
  sendMessage,
  waitForState,
} from "./chat_page.js";

const PDF_FILE = { name: "report.pdf", mimeType: "application/pdf", buffer: Buffer.from("%PDF-1.4") };
const VISION_MODEL = { id: "vision", supports_images: true };

const getEditField = (page) => page.getByRole("textbox", { name: "Edited text" });
const waitForAttachment = (page, name) => page.getByRole("button", { name: `Remove ${name}` }).waitFor();

/** The server reads each PDF as "Total: 99", or replies with `error`, once the returned function is called. */
async function holdDocuments(page, error) {
  await page.route("**/chat/document", (route) => route.fulfill(error ? { status: 400, json: { error } } : { json: { text: "Total: 99" } }));
  return holdRequests(page, "**/chat/document");
}

async function createImageFile(page, name, width = 320, height = 240) {
  const dataUrl = await page.evaluate((size) => Object.assign(document.createElement("canvas"), size).toDataURL(), { width, height });
  return { name, mimeType: "image/png", buffer: Buffer.from(dataUrl.split(",")[1], "base64") };
}

for (const [name, getField] of [["composer", getComposer], ["edit form", getEditField]]) {
  testPage(`the ${name} keeps text that is typed while a file is read, across a change of conversation`, async (page) => {
    await page.goto(SCRIPTED_CHAT_URL);
    await completeTurn(page, "First [[One]]");
    const releaseRequests = await holdDocuments(page);
    if (getField === getEditField) await clickButton(page, "Edit");
    await page.locator("input[type=file]").first().setInputFiles(PDF_FILE);
    await clickButton(page, "New chat");
    await clickButton(page, /^First/);
    await getField(page).fill("What is the total?");
    releaseRequests();
    await waitForAttachment(page, PDF_FILE.name);
    await page.reload();
    await waitForAttachment(page, PDF_FILE.name);
    assert.equal(await getField(page).inputValue(), "What is the total?");
  });
}

testPage("a question waits for its file, and is not sent if the file is refused", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  const requests = recordRequests(page);
  const releaseRequests = await holdDocuments(page, { message: "the PDF has no text", code: "invalid_request", retryable: false });
  await attachFiles(page, [PDF_FILE]);
  await getComposer(page).fill("Summarize it");
  await getComposer(page).press("Enter");
  releaseRequests();
  await page.locator("#draft:read-write").waitFor();
  assert.match(await page.locator(".editor-problem").textContent(), /report\.pdf.*has no text/);
  assert.deepEqual([await getComposer(page).inputValue(), requests], ["Summarize it", []]);
});

testPage("leaving asks first while a file is read, and the file is named until the draft is sent", async (page) => {
  const isLeavingPrevented = () => page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true })));
  await page.goto(SCRIPTED_CHAT_URL);
  await holdDocuments(page);
  await attachFiles(page, [PDF_FILE]);
  await page.getByText("Reading report.pdf").waitFor();
  assert.equal(await isLeavingPrevented(), true);
  for (let count = 0; count < 2; count++) {
    await page.reload();
    await page.getByText("“report.pdf” is not attached").waitFor();
  }
  assert.equal(await isLeavingPrevented(), false);
  await completeTurn(page, "Hello");
  await page.goto(SCRIPTED_CHAT_URL);
  await attachFiles(page, [{ name: "a.txt", mimeType: "text/plain", buffer: Buffer.from("Oak") }]);
  await waitForAttachment(page, "a.txt");
  await page.reload();
  await waitForAttachment(page, "a.txt");
  assert.equal(await page.locator(".editor-problem").textContent(), "");
});

testPage("an empty file, a web page or other text that is named as a PDF is refused", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  for (const [content, reason] of [["", "is empty"], ["<!DOCTYPE html><h1>Not found</h1>", "is a web page"], ["Access denied", "is not a PDF"]]) {
    await attachFiles(page, [{ ...PDF_FILE, buffer: Buffer.from(content) }]);
    await page.getByText(`“report.pdf” cannot be read. The file ${reason}`).waitFor();
    assert.equal(await page.locator(".attachments li").count(), 0);
  }
});

testPage("a PDF above the node's limit is refused with the largest file size", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  (await holdDocuments(page, { message: "the request body is larger than 20000000 bytes", code: "body_too_large", retryable: false }))();
  await attachFiles(page, [PDF_FILE]);
  await page.getByText(/accepts about 15(\.0)? MB/).waitFor();
});

for (const [source, texts, isTextPasted, isFileAttached] of [
  ["a spreadsheet", { "text/plain": "Tea\t3", "text/html": "<td>Tea</td>" }, true, false],
  ["an image with a caption", { "text/plain": "Our logo" }, true, true],
  ["a file manager", { "text/plain": "/home/ada/image.png" }, false, true],
]) {
  testPage(`a paste from ${source} loses nothing`, async (page) => {
    await mockModels(page, [VISION_MODEL]);
    await page.goto(SCRIPTED_CHAT_URL);
    const bytes = [...(await createImageFile(page, "image.png")).buffer];
    const dispatchPaste = (field, [texts, bytes]) => {
      const clipboardData = new DataTransfer();
      Object.entries(texts).forEach(([type, text]) => clipboardData.setData(type, text));
      clipboardData.items.add(new File([Uint8Array.from(bytes)], "image.png", { type: "image/png" }));
      return field.dispatchEvent(new ClipboardEvent("paste", { clipboardData, cancelable: true }));
    };
    assert.equal(await getComposer(page).evaluate(dispatchPaste, [texts, bytes]), isTextPasted);
    await completeTurn(page, "[[One]]");
    assert.equal(await page.locator(".question .preview").count(), Number(isFileAttached));
  });
}

testPage("a file that is dropped on the edit form is attached to the edited question", async (page) => {
  await page.goto(SCRIPTED_CHAT_URL);
  await completeTurn(page, "[[One]]");
  await clickButton(page, "Edit");
  await getEditField(page).evaluate((field) => {
    const dataTransfer = new DataTransfer();
    dataTransfer.items.add(new File(["text"], "note.txt"));
    field.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true, cancelable: true }));
  });
  await waitForAttachment(page, "note.txt");
  assert.deepEqual([await page.locator(".question li").count(), await page.locator("#composer li").count()], [1, 0]);
});

testPage("an image is converted or refused by its content when it is attached", async (page) => {
  await mockModels(page, [VISION_MODEL]);
  await page.goto(SCRIPTED_CHAT_URL);
  const gifBuffer = Buffer.from("R0lGODlhAQABAIAAAP8AAAAAACwAAAAAAQABAAACAkQBADs=", "base64");
  await attachFiles(page, [{ name: "gif.png", mimeType: "image/png", buffer: gifBuffer }, await createImageFile(page, "line.png", 1000, 1)]);
  assert.match(await page.getByAltText("gif.png").getAttribute("src"), /^data:image\/jpeg/);
  assert.match(await page.locator(".editor-problem").textContent(), /line\.png.*1000 × 1 pixels/);
});

testPage("a conversation with an image continues after its vision model is removed", async (page) => {
  const models = [{ id: "text", refusal: "invalid_request" }, VISION_MODEL];
  await mockModels(page, models);
  await page.goto(SCRIPTED_CHAT_URL);
  const selector = page.getByRole("combobox", { name: "Model" });
  await selector.selectOption("vision");
  await attachFiles(page, [await createImageFile(page, "a.png")]);
  await completeTurn(page, "[[One]]");
  models.pop();
  await completeTurn(page, "[[Two]]", "failed");
  await page.getByText("The model “vision” is not served.").waitFor();

  await selector.selectOption("text");
  await clickButton(page, "Retry");
  await page.getByText("This conversation has an image, and text reads only text.").waitFor();
  delete models[0].refusal;
  const requests = recordRequests(page);
  await clickButton(page, "Continue without the images");
  await waitForState(page, "complete");
  await completeTurn(page, "[[Three]]");
  assert.match(requests[0].messages[0].content, /a\.png.*\n\[This image is omitted/);
  assert.equal(await page.getByText("Sent without images").count(), 2);

  models.push(VISION_MODEL);
  await page.reload();
  await selector.selectOption("vision");
  await completeTurn(page, "[[Four]]");
  assert.deepEqual(requests.map((request) => JSON.stringify(request).includes("image_url")), [false, false, true]);
});

testPage("a question with too many images stays visible, and is told to send fewer", async (page) => {
  await mockModels(page, [{ ...VISION_MODEL, refusal: "context_length_exceeded" }]);
  await page.route("**/count_tokens", (route) => route.fulfill({ json: { input_tokens: 2000 } }));
  await page.goto(SCRIPTED_CHAT_URL);
  await attachFiles(page, await Promise.all(["a.png", "b.png", "c.png"].map((name) => createImageFile(page, name))));
  await completeTurn(page, "Compare these", "refused");
  assert.match(await page.locator(".notice.refused").textContent(), /3 images.*fewer images/);
  assert.ok(await page.locator(".message.user").evaluate((message) => message.scrollHeight <= message.clientHeight));
});

testPage(
  "Send stays on a phone's screen beside many attachments",
  async (page) => {
    await page.goto(SCRIPTED_CHAT_URL);
    const createFile = (_, index) => ({ name: `meeting-notes-${index}.txt`, mimeType: "text/plain", buffer: Buffer.from("text") });
    await attachFiles(page, Array.from({ length: 30 }, createFile));
    await waitForAttachment(page, "meeting-notes-29.txt");
    assert.ok(await page.locator("#send").evaluate((button) => button.getBoundingClientRect().bottom + scrollY <= innerHeight));
  },
  DEVICES[1][1],
);

testPage("reads that arrive during a write of the conversation share the next write", async (page) => {
  await page.addInitScript(() => {
    const [fetchResponse, putValue] = [fetch, IDBObjectStore.prototype.put];
    window.writeCount = 0;
    IDBObjectStore.prototype.put = function (value) {
      window.writeCount += 1;
      return putValue.call(this, value);
    };
    // Each event of the stream becomes one read, and all are ready at once.
    window.fetch = async (url, options) => {
      const response = await fetchResponse(url, options);
      if (!url.endsWith("/chat/completions")) return response;
      const events = (await response.text()).split(/(?<=\n\n)/);
      window.eventCount = events.length;
      const start = (controller) => [events.forEach((event) => controller.enqueue(new TextEncoder().encode(event))), controller.close()];
      return new Response(new ReadableStream({ start }));
    };
  });
  await page.goto(SCRIPTED_CHAT_URL);
  await sendMessage(page, `[gap 1] [[${"word ".repeat(40)}]]`);
  await waitForState(page, "complete");
  const [eventCount, writeCount] = await page.evaluate(() => [window.eventCount, window.writeCount]);
  assert.ok(writeCount < eventCount / 3, `${writeCount} writes for ${eventCount} events`);
  assert.equal((await page.locator(".assistant").textContent()).trim(), "word ".repeat(40).trim());
});
