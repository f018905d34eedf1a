// Describes the wait before an answer's next token.

import { formatCount, formatRoundedDuration } from "../format.js";

/** @import {StreamEvent} from "./stream.js" */

const WAIT_NOTICES = new Map([
  ["model-loading", "The model is loading, which can take several minutes. The answer starts by itself."],
  ["stage-unavailable", "A machine that the model needs is not responding. The answer continues by itself."],
  ["reading-pages", "Recalling this conversation…"],
  ["resuming", "Resuming the answer…"],
  ["preempted", "Someone else has a turn. The answer continues by itself."],
]);

export class ProgressTracker {
  /** @type {?{time: number, position: number}} */
  #queueStart = null;

  /**
   * @param {StreamEvent} event A comment.
   * @returns {{notice: string, progress: ?number}}
   */
  describeEvent({ name, value }) {
    if (name === "queue-position") {
      if (value === 0) return { notice: "Starting…", progress: null };
      const text = value > 1 ? `Waiting in the queue, with ${value - 1} ahead of you.` : "You are next, once another answer ends.";
      return { notice: text + describeRemainder(this.#estimateQueueSeconds(value)), progress: null };
    }
    if (name === "prefill") {
      const text = `Reading your conversation: ${formatCount(value.done_tokens)} of ${formatCount(value.total_tokens, "token")}.`;
      return { notice: text + describeRemainder(value.remaining_seconds), progress: value.done_tokens / value.total_tokens };
    }
    return { notice: WAIT_NOTICES.get(value.reason) ?? "Waiting for the model…", progress: null };
  }

  /**
   * @param {number} position
   * @returns {?number} From the rate at which the queue has moved; null until it has.
   */
  #estimateQueueSeconds(position) {
    const time = performance.now() / 1000;
    this.#queueStart ??= { time, position };
    const advanceCount = this.#queueStart.position - position;
    return advanceCount > 0 ? (position * (time - this.#queueStart.time)) / advanceCount : null;
  }
}

/**
 * @param {?number} seconds
 * @returns {string}
 */
function describeRemainder(seconds) {
  return seconds ? ` About ${formatRoundedDuration(seconds)} left.` : "";
}
