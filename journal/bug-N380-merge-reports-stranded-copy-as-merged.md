# N380: `account merge` reports a stranded copy as merged

**Found by** an independent model tester of the fixes of N322 and N330 (`n380_merge_reports_undelivered_copy_as_merged.py`).

**Symptom.** A lossy recovery duplicated an account, and discarded the replacement of the border between its regions. `account merge` exited 0
with "now only in region 0", although the carried copy never arrived. Before the fix of [N330](bug-N330-merge-refuses-full-account.md), only a repetition did.

**Cause.** A lookup took a parcel for applied if its receiver lacked the border, as it does after a removal. It then returned the receiver's own copy.

**Fix.** If the sender's end was open, the lookup asks the sender again, with a confirmed read. A removal closes that end before the receiver
retires its own, so a parcel that is still retained at an open end is in transit. The merge then exits 3, until `border remove` returns the copy.
The sender's first answer would not do, because it can precede a removal, or come from a deposed leader.

If the receiver has another border with the sender, the second read also accepts a closed end, because no removal in progress explains that.

**Test.** `lookup_finds_a_parcel_between_the_ends_of_different_borders`, which also closes the border, failed without the fix.
`parcel_of_an_outdated_trace_is_not_pending_after_the_removal_of_its_border` guards the second read.

**Cost.** One more read in a lookup that overlaps a border's removal. Peer messages gain two fields and two variants; no stored format changes.
