# The command path

## Changes

- **Binary command streams**, in both clients. JSON remains for other callers.
- **Key runs.** Consecutive idempotency keys are stored as a run: 4.4 bytes per key instead of 17, and a snapshot of 30 MB instead of 114.
- **Inline balances.** `Balances` replaces a `BTreeMap` per account.
- **Prefetching** of the accounts of 32 commands at a time.

## Measurements

`cargo bench -p zinc-flux-ledger -- crowd` with 24,000 accounts and consecutive keys; single runs on a loaded host, in ns per command:

| Build | Execute | Apply |
|---|---|---|
| Before | 1,188 | 875 |
| Key runs | 660 | 682 |
| Inline balances | 505 | 515 |
| Prefetching | 418 | 260 |

The example `command_load`, on the same host, went from 334,000 commands/s at 5.6 µs of node CPU and 2.6 µs of client CPU with the binary encoding alone
to 382,000 at 4.2 and 2.1 µs.

**The benchmark shows no such gain.** On a quiet host, `crowded_region.toml` went from 239,000 to 213,000 commands/s with carries, and from 274,000 to 292,000
without (`7a695a0` to `dbdc077`). Its profile is flat and dominated by cache misses, and all its players share one dispatcher.

With admission, that region completes about 15% fewer commands than in 0.3.0 ([figures](../docs/performance.md#one-overloaded-region)). The suspect is the
smaller batch: about 3,900 syncs/s instead of 1,600. One run on a RAM disk and 8 cores had the opposite order, 211,000 against 158,000, which fits. No tuning
has been tested. The constants are `slice_cost`, `FULL_BATCH_COST` and `FULL_RECORD_BYTES`.

## What remains

- A flat batch of commands, without an allocation per command.
- Each command is checked three times before it executes.
- Reads in batches, transfers between regions, and the bytes of border traffic.
- Zirconia's command p99.
