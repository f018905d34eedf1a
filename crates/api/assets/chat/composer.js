// The editor for the next question of the open conversation.

import { createButton, createElement, getElement, updateChildren } from "../dom.js";
import { sendQuestion, startConversation, stopAnswer } from "./actions.js";
import { findActiveAnswer } from "./conversation.js";
import { Editor } from "./editor.js";
import { getModel, isThinkingEnabled, listModels, selectModel, setThinkingEnabled } from "./model.js";
import { getConversation } from "./storage.js";

/** @import {Conversation} from "./conversation.js" */

const thinkingSwitch = Object.assign(createElement("input"), { type: "checkbox", role: "switch" });
const thinkingLabel = createElement("label", "thinking", thinkingSwitch, "Thinking");
thinkingLabel.title = "The model reasons before it answers. That helps with hard questions, and takes longer.";
thinkingSwitch.onchange = () => setThinkingEnabled(thinkingSwitch.checked);

const modelSelector = Object.assign(createElement("select"), { ariaLabel: "Model" });
modelSelector.onchange = () => {
  selectModel(modelSelector.value);
  renderModelControls();
};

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
  updateChildren(modelSelector, listModels().map(({ id }) => Object.assign(createElement("option", "", id), { value: id })));
  Object.assign(modelSelector, { hidden: listModels().length < 2, value: getModel()?.id ?? "" });
  thinkingLabel.hidden = !getModel()?.supports_thinking;
  thinkingSwitch.checked = Boolean(isThinkingEnabled());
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
  const editor = new Editor(conversationId, "Message", [modelSelector, thinkingLabel, sendButton, stopButton], (draft) =>
    getConversation(conversationId) ? sendQuestion(conversationId, draft) : startConversation(draft),
  );
  editor.field.id = "draft";
  editor.element.onkeydown = (event) => void (event.key === "Escape" && !event.isComposing && stopAnswer(conversationId));
  document.ondragover = document.ondrop = (event) => {
    if (!event.dataTransfer?.types.includes("Files")) return;
    event.preventDefault();
    if (event.type === "drop") editor.attachFiles([...event.dataTransfer.files]);
  };
  getElement("composer").replaceChildren(editor.element);
  editor.field.focus();
}
