// The served models, and the user's choices of one and of whether it thinks.

import { fetchJson } from "../api.js";

/** @typedef {{id: string, context_length: number, is_embedding_model: boolean, supports_images: boolean, supports_thinking: boolean, thinks_by_default: boolean}} Model */

/** @type {Model | undefined} */
let model;
/** @type {Model[]} Those that can chat, the default one first. */
let models = [];

/** @returns {Model | undefined} The one that was last fetched. */
export function getModel() {
  return model;
}

/** @returns {Promise<Model | undefined>} */
export async function fetchModel() {
  models = /** @type {Model[]} */ ((await fetchJson("/v1/models")).data).filter((each) => !each.is_embedding_model);
  model = models.find(({ id }) => id === (sessionStorage.getItem("model") ?? localStorage.getItem("model"))) ?? models[0];
  return model;
}

/** @returns {Model[]} */
export function listModels() {
  return models;
}

/**
 * The choice applies to this tab, and to those that make none of their own.
 * @param {string} modelId
 * @returns {void}
 */
export function selectModel(modelId) {
  model = models.find(({ id }) => id === modelId);
  [sessionStorage, localStorage].forEach((storage) => storage.setItem("model", modelId));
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
