// Sharing, and the keys of people and scripts. The requests have no timeout: the node's own error names the cause.

import { fetchJson } from "../api.js";
import { createButton, createCopyButton, createElement, getElement, getField, openDialog, updateChildren } from "../dom.js";
import { formatCount, formatSentence, formatTime } from "../format.js";
import { bindForm, sendCommand, showResult } from "./commands.js";

/**
 * @import {Sharing} from "../failover.js"
 * @typedef {{id: string, name: string, kind: "personal" | "link", created_unix_seconds: number}} Key
 */

const RESULT_ID = "people-result";
/** The default of `layerpool share`. */
const SHARE_ADDRESS = "0.0.0.0:7182";

/** @returns {void} */
export function setUpPeople() {
  bindForm("key-form", () => getField("key-name").readOnly || showResult(RESULT_ID, createKey()));
  getElement("start-sharing").onclick = () => {
    if (confirm("Share over plain HTTP? Anyone on your network can then read keys and prompts.")) showResult(RESULT_ID, startSharing());
  };
  getElement("stop-sharing").onclick = () => {
    if (!confirm("Stop sharing? Only the cluster’s own machines can chat then.")) return;
    showResult(RESULT_ID, fetchJson("/admin/share", { listen: null }, null).then(describeWarning));
  };
}

/**
 * @param {Key[]} keys
 * @param {Sharing} sharing
 * @returns {void}
 */
export function showPeople(keys, sharing) {
  const url = getSharedUrl(sharing);
  // A link on a specific address has no gateways, and so no URL in `sharing`.
  const linkNames = keys.filter((key) => key.kind === "link").map(({ name }) => name);
  let state = "Sharing is off.";
  if (linkNames.length) state = `Shared through the ${new Intl.ListFormat("en").format(linkNames)}.`;
  if (url) state = `Shared at ${url} by ${formatCount(sharing.urls.length, "machine")}.`;
  const isShared = Boolean(url) || linkNames.length > 0;
  getElement("sharing-state").textContent = state;
  getElement("start-sharing").hidden = isShared;
  getElement("stop-sharing").hidden = !isShared;
  const personalKeys = keys.filter((key) => key.kind === "personal");
  updateChildren("keys", personalKeys.sort((a, b) => a.name.localeCompare(b.name)).map(createRow));
}

/**
 * @param {Sharing} sharing
 * @returns {string | undefined}
 */
function getSharedUrl({ name_url, urls }) {
  return name_url ?? urls[0];
}

/**
 * @param {Key} key
 * @returns {HTMLElement}
 */
function createRow({ id, name, created_unix_seconds }) {
  const button = createButton("quiet", "Revoke", () => {
    if (confirm(`Revoke the key of ${name}?`)) showResult(RESULT_ID, sendCommand({ command: "revoke_key", key: id }));
  });
  const label = Object.assign(createElement("span", "", name), { title: `Created ${formatTime(created_unix_seconds)}` });
  return createElement("li", "", label, Object.assign(button, { id: `revoke-${id}`, ariaLabel: `Revoke the key of ${name}` }));
}

/** @returns {Promise<string>} */
async function createKey() {
  const field = Object.assign(getField("key-name"), { readOnly: true });
  const { name, key, sharing } = await fetchJson("/admin/keys", { name: field.value }, null).finally(() => (field.readOnly = false));
  field.value = "";
  showKey(`The key of ${name}`, "Copy it now: it is shown only once.", key, sharing);
  return "";
}

/** @returns {Promise<string>} */
async function startSharing() {
  const reply = await fetchJson("/admin/share", { listen: SHARE_ADDRESS, plain_http: true }, null);
  showKey("The link for everyone", "Anyone on your network who has it can chat.", reply.chat_key, reply.sharing);
  return describeWarning(reply);
}

/**
 * @param {{warning: ?string}} reply
 * @returns {string}
 */
function describeWarning({ warning }) {
  return warning ? formatSentence(warning) : "";
}

/**
 * @param {string} title
 * @param {string} note
 * @param {string} key
 * @param {Sharing} sharing
 * @returns {void}
 */
function showKey(title, note, key, sharing) {
  const url = getSharedUrl(sharing);
  const link = url && `${url}/chat#key=${key}`;
  const dialog = openDialog(
    createElement("h2", "", title),
    createElement("code", "", link ?? key),
    createElement("p", "muted", note, !link && " It works from other computers once sharing is on."),
    createElement("footer", "", [
      createButton("quiet", "Close", () => dialog.close()),
      // A repeated Enter must not reach Close.
      Object.assign(createCopyButton("", "Copy key", () => key), { autofocus: true }),
      link && createCopyButton("primary", "Copy link", () => link),
    ]),
  );
}
