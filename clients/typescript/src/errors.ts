/** The client's errors. After any but `OutcomeUnknownError`, the call had no effect. */

/** An RFC 9457 problem document. */
export interface Problem {
  readonly status: number;
  /** A stable identifier, such as `insufficient_balance`. */
  readonly code: string;
  readonly detail: string;
  /** The index of the refused operation. */
  readonly operationIndex: number | undefined;
  /** The region that holds a moved account, or the heir of a removed region. */
  readonly toRegion: number | undefined;
  readonly retryAfterMs: number | undefined;
}

/** The base class of every failed call. */
export class ZincFluxError extends Error {
  override name = "ZincFluxError";
}

/** A setting or an argument is invalid, so nothing was sent. */
export class InvalidArgumentError extends ZincFluxError {
  override name = "InvalidArgumentError";
}

/** A node answered with `problem`. */
export class ApiError extends ZincFluxError {
  override name = "ApiError";
  readonly problem: Problem;

  constructor(problem: Problem) {
    super(`${problem.detail} (HTTP ${problem.status})`);
    this.problem = problem;
  }
}

/** The region's state does not permit the command. Another try needs a new key. */
export class RefusedError extends ApiError {
  override name = "RefusedError";
}

/** No node gave a final answer within `retryTimeoutMs`. */
export class UnavailableError extends ZincFluxError {
  override name = "UnavailableError";
}

/** The request was shed, because its region or the client has more work than it can do. */
export class OverloadedError extends UnavailableError {
  override name = "OverloadedError";
}

/** The command may have taken effect. Only a retry with `key` is safe. */
export class OutcomeUnknownError extends ZincFluxError {
  override name = "OutcomeUnknownError";
  readonly key: string;

  constructor(key: string, cause: Error) {
    super(`the outcome of the command with key ${key} is unknown: ${cause.message}`, { cause });
    this.key = key;
  }
}

/** The response is not a document of this API. */
export class MalformedResponseError extends ZincFluxError {
  override name = "MalformedResponseError";
}

/** The call's `signal` was aborted. Its reason is the `cause`. */
export class AbortError extends ZincFluxError {
  override name = "AbortError";

  constructor(cause: unknown) {
    super("the call was aborted", { cause });
  }
}

/** The client is closed. */
export class ClientClosedError extends ZincFluxError {
  override name = "ClientClosedError";

  constructor() {
    super("the client is closed");
  }
}

/** The region no longer retains the next entry of its feed, or has discarded the last one. */
export class FeedGapError extends ZincFluxError {
  override name = "FeedGapError";
}
