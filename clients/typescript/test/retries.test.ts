/** Tests retries, backpressure and unknown outcomes against fake nodes. */

import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import * as zf from "../src/index.js";
import { waitUntil } from "./cluster.js";
import { createClient, FakeNode, type ReceivedCommand, sendReply } from "./fake-node.js";

const OPERATIONS: zf.Operation[] = [{ type: "require_account", account: 1 }];

function buildCommands(count: number, getRegion = (_index: number) => 0): zf.Command[] {
  return Array.from({ length: count }, (_, index) => ({
    region: getRegion(index),
    operations: OPERATIONS,
  }));
}

function countNames(outcomes: unknown[]): Record<string, number> {
  const counts: Record<string, number> = {};
  for (const outcome of outcomes) {
    const name = outcome instanceof Error ? outcome.name : "result";
    counts[name] = (counts[name] ?? 0) + 1;
  }
  return counts;
}

const ignoreCommand = () => {};
const applyCommand = (command: ReceivedCommand) => command.sendResult(command.region);

const FAILURE_CASES: [statuses: (number | "close")[], expectedName: string][] = [
  [[409], "RefusedError"],
  [[400], "ApiError"],
  [[410], "OutcomeUnknownError"],
  [[429, 408, 403], "ApiError"],
  [[503, 409], "RefusedError"],
  [[503, 422], "ApiError"],
  [[503, 401], "OutcomeUnknownError"],
  [[503, 429, 404], "OutcomeUnknownError"],
  [["close", 400], "OutcomeUnknownError"],
];

for (const [statuses, name] of FAILURE_CASES) {
  test(`attempts that get ${statuses.join(", ")} end with ${name}`, async (context) => {
    const node = await FakeNode.startNode(context, (command) => {
      const status = statuses[node.commands.length - 1];
      if (typeof status === "number") command.sendProblem(status);
      else command.socket.destroy();
    });
    const error = await createClient(context, [node])
      .executeCommand(0, OPERATIONS)
      .catch((each) => each);
    assert.equal(error.name, name);
    const key = error instanceof zf.OutcomeUnknownError ? error.key : node.commands[0]?.key;
    assert.deepEqual(
      node.commands.map((command) => command.key),
      statuses.map(() => key),
    );
  });
}

test("a silent region's commands repeat on another node, and the first result counts", async (context) => {
  let silentNode: FakeNode | undefined;
  const nodes: FakeNode[] = [];
  for (const index of [0, 1]) {
    const node = await FakeNode.startNode(context, (command) => {
      silentNode ??= nodes[index];
      if (silentNode !== nodes[index])
        command.sendResult(Number.parseInt(command.key.slice(-4), 16));
    });
    nodes.push(node);
  }
  const commands = buildCommands(1000).map((command) => ({
    ...command,
    key: zf.generateCommandKey(),
  }));
  const client = createClient(context, nodes);
  const expected = commands.map(({ key }) => ({
    tick: Number.parseInt(key.slice(-4), 16),
    outputs: [],
  }));
  assert.deepEqual(await client.executeCommands(commands), expected);
});

test("a leader hint redirects the region", async (context) => {
  const leader = await FakeNode.startNode(context, applyCommand);
  const follower = await FakeNode.startNode(context, (command) => {
    sendReply(command.socket, 2, 0, JSON.stringify({ region: 0, url: leader.url }));
    applyCommand(command);
  });
  const client = createClient(context, [follower]);
  await client.executeCommand(0, OPERATIONS);
  await client.executeCommand(0, OPERATIONS);
  assert.equal(leader.commands.length, 1);
});

test("an overloaded region gets few retries, and sheds its commands without effect", async (context) => {
  const node = await FakeNode.startNode(context, (command) =>
    command.sendProblem(429, "not_admitted"),
  );
  const client = createClient(context, [node], { retryTimeoutMs: Infinity });
  const startTime = performance.now();
  assert.deepEqual(countNames(await client.executeCommands(buildCommands(2000))), {
    OverloadedError: 2000,
  });
  // The smallest window has 16 commands, and each waits for at least 24 ms.
  assert.ok(node.commands.length <= 2000 + 16 * ((performance.now() - startTime) / 24 + 1));
  node.handleCommand = applyCommand;
  assert.deepEqual(countNames(await client.executeCommands(buildCommands(2000))), { result: 2000 });
});

