// Unsent text, by the id of the conversation that it continues or of the question that it edits.
//
// Each change writes a record with a new key, `draft:ID:VERSION`, and deletes only the record that the editor showed. So
// an id has a record for each tab that has typed. An editor opens with its tab's own record, or else with the newest.
// Another tab may delete that record, so a tab keeps a copy of its own in `sessionStorage`, and stores it again.
// A tab that shows another page or is frozen cannot do so, and may be closed first. It marks its records, and the tab that
// discards such a record stores it again instead.
// A large record can exceed the quota of `sessionStorage`, so another tab deletes it only by sending its text, or after it
// was released: its tab releases it when it is closed, and so does the first tab that discards it.

import { generateId } from "./conversation.js";
import { KEY_PREFIX, deleteRecord, isLargeRecord, listRecordKeys, loadLargeRecords, readRecord, writeRecord } from "./draft_records.js";
import { NEW_CHAT_ID } from "./navigation.js";
import { listConversations } from "./storage.js";

/**
 * @import {Draft} from "./conversation.js"
 *
 * @typedef {object} OpenDraft
 * @property {Draft} draft
 * @property {string} key Of the record of `draft`.
 * @property {?string} storedKey The latest of this draft's keys whose record was stored.
 * @property {boolean} hasFailed The latest write that ended has failed.
 * @property {{key: string, draft: Draft, isProtected: boolean}} [origin] The record that was opened, while `draft` still
 *   contains its text. It is protected if it is large, another tab wrote it, and it is not released.
 */

/** With an id, the `sessionStorage` key of the record key that this tab last wrote. */
const OWN_KEY_PREFIX = "ownDraftKey:";
/** With such a record key, the `sessionStorage` key of the copy of its draft. */
const COPY_PREFIX = "copy:";
/** With a record key, the `localStorage` key that exists while the tab that wrote the record runs no script. */
const SUSPENDED_PREFIX = "suspended:";
/** With the key of a large record, the `localStorage` key that exists once the record is released. */
const RELEASED_PREFIX = "released:";
/** After a record key, the key under which another tab has stored the record again. */
const RESTORED_SUFFIX = "-restored";

/** @type {Map<string, OpenDraft>} By id. */
const openDrafts = new Map();
const channel = new BroadcastChannel("deleted-drafts");

/** @returns {Promise<void>} */
export async function loadDrafts() {
  await loadLargeRecords();
  // An earlier release kept a tab's draft under `draft:ID` in `sessionStorage`, and the latest of all tabs in `localStorage`.
  for (const key of Object.keys(sessionStorage).filter((key) => key.startsWith(KEY_PREFIX))) {
    const [id, json] = [key.slice(KEY_PREFIX.length), sessionStorage[key]];
    sessionStorage.removeItem(key);
    if (localStorage.getItem(key) === json) setOwnRecord(id, key, JSON.parse(json));
    else await saveDraft(id, JSON.parse(json));
  }
  // This tab still shows its own draft after another tab has discarded it, so it stores it again.
  channel.onmessage = ({ data: { key: deletedKey, isTextKept } }) => {
    deleteRecord(deletedKey);
    if (isTextKept) return;
    for (const [id, { key, draft }] of openDrafts) {
      if (key === deletedKey && key === getOwnKey(id)) saveDraft(id, draft);
    }
  };
  // Closing a tab fires no `pageswap`. In a browser without that event, any `pagehide` may be a navigation.
  let mayBeNavigating = !("onpageswap" in window);
  addEventListener("pageswap", () => (mayBeNavigating = true));
  addEventListener("pagehide", (event) => (mayBeNavigating || event.persisted ? markOwnRecords() : releaseOwnRecords()));
  addEventListener("pageshow", (event) => event.persisted && restoreOwnDrafts());
  document.addEventListener("freeze", markOwnRecords);
  document.addEventListener("resume", restoreOwnDrafts);
  await restoreOwnDrafts();
}

/** @returns {string[]} */
function listOwnSessionKeys() {
  return Object.keys(sessionStorage).filter((key) => key.startsWith(OWN_KEY_PREFIX));
}

/** @returns {void} */
function markOwnRecords() {
  for (const sessionKey of listOwnSessionKeys()) setMark(SUSPENDED_PREFIX + sessionStorage[sessionKey]);
}

/** @returns {void} */
function releaseOwnRecords() {
  for (const sessionKey of listOwnSessionKeys()) releaseRecord(sessionStorage[sessionKey]);
}

