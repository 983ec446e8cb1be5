# Salvage

## Problem

`region recover --accept-data-loss` replaced one group's history without its quorum, and recorded that on disks that may roll back. Nine
bugs followed from it (N50, N73, N231, N277, N278, N366, N500, N511, N512), and every neighbor needed an online repair protocol.

## Design

The damaged world is never continued. It is frozen, read and reconciled offline, and restored under a new ID. See `docs/salvage.md`.

| Part | Location | Reason |
|---|---|---|
| `reconcile_logs` | ledger `salvage/` | A pure function from logs to a cut. It audits its own result, so a defect is a refusal |
| `Salvage`, over `SalvageNetwork` | cluster `control/salvage/` | The command line, the cluster tests and the simulator run the same procedure |
| `Freeze` | A durable node value; the greatest wins | It needs no quorum, and spreads by gossip. An abort is a greater value, and a final freeze is greater than any abort |
| `successor` | One line in `node.toml` | It carries the world ID, the seeds and, through the ID, the data directory |

A frozen node only stops its replicas, which Raft treats as a pause, so an abort is safe. The output gets its name only after the freeze is final
and the logs are still those that were read. A concurrent abort therefore cannot leave both a running world and an output.

Complete logs are a consistent cut, because a receiver applies only what its sender has committed (P3). Uncommitted entries of the most recent log
are included: nobody was told that they failed, and their idempotency keys come with them.

## Rejected

| Option | Reason |
|---|---|
| Change only `world_id` | The data directory belongs to the old world, and lost seeds block the creation. That makes three settings |
| Derive the successor's ID from its parent, or store it in the freeze | Two salvages on the sides of a partition would start two histories under one ID |
| Deliver everything in transit before reconciling | Deliveries can be refused or overflow. Leaving them in escrow needs no second implementation of the ledger |
| Merge the two copies of a carried account | It duplicates items. The state version shows which copy is later |
| Send a lost region's cumulative inflow again | It would invent cell contents |

## Measurements

`tools/salvage_time.py`: Zirconia on 200 nodes without players, two replicas of one set killed, on 12 cores and one disk, in the development profile.

| Salvage | `prepare-restore` | Restart | Restore | Until all regions serve | Total | Target |
|---|---|---|---|---|---|---|
| 3.9 s | 0.7 s | 3.2 s | 7.1 s | 5.0 s | 19.9 s | 60 s |
| 1.4 s | 0.4 s | 0.5 s | 4.7 s | 1.0 s | 7.9 s | 60 s |
| 2.0 s | 1.5 s | 1.0 s | 5.5 s | 1.1 s | 11.1 s | 60 s |

The first run used an earlier commit. The killed nodes refused connections. Silent machines add the survey's timeout of 5 s.

7,200 salvages of random log prefixes (cluster test `salvage::prefixes`, seeds 3 to 122) were all balanced, without a refusal.

## Bugs that the tests found

- While nodes run, a cached view of the directory can be newer than the log that was surveyed before it. That counted as a missing commit; now it does only after the freeze.
- In the promise check, a retried addition got "region already exists" from the successor, because the directory's keys were not carried over. They now are, as one opaque value in the backup's header.
- In the promise check, a retried command got 400 `unknown_quantity` from nodes that were waiting for the restore. A client takes that for "not executed". Nodes without a world now answer 503.
- The simulator found three ways in which a node stayed frozen after an abort. A notice was sent only once, so it never found a detour around a dead relay, and `--abort` ignored a node if another already had the abort. An abort also returned before it was on disk.
- The fuzzer found that the pairing of a border's two ends compared only one of its cell lists. One end could then be removed while the other was repaired.
- On real processes, a node that went silent before the final freeze was dropped, and the output was written anyway. If the others then failed, `--abort` resumed it, and the restore lost its later commits while the report said that none is missing. Now every read node must confirm.
- `status` told the waiting nodes of a successor to run `init`. They accepted that, any ordinary backup and an earlier salvage's output, and the clients followed. They now accept only their own salvage.
- The runbook gave a backup and a salvage one file name, so a lossy salvage replaced the only copy of what it lost.
- A dry run counted a node as unread if it had deleted a replica since its survey, and reported lost quorums in a healthy world.
