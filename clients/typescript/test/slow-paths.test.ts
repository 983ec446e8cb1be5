/** Tests a real node behind a throttling proxy, and a slow name server. */

import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { startWorld } from "./cluster.js";
import { createClient, FakeNode } from "./fake-node.js";

const STEP_BYTES = 512;
const STEP_DURATION_MS = 40;

async function copyBytes(source: Socket, destination: Socket): Promise<void> {
  for await (const chunk of source) {
    for (let offset = 0; offset < chunk.length && !source.destroyed; offset += STEP_BYTES) {
      destination.write(chunk.subarray(offset, offset + STEP_BYTES));
      await setTimeout(STEP_DURATION_MS);
    }
  }
}

test("a slow command and a slow reply outlast the ping timeout", async (context) => {
  const { sandbox } = await startWorld(context, 1);
  const { hostname, port } = new URL(sandbox.readClusterFile().nodes[0]?.http_url ?? "");
  const proxy = createServer((socket) => {
    const node = connect(Number(port), hostname);
    const closeSockets = () => [socket.destroy(), node.destroy()];
    Promise.race([copyBytes(socket, node), copyBytes(node, socket)]).then(
      closeSockets,
      closeSockets,
    );
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close());
  const urls = [`http://127.0.0.1:${(proxy.address() as AddressInfo).port}`];
  const client = await sandbox.createClient({
    urls,
    routesToLeaders: false,
    retryTimeoutMs: 30_000,
  });
  const value = new Uint8Array(64 << 10).fill(7);
  await client.executeCommand(0, [{ type: "put", key: "map", value }]);
  assert.ok(Buffer.from(value).equals((await client.readState(0, "map")).value));
});

test("a lookup may take longer than a silent node", async (context) => {
  const node = await FakeNode.startNode(context, (command) => command.sendResult(1));
  const lookUpHost = dns.lookup;
  const lookup = context.mock.method(dns, "lookup", async (_: string, ...rest: unknown[]) => {
    await setTimeout(5000);
    Reflect.apply(lookUpHost, dns, ["127.0.0.1", ...rest]);
  });
  const urls = [node.url.replace("127.0.0.1", "localhost")];
  const client = createClient(context, [], { urls });
  const result = await client.executeCommand(0, [{ type: "require_account", account: 1 }]);
  assert.equal(result.tick, 1);
  assert.ok(lookup.mock.callCount() > 0);
});
