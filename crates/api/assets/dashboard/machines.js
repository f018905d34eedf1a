// The list of machines, filtered and in pages, so that its cost does not grow with the cluster.

import { createElement, getElement, getField, updateChildren } from "../dom.js";
import { formatQuantity } from "../format.js";
import { listHostedModels } from "./added_models.js";
import { createBadge, describeState } from "./status.js";

/** @import {Member, Stage, Status} from "./status.js" */

const PAGE_SIZE = 25;
const collator = new Intl.Collator(undefined, { numeric: true });

let pageIndex = 0;

/**
 * @param {Status} status
 * @returns {void}
 */
export function showMachines(status) {
  const query = getField("machine-filter").value.trim().toLowerCase();
  const members = status.members
    .filter((member) => [member.name, describeState(member), member.reason].join(" ").toLowerCase().includes(query))
    .sort((a, b) => b.assigned_bytes - a.assigned_bytes || collator.compare(a.name, b.name));
  const lastPageIndex = Math.max(0, Math.ceil(members.length / PAGE_SIZE) - 1);
  pageIndex = Math.max(0, Math.min(pageIndex, lastPageIndex));
  const firstIndex = pageIndex * PAGE_SIZE;
  const page = members.slice(firstIndex, firstIndex + PAGE_SIZE);
  const largestBudget = Math.max(1, ...page.map((member) => member.budget_bytes));
  updateChildren("machines", page.map((member) => createRow(member, status, largestBudget)));

  getElement("pager").hidden = lastPageIndex === 0;
  getElement("page-range").textContent = `${firstIndex + 1}–${firstIndex + page.length} of ${members.length}`;
  const showPage = (/** @type {number} */ index) => {
    pageIndex = index;
    showMachines(status);
  };
  getElement("previous-page").onclick = () => showPage(pageIndex - 1);
  getElement("next-page").onclick = () => showPage(pageIndex + 1);
  getElement("machine-filter").oninput = () => showPage(0);
}

/**
 * @param {Member} member
 * @param {Status} status
 * @returns {string | undefined} What would continue the running answers if `member` were lost.
 */
function describeCoverage(member, status) {
  const loss = status.coverage.find(({ node }) => node === member.name);
  if (!loss || status.indispensable_nodes.includes(member.name)) return undefined;
  if (!loss.slot_count) return "no standby";
  if (loss.missing_bytes) return `standby lacks ${formatQuantity(loss.missing_bytes, "B")}`;
  const slotCount = status.chains.find((chain) => chain.stages.some(({ node }) => node === member.name))?.slot_count ?? 0;
  const slots = loss.slot_count < slotCount ? ` (${loss.slot_count} of ${slotCount} slots)` : "";
  const paging = loss.on_disk_bytes ? ` with ${formatQuantity(loss.on_disk_bytes, "B")} on disk` : "";
  const uncoveredModels = status.added_models.filter(({ coverage }) => !coverage.some(({ node, slot_count }) => node === member.name && slot_count));
  const addedNames = listHostedModels(uncoveredModels, member.name);
  return `standby ready${slots}${paging}${addedNames.length ? `, but not for ${addedNames.join(", ")}` : ""}`;
}

/**
 * @param {Member} member
 * @param {Status} status
 * @param {number} largestBudget The budget whose bar has the full width.
 * @returns {HTMLElement}
 */
function createRow(member, status, largestBudget) {
  const state = describeState(member);
  const localVersion = status.members.find(({ name }) => name === status.local.name)?.version;
  const roles = [
    member.name === status.local.name && "this machine",
    member.name === status.leader ? "leader" : status.voters.includes(member.name) && "voter",
    status.indispensable_nodes.includes(member.name) && "indispensable",
    describeCoverage(member, status),
    status.draft?.drafters.some(({ node, state }) => node === member.name && state === "serving") && "drafter",
    member.version && member.version !== localVersion && `version ${member.version}`,
  ];
  const badges = roles.map((role) => role && createElement("span", "badge role", role));
  const name = createElement("strong", "", member.name);
  const isInPool = !["dead", "paused", "memory_pressure"].includes(state) && (state !== "draining" || member.assigned_bytes > 0);
  const size = `${formatQuantity(member.assigned_bytes, "B")} of ${formatQuantity(member.budget_bytes, "B")}`;
  return createElement(
    "li",
    "",
    createElement("div", "machine-name", name, state !== "available" && createBadge(state), badges),
    isInPool ? createMemoryBar(member, status, largestBudget) : createElement("span"),
    createElement("span", `machine-size${isInPool ? "" : " muted"}`, isInPool ? size : "not in the pool"),
    createElement("span", "machine-reason muted", member.reason),
    createElement("span", "machine-link muted", member.link && formatQuantity(member.link.bits_per_second, "bit/s")),
  );
}

/**
 * @param {Member} member
 * @param {Status} status
 * @param {number} largestBudget
 * @returns {HTMLElement}
 */
function createMemoryBar(member, status, largestBudget) {
  /** @type {(chains: Status["chains"]) => Stage[]} */
  const findStages = (chains) => chains.flatMap((chain) => chain.stages.filter((stage) => stage.node === member.name));
  const activeStages = findStages(status.chains);
  const stages = activeStages.length ? activeStages : findStages(status.pending_chains);
  const drafter = status.draft?.drafters.find(({ node, state }) => node === member.name && state !== "backup");
  /** @type {[string, "weight_bytes" | "cache_bytes" | "scratch_bytes"][]} */
  const parts = [["weights", "weight_bytes"], ["cache", "cache_bytes"], ["scratch", "scratch_bytes"]];
  const bar = createElement("div", "memory");
  /** @type {(className: string, label: string, byteCount: number) => string} */
  const addSegment = (className, label, byteCount) => {
    bar.appendChild(createElement("i", className)).style.width = `${(100 * byteCount) / Math.max(1, member.budget_bytes)}%`;
    return `${formatQuantity(byteCount, "B")} of ${label}`;
  };
  const descriptions = parts.map(([label, field]) =>
    addSegment(label, label, stages.reduce((sum, stage) => sum + stage[field], drafter?.memory[field] ?? 0)),
  );
  if (member.added_model_bytes) descriptions.push(addSegment("added", "added models", member.added_model_bytes));
  bar.style.width = `${(100 * member.budget_bytes) / largestBudget}%`;
  return Object.assign(bar, { role: "img", title: descriptions.join(", ") });
}
