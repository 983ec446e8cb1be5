# W11: a deposed directory leader denied a change

**Found by** an independent model tester of the topology.

**Symptom.** An isolated leader answered 404 for a complete change, and returned the old topology (`deposed_directory_leader_denies_change.py`).

**Cause.** It answered from its state without confirming its leadership.

**Fix.** Reads of the topology, the definition and the audits, and every refusal that is not logged, wait for a ReadIndex.

**Test.** `outdated_views::resumed_directory_leader_knows_the_changes_of_its_successor`.

**Cost.** One round trip to a follower per read. Time is unmeasured.
