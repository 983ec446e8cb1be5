# N240: endpoints of the `read` scope refused bodies above 1 KiB

**Found by** a model's comparison of the manual with its promises at `5a29039`.

**Symptom.** Such a request got 413, although 0.2.0 promised that only beyond 2 MiB.

**Cause.** The fix of [S5](bug-S5-stalled-bodies-block-commands.md) lowered the limit, so that a `read` token cannot occupy the memory for commands.

**Fix.** The limit is 2 MiB again. A body above 1 KiB takes only its token's own reserve, and gets 503 while that is full.

**Test.** `read_scope_has_the_same_body_limit` and `unshared_bodies_take_only_the_reserve_of_their_token`.

**Cost.** A `read` token can occupy 4 MiB of a node's memory, like any other.
