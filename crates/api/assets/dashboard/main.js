// The dashboard's refresh loop, its overview and the plan history.

import { ApiError, describeError, fetchJson } from "../api.js";
import { createElement, getElement, getField, setUpThemeButton, updateChildren } from "../dom.js";
import { formatCount, formatQuantity, formatTime } from "../format.js";
import { getKey } from "../key.js";
import { showAddedModels } from "./added_models.js";
import { showChains } from "./chains.js";
import { setUpControls, showLocalState } from "./controls.js";
import { showMachines } from "./machines.js";
import { refreshPauseDialog } from "./pause.js";
import { setUpPeople, showPeople } from "./people.js";
import { showPlots } from "./plots.js";
import { showRequests } from "./requests.js";
import { showSpeed } from "./speed.js";
import { createBadge, createProgress, describeModelSize } from "./status.js";

/** @import {Plan, Status} from "./status.js" */

const BASE_INTERVAL_MILLISECONDS = 1000;
/** A status grows with the cluster, so a large one is fetched less often. */
const INTERVAL_MILLISECONDS_PER_MEMBER = 3;
const MAX_PLAN_COUNT = 50;
const REFRESH_TIMEOUT_MILLISECONDS = 4000;

let memberCount = 0;
let refreshUnixSeconds = 0;
let mayBeAdministrator = getKey() !== null;

/**
 * @param {string} path
 * @returns {Promise<any>}
 */
function fetchState(path) {
  return fetchJson(path, undefined, AbortSignal.timeout(REFRESH_TIMEOUT_MILLISECONDS));
}

/** @returns {Promise<?import("./people.js").Key[]>} Null unless the page has the administration key. */
async function fetchKeys() {
  try {
    return mayBeAdministrator ? await fetchState("/admin/keys") : null;
  } catch (error) {
    if (!(error instanceof ApiError) || error.body.retryable) throw error;
    mayBeAdministrator = false;
    return null;
  }
}

/** @returns {Promise<void>} */
async function showCluster() {
  const paths = ["status", "plans", "activity", "requests", "sharing"].map((name) => `/cluster/${name}`);
  const [keys, status, plans, samples, requests, sharing] = await Promise.all([fetchKeys(), ...paths.map(fetchState)]);
  [memberCount, refreshUnixSeconds] = [status.members.length, Date.now() / 1000];
  showOverview(status);
  showNotices(status);
  showChains(status);
  showAddedModels(status.added_models);
  showSpeed(requests.speed);
  showRequests(requests, keys !== null);
  showMachines(status);
  showLocalState(status);
  refreshPauseDialog(status, requests);
  showPlans(plans);
  showPlots(samples);
  if (keys) showPeople(keys, sharing);
  getField("controls").disabled = getElement("people").hidden = !keys;
  getElement("admin-hint").hidden = Boolean(keys);
}

/**
 * While the notice is shown, the style sheet turns the rest of the page grey.
 * @param {unknown} error
 * @returns {void}
 */
function showDisconnection(error) {
  const age = refreshUnixSeconds ? ` What you see is from ${formatTime(refreshUnixSeconds)}.` : "";
  Object.assign(getElement("connection"), { hidden: false, textContent: `${describeError(error)}${age}` });
  document.querySelector("#summary .badge")?.replaceWith(createBadge("unknown"));
  document.querySelector("#summary p")?.remove();
  updateChildren("notices", []);
  getField("controls").disabled = getElement("people").hidden = true;
}

/** @returns {Promise<void>} */
async function refreshPage() {
  await showCluster().then(() => (getElement("connection").hidden = true), showDisconnection);
  // A hidden tab gets no animation frames, so it sends no requests.
  const interval = BASE_INTERVAL_MILLISECONDS + INTERVAL_MILLISECONDS_PER_MEMBER * memberCount;
  setTimeout(() => requestAnimationFrame(refreshPage), interval);
}

/**
 * @param {Status} status
 * @returns {void}
 */
