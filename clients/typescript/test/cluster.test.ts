/** Tests against real nodes. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import * as http from "node:http";
import { type AddressInfo, createServer } from "node:net";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import * as zf from "../src/index.js";
import { buildRecord, collectAll, Sandbox, startWorld, waitUntil } from "./cluster.js";

function buildMine(account: number): zf.Operation[] {
  return [{ type: "move", from: { cell: 1 }, to: { account }, quantity: "ore", amount: 1 }];
}

function buildReward(account: number): zf.Operation[] {
  return [{ type: "source", to: { account }, quantity: "ore", amount: 1, reason: "quest" }];
}

function getCode(outcome: unknown): string | undefined {
  return outcome instanceof zf.ApiError ? outcome.problem.code : (outcome as Error).name;
}

/** Returns the URL of a proxy of the node at `url`, which removes the `Upgrade` header. */
async function startPlainProxy(context: TestContext, url: string): Promise<string> {
  const server = http.createServer((request, response) => {
    const { upgrade: _upgrade, connection: _connection, ...headers } = request.headers;
    const forwarded = http.request(
      url + request.url,
      { method: request.method, headers },
      (reply) => reply.pipe(response.writeHead(reply.statusCode ?? 502, reply.headers)),
    );
    request.pipe(forwarded.on("error", () => response.destroy()));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function checkOperations(client: zf.Client): Promise<void> {
  const [account, amount, value] = [2n ** 64n - 1n, 2n ** 63n + 1n, Buffer.from([255, 0])];
  const operations: zf.Operation<bigint>[] = [
    { type: "source", to: { account }, quantity: "ore", amount, reason: "quest" },
    { type: "move", from: { cell: 1 }, to: { account }, quantity: "ore", amount: 5n },
    { type: "sink", from: { account }, quantity: "ore", amount: 3n, reason: "crafting" },
    { type: "require_account", account },
    { type: "put", account, key: "__proto__", value, expectedVersion: 0 },
    { type: "put", key: "weather/é?+", value: Buffer.from("rain") },
    { type: "delete", account, key: "shield" },
    { type: "get", account, key: "__proto__" },
    { type: "carry", account, toRegion: 1 },
  ];
  const [key, memo] = [zf.generateCommandKey(), "order n° 7"];
  const result = await client.executeCommand(0, operations, { key, memo });
  assert.deepEqual(result.outputs.at(-1)?.value, value);
  assert.deepEqual(await client.executeCommand(0, operations, { key, memo }), result);
  const feed = await collectAll(client.iterateFeed(0));
  assert.deepEqual(
    feed.map((entry) => [entry.key, entry.memo, entry.operations]),
    [[key, memo, operations]],
  );
  const { cells } = await client.readCells(0, { quantities: ["ore"], cellCount: 2 });
  assert.deepEqual(cells.ore, BigUint64Array.of(1000n, 995n));
  assert.equal(String((await client.readState(0, "weather/é?+")).value), "rain");

  await waitUntil(async () => (await client.locateAccount(account)).region === 1);
  const state = await client.getAccount(1, account);
  assert.deepEqual(state, await client.locateAccount(account));
  assert.deepEqual([state.balances.ore, Object.keys(state.state)], [amount + 2n, ["__proto__"]]);
  await assert.rejects(
    client.executeCommand(0, [{ type: "require_account", account }]),
    (error) => error instanceof zf.RefusedError && error.problem.toRegion === 1,
  );
  const reads = await client.readStates([
    { region: 1, account, key: "absent" },
    { region: 0, account, key: "absent" },
    { region: 0, account: -1, key: "absent" },
  ]);
  assert.deepEqual(reads.map(getCode), ["not_found", "account_moved", "InvalidArgumentError"]);
  const audit = await client.runAudit();
  assert.deepEqual([audit.verdict, audit.quantities.ore?.sources], ["balanced", amount]);
  assert.ok((await client.listAudits()).some(({ epoch }) => epoch === audit.epoch));
}

async function checkTrades(client: zf.Client): Promise<void> {
  await client.executeCommand(3, [...buildMine(2), ...buildMine(2), ...buildMine(2)]);
  const entries = [{ key: "sword" }];
  await client.executeCommand(2, [
    { type: "put", account: 1, key: "sword", value: Uint8Array.of(255) },
    { type: "offer", account: 1, offer: 9, toAccount: 2, giveEntries: entries, take: { ore: 1 } },
  ]);
  await waitUntil(async () => (await client.getAccount(3, 2)).offers.length > 0);
  const [received] = (await client.getAccount(3, 2)).offers;
  assert.ok(received);
  assert.deepEqual((await client.getAccount(2, 1)).madeOffers[0]?.toAccount, 2n);
  const operations: zf.Operation[] = [
    zf.buildAcceptance(2n, received),
    { type: "transfer", account: 2n, toAccount: 1n, amounts: buildRecord({ ore: 2n }), entries },
    { type: "close_account", account: 2n },
  ];
  await client.executeCommand(3, operations);
  const logged = (await client.readFeed(3)).entries.at(-1)?.operations;
  assert.deepEqual(logged?.slice(1), operations.slice(1));
  await waitUntil(async () => (await client.getAccount(2, 1)).balances.ore === 3n);
  const notices = (await client.readFeed(2)).entries.flatMap((entry) => entry.operations);
  assert.ok(notices.some((each) => each.type === "notice" && each.amounts.ore === 2n));
  const cancellation = client.executeCommand(2, [{ type: "cancel_offer", account: 1, offer: 9 }]);
  await assert.rejects(cancellation, /is not open/);
}

async function checkBatches(client: zf.Client): Promise<void> {
  const accounts = Array.from({ length: 2500 }, (_, index) => 100 + index);
  const outcomes = await client.executeCommands([
    { region: 3, operations: [{ type: "require_account", account: 7 }] },
    { region: 3, operations: buildMine(0.5) },
    ...accounts.map((account) => ({ region: 3, operations: buildReward(account) })),
  ]);
  const expectedCodes = [
    "account_not_found",
    "InvalidArgumentError",
    ...accounts.map(() => undefined),
  ];
  assert.deepEqual(outcomes.map(getCode), expectedCodes);
  const summaries = await collectAll(client.iterateAccounts(3));
  assert.deepEqual(
    summaries.map(({ account }) => Number(account)),
    accounts,
  );
  const states = await client.getAccounts(
    accounts.slice(0, 300).map((account) => ({ region: 3, account })),
  );
  assert.ok(states.every((state) => !(state instanceof Error) && state.balances.ore === 1n));
}

for (const usesProxy of [false, true]) {
  test(`every call round-trips exactly ${usesProxy ? "without" : "on"} streams`, async (context) => {
    const { sandbox, client: directClient } = await startWorld(context, 3);
    const urls = [
      await startPlainProxy(context, sandbox.readClusterFile().nodes[0]?.http_url ?? ""),
    ];
    const client = usesProxy
      ? await sandbox.createClient({ urls, routesToLeaders: false })
      : directClient;
    await checkOperations(client);
    await checkTrades(client);
    await checkBatches(client);
  });
}

for (const signal of ["SIGKILL", "SIGSTOP"] as const) {
  test(`commands take effect once while the leader gets ${signal}`, async (context) => {
    const { sandbox, client } = await startWorld(context, 3);
    const followed = (async () => {
      const keys = new Set<string>();
      for await (const entry of client.iterateFeed(0, { follow: true })) {
        assert.ok(!keys.has(entry.key));
        keys.add(entry.key);
        if (entry.operations[0]?.type === "move") return keys.size;
      }
      return 0;
    })();
    let [resultCount, lastCount] = [0, Infinity];
    const runPlayer = async () => {
      while (resultCount < lastCount) {
        await client.executeCommand(0, buildReward(42));
        const minBalance = ++resultCount;
        assert.ok(((await client.getAccount(0, 42)).balances.ore ?? 0n) >= minBalance);
      }
    };
    const players = Promise.all(Array.from({ length: 100 }, runPlayer));
    await waitUntil(() => resultCount >= 200);
    await sandbox.signalLeader(client, 0, signal);
    lastCount = resultCount + 1000;
    await players;
    assert.equal((await client.getAccount(0, 42)).balances.ore, BigInt(resultCount));
    await client.executeCommand(0, buildMine(42));
    assert.equal(await followed, resultCount + 1);
  });
}

test("a client follows a salvage, and never returns to the old world", async (context) => {
  const sandbox = new Sandbox(context);
  const [dataDirectory, oldDirectory] = [
    join(sandbox.directory, "zinc-flux-data"),
    join(sandbox.directory, "old"),
  ];
  await (await sandbox.startCluster("world.toml", "--nodes", "1"))();
  cpSync(dataDirectory, oldDirectory, { recursive: true });
  let stopCluster = await sandbox.startCluster();
  const client = await sandbox.createClient();
  const singleAttemptClient = await sandbox.createClient({ retryTimeoutMs: 0 });
  const options = { key: zf.generateCommandKey() };
  const result = await client.executeCommand(0, buildMine(42), options);
  await sandbox.runCommand("salvage", "--output", "backup");
  await stopCluster();

  stopCluster = await sandbox.startCluster("--restore", "backup");
  assert.deepEqual(await client.executeCommand(0, buildMine(42), options), result);
  await singleAttemptClient.listRegions();
  await stopCluster();

  rmSync(dataDirectory, { recursive: true });
  cpSync(oldDirectory, dataDirectory, { recursive: true });
  await sandbox.startCluster();
  const expected = { name: "UnavailableError", message: /does not succeed/ };
  await assert.rejects(singleAttemptClient.listRegions(), expected);
  await assert.rejects(singleAttemptClient.executeCommand(0, buildMine(42)), expected);
});

async function findFreePort(): Promise<string> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return String(port);
}

test("HTTPS needs the cluster's authority", async (context) => {
  const sandbox = new Sandbox(context);
  const ports = ["--http-port", await findFreePort(), "--peer-port", await findFreePort()];
  await sandbox.runCommand("configure", "localhost", "--data-dir", sandbox.directory, ...ports);
  const configPath = join(sandbox.directory, "zinc-flux-data/config/node-0/node.toml");
  writeFileSync(configPath, readFileSync(configPath, "utf8").replaceAll("[::]", "127.0.0.1"));
  sandbox.startProcess("node", "run", "--config", configPath);
  await sandbox.runCommand("init", "world.toml");
  assert.match(sandbox.readClusterFile().nodes[0]?.http_url ?? "", /^https:/);

  const client = await sandbox.createClient();
  await client.executeCommand(0, buildMine(42));
  assert.equal((await client.getAccount(0, 42)).balances.ore, 1n);
  const stranger = await sandbox.createClient({ caCertificate: undefined, retryTimeoutMs: 0 });
  const expected = { name: "UnavailableError", message: /certificate/ };
  await assert.rejects(stranger.executeCommand(0, buildMine(42)), expected);
  const intruder = await sandbox.createClient({ token: "unknown" });
  await assert.rejects(intruder.executeCommand(0, buildMine(42)), /HTTP 401/);
});
