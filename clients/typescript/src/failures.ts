/** Classifies the errors of attempts, and spaces their retries. */

import {
  ApiError,
  MalformedResponseError,
  OverloadedError,
  type Problem,
  RefusedError,
  UnavailableError,
  ZincFluxError,
} from "./errors.js";

export const NOT_ADMITTED = "not_admitted";
const RETRYABLE_STATUSES = new Set([408, 429, 502, 503, 504]);
const INITIAL_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 500;

export interface ProblemJson {
  status: number;
  code: string;
  detail: string;
  operation_index?: number;
  to_region?: number;
  retry_after_ms?: number;
}

export function createApiError(json: ProblemJson): ApiError {
  if (typeof json.status !== "number" || typeof json.code !== "string") {
    throw new TypeError("the problem document lacks status or code");
  }
  return new (json.status === 409 ? RefusedError : ApiError)({
    status: json.status,
    code: json.code,
    detail: json.detail,
    operationIndex: json.operation_index,
    toRegion: json.to_region,
    retryAfterMs: json.retry_after_ms,
  });
}

export function createTransportError(url: string, cause: unknown): ZincFluxError {
  if (cause instanceof ZincFluxError) return cause;
  // An attempt at several addresses fails with an empty message.
  const first = cause instanceof AggregateError ? cause.errors[0] : cause;
  return new UnavailableError(`no response from ${url}: ${describeCause(first)}`, { cause });
}

export function createMalformedError(url: string, cause: unknown): MalformedResponseError {
  const message = `the response of ${url} is malformed: ${describeCause(cause)}`;
  return new MalformedResponseError(message, { cause });
}

function describeCause(cause: unknown): string {
  return cause instanceof Error ? cause.message : String(cause);
}

export function findProblem(error: ZincFluxError): Problem | undefined {
  return error instanceof ApiError ? error.problem : undefined;
}

/** Returns whether the same request may succeed later or on another node. */
export function isRetryable(error: ZincFluxError): boolean {
  return (
    error instanceof UnavailableError || RETRYABLE_STATUSES.has(findProblem(error)?.status ?? 0)
  );
}

/** Returns whether a region has stored `error` under the key, so that it covers every attempt. */
export function isFinalOutcome(error: ZincFluxError): boolean {
  const problem = findProblem(error);
  const isRemoved = problem?.status === 404 && problem.code === "region_removed";
  return problem?.status === 409 || problem?.status === 422 || isRemoved;
}

/** Returns whether a sent attempt that failed with `error` may have taken effect. */
export function mayHaveExecuted(error: ZincFluxError): boolean {
  const status = findProblem(error)?.status;
  return status === undefined || status === 410 || status >= 500;
}

/** Returns the error of a request whose last attempt failed with `error`. */
export function summarizeFailure(error: ZincFluxError): ZincFluxError {
  if (!(error instanceof ApiError && isRetryable(error))) return error;
  const ErrorClass = error.problem.code === NOT_ADMITTED ? OverloadedError : UnavailableError;
  return new ErrorClass(error.message, { cause: error });
}

export function drawBackoffMs(failureCount: number): number {
  return Math.min(INITIAL_BACKOFF_MS * 2 ** failureCount, MAX_BACKOFF_MS) * (0.5 + Math.random());
}
