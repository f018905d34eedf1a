// Reads a text file that the user attaches.

import { formatQuantity } from "../format.js";

/** @import {Attachment} from "./conversation.js" */

/** About 500,000 tokens. */
const MAX_FILE_BYTES = 2_000_000;

/**
 * @param {File} file
 * @returns {Promise<Attachment>} Rejects with a message for the user.
 */
export async function readAttachment(file) {
  const { name, size } = file;
  if (size > MAX_FILE_BYTES) {
    throw new Error(`“${name}” has ${formatQuantity(size, "B")}, and a file may have ${formatQuantity(MAX_FILE_BYTES, "B")}.`);
  }
  const buffer = await file.arrayBuffer().catch(() => Promise.reject(new Error(`“${name}” cannot be read.`)));
  const text = decodeText(buffer);
  if (text === null || text.includes("\0")) {
    throw new Error(`“${name}” is not plain text. Save it as plain text (UTF-8), or paste its text.`);
  }
  return { name, text: text.replace(/\r\n?/g, "\n") };
}

/**
 * @param {ArrayBuffer} buffer
 * @returns {?string} Null unless it is valid UTF-8, or valid UTF-16 with a byte-order mark.
 */
function decodeText(buffer) {
  // Neither byte occurs in UTF-8.
  const encoding = { 0xff: "utf-16le", 0xfe: "utf-16be" }[new Uint8Array(buffer)[0]] ?? "utf-8";
  try {
    const text = new TextDecoder(encoding, { fatal: true, ignoreBOM: true }).decode(buffer);
    if (text.startsWith("\ufeff")) return text.slice(1);
    return encoding === "utf-8" ? text : null;
  } catch {
    return null;
  }
}
