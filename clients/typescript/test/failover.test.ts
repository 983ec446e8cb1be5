/** Tests when a region leaves a node that still answers pings. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type * as zf from "../src/index.js";
import { HedgeBudget } from "../src/window.js";
import { createClient, FakeNode, type ReceivedCommand } from "./fake-node.js";

const OPERATIONS: zf.Operation[] = [{ type: "require_account", account: 1 }];

/** Starts two nodes. The first to get a command calls `handleCommand`, and the other applies all. */
async function startNodes(context: TestContext, handleCommand: (command: ReceivedCommand) => void) {
  let firstIndex: number | undefined;
  const startNode = (index: number) =>
    FakeNode.startNode(context, (command) => {
      firstIndex ??= index;
      if (firstIndex === index) handleCommand(command);
      else command.sendResult(2);
    });
  return [await startNode(0), await startNode(1)];
}

test("hedges are limited to a burst, and then to a rate", () => {
  const budget = new HedgeBudget();
  const countTokens = (time: number) =>
    Array.from({ length: 1000 }, () => budget.takeToken(time)).filter(Boolean).length;
  assert.deepEqual([0, 2000, 1_000_000].map(countTokens), [256, 16, 256]);
});

for (const [code, expectedTick] of [
  ["account_unresolved", 1],
  ["overloaded", 1],
  ["unavailable", 2],
] as const) {
  test(`without a budget, the retry after ${code} goes to node ${expectedTick}`, async (context) => {
    context.mock.method(HedgeBudget.prototype, "takeToken", () => false);
    let attemptCount = 0;
    const nodes = await startNodes(context, (command) =>
      attemptCount++ === 0 ? command.sendProblem(503, code) : command.sendResult(1),
    );
    const result = await createClient(context, nodes).executeCommand(0, OPERATIONS);
    assert.equal(result.tick, expectedTick);
  });
}

for (const [description, commandAttemptTimeoutMs, answersPings, expectedTick] of [
  ["stays on a node that answers pings", 60_000, true, 1],
  ["leaves a node whose ping is overdue", 60_000, false, 2],
  ["leaves its node after the longest timeout", 500, true, 2],
] as const) {
  test(`without a budget, a silent region ${description}`, async (context) => {
    context.mock.method(HedgeBudget.prototype, "takeToken", () => false);
    const nodes = await startNodes(context, (command) => {
      if (!answersPings) command.socket.pause();
      if (expectedTick === 1) setTimeout(() => command.sendResult(1), 1000);
    });
    const client = createClient(context, nodes, { commandAttemptTimeoutMs });
    assert.equal((await client.executeCommand(0, OPERATIONS)).tick, expectedTick);
  });
}
