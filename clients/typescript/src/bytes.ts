/**
 * The primitive types of the binary encoding.
 *
 * Encoded messages are Latin-1 strings, one character per byte. Unlike a `Buffer`, a short string is
 * cheap to allocate and to concatenate, and keeps no larger allocation alive.
 */

import { inspect } from "node:util";
import { InvalidArgumentError } from "./errors.js";

export const LENGTH_BYTES = 4;
const MAX_UINT32 = 0xffff_ffff;
const MAX_UINT64 = 2n ** 64n - 1n;
const INITIAL_CAPACITY = 4096;
/** Longer text is faster through the native encoder. */
const MAX_INLINE_TEXT_LENGTH = 32;

export function createArgumentError(name: string, value: unknown, expected: string): Error {
  const text = inspect(value, {
    depth: 1,
    maxArrayLength: 2,
    maxStringLength: 80,
    breakLength: Infinity,
  });
  return new InvalidArgumentError(`${name} is ${text}; expected ${expected}`);
}

export function checkUint32(name: string, value: unknown): number {
  if (typeof value === "number" && value >>> 0 === value) return value;
  throw createArgumentError(name, value, `an integer from 0 to ${MAX_UINT32}`);
}

export function checkUint64(name: string, value: unknown): bigint | number {
  if (typeof value === "bigint" && value >= 0n && value <= MAX_UINT64) return value;
  if (typeof value === "number" && Number.isSafeInteger(value) && value >= 0) return value;
  throw createArgumentError(name, value, "a bigint from 0 to 2^64 - 1, or a safe integer from 0");
}

export function encodeUint32(value: number): string {
  return String.fromCharCode(value & 255, (value >>> 8) & 255, (value >>> 16) & 255, value >>> 24);
}

/** Validates and appends values. Each `name` appears in the error of an invalid one. */
export class ByteWriter {
  #buffer = Buffer.allocUnsafeSlow(INITIAL_CAPACITY);
  #view = new DataView(this.#buffer.buffer);
  #length = 0;

  /** Returns the offset of `count` further bytes. It may replace the buffer. */
  #reserveBytes(count: number): number {
    const offset = this.#length;
    this.#length += count;
    if (this.#length > this.#buffer.length) {
      const buffer = Buffer.allocUnsafeSlow(2 * this.#length);
      this.#buffer.copy(buffer, 0, 0, offset);
      this.#buffer = buffer;
      this.#view = new DataView(buffer.buffer);
    }
    return offset;
  }

  clearBytes(): void {
    this.#length = 0;
  }

  copyBytes(): string {
    return this.#buffer.toString("latin1", 0, this.#length);
  }

  writeByte(value: number): void {
    const offset = this.#reserveBytes(1);
    this.#buffer[offset] = value;
  }

  writeUint32(name: string, value: unknown): void {
    const offset = this.#reserveBytes(4);
    this.#view.setUint32(offset, checkUint32(name, value), true);
  }

  writeUint64(name: string, value: unknown): void {
    const offset = this.#reserveBytes(8);
    const integer = checkUint64(name, value);
    if (typeof integer === "bigint") {
      this.#view.setBigUint64(offset, integer, true);
    } else {
      this.#view.setUint32(offset, integer >>> 0, true);
      this.#view.setUint32(offset + 4, integer / 2 ** 32, true);
    }
  }

  writeText(name: string, value: unknown): void {
    if (typeof value === "string" && this.#writeAscii(value)) return;
    // The native encoder would replace a lone surrogate, so that two keys could become one.
    if (typeof value !== "string" || !value.isWellFormed()) {
      throw createArgumentError(name, value, "a string without lone surrogates");
    }
    this.writeValue(name, Buffer.from(value));
  }

  #writeAscii(text: string): boolean {
    if (text.length > MAX_INLINE_TEXT_LENGTH) return false;
    const offset = this.#reserveBytes(LENGTH_BYTES + text.length);
    this.#view.setUint32(offset, text.length, true);
    for (let index = 0; index < text.length; index++) {
      const code = text.charCodeAt(index);
      if (code > 127) {
        this.#length = offset;
        return false;
      }
      this.#buffer[offset + LENGTH_BYTES + index] = code;
    }
    return true;
  }

