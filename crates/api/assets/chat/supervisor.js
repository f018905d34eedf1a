// Runs every active answer in exactly one tab, whichever conversation is open, and takes over those of a closed tab.
//
// Web Locks do not exist on a page that is served over plain HTTP, so tabs ping each other.

import { waitMilliseconds } from "../api.js";
import { findActiveAnswer, generateId } from "./conversation.js";
import { Generation } from "./generation.js";
import { listConversations, updateConversation, watchConversations } from "./storage.js";

/** @import {Answer, Conversation} from "./conversation.js" */

/** A browser opens six connections to a host, for all its tabs together, and other requests need some of them. */
const MAX_STREAM_COUNT = 4;
const PING_TIMEOUT_MILLISECONDS = 3000;

const tabId = generateId();
const channel = new BroadcastChannel("tabs");
/** @type {Set<string>} */
const liveTabIds = new Set();
/** @type {Map<string, Generation>} By answer id. */
const generations = new Map();

/**
 * @param {Answer} answer Inside a transaction.
 * @returns {void}
 */
export function activateAnswer(answer) {
  const notice = listActiveAnswers().length < MAX_STREAM_COUNT ? "Sending…" : "Waiting for one of your other answers to end…";
  Object.assign(answer, { state: "active", notice, progress: null, remedies: null, tabId, startTime: Date.now() });
}

/** @returns {Promise<never>} */
export async function superviseAnswers() {
  channel.onmessage = ({ data }) => (data === "ping" ? channel.postMessage(tabId) : liveTabIds.add(data));
  watchConversations(updateGenerations);

  // The page that a reload replaced is known to be gone, without a timeout.
  addEventListener("pagehide", () => sessionStorage.setItem("closedTabId", tabId));
  await takeOverAnswers(listActiveAnswers().filter(({ answer }) => answer.tabId === sessionStorage.getItem("closedTabId")));
  for (;;) {
    const foreignAnswers = listActiveAnswers().filter(({ answer }) => answer.tabId !== tabId);
    liveTabIds.clear();
    if (foreignAnswers.length) channel.postMessage("ping");
    await waitMilliseconds(PING_TIMEOUT_MILLISECONDS);
    await takeOverAnswers(foreignAnswers.filter(({ answer }) => !liveTabIds.has(answer.tabId)));
  }
}

/** @returns {{conversation: Conversation, answer: Answer}[]} Oldest first. */
function listActiveAnswers() {
  const entries = listConversations().flatMap((conversation) => {
    const answer = findActiveAnswer(conversation);
    return answer ? [{ conversation, answer }] : [];
  });
  return entries.sort((a, b) => a.answer.startTime - b.answer.startTime);
}

/**
 * Of several tabs that try, the first succeeds.
 * @param {ReturnType<typeof listActiveAnswers>} entries
 * @returns {Promise<void>}
 */
async function takeOverAnswers(entries) {
  for (const { conversation, answer } of entries) {
    await updateConversation(conversation.id, (storedConversation) => {
      const storedAnswer = findActiveAnswer(storedConversation);
      if (storedAnswer?.tabId !== answer.tabId) return false;
      Object.assign(storedAnswer, { tabId, notice: "Resuming the answer…", progress: null });
    });
  }
}

/** @returns {void} */
function updateGenerations() {
  const ownEntries = listActiveAnswers().filter(({ answer }, index) => index < MAX_STREAM_COUNT && answer.tabId === tabId);
  for (const [answerId, generation] of generations) {
    if (ownEntries.some(({ answer }) => answer.id === answerId)) continue;
    generation.cancelRequest(listActiveAnswers().some(({ answer }) => answer.id === answerId));
    generations.delete(answerId);
  }
  for (const { conversation, answer } of ownEntries) {
    if (!generations.has(answer.id)) generations.set(answer.id, new Generation(conversation, answer));
  }
}
