# N291: a backdated key from before the upgrade can expire among the last 4,096 (open)

**Found by** an independent model tester of the trade fixes. It is the remainder of [N91](bug-N91-backdated-key-evicted.md), and no regression.

**How it shows.** Clients whose clocks differ by seconds send commands to 0.1.0 or 0.2.0. After the upgrade and 2,560 further commands with large reads, about
200 of the last 4,096 keys get 410. No command executes twice. Keys that 0.3.0 has executed are exact.

**Cause.** The earlier formats store the order of keys only within a date bucket. The table estimates the rest from the time of each bucket's latest insertion.

**Why it stays.** The rows' ticks would give a better estimate, but no order within a tick, which is all of a paused region's keys. Retaining every candidate
until 4,096 later keys exist could keep a full table from ever accepting one. Neither was built.

**Test.** `a_backdated_key_from_before_the_upgrade_is_retained_among_the_last_keys` is expected to fail.
