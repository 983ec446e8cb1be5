# N167: a rewound addition did not wait for an heir without a leader

**Found by** an independent model tester, as a sibling of [N166](bug-N166-rewound-addition-duplicates-inherited-region.md)
(`rewound_addition_precedes_discarded_heir.py`).

**Symptom.** A lossy recovery of the directory rewound the addition of a region, and discarded both the addition of a second one and
the removal of the first into it. The heir had lost its quorum. After its recovery, the first region's units existed twice, and audits balanced.

**Cause.** Only a leader reports its inheritances. The addition found no replica of its region on any node, and created it again.

**Fix.** A rewound addition stays in its staging until every member has listed its replicas, as in [N73](bug-N73-backup-omits-blocked-region.md), and while a
region of a discarded addition has had no leader. A replica counts if its log holds the activation, as in [N140](bug-N140-rewound-addition-deletes-region.md).

**Tests.** `rewound_addition_waits_for_a_discarded_heir_without_a_leader` and `rewound_addition_waits_for_the_silent_nodes_of_a_discarded_heir`.

**Limit.** That of N73: the heir stays unknown if only the lost nodes of the directory have seen its nodes join, and those are silent.

**Cost.** The addition waits until that region has a leader, as new changes do.
