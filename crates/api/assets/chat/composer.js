// The editor for the next question of the open conversation.

import { createButton, createElement, getElement, updateChildren } from "../dom.js";
import { sendQuestion, startConversation, stopAnswer } from "./actions.js";
import { findActiveAnswer } from "./conversation.js";
import { openEditor } from "./editor.js";
import { findModel, getSelectedModelId, isThinkingEnabled, listModels, selectModel, setThinkingEnabled } from "./model.js";
import { getConversation } from "./storage.js";

/** @import {Conversation} from "./conversation.js" */

const thinkingSwitch = Object.assign(createElement("input"), { type: "checkbox", role: "switch" });
const thinkingLabel = createElement("label", "thinking", thinkingSwitch, "Thinking");
thinkingLabel.title = "The model reasons before it answers. That helps with hard questions, and takes longer.";
thinkingSwitch.onchange = () => setThinkingEnabled(thinkingSwitch.checked);

const modelSelector = Object.assign(createElement("select"), { ariaLabel: "Model" });
modelSelector.onchange = () => selectModel(shownId, modelSelector.value);

/** Stop replaces Send at the same coordinates, so it ignores a click this soon after one on Send. */
const DOUBLE_CLICK_MILLISECONDS = 500;

let shownId = "";
let sendClickTime = -Infinity;

/**
 * @param {Conversation} conversation
 * @returns {void}
 */
export function renderComposer(conversation) {
  if (conversation.id !== shownId) replaceEditor(conversation.id);
  shownId = conversation.id;
  getElement("composer").classList.toggle("busy", Boolean(findActiveAnswer(conversation)));
  renderModelControls();
}

/** @returns {void} */
function renderModelControls() {
  const [models, selectedId] = [listModels(), getSelectedModelId(shownId)];
  const model = findModel(selectedId);
  const entries = (models ?? []).map(({ id }) => ({ value: id, label: id }));
  if (!findModel(undefined)) entries.unshift({ value: "", label: "Default model" });
  if (selectedId && !model) entries.push({ value: selectedId, label: models ? `${selectedId} (not served)` : selectedId });
  updateChildren(modelSelector, entries.map(({ value, label }) => Object.assign(createElement("option", "", label), { value })));
  Object.assign(modelSelector, { hidden: entries.length < 2, value: model?.id ?? selectedId ?? "" });
  thinkingLabel.hidden = !model?.supports_thinking;
  thinkingSwitch.checked = Boolean(isThinkingEnabled(model));
}

/**
 * @param {string} conversationId
 * @returns {void}
 */
function replaceEditor(conversationId) {
  const sendButton = Object.assign(createElement("button", "primary", "Send"), { id: "send" });
  sendButton.onclick = (event) => {
    // The second click of a double click on Stop.
    if (event.detail > 1) event.preventDefault();
    else sendClickTime = performance.now();
  };
  const handleStop = () => performance.now() - sendClickTime > DOUBLE_CLICK_MILLISECONDS && stopAnswer(conversationId);
  const stopButton = Object.assign(createButton("", "Stop", handleStop), { id: "stop" });
  const editor = openEditor(conversationId, conversationId, "Message");
  editor.setControls([modelSelector, thinkingLabel, sendButton, stopButton], (draft) =>
    getConversation(conversationId) ? sendQuestion(conversationId, draft) : startConversation(conversationId, draft),
  );
  editor.field.id = "draft";
  editor.element.onkeydown = (event) => void (event.key === "Escape" && !event.isComposing && stopAnswer(conversationId));
  document.ondragover = document.ondrop = (event) => editor.handleDragEvent(event);
  getElement("composer").replaceChildren(editor.element);
  editor.field.focus();
}
