# The baseline and each switch's own gain

The tag `baseline` is commit `6cb479c`, the first that runs the main job end to end. It logs every cell
change in every tick, sends full frames, and has no lazy follower, folding or rate matching. Its ledger
already has the packed codecs of `encodings.md`, so it is not the slowest possible design.

`exchange_only.toml` for 5 s with `slow_hz = 0.5`, on an otherwise idle 32-vCPU AMD EPYC host. The rows ran
alternately, three times each; every correctness field was zero. Cells list all three runs.

| Version | Million transfers/s | Cores | Border p99, ms | Disk, MB/s | Network, MB/s |
|---|---|---|---|---|---|
| `baseline` | 2.62, 2.36, 2.71 (skips ticks) | 3.24, 3.34, 3.14 | 23.7, 25.2, 23.6 | 193-215 | 108-123 |
| With deferred field checkpoints | 3.18 | 1.54, 1.89, 1.77 | 12.9, 16.0, 15.5 | 66 | 45.8 |
| Deferred, with delta frames | 3.18 | 1.63, 1.88, 1.74 | 13.9, 16.6, 14.9 | 65 | 44.4 |
| Deferred, with a lazy follower | 3.18 | 1.43, 1.69, 1.50 | 16.1, 18.7, 16.0 | 65 | 45.4 |
| Deferred, with rate matching | 3.18 | 1.70, 1.91, 1.95 | 15.3, 16.1, 16.8 | 65 | 45.6 |
| All of them (`bef194a`) | 3.18 | 1.36, 1.58, 1.55 | 15.8, 15.7, 16.8 | 65 | 43.9 |

Deferred checkpoints halve the cost. The lazy follower saves another 7-15% and a third of the syncs, and
at this commit raised the p99 by up to 3 ms, because the follower handled its batch in one piece. Delta
frames and rate matching gain nothing on three nodes, where nearly every link is inside one process;
`frames.md` has their effect on bytes.

## Final runs

Each table had its own 32-vCPU AMD EPYC host, and each run a new seed. Every run passed. The hosts ran nothing
else, but other tenants sometimes held the physical CPUs. "Wait" is the time that all vCPUs together waited
for them during the 65-90 s of commands that included the run.

`exchange_only.toml`, unmodified, alternating with Valkey:

| Version | Million transfers/s | Cores | Border p99, ms | Disk, MB/s | Network, MB/s | Wait, s |
|---|---|---|---|---|---|---|
| `baseline` | 3.03, 2.87, 1.80 | 2.88, 3.01, 2.64 | 22.1, 22.9, 64.5 | 245, 235, 142 | 136, 129, 81 | 0, 0, 88 |
| `18d5599` | 3.17, 3.16, 2.95 | 1.28, 1.47, 2.07 | 12.8, 16.4, 42.5 | 124, 123, 121 | 43, 43, 40 | 1, 108, 191 |

`capacity.toml` at `51444fa`, with waits of 115, 6 and 876 s. Short runs last 8 s, with `slow_hz = 0.5`.

| Load | Million transfers/s | Cores | Border p99, ms | Ticks on time, % |
|---|---|---|---|---|
| Unmodified | 21.70, 22.99, 16.62 | 13.15, 12.20, 10.62 | 101.3, 21.5, 204.7 | 94.41, 99.81, 72.18 |
| Radius 8, short | 17.07, 17.43, 17.42 | 10.12, 8.84, 8.81 | 40.4, 19.1, 28.5 | 97.88, 99.96, 99.90 |
| Radius 6, short | 10.77, 10.77, 10.34 | 6.64, 5.52, 9.13 | 17.3, 12.2, 62.9 | 99.98, 100, 95.85 |

At `18d5599`, with waits under 4 s:

| Workload | Cores | Border p99, ms | Command p99, ms | Disk, MB/s | Largest RSS, MiB |
|---|---|---|---|---|---|
| `zirconia.toml` | 7.50, 7.39, 6.98 | 10.09, 10.15, 9.85 | 28.5, 26.4, 26.0 | 190, 192, 192 | 65, 70, 60 |
| Short, with a machine lost at 2 s | 7.60, 7.62, 7.42 | 10.02, 10.19, 10.03 | 44.4, 30.6, 57.7 | 206, 202, 208 | 47, 47, 49 |
| `large_regions.toml`, short | 1.13, 1.38, 1.22 | 13.81, 17.06, 14.63 | | 70, 73, 74 | 161, 180, 158 |

In the histories of `zirconia.toml`, each of the 120 regions at 60 Hz had one leader throughout, and no node led
more than three of them.
