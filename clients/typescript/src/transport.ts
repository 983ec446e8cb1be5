/**
 * Sends HTTP requests, and retries those without effect on other nodes.
 *
 * Invariant: the pinned world changes only to that of a node which has accepted the previous one, so
 * only to a successor. A node of a salvaged world then executes none of the client's requests.
 */

import * as http from "node:http";
import * as https from "node:https";
import { isIP, type Socket } from "node:net";
import { AbortError, ClientClosedError, type ZincFluxError } from "./errors.js";
import {
  createApiError,
  createMalformedError,
  createTransportError,
  drawBackoffMs,
  findProblem,
  isRetryable,
  summarizeFailure,
} from "./failures.js";
import { Routes, type RouteTableJson } from "./routes.js";
import { parseNodeUrl, type Settings } from "./settings.js";
import { watchSignal } from "./signals.js";

const WORLD_HEADER = "zinc-flux-world";
const LEADER_HEADER = "zinc-flux-leader";
const LOOKUP_TIMEOUT_MS = 12_000;
export const CONNECT_TIMEOUT_MS = 2000;
/** Longer than the node's timeout for an ordinary request. */
export const ATTEMPT_TIMEOUT_MS = 7000;
/** Shorter than the node's idle timeout, so that the client closes idle connections first. */
export const IDLE_TIMEOUT_MS = 20_000;
const ROUTE_REFRESH_INTERVAL_MS = 2000;

export interface ApiRequest {
  readonly path: string;
  readonly query?: Readonly<Record<string, string | number | bigint | undefined>>;
  /** A request with a JSON body is a POST. */
  readonly body?: string;
  /** The region whose leader is the best node to ask. */
  readonly region?: number;
  readonly upgradeProtocol?: string;
  /** The longest time in which nothing is transferred. */
  readonly timeoutMs?: number;
  /** If set, the timeout starts at this value and doubles with each attempt. */
  readonly initialTimeoutMs?: number;
  readonly signal?: AbortSignal | undefined;
}

export class Transport {
  readonly settings: Settings;
  readonly routes: Routes;
  #worldId: string | undefined;
  readonly #httpAgent = new http.Agent({ keepAlive: true, timeout: IDLE_TIMEOUT_MS });
  readonly #httpsAgent: https.Agent;
  readonly #closer = new AbortController();
  /** The open requests and streams, each with the world that has answered it. */
  readonly #worldsByChannel = new Map<http.ClientRequest | Socket, string | undefined>();
  #routeRefreshTime = 0;

  constructor(settings: Settings) {
    this.settings = settings;
    this.routes = new Routes(settings.urls);
    this.#worldId = settings.worldId;
    const ca = settings.caCertificate;
    this.#httpsAgent = new https.Agent({ keepAlive: true, timeout: IDLE_TIMEOUT_MS, ca });
  }

