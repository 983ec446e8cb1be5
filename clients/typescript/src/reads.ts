/** Reads of accounts and state, on a read stream and over plain HTTP. */

import { type ByteReader, ByteWriter, createArgumentError, encodeUint32 } from "./bytes.js";
import { parseAccount, parseMadeOffer, parseReceivedOffer, parseStateEntry } from "./documents.js";
import type { AccountState, StateEntry } from "./models.js";
import type { Uint64 } from "./operations.js";
import type { ApiRequest } from "./transport.js";

const ACCOUNT_TAG = 0;
const STATE_TAG = 1;
/** The node closes a stream after a longer read. No valid key is nearly as long. */
const MAX_READ_BYTES = 4096;

export interface EncodedRead<Value> {
  readonly region: number;
  readonly message: string;
  readValue(reader: ByteReader): Value;
  buildPlainRequest(): ApiRequest;
  parseJson(json: never): Value;
}

const writer = new ByteWriter();

function startMessage(region: number, tag: number): void {
  writer.clearBytes();
  writer.writeUint32("region", region);
  writer.writeByte(tag);
}

function finishMessage(): string {
  const body = writer.copyBytes();
  return encodeUint32(body.length) + body;
}

export function encodeAccountRead(region: number, account: Uint64): EncodedRead<AccountState> {
  startMessage(region, ACCOUNT_TAG);
  writer.writeUint64("account", account);
  return {
    region,
    message: finishMessage(),
    readValue: readAccount,
    buildPlainRequest: () => ({ path: `/v1/regions/${region}/accounts/${account}` }),
    parseJson: parseAccount,
  };
}

export function encodeStateRead(
  region: number,
  key: string,
  account: Uint64 | undefined,
): EncodedRead<StateEntry> {
  if (typeof key !== "string" || key.length > MAX_READ_BYTES / 4) {
    throw createArgumentError("key", key, "a string of at most 128 bytes");
  }
  startMessage(region, STATE_TAG);
  writer.writeByte(account === undefined ? 0 : 1);
  if (account !== undefined) writer.writeUint64("account", account);
  writer.writeText("key", key);
  return {
    region,
    message: finishMessage(),
    readValue: readStateEntry,
    buildPlainRequest: () => ({ path: `/v1/regions/${region}/state`, query: { key, account } }),
    parseJson: parseStateEntry,
  };
}

function readStateEntry(reader: ByteReader): StateEntry {
  return { version: reader.readCounter(), value: reader.readValue() };
}

function readAccount(reader: ByteReader): AccountState {
  return {
    region: reader.readUint32(),
    inTransitTo: reader.readByte() ? reader.readUint32() : undefined,
    balances: reader.readRecord(() => reader.readUint64()),
    state: reader.readRecord(() => readStateEntry(reader)),
    offers: readJsonList(reader, parseReceivedOffer),
    madeOffers: readJsonList(reader, parseMadeOffer),
  };
}

function readJsonList<Json, Value>(reader: ByteReader, parseJson: (json: Json) => Value): Value[] {
  const text = reader.readText();
  return text === "" ? [] : (JSON.parse(text) as Json[]).map(parseJson);
}
