// The running and waiting requests of the whole cluster.

import { createButton, createElement, getElement, updateChildren } from "../dom.js";
import { formatCount, formatNumber, formatRoundedDuration } from "../format.js";
import { sendCommand, showResult } from "./commands.js";
import { createBadge } from "./status.js";

/** @import {Request, RequestList} from "./status.js" */

const MAX_ROW_COUNT = 100;
const STATE_LABELS = { waiting: "waiting", prefilling: "reading", generating: "writing" };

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
  const requests = list.requests.toSorted((a, b) => Number(a.state === "waiting") - Number(b.state === "waiting"));
  updateChildren("requests", requests.slice(0, MAX_ROW_COUNT).map((request) => createRow(request, isAdministrator)));
}

/**
 * @param {Request} request
 * @param {boolean} isAdministrator
 * @returns {HTMLElement}
 */
function createRow(request, isAdministrator) {
  const user = request.user ?? (request.is_own ? "You" : "Someone else");
  const cancelButton = createButton("quiet", "Cancel", () => {
    if (confirm(`Cancel the request of ${user}?`)) showResult("request-result", sendCommand({ command: "cancel_request", id: request.id }));
  });
  const cells = [
    user,
    createBadge(STATE_LABELS[request.state]),
    request.tokens_per_second === null ? "–" : formatNumber(request.tokens_per_second),
    formatCount(request.output_tokens),
    formatRoundedDuration(request.elapsed_seconds),
    isAdministrator && Object.assign(cancelButton, { id: `cancel-${request.id}`, ariaLabel: `Cancel the request of ${user}` }),
  ];
  return createElement("tr", "", cells.map((cell) => createElement("td", "", cell)));
}
