// What a user can do to a conversation. Each action is one transaction.

import { resetKeyDialog } from "../key.js";
import { addAnswer, addQuestion, createConversation, findActiveAnswer, generateId, listAnswers } from "./conversation.js";
import { findModel, getSelectedModelId, isThinkingEnabled, normalizeModelId } from "./model.js";
import { getOpenId, openConversation } from "./navigation.js";
import { updateConversation } from "./storage.js";
import { activateAnswer } from "./supervisor.js";
import { buildSystemPrompt } from "./system_prompt.js";

/** @import {Answer, Conversation, Draft, Question, RequestOptions} from "./conversation.js" */

/**
 * @param {string} originId Of the conversation whose selected model is asked.
 * @param {Draft} draft
 * @returns {Promise<boolean>}
 */
export async function startConversation(originId, { content, attachments }) {
  const systemPrompt = await buildSystemPrompt();
  if (systemPrompt === false) return false;
  const conversation = { ...createConversation(generateId()), ...(systemPrompt && { systemPrompt }) };
  requestAnswer(conversation, addQuestion(conversation, null, { content, attachments }).id, getModelOptions(originId));
  const isAdded = await updateConversation(conversation.id, () => {}, conversation);
  // The user can open another conversation while the draft's files are read.
  if (getOpenId() === originId) openConversation(conversation.id);
  return isAdded;
}

/**
 * @param {string} conversationId
 * @param {Draft} draft
 * @param {Question} [editedQuestion] Of which the draft is a new version.
 * @returns {Promise<boolean>} Whether the question was added.
 */
export function sendQuestion(conversationId, draft, editedQuestion) {
  const modelOptions = getModelOptions(conversationId);
  return updateIdleConversation(conversationId, (conversation) => {
    const parentId = editedQuestion ? editedQuestion.parentId : conversation.leafId;
    const question = addQuestion(conversation, parentId, draft);
    if (editedQuestion) question.isStandalone = editedQuestion.isStandalone;
    requestAnswer(conversation, question.id, modelOptions);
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
  const modelOptions = getModelOptions(conversationId);
  return updateIdleConversation(conversationId, (conversation) => {
    requestAnswer(conversation, answer.parentId, modelOptions).firstSentIndex = firstSentIndex;
  });
}

/**
 * Continues `answer` with its seed. If another model is selected, that model writes a new version.
 * @param {string} conversationId
 * @param {Answer} answer
 * @param {number} firstSentIndex
 * @returns {Promise<boolean>}
 */
export function retryAnswer(conversationId, answer, firstSentIndex = answer.firstSentIndex) {
  resetKeyDialog();
  if (normalizeModelId(answer.options.model) !== getSelectedModelId(conversationId)) return regenerateAnswer(conversationId, answer, firstSentIndex);
  return updateIdleConversation(conversationId, (conversation) => {
    const storedAnswer = listAnswers(conversation).find(({ id }) => id === answer.id);
    if (storedAnswer) activateAnswer(Object.assign(storedAnswer, { firstSentIndex }));
  });
}

/**
 * @param {string} conversationId
 * @param {Answer} answer Whose model refused the images.
 * @returns {Promise<boolean>}
 */
export function retryWithoutImages(conversationId, answer) {
  return updateIdleConversation(conversationId, (conversation) => {
    const storedAnswer = listAnswers(conversation).find(({ id }) => id === answer.id);
    if (storedAnswer) activateAnswer(Object.assign(storedAnswer, { imageState: "omitted" }));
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
 * @param {string} conversationId
 * @returns {Partial<RequestOptions>} What the conversation's controls show.
 */
function getModelOptions(conversationId) {
  const modelId = getSelectedModelId(conversationId);
  return { model: modelId, enable_thinking: isThinkingEnabled(findModel(modelId)) };
}

/**
 * @param {Conversation} conversation
 * @param {string} questionId
 * @param {Partial<RequestOptions>} modelOptions
 * @returns {Answer}
 */
function requestAnswer(conversation, questionId, modelOptions) {
  const answer = addAnswer(conversation, questionId);
  Object.assign(answer.options, modelOptions);
  const model = findModel(modelOptions.model);
  const mayOmitImages = listAnswers(conversation).some(({ imageState }) => imageState === "omitted");
  if (mayOmitImages && model && !model.supports_images) answer.imageState = "omitted";
  activateAnswer(answer);
  return answer;
}
