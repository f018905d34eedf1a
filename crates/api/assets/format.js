// How numbers, sizes and times are written.

/**
 * @param {number} value
 * @returns {string} At most three significant digits.
 */
export function formatNumber(value) {
  return String(Number(value.toPrecision(3)));
}

/**
 * @param {number} count
 * @param {string} [noun] In the singular.
 * @returns {string}
 */
export function formatCount(count, noun) {
  return count.toLocaleString("en") + (noun ? ` ${noun}${count === 1 ? "" : "s"}` : "");
}

/**
 * @param {number} seconds
 * @returns {string}
 */
export function formatDuration(seconds) {
  return seconds < 1 ? `${formatNumber(seconds * 1000)} ms` : `${formatNumber(seconds)} s`;
}

/**
 * @param {number} seconds
 * @returns {string} Whole seconds or whole minutes.
 */
export function formatRoundedDuration(seconds) {
  return seconds < 90 ? formatCount(Math.ceil(seconds), "second") : formatCount(Math.round(seconds / 60), "minute");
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
 * @param {number} unixSeconds
 * @returns {string}
 */
export function formatTime(unixSeconds) {
  return new Date(unixSeconds * 1000).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
}

/**
 * @param {string} text
 * @returns {string} With a capital letter and a full stop.
 */
export function formatSentence(text) {
  return text.replace(/^./, (letter) => letter.toUpperCase()).replace(/\.?$/, ".");
}
