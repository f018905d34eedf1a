// The control that switches between the versions of an edited question or a regenerated answer.

import { createButton, createElement } from "../dom.js";
import { selectVersion } from "./conversation.js";
import { updateConversation } from "./storage.js";

/**
 * @typedef {object} MessageContext What the view of a message depends on besides the message.
 * @property {string} conversationId
 * @property {string[]} versionIds Oldest first, with the message's own.
 * @property {boolean} isBusy The conversation has an active answer.
 * @property {boolean} isLast
 * @property {boolean} hasOtherModel The message is an answer that was requested from another model than the selected one.
 * @property {boolean} isOmitted A request for a new question leaves the message out.
 */

/**
 * @param {string} messageId
 * @param {MessageContext} context
 * @returns {HTMLElement | false}
 */
export function createVersionSwitch(messageId, { conversationId, versionIds }) {
  const index = versionIds.indexOf(messageId);
  /** @type {(symbol: string, ariaLabel: string, versionId: string) => HTMLElement} */
  const createArrow = (symbol, ariaLabel, versionId) => {
    const showVersion = () => updateConversation(conversationId, (conversation) => selectVersion(conversation, versionId));
    // `updateChildren` keeps the handler of an equal button, so `value` names the target.
    return Object.assign(createButton("quiet", symbol, showVersion), { ariaLabel, disabled: !versionId, value: versionId ?? "" });
  };
  const arrows = [createArrow("‹", "Previous version", versionIds[index - 1]), createArrow("›", "Next version", versionIds[index + 1])];
  return versionIds.length > 1 && createElement("span", "versions", arrows[0], `${index + 1} / ${versionIds.length}`, arrows[1]);
}
