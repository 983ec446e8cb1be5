// The details of the selected region.

/** @import {ApiClient, Quantity, Region, RegionCells, World} from "./api.js" */
import { createElement, createRegionButton, updateChildren } from "./elements.js";
import {
  findQuantityValue,
  formatAmount,
  formatPercent,
  formatTickRate,
  UNKNOWN,
} from "./format.js";

/** Samples of all quantities in one refresh. */
const MAX_SAMPLE_COUNT = 50000;
const HELP_TEXT =
  "Click a region for details. Drag or use the arrow keys to pan; scroll, pinch or press + and − to zoom. " +
  "Red: not serving. Gray: unknown. Orange corner: overloaded. Yellow border: a throttled or halted link. " +
  "Dashes: a closed border.";

/**
 * Returns all cells of a small region. For a large one it returns evenly spaced cells, or undefined
 * if `region` does not answer.
 * @param {ApiClient} client
 * @param {World} world
 * @param {Region} region
 * @returns {Promise<RegionCells | undefined>}
 */
export async function sampleRegion(client, world, region) {
  if (region.cell_count * world.quantities.length <= MAX_SAMPLE_COUNT)
    return client.readCells(region.id);
  const resolution = Math.floor(Math.sqrt(MAX_SAMPLE_COUNT / world.quantities.length));
  return (await client.sampleMap([region.id], undefined, resolution))[0];
}

/**
 * @param {World} world
 * @param {Region | undefined} region
 * @param {RegionCells | undefined} sample
 */
export function renderRegionDetails(world, region, sample) {
  if (!region) return updateChildren("region-details", [createElement("p", [HELP_TEXT], "muted")]);
  const heading = [
    `Region ${region.id}`,
    `leader ${region.leader ?? UNKNOWN}`,
    `replicas ${region.replicas.join(", ")}`,
    ...describeActivity(region),
    "neighbors ",
  ];
  const cells = sample?.region === region.id && region.leader !== null ? sample.cells : {};
  const amounts = world.quantities.map((quantity) =>
    createElement("span", [
      `${quantity.name}: ${describeAmounts(region, quantity, findQuantityValue(cells, quantity))}`,
    ]),
  );
  const links = region.degraded_links.map(({ peer, cause, is_halted: isHalted }) =>
    createElement(
      "p",
      ["Link to ", createRegionButton(peer), `: ${cause}`],
      isHalted ? "critical" : "warning",
    ),
  );
  updateChildren("region-details", [
    createElement("p", [
      heading.join(" · "),
      ...region.neighbors.map((id) =>
        createRegionButton(id, region.closed_neighbors.includes(id) ? `${id} (closed)` : `${id}`),
      ),
    ]),
    createElement("p", [region.blocked_cause ?? ""], "critical"),
    ...links,
    createElement("p", amounts, "toolbar"),
  ]);
}

/** @param {Region} region */
function describeActivity(region) {
  if (region.leader === null) return [];
  return [
    ...(region.host ? [`host ${region.host_name ?? region.host}`] : []),
    ...(region.lacks_host ? ["no host"] : []),
    `tick ${region.tick} at ${formatTickRate(region)}, ${region.tick_cost_us} µs each`,
    `escrow use ${formatPercent(region.escrow_fraction)}`,
    `${region.account_count} accounts`,
  ];
}

/**
 * @param {Region} region
 * @param {Quantity} quantity
 * @param {string[] | undefined} samples
 */
function describeAmounts({ cell_count: cellCount }, quantity, samples) {
  if (!samples) return UNKNOWN;
  const total = samples.reduce((sum, sample) => sum + BigInt(sample), 0n);
  const perCell = `${formatAmount(Number(total) / samples.length, quantity)} per cell`;
  // A sample implies no total, because any other cell may hold more than all sampled ones.
  return samples.length === cellCount
    ? `${perCell}, ${formatAmount(total, quantity)} in all cells`
    : `${perCell} in a sample of ${samples.length} of ${cellCount} cells`;
}
