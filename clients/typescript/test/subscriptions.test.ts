/** Tests subscriptions against the manual and real nodes. */

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { ByteReader, MessageSplitter } from "../src/bytes.js";
import { UpdateDecoder } from "../src/cell-updates.js";
import * as zf from "../src/index.js";
import { collectAll, readManualExamples, startWorld } from "./cluster.js";

const [exampleText = ""] = readManualExamples("subscriptions.md", "hex");
const EXAMPLE = Buffer.from(exampleText.replace(/#.*|\s/g, ""), "hex");
const RANGES = [
  { firstCell: 9, cellCount: 7 },
  { firstCell: 0, cellCount: 7 },
];
const REQUEST = {
  rateHz: 60,
  quantities: ["ore"],
  regions: [0, 1].map((region) => ({ region, ranges: RANGES })),
};

function createDecoder(): UpdateDecoder {
  return new UpdateDecoder(["ore"], [{ region: 2, cellCount: 4 }]);
}

async function waitForCells(updates: AsyncIterator<zf.LiveRegion[], void>, expected: bigint[]) {
  for (;;) {
    const region = (await updates.next()).value?.[0];
    assert.ok(region);
    if (region.cells.ore?.join() === expected.join()) return region;
  }
}

test("the messages of the manual decode, and a later update changes no earlier one", () => {
  const [decoder, bodies] = [createDecoder(), new MessageSplitter().splitChunk(EXAMPLE)];
  const regions = bodies.flatMap((body) => decoder.applyMessage(body) ?? []);
  assert.deepEqual(
    regions.map(({ tick, writerId, cells }) => [tick, writerId, cells.ore?.join()]),
    [
      [9, 42, "1000,995,1000,1300"],
      [12, 42, "1000,990,1000,1300"],
    ],
  );
});

test("a damaged message decodes or throws a RangeError", () => {
  let errorCount = 0;
  for (let offset = 5; offset < 34; offset++) {
    for (let value = 0; value < 256; value++) {
      const body = new ByteReader(Buffer.from(EXAMPLE).fill(value, offset, offset + 1), 4, 34);
      try {
        createDecoder().applyMessage(body);
      } catch (error) {
        assert.ok(error instanceof RangeError);
        errorCount++;
      }
    }
  }
  assert.ok(errorCount > 1000);
});

for (const signal of ["SIGKILL", "SIGSTOP"] as const) {
  test(`values of any size stay exact while the leader gets ${signal}`, async (context) => {
    const { sandbox, client } = await startWorld(context, 3);
    const values: bigint[] = Array(16).fill(1000n);
    async function changeCells(bitCount: number): Promise<bigint[]> {
      const operations: zf.Operation[] = [];
      for (let cell = bitCount % 3; cell < 16; cell += 1 + (bitCount % 3)) {
        const bits = createHash("sha256").update(`${bitCount} ${cell}`).digest().readBigUint64LE();
        const [amount, common] = [
          BigInt.asUintN(bitCount, bits) + 1n,
          { quantity: "ore", reason: "test" },
        ];
        operations.push({ type: "sink", from: { cell }, amount: values[cell] ?? 0n, ...common });
        operations.push({ type: "source", to: { cell }, amount, ...common });
        values[cell] = amount;
      }
      await client.executeCommand(0, operations);
      return [...values.slice(9), ...values.slice(0, 7)];
    }
    // Each client picks a random node, so some lose their own.
    const clients = await Promise.all([0, 1, 2, 3].map(() => sandbox.createClient()));
    const subscriptions = clients.map((each) => each.subscribeCells(REQUEST));
    const waitForAll = async (expected: bigint[]) =>
      new Set(
        (await Promise.all(subscriptions.map((each) => waitForCells(each, expected)))).map(
          ({ writerId }) => writerId,
        ),
      );
    let writerIds = new Set<number>();
    for (let bitCount = 4; bitCount <= 60; bitCount += 4)
      writerIds = await waitForAll(await changeCells(bitCount));
    await sandbox.signalLeader(client, 0, signal);
    for (const id of await waitForAll(await changeCells(8))) assert.ok(!writerIds.has(id));
  });
}

test("a subscription ends at a mistake, an abort and a close, and outlives a removed region", async (context) => {
  const { sandbox, client } = await startWorld(context, 1);
  await assert.rejects(client.subscribeCells({ ...REQUEST, rateHz: 61 }).next(), /rate_hz is 61/);
  for (const [fields, message] of [
    [{ rateHz: Number.NaN }, /^rateHz is NaN/],
    [{ regions: undefined }, /^regions is undefined/],
    [{ regions: [{ region: 0, ranges: [null] }] }, /^an element of ranges is null/],
  ] as const) {
    const updates = client.subscribeCells({ ...REQUEST, ...fields } as never);
    await assert.rejects(updates.next(), { name: "InvalidArgumentError", message });
  }
  const controller = new AbortController();
  const aborted = client.subscribeCells(REQUEST, { signal: controller.signal });
  await aborted.next();
  controller.abort("reason");
  await assert.rejects(collectAll(aborted), { name: "AbortError", cause: "reason" });

  const earlier = client.subscribeCells(REQUEST);
  await earlier.next();
  await sandbox.runCommand("region", "remove", "1", "--into", "3", "--modulo");
  for (const updates of [earlier, client.subscribeCells(REQUEST)]) {
    let regions = (await updates.next()).value;
    while (regions?.[1]?.problem?.code !== "region_removed") regions = (await updates.next()).value;
    assert.equal(regions[0]?.problem, undefined);
  }
  client.close();
  await assert.rejects(collectAll(earlier), zf.ClientClosedError);
});
