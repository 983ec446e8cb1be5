# Runs on separate machines

The machines were virtual, with a tunnelled network, a round trip of about 3 ms and processors that differed
by up to a factor of two. Each figure is one run, and every correctness field was zero.

| Workload | Machines | Commit | Border p99 without faults | Faults |
|---|---|---|---|---|
| `three_failures.toml` | 12 x 1 core | `558e81b` | 12.2 and 16.6 ms | Real power loss, partition and destroyed machine: pauses of 555, 374 and 596 ms; catch-up 1.03 s |
| `zirconia.toml` | 200 x 1 core | `efd4cbc` | 47 and 43 ms | The same: 428, 982 and 949 ms; catch-up 2.26 s |
| `zirconia.toml`, `frame_poll_interval_ms = 0` | 200 x 1 core | `419c67e` | 40 ms | None |
| `thousand_nodes.toml` | 125 x 6 cores | `3ed6c84` | 15.7 ms | Injected machine loss: 664 ms |
| The same, `frame_poll_interval_ms = 8`: 61.2 cores instead of 63.9 | 125 x 6 cores | `65bf3c9` | 19.6 ms | 406 ms. One carry took 11 s, which is unexplained |

## A spike every two seconds

On 200 machines the p99 alternated between about 15 and 60 ms from one second to the next. The idle check of
the Raft groups also has a 2 s period, but it is not synchronized between nodes. With no node running, the
tunnel process took 19 ms of the only core every 2 s, and the maximum round trip of a UDP echo alternated
between 6 and 11-20 ms. Machines with six cores showed 1 to 3 ms of this alternation.

Catch-up counts from the planned time of the heal. Removing a partition from 200 machines took 2.6 s when it
was timed in another run, so the 2.26 s says little about the runtime. A rerun with exact times is missing.

## Balancing during a heal

After a 300 s partition, balancing moved regions onto the returning nodes in the very second of the heal. It now
waits 5 s. This moves the snapshots away from the catch-up and saves no bytes. One run each, on a loaded host:

| Network traffic, MB | 30 s partition | 300 s partition |
|---|---|---|
| Second of the heal, before the change | 8.0 | 16.6 |
| Second of the heal, after it | 8.1 | 7.5 |
| First 60 s, after it | 462 | 454 |
