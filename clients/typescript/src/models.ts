/**
 * Results. Amounts, totals and account IDs are `bigint`s. Ticks, versions and sequence numbers stay
 * below 2^53. Records have no prototype, so any name is a valid key.
 */

import type {
  AcceptOffer,
  Amounts,
  EntrySelector,
  Notice,
  Operation,
  Uint64,
} from "./operations.js";

/** What a `get` read or a `put` wrote. `version` is 0 if the entry is absent. */
export interface OperationOutput {
  readonly operationIndex: number;
  readonly version: number;
  readonly value: Uint8Array | undefined;
}

/** The result of a committed command. Commands with equal results may share the object. */
export interface CommandResult {
  readonly tick: number;
  /** One element for each `get` and `put`. */
  readonly outputs: readonly OperationOutput[];
}

/** One versioned value of application state. */
export interface StateEntry {
  readonly version: number;
  readonly value: Uint8Array;
}

/** An offer that an account can accept. It gets `give` and pays `take`. */
export interface ReceivedOffer {
  readonly offer: bigint;
  readonly fromAccount: bigint;
  readonly give: Amounts<bigint>;
  readonly take: Amounts<bigint>;
  readonly giveEntries: Readonly<Record<string, StateEntry>>;
  readonly takeEntries: readonly EntrySelector[];
  readonly expiryUnixMs: number;
}

/** Returns the operation with which `account` accepts `received` on exactly its terms. */
export function buildAcceptance(account: Uint64, received: ReceivedOffer): AcceptOffer {
  const { offer, fromAccount, give, take, giveEntries, takeEntries } = received;
  return {
    type: "accept_offer",
    account,
    fromAccount,
    offer,
    give,
    take,
    giveEntries,
    takeEntries,
  };
}

/** An offer whose outcome has not reached the account that made it. */
export interface MadeOffer {
  readonly offer: bigint;
  readonly toAccount: bigint;
  readonly isCancelling: boolean;
}

/** An account and its location. `balances` omits zeros. */
export interface AccountState {
  readonly region: number;
  readonly inTransitTo: number | undefined;
  readonly balances: Amounts<bigint>;
  readonly state: Readonly<Record<string, StateEntry>>;
  readonly offers: readonly ReceivedOffer[];
  readonly madeOffers: readonly MadeOffer[];
}

/** An account in a list, without its state and offers. */
export interface AccountSummary {
  readonly account: bigint;
  readonly balances: Amounts<bigint>;
  readonly stateBytes: number;
}

/** Accounts by ascending ID. The last page has no `nextAfter`. */
export interface AccountPage {
  readonly accounts: readonly AccountSummary[];
  readonly nextAfter: bigint | undefined;
}

/** The committed values of consecutive cells, by quantity name. */
export interface CellRange {
  readonly tick: number;
  readonly firstCell: number;
  readonly cells: Readonly<Record<string, BigUint64Array>>;
}

/** The state of one region. It may lag. Without a `leader`, its figures are outdated or zero. */
export interface RegionStatus {
  readonly id: number;
  readonly state: string;
  readonly leader: number | undefined;
  readonly tickHz: number;
  /** Which rate applies, if the region has wake rates. */
  readonly wakeLevel: "occupied" | "neighboring" | "empty" | undefined;
  readonly tick: number;
  readonly isOverloaded: boolean;
  readonly neighbors: readonly number[];
}

/** One committed command. */
export interface FeedEntry {
  readonly sequence: number;
  readonly unixTimeMs: number;
  readonly tick: number;
  readonly key: string;
  readonly caller: string;
  readonly memo: string | undefined;
  readonly operations: readonly (Operation<bigint> | Notice)[];
  /** Why the command had no effect, unless it was applied. */
  readonly refusal: string | undefined;
}

/** Sequence numbers that a feed skipped after a restore. */
export interface SkippedRange {
  readonly firstSequence: number;
  readonly lastSequence: number;
}

/** A range of a region's feed. No entry is evicted from `firstRetainedSequence` on. */
export interface FeedPage {
  readonly entries: readonly FeedEntry[];
  readonly firstRetainedSequence: number;
  readonly lastSequence: number;
  readonly skippedRanges: readonly SkippedRange[];
}

/** The world totals of one quantity. It has no `drift` if a region did not report. */
export interface QuantityBalance {
  readonly initial: bigint;
  readonly sources: bigint;
  readonly sinks: bigint;
  readonly cells: bigint;
  readonly accounts: bigint;
  readonly escrow: bigint;
  readonly drift: bigint | undefined;
}

/** The cumulative sources and sinks of one quantity with one reason. */
export interface ReasonTotal {
  readonly quantity: string;
  readonly reason: string;
  readonly sources: bigint;
  readonly sinks: bigint;
}

/** The checked totals of one cut. */
export interface Audit {
  readonly epoch: number;
  readonly verdict: "balanced" | "violation" | "incomplete";
  readonly unixTimeMs: number;
  readonly missingRegions: readonly number[];
  readonly quantities: Readonly<Record<string, QuantityBalance>>;
  readonly reasons: readonly ReasonTotal[];
  readonly violations: readonly string[];
}
