# N592: The benchmark's failover tests depend on the machine's disk

**Found by** repeated runs on an overloaded machine, and with delayed syncs.

**Symptom.** `faults::survives_process_faults`, `survives_disk_faults` and `survives_partitions` found no failover or no leader change in the
report, although every correctness field was zero. With stalls of the disk, so did `hosts::run_survives_the_restart_of_a_host`, whose host is down for 1 s.

**Cause.** The tests were wrong. A report counts the failovers during the load, which ends 2.5 s after the fault. That assumes fast syncs on the other
nodes: the time to suspect a leader grows to eight syncs, and one sync of 250 ms postpones the handover from a stalled disk by 2 s
([failure detection](../docs/failure-detection.md)). All 18 tests of the binary share one disk.

**Fix.** These four tests keep their data in `/dev/shm`, so that only the injected faults delay a sync. Their faults, times and assertions are unchanged, but their syncs are faster.
The power loss stays on the disk ([N640](bug-N640-failover-tests-fill-shared-memory.md)).

**Test.** The same tests. At a load average of 200 to 600 on 32 cores, one of the first three failed in 31 of 52 runs on the disk, and in 5 of 47 in memory.

**Cost.** Except for the power loss, they no longer use a real disk, as the binary's other tests do. They still need a machine that is not overloaded.
