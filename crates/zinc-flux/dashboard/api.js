// The HTTP API. After a failure, requests go to another node, so the page outlives its own node.

/**
 * @typedef {{name: string, unit: string, scale: string}} Quantity
 * @typedef {{topology: string, column_count: number, row_count: number}} Grid
 * @typedef {{id: string, name: string, region_count: number, quantities: Quantity[],
 *   grid: Grid | null}} World
 * @typedef {{peer: number, is_halted: boolean, cause: string}} DegradedLink
 * @typedef {{leader: number | null, replicas: number[], target_replicas: number[],
 *   healthy_replica_count: number, blocked_cause: string | null}} Group
 * @typedef {Group & {id: number, tick: number, tick_hz: number, tick_cost_us: number,
 *   neighbors: number[], account_count: number, escrow_fraction: number,
 *   degraded_links: DegradedLink[]}} Region
 * @typedef {{id: number, http_url: string, machine: string, state: string, is_live: boolean,
 *   is_ready: boolean, leader_count: number, replica_count: number, tick_load: number}} NodeStatus
 * @typedef {{cells: string, accounts: string, escrow: string, drift: string | null}} Balance
 * @typedef {{epoch: number, verdict: string, unix_time_ms: number, violations: string[],
 *   quantities: Record<string, Balance>}} Audit
 * @typedef {{world: World | null, directory: Group, nodes: NodeStatus[], regions: Region[],
 *   last_audit: Audit | null}} Status
 * @typedef {{region: number, width: number, cells: Record<string, string[]>}} MapTile
 */

const REQUEST_TIMEOUT_MS = 7000;
const AUDIT_TIMEOUT_MS = 20000;
const AUDIT_HISTORY_LENGTH = 20;

/** The token is unknown or lacks the read scope. */
export class AuthorizationError extends Error {}

export class ApiClient {
  #token;
  #url = new URL(".", location.href).href.slice(0, -1);
  #nodeUrls = [this.#url];

  /** @param {string} token */
  constructor(token) {
    this.#token = token;
  }

  async getStatus() {
    /** @type {Status} */
    const status = await this.#fetchJson("GET", "/v1/status");
    const liveNodes = status.nodes.filter((node) => node.is_live && node.http_url);
    this.#nodeUrls = [this.#nodeUrls[0], ...liveNodes.map((node) => node.http_url)];
    return status;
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
   * @param {string[]} quantities
   * @param {number} resolution
   * @returns {Promise<MapTile[]>}
   */
  async sampleMap(regions, quantities, resolution) {
    const query = `regions=${regions}&quantities=${encodeURIComponent(quantities.join())}`;
    return (await this.#fetchJson("GET", `/v1/map?${query}&resolution=${resolution}`)).tiles;
  }

  /**
   * @param {string} method
   * @param {string} path
   */
  async #fetchJson(method, path, timeoutMs = REQUEST_TIMEOUT_MS) {
    const url = this.#url;
    try {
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
    } catch (error) {
      const otherUrls = this.#nodeUrls.filter((otherUrl) => otherUrl !== url);
      this.#url = otherUrls[Math.floor(Math.random() * otherUrls.length)] ?? url;
      throw error;
    }
  }
}
