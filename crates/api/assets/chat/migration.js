// Converts the conversations that release 0.1 kept in `localStorage`.

import { addAnswer, addQuestion, createConversation } from "./conversation.js";

/**
 * @import {Conversation} from "./conversation.js"
 * @typedef {{role: string, content: string, reasoning?: string, isUnfinished?: boolean}} LegacyMessage
 * @typedef {{id: string, messages: LegacyMessage[], firstSentIndex: number, seed: number, tokenCount: number}} LegacyConversation
 */

/** @returns {{key: string, conversation: Conversation}[]} */
export function readLegacyConversations() {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith("conversation:"));
  return keys.map((key) => ({ key, conversation: convertConversation(localStorage[key]) }));
}

/**
 * @param {string} json
 * @returns {Conversation}
 */
function convertConversation(json) {
  /** @type {LegacyConversation} */
  const { id, messages, firstSentIndex, seed, tokenCount } = JSON.parse(json);
  // A tab that still runs the old page can store the conversation again with more turns, which then get their own id.
  const conversation = createConversation(`${id}-${json.length}`);
  for (const [index, { role, content, reasoning = "", isUnfinished }] of messages.entries()) {
    if (role === "user") {
      addQuestion(conversation, conversation.leafId, { content, attachments: [] });
    } else {
      const answer = addAnswer(conversation, /** @type {string} */ (conversation.leafId));
      Object.assign(answer, { content, reasoning, firstSentIndex, tokenCount, state: isUnfinished ? "failed" : "complete" });
      answer.options.seed = seed;
    }
    // Every tab derives the same ids, so that their copies merge.
    conversation.leafId = conversation.messages[index].id = `${conversation.id}-${index}`;
  }
  repairFirstSentIndices(conversation);
  return conversation;
}

/**
 * Release 0.1 had one `firstSentIndex` for a conversation, which an earlier conversion copied to every answer. An answer
 * whose question precedes that index gets the whole history.
 * @param {Conversation} conversation
 * @returns {boolean} Whether an answer has changed.
 */
export function repairFirstSentIndices(conversation) {
  /** @type {Map<?string, number>} */
  const pathIndices = new Map();
  let hasChanged = false;
  for (const message of conversation.messages) {
    const parentIndex = pathIndices.get(message.parentId) ?? -1;
    pathIndices.set(message.id, parentIndex + 1);
    if (message.role === "assistant" && message.firstSentIndex > parentIndex) [message.firstSentIndex, hasChanged] = [0, true];
  }
  return hasChanged;
}
