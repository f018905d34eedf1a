// The running and waiting requests of the whole cluster.

import { createButton, createElement, getElement, updateChildren } from "../dom.js";
import { formatCount, formatNumber, formatRoundedDuration } from "../format.js";
import { sendCommand, showResult } from "./commands.js";
import { createBadge } from "./status.js";

/** @import {Request, RequestList} from "./status.js" */

const MAX_ROW_COUNT = 100;
const STATE_LABELS = { waiting: "waiting", prefilling: "reading", generating: "writing" };
/** The user of every request that has no personal key or link. */
const OWNER_NAME = "owner";

/** @type {Map<string, Request>} By id, in order of appearance. The ages that other nodes report lag, so their order varies. */
const shownRequests = new Map();

/**
 * @param {RequestList} list
 * @param {boolean} isAdministrator
 * @returns {void}
 */
export function showRequests(list, isAdministrator) {
  const totals = [
    `${formatCount(list.running_count)} running`,
    `${formatCount(list.waiting_count)} waiting`,
    `${formatNumber(list.tokens_per_second)} tokens/s`,
    !list.is_complete && "other machines’ requests are unknown",
    list.requests.length > MAX_ROW_COUNT && `the first ${MAX_ROW_COUNT} are listed`,
  ];
  getElement("request-totals").textContent = totals.filter(Boolean).join(" · ");
  getElement("request-table").hidden = list.requests.length === 0;
  const ids = new Set(list.requests.map(({ id }) => id));
  for (const id of shownRequests.keys()) {
    if (!ids.has(id)) shownRequests.delete(id);
  }
  for (const request of list.requests) shownRequests.set(request.id, request);
  // The list has the running requests first. A row keeps its position when its request starts or stops waiting.
  const listedIds = new Set(list.requests.slice(0, MAX_ROW_COUNT).map(({ id }) => id));
  const requests = [...shownRequests.values()].filter(({ id }) => listedIds.has(id));
  updateChildren("requests", requests.map((request) => createRow(request, isAdministrator)));
}

/**
 * @param {Request} request
 * @param {boolean} isAdministrator
 * @returns {HTMLElement}
 */
function createRow(request, isAdministrator) {
  const user = request.user === OWNER_NAME ? `${OWNER_NAME} of ${request.node}` : (request.user ?? (request.is_own ? "You" : "Someone else"));
  const cancelButton = createButton("quiet", "Cancel", () => {
    // An unchanged button outlasts a refresh.
    const { id, node, elapsed_seconds, output_tokens } = shownRequests.get(request.id) ?? request;
    const details = `It came through ${node} ${formatRoundedDuration(elapsed_seconds)} ago, and has ${formatCount(output_tokens, "token")}.`;
    if (confirm(`Cancel the request of ${user}? ${details}`)) showResult("request-result", sendCommand({ command: "cancel_request", id }));
  });
  const cells = [
    [user, createElement("span", "request-model muted", request.model)],
    [createBadge(STATE_LABELS[request.state]), request.prompt_progress && createPromptProgress(request.prompt_progress)],
    request.tokens_per_second === null ? "–" : formatNumber(request.tokens_per_second),
    formatCount(request.output_tokens),
    formatRoundedDuration(request.elapsed_seconds),
    isAdministrator && Object.assign(cancelButton, { id: `cancel-${request.id}`, ariaLabel: `Cancel the request of ${user}` }),
  ];
  return createElement("tr", "", cells.map((cell) => createElement("td", "", cell)));
}

/**
 * @param {NonNullable<Request["prompt_progress"]>} progress
 * @returns {HTMLElement}
 */
function createPromptProgress({ done_percent, remaining_seconds }) {
  const remainder = remaining_seconds === null ? "" : `, ${formatRoundedDuration(remaining_seconds)} left`;
  return createElement("span", "prompt-progress muted", `${done_percent}%${remainder}`);
}
