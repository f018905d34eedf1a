// Plots of /cluster/activity: the requests that entered through this machine.

import { createElement, getElement, updateChildren } from "../dom.js";
import { formatDuration, formatNumber } from "../format.js";

/** @typedef {{token_count: number, first_token_seconds: ?number, waiting_count: number}} Sample */

const SAMPLE_COUNT = 300;
const SMOOTHING_SECONDS = 5;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

/**
 * @param {Sample[]} samples One for each second, oldest first.
 * @returns {void}
 */
export function showPlots(samples) {
  // Flat plots would suggest an idle cluster, although its requests may enter through other machines.
  getElement("plots").hidden = samples.every((sample) => sample.token_count + sample.waiting_count === 0);
  const tokenRates = samples.map((_, index) => {
    const recentSamples = samples.slice(Math.max(0, index + 1 - SMOOTHING_SECONDS), index + 1);
    return recentSamples.reduce((sum, sample) => sum + sample.token_count, 0) / recentSamples.length;
  });
  updateChildren("plots", [
    createPlot("Tokens/s sent from here", formatNumber, tokenRates, drawArea),
    createPlot("Time to first token", formatDuration, samples.map((sample) => sample.first_token_seconds), drawStems),
    createPlot("Waiting here", formatNumber, samples.map((sample) => sample.waiting_count), drawArea),
  ]);
}

/**
 * @param {string} title
 * @param {(value: number) => string} formatValue
 * @param {(?number)[]} values
 * @param {(points: number[][]) => string} drawPath
 * @returns {HTMLElement}
 */
function createPlot(title, formatValue, values, drawPath) {
  const presentValues = values.filter((value) => value !== null);
  const peak = Math.max(0, ...presentValues);
  const points = values.flatMap((value, index) =>
    value === null ? [] : [[SAMPLE_COUNT - values.length + index + 1, 100 - (100 * value) / (peak || 1)]],
  );
  const svg = document.createElementNS(SVG_NAMESPACE, "svg");
  svg.setAttribute("viewBox", `0 0 ${SAMPLE_COUNT} 100`);
  svg.setAttribute("preserveAspectRatio", "none");
  svg.ariaHidden = "true";
  svg.appendChild(document.createElementNS(SVG_NAMESPACE, "path")).setAttribute("d", peak ? drawPath(points) : "");
  const latest = presentValues.at(-1);
  const latestText = latest === undefined ? "–" : formatValue(latest);
  const notes = ["Last 5 minutes, through this machine", `peak ${formatValue(peak)}`];
  return createElement(
    "div",
    "card plot",
    createElement("header", "", createElement("h2", "", title), createElement("strong", "", latestText)),
    svg,
    createElement("footer", "", notes.map((note) => createElement("span", "", note))),
  );
}

/**
 * @param {number[][]} points
 * @returns {string}
 */
function drawArea(points) {
  return `M${points[0][0]},100 L${points.join(" ")} V100`;
}

/**
 * @param {number[][]} points
 * @returns {string}
 */
function drawStems(points) {
  return points.map(([x, y]) => `M${x},100 V${y}`).join(" ");
}
