// Describes the wait before an answer's next token, with an estimate from the rate of progress so far.

import { formatCount, formatRoundedDuration } from "../format.js";

/** @import {StreamEvent} from "./stream.js" */

/** A rate over a shorter time is mostly noise. */
const MIN_SAMPLE_MILLISECONDS = 1500;

export class ProgressTracker {
  /** @type {?{name: string, time: number, remainingCount: number}} The first report of the current phase. */
  #firstSample = null;

  /**
   * @param {StreamEvent} event A comment.
   * @returns {{notice: string, progress: ?number}}
   */
  describeEvent({ name, value }) {
    if (name === "queue-position") {
      const text = value ? `Waiting in the queue, with ${value} ahead of you.` : "You are next, once another answer ends.";
      return { notice: text + this.#estimateRemainder(name, value + 1), progress: null };
    }
    if (name === "prefill") {
      const { done_tokens: doneCount, total_tokens: totalCount } = value;
      const text = `Reading your conversation: ${formatCount(doneCount)} of ${formatCount(totalCount, "token")}.`;
      return { notice: text + this.#estimateRemainder(name, totalCount - doneCount), progress: doneCount / totalCount };
    }
    this.#firstSample = null;
    return { notice: "The model is unavailable for the moment. The answer continues by itself.", progress: null };
  }

  /**
   * @param {string} name Of the phase.
   * @param {number} remainingCount
   * @returns {string} Empty until a rate is known.
   */
  #estimateRemainder(name, remainingCount) {
    const time = performance.now();
    if (this.#firstSample?.name !== name || remainingCount > this.#firstSample.remainingCount) {
      this.#firstSample = { name, time, remainingCount };
    }
    const [milliseconds, doneCount] = [time - this.#firstSample.time, this.#firstSample.remainingCount - remainingCount];
    if (milliseconds < MIN_SAMPLE_MILLISECONDS || doneCount === 0 || remainingCount === 0) return "";
    return ` About ${formatRoundedDuration((remainingCount * milliseconds) / doneCount / 1000)} left.`;
  }
}
