// The HTTP API. Requests follow the node that knows most, so the page outlives its own node.

/**
 * @typedef {{name: string, unit: string, scale: string}} Quantity
 * @typedef {{topology: string, column_count: number, row_count: number}} Grid
 * @typedef {{id: string, name: string, quantities: Quantity[], grid: Grid | null}} World
 * @typedef {{peer: number, is_halted: boolean, cause: string}} DegradedLink
 * @typedef {{state: string, leader: number | null, replicas: number[],
 *   blocked_cause: string | null, remedy: "wait" | "recover" | "salvage" | null}} Group
 * @typedef {Group & {id: number, tick: number, tick_hz: number, tick_cost_us: number,
 *   achieved_tick_hz: number | null, is_overloaded: boolean, tick_load: number,
 *   wake?: {level: "occupied" | "neighboring" | "empty"},
 *   command_overload?: {queueing_delay_ms: number},
 *   host?: string, host_name?: string, lacks_host?: boolean,
 *   neighbors: number[], account_count: number, escrow_fraction: number,
 *   closed_neighbors: number[], cell_count: number, degraded_links: DegradedLink[]}} Region
 * @typedef {{id: number, http_url: string, machine: string, state: string, is_live: boolean,
 *   is_ready: boolean, is_overloaded: boolean, leader_count: number, replica_count: number,
 *   tick_load: number, version: {release: string, format_version: number} | null}} NodeStatus
 * @typedef {{id: string, name: string, build: string, zone: string | null, is_draining: boolean,
 *   is_overloaded: boolean, region_count: number, tick_load: number}} HostStatus
 * @typedef {{severity: string, message: string, nodes: number[], regions: number[],
 *   groups: string[], links: number[][]}} Problem
 * @typedef {{cells: string, accounts: string, escrow: string, drift: string | null}} Balance
 * @typedef {{epoch: number, verdict: string, unix_time_ms: number, violations: string[],
 *   quantities: Record<string, Balance>}} Audit
 * @typedef {{world: World | null, directory: Group, nodes: NodeStatus[], regions: Region[],
 *   last_audit: Audit | null, observer: number, is_partial: boolean, problems: Problem[],
 *   hints?: Problem[], hosts?: HostStatus[] | null}} Status
 * @typedef {{region: number, cells: Record<string, string[]>}} RegionCells
 * @typedef {RegionCells & {width: number}} MapTile
 */

const REQUEST_TIMEOUT_MS = 7000;
/** A node without the directory needs 2 s for a status. */
const STATUS_TIMEOUT_MS = 3500;
/** The number of other nodes that one refresh asks after a failure or a partial status. */
const ALTERNATIVE_NODE_COUNT = 4;
const AUDIT_TIMEOUT_MS = 20000;
const AUDIT_HISTORY_LENGTH = 20;

/** The token is unknown or lacks the read scope. */
export class AuthorizationError extends Error {}

export class ApiClient {
  #token;
  #url = new URL(".", location.href).href.slice(0, -1);
  /** Every known node, least recently tried first. */
  #nodeUrls;

  /**
   * @param {string} token
   * @param {Set<string>} nodeUrls The known nodes, which outlive a sign-in. The client updates it.
   */
  constructor(token, nodeUrls) {
    this.#token = token;
    this.#nodeUrls = nodeUrls;
  }

  /** Returns the best status on offer, and sends further requests to its node. */
  async getStatus() {
    const attempts = [this.#fetchStatus(this.#url)];
    const isComplete = await attempts[0].then(
      ({ status }) => !status.is_partial,
      (error) => error instanceof AuthorizationError,
    );
    if (!isComplete) {
      const urls = [...this.#nodeUrls].filter((url) => url !== this.#url);
      attempts.push(...urls.slice(0, ALTERNATIVE_NODE_COUNT).map((url) => this.#fetchStatus(url)));
    }
    const { url, status } = await selectBestAttempt(attempts);
    this.#url = url;
    const hostNames = new Map(status.hosts?.map(({ id, name }) => [id, name]));
    for (const region of status.regions) region.host_name = hostNames.get(region.host ?? "");
    for (const node of status.nodes) if (node.http_url) this.#nodeUrls.add(node.http_url);
    return status;
  }

  /** @param {string} url */
  async #fetchStatus(url) {
    this.#nodeUrls.delete(url);
    this.#nodeUrls.add(url);
    /** @type {Status} */
    const status = await this.#fetchJson("GET", "/v1/status", STATUS_TIMEOUT_MS, url);
    return { url, status };
  }

  /** @returns {Promise<Audit[]>} */
  async listAudits() {
    return (await this.#fetchJson("GET", `/v1/audits?limit=${AUDIT_HISTORY_LENGTH}`)).audits;
  }

  async runAudit() {
    await this.#fetchJson("POST", "/v1/audits", AUDIT_TIMEOUT_MS);
  }

  /**
   * @param {number[]} regions
   * @param {string[] | undefined} quantities Undefined selects all.
   * @param {number} resolution
   * @returns {Promise<MapTile[]>}
   */
  async sampleMap(regions, quantities, resolution) {
    const selection = quantities ? `&quantities=${encodeURIComponent(quantities.join())}` : "";
    const path = `/v1/map?regions=${regions}&resolution=${resolution}${selection}`;
    return (await this.#fetchJson("GET", path)).tiles;
  }

  /**
   * @param {number} region
   * @returns {Promise<RegionCells>}
   */
  async readCells(region) {
    return { region, cells: (await this.#fetchJson("GET", `/v1/regions/${region}/cells`)).cells };
  }

  /**
   * @param {string} method
   * @param {string} path
   */
  async #fetchJson(method, path, timeoutMs = REQUEST_TIMEOUT_MS, url = this.#url) {
    const response = await fetch(url + path, {
      method,
      headers: { Authorization: `Bearer ${this.#token}` },
      signal: AbortSignal.timeout(timeoutMs),
    });
    const body = await response.json();
    if (response.ok) return body;
    throw [401, 403].includes(response.status)
      ? new AuthorizationError(body.detail)
      : new Error(body.detail);
  }
}

/**
 * Returns the first status that is not partial, or else the one with most live nodes. If every
 * attempt fails, it throws a refusal of the token, or else the error of the first.
 * @param {Promise<{url: string, status: Status}>[]} attempts
 */
async function selectBestAttempt(attempts) {
  try {
    return await Promise.any(
      attempts.map(async (attempt) =>
        (await attempt).status.is_partial ? Promise.reject() : attempt,
      ),
    );
  } catch {
    const results = await Promise.allSettled(attempts);
    const answers = results.flatMap((result) =>
      result.status === "fulfilled" ? [result.value] : [],
    );
    answers.sort((left, right) => countLiveNodes(right.status) - countLiveNodes(left.status));
    const refusalIndex = results.findIndex(
      (result) => result.status === "rejected" && result.reason instanceof AuthorizationError,
    );
    return answers[0] ?? attempts[Math.max(refusalIndex, 0)];
  }
}

/** @param {Status} status */
export function countLiveNodes(status) {
  return status.nodes.filter((node) => node.is_live).length;
}
