// Opens and reads the dashboard in headless Chromium and Firefox.
//
// CHROMIUM and FIREFOX are the paths of the browsers. If SCREENSHOT_DIRECTORY is set, screenshots
// are saved there.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdir } from "node:fs/promises";
import { join } from "node:path";
import puppeteer from "puppeteer-core";
import { TIMEOUT_MS, waitUntil } from "./cluster.js";

/**
 * @import {Page} from "puppeteer-core"
 * @import {LocalCluster} from "./cluster.js"
 */

export const BROWSER_NAMES = ["chromium", "firefox"];

/**
 * Starts a browser that trusts the authority of `cluster`.
 * @param {string} browserName
 * @param {LocalCluster} cluster
 */
async function launchBrowser(browserName, { directory, authorityPath }) {
  // Chromium reads this certificate database from its home directory, and Firefox from its profile.
  const databasePath = join(directory, ".pki", "nssdb");
  await mkdir(databasePath, { recursive: true });
  const database = ["-d", `sql:${databasePath}`];
  execFileSync("certutil", ["-N", "--empty-password", ...database]);
  execFileSync("certutil", ["-A", "-n", "cluster", "-t", "C,,", "-i", authorityPath, ...database]);
  const sandboxOptions = process.getuid?.() === 0 ? ["--no-sandbox"] : [];
  return puppeteer.launch({
    env: { ...process.env, HOME: directory },
    defaultViewport: { width: 1500, height: 860 },
    timeout: TIMEOUT_MS,
    ...(browserName === "firefox"
      ? { browser: "firefox", executablePath: process.env.FIREFOX, userDataDir: databasePath }
      : {
          executablePath: process.env.CHROMIUM,
          args: [
            "--disable-gpu",
            "--disable-quic",
            "--disable-component-update",
            ...sandboxOptions,
          ],
        }),
  });
}

/**
 * Runs `checkPage`, and fails if the page throws an error meanwhile.
 * @param {string} browserName
 * @param {LocalCluster} cluster
 * @param {string} url
 * @param {(dashboard: DashboardPage) => Promise<void>} checkPage
 */
export async function visitDashboard(browserName, cluster, url, checkPage) {
  const browser = await launchBrowser(browserName, cluster);
  try {
    const page = await browser.newPage();
    page.setDefaultTimeout(TIMEOUT_MS);
    /** @type {unknown[]} */
    const errors = [];
    page.on("pageerror", (error) => {
      // Firefox reports each refused connection to another node this way, although the page handles it.
      if (!`${error}`.includes("(Reason: CORS request did not succeed)")) errors.push(error);
    });
    await page.goto(url);
    await checkPage(new DashboardPage(page, browserName));
    assert.deepEqual(errors, []);
  } finally {
    await browser.close();
  }
}

export class DashboardPage {
  /**
   * @param {Page} page
   * @param {string} browserName
   */
  constructor(page, browserName) {
    this.page = page;
    this.browserName = browserName;
  }

  /** @param {string} selector */
  listTexts(selector) {
    return this.page.$$eval(selector, (elements) =>
      elements.map((element) => element.textContent ?? ""),
    );
  }

  /**
   * @param {string} selector
   * @param {RegExp} pattern
   */
  waitForText(selector, pattern) {
    return waitUntil(
      async () => (await this.listTexts(selector)).some((text) => pattern.test(text)),
      async () => `${selector} lacks ${pattern}: ${await this.listTexts("body")}`,
    );
  }

  /**
   * Clicks the first button that matches `selector` and contains `text`, once it is enabled and
   * passes a hit test. Both steps run in one task of the page, because any refresh can move or
   * replace the button, and mouse events at coordinates from an earlier task would then miss it.
   * @param {string} selector
   */
  clickButton(selector, text = "") {
    /** @type {(selector: string, text: string) => boolean} */
    const tryClick = (selector, text) => {
      const elements = [...document.querySelectorAll(selector)];
      const button = elements.find((element) => element.textContent?.includes(text));
      if (!(button instanceof HTMLButtonElement) || button.disabled) return false;
      button.scrollIntoView({ block: "center" });
      const { x, y, width, height } = button.getBoundingClientRect();
      if (document.elementFromPoint(x + width / 2, y + height / 2) !== button) return false;
      button.click();
      return true;
    };
    return waitUntil(
      () => this.page.evaluate(tryClick, selector, text),
      async () => `${selector} matches no clickable button that contains "${text}"`,
    );
  }

  /** Waits until cells of many colors cover most of the map. */
  waitForCells() {
    return waitUntil(() =>
      this.page.$eval("canvas", (canvas) => {
        const image = canvas
          .getContext("2d")
          ?.getImageData(0, 0, canvas.width || 1, canvas.height || 1);
        const pixels = new Uint32Array(image?.data.buffer ?? []);
        const opaquePixels = pixels.filter((pixel) => pixel >>> 24 === 255);
        return opaquePixels.length > 0.8 * pixels.length && new Set(opaquePixels).size > 100;
      }),
    );
  }

  /** Runs an audit, and returns the verdict and the drifts of a row that is new since. */
  async runAudit() {
    const listCells = () => this.listTexts("#audits tr:nth-child(2) td");
    const [previousEpoch] = await listCells();
    await this.clickButton("#run-audit");
    await waitUntil(async () => (await listCells())[0] !== previousEpoch);
    return (await listCells()).slice(2);
  }

  /** Selects the region at the center of the map with the keyboard, and returns its ID. */
  async selectCenterRegion() {
    await this.page.focus("#map");
    await this.page.keyboard.press("Enter");
    return this.getSelectedRegion();
  }

  getSelectedRegion() {
    return this.page.$eval("input#region-id", (input) => input.valueAsNumber);
  }

  async getMapBox() {
    const box = await (await this.page.$("#map"))?.boundingBox();
    assert(box);
    return box;
  }

  /** @param {string} name */
  async saveScreenshot(name) {
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory)
      await this.page.screenshot({ path: `${join(directory, `${name}-${this.browserName}`)}.png` });
  }
}
