# N411: one of two clocks made correct clients' new keys expire

**Found by** an independent model tester of the core, on three processes.

**How it showed.** One node was down, and the others restarted. A machine with a node and a busy client was 40 s ahead. Once the region
had 262,144 keys, every new key of a client with a correct clock got 410.

**Cause.** Without a majority of clocks, the leader logged the later one for eviction. The region thus evicted keys whose dates had
not come yet, and their ranges merged over the true present.

**Fix.** The leader logs the table's trusted time, limited to the range between the two clocks. That is never ahead of the correct clock.
The earlier clock alone would do too, but a wrong one would set the trusted time back for 16 times its error. The date limit of new keys still
uses the later clock. No record changes its format or its replay.

**Test.** `one_of_two_clocks_that_is_ahead_expires_no_new_key`, which fails without the fix. `one_of_two_clocks_that_is_behind_delays_no_eviction`
guards the other direction.

**Cost.** If the wrong clock is behind, and the trusted time lags or does not exist yet, keys are retained longer, within the table's byte limits.
