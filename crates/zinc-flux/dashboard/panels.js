// The tables of nodes, hosts and regions, and the legend.

/**
 * @import {HostStatus, NodeStatus, Quantity, Region} from "./api.js"
 * @import {WorldMap} from "./map.js"
 */
import { formatColor, getHostColor, getNodeColor } from "./colors.js";
import {
  createElement,
  createRegionButton,
  createSwatch,
  getElement,
  renderTable,
  updateChildren,
} from "./elements.js";
import { formatAmount, formatPercent, formatTickRate, UNKNOWN } from "./format.js";

const MAX_OVERLAY_SWATCH_COUNT = 8;
const MAX_RANKED_REGION_COUNT = 20;

/** @param {NodeStatus[]} nodes */
export function renderNodes(nodes) {
  /** @type {(node: NodeStatus) => number} */
  const rankNode = (node) => Number(node.is_live) + Number(node.is_ready && !node.is_overloaded);
  const rows = nodes.toSorted((left, right) => rankNode(left) - rankNode(right)).map(createNodeRow);
  renderTable("nodes", ["Node", "Machine", "Health", "Leads", "Replicas", "Tick load"], rows);
}

/** @param {NodeStatus} node */
function createNodeRow(node) {
  let [health, className] = ["ready", "healthy"];
  if (!node.is_live) [health, className] = ["unreachable", "critical"];
  else if (node.state !== "active") [health, className] = [node.state, "warning"];
  else if (!node.is_ready) [health, className] = ["catching up", "warning"];
  else if (node.is_overloaded) [health, className] = ["overloaded", "warning"];
  const figures = [`${node.leader_count}`, `${node.replica_count}`, formatPercent(node.tick_load)];
  return [
    createSwatch(getNodeColor(node.id), `${node.id}`),
    node.machine,
    createElement("span", [health], className),
    ...figures.map((figure) => (node.is_live ? figure : "–")),
  ];
}

/** @param {HostStatus[] | null | undefined} hosts Absent if the nodes run the physics. */
export function renderHosts(hosts) {
  for (const id of ["host-section", "host-overlay"]) getElement(id).hidden = !hosts;
  const rows = (hosts ?? [])
    .toSorted((left, right) => right.tick_load - left.tick_load)
    .map((host) => {
      const warning = host.is_draining ? "draining" : host.is_overloaded && "overloaded";
      return [
        createSwatch(getHostColor(host.id), host.name),
        host.build,
        host.zone ?? "–",
        createElement("span", [warning || "ready"], warning ? "warning" : "healthy"),
        `${host.region_count}`,
        formatPercent(host.tick_load),
      ];
    });
  renderTable("hosts", ["Host", "Build", "Zone", "Health", "Runs", "Tick load"], rows);
}

/** @param {Region[]} regions */
export function renderBusiestRegions(regions) {
  const rows = regions
    .filter((region) => region.leader !== null)
    .sort((left, right) => right.tick_load - left.tick_load)
    .slice(0, MAX_RANKED_REGION_COUNT)
    .map((region) => [
      createRegionButton(region.id),
      `${region.leader}`,
      createElement("span", [formatTickRate(region)], region.is_overloaded ? "warning" : ""),
      formatPercent(region.tick_load),
    ]);
  renderTable("regions", ["Region", "Leader", "Tick rate", "Tick load"], rows);
}

/**
 * @param {WorldMap} map
 * @param {Quantity[]} quantities
 */
export function renderLegend({ layer, ranges, overlay, regions }, quantities) {
  const entries = (layer?.quantities ?? []).map((name, index, names) => {
    const range = ranges[index];
    if (!range) return createElement("span", [`${name}: ${UNKNOWN}`]);
    const quantity = quantities.find((quantity) => quantity.name === name);
    const [low, high] = [range.minimum, range.maximum].map((units, level) => {
      // The other quantities are at their minimum, except that the first is at its midpoint.
      const levels = Array(names.length).fill(0).with(0, 0.5).with(index, level);
      return createSwatch(
        formatColor(layer?.getColor(levels) ?? []),
        formatAmount(units, quantity),
      );
    });
    return createElement("span", [`${name}: `, low, " to ", high]);
  });
  const styles = overlay ? regions.map(overlay) : [];
  const distinctStyles = [...new Map(styles.map((style) => [style.label, style])).values()];
  distinctStyles.sort((left, right) => left.value - right.value);
  const knownStyles = distinctStyles.filter(({ label }) => label !== UNKNOWN);
  const swatches = [...sampleEvenly(knownStyles), ...distinctStyles.slice(knownStyles.length)].map(
    ({ color, label }) => createSwatch(color, label),
  );
  updateChildren("legend", entries);
  updateChildren("overlay-legend", swatches);
}

/**
 * Returns evenly spaced elements, including the first and the last.
 * @template T
 * @param {T[]} elements
 */
function sampleEvenly(elements) {
  if (elements.length <= MAX_OVERLAY_SWATCH_COUNT) return elements;
  const step = (elements.length - 1) / (MAX_OVERLAY_SWATCH_COUNT - 1);
  return Array.from(
    { length: MAX_OVERLAY_SWATCH_COUNT },
    (_, index) => elements[Math.round(index * step)],
  );
}
