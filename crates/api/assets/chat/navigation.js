// Which conversation this tab shows. It outlasts a reload.

/** The id of the chat that has no message yet, and so is not stored. */
export const NEW_CHAT_ID = "new";

/** @returns {?string} Null in a new tab. */
export function getOpenId() {
  return sessionStorage.getItem("openConversationId");
}

/**
 * @param {string} id
 * @returns {void}
 */
export function openConversation(id) {
  sessionStorage.setItem("openConversationId", id);
  dispatchEvent(new Event("conversationopen"));
}
