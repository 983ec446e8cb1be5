/**
 * Turns calls into pending requests, and their outcomes into promises.
 *
 * Invariant: a batch is encoded before any of it is sent, and never rejects afterwards, so the caller
 * learns the outcome of every command that may have run.
 */

import { Batch, type EncodedRequest } from "./batch.js";
import type { StreamKind } from "./connection.js";
import { Dispatcher } from "./dispatcher.js";
import { AbortError, InvalidArgumentError, ZincFluxError } from "./errors.js";
import { KeyGenerator } from "./keys.js";
import { createQueueFullError, type OutcomeSink, PendingRequest } from "./pending.js";
import { watchSignal } from "./signals.js";
import type { Transport } from "./transport.js";

export class Submitter {
  readonly #transport: Transport;
  readonly #dispatcher: Dispatcher;
  readonly #keys = new KeyGenerator();

  constructor(transport: Transport, kind: StreamKind) {
    this.#transport = transport;
    this.#dispatcher = new Dispatcher(transport, kind);
  }

  failRequests(cause: ZincFluxError): void {
    this.#dispatcher.failRequests(cause);
  }

  #submitRequest(encoded: EncodedRequest, sink: OutcomeSink, index: number): PendingRequest {
    const payload =
      "operations" in encoded
        ? { command: encoded, key: encoded.key ?? this.#keys.generateKey(encoded.region) }
        : { read: encoded };
    const request = new PendingRequest(payload, sink, index);
    this.#dispatcher.submitRequest(request);
    return request;
  }

  executeRequest<Value>(
    encodeRequest: () => EncodedRequest,
    signal: AbortSignal | undefined,
  ): Promise<Value> {
    return new Promise((resolve, reject) => {
      const encoded = encodeRequest();
      this.#transport.checkInterruption(signal);
      if (!this.#dispatcher.hasCapacity(encoded.region)) throw createQueueFullError(encoded.region);
      const stopWatching =
        signal && watchSignal(signal, () => request.reportFailure(new AbortError(signal.reason)));
      const acceptOutcome = (_: number, outcome: unknown) => {
        stopWatching?.();
        if (outcome instanceof ZincFluxError) reject(outcome);
        else resolve(outcome as Value);
      };
      const request = this.#submitRequest(encoded, { acceptOutcome }, 0);
    });
  }

  /** Returns one result or error for each of `inputs`, in order. */
  async executeBatch<Input, Value>(
    inputs: Iterable<Input>,
    encodeRequest: (input: Input) => EncodedRequest,
    signal: AbortSignal | undefined,
  ): Promise<(Value | ZincFluxError)[]> {
    const batch = new Batch(this.#transport.settings.retryTimeoutMs);
    for (const input of inputs) {
      try {
        batch.addRequest(encodeRequest(input));
      } catch (error) {
        if (!(error instanceof InvalidArgumentError)) throw error;
        batch.addFailure(error);
      }
    }
    const stopWatching =
      signal && watchSignal(signal, () => batch.failPendingRequests(new AbortError(signal.reason)));
    let interruption: ZincFluxError | undefined;
    do {
      interruption = this.#transport.findInterruption(signal);
      if (interruption) continue;
      batch.submitRequests(
        (region) => this.#dispatcher.hasCapacity(region),
        (encoded, sink, index) => this.#submitRequest(encoded, sink, index),
      );
    } while (await batch.waitForOutcome());
    stopWatching?.();
    return batch.takeOutcomes(interruption) as (Value | ZincFluxError)[];
  }
}
