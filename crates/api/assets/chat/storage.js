// Conversations in IndexedDB. Every change is a transaction on the stored value, so a tab can neither overwrite another
// tab's turns nor restore a deleted conversation. The page shows only what is stored, so a reload loses nothing.

import { readLegacyConversations } from "./migration.js";

/** @import {Conversation} from "./conversation.js" */

const STORE_NAME = "conversations";

/** @type {Map<string, Conversation>} */
const conversations = new Map();
/** @type {Set<string>} Conversations whose newest value is only in this tab, because a write failed. */
const unsavedIds = new Set();
/** @type {(() => void)[]} */
const listeners = [];
const channel = new BroadcastChannel("conversation-changes");
/** @type {?Promise<IDBDatabase>} */
let connection = null;
/** @type {Promise<unknown>} */
let lastOperation = Promise.resolve();

/** @returns {Promise<void>} */
export async function loadConversations() {
  channel.onmessage = ({ data: id }) => enqueueOperation(() => reloadConversation(id));
  for (const { key, conversation } of readLegacyConversations()) {
    await updateConversation(conversation.id, () => {}, conversation);
    if (!unsavedIds.has(conversation.id)) localStorage.removeItem(key);
  }
  await enqueueOperation(async () => {
    const storedValues = await runTransaction("readonly", (store) => store.getAll());
    for (const conversation of storedValues) conversations.set(conversation.id, conversation);
  });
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
  return unsavedIds.size > 0;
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
    const copyCachedValue = () => structuredClone(conversations.get(id));
    try {
      await runTransaction("readwrite", (store) => {
        const request = store.get(id);
        request.onsuccess = () => computeValue(unsavedIds.has(id) ? copyCachedValue() : request.result) && store.put(newValue);
        return request;
      });
      if (newValue) unsavedIds.delete(id);
    } catch {
      if (computeValue(copyCachedValue())) unsavedIds.add(id);
    }
    if (!newValue) return false;
    cacheConversation(id, newValue);
    channel.postMessage(id);
    return true;
  });
}

/**
 * @param {string} id
 * @returns {Promise<void>}
 */
export async function deleteConversation(id) {
  await enqueueOperation(async () => {
    await runTransaction("readwrite", (store) => store.delete(id));
    await reloadConversation(id);
    channel.postMessage(id);
  });
  for (const unsavedId of [...unsavedIds]) await updateConversation(unsavedId, () => {});
}

/**
 * @param {string} id
 * @returns {Promise<void>}
 */
async function reloadConversation(id) {
  const storedValue = await runTransaction("readonly", (store) => store.get(id));
  if (!storedValue) unsavedIds.delete(id);
  if (!unsavedIds.has(id)) cacheConversation(id, storedValue);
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

/**
 * @template T
 * @param {IDBTransactionMode} mode
 * @param {(store: IDBObjectStore) => IDBRequest<T>} startRequest
 * @returns {Promise<T>} The request's result, once the transaction has committed.
 */
async function runTransaction(mode, startRequest) {
  try {
    const transaction = (await (connection ??= openDatabase())).transaction(STORE_NAME, mode);
    const request = startRequest(transaction.objectStore(STORE_NAME));
    return await new Promise((resolve, reject) => {
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
    });
  } catch (error) {
    // A browser may close the connection of a suspended tab.
    connection = null;
    throw error;
  }
}

/** @returns {Promise<IDBDatabase>} */
function openDatabase() {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open("layerpool", 1);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME, { keyPath: "id" });
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
