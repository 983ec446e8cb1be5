// The tables and lists. Text from the cluster is only ever inserted as text nodes.

/**
 * @import {Audit, NodeStatus, Quantity, Region, Status} from "./api.js"
 * @import {WorldMap} from "./map.js"
 */
import { formatColor, formatPercent, getNodeColor } from "./colors.js";

const MAX_LISTED_PROBLEM_COUNT = 100;
const MAX_OVERLAY_SWATCH_COUNT = 8;
/** @type {Record<string, string>} */
const VERDICT_CLASSES = { balanced: "healthy", incomplete: "warning", violation: "critical" };

/**
 * @template {HTMLElement} [T=HTMLElement]
 * @param {string} id
 * @param {new () => T} [type]
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof (type ?? HTMLElement))) throw new Error(`element #${id} is missing`);
  return /** @type {T} */ (element);
}

/**
 * @param {string} tagName
 * @param {(string | Node)[]} children
 */
function createElement(tagName, children, className = "") {
  const element = Object.assign(document.createElement(tagName), { className });
  element.append(...children);
  return element;
}

/**
 * Replaces only the children that differ, which preserves the text selection elsewhere.
 * @param {string} id
 * @param {HTMLElement[]} children
 */
function updateChildren(id, children) {
  const parent = getElement(id);
  const previousChildren = [...parent.children];
  for (const [index, child] of children.entries()) {
    if (index >= previousChildren.length) parent.append(child);
    else if (!child.isEqualNode(previousChildren[index]))
      previousChildren[index].replaceWith(child);
  }
  for (const child of previousChildren.slice(children.length)) child.remove();
}

/**
 * @param {string} color
 * @param {string} label
 */
function createSwatch(color, label) {
  const swatch = createElement("span", [], "swatch");
  swatch.style.background = color;
  return createElement("span", [swatch, label]);
}

/**
 * @param {string} id
 * @param {string[]} headings
 * @param {(string | Node)[][]} rows
 */
function renderTable(id, headings, rows) {
  const elements = [headings, ...rows].map((row, index) => {
    const cells = row.map((content) => createElement(index === 0 ? "th" : "td", [content]));
    return createElement("tr", cells);
  });
  updateChildren(id, elements);
}

/** @param {Status} status */
export function renderStatus(status) {
  const liveCount = status.nodes.filter((node) => node.is_live).length;
  getElement("summary").textContent = [
    status.world?.name ?? "No world; `zinc-flux init` creates one",
    `${status.regions.length} regions`,
    `${liveCount} of ${status.nodes.length} nodes up`,
  ].join(" · ");
  const nodes = status.nodes.toSorted(
    (left, right) => Number(left.is_ready) - Number(right.is_ready),
  );
  renderTable(
    "nodes",
    ["Node", "Machine", "Health", "Leads", "Replicas", "Tick load"],
    nodes.map(createNodeRow),
  );
  renderProblems(status);
}

/** @param {NodeStatus} node */
function createNodeRow(node) {
  let [health, className] = ["ready", "healthy"];
  if (!node.is_live) [health, className] = ["down", "critical"];
  else if (node.state !== "active") [health, className] = [node.state, "warning"];
  else if (!node.is_ready) [health, className] = ["catching up", "warning"];
  return [
    createSwatch(getNodeColor(node.id), `${node.id}`),
    node.machine,
    createElement("span", [health], className),
    `${node.leader_count}`,
    `${node.replica_count}`,
    formatPercent(node.tick_load),
  ];
}

