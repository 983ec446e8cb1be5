# N333: `account merge` ignored a copy in transit

**Found by** a model review during the fix of [N330](bug-N330-merge-refuses-full-account.md).

**Symptom.** While a copy waited in a parcel, the command merged the others and reported that the account was in only one region. The manual promises a refusal.

**Cause.** The refusal checked `in_transit_to` in the regions' own reads, which answer 404 for a parcel. The first fix added a lookup from each region that had
sent the account away. A lookup shows only a region's latest parcel of the ID, and none while that region holds another copy. Reads at different times can
also miss a copy that moves between them.

**Fix.** The command finds the copies in one cut, which has every resident account, parcel and delivery. It reports success only if a second cut, after its
carries, has one copy.

**Test.** `account_merge_is_refused_while_a_copy_is_in_transit` and `account_merge_is_refused_while_the_sender_of_a_copy_in_transit_holds_another_copy`.

**Cost.** A merge downloads every region twice, like two backups, and a dry run once. Both now need the directory.
