/** The client's options. The token is never sent unencrypted to an address other than loopback. */

import { isIPv4 } from "node:net";
import { checkUint32, createArgumentError } from "./bytes.js";
import { InvalidArgumentError } from "./errors.js";

export interface ClientOptions {
  /** The URLs of one or more nodes. `http://` is accepted for loopback addresses only. */
  readonly urls: readonly string[];
  readonly token: string;
  /** The PEM text of the nodes' certificate authority. It replaces the public authorities. */
  readonly caCertificate?: string | undefined;
  /** The world to reach, or a successor. The default is that of the first node that answers. */
  readonly worldId?: string | undefined;
  /** `false` uses only `urls`, for a tunnel or a load balancer. The default is `true`. */
  readonly routesToLeaders?: boolean | undefined;
  /** No attempt starts after this time. The default is 30,000, and 0 permits one attempt. */
  readonly retryTimeoutMs?: number | undefined;
  /** The longest silence of a region before its commands also go to another node; 2,000. */
  readonly commandAttemptTimeoutMs?: number | undefined;
  /** Further commands, or reads, of busy regions get `OverloadedError`. The default is 65,536. */
  readonly maxPendingCommandCount?: number | undefined;
}

export type Settings = ReturnType<typeof validateOptions>;

const UUID = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i;

export function validateOptions(options: ClientOptions) {
  const { urls, token, worldId, retryTimeoutMs, commandAttemptTimeoutMs } = options;
  if (!Array.isArray(urls) || urls.length === 0) {
    throw createArgumentError("urls", urls, "an array with at least one node");
  }
  if (typeof token !== "string" || !/^[ -~]+$/.test(token.trim())) {
    throw new InvalidArgumentError("token must be non-empty printable ASCII");
  }
  if (worldId !== undefined && !UUID.test(worldId)) {
    throw createArgumentError("worldId", worldId, "a UUID");
  }
  return {
    urls: urls.map(checkNodeUrl),
    token: token.trim(),
    caCertificate: options.caCertificate,
    worldId: worldId?.toLowerCase(),
    routesToLeaders: options.routesToLeaders ?? true,
    retryTimeoutMs: checkDuration("retryTimeoutMs", retryTimeoutMs ?? 30_000),
    maxSilenceMs: checkDuration("commandAttemptTimeoutMs", commandAttemptTimeoutMs ?? 2000),
    maxPendingCount: checkUint32(
      "maxPendingCommandCount",
      options.maxPendingCommandCount ?? 65_536,
    ),
  };
}

function checkDuration(name: string, value: unknown): number {
  if (typeof value === "number" && value >= 0) return value;
  throw createArgumentError(name, value, "a number from 0");
}

function checkNodeUrl(text: string): string {
  const url = parseNodeUrl(text);
  if (url !== undefined) return url;
  throw createArgumentError("url", text, "https://, or http:// with a loopback address");
}

/** Returns the URL without a trailing slash, unless it would expose the token. */
export function parseNodeUrl(text: string): string | undefined {
  if (!URL.canParse(text)) return undefined;
  const { protocol, hostname, origin, pathname } = new URL(text);
  const isLoopback =
    ["localhost", "[::1]"].includes(hostname) || (isIPv4(hostname) && hostname.startsWith("127."));
  const isPermitted = protocol === "https:" || (protocol === "http:" && isLoopback);
  return isPermitted ? origin + pathname.replace(/\/+$/, "") : undefined;
}
