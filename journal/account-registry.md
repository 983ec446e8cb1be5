# The account registry

## Problem

Any region created an account at its first credit. Paying account 2 in the wrong region made a second account 2, and when the
two met, the real `inventory` entry was renamed. Lookups asked every node and took the first answer, so within 14 carries and
without a fault one returned an older balance.

## Options

The costs are estimates for Zirconia's 2,000 carries per second.

| Option | Per carry | Why not |
|---|---|---|
| The directory stores every location | One more commit, on one group | Commands would stop with the directory |
| A home region per ID, by hash | One more commit | A region could never be removed, and its failure would block unrelated players |
| Shards that commit each carry first | One more commit and round trip, on the critical path | Carries would stop with a shard |
| **Shards that hold an old pointer, and forwarding records in the regions** | One entry of a batch | A lookup reads one region per unreported carry |

## Decision

- Forwarding records are ordered by the region's state version instead of a hop count. It already travels with each parcel as a
  Lamport clock, so neither an account nor a parcel gained a field, and data of format 1 needed no rewriting.
- A creation is not reported. Its grant stays in the shard as the pointer, and only the claimant knows whether it was used. A
  second claimant asks the first, whose committed answer revokes the grant. A creation thus takes one commit of a shard instead
  of two, and a refused command needs no release.
- A rebuild reads the regions one by one, not at a cut. An account that moves from an unread region to a read one leaves a
  forwarding record, which stays until the shard has its successor. A rebuild therefore needs no directory.
- A node reports for all its regions at once, every 15 to 20 s, when something else wakes it.

## Cases that needed a rule

| Case | Rule |
|---|---|
| A grant is revoked while it is still on its way to the claimant | The leader remembers each shard's latest revoked grant, and voids it and all earlier ones |
| Two hosts retry one creation in every tick, and revoke each other forever | A host's claim cannot be revoked before its next tick |
| An account that moves during a scan is listed by two regions | An ID is a duplicate only if two scans find it in the same regions |
| One unreachable shard delays every batch that has one new ID | Such a batch waits 0.5 s, and not at all once the shard is known to be silent |

## Cost

`zinc-flux-bench simulate workloads/zirconia.toml` makes 1,464 syncs and sends 9,045 messages per second. With
`--tuning location_report_interval_ms=600000`, which leaves out the reports, those are 1,420 and 8,958. The registry thus adds 3% of
the syncs and 1% of the messages. A command on a held account costs one more hash lookup per account.
