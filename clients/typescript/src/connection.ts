/**
 * Carries attempts to one node on a command stream or a read stream.
 *
 * Invariant: every attempt gets exactly one outcome, at the latest when the connection closes. A
 * silent stream is pinged, and closed only if the ping goes unanswered, so a slow commit never
 * loses its reply.
 */

import type { Socket } from "node:net";
import { type ByteReader, encodeUint32, MessageSplitter } from "./bytes.js";
import { readCommandResult } from "./commands.js";
import { MalformedResponseError, type ZincFluxError } from "./errors.js";
import { createApiError, createMalformedError, createTransportError } from "./failures.js";
import { type Attempt, buildMessage } from "./pending.js";
import { type AttemptHandler, PlainChannel } from "./plain-channel.js";
import { CONNECT_TIMEOUT_MS, readError, type Transport } from "./transport.js";

/** A connection with unanswered attempts is pinged after this much silence. */
export const MIN_SILENCE_MS = 100;
/** A node that is short of CPU answers a ping within this time. */
const MAX_PING_DELAY_MS = 400;
const PING = encodeUint32(0);
const [APPLIED_TAG, PROBLEM_TAG, LEADER_TAG, VALUE_TAG] = [0, 1, 2, 3];
/** A proxy that does not support upgrades answers with none of these, and with no server error. */
const NODE_STATUSES = new Set([401, 403, 408, 429]);

export interface StreamKind {
  readonly path: string;
  readonly upgradeProtocol: string;
}

export const COMMAND_STREAM: StreamKind = {
  path: "/v1/commands/stream",
  upgradeProtocol: "zinc-flux-binary-commands",
};
export const READ_STREAM: StreamKind = {
  path: "/v1/reads/stream",
  upgradeProtocol: "zinc-flux-binary-reads",
};

export interface ConnectionListener {
  finishAttempt: AttemptHandler;
  /** The node has answered. The outcomes of its reply follow. */
  handleActivity(connection: Connection): void;
  handleLeader(senderUrl: string, region: number, leaderUrl: string): void;
  /** The outcomes of its unanswered attempts follow. */
  handleClose(connection: Connection): void;
}

export class Connection {
  readonly url: string;
  unansweredCount = 0;
  unansweredGetCount = 0;
  /** The later of the last reply and the time since which a reply is expected. */
  activityTime = performance.now();
  isPinged = false;
  readonly #transport: Transport;
  readonly #listener: ConnectionListener;
  readonly #closer = new AbortController();
  readonly #splitter = new MessageSplitter();
  #socket: Socket | undefined;
  #plainChannel: PlainChannel | undefined;
  #unsentAttempts: Attempt[] = [];
  /** By their number on the stream. */
  readonly #sentAttempts = new Map<number, Attempt>();
  #sentCount = 0;

  constructor(transport: Transport, kind: StreamKind, url: string, listener: ConnectionListener) {
    this.url = url;
    this.#transport = transport;
    this.#listener = listener;
    this.#openStream(kind).catch((cause) => this.closeStream(createTransportError(url, cause)));
  }

  #getPingTimeoutMs(): number {
    return Math.max(this.#transport.settings.maxSilenceMs, CONNECT_TIMEOUT_MS);
  }

