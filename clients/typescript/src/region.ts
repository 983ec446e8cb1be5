/**
 * The requests of one region: which are sent, which wait, and when they repeat.
 *
 * Invariant: an open request repeats only if its region is silent or has moved, so a slow region
 * gets no duplicates. The earlier attempt stays open, and the first final result counts.
 */

import { MIN_SILENCE_MS } from "./connection.js";
import { type Problem, ZincFluxError } from "./errors.js";
import {
  drawBackoffMs,
  findProblem,
  isFinalOutcome,
  isRetryable,
  NOT_ADMITTED,
} from "./failures.js";
import { type Attempt, buildMessage, type PendingRequest } from "./pending.js";
import type { Pool } from "./pool.js";
import { Queue } from "./queue.js";
import type { Transport } from "./transport.js";
import { type HedgeBudget, Window } from "./window.js";

/** A region counts as silent after this multiple of its latest reply time. */
const SILENCE_MULTIPLE = 3;
/** The permitted silence doubles after this many nodes have been tried in vain. */
const FAILURES_PER_DOUBLING = 3;
/** Until a silent region answers, each further node gets its open requests only up to this size. */
const MAX_PROBE_BYTES = 2048;
/** The delay after a refusal that states none. */
const DEFAULT_REFUSAL_DELAY_MS = 25;
/** A region counts as overloaded for this time after a `not_admitted`. */
const OVERLOAD_DURATION_MS = 1000;

/** What the regions of a dispatcher share. */
export interface RegionContext {
  readonly transport: Transport;
  readonly pool: Pool;
  readonly hedgeBudget: HedgeBudget;
  /** The number of requests in all regions. */
  pendingCount: number;
  scheduleRegion(region: Region): void;
}

export class Region {
  /** The requests that are queued, sent or waiting for a retry. */
  pendingCount = 0;
  readonly #id: number;
  readonly #context: RegionContext;
  #target: string;
  readonly #window = new Window();
  readonly #sentRequests = new Set<PendingRequest>();
  readonly #retryTimers = new Map<PendingRequest, NodeJS.Timeout>();
  /** Requests that wait for a slot. Those that have had an attempt go first. */
  readonly #retryQueue = new Queue<PendingRequest>();
  readonly #newQueue = new Queue<PendingRequest>();
  /** Since when the region has owed a result without giving one. */
  #silenceStart = Infinity;
  #replyMs = 0;
  /** The number of changes of the target since the last result. */
  #failureCount = 0;
  #hasTargetFailed = false;
  /** The sent requests that may have no attempt at the target, oldest last. */
  #stragglers: PendingRequest[] = [];
  /** The size of the requests repeated since the last failure. */
  #probeBytes = 0;
  /** The time of the latest result from a node other than the target. */
  #indirectResultTime = -Infinity;
  #notAdmittedTime = -Infinity;

  constructor(id: number, context: RegionContext) {
    this.#id = id;
    this.#context = context;
    this.#target = context.transport.routes.selectNode(id);
  }

  queueRequest(request: PendingRequest): void {
    this.#countRequests(1);
    this.#newQueue.pushLast(request);
  }

