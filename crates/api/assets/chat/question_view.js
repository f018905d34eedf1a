// A question in the transcript, and its editor.

import { createButton, createCopyButton, createElement, updateChildren } from "../dom.js";
import { formatCount } from "../format.js";
import { sendQuestion, stopAnswer } from "./actions.js";
import { createPreview } from "./attachments.js";
import { formatQuestion } from "./conversation.js";
import { loadDraft, saveDraft } from "./drafts.js";
import { openEditor } from "./editor.js";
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
    const { content, attachments } = this.#question;
    const files = attachments.flatMap(({ name, text, imageUrl }) =>
      imageUrl ? [] : createElement("details", "", createElement("summary", "", `${name} · ${formatCount(text.length, "character")}`), text),
    );
    const previews = createElement("div", "previews", attachments.map(createPreview));
    this.element.replaceChildren(previews, createElement("div", "message user", files, content), this.#actions);
  }

  /** @returns {void} */
  #showEditor() {
    const editor = openEditor(this.#question.id, this.#conversationId, "Edited text");
    const cancelButton = createButton("", "Cancel", () => {
      editor.discardDraft();
      this.#showQuestion();
    });
    const controls = [cancelButton, createElement("button", "primary", "Save and ask")];
    editor.setControls(controls, async (draft) => {
      await stopAnswer(this.#conversationId);
      return sendQuestion(this.#conversationId, draft, this.#question);
    });
    this.element.replaceChildren(editor.element);
    editor.field.focus();
  }
}
