# N421: A host's `chdir` sent its log to another directory

**Found by** an independent model tester of the clients and hosts.

**Symptom.** A C host started with the manual's relative `world-data`, and then changed its working directory. The node stopped at its next
segment. If the new directory had a `world-data` too, the node acknowledged 1,000 commands into that one, and neither world started again.

**Cause.** The node locked and identified the directory once, but resolved its path again for each file. A changed symbolic link or a renamed
directory had the same effect.

**Fix.** The lock records the canonical path. Each operation on a name first checks that this path still leads to the locked directory,
and otherwise fails, which stops the node.

**Test.** `keeps_writing_to_the_locked_directory_after_its_path_leads_elsewhere` and
`writes_nothing_to_a_directory_that_has_replaced_the_locked_one` failed without the fix.

**Cost.** Two `stat` calls per creation, rename or removal of a file.
