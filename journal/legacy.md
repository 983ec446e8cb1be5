# What remains of lossy recovery above the replication crate

## Problem

[Salvage](salvage.md) replaces in-place recovery, but released worlds have had such recoveries, and may have stopped inside one. Their records must
replay unchanged, and no such world may serve a wrong answer.

## Fixtures first

Real processes cannot be stopped at each step of a recovery, so commit `b7ad05b` wrote ten traces in virtual time: every node's disk after every write,
781 steps in all. Whole disks would take about 1 GB, because segments are preallocated. Changed sectors without their trailing zeros take 0.8 MB.
The writer calls what is deleted now, so it is kept as a patch against that commit.

## Decisions

| State that a release has left | Chosen | Rejected, and why |
|---|---|---|
| The directory has not compared itself with every node and region since its recovery, or a pending change precedes that | Regions serve. Audits, backups and changes of the topology and of quantities get 409, and `status` asks for a salvage | Finishing it needs all of the deleted code. An audit that ran anyway would balance without the regions that the directory has lost |
| A region has not told the registry of its recovery | Its leader still does, in 80 lines | Stopping it until a salvage. Format 1 had no registry, so each region that it ever recovered looks like this, and would not open whole |
| That region has lost its seal | The stored seal records stop it, and its removal asks for a salvage | Ignoring the records: it would serve beside its heir (N278) |
| A border has one end, or a region keeps a removed link | Its removal waits, and asks for a salvage | Removing it without the return of its parcels would discard accounts |
| A finished recovery | Nothing. New versions, epochs and attempts still skip what it may have used | |

A directory that 0.1.0 or 0.2.0 recovered last counts as unfinished, because those releases compared nothing.

The replay of the directory's entries is in `topology/legacy.rs`, beside the crate's `legacy` module. One module would have made a dozen
private items of the directory visible to the whole crate.

With the searches, the adoption of attempts and the return of parcels gone, `round.rs` had three independent sets of fields, which became three types.
The deletion removed 3,050 more lines of source than it added, and 103 tests.

## The old schedules

`salvage::schedules` has 71 schedules as data, from the nine open bugs and the deleted tests. Each runs to its end, and also with a salvage at each
step where the old test recovered a group. Every deposit and added region has its own reason, so the audit counts each write's effects: a duplicated region, which balanced in N277, fails.
Before the restart from one voter was deleted, the schedules of N50 and N231 failed with a lost deposit, so the check can fail.

The first check excused any missing write if the directory was at risk and the region was absent. That also excused a write that a readable heir had lost.
It now excuses only regions of which no replica was reachable.

The traces found one defect, in `status`. If a recovery's only voter had already copied its log to a learner, the diagnosis judged the learner, and
advised to wait forever. Five of the eight traces of recoveries have such a step.

No schedule found a defect in salvage. Two showed limits that no report can remove:

- If a commit is on two disks, of which one is emptied and one rolled back, the third replica and the old disk equal a group after a power loss.
  It continues without that commit. That is two faulty disks in one group, outside the fault model.
- If every replica of a region without a border is rolled back, no link halts. The audit fails on the deliveries, and the salvage logs the surplus, but
  it cannot name the region (N500).

Deleted tests without a successor: those that built a world of format 2 with a reused region ID and then recovered it again, and those about the revisions and delayed steps of a reconciliation.
