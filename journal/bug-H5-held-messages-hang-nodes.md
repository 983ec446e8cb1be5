# H5: transfers to an account with held messages stalled every region

**Found by** an independent model tester of trades.

**How it showed.** 4,000 transfers to an account with 1,000 held prices and 2,900 entries stalled all regions for 13 to 40 s (`held_messages_hang_nodes.py`).

**Cause.** Each arrival rechecked every held message of its account, and each check summed the whole state of the account.

**Fix.** An arrival examines only its own messages. The store keeps each account's sizes, so a limit check takes constant time, also for `put`
and offers. The router examines 4,096 messages per call, and resumes at a cursor 2 ms later.

The first cursor had no end. A cancellation that missed in its own region was held again under a new number, so the pass never ended
and the test of K17 hung. A pass now excludes messages that are held after its start.

**Test.** `each_call_examines_a_bounded_number_of_held_messages` and `a_message_behind_ten_thousand_undeliverable_ones_arrives`.
The random trade test compares the cached sizes with a recount.

**Cost.** About 25 bytes per account with state, and one hash lookup per write of an entry; unmeasured. A held message that has come to fit waits for its
retry, at most 4 s, even if another message arrives.
