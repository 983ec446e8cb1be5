// Layers color cells; overlays color and label regions.

/**
 * @import {Region} from "./api.js"
 * @typedef {number[]} Color Red, green and blue, from 0 to 255.
 * @typedef {{label: string, quantities: string[], getColor: (levels: number[]) => Color}} Layer
 *   `levels` has one value per quantity, from 0 (lowest on the map) to 1 (highest).
 * @typedef {(region: Region) => {color: string, label: string, value: number}} Overlay
 *   `value` orders the legend.
 */
import { formatPercent, formatTickRate, UNKNOWN } from "./format.js";

// biome-ignore format: one color per element
const VIRIDIS = [[68, 1, 84], [59, 82, 139], [33, 145, 140], [94, 201, 98], [253, 231, 37]];
// biome-ignore format: one color per element
const HEAT_GRADIENT = [[226, 232, 238], [116, 146, 118], [88, 136, 72], [196, 168, 104]];
const WATER_COLOR = [16, 58, 128];
const ORE_COLOR = [168, 62, 36];
export const UNKNOWN_COLOR = "#59636e";
const GOLDEN_ANGLE_DEGREES = 137.5;

/**
 * @param {Color[]} gradient
 * @param {number} level From 0 to 1.
 */
function interpolateColor(gradient, level) {
  const position = Math.min(Math.max(level, 0), 1) * (gradient.length - 1);
  const index = Math.min(Math.floor(position), gradient.length - 2);
  return gradient[index].map(
    (start, channel) => start + (gradient[index + 1][channel] - start) * (position - index),
  );
}

/** @param {Color} color */
export function formatColor(color) {
  return `rgb(${color.map(Math.round)})`;
}

/** @param {number} node */
export function getNodeColor(node) {
  return `hsl(${(45 + node * GOLDEN_ANGLE_DEGREES) % 360} 85% 66%)`;
}

/** @param {string} id */
export function getHostColor(id) {
  return getNodeColor(Number.parseInt(id.slice(-4), 16));
}

/** @type {Layer} */
const PLANET_LAYER = {
  label: "heat, water and ore",
  quantities: ["heat", "water", "ore"],
  getColor([heat, water, ore]) {
    const land = interpolateColor([interpolateColor(HEAT_GRADIENT, heat), ORE_COLOR], ore);
    return interpolateColor([land, WATER_COLOR], 1 - (1 - water) ** 4);
  },
};

/**
 * @param {string[]} quantities
 * @returns {Layer[]}
 */
export function listLayers(quantities) {
  /** @type {Layer[]} */
  const layers = quantities.map((name) => ({
    label: name,
    quantities: [name],
    getColor: ([level]) => interpolateColor(VIRIDIS, level),
  }));
  const isPlanet = PLANET_LAYER.quantities.every((name) => quantities.includes(name));
  return isPlanet ? [PLANET_LAYER, ...layers] : layers;
}

/** @param {number} fraction From green at 0 to red at 1. */
function createGaugeStyle(fraction) {
  const color = `hsl(${140 * (1 - Math.min(fraction, 1))} 75% 58%)`;
  return { color, label: formatPercent(fraction), value: fraction };
}

/** @type {Record<string, Overlay | undefined>} */
const OVERLAYS = {
  leader: ({ leader }) => ({
    color: getNodeColor(Number(leader)),
    label: `node ${leader}`,
    value: Number(leader),
  }),
  host: ({ host, host_name: name }) => ({
    color: host ? getHostColor(host) : UNKNOWN_COLOR,
    label: name ?? host ?? "no host",
    value: Number(Boolean(host)),
  }),
  tick_rate(region) {
    const hz = (region.is_overloaded ? region.achieved_tick_hz : null) ?? region.tick_hz;
    const color = formatColor(interpolateColor(VIRIDIS, (Math.log10(hz) + 2) / 3.8));
    return { color, label: formatTickRate(region), value: hz };
  },
  tick_load: (region) => createGaugeStyle(region.tick_load),
  escrow: (region) => createGaugeStyle(region.escrow_fraction),
};

/**
 * Returns the overlay `name`, which shows no figure for a region without a leader.
 * @param {string} name
 * @returns {Overlay | undefined}
 */
export function getOverlay(name) {
  const overlay = OVERLAYS[name];
  const unknownStyle = { color: UNKNOWN_COLOR, label: UNKNOWN, value: Infinity };
  return overlay && ((region) => (region.leader === null ? unknownStyle : overlay(region)));
}