  #countRequests(change: number): void {
    this.pendingCount += change;
    this.#context.pendingCount += change;
  }

  /** Leaves a failed node, sheds expired requests, and sends what the window permits. */
  sendRequests(now: number): void {
    if (this.#hasTargetFailed) this.#changeTarget(now);
    const isOverloaded = now < this.#notAdmittedTime + OVERLOAD_DURATION_MS;
    for (const queue of [this.#retryQueue, this.#newQueue]) {
      for (let request = queue.peekFirst(); request; request = queue.peekFirst()) {
        const isExpired = request.isExpired(now, isOverloaded);
        if (!isExpired && !this.#window.hasFreeSlot()) break;
        queue.popFirst();
        if (isExpired) {
          this.#failRequest(request);
          continue;
        }
        this.#window.occupiedCount++;
        if (this.#silenceStart > now) this.#silenceStart = now;
        this.#sentRequests.add(request);
        this.#context.pool.startAttempt(request, this.#target, now);
      }
    }
  }

  #failRequest(request: PendingRequest, cause?: ZincFluxError): void {
    this.#countRequests(-1);
    request.reportFailure(cause);
  }

  finishAttempt(attempt: Attempt, outcome: unknown, isSent: boolean, now: number): void {
    const { request } = attempt;
    if (!request.attempts.includes(attempt)) return;
    if (!(outcome instanceof ZincFluxError) || isFinalOutcome(outcome)) {
      this.#recordResult(attempt, now);
      this.#countRequests(-1);
      request.attempts.length = 0;
      request.reportOutcome(outcome);
      return;
    }
    request.attempts = request.attempts.filter((other) => other !== attempt);
    request.recordError(outcome, isSent);
    if (isRetryable(outcome)) {
      this.#handleRetryableError(attempt, findProblem(outcome), now);
    } else {
      this.#recordResult(attempt, now);
      request.abandonAttempts();
      this.#failRequest(request);
    }
  }

  #recordResult({ request, url, startTime }: Attempt, now: number): void {
    this.#sentRequests.delete(request);
    this.#replyMs = now - startTime;
    this.#failureCount = 0;
    this.#window.occupiedCount--;
    this.#window.recordResult(now, this.#replyMs);
    this.#restartSilence(now);
    if (url !== this.#target) this.#indirectResultTime = now;
  }

  #restartSilence(now: number): void {
    this.#silenceStart = this.#sentRequests.size > 0 ? now : Infinity;
  }

  #handleRetryableError(
    { request, url }: Attempt,
    problem: Problem | undefined,
    now: number,
  ): void {
    const isRefused = problem?.status === 429;
    const isOverloaded = problem?.code === "overloaded";
    // A leader that is overloaded or waits for the registry is still the best node. If it is cut
    // off, the silence shows that.
    const isFromLeader = isOverloaded || problem?.code === "account_unresolved";
    if (!isRefused && url === this.#target) {
      this.#hasTargetFailed ||=
        !isFromLeader || (this.#isSilent(now) && this.#context.hedgeBudget.takeToken(now));
    }
    if (request.attempts.length > 0 && !isRefused) return;
    request.abandonAttempts();
    this.#sentRequests.delete(request);
    if (this.#sentRequests.size === 0 && (isRefused || !request.mayRetry(now))) {
      this.#silenceStart = Infinity;
    }
    // A region that cannot retain more read values still executes the other commands.
    const isCongested = isRefused || (isOverloaded && request.getCount === 0);
    this.#planRetry(request, isCongested ? problem : undefined, now);
  }

  /** A request with a `refusal`, which load has caused, keeps its slot during the delay. */
  #planRetry(request: PendingRequest, refusal: Problem | undefined, now: number): void {
    if (refusal !== undefined) this.#window.recordRefusal(now);
    if (refusal?.code === NOT_ADMITTED) this.#notAdmittedTime = now;
    const mayRetry = request.mayRetry(now);
    if (refusal === undefined || !mayRetry) this.#window.occupiedCount--;
    if (!mayRetry) {
      this.#failRequest(request);
      return;
    }
    const delayMs = refusal
      ? Math.max(refusal.retryAfterMs ?? DEFAULT_REFUSAL_DELAY_MS, 1) * (1 + Math.random())
      : drawBackoffMs(request.backoffCount++);
    const queueRetry = () => {
      this.#retryTimers.delete(request);
      if (refusal !== undefined) this.#window.occupiedCount--;
      this.#retryQueue.pushLast(request);
      this.#context.scheduleRegion(this);
    };
    // Node.js keeps one list of timers for each duration.
    const timeoutMs = Math.ceil(Math.min(delayMs, request.retryDeadline - now + 1));
    this.#retryTimers.set(request, setTimeout(queueRetry, timeoutMs));
  }

  #isSilent(time: number): boolean {
    const factor = 2 ** Math.floor(this.#failureCount / FAILURES_PER_DOUBLING);
    const limitMs = Math.max(this.#replyMs * SILENCE_MULTIPLE, MIN_SILENCE_MS) * factor;
    const { maxSilenceMs } = this.#context.transport.settings;
    return time - this.#silenceStart >= Math.min(limitMs, maxSilenceMs);
  }

  /**
   * Fails the target if the region was silent until `time`. Beyond the budget, the node must be
   * silent too, or the region for its longest timeout.
   */
  checkSilence(time: number, now: number): void {
    if (this.#sentRequests.size === 0 || !this.#isSilent(time)) return;
    const { hedgeBudget, pool, transport } = this.#context;
    this.#hasTargetFailed ||=
      pool.isPingOverdue(this.#target, time) ||
      time - this.#silenceStart >= transport.settings.maxSilenceMs ||
      hedgeBudget.takeToken(now);
  }

  #changeTarget(now: number): void {
    const { pool, transport } = this.#context;
    const isSuspected = (url: string) => pool.isSuspected(url, now);
    let url = this.#target;
    transport.routes.recordFailure(url, this.#id);
    for (let count = 0; count < FAILURES_PER_DOUBLING; count++) {
      url = transport.routes.chooseAlternative(this.#id, url, this.#failureCount++, isSuspected);
      if (!isSuspected(url)) break;
    }
    this.setTarget(url);
    this.#restartSilence(now);
    this.#hasTargetFailed = false;
    this.#probeBytes = 0;
    transport.refreshRoutes();
  }

  setTarget(url: string): void {
    if (url === this.#target) return;
    this.#target = url;
    this.#stragglers = [...this.#sentRequests].reverse();
    this.#hasTargetFailed = false;
  }

  /** Sends open requests to the target, unless their nodes may still answer. */
  repeatStragglers(now: number): void {
    const isRecent = (time: number) => now - time < MIN_SILENCE_MS;
    const isProbing = this.#failureCount > 0;
    if (!isProbing && isRecent(this.#indirectResultTime)) return;
    for (let request = this.#stragglers.at(-1); request; request = this.#stragglers.at(-1)) {
      const { attempts } = request;
      const isAtTarget = attempts.some(({ url }) => url === this.#target);
      if (attempts.length > 0 && !isAtTarget && request.mayRetry(now)) {
        const mustWait = isProbing
          ? this.#probeBytes >= MAX_PROBE_BYTES
          : attempts.some(({ startTime }) => isRecent(startTime));
        if (mustWait) return;
        this.#context.pool.startAttempt(request, this.#target, now);
        this.#probeBytes += buildMessage(request.payload).length;
      }
      this.#stragglers.pop();
    }
  }

  /** Ends every request. The region takes no further ones. */
  failRequests(cause: ZincFluxError): void {
    for (const timer of this.#retryTimers.values()) clearTimeout(timer);
    const queued = [...this.#retryQueue.takeAll(), ...this.#newQueue.takeAll()];
    for (const request of [...this.#sentRequests, ...this.#retryTimers.keys(), ...queued]) {
      request.abandonAttempts();
      this.#failRequest(request, cause);
    }
    this.#sentRequests.clear();
    this.#retryTimers.clear();
  }
}