  closeConnections(): void {
    this.#closer.abort();
    for (const channel of this.#worldsByChannel.keys()) channel.destroy(new ClientClosedError());
    this.#httpAgent.destroy();
    this.#httpsAgent.destroy();
  }

  /** Returns why a call with `signal` must end, if it must. */
  findInterruption(signal: AbortSignal | undefined): ZincFluxError | undefined {
    if (signal?.aborted) return new AbortError(signal.reason);
    return this.#closer.signal.aborted ? new ClientClosedError() : undefined;
  }

  checkInterruption(signal: AbortSignal | undefined): void {
    const error = this.findInterruption(signal);
    if (error !== undefined) throw error;
  }

  /** Waits for `delayMs`, and throws once `signal` is aborted or the client is closed. */
  async waitForDelay(delayMs: number, signal: AbortSignal | undefined): Promise<void> {
    this.checkInterruption(signal);
    await new Promise<void>((resolve) => {
      const finishWait = () => {
        clearTimeout(timer);
        for (const stopWatching of watches) stopWatching?.();
        resolve();
      };
      const timer = setTimeout(finishWait, delayMs);
      const watches = [signal, this.#closer.signal].map(
        (each) => each && watchSignal(each, finishWait),
      );
    });
    this.checkInterruption(signal);
  }

  /** Sends `request` once. After status 101, the caller owns the response's socket. */
  sendRequest(url: string, request: ApiRequest): Promise<http.IncomingMessage> {
    return new Promise((resolve, reject) => {
      const { signal, timeoutMs = ATTEMPT_TIMEOUT_MS } = request;
      this.checkInterruption(signal);
      const sentWorldId = this.#worldId;
      const outgoing = this.#createRequest(url, request, timeoutMs);
      let response: http.IncomingMessage | undefined;
      const failRequest = (error: Error) => (response ?? outgoing).destroy(error);
      this.#trackChannel(outgoing);
      if (signal !== undefined) {
        outgoing.once(
          "close",
          watchSignal(signal, () => failRequest(new AbortError(signal.reason))),
        );
      }
      outgoing.on("error", (error) => reject(createTransportError(url, error)));
      outgoing.on("timeout", () => failRequest(new Error("the connection timed out")));
      outgoing.once("socket", (socket) => limitConnectTime(socket, new URL(url), timeoutMs));
      outgoing.once("response", (incoming) => {
        response = incoming;
        this.#recordWorld(outgoing, sentWorldId, incoming);
        resolve(incoming);
      });
      outgoing.once("upgrade", (incoming, socket, head) => {
        // The caller's listener is added in a later microtask.
        socket.on("error", () => {}).setTimeout(0);
        socket.unshift(head);
        this.#trackChannel(socket);
        this.#recordWorld(socket, sentWorldId, incoming);
        resolve(incoming);
      });
      outgoing.end(request.body);
    });
  }

  #createRequest(url: string, request: ApiRequest, timeout: number): http.ClientRequest {
    const target = new URL(url + request.path);
    for (const [name, value] of Object.entries(request.query ?? {})) {
      if (value !== undefined) target.searchParams.set(name, String(value));
    }
    const { body, upgradeProtocol } = request;
    const headers = {
      authorization: `Bearer ${this.settings.token}`,
      ...(this.#worldId && { [WORLD_HEADER]: this.#worldId }),
      ...(body && { "content-type": "application/json" }),
      ...(upgradeProtocol && { connection: "upgrade", upgrade: upgradeProtocol }),
    };
    const options = { method: body ? "POST" : "GET", headers, timeout };
    return target.protocol === "https:"
      ? https.request(target, { ...options, agent: this.#httpsAgent })
      : http.request(target, { ...options, agent: this.#httpAgent });
  }

  #trackChannel(channel: http.ClientRequest | Socket): void {
    this.#worldsByChannel.set(channel, undefined);
    channel.once("close", () => this.#worldsByChannel.delete(channel));
  }

  /** Pins the world of `response` unless the pin has changed, and closes those of other worlds. */
  #recordWorld(
    channel: http.ClientRequest | Socket,
    sentWorldId: string | undefined,
    response: http.IncomingMessage,
  ): void {
    const worldId = (response.headers[WORLD_HEADER] as string | undefined) ?? sentWorldId;
    this.#worldsByChannel.set(channel, worldId);
    if (worldId === this.#worldId && worldId === sentWorldId) return;
    if (this.#worldId === sentWorldId) this.#worldId = worldId;
    for (const [other, otherWorldId] of this.#worldsByChannel) {
      if (otherWorldId !== undefined && otherWorldId !== this.#worldId) {
        other.destroy(new Error("the node belongs to a world other than the client's"));
      }
    }
  }

  /** Sends `request` once, and returns a successful response with an unread body. */
  async openResponse(url: string, request: ApiRequest): Promise<http.IncomingMessage> {
    const response = await this.sendRequest(url, request);
    const leaderUrl = parseNodeUrl(String(response.headers[LEADER_HEADER]));
    if (this.settings.routesToLeaders && request.region !== undefined && leaderUrl) {
      this.routes.setLeader(request.region, leaderUrl);
    }
    if (response.statusCode !== 200) throw await readError(url, response);
    return response;
  }

  async fetchFrom<Value>(
    url: string,
    request: ApiRequest,
    parseJson: (json: never) => Value,
  ): Promise<Value> {
    return readDocument(url, await this.openResponse(url, request), parseJson);
  }

  fetchDocument<Value>(request: ApiRequest, parseJson: (json: never) => Value): Promise<Value> {
    return this.runWithRetries(request, (url, attempt) => this.fetchFrom(url, attempt, parseJson));
  }

  /** Repeats `runAttempt` until it succeeds, fails for good, or the retry timeout passes. */
  async runWithRetries<Value>(
    request: ApiRequest,
    runAttempt: (url: string, attempt: ApiRequest) => Promise<Value>,
  ): Promise<Value> {
    const deadline = performance.now() + this.settings.retryTimeoutMs;
    const { timeoutMs: maxTimeoutMs = ATTEMPT_TIMEOUT_MS, initialTimeoutMs = Infinity } = request;
    for (let failureCount = 0; ; failureCount++) {
      const url = this.routes.selectNode(request.region);
      const isLast = performance.now() + maxTimeoutMs >= deadline;
      const timeoutMs = Math.min(
        isLast ? Infinity : initialTimeoutMs * 2 ** failureCount,
        maxTimeoutMs,
      );
      try {
        return await runAttempt(url, { ...request, timeoutMs });
      } catch (cause) {
        this.checkInterruption(request.signal);
        const error = createTransportError(url, cause);
        if (!isRetryable(error)) throw error;
        const problem = findProblem(error);
        if (problem?.status !== 429) this.routes.recordFailure(url, request.region);
        const delayMs = (problem?.retryAfterMs ?? 0) + drawBackoffMs(failureCount);
        const remainingMs = deadline - performance.now();
        await this.waitForDelay(Math.min(delayMs, Math.max(remainingMs, 0)), request.signal);
        if (delayMs >= remainingMs || performance.now() >= deadline) throw summarizeFailure(error);
      }
    }
  }

  /** Reloads the route table, unless it has just done so. Without it, replies name the leaders. */
  refreshRoutes(): void {
    if (!this.settings.routesToLeaders || performance.now() < this.#routeRefreshTime) return;
    this.#routeRefreshTime = performance.now() + ROUTE_REFRESH_INTERVAL_MS;
    const url = this.routes.selectNode();
    const request = { path: "/v1/routes", timeoutMs: CONNECT_TIMEOUT_MS };
    this.fetchFrom(url, request, (table: RouteTableJson) => this.routes.applyTable(table)).catch(
      () => this.routes.recordFailure(url),
    );
  }
}

/** Gives the lookup and the handshakes of a new `socket` their own timeouts. */
function limitConnectTime(socket: Socket, url: URL, timeoutMs: number): void {
  if (!socket.connecting) return;
  const isAddress = isIP(url.hostname.replace(/^\[|\]$/g, "")) !== 0;
  socket.setTimeout(isAddress ? CONNECT_TIMEOUT_MS : LOOKUP_TIMEOUT_MS);
  socket.once("lookup", () => socket.setTimeout(CONNECT_TIMEOUT_MS));
  const event = url.protocol === "https:" ? "secureConnect" : "connect";
  socket.once(event, () => socket.setTimeout(timeoutMs));
}

async function readText(url: string, response: http.IncomingMessage): Promise<string> {
  const chunks: Buffer[] = [];
  try {
    for await (const chunk of response) chunks.push(chunk);
  } catch (cause) {
    throw createTransportError(url, cause);
  }
  return Buffer.concat(chunks).toString();
}

async function readDocument<Value>(
  url: string,
  response: http.IncomingMessage,
  parseJson: (json: never) => Value,
): Promise<Value> {
  const text = await readText(url, response);
  try {
    return parseJson(JSON.parse(text) as never);
  } catch (cause) {
    throw createMalformedError(url, cause);
  }
}

/** Returns the error that an unsuccessful `response` states. */
export async function readError(
  url: string,
  response: http.IncomingMessage,
): Promise<ZincFluxError> {
  const text = await readText(url, response);
  try {
    return createApiError(JSON.parse(text));
  } catch {
    const status = response.statusCode ?? 0;
    const isTransient = status >= 500 || status === 408 || status === 429;
    const createError = isTransient ? createTransportError : createMalformedError;
    return createError(url, `HTTP ${status} has no problem document`);
  }
}
