// The served model, and the user's choice of whether it thinks.

import { fetchJson } from "../api.js";

/** @typedef {{id: string, context_length: number, supports_images: boolean, supports_thinking: boolean, thinks_by_default: boolean}} Model */

/** @type {Model | undefined} */
let model;

/** @returns {Model | undefined} The one that was last fetched. */
export function getModel() {
  return model;
}

/** @returns {Promise<Model | undefined>} */
export async function fetchModel() {
  [model] = (await fetchJson("/v1/models")).data;
  return model;
}

/** @returns {boolean | undefined} The user's choice, or else the model's default. Undefined where there is none to make. */
export function isThinkingEnabled() {
  if (model?.supports_thinking === false) return undefined;
  return JSON.parse(localStorage.getItem("thinking") ?? "null") ?? model?.thinks_by_default;
}

/**
 * @param {boolean} isEnabled
 * @returns {void}
 */
export function setThinkingEnabled(isEnabled) {
  localStorage.setItem("thinking", String(isEnabled));
}
