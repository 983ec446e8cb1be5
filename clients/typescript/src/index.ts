/** A client for Zinc Flux. It retries each command with one key, so it takes effect at most once. */

export type { LiveRegion } from "./cell-updates.js";
export * from "./client.js";
export * from "./errors.js";
export { generateCommandKey } from "./keys.js";
export * from "./models.js";
export type * from "./operations.js";
export type { ClientOptions } from "./settings.js";
export type { SubscriptionRequest } from "./subscription.js";
