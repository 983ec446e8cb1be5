// Drives the dashboard of real clusters.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { LocalCluster, waitUntil } from "./cluster.js";
import { BROWSER_NAMES, visitDashboard } from "./page.js";

/**
 * @import {DashboardPage} from "./page.js"
 */

const BALANCED_ROW = ["balanced", "0"];
const SMALL_WORLD = `
name = "small"
grid = { topology = "grid", column_count = 2, row_count = 2, region_width = 4, region_height = 4 }
ticks = { default_hz = 1 }
quantities = [{ name = "gold", unit = "kg" }]
`;
const LARGE_WORLD = `
name = "<img src=x> & co"
grid = { topology = "hexagonal_torus", column_count = 100, row_count = 60, region_width = 4, region_height = 4 }
ticks = { default_hz = 0.1 }
planet = { seed = 7, fast_zones = [{ tick_hz = 1, center = [20, 20], radius = 2 }] }
`;
/** With `--clock-rate 100`, region 12 would need a million ticks per second. */
const OVERLOADED_WORLD = `
name = "overloaded"
grid = { topology = "grid", column_count = 5, row_count = 5, region_width = 32, region_height = 32 }
ticks = { default_hz = 0.01 }
planet = { seed = 7, escrow_bound = 1000, fast_zones = [{ tick_hz = 10000, center = [2, 2] }] }
quantities = [{ name = "gold", unit = "kg", scale = 1000, initial_cell_value = 500 }]
`;

/**
 * @param {string} name
 * @param {(browserName: string, cluster: LocalCluster) => Promise<void>} runTest
 */
function testInEachBrowser(name, runTest) {
  for (const browserName of BROWSER_NAMES)
    test(`${name} in ${browserName}`, async (context) =>
      runTest(browserName, await LocalCluster.create(context)));
}

/** @param {DashboardPage} dashboard */
async function assertNothingIsKnown(dashboard) {
  await dashboard.waitForText("#conservation", /^Conservation unknown$/);
  assert.deepEqual(await dashboard.listTexts("header .healthy, #audits .healthy"), []);
  assert.deepEqual(new Set(await dashboard.listTexts("#totals td + td")), new Set(["unknown"]));
  await dashboard.waitForText("#legend", /^heat: unknown/);
  await dashboard.waitForText("#overlay-legend", /^unknown$/);
  await dashboard.waitForText("#region-details", /heat: unknown/);
}

testInEachBrowser(
  "follows a cluster over HTTPS as its nodes die and return",
  async (browserName, cluster) => {
    const { token, nodes } = await cluster.enableHttps(await cluster.startNodes([]));
    assert.match(nodes[0].http_url, /^https:/);
    await visitDashboard(browserName, cluster, nodes[0].http_url, async (dashboard) => {
      const { page } = dashboard;
      await page.keyboard.type("wrong\n");
      await dashboard.waitForText("#error", /the token is unknown/);
      assert(await page.$("#dashboard[hidden]"));
      await page.keyboard.type(`${token}\n`);
      await dashboard.waitForCells();
      await dashboard.waitForText("#conservation .healthy", /^Conserved/);
      assert.deepEqual(await dashboard.runAudit(), BALANCED_ROW);
      await page.click("#map", { offset: { x: 40, y: 80 } });
      await dashboard.waitForText("#region-details", /Region 0 · leader 0.*MJ per cell/);
      await dashboard.saveScreenshot("healthy");

      process.kill(nodes[0].pid, "SIGKILL");
      await dashboard.waitForText("#health", /^1 node unreachable/);
      await dashboard.waitForText("#region-details", /Region 0 · leader [1-4]/);
      await dashboard.waitForText("#conservation .healthy", /^Conserved/);
      assert.deepEqual(await dashboard.runAudit(), BALANCED_ROW);
      await dashboard.saveScreenshot("failover");

      for (const { pid } of nodes.slice(1, -1)) process.kill(pid, "SIGKILL");
      await dashboard.waitForText("#health", /^4 nodes unreachable, 60 regions unknown$/);
      await page.select("#overlay", "escrow");
      await assertNothingIsKnown(dashboard);
      assert.equal((await dashboard.listTexts("#problems li")).length, 2);
      await dashboard.clickButton("#run-audit");
      await dashboard.waitForText("#error", /Cannot run an audit/);
      await dashboard.saveScreenshot("minority");

      process.kill(nodes[4].pid, "SIGKILL");
      await dashboard.waitForText("#health", /^No node answers$/);
      await assertNothingIsKnown(dashboard);

      for (const { command } of nodes) cluster.spawnProcess(command);
      await dashboard.waitForText("#conservation .healthy", /^Conserved/);
      await dashboard.waitForText("#error", /^$/);
      await dashboard.waitForCells();
    });
  },
);

