// Unsent text, by the id of the conversation that it continues or of the question that it edits.
//
// `sessionStorage` keeps two tabs' drafts for one conversation apart, and `localStorage` outlasts a closed tab.

/** @import {Draft} from "./conversation.js" */

const KEY_PREFIX = "draft:";

/** @type {Map<string, string>} Drafts that are only in this tab, because storage is full. */
const unsavedDrafts = new Map();

/**
 * @param {string} id
 * @returns {?Draft}
 */
export function loadDraft(id) {
  const key = KEY_PREFIX + id;
  return JSON.parse(unsavedDrafts.get(id) ?? sessionStorage.getItem(key) ?? localStorage.getItem(key) ?? "null");
}

/**
 * @param {string} id
 * @param {Draft} draft
 * @returns {void}
 */
export function saveDraft(id, draft) {
  const json = JSON.stringify(draft);
  try {
    for (const storage of [sessionStorage, localStorage]) storage.setItem(KEY_PREFIX + id, json);
    unsavedDrafts.delete(id);
  } catch {
    unsavedDrafts.set(id, json);
  }
}

/**
 * @param {string} id
 * @param {Draft} [ownDraft] If given, a different draft that another tab has stored is kept.
 * @returns {void}
 */
export function deleteDraft(id, ownDraft) {
  const key = KEY_PREFIX + id;
  unsavedDrafts.delete(id);
  sessionStorage.removeItem(key);
  if (!ownDraft || localStorage.getItem(key) === JSON.stringify(ownDraft)) localStorage.removeItem(key);
}

/** @returns {boolean} */
export function hasUnsavedDraft() {
  return unsavedDrafts.size > 0;
}
