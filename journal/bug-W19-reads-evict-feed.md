# W19: large `get` results evicted the feed

**Found by** an independent model tester of clients.

**How it showed.** An open change stream lost 10 of the 41 commands of one 6 KB batch (`get_results_evict_the_feed.py`).

**Cause.** Feed entries held the values that were read. Those counted against the 2 MiB, although the HTTP feed never shows them.

**Fix.** A replica omits the outputs of `get` from the entry that it retains. Records of formats 1 and 2 replay as before.

**Test.** `the_key_table_retains_read_values_and_the_feed_does_not`.

**Cost.** A command with a `get` is encoded once more per replica; unmeasured. A Rust host that reads the feed no longer sees those outputs.