testInEachBrowser("shows overload, throttled links and amounts", async (browserName, cluster) => {
  const { token, nodes } = await cluster.startNodes(
    ["--nodes=1", "--clock-rate=100"],
    OVERLOADED_WORLD,
  );
  await visitDashboard(
    browserName,
    cluster,
    `${nodes[0].http_url}/#token=${token}`,
    async (dashboard) => {
      const { page } = dashboard;
      await dashboard.waitForText("#health .warning", /overloaded/);
      await dashboard.waitForText("#nodes .warning", /^overloaded$/);
      await dashboard.waitForText("#regions tr:nth-child(2)", /^120[\d,.]+ of 10000 Hz/);
      await dashboard.clickButton("#regions tr:nth-child(2) button");
      await dashboard.waitForText(
        "#region-details",
        /^Region 12 .* of 10000 Hz.*gold: 0.5 kg per cell, 512 kg in all/,
      );
      await dashboard.waitForText("#totals", /gold12,800 kg0 kg/);

      await page.focus("#map");
      await page.keyboard.press("Escape");
      await dashboard.clickButton("#problems button", "→");
      await dashboard.waitForText(
        "#region-details .warning",
        /^Link to \d+: outflow of .* escrow bound/,
      );
      await page.select("#overlay", "escrow");
      await dashboard.waitForText("#overlay-legend > :last-child", /^100.0%$/);
      await dashboard.saveScreenshot("overloaded");
    },
  );
});

testInEachBrowser("shows remote hosts, and regions without one", async (browserName, cluster) => {
  const { token, nodes, hosts } = await cluster.startNodes(["--nodes=1", "--hosts=1"], SMALL_WORLD);
  await visitDashboard(
    browserName,
    cluster,
    `${nodes[0].http_url}/#token=${token}`,
    async (dashboard) => {
      await dashboard.waitForText("#hosts tr:nth-child(2)", /^host-0.*ready4/);
      await dashboard.page.select("#overlay", "host");
      await dashboard.waitForText("#overlay-legend", /^host-0$/);
      for (const { pid } of hosts ?? []) process.kill(pid, "SIGKILL");
      await dashboard.waitForText("#health .critical", /^4 regions without a host$/);
      await dashboard.waitForText("#overlay-legend", /^no host$/);
    },
  );
});

testInEachBrowser("follows changes of the topology", async (browserName, cluster) => {
  const { token, nodes } = await cluster.startNodes(["--nodes=1"]);
  const records = [
    { region: { id: 900, cell_count: 4, tick_hz: 1, cells: { gold: [1, 2, 3, 6] } } },
    { border: { regions: [1, 900], cell_pairs: [[0, 0]] } },
  ];
  await writeFile(
    join(cluster.directory, "cave.jsonl"),
    records.map((record) => JSON.stringify(record)).join("\n"),
  );
  await visitDashboard(
    browserName,
    cluster,
    `${nodes[0].http_url}/#token=${token}`,
    async (dashboard) => {
      const { page } = dashboard;
      await dashboard.waitForCells();
      await cluster.runCommand("quantity add gold --unit kg");
      await cluster.runCommand("region add --import cave.jsonl --reason expansion");
      await cluster.runCommand("region remove 0 --into 1 --modulo");
      await cluster.runCommand("border close 1 900");
      await page.locator("#region-id").fill("1");
      await dashboard.clickButton("#region-details button", "closed");
      await dashboard.waitForText(
        "#region-details",
        /^Region 900 .*neighbors 1 \(closed\).*gold: 3 kg per cell, 12 kg in all/,
      );
      await dashboard.saveScreenshot("topology");
      await page.locator("#region-id").fill("0");
      await dashboard.waitForText("#region-details", /^Click a region/);
      await dashboard.waitForText("#error", /^$/);
      assert.deepEqual(await dashboard.runAudit(), BALANCED_ROW);
    },
  );
});

testInEachBrowser("shows a region's total only if it is exact", async (browserName, cluster) => {
  const { token, nodes } = await cluster.startNodes(["--nodes=1"], SMALL_WORLD);
  const records = [10, 60000].map((count) => {
    const gold = [...Array(count - 1).fill(0), 500];
    return JSON.stringify({
      region: { id: count, cell_count: count, tick_hz: 1, cells: { gold } },
    });
  });
  await writeFile(join(cluster.directory, "caves.jsonl"), records.join("\n"));
  await cluster.runCommand("region add --import caves.jsonl --reason expansion");
  const url = `${nodes[0].http_url}/#token=${token}`;
  await visitDashboard(browserName, cluster, url, async (dashboard) => {
    await dashboard.page.locator("#region-id").fill("10");
    await dashboard.waitForText(
      "#region-details span",
      /^gold: 50 kg per cell, 500 kg in all cells$/,
    );
    await dashboard.page.locator("#region-id").fill("60000");
    await dashboard.waitForText(
      "#region-details span",
      /^gold: 0 kg per cell in a sample of \d+ of 60000 cells$/,
    );
  });
});

