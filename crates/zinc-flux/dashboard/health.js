// Whether the world is healthy and conserved: the header, the problems and the audits.
//
// Invariant: nothing is green unless a current status supports it.

/** @import {Audit, Problem, Quantity, Status} from "./api.js" */
import { countLiveNodes } from "./api.js";
import {
  createElement,
  createRegionButton,
  getElement,
  renderTable,
  updateChildren,
} from "./elements.js";
import { findQuantityValue, formatAmount, UNKNOWN } from "./format.js";

const MAX_LISTED_PROBLEM_COUNT = 20;
const MAX_LISTED_SUBJECT_COUNT = 8;
const TOTAL_DIGIT_COUNT = 6;
/** The states in which a region takes part in an audit. */
const AUDITABLE_STATES = ["serving", "paused"];

/** @param {Status | undefined} status Undefined while no node answers. */
export function renderHealth(status) {
  getElement("summary").textContent = status ? summarizeWorld(status) : "";
  renderBadge("health", ...summarizeProblems(status));
  renderBadge("conservation", ...summarizeConservation(status));
  const problems = status?.problems ?? [];
  const items = problems.slice(0, MAX_LISTED_PROBLEM_COUNT).map(createProblemItem);
  const omittedCount = problems.length - items.length;
  if (omittedCount > 0)
    items.push(createElement("li", [`${omittedCount} more; see \`zinc-flux status --json\``]));
  if (items.length === 0) items.push(createElement("li", [status ? "None" : "Unknown"], "muted"));
  updateChildren("problems", items);
  const hints = (status?.hints ?? []).slice(0, MAX_LISTED_PROBLEM_COUNT);
  const hintItems = hints.map((hint) =>
    createProblemItem({ ...hint, message: `Hint: ${hint.message}` }),
  );
  updateChildren("hints", hintItems);
}

/**
 * @param {string} id
 * @param {string} className
 * @param {string} text
 */
function renderBadge(id, className, text) {
  updateChildren(id, [createElement("span", [text], `badge ${className}`)]);
}

/** @param {Status} status */
function summarizeWorld(status) {
  return [
    status.world?.name ?? "No world on this node",
    `${status.regions.length} regions`,
    `${countLiveNodes(status)} of ${status.nodes.length} nodes report to node ${status.observer}`,
    ...summarizeVersions(status),
  ].join(" · ");
}

/** @param {Status} status */
function summarizeVersions({ nodes }) {
  const versions = nodes.flatMap(({ version }) => version ?? []);
  if (versions.length === 0) return [];
  const releases = new Set(versions.map(({ release }) => release));
  const formatVersion = Math.max(...versions.map((version) => version.format_version));
  return [`release ${[...releases].sort().join(" and ")}, format ${formatVersion}`];
}

/**
 * @param {Status | undefined} status
 * @returns {[string, string]} A class name and a text.
 */
function summarizeProblems(status) {
  if (!status) return ["critical", "No node answers"];
  const { problems, regions, nodes } = status;
  if (problems.length === 0) return ["healthy", "Healthy"];
  /** @type {Map<string, number>} */
  const regionCounts = new Map();
  for (const region of regions) {
    let label = region.state;
    if (region.lacks_host) label = "without a host";
    else if (region.is_overloaded || region.command_overload) label = "overloaded";
    if (label !== "serving") regionCounts.set(label, (regionCounts.get(label) ?? 0) + 1);
  }
  const parts = [
    formatCount(nodes.length - countLiveNodes(status), "node", "unreachable"),
    ...[...regionCounts].map(([label, count]) => formatCount(count, "region", label)),
    formatCount(problems.flatMap(({ links }) => links).length, "link", "limited"),
  ].filter(Boolean);
  return [problems[0].severity, parts.join(", ") || formatCount(problems.length, "problem")];
}

/**
 * @param {number} count
 * @param {string} noun
 */
function formatCount(count, noun, state = "") {
  return count === 0 ? "" : `${count} ${noun}${count === 1 ? "" : "s"} ${state}`.trim();
}

/**
 * Returns whether the latest audit balanced and another one could be taken now.
 * @param {Status | undefined} status
 */
