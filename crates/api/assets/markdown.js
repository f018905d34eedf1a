// The Markdown that chat models write, as DOM nodes. HTML stays text, and an image becomes a link, so that model
// output can neither run a script nor make the browser fetch anything. Unfinished syntax is shown as it stands.

import { createElement } from "./dom.js";

/** @typedef {{element: HTMLElement, endIndex: number}} Block A block, and the index of the first line after it. */

/** Deeper nesting is shown as text. */
const MAX_DEPTH = 12;
const FENCE = /^\s*(`{3,}|~{3,})[^`]*$/;
const HEADING = /^(#{1,6})\s(.*)/;
const RULE = /^ {0,3}([-*_])(?: *\1){2,} *$/;
const QUOTE = /^ {0,3}> ?/;
const LIST_ITEM = /^( *)(?:[-*+]|(\d{1,9})[.)]) +/;
const TABLE_DIVIDER = /^(?=.*\|)(?=.*-)[\s|:-]+$/;
// Spans have a maximum length, so that unmatched delimiters cannot take quadratic time.
const INLINE = new RegExp(
  [
    /\\(?<escaped>[!-/:-@[-`{-~])/,
    /(?<ticks>`{1,3})(?<code>[^`].{0,999}?)\k<ticks>/,
    /!?\[(?<label>[^[\]]{1,300})\]\((?<url>(?:https?:\/\/|mailto:)[^\s()]{1,2000})\)/,
    /\*\*(?<strong>\S.{0,999}?)\*\*(?!\*)/,
    /~~(?<del>\S.{0,999}?)~~/,
    /\*(?<em>[^\s*][^*]{0,999})(?<!\s)\*/,
    /\b_(?<underscored>[^\s_][^_]{0,999})_\b/,
  ]
    .map((pattern) => pattern.source)
    .join("|"),
  "gs",
);

/**
 * @param {string} text
 * @returns {HTMLElement[]}
 */
export function renderMarkdown(text) {
  return renderBlocks(text.split(/\r\n?|[\n\u2028\u2029]/), 0);
}

/**
 * @param {string[]} lines
 * @param {number} depth
 * @returns {HTMLElement[]}
 */
function renderBlocks(lines, depth) {
  if (depth > MAX_DEPTH) return [createElement("p", "", lines.join("\n"))];
  const elements = [];
  for (let index = 0; index < lines.length; ) {
    const block = lines[index].trim() ? readBlock(lines, index, depth) : null;
    if (block) elements.push(block.element);
    index = block?.endIndex ?? index + 1;
  }
  return elements;
}

/**
 * @param {string[]} lines
 * @param {number} startIndex
 * @param {(line: string, index: number) => boolean} isEnd
 * @returns {number} The index of the first line from `startIndex` on that is an end, or the line count.
 */
function findEnd(lines, startIndex, isEnd) {
  let index = startIndex;
  while (index < lines.length && !isEnd(lines[index], index)) index += 1;
  return index;
}

/**
 * @param {string[]} lines
 * @param {number} index
 * @returns {boolean}
 */
function isTableStart(lines, index) {
  return lines[index].includes("|") && TABLE_DIVIDER.test(lines[index + 1] ?? "");
}

/**
 * @param {string[]} lines
 * @param {number} index Of a line that is not blank.
 * @param {number} depth
 * @returns {Block}
 */
function readBlock(lines, index, depth) {
  const line = lines[index];
  const fence = line.match(FENCE);
  if (fence) {
    const endIndex = findEnd(lines, index + 1, (next) => next.trim().startsWith(fence[1]));
    const code = createElement("code", "", lines.slice(index + 1, endIndex).join("\n"));
    return { element: Object.assign(createElement("pre", "", code), { tabIndex: 0 }), endIndex: endIndex + 1 };
  }
  const heading = line.match(HEADING);
  if (heading) {
    const tag = /** @type {"h2"} */ (`h${Math.min(6, heading[1].length + 1)}`);
    return { element: createElement(tag, "", renderInline(heading[2], depth)), endIndex: index + 1 };
  }
  if (RULE.test(line)) return { element: createElement("hr"), endIndex: index + 1 };
  if (QUOTE.test(line)) {
    const endIndex = findEnd(lines, index, (next) => !QUOTE.test(next));
    const quotedLines = lines.slice(index, endIndex).map((next) => next.replace(QUOTE, ""));
    return { element: createElement("blockquote", "", renderBlocks(quotedLines, depth + 1)), endIndex };
  }
  if (LIST_ITEM.test(line)) return readList(lines, index, depth);
  if (isTableStart(lines, index)) return readTable(lines, index, depth);
  const endIndex = findEnd(lines, index + 1, (next, nextIndex) => {
    const startsBlock = [FENCE, HEADING, RULE, QUOTE, LIST_ITEM].some((pattern) => pattern.test(next));
    return !next.trim() || startsBlock || isTableStart(lines, nextIndex);
  });
  return { element: createElement("p", "", renderInline(lines.slice(index, endIndex).join("\n"), depth)), endIndex };
}

/**
 * @param {string[]} lines
 * @param {number} index
 * @param {number} depth
 * @returns {Block}
 */
function readList(lines, index, depth) {
  const [, indentation, firstNumber] = /** @type {RegExpMatchArray} */ (lines[index].match(LIST_ITEM));
  const element = firstNumber ? Object.assign(createElement("ol"), { start: Number(firstNumber) }) : createElement("ul");
  for (;;) {
    const item = lines[index]?.match(LIST_ITEM);
    if (!item || Boolean(item[2]) !== Boolean(firstNumber)) return { element, endIndex: index };
    const countSpaces = (/** @type {string} */ line) => line.search(/[^ ]|$/);
    const endIndex = findEnd(lines, index + 1, (next) => next.trim() !== "" && countSpaces(next) < indentation.length + 2);
    const itemLines = lines
      .slice(index, endIndex)
      .map((line, offset) => line.slice(offset ? Math.min(item[0].length, countSpaces(line)) : item[0].length));
    element.append(createElement("li", "", renderBlocks(itemLines, depth + 1)));
    index = endIndex;
  }
}

/**
 * @param {string[]} lines
 * @param {number} index
 * @param {number} depth
 * @returns {Block}
 */
function readTable(lines, index, depth) {
  /** @type {(line: string, tag: "th" | "td") => HTMLElement} */
  const createRow = (line, tag) => {
    const cells = line.trim().replace(/^\||\|$/g, "").split(/(?<!\\)\|/);
    return createElement("tr", "", cells.map((cell) => createElement(tag, "", renderInline(cell.trim(), depth))));
  };
  const endIndex = findEnd(lines, index + 2, (next) => !next.includes("|"));
  const head = createElement("thead", "", createRow(lines[index], "th"));
  const body = createElement("tbody", "", lines.slice(index + 2, endIndex).map((line) => createRow(line, "td")));
  return { element: createElement("table", "", head, body), endIndex };
}

/**
 * @param {string} text
 * @param {number} depth
 * @returns {(Node | string)[]}
 */
function renderInline(text, depth) {
  if (depth > MAX_DEPTH) return [text];
  const nodes = [];
  let endIndex = 0;
  for (const match of text.matchAll(INLINE)) {
    nodes.push(text.slice(endIndex, match.index), createSpan(match.groups ?? {}, depth + 1));
    endIndex = match.index + match[0].length;
  }
  return [...nodes, text.slice(endIndex)];
}

/**
 * @param {Record<string, string>} groups Of one match of `INLINE`.
 * @param {number} depth
 * @returns {Node | string}
 */
function createSpan({ escaped, code, label, url, strong, del, em, underscored }, depth) {
  if (escaped) return escaped;
  if (code) return createElement("code", "", code);
  if (url) {
    const link = createElement("a", "", renderInline(label, depth));
    return Object.assign(link, { href: url, title: url, target: "_blank", rel: "noopener noreferrer" });
  }
  const tag = strong ? "strong" : del ? "del" : "em";
  return createElement(tag, "", renderInline(strong ?? del ?? em ?? underscored, depth));
}
