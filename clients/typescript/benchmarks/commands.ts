/**
 * Measures the client against a running world whose region 0 has the quantity `ore`.
 *
 * Usage: npx tsc && node build/benchmarks/commands.js zinc-flux-data/cluster.json
 */

import assert from "node:assert/strict";
import { Client, type Operation } from "../src/index.js";

const CONCURRENCY = 4000;
const BATCH_LENGTH = 50_000;
const ACCOUNT = 42n;

const client = await Client.fromClusterFile(process.argv[2] ?? "zinc-flux-data/cluster.json");

function buildOperations(): Operation[] {
  return [
    { type: "source", to: { account: ACCOUNT }, quantity: "ore", amount: 1n, reason: "load" },
  ];
}

async function runTasks(count: number, taskCount: number, call: () => Promise<unknown>) {
  const runTask = async () => {
    for (let index = 0; index < count / taskCount; index++) await call();
  };
  await Promise.all(Array.from({ length: taskCount }, runTask));
}

async function runBatch<Input>(build: () => Input, call: (inputs: Input[]) => Promise<unknown[]>) {
  const outcomes = await call(Array.from({ length: BATCH_LENGTH }, build));
  assert.ifError(outcomes.find((outcome) => outcome instanceof Error));
}

const readBalance = async () => (await client.getAccount(0, ACCOUNT)).balances.ore ?? 0n;
const executeOne = () => client.executeCommand(0, buildOperations());
const executeBatch = () =>
  runBatch(
    () => ({ region: 0, operations: buildOperations() }),
    (commands) => client.executeCommands(commands),
  );
const readBatch = () =>
  runBatch(
    () => ({ region: 0, account: ACCOUNT }),
    (accounts) => client.getAccounts(accounts),
  );

async function measureCase(name: string, count: number, run: (count: number) => Promise<void>) {
  const [startBalance, startUsage] = [await readBalance(), process.cpuUsage()];
  const startTime = performance.now();
  await run(count);
  const rate = (count * 1000) / (performance.now() - startTime);
  const { user, system } = process.cpuUsage(startUsage);
  assert.equal((await readBalance()) - startBalance, BigInt(name.startsWith("get") ? 0 : count));
  console.log(
    `${name}: ${rate.toFixed(0)}/s, ${((user + system) / count).toFixed(1)} µs of CPU each`,
  );
}

await runTasks(CONCURRENCY, CONCURRENCY, executeOne);
await measureCase("executeCommand, one task", 500, (count) => runTasks(count, 1, executeOne));
await measureCase("executeCommand, many tasks", 1e6, (count) =>
  runTasks(count, CONCURRENCY, executeOne),
);
await measureCase("executeCommands", 1e6, (count) =>
  runTasks(count / BATCH_LENGTH, 1, executeBatch),
);
await measureCase("getAccount, many tasks", 1e6, (count) =>
  runTasks(count, CONCURRENCY, readBalance),
);
await measureCase("getAccounts", 1e6, (count) => runTasks(count / BATCH_LENGTH, 1, readBatch));
