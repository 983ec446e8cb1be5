# N662: `region recover` waits for the lock of `up`

**Found by** an independent model tester of the fix of [N231](bug-N231-emptied-node-hides-earlier-recovery.md). No release has it.

**How it showed.** A second user who could read `cluster.json`, but not `config/`, ran `region recover all`. It recovered every group and never exited.

**Cause.** Without `config/` it locked the file's directory, which `up` holds while it runs.

**Fix.** It locks the file itself instead. The new file also gets its mode, group and owner before it replaces the old one.

**Test.** `concurrent_writes_in_a_locked_directory_keep_every_term_and_the_mode`.

**Cost.** None.
