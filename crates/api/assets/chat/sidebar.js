// The list of conversations.

import { createButton, createElement, getElement, updateChildren } from "../dom.js";
import { findActiveAnswer } from "./conversation.js";
import { deleteAllDrafts } from "./drafts.js";
import { NEW_CHAT_ID, getOpenId, openConversation } from "./navigation.js";
import { deleteConversation, getConversation, listConversations } from "./storage.js";

/**
 * @import {Question} from "./conversation.js"
 * @typedef {{id: string, title: string, isOpen: boolean, isBusy: boolean}} Row
 */

const MAX_TITLE_LENGTH = 80;

let renderedJson = "";

/**
 * A narrow window shows the list only on request.
 * @returns {void}
 */
export function setUpSidebar() {
  const toggle = getElement("list-toggle");
  toggle.onclick = () => (toggle.ariaExpanded = String(toggle.ariaExpanded === "false"));
  addEventListener("conversationopen", () => (toggle.ariaExpanded = "false"));
}

/** @returns {void} */
export function renderSidebar() {
  const openId = getOpenId();
  const rows = listConversations().map((conversation) => {
    const { content, attachments } = /** @type {Question} */ (conversation.messages[0]);
    const title = content.trim().slice(0, MAX_TITLE_LENGTH) || attachments[0].name;
    return { id: conversation.id, title, isOpen: conversation.id === openId, isBusy: Boolean(findActiveAnswer(conversation)) };
  });
  const json = JSON.stringify(rows);
  if (json !== renderedJson) updateChildren("conversations", rows.map(createRow));
  renderedJson = json;
  document.title = `${rows.some((row) => row.isBusy) ? "Answering…" : "Chat"} · layerpool`;
}

/**
 * @param {Row} row
 * @returns {HTMLElement}
 */
function createRow({ id, title, isOpen, isBusy }) {
  const indicator = isBusy && Object.assign(createElement("i", "pulse"), { role: "img", title: "Answering" });
  const openButton = createButton("quiet", [indicator, title], () => openConversation(id));
  const deleteButton = createButton("quiet", "×", () => confirm(`Delete “${title}”?`) && deleteWithDrafts(id));
  Object.assign(openButton, { id: `open-${id}`, ariaCurrent: String(isOpen) });
  return createElement("li", "", openButton, Object.assign(deleteButton, { id: `delete-${id}`, ariaLabel: `Delete ${title}` }));
}

/**
 * @param {string} conversationId
 * @returns {Promise<void>}
 */
async function deleteWithDrafts(conversationId) {
  if (conversationId === getOpenId()) openConversation(NEW_CHAT_ID);
  deleteAllDrafts(conversationId);
  getConversation(conversationId)?.messages.forEach(({ id }) => deleteAllDrafts(id));
  await deleteConversation(conversationId);
}
