// Requests to the node that served the page, with the key that a link or the user supplied.

import { createElement } from "./dom.js";

const REQUEST_TIMEOUT_MILLISECONDS = 10_000;
/** Three of the server's keep-alive intervals. */
const STREAM_TIMEOUT_MILLISECONDS = 30_000;

export class ApiError extends Error {
  /** @param {{message: string, code: string}} error */
  constructor(error) {
    super(error.message);
    this.code = error.code;
  }
}

/**
 * Moves a key from the address's fragment into storage, so that it stays out of bookmarks and screenshots.
 * @returns {boolean} Whether there was one.
 */
function storeLinkKey() {
  const key = new URLSearchParams(location.hash.slice(1)).get("key");
  if (key) {
    localStorage.setItem("key", key);
    history.replaceState(null, "", location.pathname);
  }
  return Boolean(key);
}

storeLinkKey();
addEventListener("hashchange", () => storeLinkKey() && location.reload());

/** @returns {void} */
function askForKey() {
  if (document.querySelector("dialog")) return;
  const field = Object.assign(createElement("input"), { type: "password", required: true, pattern: "[ -~]+" });
  const label = createElement("label", "", "Enter the key that you were given.", field);
  const form = createElement("form", "", label, createElement("button", "primary", "Continue"));
  form.onsubmit = (event) => {
    event.preventDefault();
    localStorage.setItem("key", field.value.trim());
    location.reload();
  };
  const dialog = document.body.appendChild(createElement("dialog", "", form));
  dialog.onclose = () => dialog.remove();
  dialog.showModal();
}

/**
 * @param {string} path
 * @param {object | undefined} body Makes the request a POST.
 * @param {AbortSignal} signal
 * @returns {Promise<Response>} A successful response.
 */
export async function sendRequest(path, body, signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS)) {
  const headers = { "Content-Type": "application/json", Authorization: `Bearer ${localStorage.getItem("key")}` };
  const response = await fetch(path, { method: body ? "POST" : "GET", headers, body: JSON.stringify(body), signal });
  if (response.ok) return response;
  const error = new ApiError((await response.json()).error);
  if (error.code === "invalid_api_key") askForKey();
  throw error;
}

/**
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export async function fetchJson(path, body) {
  return (await sendRequest(path, body)).json();
}

/**
 * Yields queue positions and chunks. It throws unless the stream ends with `[DONE]`.
 * @param {object} body
 * @param {AbortSignal} signal
 * @returns {AsyncGenerator<{queuePosition?: number, chunk?: any}>}
 */
export async function* streamChat(body, signal) {
  const silence = new AbortController();
  const startTimer = () => setTimeout(() => silence.abort(), STREAM_TIMEOUT_MILLISECONDS);
  let timer = startTimer();
  try {
    const response = await sendRequest("/v1/chat/completions", body, AbortSignal.any([signal, silence.signal]));
    const reader = /** @type {ReadableStream} */ (response.body).pipeThrough(new TextDecoderStream()).getReader();
    let partialLine = "";
    for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
      clearTimeout(timer);
      timer = startTimer();
      const lines = (partialLine + piece.value).split("\n");
      partialLine = lines.pop() ?? "";
      for (const line of lines) {
        if (line === "data: [DONE]") return;
        if (line.startsWith(": queue-position ")) yield { queuePosition: Number(line.split(" ")[2]) };
        if (!line.startsWith("data: ")) continue;
        const chunk = JSON.parse(line.slice("data: ".length));
        if (chunk.error) throw new ApiError(chunk.error);
        yield { chunk };
      }
    }
    throw new Error("the stream ended without [DONE]");
  } finally {
    clearTimeout(timer);
  }
}

/**
 * @param {unknown} error
 * @returns {string} A sentence.
 */
export function describeError(error) {
  if (!(error instanceof ApiError)) return "The connection to the machine that serves this page was lost.";
  return error.message.replace(/^./, (letter) => letter.toUpperCase()).replace(/\.?$/, ".");
}
