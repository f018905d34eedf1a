// A question in the transcript, and its editor.

import { createButton, createCopyButton, createElement, updateChildren } from "../dom.js";
import { formatCount } from "../format.js";
import { sendQuestion, stopAnswer } from "./actions.js";
import { createPreview } from "./attachments.js";
import { formatQuestion } from "./conversation.js";
import { deleteDraft, loadDraft, saveDraft } from "./drafts.js";
import { Editor } from "./editor.js";
import { createVersionSwitch } from "./versions.js";

/**
 * @import {Question} from "./conversation.js"
 * @import {MessageContext} from "./versions.js"
 */

export class QuestionView {
  element = createElement("article", "question");
  #actions = createElement("div", "actions");
  #conversationId;
  #question;

  /**
   * @param {string} conversationId
   * @param {Question} question It never changes.
   */
  constructor(conversationId, question) {
    this.#conversationId = conversationId;
    this.#question = question;
    if (loadDraft(question.id)) this.#showEditor();
    else this.#showQuestion();
  }

  /**
   * @param {MessageContext} context
   * @returns {void}
   */
  renderActions(context) {
    const { id, content, attachments } = this.#question;
    const editButton = createButton("quiet", "Edit", () => {
      saveDraft(id, { content, attachments });
      this.#showEditor();
    });
    const copyButton = createCopyButton("quiet", "Copy", () => formatQuestion(this.#question));
    updateChildren(this.#actions, [createVersionSwitch(id, context), copyButton, editButton]);
  }

  /** @returns {void} */
  #showQuestion() {
    const files = this.#question.attachments.map((attachment) => {
      const summary = createElement("summary", "", `${attachment.name} · ${formatCount(attachment.text.length, "character")}`);
      return createPreview(attachment) ?? createElement("details", "", summary, attachment.text);
    });
    this.element.replaceChildren(createElement("div", "message user", files, this.#question.content), this.#actions);
  }

  /** @returns {void} */
  #showEditor() {
    const cancelButton = createButton("", "Cancel", () => {
      deleteDraft(this.#question.id);
      this.#showQuestion();
    });
    const controls = [cancelButton, createElement("button", "primary", "Save and ask")];
    const editor = new Editor(this.#question.id, "Edited text", controls, async (draft) => {
      await stopAnswer(this.#conversationId);
      return sendQuestion(this.#conversationId, draft, this.#question);
    });
    this.element.replaceChildren(editor.element);
    editor.field.focus();
  }
}
