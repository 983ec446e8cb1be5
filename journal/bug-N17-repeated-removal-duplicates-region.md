# N17: a repeated removal duplicated a region

**Found by.** An independent model tester of the operator's tools.

**Symptom.** `repeated_removal_duplicates_region.py`: a lossy recovery of the directory discarded a removal. Repeating
it created 1,000,000 gold, and audits balanced.

**Cause.** The directory listed the sealed region again, and the repeated change had a later position.

**Fix.** Heirs report their recent inheritances, and a recovered directory records those before it accepts a change. A
check in the heir would not have stopped a removal into another heir. An heir knows its last inheritance, and earlier
ones only while it retains their keys.

**Test.** `discarded_removal_cannot_be_repeated`.

**Cost.** That of N16, and a set of region IDs in an heir's reports.

## The remainder

That fix left four gaps, which its author listed or a model review found.

| Gap | Fix | Test in `topology::recoveries` |
|---|---|---|
| An heir forgot an inheritance with its keys. The region could be removed again, or blocked backups if its replicas were gone | An heir stores every inherited ID, also those that it received through another heir. A report omits the IDs that its view has as removed | `discarded_removals_are_recorded_after_their_keys_have_expired` |
| The heir may be unreachable and unknown to the recovered directory | A sealed region stores its heir. After a recovery, a removal needs its region's answer, and that heir's [release](bug-H9-removal-exceeds-heir.md) | `discarded_removal_cannot_be_repeated` showed this refusal while the reports were faulty |
| Changes of borders were lost | The directory takes the borders of each region whose latest step it does not know. If the ends differ, it closes or removes the border | `directory_records_discarded_changes_of_borders_again`, `directory_repairs_a_border_*` |
| A rewound addition staged a region again that had served | The directory adopts the reported groups | `rewound_addition_keeps_the_region_that_has_served` |

The tests fail with the recording of heirs, the stored inheritances or the recovery of borders disabled. The last one fails only if the search for a
rewound addition's replicas is disabled together with the adoption, because either suffices there.

Filtering the reports first hid every inheritance: a node kept the removals of its discarded view if the recovered directory had no
page for them. The directory now creates that page.

**Limits.** An heir that loses the inheritance in a lossy recovery of its own has lost the region, as has any group without a replica;
only a restore helps. Of inheritances in 0.2.0, an heir knows only the recent ones. For a rewound addition whose region is silent, see [N140](bug-N140-rewound-addition-deletes-region.md).

**Cost.** Up to 8 bytes per inheritance in the heir, permanently. A region that has executed any step lists its borders in each report.
After a lossy recovery of the directory, a removal gets 503 while its region is unreachable.