/**
 * @param {string} key
 * @returns {void}
 */
function releaseRecord(key) {
  if (isLargeRecord(key)) setMark(RELEASED_PREFIX + key);
}

/**
 * @param {string} markKey
 * @returns {void}
 */
function setMark(markKey) {
  try {
    localStorage.setItem(markKey, "true");
  } catch {
    // While `localStorage` is full, new records are large ones, which are protected without a mark.
  }
}

/** @returns {Promise<unknown>} */
function restoreOwnDrafts() {
  return Promise.all(listOwnSessionKeys().map(restoreOwnDraft));
}

/**
 * Opens this tab's own draft, and stores it again if another tab has deleted its record.
 * @param {string} sessionKey Starts with `OWN_KEY_PREFIX`.
 * @returns {Promise<void>}
 */
async function restoreOwnDraft(sessionKey) {
  const [id, key] = [sessionKey.slice(OWN_KEY_PREFIX.length), sessionStorage[sessionKey]];
  const [draft, copyJson] = [readRecord(key), sessionStorage.getItem(COPY_PREFIX + key)];
  localStorage.removeItem(SUSPENDED_PREFIX + key);
  localStorage.removeItem(RELEASED_PREFIX + key);
  if (draft && !openDrafts.has(id)) openRecord(id, key, draft);
  if (draft || !copyJson) return;
  await saveDraft(id, JSON.parse(copyJson));
  deleteRecord(key + RESTORED_SUFFIX);
}

/**
 * @param {string} id
 * @returns {?Draft} The draft that `saveDraft` and `deleteDraft` then replace.
 */
export function loadDraft(id) {
  const [openDraft, ownKey] = [openDrafts.get(id), getOwnKey(id)];
  if (openDraft?.key === ownKey) return openDraft.draft;
  const keys = listDraftKeys(id);
  const key = keys.find((key) => key === ownKey) ?? keys.at(-1);
  const draft = key ? readRecord(key) : null;
  if (key && draft) openRecord(id, key, draft);
  else openDrafts.delete(id);
  return draft;
}

/**
 * @param {string} id
 * @param {Draft} draft
 * @returns {Promise<void>}
 */
export async function saveDraft(id, draft) {
  const key = `${KEY_PREFIX}${id}:${generateId()}`;
  const previous = openDrafts.get(id)?.draft;
  const isTextKept = previous && containsDraft(draft, previous);
  /** @type {OpenDraft} */
  const openDraft = Object.assign(openDrafts.get(id) ?? { storedKey: null, hasFailed: false }, { draft, key });
  openDrafts.set(id, openDraft);
  setOwnRecord(id, key, draft);
  const isSuperseded = () => openDraft.key !== key;
  const write = writeRecord(key, draft, isSuperseded);
  dispatchEvent(new Event("draftchange"));
  const isStored = await write;
  if (isStored && isSuperseded() && openDraft.storedKey === openDraft.key) {
    deleteSharedRecord(key);
  } else if (isStored) {
    deleteStoredRecord(openDraft, isTextKept);
    openDraft.storedKey = key;
    if (openDraft.origin && !containsDraft(draft, openDraft.origin.draft)) discardOrigin(openDraft);
  }
  if (!isSuperseded()) openDraft.hasFailed = !isStored;
  dispatchEvent(new Event("draftchange"));
}

/**
 * Other tabs' drafts for `id` are kept.
 * @param {string} id
 * @param {boolean} isSent
 * @returns {void}
 */
export function deleteDraft(id, isSent = false) {
  const openDraft = openDrafts.get(id);
  if (!openDraft) return;
  deleteStoredRecord(openDraft, isSent);
  if (isSent && openDraft.origin?.isProtected) deleteSharedRecord(openDraft.origin.key, true);
  if (isSent) localStorage.removeItem(SUSPENDED_PREFIX + openDraft.origin?.key);
  else discardOrigin(openDraft);
  // A write that is under way then deletes its record.
  openDraft.key = openDraft.storedKey = "";
  openDrafts.delete(id);
  clearOwnRecord(id);
  dispatchEvent(new Event("draftchange"));
}

/**
 * @param {string} id Of a conversation or a question that the user deletes.
 * @returns {void}
 */
export function deleteAllDrafts(id) {
  deleteDraft(id);
  listDraftKeys(id).forEach((key) => deleteSharedRecord(key));
}

/**
 * Makes this tab's draft for a deleted conversation its draft for a new chat.
 * @param {string} conversationId
 * @returns {void}
 */
