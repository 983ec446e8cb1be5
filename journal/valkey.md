# Tuning the Valkey baseline

`exchange_only.toml` for 5 s, Valkey 9.1.0 from conda-forge, on an otherwise idle 32-vCPU host. Every row
carried 3.17 million transfers/s. Cells list three runs.

| Records | Configuration | Cores | p99, ms |
|---|---|---|---|
| 8 KB state, 16 B per transfer | 4 shards, a connection and a `WAITAOF` per fast region | 3.80, 3.15, 3.28 | 20.5, 15.3, 15.3 |
| | 4 shards, one pipeline per shard and frame | 3.85, 3.81, 3.97 | 30.9, 31.5, 36.7 |
| | The same, one stream entry per receiving node | 3.59, 3.27, 3.28 | 53.2, 32.0, 30.3 |
| | The same, 2 shards | 2.80, 2.73, 2.67 | 39.4, 33.6, 36.1 |
| 1.5 KB state, 2 B per transfer | 3 shards, pipelined and merged | 1.50, 1.53, 1.31 | 12.3, 12.9, 10.8 |
| | 1 shard, pipelined and merged | 1.23, 1.15, 1.26 | 16.3, 16.9, 18.4 |

Pipelining a whole frame was expected to help and did not: with large records the cost is bytes, and the
frame's first tick then waits for its last. Fewer shards trade latency for CPU. Small records help most,
so both record sizes are published.

The first pipelined client carried only 0.2 million transfers/s. Its `WAITAOF` took up to 1 s, apparently
because a replica reports its synced offset only when asked again, or once per second. Producers now
rotate through four connections, so ticks run ahead of syncs as they do in Zinc Flux.

## Final comparison

`exchange_only.toml` at `18d5599`, alternating with the runs in `baseline.md`, which describes the
contention in rounds 2 and 3. The reference ran for 15 s, the others for 8 s.

| Configuration | Million transfers/s | Cores | p99, ms |
|---|---|---|---|
| 8 KB, 4 shards, 30 producers each | 3.17, 3.14, 3.11 | 3.94, 3.52, 3.94 | 28.0, 74.1, 86.9 |
| 8 KB, 2 shards, merged | 3.17, 3.17, 1.68 | 2.97, 2.66, 1.72 | 41.6, 31.1, 129.3 |
| Small, 3 shards, merged | 3.17, 3.17, 3.13 | 1.32, 1.39, 1.74 | 11.0, 11.5, 56.8 |

## Highest rate

`capacity.toml` for 5 s with 8 shards, merged links, and smaller radii for its three large clusters.

| Records | Radius | Producers per shard | Million/s offered | Delivered | Cores | p99, ms | Contention |
|---|---|---|---|---|---|---|---|
| 8 KB | 4 | 30 | 5.80 | 5.39 | 5.31 | 169 | Yes |
| 8 KB | 5 | 30 | 8.02 | 7.03 | 3.10 | 529 | Yes |
| 8 KB | 5 | 1 | 8.02 | 4.91, 4.87 | 7.96, 5.13 | 120, 119 | Second run |
| Small | 6 | 1 | 10.69 | 10.69 | 4.68 | 26 | No |
| Small | 7 | 1 | 13.81 | 13.27, 11.47 | 6.41, 5.69 | 66, 89 | Second run |

Seventeen other runs, including all with 10 shards, hit my timeouts of 14 or 25 s and gave no result. The
timeouts probably left too little time for the shards, which start one after another, so they say nothing
about Valkey. Its highest sustained rate was therefore not located, and an uncontended host may deliver more.

With longer timeouts and a mostly idle host, 8 shards with 30 producers each sustained 10.7 million transfers/s of 8 KB records
in two of three runs, and fell behind at 13.8. My earlier ratio of 3.3, from 7.0 million, was therefore too favorable. Loads between those two
then showed that it delivers 99% of 12.8 million in two of three runs, at a p99 of 0.15-0.8 s; 12 shards deliver less. I count
that as sustained, which favors Valkey. [previous-release-runs.md](previous-release-runs.md#capacity) has the runs.

## Comparison at `32265e2`

Medians (ranges) on an idle 32-vCPU host with AVX-512 and varying CPU steal. Every correctness field was zero.

| Target | Measured |
|---|---|
| exchange_only: 1/4 of Valkey's CPU | 0.21 (0.19-0.24), nine rounds: 0.64 against 2.96 cores |
| 1/2 of its p99 | 0.35 (0.31-0.56): 5.3 against 14.1 ms |
| Valkey with small records; `baseline` | 1.41 cores, 11.2 ms; 3.26 cores for 2.65M/s. Zinc Flux took 0.58 cores, 5.0 ms in those rounds |
| capacity: 3 times Valkey | 57.4M/s, in runs of 8 s. Valkey sustained 10.8M but not 13.9M; overloaded, it delivered at most 14.8M (15.7M before the fix below) |
| Highest rate within 16.7 ms | 34.9M/s at 9.9 ms; Valkey 5.9M/s |
| zirconia: 3M/s, 8 cores, 16.7 ms, 33 ms, 99.9%, 128 MiB | 3.17M, 6.18 (5.11-7.00), 10.3, 29.2 (MISSED in two of six runs: 34 and 41), 99.99%, 70 |
| Machine lost: 33 ms | 19.1 (9.3-20.0) |
| large_regions: 120 MB/s, 16.7 ms | 83, 10.8 |
| 50 ms syncs: 16.7 ms | 8.5 on 3 nodes; 9.1 on 200 (MISSED in one of three runs: 23.3) |

- The result depends on the host. On another one, the same build had CPU ratios of 0.24 and 0.285 (MISSED) in two sets of six rounds, and zirconia took 7.0-10.3 cores (MISSED in six of nine runs).
- Drained border cells cost more: after 4 minutes exchange_only takes 0.81 cores for 3.01M/s, and large_regions with drained ore writes 209 MB/s. Both would miss their targets.
- The Valkey baseline started its clock before opening its connections, which corrupted overloaded runs. It now also refuses a warm-up that ends before its clients have started, including `run.warmup_s = 0`. Valkey's reference and capacity figures were measured after the fix, and its small records before it. Nine rounds before it gave a CPU ratio of 0.22 (0.19-0.26). Valkey's capacity rows in previous-release-runs.md predate the fix.