function showOverview(status) {
  const { model, members } = status;
  updateChildren("summary", [
    createElement("h1", "", model?.name ?? (status.model_preparation ? "Getting the model" : "No model yet"), createBadge(status.state)),
    createElement("p", "muted", status.explanation),
  ]);
  const liveMembers = members.filter((member) => member.state !== "dead");
  const pausedCount = liveMembers.filter((member) => member.availability === "paused").length;
  const slotCount = status.chains.reduce((sum, chain) => sum + (chain.state === "serving" ? chain.slot_count : 0), 0);
  const facts = [
    ["Machines up", `${liveMembers.length} of ${members.length}`],
    ["Paused", pausedCount ? String(pausedCount) : null],
    ["Pooled memory", formatQuantity(status.pooled_bytes, "B")],
    ["Model", model && formatQuantity(model.weight_bytes, "B")],
    ["Draft model", status.draft && describeDraftModel(status.draft)],
    ["Drafts accepted", status.draft_acceptance === null ? null : `${Math.round(100 * status.draft_acceptance)}%`],
    ["Session slots", model && `${slotCount} of ${model.sessions}`],
    ["Context", model && formatCount(model.context_tokens)],
  ];
  const createFact = (/** @type {(?string)[]} */ [label, value]) =>
    value && createElement("div", "", createElement("dt", "", label), createElement("dd", "", value));
  updateChildren("facts", facts.map(createFact));
}

/**
 * @param {NonNullable<Status["draft"]>} draft
 * @returns {string}
 */
function describeDraftModel({ name, weight_bytes, problem, drafters }) {
  const state = drafters.some((drafter) => drafter.state === "serving") ? "serving" : problem ? "waiting" : "loading";
  const memoryBytes = drafters.reduce((sum, drafter) => sum + (["loading", "serving"].includes(drafter.state) ? drafter.memory_bytes : 0), 0);
  return `${name}, ${describeModelSize(weight_bytes, memoryBytes)}, ${state}`;
}

/**
 * @param {import("./status.js").Coverage} coverage
 * @returns {string}
 */
function describeWirelessLoss({ slot_count, missing_bytes }) {
  if (!slot_count) return "If all wireless machines leave, no standby chain can continue their answers.";
  const copies = missing_bytes ? ` It still has to copy ${formatQuantity(missing_bytes, "B")}.` : "";
  return `If all wireless machines leave, a standby chain continues the answers, with ${slot_count} of the slots.${copies}`;
}

/**
 * @param {Status} status
 * @returns {void}
 */
function showNotices(status) {
  const shortfall = `The pool is ${formatQuantity(status.shortfall_bytes, "B")} short. Resume or add a machine, or raise a memory limit.`;
  const createNotice = (/** @type {string} */ text, tone = "") => createElement("p", `notice ${tone}`, text);
  const progress = status.local.progress ?? status.model_preparation?.progress;
  updateChildren("notices", [
    status.shortfall_bytes > 0 && createNotice(shortfall),
    status.draft?.problem && createNotice(`The draft model is idle: ${status.draft.problem}.`),
    ...status.warnings.map((warning) => createNotice(warning)),
    status.wireless_coverage && createNotice(describeWirelessLoss(status.wireless_coverage), "info"),
    ...status.pairing_requests.map((name) =>
      createNotice(`${name} asks to join. Enter its code under “Admit a new machine”.`, "info"),
    ),
    status.foreign_clusters.length > 0 &&
      createNotice(`Other clusters on this network: ${status.foreign_clusters.join(", ")}`, "info"),
    progress && createProgress(progress),
  ]);
}

/**
 * @param {Plan[]} plans Each model's plans, oldest first.
 * @returns {void}
 */
function showPlans(plans) {
  const items = plans.toSorted((a, b) => a.unix_seconds - b.unix_seconds || a.epoch - b.epoch).slice(-MAX_PLAN_COUNT).map(({ epoch, unix_seconds, reason }) => {
    const title = [createElement("strong", "", `Epoch ${epoch}`), createElement("time", "", formatTime(unix_seconds))];
    return createElement("li", "", title, createElement("p", "muted", reason));
  });
  updateChildren("plans", items.length ? items.reverse() : [createElement("li", "muted", "No plan yet.")]);
}

setUpThemeButton();
setUpControls();
setUpPeople();
refreshPage();