/** @param {Status} status */
function renderProblems({ directory, regions, last_audit: audit }) {
  const errors = (audit?.violations ?? []).map((violation) => `Audit: ${violation}`);
  /** @type {string[]} */
  const warnings = [];
  if (directory.blocked_cause) errors.push(`Directory: ${directory.blocked_cause}`);
  const underReplicatedCount = regions.filter(
    (region) => region.healthy_replica_count < region.target_replicas.length,
  ).length;
  if (underReplicatedCount > 0)
    warnings.push(`Regions that lack a replica: ${underReplicatedCount}`);
  for (const region of regions) {
    if (region.blocked_cause) errors.push(`Region ${region.id}: ${region.blocked_cause}`);
    for (const link of region.degraded_links) {
      (link.is_halted ? errors : warnings).push(`Link ${region.id} → ${link.peer}: ${link.cause}`);
    }
  }
  const items = [...errors, ...warnings]
    .slice(0, MAX_LISTED_PROBLEM_COUNT)
    .map((text, index) =>
      createElement("li", [text], index < errors.length ? "critical" : "warning"),
    );
  const omittedCount = errors.length + warnings.length - items.length;
  if (omittedCount > 0)
    items.push(createElement("li", [`${omittedCount} more; see \`zinc-flux status --json\``]));
  updateChildren("problems", items.length > 0 ? items : [createElement("li", ["None"], "healthy")]);
}

/** @param {Audit[]} audits Oldest first. */
export function renderAudits(audits) {
  const names = Object.keys(audits.at(-1)?.quantities ?? {});
  const rows = audits
    .toReversed()
    .map((audit) => [
      `${audit.epoch}`,
      new Date(audit.unix_time_ms).toLocaleTimeString(),
      createElement("span", [audit.verdict], VERDICT_CLASSES[audit.verdict]),
      ...names.map((name) => audit.quantities[name]?.drift ?? "–"),
    ]);
  renderTable("audits", ["Epoch", "Time", "Verdict", ...names], rows);
  const balances = audits.findLast((audit) => audit.verdict !== "incomplete")?.quantities ?? {};
  const totals = Object.entries(balances).map(([name, { cells, accounts, escrow }]) => [
    name,
    (BigInt(cells) + BigInt(accounts) + BigInt(escrow)).toLocaleString(),
    BigInt(escrow).toLocaleString(),
  ]);
  renderTable("totals", ["Quantity", "Total units", "In escrow"], totals);
}

/**
 * @param {WorldMap} map
 * @param {Quantity[]} quantities
 */
export function renderLegend({ layer, ranges, overlay, regions }, quantities) {
  const entries = ranges.map(({ minimum, maximum }, index) => {
    const quantity = quantities.find(({ name }) => name === layer?.quantities[index]);
    const [low, high] = [minimum, maximum].map((value, level) => {
      // The other quantities are at their minimum, except that the first is at its midpoint.
      const levels = Array(ranges.length).fill(0).with(0, 0.5).with(index, level);
      const label = (value / Number(quantity?.scale)).toLocaleString(undefined, {
        maximumSignificantDigits: 3,
      });
      return createSwatch(formatColor(layer?.getColor(levels) ?? []), label);
    });
    return createElement("span", [`${quantity?.name}: `, low, " to ", high, ` ${quantity?.unit}`]);
  });
  const styles = overlay ? regions.map(overlay) : [];
  const colors = [...new Map(styles.map(({ label, color }) => [label, color]))];
  colors.sort(([left], [right]) => left.localeCompare(right, "en", { numeric: true }));
  const step = Math.ceil(colors.length / MAX_OVERLAY_SWATCH_COUNT);
  const swatches = colors
    .filter((_, index) => index % step === 0)
    .map(([label, color]) => createSwatch(color, label));
  updateChildren("legend", entries);
  updateChildren("overlay-legend", swatches);
}

/** @param {Region | undefined} region */
export function renderRegionDetails(region) {
  const parts = region
    ? [
        `Region ${region.id}`,
        `leader ${region.leader ?? "none"}`,
        `replicas ${region.replicas.join(", ")}`,
        ...describeActivity(region),
        `neighbors ${region.neighbors.join(", ")}`,
        region.blocked_cause,
      ]
    : [
        "Click a region for details. Drag to pan and scroll to zoom. A red region is blocked; a thick yellow border marks a throttled or halted link.",
      ];
  getElement("region-details").textContent = parts.filter(Boolean).join(" · ");
}

/** @param {Region} region */
function describeActivity(region) {
  if (region.tick_hz === 0) return ["no report from a leader"];
  return [
    `tick ${region.tick} at ${region.tick_hz} Hz, ${region.tick_cost_us} µs each`,
    `escrow use ${formatPercent(region.escrow_fraction)}`,
    `${region.account_count} accounts`,
  ];
}
