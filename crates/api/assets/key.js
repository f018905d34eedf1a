// The API key, which a link or the user supplies.

import { createButton, createElement, openDialog } from "./dom.js";

/** @import {ErrorBody} from "./api.js" */

/** The error codes that refuse a key, and what each means to its user. */
export const KEY_ERRORS = new Map([
  ["invalid_api_key", "This browser’s key is wrong or missing."],
  ["key_revoked", "Your key was revoked. Ask whoever gave it to you for a new link."],
  ["sharing_ended", "Sharing has ended, so your link no longer works. Ask whoever gave it to you for a new one."],
]);

let isDialogDismissed = false;
/** @type {?ErrorBody} */
let revocation = null;

/** @returns {?string} */
export function getKey() {
  return localStorage.getItem("key");
}

/** @returns {?ErrorBody} The error that ended the key for good. It explains why a shared address then closes. */
export function getRevocation() {
  return revocation;
}

/**
 * @param {ErrorBody} error Ignored unless it refuses the key.
 * @returns {void}
 */
export function reportKeyError(error) {
  const reason = KEY_ERRORS.get(error.code);
  if (!reason) return;
  if (error.code !== "invalid_api_key") revocation = error;
  askForKey(reason);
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
    localStorage.setItem("key", field.value.replace(/^.*#key=/, "").trim());
    location.reload();
  };
  const dialog = openDialog(form);
  dialog.addEventListener("close", () => (isDialogDismissed = true));
}

/**
 * Moves a key from the address's fragment into storage, so that it stays out of bookmarks and screenshots.
 * @returns {boolean} Whether there was one.
 */
function storeLinkKey() {
  const key = new URLSearchParams(location.hash.slice(1)).get("key");
  if (key) {
    localStorage.setItem("key", key);
    history.replaceState(null, "", location.pathname);
  }
  return Boolean(key);
}

storeLinkKey();
addEventListener("hashchange", () => storeLinkKey() && location.reload());
