// A three-way merge of a conversation that this tab could not store with the value that other tabs have stored since.

import { extendsText, generateId } from "./conversation.js";

/** @import {Conversation} from "./conversation.js" */

/**
 * Turns that both have added after the same message become versions. The result shares objects with the arguments.
 * @param {Conversation | undefined} baseValue The stored value from which `unsavedValue` derives.
 * @param {Conversation} unsavedValue
 * @param {Conversation} storedValue
 * @returns {Conversation}
 */
export function mergeConversations(baseValue, unsavedValue, storedValue) {
  const baseJsons = new Map(baseValue?.messages.map((message) => [message.id, JSON.stringify(message)]));
  const messages = new Map(storedValue.messages.map((message) => [message.id, message]));
  for (const message of unsavedValue.messages) {
    const [baseJson, storedMessage] = [baseJsons.get(message.id), messages.get(message.id)];
    if (storedMessage && JSON.stringify(message) === baseJson) continue;
    if (message.role === "assistant" && storedMessage?.role === "assistant" && JSON.stringify(storedMessage) !== baseJson) {
      if (extendsText(storedMessage, message) && message.state !== "complete") continue;
      if (!extendsText(message, storedMessage)) {
        const id = generateId();
        messages.set(id, storedMessage.state === "active" ? { ...storedMessage, id, state: "stopped", notice: "" } : { ...storedMessage, id });
      }
    }
    messages.set(message.id, message);
  }
  const { leafId } = unsavedValue.leafId === baseValue?.leafId ? storedValue : unsavedValue;
  return { ...storedValue, messages: [...messages.values()], leafId };
}
