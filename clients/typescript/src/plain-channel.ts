/**
 * Carries attempts over plain HTTP, if a proxy refuses the upgrade to a stream.
 *
 * Invariant: a batch holds the attempts of one region, so an unavailable region delays no other.
 */

import { buildCommandJson, type CommandResultJson, parseCommandResult } from "./commands.js";
import { UnavailableError } from "./errors.js";
import { createApiError, createTransportError, type ProblemJson } from "./failures.js";
import type { Attempt } from "./pending.js";
import { Queue } from "./queue.js";
import type { Transport } from "./transport.js";

export const MAX_GET_COUNT = 256;
const MAX_BATCH_COMMAND_COUNT = 1024;
/** A character takes up to 3 bytes, and the node accepts 2 MiB. */
const MAX_BATCH_CHARACTER_COUNT = 600_000;
/** Each read of a batch takes a connection. */
const MAX_BATCH_READ_COUNT = 16;
/** With this many unanswered batches, a region's next one waits. The delay doubles with each. */
const UNDELAYED_BATCH_COUNT = 2;
const INITIAL_BATCH_DELAY_MS = 500;

/** `outcome` is the result or a `ZincFluxError`. An attempt that was not sent had no effect. */
export type AttemptHandler = (attempt: Attempt, outcome: unknown, isSent: boolean) => void;

interface RegionQueue {
  readonly attempts: Queue<Attempt>;
  openBatchCount: number;
  timer: NodeJS.Timeout | undefined;
}

interface BatchJson {
  results: ({ applied: CommandResultJson } | { problem: ProblemJson })[];
}

export class PlainChannel {
  readonly #transport: Transport;
  readonly #url: string;
  readonly #finishAttempt: AttemptHandler;
  readonly #queues = new Map<number, RegionQueue>();

  constructor(transport: Transport, url: string, finishAttempt: AttemptHandler) {
    this.#transport = transport;
    this.#url = url;
    this.#finishAttempt = finishAttempt;
  }

  sendAttempts(attempts: readonly Attempt[]): void {
    for (const attempt of attempts) {
      const { region } = attempt.request;
      const queue = this.#queues.get(region) ?? {
        attempts: new Queue(),
        openBatchCount: 0,
        timer: undefined,
      };
      this.#queues.set(region, queue);
      queue.attempts.pushLast(attempt);
    }
    for (const region of new Set(attempts.map(({ request }) => request.region))) {
      this.#advanceQueue(region, false);
    }
  }

  #advanceQueue(region: number, isOverdue: boolean): void {
    const queue = this.#queues.get(region);
    if (queue === undefined) return;
    const maxBatchCount = isOverdue ? queue.openBatchCount + 1 : UNDELAYED_BATCH_COUNT;
    while (queue.openBatchCount < maxBatchCount && this.#peekAttempt(queue) !== undefined) {
      clearTimeout(queue.timer);
      queue.timer = undefined;
      queue.openBatchCount++;
      const isRead = queue.attempts.peekFirst()?.request.payload.read !== undefined;
      void (isRead ? this.#fetchReads(queue) : this.#postCommands(queue)).then(() => {
        queue.openBatchCount--;
        this.#advanceQueue(region, false);
      });
    }
    if (queue.attempts.peekFirst() !== undefined) {
      const delayMs = INITIAL_BATCH_DELAY_MS * 2 ** (queue.openBatchCount - UNDELAYED_BATCH_COUNT);
      queue.timer ??= setTimeout(() => this.#advanceQueue(region, true), delayMs).unref();
    } else if (queue.openBatchCount === 0) {
      clearTimeout(queue.timer);
      this.#queues.delete(region);
    }
  }

  /** Fails the attempts that have expired in the queue, and returns the next one. */
  #peekAttempt({ attempts }: RegionQueue): Attempt | undefined {
    for (let attempt = attempts.peekFirst(); attempt; attempt = attempts.peekFirst()) {
      if (!attempt.request.isExpired(performance.now(), false)) return attempt;
      attempts.popFirst();
      const error = new UnavailableError("retryTimeoutMs passed while the request was queued");
      this.#finishAttempt(attempt, error, false);
    }
    return undefined;
  }

  async #fetchReads(queue: RegionQueue): Promise<void> {
    const fetches = [];
    while (fetches.length < MAX_BATCH_READ_COUNT) {
      const attempt = this.#peekAttempt(queue);
      const read = attempt?.request.payload.read;
      if (attempt === undefined || read === undefined) break;
      queue.attempts.popFirst();
      const value = this.#transport.fetchFrom(this.#url, read.buildPlainRequest(), read.parseJson);
      const outcome = value.catch((cause) => createTransportError(this.#url, cause));
      fetches.push(outcome.then((each) => this.#finishAttempt(attempt, each, true)));
    }
    await Promise.all(fetches);
  }

  async #postCommands(queue: RegionQueue): Promise<void> {
    const attempts: Attempt[] = [];
    const elements: string[] = [];
    let [characterCount, getCount] = [0, 0];
    while (attempts.length < MAX_BATCH_COMMAND_COUNT) {
      const attempt = this.#peekAttempt(queue);
      const payload = attempt?.request.payload;
      if (attempt === undefined || payload?.command === undefined) break;
      const element = buildCommandJson(payload.command, payload.key);
      characterCount += element.length + 1;
      getCount += attempt.request.getCount;
      const isFull = characterCount > MAX_BATCH_CHARACTER_COUNT || getCount > MAX_GET_COUNT;
      if (isFull && attempts.length > 0) break;
      queue.attempts.popFirst();
      attempts.push(attempt);
      elements.push(element);
    }
    if (attempts.length === 0) return;
    const request = { path: "/v1/commands", body: `{"commands":[${elements.join()}]}` };
    const outcomes = await this.#transport
      .fetchFrom(this.#url, request, (json: BatchJson) => parseBatch(json, attempts.length))
      .catch((cause) => Array(attempts.length).fill(createTransportError(this.#url, cause)));
    for (const [index, attempt] of attempts.entries()) {
      this.#finishAttempt(attempt, outcomes[index], true);
    }
  }
}

function parseBatch({ results }: BatchJson, commandCount: number): unknown[] {
  if (results.length !== commandCount) {
    throw new RangeError(`the batch has ${results.length} results for ${commandCount} commands`);
  }
  return results.map((result) =>
    "applied" in result ? parseCommandResult(result.applied) : createApiError(result.problem),
  );
}
