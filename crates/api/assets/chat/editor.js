// A form for a question's text and attachments, whose draft is stored at every change.

import { createButton, createElement } from "../dom.js";
import { formatCount } from "../format.js";
import { createPreview, readAttachment } from "./attachments.js";
import { deleteDraft, loadDraft, saveDraft } from "./drafts.js";
import { getSelectedModelId } from "./model.js";

/** @import {Draft} from "./conversation.js" */

/** With a draft id, the `sessionStorage` key of the names of the files that this tab is reading or has failed to read. */
const UNREAD_KEY_PREFIX = "unreadFiles:";

/** @type {Map<string, Editor>} By draft id, those that are reading a file or submitting. */
const busyEditors = new Map();

/**
 * An editor changes its draft after it has read a file or submitted, so no second one is created until then.
 * @param {string} draftId
 * @param {string} conversationId
 * @param {string} label
 * @returns {Editor}
 */
export function openEditor(draftId, conversationId, label) {
  const editor = busyEditors.get(draftId) ?? new Editor(draftId, conversationId, label);
  editor.showDraft();
  return editor;
}

class Editor {
  field = Object.assign(createElement("textarea"), { rows: 1, placeholder: "Write a message" });
  element = createElement("form", "editor");
  #attachmentList = createElement("ul", "attachments");
  #problem = Object.assign(createElement("p", "editor-problem"), { role: "alert" });
  #footer = createElement("footer");
  #fileControls;
  #draftId;
  #conversationId;
  /** @type {Draft} */
  #draft = { content: "", attachments: [] };
  /** @type {(draft: Draft) => Promise<boolean>} */
  #handleSubmit = async () => false;
  /** @type {File[]} Those that are being read. */
  #unreadFiles = [];
  /** @type {Promise<unknown>} Of `#unreadFiles`. */
  #pendingFiles = Promise.resolve();
  #refusedFileCount = 0;
  /** @type {File[]} Those that `#problem` names. A reload fails the running reads before it leaves the page. */
  #refusedFiles = [];
  #isDiscarded = false;
  #preventLeaving = (/** @type {Event} */ event) => event.preventDefault();

