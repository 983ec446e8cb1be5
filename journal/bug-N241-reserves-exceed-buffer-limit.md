# N241: request bodies do not keep exactly to `max_buffered_bytes`

**Found by** a model's comparison of the manual with its promises at `5a29039`.

**Symptom.** 0.2.0 promised 503 beyond 32 MiB of buffered bodies per node. A node can now hold 24 MiB of incomplete ones, plus 4 MiB per
token. One token thus gets 503 beyond 28 MiB, and many tokens together exceed 32 MiB.

**Cause.** The fix of [S5](bug-S5-stalled-bodies-block-commands.md) gives each token a reserve outside the quota, so that stalled bodies of other tokens cannot block it.

**Open.** A world can have 1,024 tokens, and 32 MiB cannot hold a body of 2 MiB for each. A fixed bound without S5 would have to end stalled
bodies before their documented 30 s. We have not attempted that.

**Test.** `bodies_of_many_tokens_stay_within_max_buffered_bytes` is expected to fail.
