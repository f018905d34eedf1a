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
  const isUsed = stages.some((stage) => stage.node === name) || listHostedModels(status.added_models, name).length > 0 || isDrafter(name, status);
  if (!isUsed) return { handover: false };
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
  const hasDefaultStage = [...status.chains, ...status.pending_chains].some((chain) => chain.stages.some((stage) => stage.node === name));
  const hasStage = hasDefaultStage || hostedNames.length > 0;
  const isIndispensable = status.indispensable_nodes.includes(name);
  const unmovableNames = status.added_models.filter((model) => model.needs_local_node).map((model) => model.name);
  const canHandOver = hasStage && !isIndispensable && !unmovableNames.length && Boolean(status.leader);
  let advice = "A handover moves its part of the model to other machines first, which can take minutes. Then it pauses.";
  if (unmovableNames.length) advice = `The other machines lack room for ${listFormat.format(unmovableNames)}, which will not answer until this one resumes.`;
  if (!status.leader) advice = "Too many machines are off to move its part of the model. For that part, nobody gets an answer until it resumes.";
  if (isIndispensable) advice = "The other machines cannot hold the model without this one, so nobody gets an answer until it resumes.";
  const hosting = `This machine runs ${listFormat.format(hostedNames)}.`;
  const displacement = "Where memory is short, the default model's layers take that of other machines' added models.";
  const drafting = `This machine runs the draft model ${status.draft?.name}. Answers are slower until another machine has loaded it.`;
  const uncertainty = "Whether the other machines can hold the model is not known right now. If not, nobody gets an answer until this one resumes.";
  const isCovered = isPlanStable(status) && isReplaceable(name, status);

  /** @type {(className: string, text: string, isShown: boolean) => HTMLElement} */
  const createParagraph = (className, text, isShown) => Object.assign(createElement("p", className, text), { hidden: !isShown });
  /** @type {(className: string, label: string, choice: Choice) => HTMLElement} */
  const createChoice = (className, label, choice) =>
    createButton(className, label, () => {
      openPrompt?.resolve(choice);
      openPrompt?.dialog.close();
    });
  return [
    createElement("h2", "", `Pause ${name}?`),
    createParagraph(requests.length ? "notice" : "", interruption, hasStage),
    createParagraph("notice", uncertainty, hasDefaultStage && !isIndispensable && Boolean(status.leader) && !isCovered),
    createParagraph("", hosting, hostedNames.length > 0),
    createParagraph("", advice, hasStage),
    createParagraph("", displacement, hasDefaultStage && !isIndispensable && status.added_models.length > hostedNames.length),
    createParagraph("", drafting, isDrafter(name, status)),
    createElement("footer", "", [
      createChoice("quiet", "Cancel", null),
      createChoice("", "Pause now", { handover: false }),
      canHandOver && createChoice("primary", "Hand over first", { handover: true }),
    ]),
  ];
}

/**
 * @param {string} name
 * @param {Status} status
 * @returns {boolean}
 */
function isDrafter(name, { draft }) {
  return draft?.drafters.some(({ node, state }) => node === name && state !== "backup") ?? false;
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
