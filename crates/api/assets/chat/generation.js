// Streams one answer into storage, and retries it until it ends.
//
// An attempt repeats the text of the earlier ones, since it has the same seed. The stored text is only ever extended.

import { ApiError, describeError, sendRequest, waitMilliseconds } from "../api.js";
import { selectServer } from "../failover.js";
import { buildRequestMessages, extendsText, findActiveAnswer, generateId, listPath, omitImages } from "./conversation.js";
import { createMissingModelError, fetchModels, findModel, isSameModel } from "./model.js";
import { explainOverflow } from "./overflow.js";
import { ProgressTracker } from "./progress.js";
import { updateConversation } from "./storage.js";
import { releaseAnswer, streamChat } from "./stream.js";

/** @import {Answer, AnswerText, Conversation} from "./conversation.js" */

const FIRST_RETRY_DELAY_MILLISECONDS = 500;
const MAX_RETRY_DELAY_MILLISECONDS = 8000;
/** After this many attempts in a row that fail within the stored text, a further one would only waste the cluster's time. */
const MAX_REPEATED_FAILURE_COUNT = 4;
/** A node sends no header while it waits for a machine, so after this time the page asks whether the model serves. */
const HEALTH_CHECK_DELAY_MILLISECONDS = 2000;

export class Generation {
  #controller = new AbortController();
  #retryDelayMilliseconds = FIRST_RETRY_DELAY_MILLISECONDS;
  #repeatedFailureCount = 0;
  #hasReceivedChunk = false;
  #conversationId;
  #answer;
  #path;
  #systemPrompt;

  /**
   * @param {Conversation} conversation
   * @param {Answer} answer Active, and owned by this tab.
   */
  constructor(conversation, answer) {
    this.#conversationId = conversation.id;
    this.#answer = answer;
    const path = listPath(conversation, answer.parentId);
    this.#path = answer.imageState === "omitted" ? omitImages(path) : path;
    this.#systemPrompt = conversation.systemPrompt;
    this.#runAttempts();
  }

