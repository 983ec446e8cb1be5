# N251: an audit was balanced without the regions of a rewound addition

**Found by** an independent model tester of the directory, in the code, as a sibling of [N165](bug-N165-backup-omits-rewound-addition.md).

**Symptom.** After a lossy recovery of the directory, `audit` exited with 0 while regions that had served waited for their addition to continue.

**Cause.** Only the cuts of backups and exports waited for such an addition.

**Fix.** Every cut counts those regions as missing.

**Test.** `audit_is_incomplete_without_the_regions_of_a_rewound_addition`.

**Cost.** Audits are incomplete until that addition has left its staging.
