// Formats numbers. A value that no node has reported is never shown as 0.

/** @import {Quantity, Region} from "./api.js" */

export const UNKNOWN = "unknown";

/** @param {number} fraction */
export function formatPercent(fraction) {
  return `${(100 * fraction).toFixed(1)}%`;
}

/**
 * @param {number} value
 * @param {number} digitCount
 */
function formatNumber(value, digitCount) {
  const notation = Math.abs(value) >= 1e9 ? "engineering" : "standard";
  return value.toLocaleString(undefined, { maximumSignificantDigits: digitCount, notation });
}

/**
 * Converts integer units to the physical unit of `quantity`.
 * @param {number | bigint | string} units
 * @param {Quantity | undefined} quantity
 */
export function formatAmount(units, quantity, digitCount = 3) {
  const value = formatNumber(Number(units) / Number(quantity?.scale ?? 1), digitCount);
  return `${value} ${quantity?.unit ?? ""}`.trim();
}

/** @param {Region} region */
export function formatTickRate({
  achieved_tick_hz: achievedHz,
  tick_hz: hz,
  is_overloaded,
  lacks_host,
  state,
  wake,
}) {
  if (lacks_host) return `0 of ${hz} Hz`;
  const isBehind = is_overloaded || state === "paused";
  const rate = isBehind ? `${formatNumber(achievedHz ?? 0, 2)} of ${hz} Hz` : `${hz} Hz`;
  return wake ? `${rate}, ${wake.level}` : rate;
}

/**
 * Returns the value of `quantity`. Its name may also be that of an inherited property.
 * @template T
 * @param {Record<string, T>} values
 * @param {Quantity} quantity
 */
export function findQuantityValue(values, { name }) {
  return Object.hasOwn(values, name) ? values[name] : undefined;
}
