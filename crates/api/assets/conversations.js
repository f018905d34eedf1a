// Conversations in the browser's storage. Each has its own entry, so that two tabs do not overwrite each other.

/**
 * @typedef {{role: "user" | "assistant", content: string, reasoning?: string, isUnfinished?: boolean}} Message
 *
 * @typedef {object} Conversation
 * @property {string} id Sorts by creation time.
 * @property {Message[]} messages
 * @property {number} firstSentIndex Earlier messages are shown, but no longer sent, because the context was full.
 * @property {number} seed Of the latest answer, so that a retry continues with the same text.
 * @property {number} tokenCount The size of the latest prompt and answer.
 */

const KEY_PREFIX = "conversation:";

/** @returns {number} */
export function generateSeed() {
  return crypto.getRandomValues(new Uint32Array(1))[0];
}

/** @returns {Conversation} */
export function createConversation() {
  return { id: `${Date.now()}-${generateSeed()}`, messages: [], firstSentIndex: 0, seed: 0, tokenCount: 0 };
}

/** @returns {Conversation[]} Newest first. */
export function listConversations() {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(KEY_PREFIX));
  return keys.sort().reverse().map((key) => JSON.parse(localStorage[key]));
}

/**
 * @param {Conversation} conversation
 * @returns {boolean} False when the storage is full.
 */
export function saveConversation(conversation) {
  try {
    localStorage.setItem(KEY_PREFIX + conversation.id, JSON.stringify(conversation));
    return true;
  } catch {
    return false;
  }
}

/**
 * @param {string} id
 * @returns {void}
 */
export function deleteConversation(id) {
  localStorage.removeItem(KEY_PREFIX + id);
}
