// Where the time of a token goes, on each machine of the busiest chains.

import { createElement, getElement, updateChildren } from "../dom.js";
import { formatCount, formatDuration, formatNumber } from "../format.js";

/**
 * @typedef {{node: string, compute_seconds: number, queue_seconds: number, link_seconds: number, disk_seconds: number}} StageSpeed
 * @typedef {{token_seconds: number, tokens_per_second: number, max_tokens_per_second: ?number, stages: StageSpeed[]}} ChainSpeed
 * @typedef {{request_count: number, median_seconds: number, max_seconds: number}} FirstTokenTimes
 * @typedef {{chains: ChainSpeed[], first_tokens: ?FirstTokenTimes, advice: ?string}} SpeedReport
 */

/** @type {[string, Exclude<keyof StageSpeed, "node">][]} Each name is also a class. */
const PARTS = [["computing", "compute_seconds"], ["queueing", "queue_seconds"], ["links", "link_seconds"], ["disk", "disk_seconds"]];

/**
 * @param {?SpeedReport} report
 * @returns {void}
 */
export function showSpeed(report) {
  getElement("speed-card").hidden = !report?.chains.length;
  if (!report) return;
  const times = report.first_tokens;
  const firstTokens = times && `First token: median ${formatDuration(times.median_seconds)}, slowest ${formatDuration(times.max_seconds)}, of ${formatCount(times.request_count, "request")}.`;
  updateChildren("speed", [
    ...report.chains.flatMap(createChain),
    firstTokens && createElement("p", "muted", firstTokens),
    report.advice && createElement("p", "notice info", `${report.advice}.`),
  ]);
}

/** @type {(stage: StageSpeed) => number} */
const sumParts = (stage) => PARTS.reduce((sum, [, field]) => sum + stage[field], 0);

/**
 * @param {ChainSpeed} chain
 * @returns {HTMLElement[]}
 */
function createChain({ token_seconds, tokens_per_second, max_tokens_per_second, stages }) {
  const maxSeconds = Math.max(...stages.map(sumParts));
  const facts = [
    `${formatNumber(tokens_per_second)} tokens/s in all`,
    max_tokens_per_second && `${Math.round(100 * Math.min(1, tokens_per_second / max_tokens_per_second))}% of the hardware’s limit`,
  ];
  const title = createElement("strong", "", `A token takes ${formatDuration(token_seconds)}`);
  return [
    createElement("p", "chain-title", title, createElement("span", "muted", facts.filter(Boolean).join(" · "))),
    createElement("ul", "token-times", stages.map((stage) => createStage(stage, maxSeconds))),
  ];
}

/**
 * @param {StageSpeed} stage
 * @param {number} maxSeconds The time of a full bar.
 * @returns {HTMLElement}
 */
function createStage(stage, maxSeconds) {
  const bar = createElement("div", "time-bar");
  for (const [name, field] of PARTS) bar.appendChild(createElement("i", name)).style.width = `${(100 * stage[field]) / maxSeconds}%`;
  const title = PARTS.map(([name, field]) => `${formatDuration(stage[field])} ${name}`).join(", ");
  const total = createElement("span", "muted", formatDuration(sumParts(stage)));
  return createElement("li", "", createElement("span", "", stage.node), Object.assign(bar, { role: "img", title }), total);
}
