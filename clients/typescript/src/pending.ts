/**
 * A command or a read from its submission to its outcome.
 *
 * Invariant: every attempt has the same key and region, and a failure is reported as definite only
 * if no attempt can have taken effect.
 */

import { buildCommandMessage, type EncodedCommand } from "./commands.js";
import { OutcomeUnknownError, OverloadedError, type ZincFluxError } from "./errors.js";
import { mayHaveExecuted, summarizeFailure } from "./failures.js";
import { formatKey } from "./keys.js";
import type { EncodedRead } from "./reads.js";

/**
 * An overloaded region's requests are shed after this time, unless an attempt may have run. A key
 * that is first admitted after 10 s can get 410, which leaves the outcome unknown.
 */
const MAX_OVERLOAD_WAIT_MS = 5000;

export type Payload =
  | { readonly command: EncodedCommand; readonly key: string; readonly read?: undefined }
  | { readonly read: EncodedRead<unknown>; readonly command?: undefined };

export function buildMessage(payload: Payload): string {
  return payload.command ? buildCommandMessage(payload.command, payload.key) : payload.read.message;
}

/** Receives each request's result or error, once. It must not throw. */
export interface OutcomeSink {
  acceptOutcome(index: number, outcome: unknown): void;
}

/** One transmission of a request that has no result yet. */
export interface Attempt {
  readonly request: PendingRequest;
  readonly url: string;
  readonly startTime: number;
}

export function createQueueFullError(region: number): OverloadedError {
  return new OverloadedError(
    `the request for region ${region} was not sent, because too many earlier ones are unanswered`,
  );
}

export class PendingRequest {
  readonly payload: Payload;
  readonly region: number;
  readonly getCount: number;
  attempts: Attempt[] = [];
  startTime = 0;
  /** No attempt but the first starts after this time. */
  retryDeadline = Infinity;
  backoffCount = 0;
  #mayHaveExecuted = false;
  #latestError: ZincFluxError | undefined;
  #sink: OutcomeSink | undefined;
  readonly #index: number;

  constructor(payload: Payload, sink: OutcomeSink, index: number) {
    this.payload = payload;
    this.region = (payload.command ?? payload.read).region;
    this.getCount = payload.command?.getCount ?? 0;
    this.#sink = sink;
    this.#index = index;
  }

  hasOutcome(): boolean {
    return this.#sink === undefined;
  }

  mayRetry(now: number): boolean {
    return now < this.retryDeadline && !this.hasOutcome();
  }

  /** Returns whether the request must leave a queue unsent. */
  isExpired(now: number, isRegionOverloaded: boolean): boolean {
    const isSingleAttempt = this.retryDeadline === this.startTime;
    const isShed =
      isRegionOverloaded && !this.#mayHaveExecuted && now >= this.startTime + MAX_OVERLOAD_WAIT_MS;
    return this.hasOutcome() || isShed || (now >= this.retryDeadline && !isSingleAttempt);
  }

  recordError(error: ZincFluxError, isSent: boolean): void {
    if (isSent && mayHaveExecuted(error)) this.#recordPossibleEffect();
    this.#latestError = error;
  }

  /** Stops awaiting the open attempts. */
  abandonAttempts(): void {
    if (this.attempts.length > 0) this.#recordPossibleEffect();
    this.attempts = [];
  }

  #recordPossibleEffect(): void {
    this.#mayHaveExecuted = this.payload.command !== undefined;
  }

  /** Reports an `outcome` that covers every attempt. */
  reportOutcome(outcome: unknown): void {
    const sink = this.#sink;
    this.#sink = undefined;
    sink?.acceptOutcome(this.#index, outcome);
  }

  /** Reports `cause`, by default the latest error, unless an attempt may have taken effect. */
  reportFailure(cause?: ZincFluxError): void {
    if (this.hasOutcome()) return;
    const error = cause ?? this.#latestError ?? createQueueFullError(this.region);
    const { payload } = this;
    const isUnknown = payload.command && (this.#mayHaveExecuted || this.attempts.length > 0);
    this.reportOutcome(
      isUnknown ? new OutcomeUnknownError(formatKey(payload.key), error) : summarizeFailure(error),
    );
  }
}
