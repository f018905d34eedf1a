// The picture of the chains: which machine holds which layers, and the measured hops between them.

import { createButton, createElement, updateChildren } from "../dom.js";
import { formatCount, formatDuration, formatQuantity } from "../format.js";
import { createBadge, createProgress } from "./status.js";

/** @import {Chain, Stage, Status} from "./status.js" */

/** With more chains than this, one is drawn in full and a list selects it. */
const MAX_FULL_CHAIN_COUNT = 3;
/** A smaller part of the layer bar has no room for its label. */
const MIN_LABELLED_FRACTION = 0.06;
const STAGE_HUES = [275, 245, 210, 175, 305, 345];

let selectedIndex = 0;
/** @type {Chain[]} */
let chains = [];

/**
 * @param {Status} status
 * @returns {void}
 */
export function showChains(status) {
  chains = [...status.chains, ...status.pending_chains];
  renderChains();
}

/** @returns {void} */
function renderChains() {
  if (chains.length <= MAX_FULL_CHAIN_COUNT) {
    const placeholder = createElement("p", "muted", "No plan has been committed yet.");
    return updateChildren("chains", chains.length ? chains.map(createChain) : [placeholder]);
  }
  selectedIndex = Math.min(selectedIndex, chains.length - 1);
  const scrollTop = document.querySelector(".chain-list")?.scrollTop ?? 0;
  const list = createElement("div", "chain-list", chains.map(createChainButton));
  updateChildren("chains", [createChain(chains[selectedIndex]), list]);
  list.scrollTop = scrollTop;
}

/**
 * @param {Chain} chain
 * @param {number} index
 * @returns {HTMLElement}
 */
function createChainButton(chain, index) {
  const content = [createElement("span", "", `Chain ${index + 1}`), createBadge(chain.state), createLayerBar(chain)];
  const button = createButton("", content, () => {
    selectedIndex = index;
    renderChains();
  });
  return Object.assign(button, { id: `chain-${index}`, ariaPressed: String(index === selectedIndex) });
}

/**
 * @param {Chain} chain
 * @returns {HTMLElement}
 */
function createChain(chain) {
  const description = `Epoch ${chain.epoch} · ${formatCount(chain.stages.length, "stage")} · ${formatCount(chain.slot_count, "session slot")}`;
  const title = createElement("p", "chain-title muted", createBadge(chain.state), description);
  const flow = createElement("ol", "flow", chain.stages.map(createStage));
  return createElement("div", "chain", title, createLayerBar(chain), flow);
}

/**
 * @param {Chain} chain
 * @returns {HTMLElement}
 */
function createLayerBar(chain) {
  const layerCount = chain.stages.reduce((sum, stage) => sum + stage.layer_count, 0);
  const segments = chain.stages.map((stage, index) => {
    const label = stage.layer_count >= MIN_LABELLED_FRACTION * layerCount && `${stage.layer_count} layers`;
    const segment = setHue(createElement("span", stage.state, label), index);
    segment.style.flexGrow = String(stage.layer_count);
    segment.title = `${stage.node}: ${stage.layer_count} layers`;
    return segment;
  });
  return Object.assign(createElement("span", "layers", segments), { ariaHidden: "true" });
}

/**
 * @param {Stage} stage
 * @param {number} index
 * @param {Stage[]} stages
 * @returns {HTMLElement}
 */
function createStage(stage, index, stages) {
  const card = createElement(
    "div",
    `stage ${stage.state}`,
    createElement("strong", "", stage.node),
    createElement("p", "muted", `Layers ${stage.first_layer}–${stage.first_layer + stage.layer_count - 1}`),
    stage.has_prediction_layer && createElement("p", "muted", "Prediction layer"),
    stage.state === "serving" && createElement("p", "muted", formatQuantity(stage.weight_bytes, "B")),
    stage.state !== "serving" && (stage.progress ? createProgress(stage.progress) : createBadge(stage.state)),
  );
  const hop = createElement(
    "div",
    "hop",
    stage.link ? formatQuantity(stage.link.bits_per_second, "bit/s") : "not",
    createElement("i"),
    stage.link ? formatDuration(stage.link.round_trip_microseconds / 1e6) : "measured",
  );
  hop.title = `To ${stages[(index + 1) % stages.length].node}`;
  return createElement("li", "", setHue(card, index), stages.length > 1 && hop);
}

/**
 * @param {HTMLElement} element
 * @param {number} stageIndex
 * @returns {HTMLElement} `element`.
 */
function setHue(element, stageIndex) {
  element.style.setProperty("--hue", String(STAGE_HUES[stageIndex % STAGE_HUES.length]));
  return element;
}
