/**
 * The requests and the outcomes of one call with many of them.
 *
 * Invariant: at the client's limit, a batch waits for its own requests, and sheds the rest only if it
 * has none. A region that stays unavailable for the retry timeout gets no further ones.
 */

import type { EncodedCommand } from "./commands.js";
import { OutcomeUnknownError, UnavailableError, type ZincFluxError } from "./errors.js";
import { createQueueFullError, type OutcomeSink, PendingRequest } from "./pending.js";
import { Queue } from "./queue.js";
import type { EncodedRead } from "./reads.js";

export type EncodedRequest = EncodedCommand | EncodedRead<unknown>;

/** A region's further requests start their timeouts, and get their keys, only later. */
const MAX_REGION_PENDING_COUNT = 8192;

/** The batch's requests for one region. */
interface RegionShare extends OutcomeSink {
  readonly unsentIndexes: Queue<number>;
  pendingCount: number;
  hasResult: boolean;
  hasTimedOut: boolean;
  progressTime: number | undefined;
}

export class Batch {
  readonly #retryTimeoutMs: number;
  /** Each element is an encoded request, then its pending request, and then its outcome. */
  readonly #slots: unknown[] = [];
  /** The regions with unsent requests. */
  readonly #shares = new Map<number, RegionShare>();
  #pendingCount = 0;
  #resolveWait: ((hasOutcome: boolean) => void) | undefined;

  constructor(retryTimeoutMs: number) {
    this.#retryTimeoutMs = retryTimeoutMs;
  }

  addRequest(encoded: EncodedRequest): void {
    const share = this.#shares.get(encoded.region) ?? this.#createShare(encoded.region);
    share.unsentIndexes.pushLast(this.#slots.push(encoded) - 1);
  }

  addFailure(error: ZincFluxError): void {
    this.#slots.push(error);
  }

  #createShare(region: number): RegionShare {
    const share: RegionShare = {
      unsentIndexes: new Queue(),
      pendingCount: 0,
      hasResult: false,
      hasTimedOut: false,
      progressTime: undefined,
      acceptOutcome: (index, outcome) => {
        this.#slots[index] = outcome;
        share.pendingCount--;
        this.#pendingCount--;
        if (outcome instanceof UnavailableError || outcome instanceof OutcomeUnknownError) {
          share.hasTimedOut = true;
        } else {
          share.hasResult = true;
        }
        this.#resolveWait?.(true);
        this.#resolveWait = undefined;
      },
    };
    this.#shares.set(region, share);
    return share;
  }

  submitRequests(
    hasCapacity: (region: number) => boolean,
    submitRequest: (encoded: EncodedRequest, sink: OutcomeSink, index: number) => PendingRequest,
  ): void {
    const now = performance.now();
    for (const [region, share] of this.#shares) {
      if (share.hasResult || share.progressTime === undefined) {
        [share.progressTime, share.hasResult, share.hasTimedOut] = [now, false, false];
      }
      if (share.hasTimedOut && now >= share.progressTime + this.#retryTimeoutMs) continue;
      while (share.pendingCount < MAX_REGION_PENDING_COUNT && hasCapacity(region)) {
        const index = share.unsentIndexes.popFirst();
        if (index === undefined) break;
        this.#slots[index] = submitRequest(this.#slots[index] as EncodedRequest, share, index);
        share.pendingCount++;
        this.#pendingCount++;
      }
      if (share.unsentIndexes.peekFirst() === undefined) this.#shares.delete(region);
    }
  }

  /** Returns `false` at once if no request is pending. */
  waitForOutcome(): Promise<boolean> {
    return new Promise((resolve) => {
      if (this.#pendingCount === 0) resolve(false);
      else this.#resolveWait = resolve;
    });
  }

  failPendingRequests(cause: ZincFluxError): void {
    for (const slot of this.#slots) if (slot instanceof PendingRequest) slot.reportFailure(cause);
  }

  /** The unsent requests get `interruption`, or else they are shed. */
  takeOutcomes(interruption: ZincFluxError | undefined): unknown[] {
    for (const [region, share] of this.#shares) {
      const error = interruption ?? createQueueFullError(region);
      for (const index of share.unsentIndexes.takeAll()) this.#slots[index] = error;
    }
    return this.#slots;
  }
}
