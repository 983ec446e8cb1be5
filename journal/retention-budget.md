# A budget per node for keys, results and feeds

## Problem

A region retains up to 16 MiB of keys and results, 64 MiB of large read values, 2 MiB of commands and 4 MiB of sources and sinks. Nothing bounded the sum over a node's
replicas (A2). With 2 million accounts in 200 regions, a node grew from 0.2 to 1.3 GiB in 70 s of commands, and had not levelled off.

## Options

| Option | Verdict |
|---|---|
| Move old buckets and chunks to blobs | Not built. It keeps the retention, but an eviction reads the entries that it drops, so every replica would read the disk while it applies a record, and a damaged blob would stop it |
| Each replica evicts on its own | Rejected. A validator and a new leader must know exactly the keys that the leader knew |
| The leader's node decides | Rejected. A node that only follows many regions would have no protection |
| Any replica's node asks the leader to log a limit (chosen) | One event. It passes through the writer like other retention requests, so remote hosts need nothing |

A node computes the one limit under which its sum would be seven eighths of the budget, so quiet regions lose nothing. The limit rises by the logged clock and
ends at 64 MiB, so no request has to lift it, and a lost node leaves nothing behind. The guarantee of 10 s, and the last 4,096 keys, are outside the budget.

The default of 768 MiB leaves the documented retention to about 120 busy regions per node, and fits ten million accounts and their cache into 2 GiB.

A pass over the replicas begins only after the log has grown by a 64th of the budget, and visits 256 per slice. An idle node thus makes almost none.

## Result

`hour_of_trades.toml` ran for 80 s with 60 regions and 12,000 commands/s, once with the default and once with `--tuning retained_command_bytes=16777216`. Both passed their checks,
and the largest node had 377 and 214 MiB. The host was too loaded to compare latencies: both runs had a p99 of 5 s, against 64 ms in 25 s on reserved cores.
No run has reached the default budget.

## What is left

The last 4,096 keys take about 1 MB if each is in its own bucket, as below 4 commands/s, and up to 8 MiB with `get` results of 2 KiB. A node with tens of thousands of
such regions exceeds any budget after an hour (N1241).
