# N366: a discarded receipt covers a delivery of the tail that a recovery keeps

**Found by** an independent model tester of the fixes of N183 and N184, by reading. 0.2.0 has it too.

**How it shows.** A leader that is cut off logs a carry to a region that is no neighbor. The other two replicas commit a transfer to that region,
and are lost. A lossy recovery from the first keeps the carry: the feed lists it, and its retry gets 200. The account never arrives, and the audit
names only the difference of the two deliveries' units (`n366_discarded_receipt_covers_delivery_of_kept_tail.py`). A transfer is lost in the same way.

**Cause.** Both histories gave their delivery the same sequence number and epoch, so the receiver takes the second for a repetition.

**Fix.** None; it is open, and no patch was tried. New numbers for the tail's deliveries would apply twice those that the lost replicas did commit, which
is the usual tail. Dropping the tail would discard acknowledged commands. The receiver can tell the two cases apart only if a delivery names the term that
created it, and if receipts retain the last number of each term. That changes the stored outbox and receipts.

**Test.** The ledger's `history::a_discarded_receipt_covers_no_delivery_of_the_tail` is expected to fail.
