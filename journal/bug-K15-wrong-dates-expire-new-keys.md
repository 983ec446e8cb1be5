# K15: after most clocks were ahead, new keys get 410 at the wrong dates (open)

**Found by** the model-written list of promises; the manual states it.

**How it shows.** Most of a region's replicas and a client run ahead, and the region evicts keys of that client. When real time
reaches their dates, new keys get 410 for as long as the evicted span. They are not executed, and `status` announces the span beforehand.

**Cause.** An evicted key is represented only by a range of dates.

**Why it stays open.** A region must never execute an evicted key again. Keys have over 60 random bits, and a clock error can last for
any number of commands, so no bounded state tells all of them from new keys of the same dates. While most clocks agree on the wrong
time, nothing in the world shows that it is wrong: a forward step looks like downtime.

**What was considered.** The range exists only if the table exceeded 262,144 keys or 16 MiB during the error, and covers only the evicted dates.

| Option | Why not |
|---|---|
| Retain keys after a forward step up to the table's hard limit | It raises that threshold about 7 times. But every downtime looks like a step, and would raise a busy region's snapshots as much for 16 times its length |
| A Bloom filter of the evicted keys | At 10 bits per key it still refuses 1% of new keys, and grows without bound too |

**Test.** `a_new_key_is_executed_at_a_date_that_wrong_clocks_have_used` is expected to fail.
