// Drives the dashboard of real clusters in headless Chromium.
//
// ZINC_FLUX is the path of the binary and CHROMIUM that of the browser. If SCREENSHOT_DIRECTORY is
// set, screenshots are saved there.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

/**
 * @import {TestContext} from "node:test"
 * @import {Page} from "playwright-core"
 */

const TIMEOUT_MS = 180000;
const LARGE_WORLD = `
name = "<img src=x> & co"
grid = { topology = "hexagonal_torus", column_count = 100, row_count = 60, region_width = 4, region_height = 4 }
ticks = { default_hz = 0.1 }
planet = { seed = 7, fast_zones = [{ tick_hz = 1, center = [20, 20], radius = 2 }] }
`;

/** @param {() => boolean | Promise<boolean>} condition */
async function waitUntil(condition) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await condition())) {
    assert(Date.now() < deadline, `${condition} is false after ${TIMEOUT_MS} ms`);
    await sleep(100);
  }
}

/**
 * @param {TestContext} context
 * @param {number} nodeCount
 * @param {string} [worldText]
 * @returns {Promise<{token: string, nodes: {pid: number, http_url: string}[]}>}
 */
async function startCluster(context, nodeCount, worldText) {
  const directory = await mkdtemp(join(tmpdir(), "zinc-flux-dashboard-"));
  const options = ["up", "--nodes", `${nodeCount}`, "--data-dir", "data"];
  if (worldText) {
    await writeFile(join(directory, "world.toml"), worldText);
    options.push("world.toml");
  }
  const child = spawn(process.env.ZINC_FLUX ?? "zinc-flux", options, {
    cwd: directory,
    stdio: ["ignore", "ignore", "inherit"],
  });
  const exit = once(child, "exit");
  context.after(async () => {
    child.kill();
    await exit;
    await rm(directory, { recursive: true });
  });
  const clusterPath = join(directory, "data", "cluster.json");
  await waitUntil(() => existsSync(clusterPath) || child.exitCode !== null);
  return JSON.parse(await readFile(clusterPath, "utf8"));
}

/**
 * @param {string} url
 * @param {(page: Page) => Promise<void>} checkPage
 */
async function visitPage(url, checkPage) {
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM,
    args: ["--disable-gpu", "--disable-quic"],
  });
  try {
    const page = await browser.newPage({ viewport: { width: 1500, height: 820 } });
    page.setDefaultTimeout(TIMEOUT_MS);
    await page.goto(url);
    await checkPage(page);
    assert.deepEqual(await page.pageErrors(), []);
  } finally {
    await browser.close();
  }
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} text
 */
function waitForText(page, selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

/**
 * Waits until cells of many colors cover most of the map.
 * @param {Page} page
 */
function waitForCells(page) {
  return waitUntil(() =>
    page.locator("#map").evaluate((/** @type {HTMLCanvasElement} */ canvas) => {
      const image = canvas
        .getContext("2d")
        ?.getImageData(0, 0, canvas.width || 1, canvas.height || 1);
      const pixels = new Uint32Array(image?.data.buffer ?? []);
      const opaquePixels = pixels.filter((pixel) => pixel >>> 24 === 255);
      return opaquePixels.length > 0.85 * pixels.length && new Set(opaquePixels).size > 100;
    }),
  );
}

/**
 * Runs an audit and returns the verdict and the drifts that the page shows for it.
 * @param {Page} page
 */
async function runAudit(page) {
  const latestCells = page.locator("#audits tr:nth-child(2) td");
  const [response] = await Promise.all([
    page.waitForResponse((response) => response.request().method() === "POST"),
    page.getByText("Audit now").click(),
  ]);
  const { epoch } = await response.json();
  await waitUntil(async () => Number((await latestCells.allTextContents())[0]) >= epoch);
  return (await latestCells.allTextContents()).slice(2);
}

/**
 * @param {Page} page
 * @param {string} name
 */
async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`) });
}

test("shows regions move without drift when the page's own node is killed", async (context) => {
  const { token, nodes } = await startCluster(context, 5);
  await visitPage(nodes[0].http_url, async (page) => {
    await page.getByLabel("Token").fill("wrong");
    await page.keyboard.press("Enter");
    await waitForText(page, "#error", "the token is unknown");
    assert(await page.locator("#dashboard").isHidden());
    await page.getByLabel("Token").fill(token);
    await page.keyboard.press("Enter");
    await waitForCells(page);
    assert.deepEqual(await runAudit(page), ["balanced", "0", "0", "0"]);
    await page.locator("#map").click({ position: { x: 40, y: 60 } });
    await waitForText(page, "#region-details", "Region 0 · leader 0");
    await saveScreenshot(page, "healthy");

    process.kill(nodes[0].pid, "SIGKILL");
    await waitForText(page, "#nodes", "down");
    await waitForText(page, "#region-details", /Region 0 · leader [1-4]/);
    assert.deepEqual(await runAudit(page), ["balanced", "0", "0", "0"]);
    await saveScreenshot(page, "failover");

    for (const { pid } of nodes.slice(1, -1)) process.kill(pid, "SIGKILL");
    await waitForText(page, "#problems li", /Region \d+: .*zinc-flux region recover/);
    await page.getByLabel("Overlay").selectOption("escrow");
    await saveScreenshot(page, "blocked");
  });
});

test("maps 6,000 regions and shows names as text", async (context) => {
  const { token, nodes } = await startCluster(context, 1, LARGE_WORLD);
  await visitPage(`${nodes[0].http_url}/#token=${token}`, async (page) => {
    await waitForText(page, "#summary", "<img src=x> & co · 6000 regions");
    assert(!page.url().includes(token));
    await page.getByLabel("Overlay").selectOption("tick_rate");
    await waitForCells(page);
    await saveScreenshot(page, "large");

    for (let step = 0; step < 3; step++) await page.getByLabel("Zoom in").click();
    await page.locator("#region-id").fill("2020");
    await page.locator("#region-id").fill("");
    await page.locator("#map").click();
    await waitForText(page, "#region-details", /Region 2020 .* at 1 Hz/);
    await page.getByLabel("Layer").selectOption("water");
    await waitForText(page, "#legend", /^water/);
    await waitForCells(page);
    assert((await page.locator("*").count()) < 1000, "the document grows with the world");
    await saveScreenshot(page, "large-zoomed");
  });
});
