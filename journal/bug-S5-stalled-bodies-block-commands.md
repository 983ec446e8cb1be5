# S5: Stalled requests of one token made every command fail

**Found by:** an independent model tester of the clients.

**Symptom:** Sixteen `GET /v1/world` per node from a `read` token, each declaring 2 MiB and sending nothing, made all
commands get 503 for 30 s (`read_token_blocks_all_commands.py`). A `command` token could do the same.

**Cause:** Admission reserves the declared length from the one quota that all tokens and command streams share, and allowed 2
MiB on every endpoint.

**Fix:** Endpoints of the `read` scope accept 1 KiB, and one token's incomplete bodies may take three quarters of the quota.
Reserving bytes only as they arrive was rejected: a client that stalls before its last byte holds as much, and concurrent
large uploads could all fail halfway. That left a gap: two stalled `command` tokens together, or one `admin` upload of 32 MiB,
still filled the quota. Now the three quarters bound the incomplete bodies and stream lines of all tokens together, so complete
stream commands always find memory. A token that finds none there uses a reserve of its own, of one eighth, outside the quota.
A reserve inside the quota would only raise the number of tokens that it takes.

**Test:** `http::limits::stalled_bodies_do_not_block_the_commands_of_another_token`,
`stalled_bodies_of_several_tokens_do_not_block_the_commands_of_another` and `stalled_bodies_of_many_tokens_leave_memory_for_another`.

**Cost:** A semaphore per HTTP request; unmeasured. All tokens upload 24 MiB at once instead of 32 MiB. A full node can use
4 MiB more per token.
