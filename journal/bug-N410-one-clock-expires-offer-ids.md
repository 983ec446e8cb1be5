# N410: one of two clocks made an account drop its offer IDs at once

**Found by** an independent model tester of the core, on three processes.

**How it showed.** One node was down, one clock was an hour wrong, and the others restarted. After 70 offers, the seller reused an ID
that had settled seconds before, and the buyer's late acceptance paid 900 instead of 1. Since [K18](bug-K18-reused-offer-id.md) retains
expired IDs as ranges, it took over 1,088 sparse IDs instead of 16,384.

**Cause.** Without a majority of clocks, a settlement is dated by the later one and its age measured by the earlier one. A date in the
future counted as expired, so that it could not retain all later IDs.

**Fix.** Such a date shows no age. Its ID leaves the queue with the first later ID that expires, or at the queue's limit.

**Test.** `one_of_two_clocks_expires_no_id_and_retains_none_permanently`, which fails without the fix.

**Cost.** While the clocks disagree, each offer scans the account's queue of up to 16,384 IDs. Speed is unmeasured.
