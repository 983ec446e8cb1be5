/** Encodes commands, and decodes their results and the operations of the feed. */

import { ByteReader, ByteWriter, checkUint32, createArgumentError, encodeUint32 } from "./bytes.js";
import {
  checkObject,
  defineDefault,
  defineList,
  defineOptional,
  defineRecord,
  defineStruct,
  type FieldCodec,
  LOCATION,
  TEXT,
  UINT32,
  UINT64,
  VALUE,
  VERSION,
} from "./fields.js";
import { formatKey, KEY_BYTES, parseKey } from "./keys.js";
import type { CommandResult } from "./models.js";
import type { Command, Notice, Operation } from "./operations.js";

const HEADER_BYTES = 4 + KEY_BYTES;
/** The node closes a stream after a message of 2 MiB. No valid command is nearly as large. */
const MAX_COMMAND_BYTES = 1 << 20;
const MEMO_TAG = 13;
const MAX_OPERATION_COUNT = 64;
const DEFAULT_OFFER_TIMEOUT_S = 600;

export const AMOUNTS = defineRecord(UINT64);
export const SELECTORS = defineList(
  defineStruct({ key: TEXT, expectedVersion: defineOptional(VERSION) }),
);
export const ENTRIES = defineRecord(
  defineStruct({ version: defineDefault(VERSION, 0), value: VALUE }),
);
const [account, offer, amount, quantity, reason] = [UINT64, UINT64, UINT64, TEXT, TEXT];
const entry = { account: defineOptional(UINT64), key: TEXT };
const expectedVersion = defineOptional(VERSION);

/** The order of the operations defines their tags, and that of their fields the encoding. */
const FIELDS_BY_TYPE: Record<Operation["type"], Record<string, FieldCodec>> = {
  move: { from: LOCATION, to: LOCATION, quantity, amount },
  source: { to: LOCATION, quantity, amount, reason },
  sink: { from: LOCATION, quantity, amount, reason },
  carry: { account, toRegion: UINT32 },
  require_account: { account },
  get: { ...entry, expectedVersion },
  put: { ...entry, value: VALUE, expectedVersion },
  delete: { ...entry, expectedVersion },
  close_account: { account },
  transfer: { account, toAccount: account, amounts: AMOUNTS, entries: SELECTORS },
  offer: {
    account,
    offer,
    toAccount: account,
    give: AMOUNTS,
    take: AMOUNTS,
    giveEntries: SELECTORS,
    takeEntries: SELECTORS,
    timeoutS: defineDefault(UINT32, DEFAULT_OFFER_TIMEOUT_S),
  },
  accept_offer: {
    account,
    fromAccount: account,
    offer,
    give: defineOptional(AMOUNTS),
    take: defineOptional(AMOUNTS),
    giveEntries: ENTRIES,
    takeEntries: SELECTORS,
  },
  cancel_offer: { account, offer },
};

const CODECS = Object.entries(FIELDS_BY_TYPE).map(([name, fields], tag) => {
  const type: FieldCodec = {
    writeBinary: (writer) => writer.writeByte(tag),
    readJson: () => name,
    parseJson: () => name,
  };
  return [name, defineStruct({ type, ...fields })] as const;
});
const CODECS_BY_TYPE = new Map<unknown, FieldCodec>(CODECS);
const NOTICE = defineStruct({
  type: TEXT,
  event: TEXT,
  account,
  counterparty: account,
  offer,
  amounts: AMOUNTS,
  entries: defineList(TEXT),
});

function getCodec(type: unknown): FieldCodec {
  const codec = CODECS_BY_TYPE.get(type);
  if (codec !== undefined) return codec;
  throw createArgumentError("type", type, Object.keys(FIELDS_BY_TYPE).join(", "));
}

/** A copy of a command, which later changes to the caller's objects do not affect. */
export interface EncodedCommand {
  readonly region: number;
  /** The caller's key. The client generates a missing one when it submits the command. */
  readonly key: string | undefined;
  /** The operations and the memo. */
  readonly operations: string;
  readonly getCount: number;
}

/** It is absent during an encoding, because a getter of an operation may start another. */
let idleWriter: ByteWriter | undefined;

export function encodeCommand(command: Command): EncodedCommand {
  const { region, key, operations, memo } = checkObject("command", command);
  if (!Array.isArray(operations) || operations.length > MAX_OPERATION_COUNT) {
    throw createArgumentError("operations", operations, `at most ${MAX_OPERATION_COUNT} elements`);
  }
  const writer = idleWriter ?? new ByteWriter();
  idleWriter = undefined;
  writer.clearBytes();
  let getCount = 0;
  for (const operation of operations) {
    const { type } = checkObject("operation", operation);
    getCodec(type).writeBinary(writer, "operation", operation);
    if (type === "get") getCount++;
  }
  if (memo !== undefined) {
    writer.writeByte(MEMO_TAG);
    writer.writeText("memo", memo);
  }
  const bytes = writer.copyBytes();
  if (bytes.length > MAX_COMMAND_BYTES) {
    throw createArgumentError("the command's size", bytes.length, `at most ${MAX_COMMAND_BYTES} B`);
  }
  idleWriter = writer;
  return {
    region: checkUint32("region", region),
    key: key === undefined ? undefined : parseKey(key),
    operations: bytes,
    getCount,
  };
}

export function buildCommandMessage({ region, operations }: EncodedCommand, key: string): string {
  return encodeUint32(HEADER_BYTES + operations.length) + encodeUint32(region) + key + operations;
}

/** Returns the element of a JSON batch. */
export function buildCommandJson(command: EncodedCommand, key: string): string {
  const reader = new ByteReader(Buffer.from(command.operations, "latin1"));
  const operations = [];
  let memo: string | undefined;
  while (reader.hasBytes()) {
    const tag = reader.readByte();
    if (tag === MEMO_TAG) memo = reader.readText();
    else operations.push(getCodec(CODECS[tag]?.[0]).readJson(reader));
  }
  return JSON.stringify({ region: command.region, key: formatKey(key), operations, memo });
}

export function parseOperation(json: { type: string }): Operation<bigint> | Notice {
  const codec = json.type === "notice" ? NOTICE : getCodec(json.type);
  return codec.parseJson(json) as Operation<bigint> | Notice;
}

export function readCommandResult(reader: ByteReader): CommandResult {
  return {
    tick: reader.readCounter(),
    outputs: reader.readList(() => ({
      operationIndex: reader.readUint16(),
      version: reader.readCounter(),
      value: reader.readByte() ? reader.readValue() : undefined,
    })),
  };
}

export interface CommandResultJson {
  tick: number;
  outputs: { operation_index: number; version: number; value?: string }[];
}

export function parseCommandResult(json: CommandResultJson): CommandResult {
  return {
    tick: json.tick,
    outputs: json.outputs.map((output) => ({
      operationIndex: output.operation_index,
      version: output.version,
      value: output.value === undefined ? undefined : Buffer.from(output.value, "base64"),
    })),
  };
}
