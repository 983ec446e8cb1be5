/** Idempotency keys. Inside the client, a key is its 16 bytes as a Latin-1 string. */

import { randomFillSync } from "node:crypto";
import { createArgumentError } from "./bytes.js";

export const KEY_BYTES = 16;
const UUID_V7 = /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/i;
const SERIES_LENGTH = 1024;
const MAX_SERIES_AGE_MS = 8;

const randomBytes = Buffer.alloc(256 * KEY_BYTES);
let randomOffset = randomBytes.length;

function drawKey(unixTimeMs: number): string {
  if (randomOffset === randomBytes.length) {
    randomFillSync(randomBytes);
    randomOffset = 0;
  }
  const offset = randomOffset;
  randomOffset += KEY_BYTES;
  randomBytes.writeUintBE(unixTimeMs, offset, 6);
  randomBytes[offset + 6] = 0x70 | (randomBytes.readUint8(offset + 6) & 0x0f);
  randomBytes[offset + 8] = 0x80 | (randomBytes.readUint8(offset + 8) & 0x3f);
  return randomBytes.toString("latin1", offset, randomOffset);
}

/** Returns a new idempotency key: a UUIDv7. */
export function generateCommandKey(): string {
  return formatKey(drawKey(Date.now()));
}

export function formatKey(key: string): string {
  const digits = Buffer.from(key, "latin1").toString("hex");
  return digits.replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

export function parseKey(text: unknown): string {
  if (typeof text !== "string" || !UUID_V7.test(text)) {
    throw createArgumentError("key", text, "a UUIDv7");
  }
  return Buffer.from(text.replaceAll("-", ""), "hex").toString("latin1");
}

/** Generates consecutive keys for each region, which a busy region stores and finds faster. */
export class KeyGenerator {
  #startTimeMs = 0;
  readonly #seriesByRegion = new Map<number, { prefix: string; suffix: number; end: number }>();

  generateKey(region: number): string {
    const now = Date.now();
    if (now < this.#startTimeMs || now >= this.#startTimeMs + MAX_SERIES_AGE_MS) {
      this.#startTimeMs = now;
      this.#seriesByRegion.clear();
    }
    let series = this.#seriesByRegion.get(region);
    if (series === undefined || series.suffix === series.end) {
      const key = drawKey(now);
      const suffix = (key.charCodeAt(KEY_BYTES - 2) << 8) & -SERIES_LENGTH;
      series = { prefix: key.slice(0, -2), suffix, end: suffix + SERIES_LENGTH };
      this.#seriesByRegion.set(region, series);
    }
    const suffix = series.suffix++;
    return series.prefix + String.fromCharCode(suffix >> 8, suffix & 255);
  }
}
