// Conversations in IndexedDB. Every change is a transaction on the stored value, so a tab can neither overwrite another
// tab's turns nor restore a deleted conversation. The page shows only what is stored, so a reload loses nothing.

import { Database } from "./database.js";
import { mergeConversations } from "./merge.js";
import { readLegacyConversations, repairFirstSentIndices } from "./migration.js";

/** @import {Conversation} from "./conversation.js" */

const database = new Database("layerpool", "conversations");

/** @type {Map<string, Conversation>} */
const conversations = new Map();
/**
 * The conversations whose newest value is only in this tab, because a write failed, each with its last known stored value.
 * @type {Map<string, Conversation | undefined>}
 */
const unsavedBases = new Map();
/** @type {(() => void)[]} */
const listeners = [];
const channel = new BroadcastChannel("conversation-changes");
/** @type {Promise<unknown>} */
let lastOperation = Promise.resolve();

/** @returns {Promise<void>} */
export async function loadConversations() {
  channel.onmessage = ({ data: id }) => enqueueOperation(() => reloadConversation(id));
  for (const { key, conversation } of readLegacyConversations()) {
    await updateConversation(conversation.id, () => {}, conversation);
    if (!unsavedBases.has(conversation.id)) localStorage.removeItem(key);
  }
  await enqueueOperation(async () => {
    const storedValues = await database.runTransaction("readonly", (store) => store.getAll());
    for (const conversation of storedValues) conversations.set(conversation.id, conversation);
  });
  for (const conversation of listConversations()) {
    if (repairFirstSentIndices(conversation)) await updateConversation(conversation.id, repairFirstSentIndices);
  }
}

/** @returns {Conversation[]} Newest first. */
export function listConversations() {
  return [...conversations.values()].sort((a, b) => (a.id < b.id ? 1 : -1));
}

/**
 * @param {string} id
 * @returns {Conversation | undefined}
 */
export function getConversation(id) {
  return conversations.get(id);
}

/** @returns {boolean} */
export function hasUnsavedConversation() {
  return unsavedBases.size > 0;
}

/**
 * @param {() => void} listener Called after every change, by this tab or another.
 * @returns {void}
 */
export function watchConversations(listener) {
  listeners.push(listener);
}

/**
 * @param {string} id
 * @param {(conversation: Conversation) => boolean | void} applyChange Returns false to change nothing.
 * @param {Conversation} [initialValue] Without it, a conversation that is not stored stays absent.
 * @returns {Promise<boolean>} Whether the change was applied.
 */
export function updateConversation(id, applyChange, initialValue) {
  return enqueueOperation(async () => {
    /** @type {Conversation | undefined} */
    let newValue;
    const computeValue = (/** @type {Conversation | undefined} */ storedValue) => {
      const value = storedValue ?? structuredClone(initialValue);
      return (newValue = value && applyChange(value) !== false ? value : undefined);
    };
    try {
      await database.runTransaction("readwrite", (store) => {
        const request = store.get(id);
        request.onsuccess = () => computeValue(mergeUnsavedValue(id, request.result)) && store.put(newValue);
        return request;
      });
      if (newValue) unsavedBases.delete(id);
    } catch {
      const cachedValue = conversations.get(id);
      if (computeValue(structuredClone(cachedValue)) && !unsavedBases.has(id)) unsavedBases.set(id, cachedValue);
    }
    if (!newValue) return false;
    cacheConversation(id, newValue);
    // Other tabs take an announced id that is not stored for a deletion.
    if (!unsavedBases.has(id)) channel.postMessage(id);
    return true;
  });
}

/**
 * @param {string} id
 * @returns {Promise<void>}
 */
export async function deleteConversation(id) {
  await enqueueOperation(async () => {
    await database.runTransaction("readwrite", (store) => store.delete(id));
    for (const { key, conversation } of readLegacyConversations()) {
      if (conversation.id === id) localStorage.removeItem(key);
    }
    await reloadConversation(id);
    channel.postMessage(id);
  });
}

/** @returns {Promise<void>} */
export async function retryFailedConversations() {
  for (const id of [...unsavedBases.keys()]) await updateConversation(id, () => {});
}

/**
 * @param {string} id
 * @param {Conversation | undefined} storedValue
 * @returns {Conversation | undefined} `storedValue`, or a copy with this tab's unsaved changes.
 */
function mergeUnsavedValue(id, storedValue) {
  const [baseValue, unsavedValue] = [unsavedBases.get(id), conversations.get(id)];
  const isDeleted = baseValue && !storedValue;
  if (!unsavedBases.has(id) || !unsavedValue || isDeleted) return storedValue;
  return structuredClone(storedValue ? mergeConversations(baseValue, unsavedValue, storedValue) : unsavedValue);
}

/**
 * @param {string} id
 * @returns {Promise<void>}
 */
async function reloadConversation(id) {
  const storedValue = await database.runTransaction("readonly", (store) => store.get(id));
  if (!storedValue) unsavedBases.delete(id);
  const value = mergeUnsavedValue(id, storedValue);
  if (unsavedBases.has(id)) unsavedBases.set(id, storedValue);
  cacheConversation(id, value);
  if (!storedValue) dispatchEvent(new Event("conversationdelete"));
}

/**
 * @param {string} id
 * @param {Conversation | undefined} value
 * @returns {void}
 */
function cacheConversation(id, value) {
  if (value) conversations.set(id, value);
  else conversations.delete(id);
  listeners.forEach((listener) => listener());
}

/**
 * Runs operations one at a time, so that each finds the previous one's result in the cache.
 * @template T
 * @param {() => Promise<T>} operation
 * @returns {Promise<T>}
 */
function enqueueOperation(operation) {
  const result = lastOperation.then(operation, operation);
  lastOperation = result;
  return result;
}