  async #openStream(kind: StreamKind): Promise<void> {
    const timeoutMs = Math.min(this.#getPingTimeoutMs(), 2 ** 31 - 1);
    const request = { ...kind, timeoutMs, signal: this.#closer.signal };
    const response = await this.#transport.sendRequest(this.url, request);
    const status = response.statusCode ?? 0;
    if (status === 101) {
      const socket = response.socket;
      if (socket.destroyed || this.#closer.signal.aborted) {
        throw socket.destroy().errored ?? new Error("the stream closed during its upgrade");
      }
      this.#socket = socket.setNoDelay().unref();
      socket.on("data", (chunk) => this.#handleChunk(chunk));
      socket.once("end", () => socket.destroy());
      socket.once("close", () => {
        const cause = socket.errored ?? "the node closed the stream";
        this.closeStream(createTransportError(this.url, cause));
      });
    } else {
      const error = await readError(this.url, response);
      const isProxyRefusal = status === 403 && error instanceof MalformedResponseError;
      const isServerError = status >= 500 && status !== 501;
      if (isServerError || (NODE_STATUSES.has(status) && !isProxyRefusal)) throw error;
      this.#plainChannel = new PlainChannel(
        this.#transport,
        this.url,
        (attempt, outcome, isSent) => {
          this.#recordActivity();
          this.#finishAttempt(attempt, outcome, isSent);
        },
      );
    }
    this.#recordActivity();
    this.flushAttempts();
  }

  queueAttempt(attempt: Attempt): void {
    if (this.unansweredCount++ === 0) this.activityTime = attempt.startTime;
    this.unansweredGetCount += attempt.request.getCount;
    this.#unsentAttempts.push(attempt);
  }

  /** Sends the queued attempts in one write, if the connection is open. */
  flushAttempts(): void {
    if (this.#unsentAttempts.length === 0 || !(this.#socket ?? this.#plainChannel)) return;
    const attempts = this.#unsentAttempts;
    this.#unsentAttempts = [];
    if (this.#plainChannel !== undefined) {
      this.#plainChannel.sendAttempts(attempts);
      return;
    }
    let messages = "";
    for (const attempt of attempts) {
      messages += buildMessage(attempt.request.payload);
      this.#sentAttempts.set(this.#sentCount++, attempt);
    }
    this.#socket?.write(messages, "latin1");
  }

  isPingOverdue(time: number): boolean {
    return this.isPinged && time - this.activityTime >= MIN_SILENCE_MS + MAX_PING_DELAY_MS;
  }

  /** Pings a stream that owed a reply until `time`, and closes a dead one. */
  checkSilence(time: number): void {
    const silenceMs = time - this.activityTime;
    // An upgrade and a plain request have timeouts of their own.
    if (this.unansweredCount === 0 || this.#plainChannel || silenceMs < MIN_SILENCE_MS) return;
    if (!this.isPinged) {
      this.isPinged = true;
      this.#socket?.write(PING, "latin1");
    } else if (this.#socket !== undefined && silenceMs >= this.#getPingTimeoutMs()) {
      this.closeStream(createTransportError(this.url, `silent for ${Math.round(silenceMs)} ms`));
    }
  }

  closeStream(error: ZincFluxError): void {
    if (this.#closer.signal.aborted) return;
    this.#closer.abort();
    this.#socket?.destroy();
    this.#listener.handleClose(this);
    for (const attempt of this.#sentAttempts.values()) this.#finishAttempt(attempt, error, true);
    this.#sentAttempts.clear();
    for (const attempt of this.#unsentAttempts.splice(0))
      this.#finishAttempt(attempt, error, false);
  }

  #recordActivity(): void {
    this.activityTime = performance.now();
    this.isPinged = false;
    this.#listener.handleActivity(this);
  }

  #finishAttempt(attempt: Attempt, outcome: unknown, isSent: boolean): void {
    this.unansweredCount--;
    this.unansweredGetCount -= attempt.request.getCount;
    this.#listener.finishAttempt(attempt, outcome, isSent);
  }

  #handleChunk(chunk: Buffer): void {
    this.#recordActivity();
    try {
      for (const body of this.#splitter.splitChunk(chunk)) {
        if (body.hasBytes()) this.#handleReply(body);
      }
    } catch (cause) {
      this.closeStream(createMalformedError(this.url, cause));
    }
  }

  #handleReply(body: ByteReader): void {
    const tag = body.readByte();
    if (tag === VALUE_TAG) {
      const index = body.readCounter();
      const read = this.#sentAttempts.get(index)?.request.payload.read;
      if (read === undefined) throw new RangeError(`no unanswered read has the number ${index}`);
      this.#finishRange(index, 1, read.readValue(body));
      return;
    }
    if (tag !== APPLIED_TAG && tag !== PROBLEM_TAG && tag !== LEADER_TAG) return;
    const ranges = body.readList(() => [body.readCounter(), body.readUint32()] as const);
    if (tag === LEADER_TAG) {
      const hint: { region: number; url: string } = JSON.parse(body.readRemainingText());
      this.#listener.handleLeader(this.url, hint.region, hint.url);
      return;
    }
    const outcome =
      tag === APPLIED_TAG
        ? readCommandResult(body)
        : createApiError(JSON.parse(body.readRemainingText()));
    for (const [firstIndex, count] of ranges) this.#finishRange(firstIndex, count, outcome);
  }

  #finishRange(firstIndex: number, count: number, outcome: unknown): void {
    for (let index = firstIndex; index < firstIndex + count; index++) {
      const attempt = this.#sentAttempts.get(index);
      if (attempt === undefined) throw new RangeError(`no open attempt has the number ${index}`);
      this.#sentAttempts.delete(index);
      this.#finishAttempt(attempt, outcome, true);
    }
  }
}
