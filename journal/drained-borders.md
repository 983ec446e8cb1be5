# Drained border cells

[Overdrawn cells](overdrawn-cells.md) have since replaced the forced checkpoints that this entry describes.

## Problem

Every published run of `exchange_only.toml` lasts 15 s. A longer one showed that its cost rises. Links have different activity, so the
border cells of a busy outbound link run out of ore after 30 s or more. Such a cell sends what interior flow has just brought, which overdraws its logged
value and forces a checkpoint of its whole group. A river that crosses a border does the same.

All figures are from a loaded host, with the compared runs at the same time on the same 16 CPUs. They are single runs.

| Run of `exchange_only.toml` | Million transfers/s | Cores | Network, MB/s |
|---|---|---|---|
| The first 15 s | 3.18 | 1.68 | 42 |
| Seconds 225 to 240, when ore is drained | 3.02 | 2.23 | 62 |
| `field_checkpoint_interval_ms=0`, the limit when every group is drained | 2.67 (overloaded) | 3.27 | 119 |

The network traffic stays flat for 25 s and levels off after about 3 minutes. By calculation, heat and the fluids begin to drain after about 15 minutes.

## Partial checkpoints

`4b11920` logs only a few *donor* cells, which have lost what the overdrawn cell has gained, and credits their difference to that cell. A donor
takes its live values in all quantities of the group, so that they stay in step. The border cell gets only quantities that really flowed into
it, and at most twice their amount. The record format is unchanged: the result is a sparse checkpoint.

To drain the cells within seconds, the runs set `initial_cell_range` to `[0, 2000]` for ore, and under "all" also to `[0, 200000]` for fluids and
`[0, 8000000]` for heat. Cells give whole and partial checkpoints, in that order.

| Workload | Drained | Cores | Disk, MB/s | Network, MB/s |
|---|---|---|---|---|
| `exchange_only.toml` | Ore | 1.47, 1.57 | 189, 174 | 64, 52 |
| | All | 2.22, 2.19 | 184, 157 | 102, 59 |
| `large_regions.toml` | Ore | 1.88, 1.87 | 212, 185 | 109, 80 |
| | All | 3.06, 2.80 | 514, 281 | 275, 144 |

I expected to remove two thirds of the extra CPU. The search for donors took 9-12% of all samples, because most candidates fail the limits in some quantity,
and the check for overdrafts still took 7%. A whole checkpoint is one sequential pass. The first version restarted the search at each overdrawn cell and
often found no donor for the last row; it saved fewer bytes and no CPU either.

It was reverted. It saves up to half of the bytes, but after a failover the cells would come from different ticks and matter would have skipped across the region.

| Option that was not built | Reason |
|---|---|
| Donors without limits | A failover would move unrelated quantities, or a whole lake, into a border cell |
| Negative logged values, repaired at a takeover | The repair lacks the live values, and followers could no longer check for overdrafts |
| Logging the real fluxes that feed the cell | It needs the flux graph of up to 60 ticks, and `apply_deltas` has none |

## What was kept

One empty border cell makes the leader check all border cells of that quantity in every tick, at about 1.3% of the CPU per quantity. A quantity without deferred
flow cannot be overdrawn, so it now skips that check and forces no checkpoint. Every bundled workload has flow in all quantities, so this was not timed.
