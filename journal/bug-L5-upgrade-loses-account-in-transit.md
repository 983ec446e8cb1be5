# L5: the upgrade from format 1 loses accounts in transit from the registry

**Found by** an independent model tester of backups and upgrades (`upgrade_loses_account_in_transit.py`).

**Symptom.** After the upgrade and the closure of any other account, existing accounts got 404 and were created twice.

**Cause.** All forwarding records of format 1 have version 1, so a search cannot follow a second one, and the entry dangles. The
shard removed a dangling entry if any account had been closed at a greater version.

**Fix.** That inference holds only if the search could follow every record. Otherwise the search sends the new `Rebuild` request,
which reads the regions again. It does so for a version of at most 1, and also after a pointer to a removed region whose heir is
forgotten. That second case was read in the code, and not reproduced on processes. `Reset` replays as before, and
[L4](bug-L4-registry-loses-account.md)'s rebuild finds the accounts that are already lost.

**Test.** `dangling_entry_frees_its_id_only_if_its_version_is_ordered` and
`entry_of_a_removed_region_without_a_known_heir_does_not_free_its_id`.

**Cost.** Such a search gets 503 and rebuilds its shard. One new request and log entry.
