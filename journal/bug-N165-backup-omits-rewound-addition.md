# N165: a backup omitted the regions of a rewound addition

**Found by** an independent model tester of the fix to [N140](bug-N140-rewound-addition-deletes-region.md) (`backup_omits_rewound_addition.py`).

**Symptom.** A lossy recovery of the directory rewound the addition of two regions that had served. While one had no quorum,
`backup` exited with 0 and saved neither.

**Cause.** A cut did not wait for an addition in its first phase, whose regions normally have not served.

**Fix.** It waits if the addition precedes a lossy recovery. Such an addition does not wait for the cut in turn.

**Test.** `rewound_addition_blocks_backups_until_it_is_complete` failed without the fix.

**Cost.** Backups and exports exit with 3 until that addition is complete, which needs every silent node to return or be removed.