export function moveDraftToNewChat(conversationId) {
  const openDraft = openDrafts.get(conversationId);
  if (!openDraft) return;
  openDrafts.delete(conversationId);
  clearOwnRecord(conversationId);
  openDrafts.set(NEW_CHAT_ID, openDraft);
  saveDraft(NEW_CHAT_ID, openDraft.draft);
}

/** @returns {void} */
export function retryFailedDrafts() {
  for (const [id, { draft, hasFailed }] of openDrafts) {
    if (hasFailed) saveDraft(id, draft);
  }
}

/** @returns {boolean} Whether a write has failed. */
export function hasUnsavedDraft() {
  return [...openDrafts.values()].some(({ hasFailed }) => hasFailed);
}

/** @returns {boolean} Whether a write has failed or is under way. */
export function hasPendingDraft() {
  return [...openDrafts.values()].some(({ key, storedKey }) => key !== storedKey);
}

/**
 * @param {string} id
 * @returns {?string}
 */
function getOwnKey(id) {
  return sessionStorage.getItem(OWN_KEY_PREFIX + id);
}

/**
 * @param {string} id
 * @param {string} key
 * @param {Draft} draft
 * @returns {void}
 */
function setOwnRecord(id, key, draft) {
  clearOwnRecord(id);
  try {
    sessionStorage.setItem(OWN_KEY_PREFIX + id, key);
    sessionStorage.setItem(COPY_PREFIX + key, JSON.stringify(draft));
  } catch {
    // A draft that exceeds the quota of `sessionStorage` has only its record.
  }
}

/**
 * @param {string} id
 * @returns {void}
 */
function clearOwnRecord(id) {
  sessionStorage.removeItem(COPY_PREFIX + getOwnKey(id));
  sessionStorage.removeItem(OWN_KEY_PREFIX + id);
}

/**
 * @param {string} id
 * @param {string} key
 * @param {Draft} draft
 * @returns {void}
 */
function openRecord(id, key, draft) {
  const isProtected = isLargeRecord(key) && key !== getOwnKey(id) && !localStorage.getItem(RELEASED_PREFIX + key);
  openDrafts.set(id, { draft, key, storedKey: key, hasFailed: false, origin: { key, draft, isProtected } });
}

/**
 * @param {OpenDraft} openDraft
 * @param {boolean} [isTextKept]
 * @returns {void}
 */
function deleteStoredRecord({ storedKey, origin }, isTextKept) {
  if (storedKey && !(origin?.isProtected && origin.key === storedKey)) deleteSharedRecord(storedKey, isTextKept);
}

/**
 * Notifies the tab that wrote the record `openDraft.origin` that no newer record has its text.
 * @param {OpenDraft} openDraft
 * @returns {void}
 */
function discardOrigin(openDraft) {
  if (!openDraft.origin) return;
  const { key, draft, isProtected } = openDraft.origin;
  delete openDraft.origin;
  if (isProtected) return releaseRecord(key);
  deleteSharedRecord(key);
  if (localStorage.getItem(SUSPENDED_PREFIX + key)) writeRecord(key + RESTORED_SUFFIX, draft, () => false);
  localStorage.removeItem(SUSPENDED_PREFIX + key);
}

/**
 * @param {Draft} draft
 * @param {Draft} part
 * @returns {boolean}
 */
function containsDraft(draft, part) {
  return draft.content.includes(part.content) && draft.attachments.length >= part.attachments.length;
}

/**
 * @param {string} id A new chat also gets the records whose conversation no longer exists.
 * @returns {string[]} Oldest first.
 */
function listDraftKeys(id) {
  const existingIds = id === NEW_CHAT_ID && new Set(listConversations().flatMap((value) => [value, ...value.messages].map(({ id }) => id)));
  const fieldLists = listRecordKeys().map((key) => key.split(":"));
  return fieldLists
    .filter(([, recordId]) => (existingIds ? !existingIds.has(recordId) : recordId === id))
    .sort((a, b) => ((a[2] ?? "") < (b[2] ?? "") ? -1 : 1))
    .map((fields) => fields.join(":"));
}

/**
 * @param {string} key
 * @param {boolean} isTextKept Its text was sent, or is part of a newer record.
 * @returns {void}
 */
function deleteSharedRecord(key, isTextKept = false) {
  deleteRecord(key);
  localStorage.removeItem(RELEASED_PREFIX + key);
  sessionStorage.removeItem(COPY_PREFIX + key);
  channel.postMessage({ key, isTextKept });
}