  writeValue(name: string, value: unknown): void {
    if (!(value instanceof Uint8Array)) throw createArgumentError(name, value, "a Uint8Array");
    this.writeUint32(name, value.length);
    const offset = this.#reserveBytes(value.length);
    this.#buffer.set(value, offset);
  }
}

/** Reads the bytes of `buffer` from `offset` to `end`, and throws a `RangeError` beyond them. */
export class ByteReader {
  readonly buffer: Buffer;
  offset: number;
  readonly end: number;

  constructor(buffer: Buffer, offset = 0, end = buffer.length) {
    this.buffer = buffer;
    this.offset = offset;
    this.end = end;
  }

  hasBytes(): boolean {
    return this.offset < this.end;
  }

  /** Returns the offset of the skipped bytes. */
  skipBytes(count: number): number {
    if (count > this.end - this.offset) throw new RangeError("the message ends within a field");
    this.offset += count;
    return this.offset - count;
  }

  readByte(): number {
    return this.buffer.readUint8(this.skipBytes(1));
  }

  readUint16(): number {
    return this.buffer.readUint16LE(this.skipBytes(2));
  }

  readUint32(): number {
    return this.buffer.readUint32LE(this.skipBytes(4));
  }

  readUint64(): bigint {
    return this.buffer.readBigUint64LE(this.skipBytes(8));
  }

  /** Reads a `u64` that stays below 2^53. */
  readCounter(): number {
    return this.readUint32() + this.readUint32() * 2 ** 32;
  }

  readText(): string {
    return this.buffer.toString("utf8", this.skipBytes(this.readUint32()), this.offset);
  }

  /** Returns a copy, which keeps no received chunk alive. */
  readValue(): Buffer {
    return Buffer.from(this.buffer.subarray(this.skipBytes(this.readUint32()), this.offset));
  }

  readRemainingText(): string {
    return this.buffer.toString("utf8", this.skipBytes(this.end - this.offset), this.end);
  }

  readList<Element>(readElement: () => Element): Element[] {
    const elements = [];
    for (let count = this.readUint32(); count > 0; count--) elements.push(readElement());
    return elements;
  }

  /** Reads a list of text keys with their values. */
  readRecord<Value>(readValue: () => Value): Record<string, Value> {
    const record: Record<string, Value> = Object.create(null);
    for (let count = this.readUint32(); count > 0; count--) record[this.readText()] = readValue();
    return record;
  }
}

/** Splits a byte stream into messages, each a `u32` length and a body. */
export class MessageSplitter {
  #chunks: Buffer[] = [];
  #byteCount = 0;
  #requiredByteCount = LENGTH_BYTES;

  /** Returns the bodies that `chunk` completes. */
  splitChunk(chunk: Buffer): ByteReader[] {
    const bodies: ByteReader[] = [];
    this.#chunks.push(chunk);
    this.#byteCount += chunk.length;
    if (this.#byteCount < this.#requiredByteCount) return bodies;
    const bytes = this.#chunks.length === 1 ? chunk : Buffer.concat(this.#chunks);
    let offset = 0;
    for (;;) {
      const hasLength = bytes.length - offset >= LENGTH_BYTES;
      this.#requiredByteCount = LENGTH_BYTES + (hasLength ? bytes.readUint32LE(offset) : 0);
      const end = offset + this.#requiredByteCount;
      if (end > bytes.length) break;
      bodies.push(new ByteReader(bytes, offset + LENGTH_BYTES, end));
      offset = end;
    }
    this.#byteCount = bytes.length - offset;
    this.#chunks = this.#byteCount > 0 ? [bytes.subarray(offset)] : [];
    return bodies;
  }
}
