// The chat page. It renders what is stored; `actions.js` and `generation.js` change that.

import { describeError } from "../api.js";
import { getElement, setUpThemeButton } from "../dom.js";
import { formatCount } from "../format.js";
import { renderComposer } from "./composer.js";
import { createConversation, listPath } from "./conversation.js";
import { hasPendingDraft, hasUnsavedDraft, loadDraft, loadDrafts, moveDraftToNewChat, retryFailedDrafts } from "./drafts.js";
import { fetchModels, findModel, getSelectedModelId, listModels } from "./model.js";
import { NEW_CHAT_ID, getOpenId, openConversation } from "./navigation.js";
import { renderSidebar, setUpSidebar } from "./sidebar.js";
import {
  getConversation,
  hasUnsavedConversation,
  listConversations,
  loadConversations,
  retryFailedConversations,
  watchConversations,
} from "./storage.js";
import { superviseAnswers } from "./supervisor.js";
import { fetchSharedPrompts, renderSystemPrompt, setUpSystemPrompt } from "./system_prompt.js";
import { renderTranscript, setUpScrolling } from "./transcript.js";

const MODEL_REFRESH_INTERVAL_MILLISECONDS = 10_000;
const WRITE_RETRY_INTERVAL_MILLISECONDS = 10_000;

/** Why the latest request for the models has failed. */
let modelListProblem = "";

/** @returns {void} */
function renderPage() {
  const id = getOpenId() ?? NEW_CHAT_ID;
  if (id !== NEW_CHAT_ID && !getConversation(id)) {
    // Another tab has deleted the conversation.
    moveDraftToNewChat(id);
    return openConversation(NEW_CHAT_ID);
  }
  const conversation = getConversation(id) ?? createConversation(id);
  renderSidebar();
  renderSystemPrompt(conversation);
  renderTranscript(conversation);
  renderComposer(conversation);
  renderStorageWarning();
  getElement("model-name").textContent = modelListProblem || describeModel(getSelectedModelId(id));

  const answers = listPath(conversation).filter((message) => message.role === "assistant");
  const { tokenCount, modelId, options } = answers.findLast((answer) => answer.tokenCount) ?? {};
  const [contextLength, omittedCount] = [findModel(modelId ?? options?.model)?.context_length, answers.at(-1)?.firstSentIndex];
  const notes = [
    tokenCount && contextLength && `${formatCount(tokenCount)} of ${formatCount(contextLength, "token")} used.`,
    omittedCount && `The model no longer sees the first ${omittedCount} messages.`,
  ];
  getElement("context-usage").textContent = notes.filter(Boolean).join(" ");
}

/**
 * @param {string | undefined} modelId
 * @returns {string}
 */
function describeModel(modelId) {
  const model = findModel(modelId);
  if (model) return `${model.id}, running on your own machines`;
  if (!listModels()) return "";
  return modelId ? `${modelId} is not served.` : "The model is not ready yet.";
}

/** @returns {void} */
function renderStorageWarning() {
  const hasUnsavedText = hasUnsavedConversation() || hasUnsavedDraft();
  getElement("storage-warning").hidden = !hasUnsavedText;
  window.onbeforeunload = hasUnsavedText || hasPendingDraft() ? (event) => event.preventDefault() : null;
}

/** @returns {void} */
function retryFailedWrites() {
  retryFailedConversations();
  retryFailedDrafts();
}

/** @returns {Promise<void>} */
async function refreshModel() {
  modelListProblem = await fetchModels().then(() => "", describeError);
  renderPage();
  // The request for the models reports a node that does not answer.
  fetchSharedPrompts().catch(() => {});
  setTimeout(refreshModel, MODEL_REFRESH_INTERVAL_MILLISECONDS);
}

setUpThemeButton();
setUpScrolling();
setUpSidebar();
setUpSystemPrompt();
await Promise.all([loadConversations(), loadDrafts()]);
watchConversations(renderPage);
addEventListener("conversationopen", renderPage);
addEventListener("modelchange", renderPage);
addEventListener("draftchange", renderStorageWarning);
addEventListener("conversationdelete", retryFailedWrites);
// A browser frees the space of a deleted conversation with a delay.
setInterval(retryFailedWrites, WRITE_RETRY_INTERVAL_MILLISECONDS);
// A page from the back-forward cache has missed the other tabs' changes.
addEventListener("pageshow", (event) => event.persisted && location.reload());
getElement("new-chat").onclick = () => openConversation(NEW_CHAT_ID);
openConversation(getOpenId() ?? (loadDraft(NEW_CHAT_ID) ? null : listConversations()[0]?.id) ?? NEW_CHAT_ID);
superviseAnswers();
refreshModel();
