// The chat page.

import { ApiError, describeError, fetchJson, streamChat } from "./api.js";
import { createConversation, deleteConversation, generateSeed, listConversations, saveConversation } from "./conversations.js";
import { createButton, createElement, getElement, getField, setUpThemeButton, updateChildren } from "./dom.js";
import { renderMarkdown } from "./markdown.js";

/** @import {Conversation, Message} from "./conversations.js" */

const TEMPERATURE = 0.7;
const MAX_TITLE_LENGTH = 80;
/** The transcript follows a growing answer while it is scrolled to within this distance of its end. */
const FOLLOW_DISTANCE_PIXELS = 80;

let conversation = listConversations()[0] ?? createConversation();
let contextLength = 0;
let isSaved = true;
/** @type {?{controller: AbortController, ending: Promise<void>}} */
let activeRequest = null;

/**
 * @param {Conversation} nextConversation
 * @returns {Promise<void>}
 */
async function openConversation(nextConversation) {
  await stopAnswer();
  conversation = listConversations().find(({ id }) => id === nextConversation.id) ?? nextConversation;
  renderPage();
  const lastMessage = conversation.messages.at(-1);
  if (lastMessage?.isUnfinished) showRetryNotice("This answer is incomplete.");
  else showNotice("");
  getElement("draft").focus();
}

/** @returns {Promise<void>} */
async function stopAnswer() {
  activeRequest?.controller.abort();
  await activeRequest?.ending;
}

/** @returns {void} */
function renderPage() {
  const messages = conversation.messages.map((message, index) => {
    const element = createElement("article", `message ${message.role}${index < conversation.firstSentIndex ? " omitted" : ""}`);
    return fillMessage(element, message);
  });
  getElement("welcome").hidden = messages.length > 0;
  getElement("messages").replaceChildren(...messages);
  renderControls();
  getElement("transcript").scrollTop = getElement("transcript").scrollHeight;
}

/** @returns {void} */
function renderControls() {
  updateChildren("conversations", listConversations().map(createConversationItem));
  getElement("send").hidden = activeRequest !== null;
  getElement("stop").hidden = activeRequest === null;
  const notes = [
    conversation.tokenCount && contextLength && `${conversation.tokenCount} of ${contextLength} tokens used.`,
    conversation.firstSentIndex && `The model no longer sees the first ${conversation.firstSentIndex} messages.`,
    !isSaved && "This browser's storage is full, so this conversation is not saved. Delete an old one.",
  ];
  getElement("context-usage").textContent = notes.filter(Boolean).join(" ");
}

/**
 * @param {Conversation} item
 * @returns {HTMLElement}
 */
function createConversationItem(item) {
  const title = item.messages[0].content.slice(0, MAX_TITLE_LENGTH);
  const openButton = createButton("quiet", title, () => openConversation(item));
  Object.assign(openButton, { id: `open-${item.id}`, ariaCurrent: String(item.id === conversation.id) });
  const deleteButton = createButton("quiet", "×", async () => {
    if (!confirm(`Delete “${title}”?`)) return;
    if (item.id === conversation.id) await openConversation(createConversation());
    deleteConversation(item.id);
    renderControls();
  });
  return createElement("li", "", openButton, Object.assign(deleteButton, { ariaLabel: `Delete ${title}` }));
}

/**
 * Keeps an existing reasoning panel, so that it stays open or closed while the answer grows.
 * @param {HTMLElement} element
 * @param {Message} message
 * @returns {HTMLElement} `element`.
 */
function fillMessage(element, message) {
  if (message.reasoning) {
    if (!element.querySelector("details")) {
      element.prepend(createElement("details", "", createElement("summary", "", "Reasoning"), createElement("span")));
    }
    /** @type {Element} */ (element.querySelector("details > span")).textContent = message.reasoning;
  }
  const body = element.querySelector("div") ?? element.appendChild(createElement("div"));
  body.replaceChildren(...(message.role === "user" ? [message.content] : renderMarkdown(message.content)));
  return element;
}

/**
 * @param {() => void} changeTranscript
 * @returns {void}
 */
function followTranscript(changeTranscript) {
  const transcript = getElement("transcript");
  const distance = transcript.scrollHeight - transcript.scrollTop - transcript.clientHeight;
  changeTranscript();
  if (distance < FOLLOW_DISTANCE_PIXELS) transcript.scrollTop = transcript.scrollHeight;
}

/**
 * @param {string} text Empty to remove the notice.
 * @param {string} className
 * @param {...(HTMLElement | false)} buttons
 * @returns {void}
 */
function showNotice(text, className = "muted", ...buttons) {
  const notices = text ? [createElement("div", className, createElement("span", "", text), buttons)] : [];
  followTranscript(() => getElement("chat-notice").replaceChildren(...notices));
}

/**
 * @param {string} text
 * @returns {void}
 */
