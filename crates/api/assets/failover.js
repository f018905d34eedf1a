// Selects the machine that gets the page's requests. The page keeps its origin, and with it its stored conversations.

import { getKey, reportKeyError } from "./key.js";

/** @typedef {{cluster_id: string, key_name: ?string, name_url: ?string, urls: string[]}} Sharing */

const PROBE_TIMEOUT_MILLISECONDS = 3000;
const REFRESH_INTERVAL_MILLISECONDS = 10_000;

let serverUrl = location.origin;
/** @type {?Sharing} Stays null unless the page came from a shared address: an administration key is sent nowhere else. */
let sharing = null;
/** @type {?Promise<void>} */
let selection = null;

/** @returns {string} */
export function getServerUrl() {
  return serverUrl;
}

/**
 * Keeps the current machine if it replies, and otherwise takes the first other sharing machine that does.
 * @returns {Promise<void>}
 */
export function selectServer() {
  selection ??= probeServer(serverUrl)
    .catch(() => Promise.any((sharing ? [location.origin, ...sharing.urls] : []).map(probeServer)))
    .then(({ url, reply }) => {
      serverUrl = url;
      if (sharing || [reply.name_url, ...reply.urls].some(hasPagePort)) sharing = reply;
    })
    // The requests that fail meanwhile report the outage.
    .catch(() => {})
    .finally(() => (selection = null));
  return selection;
}

/**
 * The port identifies the shared listener, under whichever name the page was opened.
 * @param {?string} url
 * @returns {boolean}
 */
function hasPagePort(url) {
  return url !== null && new URL(url).port === location.port;
}

/**
 * @param {string} url
 * @returns {Promise<{url: string, reply: Sharing}>}
 */
async function probeServer(url) {
  const headers = { Authorization: `Bearer ${getKey()}` };
  const response = await fetch(`${url}/cluster/sharing`, { headers, signal: AbortSignal.timeout(PROBE_TIMEOUT_MILLISECONDS) });
  const reply = await response.json();
  if (!response.ok && url === serverUrl) reportKeyError(reply.error);
  if (!response.ok || (sharing && reply.cluster_id !== sharing.cluster_id)) throw new Error(`${url} does not serve this cluster`);
  return { url, reply };
}

selectServer();
setInterval(selectServer, REFRESH_INTERVAL_MILLISECONDS);
