# N190: a restart during a removal lost accounts from the registry

**Found by** an independent model tester of the core, by reading (`n190_restart_during_removal_loses_account.py`). Also in 0.2.0.

**Symptom.** A one-node world crashed after an heir had inherited a region, and before the removal was complete. After its next carry,
an inherited account got 404, and a credit created its ID again.

**Cause.** A one-node world skips state versions at every start, and did so in the sealed region too. The repeated round reported the
accounts with that new version, while the heir ignored the repeated step. The heir's forwarding records were then older than the
registry's entries, and the shard deleted such an entry as the remainder of a closed account. It needed a world whose regions start
after the directory; otherwise the round read the payload before the skip had committed.

**Fix.** A sealed region skips no numbers, also after a lossy recovery. It issues none, so its payload's versions are now final.

**Test.** `topology::repeated_merge_payload_has_no_pointer_version_above_the_heir` in `zinc-flux-ledger` failed without the fix.

**Cost.** None. The upgrade from 0.2.0 rebuilds the registry, after which `status` names any ID that was created twice.
