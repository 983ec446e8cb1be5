# Demoting a failed voter

## Problem

A restarted replica cannot know whether its disk is old, so it reads the state of every other voter before it votes. With one
of three nodes lost, any later restart of another therefore stopped every region until an operator ran `region recover`. On
larger clusters the same held for the 11 s until the replacement. A rolling restart with one node down was refused.

## Options

With two voters, every commit is on both, so either can rejoin through the other. The price is that the third replica cannot
stand in for one of them. The question was when to make that exchange.

`tests/groups/outages.rs` in the replication crate applies the same random faults under each policy: two to four isolations,
restarts, old disks, empty disks or machine losses, 0.1 to 8 s long and apart, on three or four nodes. Half of the schedules
damage one disk. Faults are this dense only to make overlaps common, so the ratios matter and the rates do not. These are seeds
1,000 to 100,999:

| Demotion after a kill, after silence | Need an operator | Of those, none without demotion | Outage in schedules that never need one, s | Demotions |
|---|---|---|---|---|
| Never | 14,613 | | 108,137 | 0 |
| 250 ms, never | 10,540 | 17 | 101,232 | 38,035 |
| **250 ms, 1.5 s** | 8,918 | 251 | 99,723 | 67,776 |
| At once | 6,351 | 894 | 91,553 | 108,602 |

Every recovery in every policy was lossless, and no schedule with intact disks needed one.

Immediate demotion needs the fewest operators here, which we had not expected. It also turns 3.6 times as many harmless
schedules into blocked ones, and costs four membership entries per group for every pause above the detection timeout. We chose
the longest delays that still cover a restart 1 s after a kill and 2 s after a silent loss. They remove 5,946 interventions and
add 251. What remains is a disk loss that overlaps another fault, so that no demotion of the lost replica can commit.

## With spare machines (0.4.0)

The directory now replaces a silent voter after about 2 s, and the loss of a zone must need no operator, also beside a slow machine.
A demoted replica breaks that: a machine that pauses for 2 s is demoted, another is lost, and the first cannot vote when it resumes.
We expected the best policy to demote only where no replacement comes soon. A delay above the replacement's duration expresses that
without any knowledge of zones, and also covers a directory that is down.

`outages.rs` now begins a replacement 3 s into a silence, lets a fourth of the faults after a machine's loss lose a second machine, and
counts three remedies. A release beside an emptied node is automatic and not counted. Seeds 2,000 to 11,999, on six nodes:

| Demotion after a kill, after silence | `region recover` | Empty node | Salvage | Any | Of those, only silence and one loss | Other outage, s | Demotions |
|---|---|---|---|---|---|---|---|
| Never | 723 | 0 | 236 | 959 | 0 | 11,735 | 0 |
| 5 s, 5 s (only if no replacement came) | 723 | 0 | 236 | 959 | 0 | 11,735 | 200 |
| 250 ms, 1.5 s (0.3.0) | 420 | 241 | 128 | 789 | 17 | 10,653 | 6,851 |
| **250 ms, 5 s** | 467 | 187 | 149 | 803 | 0 | 10,875 | 3,930 |
| At once, 5 s | 347 | 275 | 123 | 745 | 0 | 10,358 | 5,045 |

On three nodes, 1,155 schedules need `region recover` without demotion. With 250 ms and 1.5 s, 512 do, and 185 need an empty node. That policy stays.

- The expected winner is as bad as no demotion. A killed process must rejoin through both others anyway, so it could not have stood in
  for one, and demoting it costs nothing.
- Demotion lowers the number of salvages. Once the first lost voter is demoted, the survivor holds every commit.
- A voter that is lost while the third replica is demoted needs no salvage. The survivor restores it on an empty node with the same ID.
  Only a second machine that is lost before the first is demoted or replaced does, and the test asserts that.
- We chose 250 ms and 5 s. It needs 2% more operators than the old policy, but none where machines only pause and one is lost.
  Demoting at once needs 7% fewer, but trades the cheap remedy for the dearer one, and costs four entries per group for each reset connection.
- The cost: on four or more machines, a restart must follow a silent loss by about 4 s instead of 2 s, or else it needs `region recover`.
  `loss_and_restart_zirconia.toml` therefore restarts after 6 s.

### Can a policy keep the restart after 2 s?

