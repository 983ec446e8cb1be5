# N330: `account merge` refuses a copy whose state is at its limit

**Found by** an independent model tester of the operator's tools.

**Symptom.** With 256 KiB of state in a copy, `account merge` exited 2 with "the account's state bytes would be 262213". `export` fails while an ID
is duplicated, so it kept failing.

**Cause.** The command added a temporary entry to each copy, by which it recognized the arrival beside the receiver's own copy. That entry did not fit.

**Fix.** The command adds no entry. It looks the account up from the sender, which follows the exact parcel and ignores the receiver's copy. A region at
its own state limit can therefore send a copy too, and an interrupted merge leaves no entry behind.

**Test.** `duplicate_accounts_merge_at_the_limit_of_their_state`.

**Cost.** Each poll also reads the sender.
