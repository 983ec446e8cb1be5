# N366: a discarded receipt covers a delivery of the tail that a recovery keeps

**Found by** an independent model tester of the fixes of N183 and N184, by reading. 0.2.0 has it too.

**How it shows.** A leader that is cut off logs a carry to a region that is no neighbor. The other two replicas commit a transfer to that region,
and are lost. A lossy recovery from the first keeps the carry: the feed lists it, and its retry gets 200. The account never arrives, and the audit
names only the difference of the two deliveries' units (`n366_discarded_receipt_covers_delivery_of_kept_tail.py`). A transfer is lost in the same way.

**Cause.** Both histories gave their delivery the same sequence number and epoch, so the receiver took the second for a repetition. Once an audit had
settled that epoch, it ignored the delivery even without a receipt.

**Fix.** Each leader logs a history ID before its first delivery, and a receiver keeps one receipt per history. It also keeps 1,024 settled receipts, and
ignores an epoch only once it has dropped one. A stream has at most 32 per generation, and the first then covers that generation's earlier
histories ([N500](bug-N500-history-id-below-discarded-ones.md)). New numbers for the tail would have repeated what the lost replicas did commit, and dropping it would discard acknowledged commands.

**Test.** `reused_numbers::uncommitted_carry_of_a_survivor_arrives_after_a_discarded_one` and the ledger's `receipts::` and
`history::a_discarded_receipt_covers_no_delivery_of_the_tail`, which fail without the fix.

**Cost.** Two appended effects, one appended step and an optional last section of snapshots, so earlier data opens. Batches and merge payloads change in
the peer protocol. About 25 bytes per receipt and 25 per received delivery; speed is unmeasured. If a client repeated the tail's command at the lost
replicas, both attempts now arrive, like any discarded command that is repeated after the recovery. The audit names the surplus.

**What remains.** A delivery of the tail that is older than the retained receipts, or from before the upgrade, counts as applied. A restore of a backup
that still has it in its outbox applies it instead, possibly again. No bounded set of receipts can decide this for a survivor of any age.
`receipts::uncommitted_delivery_arrives_although_its_receipt_has_been_dropped` and
`receipts::restore_repeats_no_recovered_delivery_whose_receipt_has_been_dropped` are expected to fail.

**Closed in 0.4.0.** A salvage releases every applied delivery before the restore, so none arrives twice. One that is older than the receipts still counts as applied, but only after an accepted loss, and the salvage logs its units. The two expected failures in `receipts::` now assert both, and `salvage::schedules::regions::uncommitted_delivery_of_a_survivor_arrives_once` runs the schedules.