No delay can. Until the second fault, a machine that is lost and followed by a restart looks the same as one that is paused and followed by a loss. That holds for the
other follower and the directory too, so their confirmation adds nothing. `outages.rs` asserts both outcomes. Seeds 20,000 to 21,999, on six nodes:

| Demotion after silence | Replacement after | `region recover` | Empty node | Salvage | Any | Of those, only silence and one loss |
|---|---|---|---|---|---|---|
| 1 s | 3 s | 64 | 57 | 24 | 145 | 5 |
| 1.5 s | 3 s | 70 | 46 | 28 | 144 | 3 |
| 1.9 s | 3 s | 73 | 44 | 29 | 146 | 2 |
| 2.5 s | 3 s | 76 | 39 | 33 | 148 | 0 |
| **5 s** | **3 s** | 80 | 38 | 33 | 151 | 0 |
| 5 s | 1.5 s | 71 | 23 | 29 | 123 | 0 |

Only a replacement that is complete within 2 s serves both. The last row models that, but the real one takes 3.3 to 5.6 s: it waits for reports and rounds
that are a second apart, and then copies. It would also copy the state of every machine that pauses for 1.5 s, and would not cover a whole zone.

The workload named nodes by index. Since a new world starts packed, those held no common group, and it passed with either timing without one failover.
It now targets the successive leaders of two regions. The restart after 2 s is [N730](bug-N730-early-restart-beside-silent-loss.md).

## Rules that the cost required

The rules on recoveries describe 0.3.0. [`release.md`](release.md) has their replacement.

- **The other follower must confirm.** Otherwise a cut between the leader and one follower demotes the only replica that could
  succeed the leader together with the third.
- **An empty disk of one of two voters is restored under its old ID**, by the ordinary rejoin. An empty disk is only the oldest
  possible one. The survivor must not have restarted since, because it cannot rule out that its own disk is old.
- **A silent second voter is never dropped automatically**, even if the demoted replica is back. The survivor does hold every
  commit. But if it then lost its disk, the silent voter would restore it, and two histories would exist. To those two, that state is
  indistinguishable from the one that demotion exists for. The whole-node simulator reaches this case in 10 of 30,000 seeds,
  which healed unaided before, so its operator now runs the lossless recovery there.
- **`region recover all` restarts from one of two voters** without the marks of a lossy recovery, so feeds skip nothing and the
  registry is not rebuilt. A restarted survivor that reaches neither other node is refused: its disk could date from a demotion
  that ended long ago.
- **`check-restart` waits 15 s.** Passing as soon as the partner is demoted would let the documented loop stop the second node
  while the first is still starting.

## What failed

- Seed 63,749 needed two recoveries. The leader was lost with an uncommitted demotion of a node that then returned. The
  survivors were a quorum, so the recovery only released their rejoin; they committed the demotion and needed the lost leader
  again. A recovery now checks the latest configuration too.
- `check-restart` once passed 95 ms after a demoted partner had returned, and the next stop blocked six regions in a joint
  configuration. The partner had reported its own demotion, with an infinite silence of itself.
- In one of 30,000 whole-node seeds, a leader of two voters never learned its successor's term. Each repeated request for the
  handover dropped the deferred message, and with two voters nothing could commit meanwhile. A running handover now continues.
- We planted six bugs, and the tests catch five. The sixth let a replica that has not finished its rejoin restore the other
  voter. No test noticed, because such a replica never learns that the other is missing while it still probes. It is not among
  the patches.
- Three faults within 11 s paused 0.1 Hz regions for 2 s more. Two successive leaders had died before their first tick, which
  looks like crashing physics. Commands continue in that pause, so we left the rule, and `loss_and_restart.toml` spaces its restarts by 13 s.

## Results on real processes

Time from the start of the restarted process until its last region resumes, on a machine with 2-3 runnable threads per core:

| Workload | Restart 2 s after a silent loss | Old disk | Later kill |
|---|---|---|---|
| `loss_and_restart.toml`, 3 nodes | 0.91 s | 0.77 s | 0.82 s |
| `loss_and_restart_zirconia.toml`, 200 nodes, three runs | 0.58, 0.86, 1.01 s | 0.18, 0.35, 0.77 s | |
| Either, in virtual time | 0.2 s | 0.2 s | |

Only the last real 200-node run passed as a whole, and it had 35 s to drain. In the first, the starved load generator could
not send its commands. In the second, escrow remained after the usual 15 s. We suspect a 0.1 Hz region that packing moved during
the drain, but did not confirm it.
