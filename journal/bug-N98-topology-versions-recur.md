# N98: topology versions recurred, and unknown ones were complete

**Found by** a model review of restores.

**Symptom.** After a restore, the version of an omitted change was reported as complete, or named another change.

**Cause.** A restore continued at the backup's version, and every version up to the current one counted as complete.

**Fix.** A restore continues at the time in microseconds, and at least 2^20 above the backup. A version that is neither pending
nor among the latest 1,024 gets 404.

**Test.** `topology::restores::restored_world_reuses_no_version_and_calls_no_omitted_change_complete` failed without each
of the two fixes.

**Cost.** Versions of a restored world have 16 digits, and stay below 2^53.
