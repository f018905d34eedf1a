// Shows an answer, which the server parses. Text that is not parsed yet, or cannot be, is shown as it stands.

import { ApiError, fetchJson, waitMilliseconds } from "../api.js";
import { createCopyButton, createElement, updateChildren } from "../dom.js";

/** @typedef {string | {tag: keyof HTMLElementTagNameMap, attribute?: string, delimiter?: string, children: MarkdownNode[]}} MarkdownNode */

/** The time between two requests for a growing text. It grows with the text, which bounds the traffic to 50 kB/s. */
const MIN_INTERVAL_MILLISECONDS = 100;
const INTERVAL_MILLISECONDS_PER_CHARACTER = 0.02;
const RETRY_DELAY_MILLISECONDS = 3000;
/** Text that is not parsed yet is appended to the last of these elements, where it most likely belongs. */
const BLOCK_TAGS = /^(p|pre|blockquote|[ou]l|li|table|t[rhd]|h\d)$/;

export class MarkdownView {
  element = createElement("div", "markdown");
  #text = "";
  /** @type {{text: string, nodes: MarkdownNode[]}} */
  #parsed = { text: "", nodes: [] };
  /** @type {?string} Exceeds the server's limits, as does every text that starts with it. */
  #refusedText = null;
  #retryTimer = 0;

  /**
   * @param {string} text
   * @returns {void}
   */
  showText(text) {
    this.#text = text;
    this.#renderText();
    const isRefused = this.#refusedText !== null && text.startsWith(this.#refusedText);
    if (this.element.ariaBusy !== "true" && !isRefused) this.#parseText();
  }

  /** @returns {Promise<void>} */
  async #parseText() {
    this.element.ariaBusy = "true";
    clearTimeout(this.#retryTimer);
    let text = this.#text;
    try {
      for (; text !== this.#parsed.text; text = this.#text) {
        this.#parsed = { text, nodes: await fetchJson("/chat/markdown", { text }) };
        this.#renderText();
        await waitMilliseconds(MIN_INTERVAL_MILLISECONDS + INTERVAL_MILLISECONDS_PER_CHARACTER * text.length);
      }
    } catch (error) {
      // The tree of a prefix would keep all later text in its last block, so the whole text becomes plain.
      this.#parsed = { text: "", nodes: [] };
      this.#renderText();
      if (error instanceof ApiError && error.body.code === "body_too_large") this.#refusedText = text;
      this.#retryTimer = setTimeout(() => this.element.isConnected && this.showText(this.#text), RETRY_DELAY_MILLISECONDS);
    }
    this.element.ariaBusy = "false";
  }

  /** @returns {void} */
  #renderText() {
    const { text, nodes } = this.#text.startsWith(this.#parsed.text) ? this.#parsed : { text: "", nodes: [] };
    // The parser drops trailing white space.
    const remainder = this.#text.slice(text.trimEnd().length);
    updateChildren(this.element, (remainder.trim() ? appendText(nodes, remainder) : nodes).flatMap(createDelimitedNode));
  }
}

/**
 * @param {MarkdownNode[]} nodes
 * @param {string} text
 * @returns {MarkdownNode[]}
 */
function appendText(nodes, text) {
  const lastNode = nodes.at(-1);
  if (typeof lastNode === "string") return nodes.with(-1, lastNode.trimEnd() + text);
  if (!lastNode || !BLOCK_TAGS.test(lastNode.tag)) return [...nodes, text];
  return nodes.with(-1, { ...lastNode, children: appendText(lastNode.children, text) });
}

/**
 * @param {MarkdownNode} node
 * @returns {(HTMLElement | string)[]}
 */
function createDelimitedNode(node) {
  if (typeof node === "string" || !node.delimiter) return [createNode(node)];
  const createDelimiter = (suffix = "") => createElement("span", "delimiter", node.delimiter + suffix);
  if (node.tag === "em") return [createDelimiter(), createNode(node), createDelimiter()];
  return [createElement("div", "title", createDelimiter(" "), createNode(node))];
}

/**
 * @param {MarkdownNode} node
 * @returns {HTMLElement | string}
 */
function createNode(node) {
  if (typeof node === "string") return node;
  const { tag, attribute, children } = node;
  const element = createElement(tag, "", children.flatMap(createDelimitedNode));
  if (tag === "a") {
    if (!children.length) element.append(attribute ?? "");
    return Object.assign(element, { href: attribute, title: attribute, target: "_blank", rel: "noopener noreferrer" });
  }
  if (tag === "li" && attribute) element.style.listStyleType = JSON.stringify(`${attribute} `);
  if (tag === "ol") {
    // A marker lies in the padding, and is clipped where that is too narrow.
    const markerLength = children.reduce((length, item) => Math.max(length, (typeof item !== "string" && item.attribute?.length) || 0), 0);
    element.style.paddingInlineStart = `max(40px, ${markerLength + 1}ch)`;
  }
  if (tag !== "pre") return element;
  const copyButton = createCopyButton("quiet", "Copy code", (button) => button.closest("figure")?.lastChild?.textContent ?? "");
  const caption = createElement("figcaption", "", createElement("span", "", attribute), copyButton);
  return createElement("figure", "", caption, Object.assign(element, { tabIndex: 0 }));
}
