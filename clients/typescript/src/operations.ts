/**
 * The steps of a command. `Integer` is the type of 64-bit values: a caller passes a `bigint` or a
 * safe integer, and the feed returns a `bigint`.
 */

/** An unsigned 64-bit integer. A `number` above `Number.MAX_SAFE_INTEGER` is refused. */
export type Uint64 = bigint | number;

/** Units by quantity name. */
export type Amounts<Integer = Uint64> = Readonly<Record<string, Integer>>;

/** A cell of the region that executes the command, or an account, which a credit creates. */
export type Location<Integer = Uint64> = { readonly cell: number } | { readonly account: Integer };

/** An entry of application state that moves, if it has `expectedVersion` or that is absent. */
export interface EntrySelector {
  readonly key: string;
  readonly expectedVersion?: number | undefined;
}

/** An entry that an acceptance expects to get. A `version` of 0, the default, matches any. */
export interface OfferedEntry {
  readonly value: Uint8Array;
  readonly version?: number | undefined;
}

/** Moves `amount` units within the region. */
export interface Move<Integer = Uint64> {
  readonly type: "move";
  readonly from: Location<Integer>;
  readonly to: Location<Integer>;
  readonly quantity: string;
  readonly amount: Integer;
}

/** Creates `amount` units and logs them under `reason`. */
export interface Source<Integer = Uint64> {
  readonly type: "source";
  readonly to: Location<Integer>;
  readonly quantity: string;
  readonly amount: Integer;
  readonly reason: string;
}

/** Destroys `amount` units and logs them under `reason`. */
export interface Sink<Integer = Uint64> {
  readonly type: "sink";
  readonly from: Location<Integer>;
  readonly quantity: string;
  readonly amount: Integer;
  readonly reason: string;
}

/** Sends `account`, with its application state, to `toRegion`. */
export interface Carry<Integer = Uint64> {
  readonly type: "carry";
  readonly account: Integer;
  readonly toRegion: number;
}

/** Refuses the command unless the region holds `account`. */
export interface RequireAccount<Integer = Uint64> {
  readonly type: "require_account";
  readonly account: Integer;
}

/** The entry `key` of `account`, or else of the region. `expectedVersion` 0 requires its absence. */
export interface StateSelector<Integer = Uint64> extends EntrySelector {
  readonly account?: Integer | undefined;
}

/** Reads an entry of application state. */
export interface Get<Integer = Uint64> extends StateSelector<Integer> {
  readonly type: "get";
}

/** Writes an entry of application state. */
export interface Put<Integer = Uint64> extends StateSelector<Integer> {
  readonly type: "put";
  readonly value: Uint8Array;
}

/** Removes an entry of application state, if it exists. */
export interface Delete<Integer = Uint64> extends StateSelector<Integer> {
  readonly type: "delete";
}

/** Deletes `account` with its state. It must have no balance and no unsettled offer. */
export interface CloseAccount<Integer = Uint64> {
  readonly type: "close_account";
  readonly account: Integer;
}

/** Sends `amounts` and `entries` to `toAccount`. They return if it cannot take them. */
export interface Transfer<Integer = Uint64> {
  readonly type: "transfer";
  readonly account: Integer;
  readonly toAccount: Integer;
  readonly amounts?: Amounts<Integer> | undefined;
  readonly entries?: readonly EntrySelector[] | undefined;
}

/** Takes `give` from `account`, and offers it to `toAccount` for `take`. */
export interface Offer<Integer = Uint64> {
  readonly type: "offer";
  readonly account: Integer;
  readonly offer: Integer;
  readonly toAccount: Integer;
  readonly give?: Amounts<Integer> | undefined;
  readonly take?: Amounts<Integer> | undefined;
  readonly giveEntries?: readonly EntrySelector[] | undefined;
  readonly takeEntries?: readonly EntrySelector[] | undefined;
  /** The default is 600. */
  readonly timeoutS?: number | undefined;
}

/** Accepts an offer on exactly these terms, which `buildAcceptance` fills in. */
export interface AcceptOffer<Integer = Uint64> {
  readonly type: "accept_offer";
  readonly account: Integer;
  readonly fromAccount: Integer;
  readonly offer: Integer;
  /** `give` and `take` are required. Only feed entries from before 0.4.0 lack them. */
  readonly give: Amounts<Integer> | undefined;
  readonly take: Amounts<Integer> | undefined;
  readonly giveEntries?: Readonly<Record<string, OfferedEntry>> | undefined;
  readonly takeEntries?: readonly EntrySelector[] | undefined;
}

/** Requests the refund of an offer that `account` has made. An earlier acceptance wins. */
export interface CancelOffer<Integer = Uint64> {
  readonly type: "cancel_offer";
  readonly account: Integer;
  readonly offer: Integer;
}

/** Appears only in the feed: `event` happened to `account`, and credited it these assets. */
export interface Notice {
  readonly type: "notice";
  readonly event: string;
  readonly account: bigint;
  readonly counterparty?: bigint | undefined;
  readonly offer?: bigint | undefined;
  readonly amounts: Amounts<bigint>;
  readonly entries: readonly string[];
}

export type Operation<Integer = Uint64> =
  | Move<Integer>
  | Source<Integer>
  | Sink<Integer>
  | Carry<Integer>
  | RequireAccount<Integer>
  | Get<Integer>
  | Put<Integer>
  | Delete<Integer>
  | CloseAccount<Integer>
  | Transfer<Integer>
  | Offer<Integer>
  | AcceptOffer<Integer>
  | CancelOffer<Integer>;

/** Operations that take effect together or not at all, and at most once per `key`. */
export interface Command {
  readonly region: number;
  readonly operations: readonly Operation[];
  /** A UUIDv7. The default is a new one. */
  readonly key?: string | undefined;
  /** Up to 256 bytes of text, which the feed and the history keep. */
  readonly memo?: string | undefined;
}
