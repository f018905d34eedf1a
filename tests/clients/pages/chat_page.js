// Operates the chat page.

/** @import {Locator, Page} from "playwright-core" */

/** Its answers are dictated by the prompt; see crates/api/examples/scripted_server.rs. */
export const SCRIPTED_CHAT_URL = `${process.env.SCRIPTED_URL}/chat`;

/** @type {(page: Page) => Locator} */
export const getComposer = (page) => page.getByRole("textbox", { name: "Message" });

/** @type {(page: Page, name: string | RegExp) => Promise<void>} */
export const clickButton = (page, name) => page.getByRole("button", { name, exact: true }).last().click();

/** @type {(page: Page, text: string) => Promise<void>} */
export const waitForAnswerText = (page, text) => page.locator(".assistant", { hasText: text }).waitFor();

/** @type {(page: Page, state: string) => Promise<void>} */
export const waitForState = (page, state) => page.locator(`.answer:last-child[data-state=${state}]`).waitFor();

/**
 * @param {Page} page
 * @param {string} text
 * @returns {Promise<void>} Resolves once the message is in the transcript.
 */
export async function sendMessage(page, text) {
  await getComposer(page).fill(text);
  const answerCount = await page.locator(".answer").count();
  const isTouchScreen = await page.evaluate(() => matchMedia("(pointer: coarse)").matches);
  await (isTouchScreen ? clickButton(page, "Send") : getComposer(page).press("Enter"));
  await page.locator(".answer").nth(answerCount).waitFor();
}

/**
 * @param {Page} page
 * @param {string} text
 * @param {string} expectedState
 * @returns {Promise<void>}
 */
export async function completeTurn(page, text, expectedState = "complete") {
  await sendMessage(page, text);
  await waitForState(page, expectedState);
}

/**
 * @param {Page} page
 * @param {string} selector
 * @returns {Promise<string[]>} The texts, once all Markdown is parsed.
 */
export async function readMessages(page, selector = ".message") {
  await page.locator("#messages:has(.answer):not(:has([aria-busy=true]))").waitFor();
  return page.locator(selector).allTextContents();
}

/**
 * @param {Page} page
 * @returns {any[]} The bodies of the completion requests of all tabs. It grows as they are sent.
 */
export function recordRequests(page) {
  const bodies = [];
  page.context().on("request", (request) => request.url().endsWith("/chat/completions") && bodies.push(request.postDataJSON()));
  return bodies;
}

/**
 * @param {Page} page
 * @param {{name: string, mimeType: string, buffer: Buffer}[]} files
 * @returns {Promise<void>}
 */
export async function attachFiles(page, files) {
  const [chooser] = await Promise.all([page.waitForEvent("filechooser"), clickButton(page, "Attach file")]);
  await chooser.setFiles(files);
}

/**
 * Lists these models for the scripted server. As in the API, the first answers for every name that is not listed.
 * @param {Page} page
 * @param {{id: string}[]} models Changes to the array apply to later requests.
 * @returns {Promise<void>}
 */
export async function mockModels(page, models) {
  const describeModel = (model, index) => ({ context_length: 1000, is_default: index === 0, supports_thinking: false, ...model });
  await page.route("**/v1/models", (route) => route.fulfill({ json: { data: models.map(describeModel) } }));
  await page.route("**/chat/completions", async (route) => {
    const request = route.request().postDataJSON();
    const model = models.find(({ id }) => id === request.model) ?? models[0];
    if (model.refusal) return route.fulfill({ status: 400, json: { error: { message: "refused", code: model.refusal, retryable: false } } });
    const messages = request.messages.map(({ role, content }) => ({ role, content: content.at(-1).text ?? content }));
    const response = await route.fetch({ postData: { ...request, messages } });
    await route.fulfill({ response, body: (await response.text()).replaceAll(/"model":"[^"]*"/g, `"model":"${model.id}"`) });
  });
}

/**
 * @param {Page} page
 * @param {string} urlPattern
 * @returns {Promise<() => void>} Lets the requests pass, which wait until then.
 */
export async function holdRequests(page, urlPattern) {
  let releaseRequests;
  const release = new Promise((resolve) => (releaseRequests = resolve));
  await page.route(urlPattern, (route) => release.then(() => route.fallback()));
  return releaseRequests;
}
