// Stored drafts. A record never changes, so deleting one cannot delete text that another tab has typed since.
//
// Records are in `localStorage`, whose writes are synchronous. Those that exceed its few megabytes are in IndexedDB.

import { Database } from "./database.js";

/** @import {Draft} from "./conversation.js" */

export const KEY_PREFIX = "draft:";

const database = new Database("layerpool-drafts", "drafts");
/** @type {Map<string, Draft>} The records outside `localStorage`, by key. */
const largeRecords = new Map();
/** @type {Promise<unknown>} */
let lastWrite = Promise.resolve();

/** @returns {Promise<void>} */
export async function loadLargeRecords() {
  // A browser whose storage is full cannot create the database.
  const values = await database.runTransaction("readonly", (store) => store.getAll()).catch(() => []);
  for (const { id, draft } of values) largeRecords.set(id, draft);
}

/** @returns {string[]} */
export function listRecordKeys() {
  return [...Object.keys(localStorage).filter((key) => key.startsWith(KEY_PREFIX)), ...largeRecords.keys()];
}

/**
 * @param {string} key
 * @returns {boolean}
 */
export function isLargeRecord(key) {
  return largeRecords.has(key);
}

/**
 * @param {string} key
 * @returns {?Draft}
 */
export function readRecord(key) {
  return largeRecords.get(key) ?? JSON.parse(localStorage.getItem(key) ?? "null");
}

/**
 * @param {string} key
 * @param {Draft} draft
 * @param {() => boolean} isSuperseded A write to IndexedDB is skipped if this is true once the previous one has ended.
 * @returns {Promise<boolean>} Whether the record is stored.
 */
export async function writeRecord(key, draft, isSuperseded) {
  try {
    localStorage.setItem(key, JSON.stringify(draft));
    return true;
  } catch {
    const writeLargeRecord = async () => {
      if (isSuperseded()) return false;
      await database.runTransaction("readwrite", (store) => store.put({ id: key, draft }));
      largeRecords.set(key, draft);
      return true;
    };
    const result = lastWrite.then(writeLargeRecord).catch(() => false);
    lastWrite = result;
    return result;
  }
}

/**
 * @param {string} key
 * @returns {void}
 */
export function deleteRecord(key) {
  localStorage.removeItem(key);
  // After a failure the record reappears at the next page load, which loses nothing.
  if (largeRecords.delete(key)) database.runTransaction("readwrite", (store) => store.delete(key)).catch(() => {});
}
