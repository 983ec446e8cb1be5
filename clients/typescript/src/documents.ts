/** Converts the JSON documents of the HTTP API to the public types. */

import { AMOUNTS, ENTRIES, parseOperation, SELECTORS } from "./commands.js";
import { mapValues } from "./fields.js";
import type {
  AccountPage,
  AccountState,
  Audit,
  CellRange,
  FeedPage,
  MadeOffer,
  ReceivedOffer,
  RegionStatus,
  StateEntry,
} from "./models.js";
import type { Amounts, EntrySelector } from "./operations.js";

const parseAmounts = AMOUNTS.parseJson as (json: unknown) => Amounts<bigint>;
const parseEntries = ENTRIES.parseJson as (json: unknown) => Record<string, StateEntry>;
const parseSelectors = SELECTORS.parseJson as (json: unknown) => EntrySelector[];

export function parseStateEntry(json: { version: number; value: string }): StateEntry {
  return { version: json.version, value: Buffer.from(json.value, "base64") };
}

interface ReceivedOfferJson {
  offer: string;
  from_account: string;
  give: unknown;
  take: unknown;
  give_entries: unknown;
  take_entries: unknown;
  expiry_unix_ms: number;
}

export function parseReceivedOffer(json: ReceivedOfferJson): ReceivedOffer {
  return {
    offer: BigInt(json.offer),
    fromAccount: BigInt(json.from_account),
    give: parseAmounts(json.give),
    take: parseAmounts(json.take),
    giveEntries: parseEntries(json.give_entries),
    takeEntries: parseSelectors(json.take_entries),
    expiryUnixMs: json.expiry_unix_ms,
  };
}

interface MadeOfferJson {
  offer: string;
  to_account: string;
  is_cancelling: boolean;
}

export function parseMadeOffer(json: MadeOfferJson): MadeOffer {
  return {
    offer: BigInt(json.offer),
    toAccount: BigInt(json.to_account),
    isCancelling: json.is_cancelling,
  };
}

interface AccountJson {
  region: number;
  in_transit_to?: number;
  balances: unknown;
  state: unknown;
  offers: ReceivedOfferJson[];
  made_offers?: MadeOfferJson[];
}

export function parseAccount(json: AccountJson): AccountState {
  return {
    region: json.region,
    inTransitTo: json.in_transit_to,
    balances: parseAmounts(json.balances),
    state: parseEntries(json.state),
    offers: json.offers.map(parseReceivedOffer),
    madeOffers: (json.made_offers ?? []).map(parseMadeOffer),
  };
}

interface AccountPageJson {
  accounts: { account: string; balances: unknown; state_bytes: number }[];
  next_after?: string;
}

export function parseAccountPage(json: AccountPageJson): AccountPage {
  return {
    accounts: json.accounts.map((summary) => ({
      account: BigInt(summary.account),
      balances: parseAmounts(summary.balances),
      stateBytes: summary.state_bytes,
    })),
    nextAfter: json.next_after === undefined ? undefined : BigInt(json.next_after),
  };
}

interface CellRangeJson {
  tick: number;
  first_cell: number;
  cells: Record<string, string[]>;
}

export function parseCellRange(json: CellRangeJson): CellRange {
  const cells = mapValues(json.cells, (values) => BigUint64Array.from(values, BigInt));
  return { tick: json.tick, firstCell: json.first_cell, cells };
}

interface RegionJson {
  id: number;
  state: string;
  leader: number | null;
  tick_hz: number;
  wake?: { level: RegionStatus["wakeLevel"] };
  tick: number;
  is_overloaded: boolean;
  neighbors: number[];
}

export function parseRegions(json: { regions: RegionJson[] }): RegionStatus[] {
  return json.regions.map((region) => ({
    id: region.id,
    state: region.state,
    leader: region.leader ?? undefined,
    tickHz: region.tick_hz,
    wakeLevel: region.wake?.level,
    tick: region.tick,
    isOverloaded: region.is_overloaded,
    neighbors: region.neighbors,
  }));
}

interface FeedPageJson {
  entries: {
    sequence: number;
    unix_time_ms: number;
    tick: number;
    key: string;
    caller: string;
    memo?: string;
    operations: { type: string }[];
    refusal?: string;
  }[];
  first_retained_sequence: number;
  last_sequence: number;
  skipped_ranges?: { first_sequence: number; last_sequence: number }[];
}

export function parseFeedPage(json: FeedPageJson): FeedPage {
  return {
    entries: json.entries.map((entry) => ({
      sequence: entry.sequence,
      unixTimeMs: entry.unix_time_ms,
      tick: entry.tick,
      key: entry.key,
      caller: entry.caller,
      memo: entry.memo,
      operations: entry.operations.map(parseOperation),
      refusal: entry.refusal,
    })),
    firstRetainedSequence: json.first_retained_sequence,
    lastSequence: json.last_sequence,
    skippedRanges: (json.skipped_ranges ?? []).map((range) => ({
      firstSequence: range.first_sequence,
      lastSequence: range.last_sequence,
    })),
  };
}

type TotalName = "initial" | "sources" | "sinks" | "cells" | "accounts" | "escrow";

export interface AuditJson {
  epoch: number;
  verdict: Audit["verdict"];
  unix_time_ms: number;
  missing_regions: number[];
  quantities: Record<string, Record<TotalName, string> & { drift: string | null }>;
  reasons: Record<"quantity" | "reason" | "sources" | "sinks", string>[];
  violations: string[];
}

export function parseAudit(json: AuditJson): Audit {
  return {
    epoch: json.epoch,
    verdict: json.verdict,
    unixTimeMs: json.unix_time_ms,
    missingRegions: json.missing_regions,
    quantities: mapValues(json.quantities, (totals) => ({
      initial: BigInt(totals.initial),
      sources: BigInt(totals.sources),
      sinks: BigInt(totals.sinks),
      cells: BigInt(totals.cells),
      accounts: BigInt(totals.accounts),
      escrow: BigInt(totals.escrow),
      drift: totals.drift === null ? undefined : BigInt(totals.drift),
    })),
    reasons: json.reasons.map(({ quantity, reason, sources, sinks }) => {
      return { quantity, reason, sources: BigInt(sources), sinks: BigInt(sinks) };
    }),
    violations: json.violations,
  };
}
