/** Follows a region's feed, and detects its gaps. */

import { FeedGapError } from "./errors.js";
import type { FeedEntry, FeedPage, SkippedRange } from "./models.js";

function findSkippedRange(page: FeedPage, sequence: number): SkippedRange | undefined {
  return page.skippedRanges.find(
    (range) => range.firstSequence <= sequence && sequence <= range.lastSequence,
  );
}

/** The position of a reader in the feed of `region`. */
export class FeedCursor {
  sequence: number;
  readonly #region: number;
  readonly #allowsGaps: boolean;

  constructor(region: number, sequence: number, allowsGaps: boolean) {
    this.#region = region;
    this.sequence = sequence;
    this.#allowsGaps = allowsGaps;
  }

  /** Yields the entries of the `page` that was read at `sequence`, and advances past each. */
  *consumePage(page: FeedPage): Generator<FeedEntry> {
    const discarded = findSkippedRange(page, this.sequence);
    if (discarded !== undefined || this.sequence > page.lastSequence) {
      const validSequence = discarded ? discarded.firstSequence - 1 : page.lastSequence;
      this.#reportGap(
        `command ${this.sequence} is not in the history of region ${this.#region}: ` +
          `a restore has discarded any commands after ${validSequence}`,
      );
      this.sequence = validSequence;
    }
    for (const entry of page.entries) {
      const skipped = findSkippedRange(page, this.sequence + 1);
      const expectedSequence = (skipped?.lastSequence ?? this.sequence) + 1;
      if (entry.sequence !== expectedSequence) {
        this.#reportGap(
          `region ${this.#region} no longer retains the sequence numbers ` +
            `${expectedSequence} to ${entry.sequence - 1}`,
        );
      }
      this.sequence = entry.sequence;
      yield entry;
    }
  }

  #reportGap(message: string): void {
    if (!this.#allowsGaps) throw new FeedGapError(message);
  }
}
