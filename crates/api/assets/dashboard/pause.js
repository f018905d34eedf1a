// Tells an owner what a pause would do to others, and offers a handover instead.

import { fetchJson } from "../api.js";
import { createButton, createElement, openDialog, updateChildren } from "../dom.js";
import { formatCount } from "../format.js";
import { listHostedModels } from "./added_models.js";
import { describeState } from "./status.js";

/** @import {RequestList, Status} from "./status.js" */

/** @typedef {?{handover: boolean}} Choice Null if the owner cancels. */

/** @type {?{dialog: HTMLDialogElement, resolve: (choice: Choice) => void}} */
let openPrompt = null;

/** @returns {Promise<Choice>} */
export async function confirmPause() {
  /** @type {[Status, RequestList]} */
  const [status, requestList] = await Promise.all([fetchJson("/cluster/status"), fetchJson("/cluster/requests")]);
  const stages = [...status.chains, ...status.pending_chains].flatMap((chain) => chain.stages);
  const { name } = status.local;
  if (!stages.some((stage) => stage.node === name) && listHostedModels(status.added_models, name).length === 0) return { handover: false };
  return new Promise((resolve) => {
    openPrompt = { dialog: openDialog(...createContent(status, requestList)), resolve };
    openPrompt.dialog.addEventListener("close", () => resolve(null));
  });
}

/**
 * @param {Status} status
 * @param {RequestList} requestList
 * @returns {void}
 */
export function refreshPauseDialog(status, requestList) {
  if (openPrompt?.dialog.open) updateChildren(openPrompt.dialog, createContent(status, requestList));
}

/**
 * @param {Status} status
 * @param {RequestList} requestList
 * @returns {HTMLElement[]}
 */
function createContent(status, requestList) {
  const { name } = status.local;
  const { requests } = requestList;
  const hostedNames = listHostedModels(status.added_models, name);
  const isInEveryChain =
    status.chains.every((chain) => chain.stages.some((stage) => stage.node === name)) && hostedNames.length === status.added_models.length;
  const verb = isInEveryChain ? "interrupts" : "may interrupt";
  const listFormat = new Intl.ListFormat("en");
  const users = listFormat.format(new Set(requests.map(({ user }) => user ?? "someone")));
  let interruption = requestList.is_complete ? "Nobody is using this machine right now." : "Others may be using this machine.";
  if (requests.length) interruption = `Pausing now ${verb} ${formatCount(requests.length, "answer")}, for ${users}.`;
  const isIndispensable = status.indispensable_nodes.includes(name);
  const canHandOver = !isIndispensable && Boolean(status.leader);
  let advice = "A handover moves its part of the model to other machines first, which can take minutes. Then it pauses.";
  if (!status.leader) advice = "Too many machines are off to move its part of the model. For that part, nobody gets an answer until it resumes.";
  if (isIndispensable) advice = "The other machines cannot hold the model without this one, so nobody gets an answer until it resumes.";
  // The default model's layers displace an added model also from another machine.
  const addedNames = listFormat.format(status.added_models.map((model) => model.name));
  const displacement = `If the other machines lack room, ${addedNames} will not answer until this one resumes.`;
  const uncertainty = "Whether the other machines can hold the model is not known right now. If not, nobody gets an answer until this one resumes.";

  /** @type {(className: string, label: string, choice: Choice) => HTMLElement} */
  const createChoice = (className, label, choice) =>
    createButton(className, label, () => {
      openPrompt?.resolve(choice);
      openPrompt?.dialog.close();
    });
  return [
    createElement("h2", "", `Pause ${name}?`),
    createElement("p", requests.length ? "notice" : "", interruption),
    Object.assign(createElement("p", "notice", uncertainty), { hidden: !canHandOver || (isPlanStable(status) && isReplaceable(name, status)) }),
    createElement("p", "", advice),
    Object.assign(createElement("p", "", displacement), { hidden: !addedNames }),
    createElement("footer", "", [
      createChoice("quiet", "Cancel", null),
      createChoice("", "Pause now", { handover: false }),
      canHandOver && createChoice("primary", "Hand over first", { handover: true }),
    ]),
  ];
}

/**
 * @param {Status} status
 * @returns {boolean} Otherwise `indispensable_nodes` is empty because the leader has not assessed them.
 */
function isPlanStable({ state, chains, pending_chains, members }) {
  const hasDepartingStage = members.some(
    (member) => member.assigned_bytes && (member.assigned_bytes > member.budget_bytes || describeState(member) !== "available"),
  );
  return state === "serving" && !pending_chains.length && chains.every((chain) => chain.state === "serving") && !hasDepartingStage;
}

/**
 * The leader assesses `indispensable_nodes` only now and then, so that list alone proves nothing.
 * @param {string} name
 * @param {Status} status
 * @returns {boolean} Whether the plan has a chain or a standby without the machine `name`.
 */
function isReplaceable(name, { chains, coverage }) {
  const hasOtherChain = chains.some((chain) => chain.stages.every((stage) => stage.node !== name));
  return hasOtherChain || coverage.some((loss) => loss.node === name && loss.slot_count > 0);
}
