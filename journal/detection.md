# Failure detection

## Problem

A fixed silence of about 300 ms made a node unreachable. That was too long for a 60 Hz region, and too short for slow disks
and for outages that recur: a cluster whose disks all took 1.2 s per sync changed leaders 134 times in one run.

## Options

| Option | Why not |
|---|---|
| A shorter fixed timeout | Idle nodes would send heartbeats at that rate, and each pause of a noisy machine would cause a failover |
| A setting | One cluster has both busy and idle pairs of nodes, and its disks change speed |
| **Every packet is a heartbeat; probe after an unusual gap; adapt the time to answer** | |

## Measurements

`zinc-flux-bench run workloads/three_failures.toml --set faults=...`, with 12 nodes (3 for the last rows) on one shared
machine. "Before" is 256d7e3. `crates/zinc-flux-sim/tests/availability.rs` has the same faults in virtual time.

| Fault | Figure | Before | After |
|---|---|---|---|
| Silent loss, three runs | Pause of 60 Hz regions | 356 to 377 ms | 127 to 137 ms |
| | Slowest command | 461 to 549 ms | 153 to 207 ms |
| A node cannot send | Pause | 377 ms | 231 ms |
| A node cannot receive | Pause | 1,164 ms | 396 ms |
| Large partition for 3 s | Pause | 377 ms | 134 ms; 215 ms for slow regions |
| | Slowest command | 559 ms | 2,748 ms |
| Every sync takes 1.2 s | Leader changes; slowest command | 134; 21.3 s | 0; 5.2 s |
| Every sync takes 5 s | The same | Not run | 0; 29.4 s |
| Rotating isolation | The same | 313; 22.2 s | 0; 1.8 s |

The slowest command of the large partition got worse because of the account registry. In a later run, 25 of 10,887 commands
took over 500 ms. Each followed the creation or a carry of its account, and waited until the partition ended.

Noisy machines and nodes that once held a large region were tested only in virtual time.

## What failed

- An isolation that rotated just after each timeout never let an election finish. Recurring outages now count as late answers.
- With 5 s syncs, an account's creation took 27.3 s, and requests expired while their commits were pending. Deadlines now grow
  with the sync time, and a write joins the open record while the pipeline is full.
- The allowance for a large region stayed after the region had left the node. It now follows the regions that the node holds.
