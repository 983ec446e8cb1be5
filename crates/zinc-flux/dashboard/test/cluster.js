// Runs clusters of real processes. ZINC_FLUX is the path of the binary.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

/**
 * @import {TestContext} from "node:test"
 * @typedef {{pid: number, http_url: string, command: string[]}} ClusterNode
 * @typedef {{token: string, nodes: ClusterNode[], hosts?: {pid: number}[]}} ClusterFile
 */

const PROGRAM = process.env.ZINC_FLUX ?? "zinc-flux";
export const TIMEOUT_MS = 180000;

/** @param {() => boolean | Promise<boolean>} condition */
export async function waitUntil(condition, describeState = async () => `${condition} is false`) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await condition())) {
    if (Date.now() > deadline) assert.fail(`after ${TIMEOUT_MS} ms, ${await describeState()}`);
    await sleep(100);
  }
}

export class LocalCluster {
  /** @type {(() => Promise<unknown>)[]} */
  #stopFunctions = [];

  /** @param {string} directory */
  constructor(directory) {
    this.directory = directory;
    this.authorityPath = join(directory, "data", "config", "ca.pem");
  }

  /** @param {TestContext} context */
  static async create(context) {
    const cluster = new LocalCluster(await mkdtemp(join(tmpdir(), "zinc-flux-dashboard-")));
    context.after(async () => {
      await cluster.#stopProcesses();
      await rm(cluster.directory, { recursive: true });
    });
    return cluster;
  }

  /**
   * Creates or resumes the cluster.
   * @param {string[]} options Further arguments of `up`.
   * @param {string} [worldText]
   * @returns {Promise<ClusterFile>}
   */
  async startNodes(options, worldText) {
    if (worldText) await writeFile(join(this.directory, "world.toml"), worldText);
    const clusterPath = join(this.directory, "data", "cluster.json");
    await rm(clusterPath, { force: true });
    const command = [PROGRAM, "up", "--data-dir", "data", ...options];
    const child = this.spawnProcess(worldText ? [...command, "world.toml"] : command, "inherit");
    await waitUntil(() => existsSync(clusterPath) || child.exitCode !== null);
    return JSON.parse(await readFile(clusterPath, "utf8"));
  }

  /**
   * Restarts the cluster with HTTPS, which a node serves unless it listens on loopback only.
   * @param {ClusterFile} clusterFile
   */
  async enableHttps({ nodes }) {
    await this.#stopProcesses();
    for (const { command, http_url: url } of nodes) {
      const path = command[command.indexOf("--config") + 1];
      const { host, port } = new URL(url);
      const text = (await readFile(path, "utf8"))
        .replace(`"${url}"`, `"https://${host}"`)
        .replace(`listen_address = "${host}"`, `listen_address = "0.0.0.0:${port}"`);
      await writeFile(path, text);
    }
    return this.startNodes([]);
  }

  /**
   * @param {string[]} command
   * @param {"inherit" | "ignore"} errorOutput
   */
  spawnProcess([program, ...options], errorOutput = "ignore") {
    const child = spawn(program, options, {
      cwd: this.directory,
      stdio: ["ignore", "ignore", errorOutput],
    });
    const exit = once(child, "exit");
    this.#stopFunctions.push(() => {
      child.kill();
      return exit;
    });
    return child;
  }

  /** @param {string} command The arguments of `zinc-flux`. */
  runCommand(command) {
    const options = [...command.split(" "), "--cluster=data/cluster.json"];
    return promisify(execFile)(PROGRAM, options, { cwd: this.directory });
  }

  async #stopProcesses() {
    await Promise.all(this.#stopFunctions.splice(0).map((stopProcess) => stopProcess()));
  }
}
