// The served models, and the user's choices of one and of whether it thinks.
//
// A model id of `undefined` selects the default model, whichever that is when the request arrives.

import { ApiError, fetchJson } from "../api.js";
import { listPath } from "./conversation.js";
import { getConversation } from "./storage.js";

/** @typedef {{id: string, context_length: number, is_default: boolean, is_embedding_model: boolean, supports_images: boolean, supports_thinking: boolean | null, thinks_by_default: boolean | null}} Model */

/** With a conversation id, the `sessionStorage` key of this tab's choice. The empty string selects the default model. */
const CHOICE_KEY_PREFIX = "model:";

/** @type {Model[] | undefined} Those that can chat, the default one first. */
let models;
/** It is read once, so that another tab's choice cannot differ from what this tab shows. */
let newChatChoice = sessionStorage.getItem("model") ?? localStorage.getItem("model");

/** @returns {Promise<void>} */
export async function fetchModels() {
  models = /** @type {Model[]} */ ((await fetchJson("/v1/models")).data).filter((each) => !each.is_embedding_model);
  dispatchEvent(new Event("modelchange"));
}

/** @returns {Model[] | undefined} Undefined until the first reply. */
export function listModels() {
  return models;
}

/**
 * @param {string | undefined} modelId
 * @returns {Model | undefined}
 */
export function findModel(modelId) {
  return models?.find((model) => (modelId === undefined ? model.is_default : isSameModel(model.id, modelId)));
}

/**
 * @param {string} firstId
 * @param {string} secondId
 * @returns {boolean}
 */
export function isSameModel(firstId, secondId) {
  return firstId.toLowerCase() === secondId.toLowerCase();
}

/**
 * @param {string | undefined} modelId
 * @returns {string | undefined} Undefined also for the default model's id.
 */
export function normalizeModelId(modelId) {
  return !modelId || findModel(modelId)?.is_default ? undefined : modelId;
}

/**
 * @param {string} conversationId
 * @returns {string | undefined} This tab's choice for the conversation, or else the model of its last request.
 */
export function getSelectedModelId(conversationId) {
  const conversation = getConversation(conversationId);
  if (!conversation) return normalizeModelId(newChatChoice ?? undefined);
  const lastAnswer = listPath(conversation).findLast((message) => message.role === "assistant");
  return normalizeModelId(sessionStorage.getItem(CHOICE_KEY_PREFIX + conversationId) ?? lastAnswer?.options.model);
}

/**
 * The choice also applies to new chats, in this tab and in those that are opened later.
 * @param {string} conversationId
 * @param {string} modelId
 * @returns {void}
 */
export function selectModel(conversationId, modelId) {
  const choice = (newChatChoice = normalizeModelId(modelId) ?? "");
  try {
    sessionStorage.setItem(CHOICE_KEY_PREFIX + conversationId, choice);
    [sessionStorage, localStorage].forEach((storage) => storage.setItem("model", choice));
  } finally {
    dispatchEvent(new Event("modelchange"));
  }
}

/**
 * @param {string} modelId
 * @returns {ApiError}
 */
export function createMissingModelError(modelId) {
  return new ApiError({ message: `The model “${modelId}” is not served. Select another model`, code: "model_not_found", retryable: false });
}

/**
 * @param {Model | undefined} model
 * @returns {boolean | undefined} The user's choice, or else the model's default. Undefined where there is none to make.
 */
export function isThinkingEnabled(model) {
  if (model && !model.supports_thinking) return undefined;
  return JSON.parse(localStorage.getItem("thinking") ?? "null") ?? model?.thinks_by_default ?? undefined;
}

/**
 * @param {boolean} isEnabled
 * @returns {void}
 */
export function setThinkingEnabled(isEnabled) {
  localStorage.setItem("thinking", String(isEnabled));
}