  /**
   * @param {string} draftId
   * @param {string} conversationId
   * @param {string} label
   */
  constructor(draftId, conversationId, label) {
    this.#draftId = draftId;
    this.#conversationId = conversationId;
    const { field, element } = this;
    const fileInput = Object.assign(createElement("input"), { type: "file", multiple: true, hidden: true });
    fileInput.onchange = () => this.attachFiles([...(fileInput.files ?? [])]).then(() => (fileInput.value = ""));
    const attachButton = Object.assign(createButton("quiet", "Attach file", () => fileInput.click()), { title: "Text, a PDF or an image" });
    this.#fileControls = [fileInput, attachButton];
    element.append(this.#attachmentList, field, this.#problem, this.#footer);
    element.ondragover = element.ondrop = (event) => this.handleDragEvent(event);
    element.onsubmit = (event) => {
      event.preventDefault();
      this.#submitDraft();
    };
    field.ariaLabel = label;
    field.oninput = () => this.#changeDraft({ content: field.value });
    field.onpaste = (event) => this.#handlePaste(event);
    field.onkeydown = (event) => {
      // A touch keyboard has no Shift+Enter, so there Enter breaks the line.
      if (event.key !== "Enter" || event.shiftKey || event.isComposing || matchMedia("(pointer: coarse)").matches) return;
      event.preventDefault();
      this.#submitDraft();
    };
    /** @type {string[]} */
    const lostNames = JSON.parse(sessionStorage.getItem(UNREAD_KEY_PREFIX + draftId) ?? "[]");
    this.#problem.textContent = lostNames.map((name) => `“${name}” is not attached, since it could not be read before the page was left.`).join(" ");
  }

  /**
   * Shows the stored draft, unless it is being submitted.
   * @returns {void}
   */
  showDraft() {
    if (this.field.readOnly) return;
    if (this.#unreadFiles.length === 0) busyEditors.delete(this.#draftId);
    this.#draft = loadDraft(this.#draftId) ?? { content: "", attachments: [] };
    this.field.value = this.#draft.content;
    this.#renderAttachments();
  }

  /**
   * @param {HTMLElement[]} controls One of them submits the form.
   * @param {(draft: Draft) => Promise<boolean>} handleSubmit Resolves to whether it has stored the text.
   * @returns {void}
   */
  setControls(controls, handleSubmit) {
    this.#footer.replaceChildren(...this.#fileControls, ...controls);
    this.#handleSubmit = handleSubmit;
  }

  /**
   * Also discards the files that are being read, and a submission that waits for them.
   * @returns {void}
   */
  discardDraft() {
    this.#isDiscarded = true;
    busyEditors.delete(this.#draftId);
    deleteDraft(this.#draftId);
    [this.#unreadFiles, this.#refusedFiles] = [[], []];
    this.#recordUnreadFiles();
  }

  /**
   * @param {DragEvent} event
   * @returns {void}
   */
  handleDragEvent(event) {
    if (!event.dataTransfer?.types.includes("Files")) return;
    event.preventDefault();
    event.stopPropagation();
    if (event.type === "drop") this.attachFiles([...event.dataTransfer.files]);
  }

  /**
   * @param {ClipboardEvent} event
   * @returns {void}
   */
  #handlePaste(event) {
    if (!event.clipboardData?.files.length) return;
    const [files, text] = [[...event.clipboardData.files], event.clipboardData.getData("text/plain").trim()];
    // File managers add the files' names, a browser may add an image's address, and office programs add a picture of the text.
    const hasOnlyFiles = !text || text.split(/[\r\n]+/).every((line) => files.some(({ name }) => line === name || line.endsWith(`/${name}`)));
    const isFormattedText = event.clipboardData.types.some((type) => ["text/html", "text/rtf"].includes(type)) && !/^https?:\S+$/.test(text);
    if (hasOnlyFiles) event.preventDefault();
    if (hasOnlyFiles || !isFormattedText) this.attachFiles(files);
  }

  /**
   * @param {File[]} files
   * @returns {Promise<void>}
   */
  async attachFiles(files) {
    if (this.#unreadFiles.length === 0) [this.#problem.textContent, this.#refusedFiles] = ["", []];
    this.#unreadFiles.push(...files);
    this.#updateBusyState();
    this.#recordUnreadFiles();
    this.#renderAttachments();
    await (this.#pendingFiles = this.#pendingFiles.then(() => this.#readFiles(files)));
  }

  /**
   * @param {File[]} files The first of `#unreadFiles`.
   * @returns {Promise<void>}
   */
  async #readFiles(files) {
    const results = await Promise.allSettled(files.map((file) => readAttachment(file, getSelectedModelId(this.#conversationId))));
    this.#unreadFiles.splice(0, files.length);
    if (this.#isDiscarded) return;
    const problems = results.flatMap((result) => (result.status === "rejected" ? result.reason.message : []));
    this.#refusedFileCount += problems.length;
    this.#refusedFiles.push(...files.filter((_, index) => results[index].status === "rejected"));
    this.#problem.textContent = [this.#problem.textContent, ...problems].filter(Boolean).join(" ");
    const attachments = results.flatMap((result) => (result.status === "fulfilled" ? result.value : []));
    this.#changeDraft({ attachments: [...this.#draft.attachments, ...attachments] });
    this.#updateBusyState();
    this.#recordUnreadFiles();
    if (!document.activeElement?.matches("textarea, dialog *")) this.field.focus();
  }

  /**
   * An editor that has refused a file while it was not shown also stays, so that the refusal is seen.
   * @returns {void}
   */
  #updateBusyState() {
    if (this.#isDiscarded) return;
    const hasUnseenProblem = this.#problem.textContent && !this.element.isConnected;
    if (this.field.readOnly || this.#unreadFiles.length > 0 || hasUnseenProblem) busyEditors.set(this.#draftId, this);
    else busyEditors.delete(this.#draftId);
  }

  /**
   * The browser asks before it leaves a file unread. The record outlasts a reload, until the user attaches a file or sends the draft.
   * @returns {void}
   */
  #recordUnreadFiles() {
    const files = [...this.#refusedFiles, ...this.#unreadFiles];
    try {
      if (files.length === 0) sessionStorage.removeItem(UNREAD_KEY_PREFIX + this.#draftId);
      else sessionStorage.setItem(UNREAD_KEY_PREFIX + this.#draftId, JSON.stringify(files.map(({ name }) => name)));
    } catch {
      // With a full storage, only the browser's question before leaving remains.
    }
    (this.#unreadFiles.length > 0 ? addEventListener : removeEventListener)("beforeunload", this.#preventLeaving);
  }

  /** @returns {boolean} */
  isEmpty() {
    return !this.#draft.content.trim() && this.#draft.attachments.length === 0;
  }

  /** @returns {Promise<void>} */
  async #submitDraft() {
    if (this.field.readOnly) return;
    this.field.readOnly = true;
    this.#updateBusyState();
    const refusedFileCount = this.#refusedFileCount;
    while (this.#unreadFiles.length > 0) await this.#pendingFiles;
    const draft = this.#draft;
    const isComplete = !this.#isDiscarded && this.#refusedFileCount === refusedFileCount && !this.isEmpty();
    if (isComplete && (await this.#handleSubmit(draft))) {
      deleteDraft(this.#draftId, true);
      this.#refusedFiles = [];
      this.#recordUnreadFiles();
      this.field.value = this.#problem.textContent = "";
      this.#changeDraft({ content: "", attachments: this.#draft.attachments.filter((each) => !draft.attachments.includes(each)) });
    }
    this.field.readOnly = false;
    this.#updateBusyState();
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
    const unreadItems = this.#unreadFiles.map(({ name }) => createElement("li", "muted", `Reading ${name}…`));
    this.#attachmentList.replaceChildren(...items, ...unreadItems);
  }
}
