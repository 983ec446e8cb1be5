# K16: a failover's repair debits unrelated cells

**Found** in the manual's limits: [overdrawn cells](overdrawn-cells.md) had been accepted for speed.

**Symptom.** After a crash, a pond that no physics touched, or a command's deposit, could hold fewer units. Deferred sources and
sinks could change any cell.

**Cause.** A record could leave a logged cell negative, or deferred units without a cell. The new leader had to guess.

**Fix.** A record that would end in such a state, or with an overflowed cell, ends with a checkpoint of the quantity's group. A
quiet field checks its merged moves. A busy one checks the border cells and the debited cells of its baseline; with a cell of
2^62 units or more it cannot tell a wrap, and checkpoints after every logged write. The repair remains only for logs of format 2.

Two cheaper designs were considered and not built. Logging the set of touched cells protects the pond, but still lets a repair
split a conveyor's items or take a deposit from a touched cell. [Partial checkpoints](drained-borders.md) rewind a group to no single tick.

**Tests.** `field_failover::untouched_cells_and_a_deposit_keep_their_units` and the seeded `no_record_needs_a_repair` (ledger). The
model test and the simulator's `fields.rs` required many repairs, and now require none. The repair's own tests cut the
checkpoint off a record to get a state of format 2.

**Cost.** Rivers, wind and deferred sources log their group's changed cells in most ticks, as in format 1. No change of format.
Medians of three alternating runs of `5a29039` and `b767ca9` on an idle 32-vCPU machine; the latter has every fix up to then:

| Program | Measure | Before | After |
|---|---|---|---|
| `zinc-flux-rivers --warmup-s 38 --duration-s 15` | CPU relative to plain arrays | 2.22 | 4.91 |
| | Disk and network per node, MB/s | 1.65, 1.19 | 20.5, 11.9 |
| With `--sunlight` | CPU relative to plain arrays | 2.03 | 6.46 |
| | Disk and network per node, MB/s | 2.13, 1.34 | 42.0, 23.8 |
| `zirconia.toml`, 45+15 s | Cores | 3.25 (2.73-3.50) | 3.10 (2.86-3.70) |
| | Disk bytes per transfer | 30.6 | 34.0 |
| | Border and command p99, ms | 9.7, 22.8 | 8.9, 22.1 |
