// Explains a request that does not fit the context. It counts tokens first, so that it offers only remedies that work.

import { ApiError, fetchJson } from "../api.js";
import { formatCount, formatQuantity } from "../format.js";
import { buildRequestMessages, formatQuestion } from "./conversation.js";
import { createMissingModelError, fetchModels, findModel } from "./model.js";

/** @import {Answer, Message, Question, SystemPrompt} from "./conversation.js" */

/** A trimmed prompt has at most this part of the former one, or of the context, which leaves room for several turns. */
const TRIMMED_FRACTION = 0.6;
/** A question that takes more of the context than this leaves no room for an answer. */
const MAX_QUESTION_FRACTION = 0.95;
/** The part of the context that the user is told to shorten a question to. */
const SUGGESTED_QUESTION_FRACTION = 0.8;

/**
 * @param {Message[]} path Ends with the question.
 * @param {Answer} answer Whose request did not fit.
 * @param {SystemPrompt} [systemPrompt]
 * @returns {Promise<Pick<Answer, "notice" | "remedies">>}
 */
export async function explainOverflow(path, { firstSentIndex, options }, systemPrompt) {
  await fetchModels();
  const contextCount = findModel(options.model)?.context_length;
  if (!contextCount) throw options.model ? createMissingModelError(options.model) : new Error("the default model is not listed");
  const questionIndex = path.length - 1;
  const countFromIndex = (/** @type {number} */ index) => countTokens(options.model, buildRequestMessages(path.slice(index), systemPrompt));
  const promptCount = await countFromIndex(firstSentIndex);
  const questionCount = firstSentIndex === questionIndex ? promptCount : await countFromIndex(questionIndex);
  const limit = `the model holds ${formatCount(contextCount, "token")}, including its answer`;
  const describeSize = (/** @type {number} */ index) => {
    const byteCount = new Blob([JSON.stringify(buildRequestMessages(path.slice(index), systemPrompt))]).size;
    return `has ${formatQuantity(byteCount, "B")}, which is more than the machine that serves this page accepts`;
  };
  if (questionCount === Infinity) return { notice: `Your message ${describeSize(questionIndex)}. Send smaller or fewer files, or less text.`, remedies: null };
  if (questionCount === promptCount || questionCount > MAX_QUESTION_FRACTION * contextCount) {
    const question = /** @type {Question} */ (path[questionIndex]);
    const imageCount = question.attachments.filter(({ imageUrl }) => imageUrl).length;
    const parts = formatCount(formatQuestion(question).length, "character") + (imageCount ? ` and ${formatCount(imageCount, "image")}` : "");
    if (systemPrompt && systemPrompt.text.length > formatQuestion(question).length) {
      const notice = `The system prompt and your message have ${formatCount(questionCount, "token")}, and ${limit}.`;
      return { notice: `${notice} Start a new chat with a shorter system prompt.`, remedies: null };
    }
    const size = `${formatCount(questionCount, "token")} (${parts})${systemPrompt ? " with the system prompt" : ""}`;
    return { notice: `Your message has ${size}, and ${limit}. ${suggestReduction(questionCount, contextCount, imageCount)}`, remedies: null };
  }

  // A binary search over turns, each of which is two messages.
  const targetCount = TRIMMED_FRACTION * Math.min(promptCount, contextCount);
  let [lowTurn, highTurn] = [firstSentIndex / 2 + 1, questionIndex / 2];
  while (lowTurn < highTurn) {
    const turn = Math.floor((lowTurn + highTurn) / 2);
    if ((await countFromIndex(2 * turn)) <= targetCount) highTurn = turn;
    else lowTurn = turn + 1;
  }
  const size = promptCount === Infinity ? describeSize(firstSentIndex) : `has ${formatCount(promptCount, "token")}, and ${limit}`;
  return { notice: `This conversation ${size}.`, remedies: { firstSentIndex: 2 * lowTurn } };
}

/**
 * @param {number} questionCount
 * @param {number} contextCount
 * @param {number} imageCount
 * @returns {string}
 */
function suggestReduction(questionCount, contextCount, imageCount) {
  const percent = Math.ceil(100 - (100 * SUGGESTED_QUESTION_FRACTION * contextCount) / questionCount);
  if (percent <= 0) return "Ask for a shorter answer.";
  if (imageCount) return "Send fewer images or less text, or split it over several chats.";
  return `Shorten it${percent < 100 ? ` by about ${percent}%` : ""}, or split it over several chats.`;
}

/**
 * @param {string | undefined} modelId
 * @param {object[]} messages
 * @returns {Promise<number>} Infinite if the text is too large to send.
 */
async function countTokens(modelId, messages) {
  try {
    return (await fetchJson("/v1/messages/count_tokens", { model: modelId, messages })).input_tokens;
  } catch (error) {
    if (error instanceof ApiError && error.body.code === "body_too_large") return Infinity;
    throw error;
  }
}
