# N81: searches in an unavailable region delayed all others

**Found by** an independent model tester of the registry (`held_refunds_stall_lookups.py`).

**How it showed.** 6,000 offers expired while their senders' region was down. Every few seconds, account reads and transfers of
other regions then waited 2.5 s on the node that held the refunds. Release 0.2.0 did not search for them;
[N2](bug-N2-former-region-blocks-transfer.md)'s fix does.

**Cause.** A node's searches shared one queue and 4,096 requests to regions. Those to a silent region last until their timeout.

**Fix.** Each region has its own queue, and may have 32 requests beyond the shared ones, up to 8,192 in all. Only 128 silent
regions, each with 32 searches, can exhaust that.

**Test.** `registry::searches_in_a_silent_region_delay_no_search_in_another` gets a timeout without the fix.

**Cost.** Up to twice as many pending requests, and one counter per region with any. Unmeasured.