  /**
   * @param {boolean} isAnswerActive Another tab then continues it.
   * @returns {void}
   */
  cancelRequest(isAnswerActive) {
    this.#controller.abort();
    if (!isAnswerActive) releaseAnswer(this.#answer);
  }

  /** @returns {Promise<void>} */
  async #runAttempts() {
    while (!this.#controller.signal.aborted) {
      try {
        const state = await this.#receiveAnswer();
        const explanation = state === "complete" ? { notice: "" } : await explainOverflow(this.#path, this.#answer, this.#systemPrompt);
        return await this.#storeFields({ state, progress: null, ...explanation });
      } catch (error) {
        if (error instanceof ApiError && !error.body.retryable) {
          return this.#storeFields({ state: "failed", progress: null, ...(await this.#explainRefusal(error)) });
        }
        if (error instanceof ApiError && this.#hasReceivedChunk && ++this.#repeatedFailureCount === MAX_REPEATED_FAILURE_COUNT) {
          return this.#storeFields({ state: "failed", progress: null, notice: "The model was interrupted several times." });
        }
        await this.#storeFields({ progress: null, notice: `${describeOutage(error)} Trying again automatically…` });
        await Promise.all([selectServer(), waitMilliseconds(this.#retryDelayMilliseconds)]);
        this.#retryDelayMilliseconds = Math.min(2 * this.#retryDelayMilliseconds, MAX_RETRY_DELAY_MILLISECONDS);
      }
    }
  }

  /**
   * The default model receives a request for a removed model, so a refusal of its images names the wrong model.
   * @param {ApiError} error Not retryable.
   * @returns {Promise<Partial<Answer>>}
   */
  async #explainRefusal(error) {
    const { options, firstSentIndex } = this.#answer;
    const hasImages = buildRequestMessages(this.#path.slice(firstSentIndex)).some(({ content }) => Array.isArray(content));
    if (!hasImages) return { notice: describeRefusal(error) };
    const isListCurrent = await fetchModels().then(() => true, () => false);
    const model = findModel(options.model);
    if (isListCurrent && options.model && !model) return { notice: describeError(createMissingModelError(options.model)) };
    if (!isListCurrent || !model || model.supports_images) return { notice: describeRefusal(error), imageState: undefined };
    return { notice: `This conversation has an image, and ${model.id} reads only text.`, imageState: "refused" };
  }

  /** @returns {Promise<"complete" | "truncated" | "refused">} */
  async #receiveAnswer() {
    const body = { messages: buildRequestMessages(this.#path.slice(this.#answer.firstSentIndex), this.#systemPrompt), ...this.#answer.options };
    const text = { content: "", reasoning: "", modelId: "" };
    const tracker = new ProgressTracker();
    let finishReason = "";
    this.#hasReceivedChunk = false;
    const silence = new AbortController();
    this.#explainSilence(silence.signal);
    /** @type {?Partial<Answer>} Of the events that no write has taken yet. */
    let queuedFields = null;
    let lastWrite = Promise.resolve();
    const storeQueuedFields = () => {
      const fields = queuedFields ?? {};
      queuedFields = null;
      return this.#storeText({ ...text }, Boolean(finishReason), fields);
    };
    try {
      for await (const events of streamChat(this.#answer, body, this.#controller.signal)) {
        if (events.length) silence.abort();
        /** @type {Partial<Answer>} */
        let fields = {};
        for (const event of events.filter(({ name }) => name !== "error")) {
          if (event.name !== "chunk") {
            fields = tracker.describeEvent(event);
            continue;
          }
          if (!text.modelId && event.value.model) text.modelId = this.#checkModel(event.value.model);
          const [choice] = event.value.choices;
          text.content += choice?.delta.content ?? "";
          text.reasoning += choice?.delta.reasoning_content ?? "";
          finishReason = choice?.finish_reason ?? finishReason;
          fields = { notice: "", progress: null, tokenCount: event.value.usage?.total_tokens ?? 0 };
          this.#hasReceivedChunk = true;
        }
        if (events.length === 0) continue;
        // A write copies the whole conversation with its images, so all reads that arrive meanwhile share the next one.
        if (!queuedFields) lastWrite = lastWrite.then(storeQueuedFields);
        queuedFields = Object.assign(queuedFields ?? {}, fields);
      }
    } catch (error) {
      if (error instanceof ApiError && ["context_length_exceeded", "body_too_large"].includes(error.body.code)) return "refused";
      throw error;
    } finally {
      silence.abort();
      await lastWrite;
    }
    // The request sets no token limit, so only the context can have ended it.
    return finishReason === "length" ? "truncated" : "complete";
  }

  /**
   * The API gives a request for an unknown name, such as that of a removed model, to the default model.
   * @param {string} modelId Of the response.
   * @returns {string} `modelId`. It throws if another model was requested.
   */
  #checkModel(modelId) {
    const requestedId = this.#answer.options.model;
    // The page's periodic refresh reports a failure.
    if (findModel(requestedId)?.id !== modelId) fetchModels().catch(() => {});
    if (requestedId && !isSameModel(requestedId, modelId)) throw createMissingModelError(requestedId);
    return modelId;
  }

  /**
   * @param {AbortSignal} signal Aborted at the stream's first event.
   * @returns {Promise<void>}
   */
  async #explainSilence(signal) {
    await waitMilliseconds(HEALTH_CHECK_DELAY_MILLISECONDS);
    if (signal.aborted) return;
    const error = await sendRequest("/health").then(() => null, (error) => error);
    if (!(error instanceof ApiError)) return this.#explainSilence(signal);
    if (!signal.aborted) await this.#storeFields({ notice: `${describeOutage(error)} Trying again automatically…` });
  }

  /**
   * @param {AnswerText & {modelId: string}} text All that the current attempt has received.
   * @param {boolean} isFinal
   * @param {Partial<Answer>} fields
   * @returns {Promise<void>}
   */
  #storeText(text, isFinal, fields) {
    return this.#updateAnswer((answer, conversation) => {
      Object.assign(answer, fields);
      const [receivedLength, storedLength] = [text, answer].map(({ content, reasoning }) => content.length + reasoning.length);
      if (!isFinal && extendsText(answer, text)) {
        const isReplaying = !answer.notice && receivedLength < storedLength;
        if (isReplaying) Object.assign(answer, { notice: "Resuming the answer…", progress: receivedLength / storedLength });
        return;
      }
      if (!extendsText(text, answer)) {
        const notice = "The model has changed, and its answer is the next version.";
        const earlierVersion = { ...answer, id: generateId(), state: /** @type {const} */ ("failed"), notice, progress: null };
        conversation.messages.splice(conversation.messages.indexOf(answer), 0, earlierVersion);
      }
      Object.assign(answer, text);
      this.#retryDelayMilliseconds = FIRST_RETRY_DELAY_MILLISECONDS;
      this.#repeatedFailureCount = 0;
    });
  }

  /**
   * @param {Partial<Answer>} fields
   * @returns {Promise<void>}
   */
  #storeFields(fields) {
    return this.#updateAnswer((answer) => Object.assign(answer, fields));
  }

  /**
   * Changes nothing once the answer was stopped, deleted or taken over by another tab.
   * @param {(answer: Answer, conversation: Conversation) => void} applyChange
   * @returns {Promise<void>}
   */
  async #updateAnswer(applyChange) {
    await updateConversation(this.#conversationId, (conversation) => {
      const answer = findActiveAnswer(conversation);
      if (this.#controller.signal.aborted || answer?.id !== this.#answer.id || answer.tabId !== this.#answer.tabId) return false;
      applyChange(answer, conversation);
    });
  }
}

/**
 * The server's message names stages and voters, which are no concern of this page's user.
 * @param {unknown} error A retryable one.
 * @returns {string}
 */
function describeOutage(error) {
  if (!(error instanceof ApiError)) return "No connection. You may be offline, or the machines or their sharing may be switched off.";
  if (error.body.code === "queue_full") return "The model is busy with other requests.";
  if (error.body.code === "not_serving") return "The model is not ready: it is starting, or a machine that it needs is off.";
  return "The answer was interrupted.";
}

/**
 * @param {ApiError} error
 * @returns {string}
 */
function describeRefusal(error) {
  return error.body.code === "request_cancelled" ? "An administrator cancelled this request." : describeError(error);
}
