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
  const groups = listGroups(chain);
  const description = `Epoch ${chain.epoch} · ${formatCount(groups.length, "stage")} · ${formatCount(chain.slot_count, "session slot")}`;
  const title = createElement("p", "chain-title muted", createBadge(chain.state), description);
  const flow = createElement("ol", "flow", groups.map(createGroup));
  return createElement("div", "chain", title, createLayerBar(chain), flow);
}

/**
 * @param {Chain} chain
 * @returns {HTMLElement}
 */
function createLayerBar(chain) {
  const groups = listGroups(chain);
  const layerCount = groups.reduce((sum, [first]) => sum + first.layer_count, 0);
  const segments = groups.map((members, index) => {
    const [{ layer_count }] = members;
    const label = layer_count >= MIN_LABELLED_FRACTION * layerCount && `${layer_count} layers`;
    const { state } = members.find((member) => !["serving", "idle"].includes(member.state)) ?? members[0];
    const segment = setHue(createElement("span", state, label), index);
    segment.style.flexGrow = String(layer_count);
    segment.title = `${members.map(({ node }) => node).join(", ")}: ${layer_count} layers`;
    return segment;
  });
  return Object.assign(createElement("span", "layers", segments), { ariaHidden: "true" });
}

/**
 * @param {Chain} chain
 * @returns {Stage[][]} The members that compute each range of layers together. A machine with whole layers is a group of one.
 */
function listGroups({ stages }) {
  const startIndexes = [...stages.keys()].filter((index) => stages[index].share.start === 0);
  return startIndexes.map((start, index) => stages.slice(start, startIndexes[index + 1]));
}

/**
 * @param {Stage} stage
 * @param {Stage[]} members The group of `stage`.
 * @returns {HTMLElement}
 */
function createStage(stage, members) {
  const percent = Math.round((100 * (stage.share.end - stage.share.start)) / members[members.length - 1].share.end);
  const layers = `${stage.first_layer}–${stage.first_layer + stage.layer_count - 1}`;
  return createElement(
    "div",
    `stage ${stage.state}`,
    createElement("strong", "", stage.node),
    createElement("p", "muted", members.length > 1 ? `${percent}% of layers ${layers}` : `Layers ${layers}`),
    stage.has_prediction_layer && createElement("p", "muted", "Prediction layer"),
    stage.state === "serving" && createElement("p", "muted", formatQuantity(stage.weight_bytes, "B")),
    stage.state !== "serving" && (stage.progress ? createProgress(stage.progress) : createBadge(stage.state)),
  );
}

/**
 * @param {Stage[]} members
 * @param {number} index
 * @param {Stage[][]} groups
 * @returns {HTMLElement}
 */
function createGroup(members, index, groups) {
  const cards = createElement("div", "group", members.map((stage) => createStage(stage, members)));
  const { link } = members[members.length - 1];
  const hop = createElement(
    "div",
    "hop",
    link ? formatQuantity(link.bits_per_second, "bit/s") : "not",
    createElement("i"),
    link ? formatDuration(link.round_trip_microseconds / 1e6) : "measured",
  );
  hop.title = `To ${groups[(index + 1) % groups.length][0].node}`;
  return createElement("li", "", setHue(cards, index), groups.length > 1 && hop);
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
