// The models beside the default one.

import { createElement, getElement, updateChildren } from "../dom.js";
import { describeModelSize } from "./status.js";

/**
 * @typedef {{name: string, is_embedding_model: boolean, is_reranker: boolean, state: string, weight_bytes: number, memory_bytes: number, needs_local_node: boolean, nodes: string[], coverage: import("./status.js").Coverage[], problem: ?string}} AddedModel
 */

/**
 * @param {AddedModel[]} models
 * @param {string} nodeName
 * @returns {string[]} The names of those that have a stage on that node.
 */
export function listHostedModels(models, nodeName) {
  return models.filter(({ nodes }) => nodes.includes(nodeName)).map(({ name }) => name);
}

/**
 * @param {AddedModel[]} models
 * @returns {void}
 */
export function showAddedModels(models) {
  getElement("added-models-card").hidden = models.length === 0;
  const items = models.map(({ name, is_embedding_model, is_reranker, state, weight_bytes, memory_bytes, nodes, problem }) => {
    const condition = problem ? `${state}, because ${problem}` : `${state} on ${nodes.join(", ")}`;
    const facts = [is_reranker ? "reranking" : is_embedding_model ? "embeddings" : "chat", describeModelSize(weight_bytes, memory_bytes), condition];
    return createElement("li", "", createElement("strong", "", name), ` · ${facts.join(" · ")}`);
  });
  updateChildren(getElement("added-models"), items);
}
