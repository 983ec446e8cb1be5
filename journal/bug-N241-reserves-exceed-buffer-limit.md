# N241: request bodies do not keep exactly to `max_buffered_bytes`

**Found by** a model's comparison of the manual with its promises at `5a29039`.

**Symptom.** 0.2.0 promised 503 beyond 32 MiB of buffered bodies per node. A node can now hold 24 MiB of incomplete ones, plus 4 MiB per
token. One token thus gets 503 beyond 28 MiB, and many tokens together exceed 32 MiB.

**Cause.** The fix of [S5](bug-S5-stalled-bodies-block-commands.md) gives each token a reserve outside the quota, so that stalled bodies of other tokens cannot block it.

**The constraint.** A world can have 1,024 tokens, and 32 MiB cannot hold a body of 2 MiB for each. A fixed bound without S5 would have to end stalled
bodies before their documented 30 s.

**An attempt.** We removed the reserves. A request that found the quota full evicted, with 503, incomplete bodies of the token that had the most,
if that token had more than the request's would. On a real node (`n241_compare_body_limits.py`, one run each):

| | 0.2.0 | Reserves | Eviction |
|---|---|---|---|
| Stalled bodies of one token; of 32 tokens | 32 MiB; 32 MiB | 28 MiB; 128 MiB | 32 MiB; 32 MiB |
| Beside those tokens, a command of 200 B; of 2 MiB | 503; 503 | 200; 200 | 200; 503 |
| An upload of 24 MiB when five bodies of 2 MiB begin | Continues | Continues | 503 |

Eviction kept the bound, but brought back S5 for large commands and let ordinary commands abort a region's addition.

**Fix.** The reserves are inside the limit, and shrink with the number of tokens. See [overload](overload.md#buffers).

**Test.** `stalled_bodies_of_many_tokens_stay_within_the_capacity_and_leave_memory_for_another`.
