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
  // Unlike `File.text`, a `FileReader` honours the byte-order mark of UTF-16.
  const reader = new FileReader();
  reader.readAsText(file);
  await new Promise((resolve) => (reader.onloadend = resolve));
  const text = reader.result;
  if (typeof text !== "string") throw new Error(`“${name}” cannot be read.`);
  if (text.includes("\0") || text.includes("\ufffd")) {
    throw new Error(`“${name}” is not plain text. Save it as plain text (UTF-8), or paste its text.`);
  }
  return { name, text: text.replace(/\r\n?/g, "\n") };
}
