# N1260: the benchmark's failover tests need a machine that does not stall

**Symptom.** `faults::survives_partitions`, `faults::survives_process_faults` and `hosts::run_survives_the_restart_of_a_host` report no failover.
Every correctness field is zero. [N592](bug-N592-failover-tests-share-a-disk.md) had removed the disk as a cause.

| The tests run on | Runs with a failure |
|---|---|
| 20 cores at a load of about 70 | 0 of 12 |
| Two of those cores; the same with six busy loops | 0 of 10; 0 of 12 |
| One of those cores, with 12 busy loops | 2 of 12 |
| The same, as 120 single faults of which 12 run at once | 2 of 120 |

**Cause.** The histories of three failures show that nodes without a fault got no CPU for over 1 s. Two logged a sync of 1.05 s on a `tmpfs`, and all three lost their quorums and released their regions.

| Fault | What followed |
|---|---|
| A partition from 1 to 4 s | The elections ended at 3.7 s. The report counts failovers until the load ends, at 3.5 s |
| A pause from 1 to 4 s | No node led a region from 3 to 4.4 s. The paused node had resumed by then, and kept its regions |
| The restart of a host | Its node had released its regions 1.5 s before other nodes acquired them, so none was lost with it |

The nodes behaved as [failure detection](../docs/failure-detection.md) describes. The tests assume that the other nodes get enough CPU for an election during the fault.

**Options.** None keeps the tests as strict.

| Change | Why not |
|---|---|
| Count failovers until the run ends | The end of a run causes failovers, so the assertion could not fail |
| Accept a pause as long as the fault | It passes if failure detection is broken |
| Lengthen the faults, or repeat a run without a failover | It passes if failovers become several times slower |

The remedy is a fault that ends on a condition, beside a bound in virtual time. Workload files have no such fault.
