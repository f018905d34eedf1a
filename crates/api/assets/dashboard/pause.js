// Tells an owner what a pause would do to others, and offers a handover instead.

import { fetchJson } from "../api.js";
import { createButton, createElement, openDialog } from "../dom.js";
import { formatCount } from "../format.js";
import { describeState } from "./status.js";

/** @import {RequestList, Status} from "./status.js" */

/** @returns {Promise<?{handover: boolean}>} Null if the owner cancels. */
export async function confirmPause() {
  /** @type {[Status, RequestList]} */
  const [status, requestList] = await Promise.all([fetchJson("/cluster/status"), fetchJson("/cluster/requests")]);
  const { name } = status.local;
  if (!status.members.some((member) => member.name === name && member.assigned_bytes)) return { handover: false };

  const { requests } = requestList;
  const isInEveryChain = status.chains.every((chain) => chain.stages.some((stage) => stage.node === name));
  const verb = isInEveryChain ? "interrupts" : "may interrupt";
  const users = new Intl.ListFormat("en").format(new Set(requests.map(({ user }) => user ?? "someone")));
  let interruption = requestList.is_complete ? "Nobody is using this machine right now." : "Others may be using this machine.";
  if (requests.length) interruption = `Pausing now ${verb} ${formatCount(requests.length, "answer")}, for ${users}.`;
  const canHandOver = !status.indispensable_nodes.includes(name);
  const advice = canHandOver
    ? "A handover moves its part of the model to other machines first, which can take minutes. Then it pauses."
    : "The other machines cannot hold the model without this one, so nobody gets an answer until it resumes.";
  const uncertainty = "Whether the other machines can hold the model is not known right now. If not, nobody gets an answer until this one resumes.";

  return new Promise((resolve) => {
    /** @type {(className: string, label: string, choice: ?{handover: boolean}) => HTMLElement} */
    const createChoice = (className, label, choice) =>
      createButton(className, label, () => {
        resolve(choice);
        dialog.close();
      });
    const dialog = openDialog(
      createElement("h2", "", `Pause ${name}?`),
      createElement("p", requests.length ? "notice" : "", interruption),
      canHandOver && !isPlanStable(status) && createElement("p", "notice", uncertainty),
      createElement("p", "", advice),
      createElement("footer", "", [
        createChoice("quiet", "Cancel", null),
        createChoice("", "Pause now", { handover: false }),
        canHandOver && createChoice("primary", "Hand over first", { handover: true }),
      ]),
    );
    dialog.addEventListener("close", () => resolve(null));
  });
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
