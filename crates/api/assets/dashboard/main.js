// The dashboard's refresh loop, its overview and the plan history.

import { describeError, fetchJson } from "../api.js";
import { showChains } from "./chains.js";
import { setUpControls, showLocalState } from "./controls.js";
import { createElement, getElement, setUpThemeButton, updateChildren } from "../dom.js";
import { showMachines } from "./machines.js";
import { showPlots } from "./plots.js";
import { formatQuantity } from "../format.js";
import { createBadge, createProgress } from "./status.js";

/** @import {Plan, Status} from "./status.js" */

const BASE_INTERVAL_MILLISECONDS = 1000;
/** A status grows with the cluster, so a large one is fetched less often. */
const INTERVAL_MILLISECONDS_PER_MEMBER = 3;
const MAX_PLAN_COUNT = 50;

let memberCount = 0;

/** @returns {Promise<void>} */
async function refreshPage() {
  const connection = getElement("connection");
  try {
    const [status, plans, samples] = await Promise.all(
      ["status", "plans", "activity"].map((name) => fetchJson(`/cluster/${name}`)),
    );
    memberCount = status.members.length;
    showOverview(status);
    showNotices(status);
    showChains(status);
    showMachines(status);
    showLocalState(status);
    showPlans(plans);
    showPlots(samples);
    connection.hidden = true;
  } catch (error) {
    Object.assign(connection, { hidden: false, textContent: `${describeError(error)} Retrying.` });
  }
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
    createElement("h1", "", model?.name ?? "No model yet", createBadge(status.state)),
    createElement("p", "muted", status.explanation),
  ]);
  const liveMembers = members.filter((member) => member.state !== "dead");
  const slotCount = status.chains.reduce((sum, chain) => sum + (chain.state === "serving" ? chain.slot_count : 0), 0);
  const facts = [
    ["Machines up", `${liveMembers.length} of ${members.length}`],
    ["Pooled memory", formatQuantity(liveMembers.reduce((sum, member) => sum + member.budget_bytes, 0), "B")],
    ["Model", model && formatQuantity(model.weight_bytes, "B")],
    ["Session slots", model && `${slotCount} of ${model.sessions}`],
    ["Context", model && model.context_tokens.toLocaleString("en")],
  ];
  const createFact = (/** @type {(?string)[]} */ [label, value]) =>
    value && createElement("div", "", createElement("dt", "", label), createElement("dd", "", value));
  updateChildren("facts", facts.map(createFact));
}

/**
 * @param {Status} status
 * @returns {void}
 */
function showNotices(status) {
  const shortfall = `The pool is ${formatQuantity(status.shortfall_bytes, "B")} short. Add a machine or raise a memory limit.`;
  const createNotice = (/** @type {string} */ text, tone = "") => createElement("p", `notice ${tone}`, text);
  updateChildren("notices", [
    status.shortfall_bytes > 0 && createNotice(shortfall),
    ...status.warnings.map((warning) => createNotice(warning)),
    ...status.pairing_requests.map((name) =>
      createNotice(`${name} asks to join. Enter its code under “Admit a new machine”.`, "info"),
    ),
    status.foreign_clusters.length > 0 &&
      createNotice(`Other clusters on this network: ${status.foreign_clusters.join(", ")}`, "info"),
    status.local.progress && createProgress(status.local.progress),
  ]);
}

/**
 * @param {Plan[]} plans Oldest first.
 * @returns {void}
 */
function showPlans(plans) {
  const items = plans.slice(-MAX_PLAN_COUNT).map(({ epoch, unix_seconds, reason }) => {
    const time = new Date(unix_seconds * 1000).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
    const title = [createElement("strong", "", `Epoch ${epoch}`), createElement("time", "", time)];
    return createElement("li", "", title, createElement("p", "muted", reason));
  });
  updateChildren("plans", items.length ? items.reverse() : [createElement("li", "muted", "No plan yet.")]);
}

setUpThemeButton();
setUpControls();
refreshPage();
