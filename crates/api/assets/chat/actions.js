// What a user can do to a conversation. Each action is one transaction.

import { resetKeyDialog } from "../key.js";
import { addAnswer, addQuestion, createConversation, findActiveAnswer, generateId, listAnswers } from "./conversation.js";
import { getModel, isThinkingEnabled, listModels } from "./model.js";
import { openConversation } from "./navigation.js";
import { updateConversation } from "./storage.js";
import { activateAnswer } from "./supervisor.js";

/** @import {Answer, Conversation, Draft, Question} from "./conversation.js" */

/**
 * @param {Draft} draft
 * @returns {Promise<boolean>}
 */
export async function startConversation({ content, attachments }) {
  const conversation = createConversation(generateId());
  requestAnswer(conversation, addQuestion(conversation, null, { content, attachments }).id);
  const isAdded = await updateConversation(conversation.id, () => {}, conversation);
  openConversation(conversation.id);
  return isAdded;
}

/**
 * @param {string} conversationId
 * @param {Draft} draft
 * @param {Question} [editedQuestion] Of which the draft is a new version.
 * @returns {Promise<boolean>} Whether the question was added.
 */
export function sendQuestion(conversationId, draft, editedQuestion) {
  return updateIdleConversation(conversationId, (conversation) => {
    const parentId = editedQuestion ? editedQuestion.parentId : conversation.leafId;
    const question = addQuestion(conversation, parentId, draft);
    if (editedQuestion) question.isStandalone = editedQuestion.isStandalone;
    requestAnswer(conversation, question.id);
  });
}

/**
 * Adds a version of `answer` with a new seed.
 * @param {string} conversationId
 * @param {Answer} answer
 * @param {number} firstSentIndex
 * @returns {Promise<boolean>}
 */
export function regenerateAnswer(conversationId, answer, firstSentIndex = answer.firstSentIndex) {
  return updateIdleConversation(conversationId, (conversation) => {
    requestAnswer(conversation, answer.parentId).firstSentIndex = firstSentIndex;
  });
}

/**
 * Continues `answer` with its seed.
 * @param {string} conversationId
 * @param {Answer} answer
 * @param {number} firstSentIndex
 * @returns {Promise<boolean>}
 */
export function retryAnswer(conversationId, answer, firstSentIndex = answer.firstSentIndex) {
  resetKeyDialog();
  return updateIdleConversation(conversationId, (conversation) => {
    const storedAnswer = listAnswers(conversation).find(({ id }) => id === answer.id);
    if (storedAnswer) activateAnswer(Object.assign(storedAnswer, { firstSentIndex }));
  });
}

/**
 * @param {string} conversationId
 * @returns {Promise<boolean>}
 */
export function stopAnswer(conversationId) {
  return updateConversation(conversationId, (conversation) => {
    const answer = findActiveAnswer(conversation);
    if (!answer) return false;
    Object.assign(answer, { state: "stopped", notice: "Stopped.", progress: null });
  });
}

/**
 * @param {string} conversationId
 * @param {(conversation: Conversation) => void} applyChange
 * @returns {Promise<boolean>} False if an answer is active, which another tab may just have started.
 */
function updateIdleConversation(conversationId, applyChange) {
  return updateConversation(conversationId, (conversation) => !findActiveAnswer(conversation) && applyChange(conversation));
}

/**
 * @param {Conversation} conversation
 * @param {string} questionId
 * @returns {Answer}
 */
function requestAnswer(conversation, questionId) {
  const answer = addAnswer(conversation, questionId);
  if (listModels().length > 1) answer.options.model = getModel()?.id;
  answer.options.enable_thinking = isThinkingEnabled();
  activateAnswer(answer);
  return answer;
}
