# N293: the simulator's clock scenarios no longer evicted any key

**Found by** an independent model tester of the trade fixes, who ran the deliberate bug `evicted_key_forgotten`. The product was not affected.

**How it showed.** All five scenarios of `clocks.rs` passed although evicted keys executed again.

**Cause.** They overflowed the key table with under 4,096 keys, which a region retains at any size since the fix of [W20](bug-W20-reads-evict-recent-key.md).

**Fix.** Their large reads are followed by 4,096 small commands. The assertions, times and seed are unchanged.

**Test.** The scenarios catch each of the five deliberate bugs that name them, with the expected message.

**Cost.** None.
