# Measuring overload

## Wrong balances after a collapse

A collapsed run of 0.3.0 with payments and trades reported seven wrong balances after its drain had timed out. Two such runs were repeated on
two cores, with `crowded_region.toml`, a cluster of radius 1 and the command mix of a game. Their saved histories were checked twice.

| Offered commands/s | Unknown commands | Units in escrow | Wrong accounts, old checker | New checker |
|---|---|---|---|---|
| 150,000 | 61,552 | 20,400,188 | 1,073 | 0 |
| 90,000 | 59,890 | 10,234,080 | 782 | 0 |

The old checker expected every acknowledged payment to have arrived, and every unaccepted offer to have been refunded. A positive difference
is the same error on top of a command with an unknown outcome. Both runs still fail, for their escrow and their unknown commands.

Skipping the accounts of an undrained run would have hidden real errors. The export has no owner for units in flight, so the check has
two bounds instead: an account may lack only what it can receive, and all accounts together only what is in flight. Without unknown commands,
one missing unit exceeds the second bound. With them, the bound has slack, as the check of each such account always had.

## The benchmark as the limit

`overload_10x_*.toml` offered 2.3 million commands/s for 8 s, on a quiet 32-core machine. Each cell is the range of three runs. The first two
columns alternated, and the third ran afterwards. The nodes' admission also changed between the first two, so their goodput is not comparable.

| | First version | Fewer copies | Cheap refusals |
|---|---|---|---|
| 1 client: longest delay of an arrival, ms | 8,454 to 9,398 | 6,610 to 7,350 | 79 to 237 |
| 1 client: players' cores | 9.2 to 10.4 | 10.3 to 10.6 | 4.2 to 4.6 |
| 1 client: checker's CPU, s | 9.0 to 11.7 | 8.6 to 8.9 | 3.9 to 4.3 |
| 1 client: peak memory, GB | 0.5 to 0.9 | 0.4 | 0.4 to 0.5 |
| 1 client: completed commands/s | 23,000 to 43,000 | 21,000 to 45,000 | 318,000 to 351,000 |
| 40 clients: longest delay of an arrival, ms | 43 to 5,392 | 31 to 200 | 34 to 852 |
| 40 clients: players' cores | 5.2 to 6.2 | 4.4 to 4.5 | 4.6 to 6.3 |
| 40 clients: checker's CPU, s | 10.7 to 17.0 | 9.2 to 10.0 | 7.4 to 9.3 |
| 40 clients: peak memory, GB | 7.9 to 8.6 | 5.7 to 5.9 | 5.4 to 5.8 |

- **Fewer copies.** Observations stay in their batches, a request that ends at once reuses its allocation, and the checker keeps answered commands
  in a queue instead of a hash table. The guess that this would cure the run with one client was wrong.
- **Cheap refusals.** With one client, 32 threads contended for the lock that counts its pending commands, which the dispatcher needs for each
  reply. A refusal now skips that lock, half as many threads generate the load, and a refused command is one observation instead of two.

The changes within a column were not measured separately.

## What stands in the way

The checker is one thread. It needs about 0.2 µs for a refused command and 0.4 to 0.5 µs on average with 40 clients, whose 2.6 million pending
commands miss the cache and take most of the memory. At 2.3 million commands/s, it is then near its limit, and 2 million *completed* commands/s would exceed it.
The players wait when it falls behind, which `max_generator_delay_ms` shows. Accounts are independent, so it could be sharded by account.
