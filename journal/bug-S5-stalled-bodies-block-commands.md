# S5: Stalled requests of one token made every command fail

**Found by:** an independent model tester of the clients.

**Symptom:** Sixteen `GET /v1/world` per node from a `read` token, each declaring 2 MiB and sending nothing, made all
commands get 503 for 30 s (`read_token_blocks_all_commands.py`). A `command` token could do the same.

**Cause:** Admission reserves the declared length from the one quota that all tokens and command streams share, and allowed 2
MiB on every endpoint.

**Fix:** Endpoints of the `read` scope accept 1 KiB, and one token's incomplete bodies may take three quarters of the quota.
Reserving bytes only as they arrive was rejected: a client that stalls before its last byte holds as much, and concurrent
large uploads could all fail halfway. Two stalled `command` tokens together, or one `admin` upload of 32 MiB, can still fill
the quota.

**Test:** `http::limits::stalled_bodies_do_not_block_the_commands_of_another_token`.

**Cost:** A mutex and a semaphore per HTTP request; unmeasured. One token uploads at most 24 MiB at once instead of 32 MiB.
