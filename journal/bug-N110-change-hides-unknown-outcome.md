# N110: An administrative change that timed out looked as if it had no effect

**Found by** a model review of the fix for W13.

**How it showed.** A Rust call such as `set_tick_rate`, `revoke_token` or `change_topology` that exhausted its retries returned
the last 503 or transport error. The manual says that any error but `OutcomeUnknown` means no effect.

**Cause.** The retry loop reported an unknown outcome only if the last answer was 401, 403, 408, 410 or 429, and only for requests
with a key.

**Fix.** Every request other than a GET or an audit has an effect. If an attempt may have executed, and the last answer is no
refusal that the key stores (400, 404, 409, 422), the error is `OutcomeUnknown`; so is a malformed result. The Python client
already had this rule. The command line exited with 3 before and still does, but now says that the outcome is unknown. For a
request without a key, a final refusal is still returned as it is, although it does not cover an earlier attempt: a recovery
usually tries a dead node first, and its refusal tells the operator what to do.

**Test.** `tests/administration.rs` in the client crate.

**Cost.** Callers that retried changes on `is_retryable` must match `OutcomeUnknown`. Status 500 for a change now exits with 3
instead of 2.
