# N166: a rewound addition created a region again that its heir had inherited

**Found by** an independent model tester of the fixes to [N131](bug-N131-rewound-addition-blocks-backups.md) and
[N140](bug-N140-rewound-addition-deletes-region.md) (`rewound_addition_waits_for_inherited_region.py`).

**Symptom.** A lossy recovery of the directory rewound the addition of two regions, and discarded the removal of one into the other.
The heir's nodes returned after the operator had closed an unrelated border. Either the removed region's units existed twice and audits
balanced, or the addition never completed and every backup omitted the heir.

**Cause.** After any change that follows a recovery, the directory ignored the inheritance of a listed region, whose ID may have been used again.

**Fix.** It records the inheritance if the region's addition is in its staging and precedes the recovery, also if the removal is queued behind it (untested). That addition activates no region while a
reported change remains to be recorded.

**Test.** `rewound_addition_omits_an_inherited_region_after_a_later_change` failed without the fix.

**Cost.** None.
