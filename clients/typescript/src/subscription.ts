/**
 * Subscriptions to live cell values.
 *
 * Invariant: every update is applied as it arrives, so a slow caller gets the latest values and no
 * backlog.
 */

import type { IncomingMessage } from "node:http";
import { checkUint32, createArgumentError, MessageSplitter } from "./bytes.js";
import { type LiveRegion, UpdateDecoder } from "./cell-updates.js";
import { MalformedResponseError } from "./errors.js";
import { createMalformedError } from "./failures.js";
import { checkObject } from "./fields.js";
import { watchSignal } from "./signals.js";
import type { Transport } from "./transport.js";

/** A node sends its first update within about a second, and then at least two per second. */
const IDLE_TIMEOUT_MS = 2000;
/** A node that accepts a subscription and then ends it gets no immediate further one. */
const RECONNECT_DELAY_MS = 10;

export interface SubscriptionRequest {
  /** The most updates of a region per second, from 0.1 to 60. */
  readonly rateHz: number;
  readonly quantities: readonly string[];
  readonly regions: readonly {
    readonly region: number;
    readonly ranges: readonly { readonly firstCell: number; readonly cellCount: number }[];
  }[];
}

function mapObjects<Input, Output>(
  name: string,
  elements: readonly Input[],
  convertElement: (element: Input) => Output,
): Output[] {
  if (!Array.isArray(elements)) throw createArgumentError(name, elements, "an array");
  for (const element of elements) checkObject(`an element of ${name}`, element);
  return elements.map(convertElement);
}

function prepareRequest(request: SubscriptionRequest) {
  checkObject("request", request);
  const { rateHz, quantities, regions } = request;
  if (!Number.isFinite(rateHz)) throw createArgumentError("rateHz", rateHz, "a finite number");
  if (!Array.isArray(quantities)) throw createArgumentError("quantities", quantities, "an array");
  const selections = mapObjects("regions", regions, ({ region, ranges }) => ({
    region: checkUint32("region", region),
    ranges: mapObjects("ranges", ranges, (range) => ({
      first_cell: checkUint32("firstCell", range.firstCell),
      cell_count: checkUint32("cellCount", range.cellCount),
    })),
  }));
  const sizes = selections.map(({ region, ranges }) => ({
    region,
    cellCount: ranges.reduce((sum, range) => sum + range.cell_count, 0),
  }));
  return {
    body: JSON.stringify({ rate_hz: rateHz, quantities, regions: selections }),
    decoder: new UpdateDecoder([...quantities], sizes),
  };
}

/** Publishes the updates of `response` until it fails. */
async function readUpdates(
  url: string,
  response: IncomingMessage,
  decoder: UpdateDecoder,
  publishUpdate: (update: LiveRegion[]) => void,
): Promise<never> {
  const splitter = new MessageSplitter();
  for await (const chunk of response) {
    try {
      for (const body of splitter.splitChunk(chunk)) {
        const update = decoder.applyMessage(body);
        if (update !== undefined) publishUpdate(update);
      }
    } catch (cause) {
      throw createMalformedError(url, cause);
    }
  }
  throw new Error("the node ended the subscription");
}

/** Each connection that has delivered an update restarts the retry timeout. */
async function readConnections(
  transport: Transport,
  { body, decoder }: ReturnType<typeof prepareRequest>,
  signal: AbortSignal,
  publishUpdate: (update: LiveRegion[]) => void,
): Promise<never> {
  const request = { path: "/v1/subscriptions", body, timeoutMs: IDLE_TIMEOUT_MS, signal };
  for (;;) {
    await transport.runWithRetries(request, async (url, attempt) => {
      let hasUpdate = false;
      const response = await transport.openResponse(url, attempt);
      await readUpdates(url, response, decoder, (update) => {
        hasUpdate = true;
        publishUpdate(update);
      }).catch((error) => {
        if (!hasUpdate || error instanceof MalformedResponseError) throw error;
        transport.routes.recordFailure(url);
      });
    });
    await transport.waitForDelay(RECONNECT_DELAY_MS, signal);
  }
}

export async function* iterateUpdates(
  transport: Transport,
  request: SubscriptionRequest,
  signal: AbortSignal | undefined,
): AsyncGenerator<LiveRegion[], void> {
  transport.checkInterruption(signal);
  const [prepared, closer] = [prepareRequest(request), new AbortController()];
  const stopWatching = signal && watchSignal(signal, () => closer.abort(signal.reason));
  let latest: LiveRegion[] | Error | undefined;
  let resumeCaller = () => {};
  const publishUpdate = (update: LiveRegion[] | Error) => {
    latest = update;
    resumeCaller();
  };
  readConnections(transport, prepared, closer.signal, publishUpdate).catch(publishUpdate);
  try {
    for (;;) {
      const update = latest;
      latest = undefined;
      if (update instanceof Error) throw update;
      if (update !== undefined) {
        yield update;
        continue;
      }
      await new Promise<void>((resolve) => {
        resumeCaller = resolve;
      });
    }
  } finally {
    stopWatching?.();
    closer.abort();
  }
}
