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