test("a stalled region fills the client, and blocks no other region", async (context) => {
  const node = await FakeNode.startNode(
    context,
    (command) => command.region && applyCommand(command),
  );
  const client = createClient(context, [node], { maxPendingCommandCount: 128 });
  const stalled = client.executeCommands(buildCommands(200));
  await assert.rejects(client.executeCommand(0, OPERATIONS), zf.OverloadedError);
  const outcomes = await client.executeCommands(buildCommands(1000, (index) => 1 + (index % 500)));
  assert.deepEqual(countNames(outcomes), { result: 1000 });
  client.close();
  assert.deepEqual(countNames(await stalled), { OutcomeUnknownError: 128, ClientClosedError: 72 });
  await assert.rejects(client.executeCommand(1, OPERATIONS), zf.ClientClosedError);
  await assert.rejects(client.listRegions(), zf.ClientClosedError);
});

test("a batch stops sending to a region that stays unavailable", async (context) => {
  const node = await FakeNode.startNode(context, (command) => command.sendProblem(503));
  const client = createClient(context, [node], { maxPendingCommandCount: 64, retryTimeoutMs: 100 });
  const expected = { OutcomeUnknownError: 64, OverloadedError: 936 };
  assert.deepEqual(countNames(await client.executeCommands(buildCommands(1000))), expected);
});

test("the gets of a stalled region stay below the limit of the main stream", async (context) => {
  const node = await FakeNode.startNode(
    context,
    (command) => command.region && applyCommand(command),
  );
  const client = createClient(context, [node]);
  const operations: zf.Operation[] = [{ type: "get", key: "name" }];
  void client.executeCommands(Array(1000).fill({ region: 0, operations }));
  await client.executeCommand(1, OPERATIONS);
  const mainSocket = node.commands.find(({ region }) => region === 1)?.socket;
  const gets = node.commands.filter(({ region, socket }) => region === 0 && socket === mainSocket);
  assert.equal(gets.length, 255);
});

test("an abort is definite only before the command is sent", async (context) => {
  const node = await FakeNode.startNode(context, ignoreCommand);
  const client = createClient(context, [node]);
  const [early, late] = [new AbortController(), new AbortController()];
  const unsent = client.executeCommand(1, OPERATIONS, { signal: early.signal });
  early.abort("reason");
  await assert.rejects(unsent, { name: "AbortError", cause: "reason" });

  const options = { signal: late.signal };
  const calls = [
    client.executeCommands(buildCommands(20), options),
    client.executeCommand(0, OPERATIONS, options).catch((error) => [error]),
    client.listRegions(options).catch((error) => [error]),
  ];
  await waitUntil(() => node.commands.length === 21);
  assert.ok(node.commands.every(({ region }) => region === 0));
  late.abort();
  assert.deepEqual(countNames((await Promise.all(calls)).flat()), {
    OutcomeUnknownError: 21,
    AbortError: 1,
  });
  await waitUntil(() => getEventListeners(late.signal, "abort").length === 0);
});

test("a batch copies each command, and sends none if its iterator throws", async (context) => {
  const node = await FakeNode.startNode(context, applyCommand);
  const client = createClient(context, [node]);
  function* generateCommands(throws: boolean) {
    const command = { region: 0, operations: OPERATIONS };
    for (; command.region < 3; command.region++) yield command;
    if (throws) throw new RangeError("test");
  }
  await assert.rejects(client.executeCommands(generateCommands(true)), RangeError);
  await client.executeCommands(generateCommands(false));
  assert.deepEqual(
    node.commands.map(({ region }) => region),
    [0, 1, 2],
  );
});

test("a malformed reply leaves the outcome unknown", async (context) => {
  const node = await FakeNode.startNode(context, ({ socket }) => sendReply(socket, 0, 0, "short"));
  const error = await createClient(context, [node])
    .executeCommand(0, OPERATIONS)
    .catch((each) => each);
  assert.ok(
    error instanceof zf.OutcomeUnknownError && error.cause instanceof zf.MalformedResponseError,
  );
});
