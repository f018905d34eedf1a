// The types of /cluster/status and /cluster/plans, and how their quantities are written.

import { createElement } from "./dom.js";

/**
 * @typedef {{bits_per_second: number, round_trip_microseconds: number}} Link
 * @typedef {{activity: string, done_bytes: number, total_bytes: number}} Progress
 * @typedef {{weight_bytes: number, cache_bytes: number, scratch_bytes: number}} Memory
 * @typedef {Memory & {node: string, first_layer: number, layer_count: number, link: ?Link, progress: ?Progress}} Stage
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
 * @property {?Link} link
 *
 * @typedef {object} Status
 * @property {string} state
 * @property {string} explanation
 * @property {number} epoch
 * @property {number} shortfall_bytes
 * @property {?string} leader
 * @property {string[]} voters
 * @property {?{name: string, weight_bytes: number, sessions: number, context_tokens: number}} model
 * @property {Member[]} members
 * @property {Chain[]} chains
 * @property {Chain[]} pending_chains
 * @property {string[]} indispensable_nodes
 * @property {string[]} foreign_clusters
 * @property {string[]} pairing_requests
 * @property {string[]} warnings
 * @property {{name: string, progress: ?Progress}} local
 */

/**
 * @param {number} value
 * @returns {string} At most three significant digits.
 */
export function formatNumber(value) {
  return String(Number(value.toPrecision(3)));
}

/**
 * @param {number} seconds
 * @returns {string}
 */
export function formatDuration(seconds) {
  return seconds < 1 ? `${formatNumber(seconds * 1000)} ms` : `${formatNumber(seconds)} s`;
}

/**
 * @param {number} value
 * @param {string} unit Takes a decimal prefix.
 * @returns {string}
 */
export function formatQuantity(value, unit) {
  const rounded = Number(value.toPrecision(3));
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(1, rounded)) / 3));
  return `${formatNumber(rounded / 1000 ** exponent)} ${["", "k", "M", "G", "T", "P"][exponent]}${unit}`;
}

/**
 * @param {string} state A state of the cluster, a chain or a member.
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
