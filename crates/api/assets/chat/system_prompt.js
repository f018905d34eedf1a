// The system prompt: its choice for a new chat, and its text in an existing one.
//
// A conversation keeps its own copy, so a later change of the choice or of a shared prompt alters no earlier chat.

import { describeError, fetchJson } from "../api.js";
import { createElement, getElement, getField, updateChildren } from "../dom.js";

/** @import {Conversation, SystemPrompt} from "./conversation.js" */

const NAME_KEY = "shared-prompt";
const INSTRUCTIONS_KEY = "instructions";
/** Covers the largest text at 140 kbit/s. */
const TEXT_TIMEOUT_MILLISECONDS = 60_000;

/** @type {string[] | undefined} Undefined until the first reply. */
let sharedNames;
let selectedName = localStorage.getItem(NAME_KEY) ?? "";

/** @returns {void} */
export function setUpSystemPrompt() {
  const [selector, field] = [getField("shared-prompt"), getField("instructions")];
  selector.onchange = () => {
    selectedName = selector.value;
    showProblem("");
    localStorage.setItem(NAME_KEY, selectedName);
  };
  field.value = localStorage.getItem(INSTRUCTIONS_KEY) ?? "";
  field.oninput = () => localStorage.setItem(INSTRUCTIONS_KEY, field.value);
  getElement("own-prompt").toggleAttribute("open", Boolean(field.value));
  renderSelector();
}

/** @returns {Promise<void>} */
export async function fetchSharedPrompts() {
  sharedNames = /** @type {{name: string}[]} */ (await fetchJson("/cluster/prompts")).map(({ name }) => name);
  selectedName = sharedNames.find((name) => name.toLowerCase() === selectedName.toLowerCase()) ?? selectedName;
  renderSelector();
}

/** @returns {void} */
function renderSelector() {
  const entries = [{ value: "", label: "None" }, ...(sharedNames ?? []).map((name) => ({ value: name, label: name }))];
  if (!entries.some(({ value }) => value === selectedName)) {
    entries.push({ value: selectedName, label: sharedNames ? `${selectedName} (removed)` : selectedName });
  }
  updateChildren("shared-prompt", entries.map(({ value, label }) => Object.assign(createElement("option", "", label), { value })));
  getField("shared-prompt").value = selectedName;
  getElement("shared-prompt-label").hidden = entries.length < 2;
}

/**
 * The shared text comes first, since only then is it found in the cache.
 * @returns {Promise<SystemPrompt | undefined | false>} What the controls show. False if the shared text cannot be read.
 */
export async function buildSystemPrompt() {
  const [sharedName, instructions] = [selectedName, getField("instructions").value.trim()];
  let sharedText = "";
  try {
    const path = `/cluster/prompts/${encodeURIComponent(sharedName)}`;
    if (sharedName) sharedText = (await fetchJson(path, undefined, AbortSignal.timeout(TEXT_TIMEOUT_MILLISECONDS))).text;
  } catch (error) {
    showProblem(`Your message was not sent, because the shared prompt cannot be read. ${describeError(error)}`);
    return false;
  }
  showProblem("");
  const text = [sharedText, instructions].filter(Boolean).join("\n\n");
  return text ? { sharedName, text } : undefined;
}

/**
 * @param {string} text
 * @returns {void}
 */
function showProblem(text) {
  Object.assign(getElement("prompt-problem"), { textContent: text, hidden: !text });
}

/**
 * @param {Conversation} conversation
 * @returns {void}
 */
export function renderSystemPrompt({ systemPrompt }) {
  getElement("system-prompt").hidden = !systemPrompt;
  const title = systemPrompt?.sharedName ? `System prompt: ${systemPrompt.sharedName}` : "System prompt";
  for (const [id, text] of [["system-prompt-title", title], ["system-prompt-text", systemPrompt?.text ?? ""]]) {
    if (getElement(id).textContent !== text) getElement(id).textContent = text;
  }
}
