/** Decodes the messages of a subscription, which `docs/subscriptions.md` specifies. */

import { endianness } from "node:os";
import type { ByteReader } from "./bytes.js";
import type { Problem } from "./errors.js";
import { createApiError } from "./failures.js";

const [VALUES_TAG, PROBLEM_TAG] = [0, 1];
const DELTA_FLAG = 0x80;
const WORD_BYTES = 4;
/** The indexes of a value's 32-bit halves. Arithmetic on them allocates no `bigint`. */
const [LOW, HIGH] = endianness() === "LE" ? [0, 1] : [1, 0];

/** The subscribed cells of one region after one tick. Later updates do not change it. */
export interface LiveRegion {
  readonly region: number;
  readonly tick: number;
  /** It changes when the region fails over or moves. A failover can rewind interior flow. */
  readonly writerId: number;
  /** By quantity, the values of the ranges in their order. It is empty until the region answers. */
  readonly cells: Readonly<Record<string, BigUint64Array>>;
  /** Why the values are outdated or absent. Status 503 passes; any other is final. */
  readonly problem: Problem | undefined;
}

interface RegionState {
  latest: LiveRegion;
  readonly cellCount: number;
  /** By quantity and range. */
  values: BigUint64Array | undefined;
}

/** Returns the low and the high half of a varint. */
function readVarint(body: ByteReader): [number, number] {
  let [low, high] = [0, 0];
  for (let shift = 0; shift < 64; shift += 7) {
    const byte = body.readByte();
    const bits = byte & 0x7f;
    if (shift < 32) low |= bits << shift;
    if (shift > 25) high |= shift < 32 ? bits >>> (32 - shift) : bits << (shift - 32);
    if (byte < 0x80) return [low >>> 0, high >>> 0];
  }
  throw new RangeError("a varint exceeds 64 bits");
}

function readWord(bytes: Buffer, offset: number, byteCount: number): number {
  let word = 0;
  for (let index = 0; index < byteCount; index++)
    word |= (bytes[offset + index] ?? 0) << (8 * index);
  return word >>> 0;
}

function applyRuns(body: ByteReader, values: BigUint64Array): void {
  const words = new Uint32Array(values.buffer);
  let position = 0;
  while (body.hasBytes()) {
    const [skippedLow, skippedHigh] = readVarint(body);
    position += skippedLow + skippedHigh * 2 ** 32;
    const [count, flags, [zigzagLow, zigzagHigh]] = [
      body.readByte(),
      body.readByte(),
      readVarint(body),
    ];
    const [width, end, sign] = [flags & ~DELTA_FLAG, position + count, -(zigzagLow & 1)];
    if (width > 2 * WORD_BYTES || end > values.length) {
      throw new RangeError("a run is too wide, or beyond the selected cells");
    }
    const baseLow = (((zigzagLow >>> 1) | (zigzagHigh << 31)) ^ sign) >>> 0;
    const baseHigh = (zigzagHigh >>> 1) ^ sign;
    const lowBytes = Math.min(width, WORD_BYTES);
    if (!(flags & DELTA_FLAG)) words.fill(0, 2 * position, 2 * end);
    for (let offset = body.skipBytes(count * width); position < end; position++, offset += width) {
      const index = 2 * position;
      const low = (words[index + LOW] ?? 0) + baseLow + readWord(body.buffer, offset, lowBytes);
      const high = baseHigh + readWord(body.buffer, offset + lowBytes, width - lowBytes);
      words[index + LOW] = low;
      words[index + HIGH] = (words[index + HIGH] ?? 0) + high + Math.floor(low / 2 ** 32);
    }
  }
}

/** Applies the messages of a subscription's connections. */
export class UpdateDecoder {
  readonly #quantities: readonly string[];
  readonly #regions: RegionState[];
  #hasChanged = false;

  constructor(quantities: readonly string[], regions: { region: number; cellCount: number }[]) {
    this.#quantities = quantities;
    this.#regions = regions.map(({ region, cellCount }) => ({
      latest: { region, tick: 0, writerId: 0, cells: Object.create(null), problem: undefined },
      cellCount,
      values: undefined,
    }));
  }

  /** If `body` ends an update with a change, returns every region. */
  applyMessage(body: ByteReader): LiveRegion[] | undefined {
    if (!body.hasBytes()) {
      const update = this.#hasChanged ? this.#regions.map(({ latest }) => latest) : undefined;
      this.#hasChanged = false;
      return update;
    }
    const tag = body.readByte();
    if (tag !== VALUES_TAG && tag !== PROBLEM_TAG) return undefined;
    const index = body.readUint32();
    const state = this.#regions[index];
    if (state === undefined) throw new RangeError(`no region has index ${index}`);
    state.latest =
      tag === VALUES_TAG
        ? this.#readValues(body, state)
        : {
            ...state.latest,
            problem: createApiError(JSON.parse(body.readRemainingText())).problem,
          };
    this.#hasChanged = true;
    return undefined;
  }

  #readValues(body: ByteReader, state: RegionState): LiveRegion {
    const [tick, writerId] = [body.readCounter(), body.readUint32()];
    const { latest, cellCount } = state;
    if (state.values && !body.hasBytes()) return { ...latest, tick, writerId, problem: undefined };
    state.values ??= new BigUint64Array(cellCount * this.#quantities.length);
    applyRuns(body, state.values);
    // The caller gets a copy, because later changes are relative to these values.
    const [copy, cells] = [state.values.slice(), Object.create(null)];
    for (const [index, name] of this.#quantities.entries()) {
      cells[name] = copy.subarray(index * cellCount, (index + 1) * cellCount);
    }
    return { region: latest.region, tick, writerId, cells, problem: undefined };
  }
}