testInEachBrowser("shows a quantity named constructor", async (browserName, cluster) => {
  const { token, nodes } = await cluster.startNodes(["--nodes=1"], SMALL_WORLD);
  const url = `${nodes[0].http_url}/#token=${token}`;
  await visitDashboard(browserName, cluster, url, async (dashboard) => {
    await dashboard.waitForText("#audits", /balanced/);
    await cluster.runCommand("quantity add constructor");
    await dashboard.waitForText("#totals td", /^constructor$/);
    await dashboard.page.locator("#region-id").fill("1");
    await dashboard.waitForText("#region-details span", /^constructor: 0 per cell/);
    await dashboard.waitForText("#conservation", /^Conserved/);
  });
});

testInEachBrowser("signs in again while its own node is down", async (browserName, cluster) => {
  const { token, nodes } = await cluster.startNodes(["--nodes=3"], SMALL_WORLD);
  const url = `${nodes[0].http_url}/#token=${token}`;
  await visitDashboard(browserName, cluster, url, async (dashboard) => {
    await dashboard.waitForText("#summary", /3 of 3 nodes/);
    process.kill(nodes[0].pid, "SIGKILL");
    await dashboard.page.evaluate(() => location.assign("#token=wrong"));
    await dashboard.waitForText("#error", /the token is unknown/);
    await dashboard.page.keyboard.type(`${token}\n`);
    await dashboard.waitForText("#health", /^1 node unreachable/);
  });
});

testInEachBrowser(
  "dates audits, and replaces those of another history",
  async (browserName, cluster) => {
    const { token, nodes } = await cluster.startNodes(["--nodes=1"], SMALL_WORLD);
    const url = `${nodes[0].http_url}/#token=${token}`;
    await visitDashboard(browserName, cluster, url, async (dashboard) => {
      await dashboard.waitForText("#audits", /balanced/);
      for (const year of [2001, 2002]) {
        await dashboard.page.evaluate(
          (unixTimeMs) => {
            Response.prototype.json = async function () {
              return JSON.parse(await this.text(), (_, value) =>
                value?.verdict ? { ...value, epoch: 1000, unix_time_ms: unixTimeMs } : value,
              );
            };
          },
          Date.UTC(year, 5),
        );
        for (const selector of ["#audits", "#conservation", "#totals-time"])
          await dashboard.waitForText(selector, new RegExp(`${year}`));
      }
    });
  },
);

testInEachBrowser(
  "maps 6,000 regions, pans, zooms and shows names as text",
  async (browserName, cluster) => {
    const { token, nodes } = await cluster.startNodes(["--nodes=1"], LARGE_WORLD);
    await visitDashboard(
      browserName,
      cluster,
      `${nodes[0].http_url}/#token=${token}`,
      async (dashboard) => {
        const { page } = dashboard;
        await dashboard.waitForText("#summary", /^<img src=x> & co · 6000 regions/);
        assert(!(await page.evaluate(() => location.href)).includes(token));
        await page.select("#overlay", "tick_rate");
        await dashboard.waitForCells();
        await dashboard.saveScreenshot("large");

        // The whole world is visible, so the map can pan only after the pinch has zoomed it.
        const centerRegion = await dashboard.selectCenterRegion();
        await page.keyboard.press("ArrowUp");
        assert.equal(await dashboard.selectCenterRegion(), centerRegion);
        const { x, y, width, height } = await dashboard.getMapBox();
        const [centerX, centerY] = [x + width / 2, y + height / 2];
        const touches = [
          await page.touchscreen.touchStart(centerX, centerY),
          await page.touchscreen.touchStart(centerX + 25, centerY),
        ];
        await touches[1].move(centerX + 200, centerY);
        for (const touch of touches) await touch.end();
        await page.focus("#map");
        await page.keyboard.press("ArrowUp");
        await waitUntil(async () => (await dashboard.selectCenterRegion()) < centerRegion - 50);

        await page.locator("#region-id").fill("2020");
        assert.equal(await dashboard.selectCenterRegion(), 2020);
        await dashboard.waitForText("#region-details", /Region 2020 .* at 1 Hz/);
        await page.select("#layer", "water");
        await dashboard.waitForText("#legend", /^water/);
        await dashboard.waitForCells();
        assert((await dashboard.listTexts("*")).length < 1000, "the document grows with the world");
        await dashboard.saveScreenshot("large-zoomed");
      },
    );
  },
);
