// A form for a question's text and attachments, whose draft is stored at every change.

import { createButton, createElement } from "../dom.js";
import { formatCount } from "../format.js";
import { createPreview, readAttachment } from "./attachments.js";
import { deleteDraft, loadDraft, saveDraft } from "./drafts.js";

/** @import {Draft} from "./conversation.js" */

export class Editor {
  field = Object.assign(createElement("textarea"), { rows: 1, placeholder: "Write a message" });
  element = createElement("form", "editor");
  #attachmentList = createElement("ul", "attachments");
  #problem = Object.assign(createElement("p", "editor-problem"), { role: "alert" });
  #draftId;
  #draft;
  #handleSubmit;
  /** @type {Promise<unknown>} Of the files that are being read. */
  #pendingFiles = Promise.resolve();

  /**
   * @param {string} draftId
   * @param {string} label
   * @param {HTMLElement[]} controls One of them submits the form.
   * @param {(draft: Draft) => Promise<boolean>} handleSubmit Resolves to whether it has stored the text.
   */
  constructor(draftId, label, controls, handleSubmit) {
    this.#draftId = draftId;
    this.#draft = loadDraft(draftId) ?? { content: "", attachments: [] };
    this.#handleSubmit = handleSubmit;
    const { field, element } = this;
    const fileInput = Object.assign(createElement("input"), { type: "file", multiple: true, hidden: true });
    fileInput.onchange = () => this.attachFiles([...(fileInput.files ?? [])]).then(() => (fileInput.value = ""));
    const attachButton = Object.assign(createButton("quiet", "Attach file", () => fileInput.click()), { title: "Text, a PDF or an image" });
    element.append(this.#attachmentList, field, this.#problem, createElement("footer", "", fileInput, attachButton, controls));
    element.onsubmit = (event) => {
      event.preventDefault();
      this.#submitDraft();
    };
    Object.assign(field, { ariaLabel: label, value: this.#draft.content });
    field.oninput = () => this.#changeDraft({ content: field.value });
    field.onpaste = (event) => {
      // Office programs add a picture of the text that was copied.
      const files = event.clipboardData?.types.includes("text/rtf") ? [] : [...(event.clipboardData?.files ?? [])];
      if (files.length === 0) return;
      event.preventDefault();
      this.attachFiles(files);
    };
    field.onkeydown = (event) => {
      // A touch keyboard has no Shift+Enter, so there Enter breaks the line.
      if (event.key !== "Enter" || event.shiftKey || event.isComposing || matchMedia("(pointer: coarse)").matches) return;
      event.preventDefault();
      this.#submitDraft();
    };
    this.#renderAttachments();
  }

  /**
   * @param {File[]} files
   * @returns {Promise<void>}
   */
  async attachFiles(files) {
    await (this.#pendingFiles = this.#pendingFiles.then(() => this.#readFiles(files)));
  }

  /**
   * @param {File[]} files
   * @returns {Promise<void>}
   */
  async #readFiles(files) {
    const results = await Promise.allSettled(files.map(readAttachment));
    this.#problem.textContent = results.flatMap((result) => (result.status === "rejected" ? result.reason.message : [])).join(" ");
    const attachments = results.flatMap((result) => (result.status === "fulfilled" ? result.value : []));
    this.#changeDraft({ attachments: [...this.#draft.attachments, ...attachments] });
    this.field.focus();
  }

  /** @returns {boolean} */
  isEmpty() {
    return !this.#draft.content.trim() && this.#draft.attachments.length === 0;
  }

  /** @returns {Promise<void>} */
  async #submitDraft() {
    if (this.field.readOnly || this.isEmpty()) return;
    this.field.readOnly = true;
    await this.#pendingFiles;
    if (await this.#handleSubmit(this.#draft)) {
      deleteDraft(this.#draftId, true);
      this.field.value = this.#problem.textContent = "";
      this.#changeDraft({ content: "", attachments: [] });
    }
    this.field.readOnly = false;
  }

  /**
   * @param {Partial<Draft>} change
   * @returns {void}
   */
  #changeDraft(change) {
    this.#draft = { ...this.#draft, ...change };
    if (this.isEmpty()) deleteDraft(this.#draftId);
    else saveDraft(this.#draftId, this.#draft);
    if (change.attachments) this.#renderAttachments();
  }

  /** @returns {void} */
  #renderAttachments() {
    const { attachments } = this.#draft;
    const items = attachments.map((attachment, index) => {
      const { name, text } = attachment;
      const removeButton = createButton("quiet", "×", () => this.#changeDraft({ attachments: attachments.toSpliced(index, 1) }));
      const size = createElement("span", "muted", formatCount(text.length, "character"));
      return createElement("li", "", name, createPreview(attachment) ?? size, Object.assign(removeButton, { ariaLabel: `Remove ${name}` }));
    });
    this.#attachmentList.replaceChildren(...items);
  }
}
