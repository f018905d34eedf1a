// Runs an administration request and shows its result, for as long as that can still be true.

import { describeError, fetchJson } from "../api.js";
import { getElement } from "../dom.js";

const RESULT_LIFETIME_MILLISECONDS = 12_000;

/** @type {Map<string, Promise<string>>} The latest operation, by the id of the element for its result. */
const latestOperations = new Map();

/**
 * It has no timeout, since a handover lasts until other machines have loaded the layers.
 * @param {object} command
 * @returns {Promise<string>} The reply's message.
 */
export async function sendCommand(command) {
  return (await fetchJson("/admin/command", command, null)).message;
}

/**
 * @param {string} elementId
 * @param {Promise<string>} operation Resolves to the text to show.
 * @param {string} pendingText
 * @returns {Promise<void>}
 */
export async function showResult(elementId, operation, pendingText = "Working…") {
  latestOperations.set(elementId, operation);
  /** @type {(className: string, textContent: string) => void} */
  const showText = (className, textContent) => {
    if (latestOperations.get(elementId) === operation) Object.assign(getElement(elementId), { className, textContent });
  };
  showText("pending", pendingText);
  await operation.then(
    (text) => showText("", text.replaceAll("`", "")),
    (error) => showText("failed", describeError(error)),
  );
  setTimeout(() => showText("", ""), RESULT_LIFETIME_MILLISECONDS);
}

/**
 * @param {string} id
 * @param {() => void} handleSubmit
 * @returns {void}
 */
export function bindForm(id, handleSubmit) {
  getElement(id).onsubmit = (event) => {
    event.preventDefault();
    handleSubmit();
  };
}
