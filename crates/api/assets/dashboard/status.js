// The types of /cluster/status, /cluster/plans and /cluster/requests, and the elements that several sections use.

import { createElement } from "../dom.js";
import { formatQuantity } from "../format.js";

/**
 * @typedef {{bits_per_second: number, round_trip_microseconds: number}} Link
 * @typedef {{activity: string, done_bytes: number, total_bytes: number}} Progress
 * @typedef {{weight_bytes: number, cache_bytes: number, scratch_bytes: number}} Memory
 * @typedef {Memory & {node: string, state: string, first_layer: number, layer_count: number, share: {start: number, end: number}, has_prediction_layer: boolean, link: ?Link, progress: ?Progress}} Stage
 * @typedef {{epoch: number, state: string, slot_count: number, stages: Stage[]}} Chain
 * @typedef {{epoch: number, unix_seconds: number, reason: string}} Plan
 *
 * @typedef {object} Member
 * @property {string} name
 * @property {string} state
 * @property {string} availability
 * @property {string} reason
 * @property {string} version
 * @property {number} budget_bytes
 * @property {number} assigned_bytes
 * @property {number} added_model_bytes
 * @property {?Link} link
 *
 * @typedef {object} Status
 * @property {string} state
 * @property {string} explanation
 * @property {number} epoch
 * @property {number} shortfall_bytes
 * @property {number} pooled_bytes
 * @property {?{node: string, progress: ?Progress}} model_preparation
 * @property {?string} leader
 * @property {string[]} voters
 * @property {?{name: string, weight_bytes: number, sessions: number, context_tokens: number}} model
 * @property {?{name: string, weight_bytes: number, problem: ?string, drafters: {node: string, state: string, memory: Memory, memory_bytes: number}[]}} draft
 * @property {?number} draft_acceptance
 * @property {import("./added_models.js").AddedModel[]} added_models
 * @property {Member[]} members
 * @property {Chain[]} chains
 * @property {Chain[]} pending_chains
 * @property {string[]} indispensable_nodes
 * @property {Coverage[]} coverage
 * @property {?Coverage} wireless_coverage
 * @property {string[]} foreign_clusters
 * @property {string[]} pairing_requests
 * @property {string[]} warnings
 * @property {{name: string, progress: ?Progress, pause_end_unix_seconds: ?number, handover_error: ?string}} local
 *
 * @typedef {{node: string, slot_count: number, missing_bytes: number, on_disk_bytes: number}} Coverage
 *
 * @typedef {object} Request
 * @property {string} id
 * @property {string} model
 * @property {"waiting" | "prefilling" | "generating"} state
 * @property {?string} user
 * @property {?string} node
 * @property {boolean} is_own
 * @property {number} elapsed_seconds
 * @property {number} output_tokens
 * @property {?number} tokens_per_second
 * @property {?{done_percent: number, remaining_seconds: ?number}} prompt_progress
 *
 * @typedef {object} RequestList
 * @property {number} running_count
 * @property {number} waiting_count
 * @property {number} tokens_per_second
 * @property {boolean} is_complete
 * @property {Request[]} requests
 */

/**
 * @param {Member} member
 * @returns {string}
 */
export function describeState(member) {
  return member.state === "alive" ? member.availability : member.state;
}

/**
 * @param {number} weightBytes
 * @param {number} memoryBytes Weights, cache and scratch; zero while no machine runs the model.
 * @returns {string}
 */
export function describeModelSize(weightBytes, memoryBytes) {
  const weights = `${formatQuantity(weightBytes, "B")} of weights`;
  return memoryBytes ? `${weights} in ${formatQuantity(memoryBytes, "B")} of memory` : weights;
}

/**
 * @param {string} state A state of the cluster, a chain, a stage, a member or a request.
 * @returns {HTMLElement}
 */
export function createBadge(state) {
  return createElement("span", `badge ${state}`, state.replaceAll("_", " "));
}

/**
 * @param {Progress} progress
 * @returns {HTMLElement}
 */
export function createProgress({ activity, done_bytes, total_bytes }) {
  const bar = Object.assign(createElement("progress"), { max: Math.max(1, total_bytes), value: done_bytes });
  const text = `${activity} ${formatQuantity(done_bytes, "B")} of ${formatQuantity(total_bytes, "B")}`;
  return createElement("label", "muted", text, bar);
}
