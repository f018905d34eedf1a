// Reads a text file, a PDF or an image that the user attaches.

import { ApiError, describeError, fetchJson } from "../api.js";
import { createElement } from "../dom.js";
import { formatQuantity } from "../format.js";
import { fetchModels, findModel } from "./model.js";

/** @import {Attachment} from "./conversation.js" */

/** About 500,000 tokens. */
const MAX_TEXT_BYTES = 2_000_000;
const MAX_PDF_BYTES = 50_000_000;
const PDF_TIMEOUT_MILLISECONDS = 90_000;
/** An image is stored and sent with every turn, so a larger file is scaled to `MAX_IMAGE_EDGE` and compressed. */
const MAX_ORIGINAL_IMAGE_BYTES = 500_000;
const MAX_IMAGE_EDGE = 2048;
const JPEG_QUALITY = 0.9;
/** The API's limits. */
const MAX_PIXEL_COUNT = 64_000_000;
const MAX_ASPECT_RATIO = 200;
/** The first bytes of PNG, JPEG and WebP files, in hexadecimal. `File.type` follows only from the file's name. */
const SUPPORTED_SIGNATURE_PATTERN = /^(89504e47|ffd8ff|52494646.{8}57454250)/;
const SIGNATURE_BYTES = 12;
const FILE_BYTES_PER_BASE64_BYTE = 3 / 4;

/**
 * @param {File} file
 * @param {string | undefined} modelId Of the model that is to read it.
 * @returns {Promise<Attachment>} Rejects with a message for the user.
 */
export async function readAttachment(file, modelId) {
  const { name, size, type } = file;
  if (type.startsWith("image/") && type !== "image/svg+xml") return { name, text: "", imageUrl: await readImage(file, modelId) };
  const maxBytes = type === "application/pdf" ? MAX_PDF_BYTES : MAX_TEXT_BYTES;
  if (size > maxBytes) {
    throw new Error(`“${name}” has ${formatQuantity(size, "B")}, and a file may have ${formatQuantity(maxBytes, "B")}.`);
  }
  if (type === "application/pdf") return { name, text: await fetchPdfText(file) };
  const buffer = await file.arrayBuffer().catch(() => Promise.reject(new Error(`“${name}” cannot be read.`)));
  const text = decodeText(buffer);
  if (text === null || text.includes("\0")) {
    throw new Error(`“${name}” is not plain text. Save it as plain text (UTF-8), or paste its text.`);
  }
  return { name, text: text.replace(/\r\n?/g, "\n") };
}

/**
 * @param {Attachment} attachment
 * @returns {HTMLElement | undefined} Undefined unless it is an image.
 */
export function createPreview({ name, imageUrl }) {
  return imageUrl ? Object.assign(createElement("img", "preview"), { src: imageUrl, alt: name }) : undefined;
}

/**
 * @param {File} file
 * @param {string | undefined} modelId
 * @returns {Promise<string>} A data URL.
 */
async function readImage(file, modelId) {
  const model = await fetchModels().then(() => findModel(modelId), () => undefined);
  if (model && !model.supports_images) throw new Error(`“${file.name}” is an image, and ${model.id} reads only text.`);
  const bitmap = await createImageBitmap(file).catch(() => Promise.reject(new Error(`“${file.name}” cannot be read. Save it as PNG or JPEG.`)));
  const { width, height } = bitmap;
  if (Math.max(width, height) > MAX_ASPECT_RATIO * Math.min(width, height)) {
    throw new Error(`“${file.name}” has ${width} × ${height} pixels, and one side may be at most ${MAX_ASPECT_RATIO} times the other.`);
  }
  if (file.size <= MAX_ORIGINAL_IMAGE_BYTES && width * height <= MAX_PIXEL_COUNT && (await hasSupportedSignature(file))) return readDataUrl(file);
  const scale = Math.min(1, MAX_IMAGE_EDGE / Math.max(width, height));
  const canvas = new OffscreenCanvas(Math.ceil(width * scale), Math.ceil(height * scale));
  const context = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d"));
  Object.assign(context, { fillStyle: "white", imageSmoothingQuality: "high" }).fillRect(0, 0, canvas.width, canvas.height);
  context.drawImage(bitmap, 0, 0, canvas.width, canvas.height);
  return readDataUrl(await canvas.convertToBlob({ type: "image/jpeg", quality: JPEG_QUALITY }));
}

/**
 * @param {File} file
 * @returns {Promise<boolean>}
 */
async function hasSupportedSignature(file) {
  const bytes = new Uint8Array(await file.slice(0, SIGNATURE_BYTES).arrayBuffer());
  return SUPPORTED_SIGNATURE_PATTERN.test(Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join(""));
}

/**
 * @param {File} file
 * @returns {Promise<string>}
 */
async function fetchPdfText(file) {
  const input = [{ role: "user", content: [{ type: "input_file", filename: file.name, file_data: await readDataUrl(file) }] }];
  try {
    return (await fetchJson("/chat/document", { input }, AbortSignal.timeout(PDF_TIMEOUT_MILLISECONDS))).text;
  } catch (error) {
    if (error instanceof ApiError && error.body.code === "body_too_large") {
      // A reverse proxy's refusal names no limit.
      const limitBytes = Number(error.message.match(/(\d+) bytes/)?.[1]);
      const limit = limitBytes ? `about ${formatQuantity(limitBytes * FILE_BYTES_PER_BASE64_BYTE, "B")}` : "less";
      throw new Error(`“${file.name}” has ${formatQuantity(file.size, "B")}, and the machine that serves this page accepts ${limit}.`, { cause: error });
    }
    throw new Error(`“${file.name}” cannot be read. ${describeError(error)}`, { cause: error });
  }
}

/**
 * @param {Blob} blob
 * @returns {Promise<string>}
 */
function readDataUrl(blob) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result));
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(blob);
  });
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
