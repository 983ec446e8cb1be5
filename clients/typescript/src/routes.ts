/** Chooses the node for a request. Routes are only hints, because every node forwards. */

import { parseNodeUrl } from "./settings.js";

/** The least time for which a region's leader is avoided after it failed to answer. */
const EXCLUSION_MS = 2000;
/** Beyond this many failures, a region's replicas may be outdated even though they answer pings. */
const MAX_REPLICA_FAILURE_COUNT = 12;

export interface RouteTableJson {
  node_urls: Record<string, string>;
  /** The intended replicas of each region, leader first. */
  replicas: number[][];
  later_replicas?: Record<string, number[]>;
}

interface FailedLeader {
  readonly url: string;
  readonly failureTime: number;
  /** Only then is it tried again, because each attempt at a silent node takes seconds. */
  hasAlternativeFailed: boolean;
}

export class Routes {
  readonly #urls: readonly string[];
  /** The node for requests without a usable route. */
  #defaultUrl: string;
  readonly #leaders = new Map<number, string>();
  readonly #failedLeaders = new Map<number, FailedLeader>();
  #replicas = new Map<number, string[]>();

  constructor(urls: readonly string[]) {
    this.#urls = urls;
    this.#defaultUrl = this.#chooseOtherUrl("");
  }

  #chooseOtherUrl(failedUrl: string): string {
    const urls = this.#urls.filter((url) => url !== failedUrl);
    return urls[Math.floor(Math.random() * urls.length)] ?? failedUrl;
  }

  selectNode(region?: number): string {
    if (region === undefined) return this.#defaultUrl;
    const url = this.#leaders.get(region);
    const failed = this.#failedLeaders.get(region);
    const isExcluded =
      failed !== undefined &&
      failed.url === url &&
      !(failed.hasAlternativeFailed && performance.now() >= failed.failureTime + EXCLUSION_MS);
    return url === undefined || isExcluded ? this.#defaultUrl : url;
  }

  /** Sends the next request for `region` to a node other than the one at `url`. */
  recordFailure(url: string, region?: number): void {
    if (url === this.#defaultUrl) this.#defaultUrl = this.#chooseOtherUrl(url);
    if (region === undefined) return;
    const failed = this.#failedLeaders.get(region);
    if (this.#leaders.get(region) === url) {
      const failureTime = performance.now();
      this.#failedLeaders.set(region, { url, failureTime, hasAlternativeFailed: false });
    } else if (failed !== undefined && failed.url !== url) {
      failed.hasAlternativeFailed = true;
    }
  }

  /**
   * The replicas come first, because they learn of a new leader first. A random node gets a turn
   * only if they are all suspected or have failed for long.
   */
  chooseAlternative(
    region: number,
    failedUrl: string,
    failureCount: number,
    isSuspected: (url: string) => boolean,
  ): string {
    const replicas = this.#replicas.get(region) ?? [];
    const turn = failureCount % (replicas.length + 1);
    const index = replicas.includes(failedUrl) ? replicas.indexOf(failedUrl) + 1 : turn;
    const usesReplica =
      replicas.length > 1 &&
      (turn < replicas.length ||
        (failureCount < MAX_REPLICA_FAILURE_COUNT &&
          replicas.some((url) => url !== failedUrl && !isSuspected(url))));
    return (usesReplica && replicas[index % replicas.length]) || this.#chooseOtherUrl(failedUrl);
  }

  /** Records that a node has just reached the leader of `region` at the validated `url`. */
  setLeader(region: number, url: string): void {
    if (this.#failedLeaders.get(region)?.url === url) this.#failedLeaders.delete(region);
    this.#leaders.set(region, url);
  }

  applyTable(table: RouteTableJson): void {
    const urls = new Map(
      Object.entries(table.node_urls).map(([node, url]) => [Number(node), parseNodeUrl(url)]),
    );
    const regions = [...table.replicas.entries(), ...Object.entries(table.later_replicas ?? {})];
    this.#replicas = new Map(
      regions.map(([id, nodes]) => [Number(id), nodes.flatMap((node) => urls.get(node) ?? [])]),
    );
    this.#leaders.clear();
    for (const [region, [url]] of this.#replicas) {
      if (url !== undefined) this.#leaders.set(region, url);
    }
    for (const region of this.#failedLeaders.keys()) {
      if (!this.#replicas.has(region)) this.#failedLeaders.delete(region);
    }
  }
}
