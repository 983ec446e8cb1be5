/** Tests the binary messages against the manual, and the validation of arguments. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { MessageSplitter } from "../src/bytes.js";
import { buildCommandMessage, encodeCommand } from "../src/commands.js";
import { Client, type Command, generateCommandKey } from "../src/index.js";
import { formatKey, KeyGenerator, parseKey } from "../src/keys.js";
import { encodeStateRead } from "../src/reads.js";
import { readManualExamples } from "./cluster.js";

const [commandExample, readExample] = readManualExamples("command-stream.md", "hex").map((text) =>
  Buffer.from(text.replace(/#.*|\s/g, ""), "hex"),
) as [Buffer, Buffer];
const MOVE = {
  type: "move",
  from: { cell: 1 },
  to: { account: 42 },
  quantity: "ore",
  amount: 5,
} as const;

test("messages match the examples of the manual", () => {
  const key = parseKey("01a2f97c-3b10-7c4e-8d21-5f0e9a6b1c77");
  const message = buildCommandMessage(encodeCommand({ region: 7, operations: [MOVE] }), key);
  assert.equal(message, commandExample.toString("latin1", 0, 54));
  assert.equal(encodeStateRead(7, "name", 42n).message, readExample.toString("latin1", 0, 26));
});

test("messages are found at any chunk size", () => {
  const bytes = Buffer.concat([commandExample, Buffer.alloc(4), readExample]);
  for (let size = 1; size <= bytes.length; size++) {
    const [splitter, lengths] = [new MessageSplitter(), [] as number[]];
    for (let offset = 0; offset < bytes.length; offset += size) {
      const bodies = splitter.splitChunk(bytes.subarray(offset, offset + size));
      lengths.push(...bodies.map((body) => body.end - body.offset));
    }
    assert.deepEqual(lengths, [50, 29, 0, 22, 24]);
  }
});

test("a number and a bigint have the same encoding", () => {
  for (const amount of [0, 2 ** 31, 2 ** 32 - 1, 2 ** 32, Number.MAX_SAFE_INTEGER]) {
    const [left, right] = [amount, BigInt(amount)].map((each) =>
      encodeCommand({ region: 0, operations: [{ ...MOVE, amount: each }] }),
    );
    assert.deepEqual(left, right);
  }
});

test("an inexact or misspelled field is refused by name", () => {
  const cases: [unknown, RegExp][] = [
    [{ ...MOVE, amount: 2 ** 53 }, /^amount is 9007199254740992/],
    [{ ...MOVE, amount: 2n ** 64n }, /^amount is/],
    [{ ...MOVE, amount: -1n }, /^amount is/],
    [{ ...MOVE, amount: "5" }, /^amount is/],
    [{ ...MOVE, from: { cell: 2 ** 32 } }, /^cell is/],
    [{ ...MOVE, to: { cell: 1, account: 1 } }, /^to is/],
    [{ type: "get", key: "\ud800" }, /^key is .* lone surrogates/],
    [{ type: "get", key: "a", expected_version: 1 }, /expected_version/],
    [{ type: "put", key: "a", value: "text" }, /^value is/],
    [{ type: "put", key: "a", value: new Uint8Array(2 << 20) }, /size is/],
    [{ type: "transfer", account: 1, toAccount: 2, amounts: new Map([["ore", 1]]) }, /^amounts is/],
    [{ type: "notice" }, /^type is 'notice'/],
    [null, /^operation is null/],
  ];
  for (const [operation, message] of cases) {
    const command = { region: 0, operations: [operation] } as Command;
    assert.throws(() => encodeCommand(command), { name: "InvalidArgumentError", message });
  }
  const key = crypto.randomUUID();
  assert.throws(() => encodeCommand({ region: 0, operations: [], key }), /expected a UUIDv7/);
});

test("generated keys are distinct UUIDv7s, and mostly consecutive in each region", (context) => {
  context.mock.method(Date, "now", () => 1_800_000_000_000);
  const generator = new KeyGenerator();
  const keys = Array.from({ length: 6000 }, (_, index) =>
    formatKey(generator.generateKey(index % 2)),
  );
  assert.equal(new Set([...keys, generateCommandKey()].map(parseKey)).size, 6001);
  const numbers = keys.map((key) => BigInt(`0x${key.replaceAll("-", "")}`));
  assert.equal(numbers.filter((number, index) => number - 1n !== numbers[index - 2]).length, 6);
  assert.ok(numbers.every((number) => number >> 80n === 1_800_000_000_000n));
});

test("the token is never sent unencrypted beyond loopback", () => {
  for (const url of ["http://node.invalid", "http://127.0.0.1.invalid", "127.0.0.1:1", ""]) {
    assert.throws(() => new Client({ urls: [url], token: "secret" }), /expected https/);
  }
});
