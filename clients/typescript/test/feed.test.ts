/** Tests the detection of gaps in a feed. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { FeedCursor } from "../src/feed.js";
import type { FeedEntry } from "../src/index.js";

/** A restore has skipped the sequence numbers 5 to 9. */
function consumeSequences(position: number, sequences: number[], allowsGaps: boolean): number[] {
  const page = {
    entries: sequences.map((sequence) => ({ sequence }) as FeedEntry),
    firstRetainedSequence: 1,
    lastSequence: 12,
    skippedRanges: [{ firstSequence: 5, lastSequence: 9 }],
  };
  const entries = new FeedCursor(0, position, allowsGaps).consumePage(page);
  return Array.from(entries, ({ sequence }) => sequence);
}

test("only evicted and discarded commands are gaps", () => {
  assert.deepEqual(consumeSequences(3, [4, 10], false), [4, 10]);
  assert.throws(() => consumeSequences(1, [4], false), /sequence numbers 2 to 3/);
  assert.throws(() => consumeSequences(6, [10], false), /any commands after 4/);
  assert.throws(() => consumeSequences(13, [], false), /any commands after 12/);
  assert.deepEqual(consumeSequences(6, [11], true), [11]);
});
