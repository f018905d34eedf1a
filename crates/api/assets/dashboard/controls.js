// The owner's controls: pause, resume, the memory limit and pairing approval.

import { describeError, fetchJson, sendRequest } from "../api.js";
import { getElement, getField } from "../dom.js";
import { describeState } from "./machines.js";
import { formatQuantity } from "../format.js";

/** @import {Status} from "./status.js" */

/** @returns {Promise<void>} */
export async function setUpControls() {
  bindForm("pause-form", () => ({ command: "pause", duration_seconds: Number(getField("pause-duration").value) || null }));
  bindForm("memory-form", () => ({ command: "set_memory", budget_bytes: getField("memory-limit").value }));
  bindForm("approve-form", () => ({ command: "approve", code: getField("pairing-code").value }));
  getElement("resume").onclick = () => runCommand({ command: "resume" });

  const hasKey = localStorage.getItem("key") !== null;
  const isAdministrator = hasKey && (await sendRequest("/admin/access", undefined).then(Boolean, () => false));
  getField("controls").disabled = !isAdministrator;
  getElement("admin-hint").hidden = isAdministrator;
}

/**
 * @param {Status} status
 * @returns {void}
 */
export function showLocalState(status) {
  const member = status.members.find(({ name }) => name === status.local.name);
  if (!member) return;
  const state = describeState(member).replaceAll("_", " ");
  getElement("local-state").textContent = `${member.name} · ${state} · gives up to ${formatQuantity(member.budget_bytes, "B")}`;
  getField("memory-limit").placeholder = formatQuantity(member.budget_bytes, "B");
}

/**
 * @param {string} id
 * @param {() => object} buildCommand
 * @returns {void}
 */
function bindForm(id, buildCommand) {
  getElement(id).onsubmit = (event) => {
    event.preventDefault();
    runCommand(buildCommand());
  };
}

/**
 * @param {object} command
 * @returns {Promise<void>}
 */
async function runCommand(command) {
  const result = Object.assign(getElement("command-result"), { className: "", textContent: "Working…" });
  try {
    result.textContent = (await fetchJson("/admin/command", command)).message;
  } catch (error) {
    Object.assign(result, { className: "failed", textContent: describeError(error) });
  }
}
