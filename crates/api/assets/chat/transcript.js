// The messages of the open conversation. A view lasts as long as its message is shown, and renders only changes.

import { getElement } from "../dom.js";
import { AnswerView } from "./answer_view.js";
import { findActiveAnswer, isTurnOmitted, listPath } from "./conversation.js";
import { getSelectedModelId, normalizeModelId } from "./model.js";
import { QuestionView } from "./question_view.js";

/** @import {Answer, Conversation, Question} from "./conversation.js" */

/** The transcript follows a growing answer until the user scrolls up to more than this distance from its end. */
const FOLLOW_DISTANCE_PIXELS = 40;

/** @type {{messageId: string, view: QuestionView | AnswerView, renderedJson: string}[]} */
const entries = [];
let isFollowing = true;
let shown = { id: "", messageCount: 0 };

/**
 * @param {Conversation} conversation
 * @returns {void}
 */
export function renderTranscript(conversation) {
  const path = listPath(conversation);
  const firstChangedIndex = entries.findIndex(({ messageId }, index) => messageId !== path[index]?.id);
  if (firstChangedIndex >= 0) entries.splice(firstChangedIndex).forEach(({ view }) => view.element.remove());
  // A path that changes without a new message shows another version, which the user reads where it begins.
  if (entries.length < path.length) isFollowing = conversation.id !== shown.id || conversation.messages.length > shown.messageCount;
  shown = { id: conversation.id, messageCount: conversation.messages.length };
  getElement("welcome").hidden = path.length > 0;

  const versions = Map.groupBy(conversation.messages, (message) => message.parentId);
  const isBusy = Boolean(findActiveAnswer(conversation));
  const selectedModelId = getSelectedModelId(conversation.id);
  const requestPath = path.slice(0, -1);
  path.forEach((message, index) => {
    if (!entries[index]) {
      const question = /** @type {Question} */ (path[index - 1]);
      const view = message.role === "user" ? new QuestionView(conversation.id, message) : new AnswerView(question, message);
      entries.push({ messageId: message.id, view, renderedJson: "" });
      getElement("messages").append(view.element);
    }
    const { view, renderedJson } = entries[index];
    const wasOmitted = index < path.length - 2 && isTurnOmitted(requestPath, index);
    view.element.classList.toggle("omitted", wasOmitted || index < /** @type {Answer} */ (path.at(-1)).firstSentIndex);
    const versionIds = (versions.get(message.parentId) ?? []).map(({ id }) => id);
    const hasOtherModel = message.role === "assistant" && normalizeModelId(message.options.model) !== selectedModelId;
    const [isLast, isOmitted] = [index === path.length - 1, isTurnOmitted(path, index)];
    const context = { conversationId: conversation.id, versionIds, isBusy, isLast, hasOtherModel, isOmitted };
    entries[index].renderedJson = JSON.stringify([context, message.role === "assistant" && message]);
    if (entries[index].renderedJson === renderedJson) return;
    if (view instanceof QuestionView) view.renderActions(context);
    else view.renderAnswer(/** @type {Answer} */ (message), context);
  });
}

/** @returns {void} */
export function setUpScrolling() {
  const transcript = getElement("transcript");
  let lastScrollTop = 0;
  transcript.onscroll = () => {
    const isNearEnd = transcript.scrollHeight - transcript.scrollTop - transcript.clientHeight < FOLLOW_DISTANCE_PIXELS;
    isFollowing = isNearEnd || (isFollowing && transcript.scrollTop >= lastScrollTop);
    lastScrollTop = transcript.scrollTop;
  };
  const observer = new ResizeObserver(() => {
    if (isFollowing) transcript.scrollTop = transcript.scrollHeight;
    lastScrollTop = transcript.scrollTop;
  });
  observer.observe(transcript);
  observer.observe(getElement("messages"));
}
