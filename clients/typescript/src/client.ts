/** Commands, reads, the feed and audits. */

import { readFile } from "node:fs/promises";
import { checkUint32, checkUint64 } from "./bytes.js";
import type { LiveRegion } from "./cell-updates.js";
import { encodeCommand } from "./commands.js";
import { COMMAND_STREAM, READ_STREAM } from "./connection.js";
import {
  type AuditJson,
  parseAccount,
  parseAccountPage,
  parseAudit,
  parseCellRange,
  parseFeedPage,
  parseRegions,
} from "./documents.js";
import { ClientClosedError, InvalidArgumentError, type ZincFluxError } from "./errors.js";
import { FeedCursor } from "./feed.js";
import type {
  AccountPage,
  AccountState,
  AccountSummary,
  Audit,
  CellRange,
  CommandResult,
  FeedEntry,
  FeedPage,
  RegionStatus,
  StateEntry,
} from "./models.js";
import type { Command, Operation, Uint64 } from "./operations.js";
import { encodeAccountRead, encodeStateRead } from "./reads.js";
import { type ClientOptions, validateOptions } from "./settings.js";
import { Submitter } from "./submitter.js";
import { iterateUpdates, type SubscriptionRequest } from "./subscription.js";
import { type ApiRequest, Transport } from "./transport.js";

const AUDIT_TIMEOUT_MS = 20_000;
const FEED_POLL_INTERVAL_MS = 100;
/** While a read waits for a silent node, the region's feed evicts commands. */
const INITIAL_FEED_TIMEOUT_MS = 1000;

export interface CallOptions {
  /** Ends the call with `AbortError`, or with `OutcomeUnknownError` if its command may have run. */
  readonly signal?: AbortSignal | undefined;
}

export interface CommandOptions extends CallOptions, Omit<Command, "region" | "operations"> {}

export interface CellOptions extends CallOptions {
  /** The default is every quantity. */
  readonly quantities?: readonly string[] | undefined;
  readonly firstCell?: number | undefined;
  /** The default reads to the last cell. */
  readonly cellCount?: number | undefined;
}

export interface FeedOptions extends CallOptions {
  /** The sequence number of the last entry that the caller has. The default is 0. */
  readonly afterSequence?: number | undefined;
  /** Whether to wait for further commands. */
  readonly follow?: boolean | undefined;
  /** Whether to continue instead of throwing `FeedGapError`. */
  readonly allowGaps?: boolean | undefined;
}

interface ClusterFileJson {
  token: string;
  ca_certificate?: string;
  world_id?: string;
  nodes: { http_url: string }[];
}

/** A client of one cluster. It retries each call on other nodes for `retryTimeoutMs`. */
export class Client {
  readonly #transport: Transport;
  readonly #commands: Submitter;
  readonly #reads: Submitter;

  constructor(options: ClientOptions) {
    this.#transport = new Transport(validateOptions(options));
    this.#commands = new Submitter(this.#transport, COMMAND_STREAM);
    this.#reads = new Submitter(this.#transport, READ_STREAM);
  }

  /** Takes the URLs, the token, the certificate authority and the world from a `cluster.json`. */
  static async fromClusterFile(path: string, options?: Partial<ClientOptions>): Promise<Client> {
    const text = await readFile(path, "utf8");
    let fileOptions: ClientOptions;
    try {
      const file: ClusterFileJson = JSON.parse(text.replace(/^\uFEFF/, ""));
      fileOptions = {
        urls: file.nodes.map((node) => node.http_url),
        token: file.token,
        caCertificate: file.ca_certificate,
        worldId: file.world_id,
      };
    } catch {
      // The parser's message would quote the file, which has the token.
      throw new InvalidArgumentError(`${path} is not JSON with a token and nodes`);
    }
    return new Client({ ...fileOptions, ...options });
  }

  /** Closes the connections. Sent commands without an answer fail with `OutcomeUnknownError`. */
  close(): void {
    this.#transport.closeConnections();
    this.#commands.failRequests(new ClientClosedError());
    this.#reads.failRequests(new ClientClosedError());
  }

  /**
   * Executes `operations` atomically and at most once per key. Concurrent commands have no defined
   * order. After any error except `OutcomeUnknownError`, this call had no effect.
   */
  executeCommand(
    region: number,
    operations: readonly Operation[],
    options?: CommandOptions,
  ): Promise<CommandResult> {
    const encode = () =>
      encodeCommand({ region, operations, key: options?.key, memo: options?.memo });
    return this.#commands.executeRequest(encode, options?.signal);
  }

  /**
   * Executes any number of independent commands concurrently. Each element is the result or the
   * error of one command, so check all of them. It rejects only if `commands` throws, before any
   * command is sent.
   */
  executeCommands(
    commands: Iterable<Command>,
    options?: CallOptions,
  ): Promise<(CommandResult | ZincFluxError)[]> {
    return this.#commands.executeBatch(commands, encodeCommand, options?.signal);
  }

  /** Reads `account` linearizably. Status 404 means that `region` does not hold it. */
  getAccount(region: number, account: Uint64, options?: CallOptions): Promise<AccountState> {
    return this.#reads.executeRequest(() => encodeAccountRead(region, account), options?.signal);
  }

