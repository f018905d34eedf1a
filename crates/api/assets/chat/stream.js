// Reads the server-sent events of a chat completion. The cluster continues an answer without its page, until it is released.

import { ApiError, getUploadMilliseconds, sendRequest } from "../api.js";
import { getServerUrl, selectServer } from "../failover.js";
import { reportKeyError } from "../key.js";
import { getCacheSalt } from "./cache_salt.js";

/** @import {Answer} from "./conversation.js" */
/** @typedef {{name: string, value: any}} StreamEvent A `chunk`, or a comment such as `queue-position` or `prefill`. */

/** Two of the server's keep-alive intervals. */
const SILENCE_TIMEOUT_MILLISECONDS = 20_000;
/** A machine that falls asleep closes no connection. After this much silence, the page checks whether it still replies. */
const PROBE_DELAY_MILLISECONDS = 3000;
const SILENCE_CHECK_INTERVAL_MILLISECONDS = 1000;
/** A younger answer is not looked up on the cluster's disks, so that a new one never waits for them. */
const MIN_RESUMED_AGE_MILLISECONDS = 2000;

/**
 * The cluster finds the answer by this secret, and encrypts it under it.
 * @param {Answer} answer
 * @returns {Record<string, string>}
 */
function buildAnswerHeaders({ id, startTime }) {
  const isResumed = Date.now() - startTime >= MIN_RESUMED_AGE_MILLISECONDS;
  return { "X-Answer-Key": `${getCacheSalt()}:${id}:${startTime}`, ...(isResumed && { "X-Answer-Resumed": "1" }) };
}

/**
 * Stops the answer if it runs, and deletes the cluster's copy. After a failure, that copy expires.
 * @param {Answer} answer
 * @returns {void}
 */
export function releaseAnswer(answer) {
  sendRequest("/chat/release", {}, undefined, buildAnswerHeaders(answer)).catch(() => {});
}

/**
 * Yields the events of each network read together, from the answer's start. It throws unless the stream ends with `[DONE]`.
 * @param {Answer} answer
 * @param {object} body
 * @param {AbortSignal} signal
 * @returns {AsyncGenerator<StreamEvent[]>}
 */
export async function* streamChat(answer, body, signal) {
  const controller = new AbortController();
  // Timers stop while a laptop sleeps, so silence is measured by the wall clock.
  let lastReadTime = Date.now();
  const serverUrl = getServerUrl();
  let uploadMilliseconds = getUploadMilliseconds(body);
  const checkSilence = async () => {
    if (Date.now() - lastReadTime < PROBE_DELAY_MILLISECONDS) return;
    await selectServer();
    const timeout = getServerUrl() === serverUrl ? SILENCE_TIMEOUT_MILLISECONDS + uploadMilliseconds : PROBE_DELAY_MILLISECONDS;
    if (Date.now() - lastReadTime > timeout) controller.abort();
  };
  const timer = setInterval(checkSilence, SILENCE_CHECK_INTERVAL_MILLISECONDS);
  try {
    const streamBody = { ...body, cache_salt: getCacheSalt(), stream: true, stream_options: { include_usage: true } };
    const response = await sendRequest("/v1/chat/completions", streamBody, AbortSignal.any([signal, controller.signal]), buildAnswerHeaders(answer));
    [lastReadTime, uploadMilliseconds] = [Date.now(), 0];
    const reader = /** @type {ReadableStream} */ (response.body).pipeThrough(new TextDecoderStream()).getReader();
    let partialLine = "";
    for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
      lastReadTime = Date.now();
      const lines = (partialLine + piece.value).split("\n");
      partialLine = lines.pop() ?? "";
      const events = lines.flatMap(parseLine);
      yield events;
      const failure = events.find(({ name }) => name === "error");
      if (failure) {
        reportKeyError(failure.value);
        throw new ApiError(failure.value);
      }
      if (lines.includes("data: [DONE]")) return;
    }
    throw new Error("the stream ended without [DONE]");
  } finally {
    clearInterval(timer);
    controller.abort();
  }
}

/**
 * @param {string} line
 * @returns {StreamEvent[]} One event or none.
 */
function parseLine(line) {
  const comment = line.match(/^: (queue-position|prefill|waiting) (.+)/s);
  if (comment) return [{ name: comment[1], value: JSON.parse(comment[2]) }];
  if (!line.startsWith("data: {")) return [];
  const chunk = JSON.parse(line.slice("data: ".length));
  // A heartbeat must not replace the notice that says why the answer waits.
  const [choice] = chunk.choices ?? [];
  if (choice && !choice.finish_reason && (!chunk.system_fingerprint || Object.keys(choice.delta).length === 0)) return [];
  return [chunk.error ? { name: "error", value: chunk.error } : { name: "chunk", value: chunk }];
}