function isConserved(status) {
  return (
    status?.last_audit?.verdict === "balanced" &&
    [status.directory, ...status.regions].every(({ state }) => AUDITABLE_STATES.includes(state))
  );
}

/**
 * @param {Status | undefined} status
 * @returns {[string, string]} A class name and a text.
 */
function summarizeConservation(status) {
  const audit = status?.last_audit;
  if (audit?.verdict === "violation") return ["critical", `Violation at ${formatTime(audit)}`];
  if (audit && isConserved(status)) return ["healthy", `Conserved at ${formatTime(audit)}`];
  return ["warning", "Conservation unknown"];
}

/** @param {Audit} audit */
function formatTime(audit) {
  return new Date(audit.unix_time_ms).toLocaleString();
}

/** @param {Problem} problem */
function createProblemItem({ severity, message, nodes, regions, groups, links }) {
  const subjects = [
    ...listSubjects("Node", nodes, (node) => createElement("span", [`${node}`])),
    ...listSubjects("Region", regions, (region) => createRegionButton(region)),
    ...listSubjects("Group", groups, (group) => createElement("span", [group])),
    ...listSubjects("Link", links, ([region, peer]) =>
      createRegionButton(region, `${region}→${peer}`),
    ),
  ];
  return createElement("li", [...subjects, message], severity);
}

/**
 * @template T
 * @param {string} noun
 * @param {T[]} subjects
 * @param {(subject: T) => HTMLElement} createSubject
 */
function listSubjects(noun, subjects, createSubject) {
  if (subjects.length === 0) return [];
  const omittedCount = subjects.length - MAX_LISTED_SUBJECT_COUNT;
  const parts = [
    subjects.length === 1 ? noun : `${noun}s`,
    ...subjects.slice(0, MAX_LISTED_SUBJECT_COUNT).map(createSubject),
    omittedCount > 0 ? `and ${omittedCount} more` : "",
  ];
  return [createElement("div", parts, "subjects")];
}

/**
 * @param {Audit[]} audits Oldest first.
 * @param {Status | undefined} status
 * @param {Quantity[]} quantities
 */
export function renderAudits(audits, status, quantities) {
  const isCurrent = isConserved(status);
  /** @type {Record<string, string>} */
  const verdictClasses = {
    balanced: isCurrent ? "healthy" : "muted",
    incomplete: "warning",
    violation: "critical",
  };
  const rows = audits
    .toReversed()
    .map((audit) => [
      `${audit.epoch}`,
      formatTime(audit),
      createElement("span", [audit.verdict], verdictClasses[audit.verdict]),
      formatDrift(audit),
    ]);
  renderTable("audits", ["Epoch", "Time", "Verdict", "Drift in units"], rows);
  const audit =
    isCurrent || status?.last_audit?.verdict === "violation" ? status?.last_audit : null;
  const totals = quantities.map((quantity) => {
    const balance = findQuantityValue(audit?.quantities ?? {}, quantity);
    if (!balance || balance.drift === null) return [quantity.name, UNKNOWN, UNKNOWN];
    const escrow = BigInt(balance.escrow);
    const total = BigInt(balance.cells) + BigInt(balance.accounts) + escrow;
    return [quantity.name, ...[total, escrow].map((units) => createAmount(units, quantity))];
  });
  getElement("totals-time").textContent = audit
    ? `Totals of the audit at ${formatTime(audit)}`
    : "";
  renderTable("totals", ["Quantity", "World total", "In escrow"], totals);
}

/** @param {Audit} audit */
function formatDrift(audit) {
  const balances = Object.entries(audit.quantities);
  if (balances.length === 0 || balances.some(([, { drift }]) => drift === null)) return UNKNOWN;
  const drifts = balances.filter(([, { drift }]) => drift !== "0");
  return drifts.map(([name, { drift }]) => `${name} ${drift}`).join(", ") || "0";
}

/**
 * @param {bigint} units
 * @param {Quantity} quantity
 */
function createAmount(units, quantity) {
  const element = createElement("span", [formatAmount(units, quantity, TOTAL_DIGIT_COUNT)]);
  return Object.assign(element, { title: `${units.toLocaleString()} integer units` });
}