  /** Returns the result or the error of `getAccount` for each element. They form no snapshot. */
  getAccounts(
    accounts: Iterable<{ readonly region: number; readonly account: Uint64 }>,
    options?: CallOptions,
  ): Promise<(AccountState | ZincFluxError)[]> {
    return this.#reads.executeBatch(
      accounts,
      ({ region, account }) => encodeAccountRead(region, account),
      options?.signal,
    );
  }

  /** Reads an entry of `account`, or else of the region. The code `not_found` means it is absent. */
  readState(
    region: number,
    key: string,
    options?: CallOptions & { readonly account?: Uint64 | undefined },
  ): Promise<StateEntry> {
    const encode = () => encodeStateRead(region, key, options?.account);
    return this.#reads.executeRequest(encode, options?.signal);
  }

  /** Returns the result or the error of `readState` for each element. */
  readStates(
    entries: Iterable<{
      readonly region: number;
      readonly key: string;
      readonly account?: Uint64 | undefined;
    }>,
    options?: CallOptions,
  ): Promise<(StateEntry | ZincFluxError)[]> {
    return this.#reads.executeBatch(
      entries,
      ({ region, key, account }) => encodeStateRead(region, key, account),
      options?.signal,
    );
  }

  /** Finds `account`, in transit too. `regionHint` spares a read of the registry. */
  async locateAccount(
    account: Uint64,
    options?: CallOptions & { readonly regionHint?: number | undefined },
  ): Promise<AccountState> {
    const path = `/v1/accounts/${checkUint64("account", account)}`;
    const request = { path, query: { region_hint: options?.regionHint }, signal: options?.signal };
    return this.#transport.fetchDocument(request, parseAccount);
  }

  /** Reads a page of the region's accounts whose IDs exceed `after`, by ascending ID. */
  listAccounts(
    region: number,
    options?: CallOptions & {
      readonly after?: Uint64 | undefined;
      readonly limit?: number | undefined;
    },
  ): Promise<AccountPage> {
    const query = { after: options?.after, limit: options?.limit };
    const request = { path: "accounts", query, signal: options?.signal };
    return this.#fetchFromRegion(region, request, parseAccountPage);
  }

  /** Yields the region's accounts by ascending ID. Its pages do not form one snapshot. */
  async *iterateAccounts(region: number, options?: CallOptions): AsyncGenerator<AccountSummary> {
    let after: bigint | undefined;
    do {
      const page = await this.listAccounts(region, { after, signal: options?.signal });
      yield* page.accounts;
      after = page.nextAfter;
    } while (after !== undefined);
  }

  /** Reads committed cell values. */
  readCells(region: number, options?: CellOptions): Promise<CellRange> {
    const query = {
      quantities: options?.quantities?.join(),
      first_cell: options?.firstCell,
      cell_count: options?.cellCount,
    };
    const request = { path: "cells", query, signal: options?.signal };
    return this.#fetchFromRegion(region, request, parseCellRange);
  }

  /**
   * Yields the latest live values of every region, in the order of the request, whenever one has
   * changed. It reconnects by itself. End it by leaving the loop, or with the `signal`.
   */
  subscribeCells(
    request: SubscriptionRequest,
    options?: CallOptions,
  ): AsyncGenerator<LiveRegion[], void> {
    return iterateUpdates(this.#transport, request, options?.signal);
  }

  /** Reads a page of the retained commands that follow `afterSequence`. */
  readFeed(
    region: number,
    options?: Pick<FeedOptions, "afterSequence" | "signal">,
  ): Promise<FeedPage> {
    const request = {
      path: "feed",
      query: { after: options?.afterSequence },
      initialTimeoutMs: INITIAL_FEED_TIMEOUT_MS,
      signal: options?.signal,
    };
    return this.#fetchFromRegion(region, request, parseFeedPage);
  }

  /**
   * Yields the region's commands in order. It throws `FeedGapError` at an entry that is no longer
   * retained, and if a restore has discarded the command at `afterSequence`.
   */
  async *iterateFeed(region: number, options: FeedOptions = {}): AsyncGenerator<FeedEntry> {
    const { afterSequence = 0, follow = false, allowGaps = false, signal } = options;
    const cursor = new FeedCursor(region, afterSequence, allowGaps);
    for (;;) {
      const page = await this.readFeed(region, { afterSequence: cursor.sequence, signal });
      yield* cursor.consumePage(page);
      if (page.entries.length > 0 && cursor.sequence < page.lastSequence) continue;
      if (!follow) return;
      await this.#transport.waitForDelay(FEED_POLL_INTERVAL_MS, signal);
    }
  }

  /** Returns the state of every region. It may lag. */
  listRegions(options?: CallOptions): Promise<RegionStatus[]> {
    const request = { path: "/v1/regions", signal: options?.signal };
    return this.#transport.fetchDocument(request, parseRegions);
  }

  /** Takes and checks a cut of the whole world. */
  runAudit(options?: CallOptions): Promise<Audit> {
    const signal = options?.signal;
    const request = { path: "/v1/audits", body: "{}", timeoutMs: AUDIT_TIMEOUT_MS, signal };
    return this.#transport.fetchDocument(request, parseAudit);
  }

  /** Returns at most the `limit` latest retained audits, oldest first. */
  listAudits(options?: CallOptions & { readonly limit?: number | undefined }): Promise<Audit[]> {
    const request = {
      path: "/v1/audits",
      query: { limit: options?.limit },
      signal: options?.signal,
    };
    const parseList = (json: { audits: AuditJson[] }) => json.audits.map(parseAudit);
    return this.#transport.fetchDocument(request, parseList);
  }

  async #fetchFromRegion<Value>(
    region: number,
    request: ApiRequest,
    parseJson: (json: never) => Value,
  ): Promise<Value> {
    const path = `/v1/regions/${checkUint32("region", region)}/${request.path}`;
    return this.#transport.fetchDocument({ ...request, path, region }, parseJson);
  }
}
