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
