# W4: the border rule overshoots at a corner

**Found by** an independent model tester of the host API (`border_rule_overshoot.py`).

**Symptom.** Two senders at 1,000,000 units and at different rates raised a corner cell to 1,250,000.

**Cause.** Each sender fills its share of the difference to its own halo. One sender got a newer halo and took a share of the
remaining difference, while the other could still send its share of the older, larger one.

**Fix.** A halo of a shared cell names its tick, and the reader acknowledges that tick with its own sequence number. The publisher
keeps the lowest value that each reader may still use, raised by that reader's credits. The reader's *excess* is its share of the
amount by which the cell exceeds that value. Each halo reserves the excesses of all other links.

Take the newest halo by which any reader sends, with cell value v and senders at most S. Every other reader can still send its
share of S - v plus its excess, and this one sends its share minus those excesses. The sum is at most S - v, for any rates and
delays. A new leader knows no earlier halo, so it assumes 0 until each reader acknowledges one of its own.

**Test.** `border_rule::shared_cell_reaches_its_senders_and_never_exceeds_them` (ledger): 300 seeds with 2 to 4 links, rates and
delays that differ by up to 32 times, lost, repeated and reordered frames, and failovers. It also requires that the cell fills.

**Cost.** The peer protocol changes: a halo has three more integers, and one more vector per quantity that is zero outside shared
cells. A corner cell fills more slowly beside a slow sender, and only partly beside one that is cut off. CPU time was not measured.
