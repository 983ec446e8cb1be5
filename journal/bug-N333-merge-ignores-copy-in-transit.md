# N333: `account merge` ignores a copy in transit

**Found by** a model review during the fix of [N330](bug-N330-merge-refuses-full-account.md).

**Symptom.** While a copy waited in a parcel, the command merged the others and reported that the account was in only one region. The manual promises a refusal.

**Cause.** The refusal checked `in_transit_to` in the regions' own reads, which answer 404 for a parcel.

**Fix.** If a region answers `account_moved`, the command looks the account up from there, and counts the result if that region is the parcel's sender.
A lookup shows only a region's latest parcel of the ID, and none while that region holds another copy. `status` names such a copy after its arrival.

**Test.** `account_merge_is_refused_while_a_copy_is_in_transit`.

**Cost.** One more request per region without a copy.
