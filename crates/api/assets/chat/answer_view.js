// An answer in the transcript, with its progress or the reason why it is not complete.

import { createButton, createCopyButton, createElement, updateChildren } from "../dom.js";
import { regenerateAnswer, retryAnswer, retryWithoutImages, startConversation } from "./actions.js";
import { MarkdownView } from "./markdown.js";
import { createVersionSwitch } from "./versions.js";

/**
 * @import {Answer, Question} from "./conversation.js"
 * @import {MessageContext} from "./versions.js"
 */

export class AnswerView {
  #summary = createElement("summary");
  #reasoning = createElement("span");
  #details = createElement("details", "", this.#summary, this.#reasoning);
  #markdown = new MarkdownView();
  #message = createElement("div", "message assistant", this.#markdown.element);
  #notice = Object.assign(createElement("div", "answer-notice"), { role: "status" });
  #actions = createElement("div", "actions");
  element = createElement("article", "answer", this.#message, this.#notice, this.#actions);
  #question;
  /** The latest value. Handlers read it here, since an unchanged button outlasts a render. */
  #answer;

  /**
   * @param {Question} question
   * @param {Answer} answer
   */
  constructor(question, answer) {
    this.#question = question;
    this.#answer = answer;
  }

  /**
   * @param {Answer} answer
   * @param {MessageContext} context
   * @returns {void}
   */
  renderAnswer(answer, context) {
    this.#answer = answer;
    const { state, content, reasoning } = answer;
    this.element.dataset.state = state;
    if (!reasoning) this.#details.remove();
    else if (!this.#details.parentNode) this.#message.prepend(this.#details);
    updateChildren(this.#summary, [state === "active" && !content ? "Thinking…" : "Reasoning"]);
    updateChildren(this.#reasoning, [reasoning]);
    this.#markdown.showText(content);
    const hasNotice = state !== "complete" || !content;
    updateChildren(this.#notice, [state === "active" ? createProgress(answer) : hasNotice && this.#createNotice(context)]);
    const canRegenerate = !context.isBusy && Boolean(content || reasoning || state === "complete");
    updateChildren(this.#actions, [
      createVersionSwitch(answer.id, context),
      content && createCopyButton("quiet", "Copy", () => this.#answer.content),
      canRegenerate && createButton("quiet", "Regenerate", () => regenerateAnswer(context.conversationId, this.#answer)),
      answer.modelId && createElement("span", "answer-model", answer.modelId),
      answer.imageState === "omitted" && createElement("span", "muted", "Sent without images"),
    ]);
  }

  /**
   * @param {MessageContext} context
   * @returns {HTMLElement}
   */
  #createNotice({ conversationId, isLast, isBusy, hasOtherModel, isOmitted }) {
    const { state, content, reasoning, notice } = this.#answer;
    let title = content || reasoning ? "This answer is incomplete." : "This message has no answer.";
    if (state === "refused") title = "Too long: the model has not seen this message.";
    const omission = isOmitted && " Later messages are sent without this turn.";
    const text = createElement("span", "", createElement("strong", "", title), " ", notice, omission);
    return createElement("div", `notice ${state}`, text, isLast && !isBusy && this.#createRemedies(conversationId, hasOtherModel));
  }

  /**
   * @param {string} conversationId
   * @param {boolean} hasOtherModel
   * @returns {HTMLElement[]}
   */
  #createRemedies(conversationId, hasOtherModel) {
    const { state, remedies, imageState } = this.#answer;
    const retryButton = createButton("", "Retry", () => retryAnswer(conversationId, this.#answer));
    if (state === "failed" && imageState === "refused" && !hasOtherModel) {
      return [createButton("", "Continue without the images", () => retryWithoutImages(conversationId, this.#answer)), retryButton];
    }
    // `remedies` were computed for the context of the answer's own model.
    if (state === "stopped" || state === "failed" || hasOtherModel) return [retryButton];
    if (!remedies) return [];
    const trimButton = createButton("", "Continue without the oldest messages", () => {
      // A shorter prompt gives other text, so a truncated answer is kept as a version.
      const requestAgain = this.#answer.state === "truncated" ? regenerateAnswer : retryAnswer;
      requestAgain(conversationId, this.#answer, this.#answer.remedies?.firstSentIndex);
    });
    return [trimButton, createButton("", "Ask in a new chat", () => startConversation(conversationId, this.#question))];
  }
}

/**
 * @param {Answer} answer An active one.
 * @returns {HTMLElement}
 */
function createProgress({ notice, progress }) {
  const bar = progress !== null && Object.assign(createElement("progress"), { value: progress, ariaLabel: "Progress" });
  return createElement("div", "working muted", createElement("i", "pulse"), createElement("span", "", notice || "Writing…"), bar);
}
