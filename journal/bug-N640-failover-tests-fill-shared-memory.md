# N640: The benchmark's failover tests fill a small `/dev/shm`

**Found by** an independent model tester of the fix of [N592](bug-N592-failover-tests-share-a-disk.md).

**Symptom.** With a `/dev/shm` of 64 MiB, a container's default, all four tests failed with "No space left on device". The power loss also became less sensitive.
It detected the mutation `acknowledge_command_before_commit` in 32 of 32 runs on the disk, and in 29 of 32 in memory.

**Cause.** The tests used the disk only if they could not create a directory in `/dev/shm`. In memory, few writes await a sync when the power fails.

**Fix.** They use `/dev/shm` only if it has 1 GiB free. The power loss runs on the disk again, where it had never failed, and passed 30 of 30 runs with stalls of up to 2.9 s.

**Test.** The same tests, with a `tmpfs` of 64 MiB mounted at `/dev/shm`. CI does not mount one.

**Cost.** None.
