/** The types of an operation's fields, each in its binary, JSON and public form. */

import { type ByteReader, type ByteWriter, createArgumentError } from "./bytes.js";

export interface FieldCodec {
  /** Validates the public `value`, and appends its binary form. */
  writeBinary(writer: ByteWriter, name: string, value: unknown): void;
  /** Converts the binary form to JSON. */
  readJson(reader: ByteReader): unknown;
  /** Converts JSON to the public form. */
  parseJson(json: unknown): unknown;
}

type Fields = Record<string, unknown>;

export function mapValues<Input, Output>(
  record: Readonly<Record<string, Input>>,
  convertValue: (value: Input) => Output,
): Record<string, Output> {
  const output: Record<string, Output> = Object.create(null);
  for (const [key, value] of Object.entries(record)) output[key] = convertValue(value);
  return output;
}

export function checkObject(name: string, value: unknown): Fields {
  if (typeof value === "object" && value !== null) return value as Fields;
  throw createArgumentError(name, value, "an object");
}

export const UINT32: FieldCodec = {
  writeBinary: (writer, name, value) => writer.writeUint32(name, value),
  readJson: (reader) => reader.readUint32(),
  parseJson: (json) => json,
};

export const UINT64: FieldCodec = {
  writeBinary: (writer, name, value) => writer.writeUint64(name, value),
  readJson: (reader) => String(reader.readUint64()),
  parseJson: (json) => BigInt(json as string),
};

export const VERSION: FieldCodec = {
  writeBinary: UINT64.writeBinary,
  readJson: (reader) => reader.readCounter(),
  parseJson: (json) => json,
};

export const TEXT: FieldCodec = {
  writeBinary: (writer, name, value) => writer.writeText(name, value),
  readJson: (reader) => reader.readText(),
  parseJson: (json) => json,
};

export const VALUE: FieldCodec = {
  writeBinary: (writer, name, value) => writer.writeValue(name, value),
  readJson: (reader) => reader.readValue().toString("base64"),
  parseJson: (json) => Buffer.from(json as string, "base64"),
};

export const LOCATION: FieldCodec = {
  writeBinary(writer, name, value) {
    const { cell, account } = checkObject(name, value);
    if ((cell === undefined) === (account === undefined)) {
      throw createArgumentError(name, value, "either a cell or an account");
    }
    writer.writeByte(cell === undefined ? 1 : 0);
    if (cell === undefined) writer.writeUint64("account", account);
    else writer.writeUint32("cell", cell);
  },
  readJson: (reader) =>
    reader.readByte() ? { account: UINT64.readJson(reader) } : { cell: reader.readUint32() },
  parseJson(json) {
    const { cell, account } = json as Fields;
    return cell === undefined ? { account: UINT64.parseJson(account) } : { cell };
  },
};

export function defineOptional(codec: FieldCodec): FieldCodec {
  return {
    writeBinary(writer, name, value) {
      writer.writeByte(value === undefined ? 0 : 1);
      if (value !== undefined) codec.writeBinary(writer, name, value);
    },
    readJson: (reader) => (reader.readByte() ? codec.readJson(reader) : undefined),
    parseJson: codec.parseJson,
  };
}

export function defineDefault(codec: FieldCodec, defaultValue: unknown): FieldCodec {
  return {
    ...codec,
    writeBinary: (writer, name, value = defaultValue) => codec.writeBinary(writer, name, value),
  };
}

/** The default is empty. */
export function defineList(codec: FieldCodec): FieldCodec {
  return {
    writeBinary(writer, name, value = []) {
      if (!Array.isArray(value)) throw createArgumentError(name, value, "an array");
      writer.writeUint32(name, value.length);
      for (const element of value) codec.writeBinary(writer, name, element);
    },
    readJson: (reader) => reader.readList(() => codec.readJson(reader)),
    parseJson: (json) => (json as unknown[]).map(codec.parseJson),
  };
}

/** The default is empty. */
export function defineRecord(codec: FieldCodec): FieldCodec {
  return {
    writeBinary(writer, name, value = {}) {
      const record = checkObject(name, value);
      // A `Map` has no properties, and would be sent as an empty record.
      if (Symbol.iterator in record) throw createArgumentError(name, value, "a plain object");
      const entries = Object.entries(record);
      writer.writeUint32(name, entries.length);
      for (const [key, element] of entries) {
        writer.writeText(name, key);
        codec.writeBinary(writer, `${name}.${key}`, element);
      }
    },
    readJson: (reader) => reader.readRecord(() => codec.readJson(reader)),
    parseJson: (json) => mapValues(json as Fields, codec.parseJson),
  };
}

/** Encodes `codecs` in order. It refuses other properties, such as a misspelled precondition. */
export function defineStruct(codecs: Readonly<Record<string, FieldCodec>>): FieldCodec {
  const fields = Object.entries(codecs).map(([name, codec]) => {
    return { name, jsonName: name.replace(/[A-Z]/g, "_$&").toLowerCase(), codec };
  });
  const names = new Set(Object.keys(codecs));
  return {
    writeBinary(writer, structName, value) {
      const struct = checkObject(structName, value);
      for (const name in struct) {
        if (!names.has(name)) {
          throw createArgumentError(`a property of ${structName}`, name, [...names].join(", "));
        }
      }
      for (const { name, codec } of fields) codec.writeBinary(writer, name, struct[name]);
    },
    readJson: (reader) =>
      Object.fromEntries(fields.map(({ jsonName, codec }) => [jsonName, codec.readJson(reader)])),
    parseJson(json) {
      const struct: Fields = {};
      for (const { name, jsonName, codec } of fields) {
        const value = (json as Fields)[jsonName];
        if (value !== undefined) struct[name] = codec.parseJson(value);
      }
      return struct;
    },
  };
}
