# N183: a recovered region numbers its deliveries below their receipts

**Found by** an independent model tester of client histories, by reading the code.

**How it shows.** An account with an imported state version above the wall clock in microseconds enters a region, which then sends a
transfer. A lossy recovery discards both. Later transfers to the same region get 200 and vanish, until two complete audits have dropped the
receipt (`n183_recovered_region_drops_deliveries.py`). The audit names the units. By the code, a wrong clock in an earlier recovery makes such a version too.

**Cause.** A delivery's sequence number is the state version, and the skip after a recovery assumes that the clock exceeds every used one.

**Fix.** None; it is open for lack of time, and no patch was tried. The recovery count could be the sequence number's high bits, but a restore resets
that count, so the snapshot needs a further field.

**Test.** `reused_numbers::recovered_region_delivers_after_losing_a_version_ahead_of_the_clock` is expected to fail.
