/** Runs real nodes. The variable ZINC_FLUX is the path of the binary. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Client, type ClientOptions } from "../src/index.js";

export const TIMEOUT_MS = 120_000;
export const PACKAGE_DIRECTORY = fileURLToPath(new URL("../..", import.meta.url));
export const BINARY = process.env.ZINC_FLUX ?? "zinc-flux";
export const runProgram = promisify(execFile);
const WORLD = `
name = "test"
grid = { topology = "grid", column_count = 2, row_count = 2, region_width = 4, region_height = 4 }
ticks = { default_hz = 1 }
quantities = [{ name = "ore", initial_cell_value = 1000 }]
`;

export function readManualExamples(page: string, language: string): string[] {
  const manual = readFileSync(join(PACKAGE_DIRECTORY, "../../docs", page), "utf8");
  return manual
    .split(`\`\`\`${language}\n`)
    .slice(1)
    .map((rest) => rest.slice(0, rest.indexOf("```")));
}

export async function waitUntil(condition: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = performance.now() + TIMEOUT_MS;
  while (!(await condition())) {
    assert.ok(performance.now() < deadline, `the condition is false after ${TIMEOUT_MS} ms`);
    await setTimeout(20);
  }
}

/** A directory with `world.toml`, and the processes and clients that use it until the test ends. */
export class Sandbox {
  readonly directory = mkdtempSync(join(tmpdir(), "zinc-flux-typescript-"));
  readonly clusterPath = join(this.directory, "zinc-flux-data/cluster.json");
  readonly #cleanups: (() => unknown)[] = [];

  constructor(context: TestContext) {
    writeFileSync(join(this.directory, "world.toml"), WORLD);
    context.after(async () => {
      for (const runCleanup of this.#cleanups.reverse()) await runCleanup();
      rmSync(this.directory, { recursive: true });
    });
  }

  runCommand(...args: string[]): Promise<{ stdout: string }> {
    return runProgram(BINARY, args, { cwd: this.directory });
  }

  /** Returns the function that stops the process. */
  startProcess(...args: string[]): () => Promise<unknown> {
    const child = spawn(BINARY, args, { cwd: this.directory, stdio: "ignore" });
    const exit = once(child, "exit");
    const stopProcess = () => {
      child.kill();
      return exit;
    };
    this.#cleanups.push(stopProcess);
    return stopProcess;
  }

  async startCluster(...args: string[]): Promise<() => Promise<unknown>> {
    rmSync(this.clusterPath, { force: true });
    const stopCluster = this.startProcess("up", ...args);
    await waitUntil(() => existsSync(this.clusterPath));
    return stopCluster;
  }

  async createClient(options?: Partial<ClientOptions>): Promise<Client> {
    const defaults = { retryTimeoutMs: TIMEOUT_MS };
    const client = await Client.fromClusterFile(this.clusterPath, { ...defaults, ...options });
    this.#cleanups.push(() => client.close());
    return client;
  }

  readClusterFile(): { token: string; nodes: { pid: number; http_url: string }[] } {
    return JSON.parse(readFileSync(this.clusterPath, "utf8"));
  }

  /** Sends `signal` to the node that leads `region`. A stopped one continues when the test ends. */
  async signalLeader(client: Client, region: number, signal: NodeJS.Signals): Promise<void> {
    let leader: number | undefined;
    await waitUntil(async () => {
      leader = (await client.listRegions())[region]?.leader;
      return leader !== undefined;
    });
    const pid = this.readClusterFile().nodes[leader ?? -1]?.pid;
    assert.ok(pid);
    process.kill(pid, signal);
    if (signal === "SIGSTOP") this.#cleanups.push(() => process.kill(pid, "SIGCONT"));
  }
}

export async function startWorld(context: TestContext, nodeCount: number) {
  const sandbox = new Sandbox(context);
  await sandbox.startCluster("world.toml", "--nodes", String(nodeCount));
  return { sandbox, client: await sandbox.createClient() };
}

export async function collectAll<Element>(elements: AsyncIterable<Element>): Promise<Element[]> {
  const list = [];
  for await (const element of elements) list.push(element);
  return list;
}

/** Returns an object that is strictly equal to a record of the client. */
export function buildRecord<Value>(entries: Record<string, Value>): Record<string, Value> {
  return Object.assign(Object.create(null), entries);
}
