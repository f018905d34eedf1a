// The API key, which a link or the user supplies.

import { createButton, createElement, openDialog, openModelessDialog } from "./dom.js";

/** @import {ErrorBody} from "./api.js" */

/** The error codes that refuse a key, and what each means to its user. */
export const KEY_ERRORS = new Map([
  ["invalid_api_key", "This browser’s key is wrong or missing."],
  ["key_revoked", "Your key was revoked. Ask whoever gave it to you for a new link."],
  ["sharing_ended", "Sharing has ended, so your link no longer works. Ask whoever gave it to you for a new one."],
]);

/** In `sessionStorage`: a key from a link or the dialog, until a node has accepted or refused it. */
const CANDIDATE_ITEM = "candidateKey";
/** In `localStorage`: the dashboard's key, where that is not the chat page's. An administrator may have both. */
const DASHBOARD_ITEM = "dashboardKey";
const PAGE_ITEM = location.pathname === "/chat" ? "key" : DASHBOARD_ITEM;

let isDialogDismissed = false;
/** @type {?string} This page uses it even after a refusal, and the next page load uses the stored key again. */
let candidateKey = null;
/** @type {?{key: ?string, error: ErrorBody}} */
let revocation = null;

/** @returns {?string} */
function getStoredKey() {
  return localStorage.getItem(PAGE_ITEM) ?? localStorage.getItem("key");
}

/** @returns {?string} No key has a character outside ASCII, and `fetch` throws if a header has one beyond Latin-1. */
export function getKey() {
  return (candidateKey ?? getStoredKey())?.replace(/[^ -~]/g, "?") ?? null;
}

/**
 * Lets the next refusal of the key open the dialog again.
 * @returns {void}
 */
export function resetKeyDialog() {
  isDialogDismissed = false;
}

/** @returns {?ErrorBody} The error that ended the key for good. It explains why a shared address then closes. */
export function getRevocation() {
  return revocation?.key === getKey() ? revocation.error : null;
}

/**
 * @param {ErrorBody} error Ignored unless it refuses the key.
 * @returns {void}
 */
export function reportKeyError(error) {
  const reason = KEY_ERRORS.get(error.code);
  if (!reason) return;
  if (error.code !== "invalid_api_key") revocation = { key: getKey(), error };
  askForKey(candidateKey ? `${reason} Reload the page to use the key that it had before.` : reason);
}

/**
 * @param {string} reason Why the stored key, if there is one, was refused.
 * @returns {void}
 */
function askForKey(reason) {
  if (isDialogDismissed || document.querySelector("dialog")) return;
  const field = Object.assign(createElement("input"), { type: "password", required: true, pattern: "[ -~]+" });
  const label = createElement("label", "", "Enter the key that you were given.", field);
  const notice = getKey() && createElement("p", "notice error", reason);
  const buttons = [createButton("quiet", "Close", () => dialog.close()), createElement("button", "primary", "Continue")];
  const form = createElement("form", "", notice, label, createElement("footer", "", buttons));
  form.onsubmit = (event) => {
    event.preventDefault();
    // People also paste the whole link.
    offerKey(field.value.replace(/^.*#key=/, "").trim());
    location.reload();
  };
  // A modal dialog would take the focus, and with it the rest of a message that is being typed.
  const { activeElement } = document;
  const isTyping = activeElement instanceof HTMLTextAreaElement && (activeElement.value !== "" || navigator.userActivation.hasBeenActive);
  const dialog = isTyping ? openModelessDialog(form) : openDialog(form);
  dialog.addEventListener("close", () => (isDialogDismissed = true));
}

/**
 * A key replaces a stored one only once a node has accepted it.
 * @param {string} key
 * @returns {void}
 */
function offerKey(key) {
  const storedKey = getStoredKey();
  if (storedKey === null) localStorage.setItem("key", key);
  if (storedKey === null || storedKey === key) sessionStorage.removeItem(CANDIDATE_ITEM);
  else sessionStorage.setItem(CANDIDATE_ITEM, key);
}

/**
 * @param {string} key The candidate.
 * @returns {Promise<void>} After a network error or a temporary status, the next page load checks the candidate again.
 */
async function checkCandidateKey(key) {
  const headers = { Authorization: `Bearer ${getKey()}` };
  const [response, keylessResponse] = await Promise.all([fetch("/cluster/sharing", { headers }), fetch("/cluster/sharing")]);
  if (response.status >= 500) return;
  // Loopback accepts any key for chat, so there a valid key is one that has a name or may administer.
  const isValid = response.ok && (!keylessResponse.ok || (await response.json()).key_name || (await mayAdminister(getKey())));
  if (isValid) {
    await storeKey(key);
    candidateKey = null;
  }
  sessionStorage.removeItem(CANDIDATE_ITEM);
}

/**
 * @param {?string} key
 * @returns {Promise<boolean>}
 */
async function mayAdminister(key) {
  return (await fetch("/admin/access", { headers: { Authorization: `Bearer ${encodeURI(key ?? "")}` } })).ok;
}

/**
 * Both pages use the new key, unless that would replace an administration key or a personal one by the other kind.
 * @param {string} key A valid one.
 * @returns {Promise<void>}
 */
async function storeKey(key) {
  const oldKey = localStorage.getItem("key");
  const dashboardKey = localStorage.getItem(DASHBOARD_ITEM) ?? oldKey;
  const headers = { Authorization: `Bearer ${encodeURI(oldKey ?? "")}` };
  const keepsChatKey = (await mayAdminister(key)) && (await (await fetch("/cluster/sharing", { headers })).json()).key_name;
  localStorage.setItem(DASHBOARD_ITEM, dashboardKey && (await mayAdminister(dashboardKey)) ? dashboardKey : key);
  if (!keepsChatKey) localStorage.setItem("key", key);
}

/**
 * Moves a key from the address's fragment into storage, so that it stays out of bookmarks and screenshots.
 * @returns {boolean} Whether there was one.
 */
function storeLinkKey() {
  const key = new URLSearchParams(location.hash.slice(1)).get("key");
  if (key) {
    offerKey(key);
    history.replaceState(null, "", location.pathname);
  }
  return Boolean(key);
}

storeLinkKey();
candidateKey = sessionStorage.getItem(CANDIDATE_ITEM);
if (candidateKey) checkCandidateKey(candidateKey).catch(() => {});
addEventListener("hashchange", () => storeLinkKey() && location.reload());
