# N481: concurrent requests without a key failed in Node.js and behind nginx

**Found by** an independent model tester of the probe for [S2](bug-S2-abandoned-requests-undo-changes.md), which caused it. No release has it.

**Symptom.** 32 to 40 callers created tokens without `?key=`. Node.js's `fetch` failed 61 of 160 requests with "bad response". Behind nginx 1.22 with
`proxy_http_version 1.1`, 16 of 248 requests hung; with its defaults, 53 of 225 got 503. Before the probe, all succeeded.

**Cause.** Each attempt needs a probe, and contenders retried at once, so only one of them succeeded per attempt. The eighth probe began a `100 Continue`.
That is valid HTTP/1.1, but neither program accepts one that it has not requested. HTTP/1.0 got 503 instead.

**Fix.** The node sends no interim response, so a caller always reads the same bytes as without probes. A request gets 503 after its 7 probes. From its second
conflict on, it waits for a random, growing time and then reads the revision again. Continuing without probes was rejected, because it would reopen S2.

**Test.** `http::retries::concurrent_attempts_without_a_key_get_no_interim_response`.

**Cost.** Requests without a key can get 503 under contention. In one run of a debug build on a busy machine, directly and through nginx and haproxy, none did
with 8 concurrent callers, 1 to 2% with 32, and 10 to 17% with 128. With 32, the slowest took 4 s instead of 0.3 s. Requests with a key are unaffected.
