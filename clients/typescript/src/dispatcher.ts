/**
 * Passes requests and replies between the callers, the regions and the connections. A client has
 * one dispatcher for its commands, and one for its reads.
 *
 * Invariant: it holds at most twice `maxPendingCount` requests, and only regions with few of them
 * can exceed that count, so a stalled region blocks no other. Only pending requests keep the
 * process alive.
 */

import type { StreamKind } from "./connection.js";
import type { ZincFluxError } from "./errors.js";
import type { PendingRequest } from "./pending.js";
import { Pool } from "./pool.js";
import { Region, type RegionContext } from "./region.js";
import { parseNodeUrl } from "./settings.js";
import type { Transport } from "./transport.js";
import { HedgeBudget } from "./window.js";

const BUSY_CHECK_INTERVAL_MS = 20;
const IDLE_CHECK_INTERVAL_MS = 2000;
/** Beyond the limit, a region may still hold the limit divided by this. */
const RESERVE_DIVISOR = 64;

export class Dispatcher implements RegionContext {
  readonly transport: Transport;
  readonly pool: Pool;
  readonly hedgeBudget = new HedgeBudget();
  pendingCount = 0;
  readonly #regions = new Map<number, Region>();
  /** The regions that have had requests since the last check. */
  readonly #busyRegions = new Set<Region>();
  /** The regions whose queues, window or target may have changed since the last step. */
  readonly #changedRegions = new Set<Region>();
  #newRequests: PendingRequest[] = [];
  /** The time of the event that is being handled. */
  #now = 0;
  #isStepScheduled = false;
  #checkTimer: NodeJS.Timeout | undefined;
  #checkTime = Infinity;
  #isCheckDue = false;

  constructor(transport: Transport, kind: StreamKind) {
    this.transport = transport;
    const updateTime = () => {
      this.#now = performance.now();
    };
    this.pool = new Pool(transport, kind, {
      handleActivity: updateTime,
      handleClose: updateTime,
      handleLeader: (senderUrl, region, url) => this.#followHint(senderUrl, region, url),
      finishAttempt: (attempt, outcome, isSent) => {
        const region = this.#openRegion(attempt.request.region);
        region.finishAttempt(attempt, outcome, isSent, this.#now);
        this.scheduleRegion(region);
      },
    });
  }

  #openRegion(id: number): Region {
    let region = this.#regions.get(id);
    if (region === undefined) {
      if (this.#regions.size === 0) this.transport.refreshRoutes();
      region = new Region(id, this);
      this.#regions.set(id, region);
    }
    return region;
  }

  hasCapacity(region: number): boolean {
    const { maxPendingCount } = this.transport.settings;
    if (this.pendingCount < maxPendingCount) return true;
    const regionCount = this.#regions.get(region)?.pendingCount ?? 0;
    return (
      regionCount < maxPendingCount / RESERVE_DIVISOR && this.pendingCount < 2 * maxPendingCount
    );
  }

  /** Queues `request`, for which the dispatcher must have capacity. */
  submitRequest(request: PendingRequest): void {
    const region = this.#openRegion(request.region);
    region.queueRequest(request);
    this.#newRequests.push(request);
    this.scheduleRegion(region);
  }

  scheduleRegion(region: Region): void {
    this.#changedRegions.add(region);
    this.#scheduleStep();
  }

  /** The step follows the event loop's reads, and sends all requests of that iteration at once. */
  #scheduleStep(): void {
    if (this.#isStepScheduled) return;
    this.#isStepScheduled = true;
    setImmediate(() => this.#runStep());
  }

  #runStep(): void {
    this.#isStepScheduled = false;
    if (this.transport.findInterruption(undefined)) return;
    const now = performance.now();
    for (const request of this.#newRequests) {
      request.startTime = now;
      request.retryDeadline = now + this.transport.settings.retryTimeoutMs;
    }
    this.#newRequests = [];
    if (this.#isCheckDue) this.#checkRegions(now);
    for (const region of this.#changedRegions) {
      region.sendRequests(now);
      this.#busyRegions.add(region);
    }
    this.#changedRegions.clear();
    this.pool.flushConnections();
    this.#scheduleCheck(now);
  }

  /** Silence counts only until the check was due, because a blocked event loop reads no replies. */
  #checkRegions(now: number): void {
    const dueTime = this.#checkTime;
    this.#checkTime = Infinity;
    this.#isCheckDue = false;
    this.pool.checkConnections(dueTime);
    for (const region of this.#busyRegions) {
      region.checkSilence(dueTime, now);
      region.sendRequests(now);
      region.repeatStragglers(now);
      if (region.pendingCount === 0) this.#busyRegions.delete(region);
    }
  }

  #scheduleCheck(now: number): void {
    const isBusy = this.#busyRegions.size > 0;
    const intervalMs = isBusy ? BUSY_CHECK_INTERVAL_MS : IDLE_CHECK_INTERVAL_MS;
    if (now + intervalMs >= this.#checkTime || !(isBusy || this.pool.hasConnections())) return;
    clearTimeout(this.#checkTimer);
    this.#checkTime = now + intervalMs;
    this.#checkTimer = setTimeout(() => {
      this.#isCheckDue = true;
      this.#scheduleStep();
    }, intervalMs);
    if (!isBusy) this.#checkTimer.unref();
  }

  /** The node at `senderUrl` has just reached the leader, so it serves if the client cannot. */
  #followHint(senderUrl: string, id: number, leaderUrl: string): void {
    const region = this.#regions.get(id);
    const url = parseNodeUrl(leaderUrl);
    if (!this.transport.settings.routesToLeaders || !region || !url) return;
    const target = this.pool.isSuspected(url, this.#now) ? senderUrl : url;
    this.transport.routes.setLeader(id, target);
    region.setTarget(target);
  }

  failRequests(cause: ZincFluxError): void {
    clearTimeout(this.#checkTimer);
    this.pool.closeConnections(cause);
    for (const region of this.#regions.values()) region.failRequests(cause);
  }
}
