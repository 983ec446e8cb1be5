/**
 * Limits the requests that one region has in flight, and thereby the retries of refused ones.
 *
 * Invariant: each refusal shrinks the window by one, and while refusals recur, it takes
 * `RESULTS_PER_INCREMENT` results to regain that slot. This ratio is the retry budget.
 */

const MAX_LENGTH = 32_768;
const MIN_LENGTH = 16;
const RESULTS_PER_INCREMENT = 16;
/** After this time without a refusal, and two reply times, the window doubles per round trip. */
const MIN_RECOVERY_DELAY_MS = 100;

export class Window {
  occupiedCount = 0;
  #length = MAX_LENGTH;
  #refusalTime = -Infinity;

  hasFreeSlot(): boolean {
    return this.occupiedCount + 1 <= this.#length;
  }

  /** Records the refusal of a request that occupies a slot. */
  recordRefusal(now: number): void {
    this.#length = Math.max(Math.min(this.#length, this.occupiedCount) - 1, MIN_LENGTH);
    this.#refusalTime = now;
  }

  recordResult(now: number, replyMs: number): void {
    if (this.#length === MAX_LENGTH) return;
    const hasRecovered = now >= this.#refusalTime + MIN_RECOVERY_DELAY_MS + 2 * replyMs;
    const increment = hasRecovered ? 1 : 1 / RESULTS_PER_INCREMENT;
    this.#length = Math.min(this.#length + increment, MAX_LENGTH);
  }
}

/** It covers the regions that the loss of a zone makes silent at once. */
const HEDGE_CAPACITY = 256;
const HEDGES_PER_MS = 8 / 1000;

/**
 * Limits how often a client leaves a silent region's node that still answers pings. That node is
 * either cut off from its peers, which is rare, or slow, and then other nodes only add load.
 */
export class HedgeBudget {
  #tokenCount = 0;
  #refillTime = -Infinity;

  takeToken(now: number): boolean {
    const refillCount = (now - this.#refillTime) * HEDGES_PER_MS;
    this.#tokenCount = Math.min(this.#tokenCount + refillCount, HEDGE_CAPACITY);
    this.#refillTime = now;
    if (this.#tokenCount < 1) return false;
    this.#tokenCount--;
    return true;
  }
}
