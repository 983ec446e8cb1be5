# N570: A host's child process blocked the restart of its node

**Found by** an independent model tester of the core and the hosts.

**Symptom.** A host stopped its node and started it again, while another thread started child processes. 5 of 60 starts failed with
"the data directory is locked by another process". With ports, 2 of 80 failed with "Address already in use". No data was affected.

**Cause.** The node released its lock and its ports only by closing their descriptors. A child has copies from its `fork` until its `exec`.

**Fix.** The node unlocks the directory and shuts its listeners down before it closes them. A forked process that drops its copy does neither.
If the host is killed, a child that has not called `exec` still holds both until it exits.

**Test.** `releases_the_lock_although_a_child_process_has_its_descriptor` and `frees_the_port_although_a_child_process_has_its_descriptor`
failed without the two calls.

**Cost.** None.
