// The owner's controls: pause, resume, the memory limit and pairing approval.

import { getElement, getField } from "../dom.js";
import { formatQuantity, formatSentence, formatTime } from "../format.js";
import { bindForm, sendCommand, showResult } from "./commands.js";
import { confirmPause } from "./pause.js";
import { describeState } from "./status.js";

/** @import {Status} from "./status.js" */

const RESULT_ID = "command-result";

/** @returns {void} */
export function setUpControls() {
  /** @type {(fieldId: string, buildCommand: (text: string) => object) => Promise<string>} */
  const submitField = async (fieldId, buildCommand) => {
    const message = await sendCommand(buildCommand(getField(fieldId).value));
    getField(fieldId).value = "";
    return message;
  };
  bindForm("pause-form", () => showResult(RESULT_ID, pauseMachine(), ""));
  bindForm("memory-form", () => showResult(RESULT_ID, submitField("memory-limit", (text) => ({ command: "set_memory", budget_bytes: text }))));
  bindForm("approve-form", () => showResult(RESULT_ID, submitField("pairing-code", (code) => ({ command: "approve", code }))));
  getElement("resume").onclick = () => showResult(RESULT_ID, sendCommand({ command: "resume" }).then(() => ""));
}

/**
 * @param {Status} status
 * @returns {void}
 */
export function showLocalState(status) {
  const member = status.members.find(({ name }) => name === status.local.name);
  if (!member) return;
  const [state, limit] = [describeState(member), formatQuantity(member.budget_bytes, "B")];
  const { pause_end_unix_seconds: pauseEnd, handover_error: handoverError } = status.local;
  const details = {
    paused: `its memory is free until ${pauseEnd ? formatTime(pauseEnd) : "it is resumed"}`,
    memory_pressure: "its memory is free",
    draining: member.assigned_bytes ? "serves until others have its layers" : "its memory is free",
  };
  getElement("local-state").textContent = `${member.name} · ${state.replaceAll("_", " ")} · ${Reflect.get(details, state) ?? `gives up to ${limit}`}`;
  const textContent = handoverError && formatSentence(`the handover failed, so this machine was not paused: ${handoverError}`);
  Object.assign(getElement("handover-error"), { hidden: !handoverError, textContent });
  getElement("resume").hidden = !["paused", "draining"].includes(state);
  getField("memory-limit").placeholder = limit;
}

/** @returns {Promise<string>} No text: the machine's state shows the result, and stays true when the pause ends. */
async function pauseMachine() {
  const choice = await confirmPause();
  if (choice) await sendCommand({ command: "pause", duration_seconds: Number(getField("pause-duration").value) || null, ...choice });
  return "";
}
