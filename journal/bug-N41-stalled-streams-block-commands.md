# N41: stalled command streams of one token made every command fail

**Found by** an independent model tester of the fixes to requests.

**Symptom.** Sixteen streams, each with an incomplete line of 2 MiB, made the commands of other tokens get 503
(`stalled_streams_block_other_tokens.py`).

**Cause.** The fix of [S5](bug-S5-stalled-bodies-block-commands.md) limited a token's HTTP bodies, but not the input buffers of its streams.

**Fix.** Those buffers count against the same quota of the token. A stream that exceeds it closes, as at the node's quota.

**Test.** `http::stream::incomplete_lines_of_one_token_leave_memory_for_another`.

**Cost.** A mutex and a semaphore per read that leaves a large buffer; unmeasured.
