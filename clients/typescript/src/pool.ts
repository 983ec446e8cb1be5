/**
 * A dispatcher's connections, and what it knows about the health of their nodes.
 *
 * Invariant: the gets on a node's main stream never reach the node's limit, so those of an
 * unavailable region block only an overflow stream.
 */

import { Connection, type ConnectionListener, type StreamKind } from "./connection.js";
import { UnavailableError, type ZincFluxError } from "./errors.js";
import type { Attempt, PendingRequest } from "./pending.js";
import { MAX_GET_COUNT } from "./plain-channel.js";
import { IDLE_TIMEOUT_MS, type Transport } from "./transport.js";

/** A failed node is probed at most this often. */
const PROBE_INTERVAL_MS = 1000;
/** Further regions share the overflow streams of a node. */
const MAX_OVERFLOW_STREAM_COUNT = 4;

export class Pool {
  readonly #transport: Transport;
  readonly #kind: StreamKind;
  readonly #listener: ConnectionListener;
  readonly #mainConnections = new Map<string, Connection>();
  /** The region that owns each overflow stream. */
  readonly #overflowOwners = new Map<Connection, number>();
  /** The nodes that have not answered since their connection failed at the given time. */
  readonly #failureTimes = new Map<string, number>();

  constructor(
    transport: Transport,
    kind: StreamKind,
    listener: Omit<ConnectionListener, "handleClose"> & { handleClose(): void },
  ) {
    this.#transport = transport;
    this.#kind = kind;
    this.#listener = {
      ...listener,
      handleActivity: (connection) => {
        this.#failureTimes.delete(connection.url);
        listener.handleActivity(connection);
      },
      handleClose: (connection) => {
        if (!this.#overflowOwners.delete(connection)) {
          this.#mainConnections.delete(connection.url);
          this.#failureTimes.set(connection.url, performance.now());
        }
        listener.handleClose();
      },
    };
  }

  #listConnections(): Connection[] {
    return [...this.#mainConnections.values(), ...this.#overflowOwners.keys()];
  }

  hasConnections(): boolean {
    return this.#mainConnections.size + this.#overflowOwners.size > 0;
  }

  #openMainConnection(url: string): Connection {
    let connection = this.#mainConnections.get(url);
    if (connection === undefined) {
      connection = new Connection(this.#transport, this.#kind, url, this.#listener);
      this.#mainConnections.set(url, connection);
    }
    return connection;
  }

  #openOverflowConnection(url: string, region: number): Connection {
    const candidates = [...this.#overflowOwners.keys()]
      .filter((connection) => connection.url === url)
      .sort((left, right) => left.unansweredGetCount - right.unansweredGetCount);
    const isAtLimit = candidates.length >= MAX_OVERFLOW_STREAM_COUNT;
    const connection =
      candidates.find((candidate) => this.#overflowOwners.get(candidate) === region) ??
      candidates.find((candidate) => candidate.unansweredCount === 0 || isAtLimit) ??
      new Connection(this.#transport, this.#kind, url, this.#listener);
    if (connection.unansweredCount === 0) this.#overflowOwners.set(connection, region);
    return connection;
  }

  /** Queues an attempt for the node at `url`, until the next `flushConnections`. */
  startAttempt(request: PendingRequest, url: string, startTime: number): void {
    let connection = this.#openMainConnection(url);
    if (request.getCount > 0 && connection.unansweredGetCount + request.getCount >= MAX_GET_COUNT) {
      connection = this.#openOverflowConnection(url, request.region);
    }
    const attempt: Attempt = { request, url, startTime };
    // Unlike `push`, this reserves no spare capacity.
    request.attempts = request.attempts.length === 0 ? [attempt] : [...request.attempts, attempt];
    connection.queueAttempt(attempt);
  }

  flushConnections(): void {
    for (const connection of this.#listConnections()) connection.flushAttempts();
  }

  /** Returns whether the node at `url` has failed or is silent. It probes a failed one. */
  isSuspected(url: string, now: number): boolean {
    const failureTime = this.#failureTimes.get(url);
    if (failureTime === undefined) return this.#mainConnections.get(url)?.isPinged ?? false;
    if (now >= failureTime + PROBE_INTERVAL_MS) this.#openMainConnection(url);
    return true;
  }

  /** Returns whether the node at `url` has no stream, or has left a ping unanswered until `time`. */
  isPingOverdue(url: string, time: number): boolean {
    return this.#mainConnections.get(url)?.isPingOverdue(time) ?? true;
  }

  /** Pings the streams that were silent until `time`, and closes the dead and the idle ones. */
  checkConnections(time: number): void {
    for (const connection of this.#listConnections()) {
      connection.checkSilence(time);
      if (connection.unansweredCount === 0 && time - connection.activityTime >= IDLE_TIMEOUT_MS) {
        connection.closeStream(new UnavailableError("the stream is idle"));
        this.#failureTimes.delete(connection.url);
      }
    }
  }

  closeConnections(error: ZincFluxError): void {
    for (const connection of this.#listConnections()) connection.closeStream(error);
  }
}