function showRetryNotice(text) {
  showNotice(text, "notice error", createButton("", "Retry", requestAnswer));
}

/** @returns {void} */
function showFullContextNotice() {
  const questionIndex = conversation.messages.findLastIndex((message) => message.role === "user");
  const olderTurnCount = (questionIndex - conversation.firstSentIndex) / 2;
  const trimButton = createButton("", "Continue without the oldest messages", () => {
    conversation.firstSentIndex += 2 * Math.ceil(olderTurnCount / 2);
    requestAnswer();
  });
  const newChatButton = createButton("", "Move my message to a new chat", () => {
    getField("draft").value = conversation.messages[questionIndex].content;
    openConversation(createConversation());
  });
  const text = olderTurnCount ? "The context is full." : "This message and its answer do not fit the context.";
  showNotice(text, "notice", olderTurnCount > 0 && trimButton, newChatButton);
}

/**
 * Answers the last user message, replacing any answer that it has.
 * @returns {void}
 */
function requestAnswer() {
  const { messages } = conversation;
  if (messages.at(-1)?.role === "assistant") messages.pop();
  const body = {
    messages: messages.slice(conversation.firstSentIndex).map(({ role, content }) => ({ role, content })),
    seed: conversation.seed,
    temperature: TEMPERATURE,
    stream: true,
    stream_options: { include_usage: true },
  };
  /** @type {Message} */
  const answer = { role: "assistant", content: "", reasoning: "", isUnfinished: true };
  messages.push(answer);
  isSaved = saveConversation(conversation);
  const controller = new AbortController();
  const ending = receiveAnswer(body, answer, controller.signal).finally(() => {
    activeRequest = null;
    isSaved = saveConversation(conversation);
    renderControls();
  });
  activeRequest = { controller, ending };
  renderPage();
  showNotice("Sending…");
  getElement("draft").focus();
}

/**
 * @param {object} body
 * @param {Message} answer Grows as chunks arrive.
 * @param {AbortSignal} signal
 * @returns {Promise<void>}
 */
async function receiveAnswer(body, answer, signal) {
  const renderAnswer = () => {
    followTranscript(() => fillMessage(/** @type {HTMLElement} */ (getElement("messages").lastElementChild), answer));
  };
  let frameId = 0;
  let finishReason = "";
  try {
    for await (const { queuePosition, chunk } of streamChat(body, signal)) {
      if (queuePosition !== undefined) {
        showNotice(queuePosition ? `Waiting in the queue, with ${queuePosition} ahead of you…` : "You are next…");
        continue;
      }
      const choice = chunk.choices[0];
      if (choice?.delta.role) showNotice("");
      answer.content += choice?.delta.content ?? "";
      answer.reasoning += choice?.delta.reasoning_content ?? "";
      finishReason = choice?.finish_reason ?? finishReason;
      conversation.tokenCount = chunk.usage?.total_tokens ?? conversation.tokenCount;
      cancelAnimationFrame(frameId);
      frameId = requestAnimationFrame(renderAnswer);
    }
    answer.isUnfinished = finishReason === "length";
    // The request sets no token limit, so only the context can have ended it.
    if (answer.isUnfinished) showFullContextNotice();
  } catch (error) {
    if (signal.aborted) showNotice("Stopped.", "notice info", createButton("", "Retry", requestAnswer));
    else if (error instanceof ApiError && ["context_length_exceeded", "body_too_large"].includes(error.code)) showFullContextNotice();
    else showRetryNotice(describeError(error));
  }
  cancelAnimationFrame(frameId);
  renderAnswer();
}

/** @returns {void} */
function submitDraft() {
  const draft = getField("draft");
  if (activeRequest || !draft.value.trim()) return;
  const { messages } = conversation;
  // A question that got no answer at all is replaced: it may be the one that overflowed the context.
  if (messages.at(-1)?.isUnfinished && !messages.at(-1)?.content) messages.length -= 2;
  messages.push({ role: "user", content: draft.value });
  conversation.seed = generateSeed();
  draft.value = "";
  requestAnswer();
}

/** @returns {Promise<void>} */
async function showModel() {
  const element = getElement("model-name");
  try {
    const [model] = (await fetchJson("/v1/models")).data;
    contextLength = model?.context_length ?? 0;
    element.textContent = model ? `${model.id}, running on your own machines` : "The cluster has no model yet.";
    renderControls();
  } catch (error) {
    element.textContent = describeError(error);
  }
}

getElement("composer").onsubmit = (event) => {
  event.preventDefault();
  submitDraft();
};
getElement("draft").onkeydown = (event) => {
  if (event.key === "Escape") stopAnswer();
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  submitDraft();
};
getElement("stop").onclick = stopAnswer;
getElement("new-chat").onclick = () => openConversation(createConversation());
setUpThemeButton();
openConversation(conversation);
showModel();
