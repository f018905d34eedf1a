// Requests to the cluster.

import { getServerUrl, selectServer } from "./failover.js";
import { formatSentence } from "./format.js";
import { KEY_ERRORS, getKey, getRevocation, reportKeyError } from "./key.js";

/** @typedef {{message: string, code: string, retryable: boolean, prompt_tokens?: number, context_tokens?: number}} ErrorBody */

const REQUEST_TIMEOUT_MILLISECONDS = 10_000;
/** `fetch` reports no upload progress, so a timeout allows for the upload at this rate, 40 kbit/s. */
const MIN_UPLOAD_BYTES_PER_MILLISECOND = 5;

export class ApiError extends Error {
  /** @param {ErrorBody} body */
  constructor(body) {
    super(body.message);
    this.body = body;
  }
}

/**
 * @param {object} [body]
 * @returns {number} How long the upload of `body` may take.
 */
export function getUploadMilliseconds(body) {
  return Math.ceil(new TextEncoder().encode(JSON.stringify(body)).length / MIN_UPLOAD_BYTES_PER_MILLISECOND);
}

/**
 * After a network error, the next request goes to a machine that replies.
 * @param {string} path
 * @param {object} [body] Makes the request a POST.
 * @param {?AbortSignal} signal Replaces the default timeout.
 * @param {Record<string, string>} extraHeaders
 * @returns {Promise<Response>} A successful response.
 */
export async function sendRequest(path, body, signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS + getUploadMilliseconds(body)), extraHeaders = {}) {
  const headers = { "Content-Type": "application/json", Authorization: `Bearer ${getKey()}`, ...extraHeaders };
  const request = fetch(getServerUrl() + path, { method: body ? "POST" : "GET", headers, body: JSON.stringify(body), signal });
  const response = await request.catch((networkError) => {
    selectServer();
    const revocation = getRevocation();
    throw revocation ? new ApiError(revocation) : networkError;
  });
  if (response.ok) return response;
  const error = await readError(response);
  reportKeyError(error);
  throw new ApiError(error);
}

/**
 * @param {Response} response An unsuccessful one, from a node or from a reverse proxy, whose body has another format.
 * @returns {Promise<ErrorBody>} Rejects like a network error if a proxy's status is temporary.
 */
async function readError(response) {
  const error = (await response.json().catch(() => null))?.error;
  if (error?.message) return error;
  const { status } = response;
  const message = `the request was refused with HTTP status ${status}`;
  if (status >= 500 || status === 408 || status === 429) throw new Error(message);
  return { message, code: status === 413 ? "body_too_large" : "proxy_refusal", retryable: false };
}

/**
 * @param {Parameters<typeof sendRequest>} requestArguments
 * @returns {Promise<any>}
 */
export async function fetchJson(...requestArguments) {
  return (await sendRequest(...requestArguments)).json();
}

/**
 * @param {unknown} error
 * @returns {string} A sentence, without the name of the JSON field that a message may start with.
 */
export function describeError(error) {
  if (!(error instanceof ApiError)) return "The machine that serves this page cannot be reached.";
  return KEY_ERRORS.get(error.body.code) ?? formatSentence(error.message.replace(/^[a-z_][\w.[\]]*: /, ""));
}

/**
 * @param {number} milliseconds
 * @returns {Promise<void>}
 */
export function waitMilliseconds(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}
