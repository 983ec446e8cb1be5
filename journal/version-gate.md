# The version gate

## Problem

Every release up to 0.4.0 changed a record or a message, and its upgrade stopped all game servers. The handshake refused a peer of
another protocol version, and opening a data directory raised its format at once, so there was no rollback either.

The requirement: a new binary writes the previous format until an operator finalizes, the old one can return until then, and it is refused
afterwards. That must hold with old and empty disks, without the directory, and without waking 60,000 idle groups.

## How a node learns of the activation

| Option | Result |
|---|---|
| A page of the directory's view | A node with an old disk, or one that is cut off from the directory, gets new records from its leader before it gets the page. Its disk then holds what its identity file denies |
| Versions in the transport's handshake | Open connections would need a second message, and the simulator has no transport, so none of it would be simulated |
| **Two bytes in each packet's trailer** | Chosen. The receiver activates the sender's format before it takes a message, so the activation travels ahead of whatever uses it, also through relays. Writers check one local number |

The bytes are under the packet's checksum, because a flipped bit would otherwise finalize an upgrade. The second byte is the latest format that the
sender supports. With only the first, an old binary on an empty disk would register itself as a member before the answer stopped it.

A node's log batch carries the format, and the writer replaces the identity file before the first batch of a later one. That is three syncs, once.

## How a group logs it

An activation entry in every group would be 60,000 commits on three disks each. The version byte that each record already begins with does the
same at no cost: the first record of the new format is the activation, and a region's snapshots have the highest format that it has applied.
The directory logs `ActivateFormat`. The registry's entries are enum variants, which describe themselves.

## The finalization

| Option | Result |
|---|---|
| Decide from the nodes' periodic reports | They are up to 2.5 s old, and a rollback takes a node under 0.2 s |
| Two phases: every disk pledges the format, then the directory commits | No old binary can start in the window. But a failure between the phases pins some nodes although the command failed, which needs an abort protocol, and its own races |
| The receiving node asks the members, and sends the result to the directory | A delayed request would finalize on answers from before a rollback |
| **The directory's leader asks every member, and proposes at once** | Chosen. One commit point, and nothing to abort |

| Race | Outcome |
|---|---|
| A member is down, or shutting down | Refused. Nothing is proposed, so a directory outage leaves no entry behind |
| A node is rolled back between its answer and the commit | The finalization holds. The first packet stops the node, like any single failure |
| A node registers before the entry | The entry names the nodes that were asked, and is refused when applied |
| A node reports while the entry is pending, or in the same step as its application | It is not registered |
| The leader pauses after the answers | They expire after 2 s |
| The quorum fails between the answers and the commit | The outcome is unknown, as for any commit. While the entry is pending, a repetition is not refused but unavailable |

The last case is the cost of one phase: an operator who ignores exit code 3 and rolls every node back can see them all stop when the entry commits.
They lose nothing, and start again with the new binary.

**Wrong guess.** Holding back registrations while the entry is pending looked sufficient. A test that joins an old node at each of 16 steps found one
step at which its packet was admitted before the activation, and its report was dispatched after it. The report now states the supported format too.

## Restart checks

Two checks for partners both passed, because a check changed nothing. The plan was a reservation in the directory. But restart checks work without the
directory, and an operator needs that most during its outage. The node and its partners hold the reservation instead, in memory. Each check writes its own and
reads the others in one request per node, so two partners' checks are ordered on a node that they share. Both can fail, and then both cancel.
A reservation names the boot ID of the process that will end, so the restart itself releases it, without a message.

**Wrong guess.** That release looked complete, until about one rolling restart in 200 waited a minute for the reservation of a node that had just restarted.
A check that is still running when its node restarts sees the new process, and reserved that. It now fails if the process is younger than the check.

`node plan-restart` colors the graph of partners twice, by rack and by DSatur, and takes the plan with fewer batches:

| Placement, with 20 regions per node | 200 nodes | 1,000 nodes |
|---|---|---|
| Three racks, also after 5 random replacements per node | 3 | 3 |
| No racks, as created | 3 | 3 |
| No racks, after one replacement per two nodes | 4 | 4 |
| No racks, after 5 replacements per node | 10 | 10 |

Three is the minimum, because a group has three replicas.

## Measurements

`tools/upgrade_pauses.py` runs the default world on 9 nodes and 8 cores, with data in memory and commands to 12 of its 60 regions. No command failed.

| Phase | Duration, s | Command p99, ms | Longest command, ms |
|---|---|---|---|
| Steady | | 6.9 | 8.8 |
| Upgrade in three batches | 0.52 | 17 | 57 |
| Rollback | 0.38 | 35 | 87 |
| Second upgrade | 0.39 | 30 | 53 |
| Finalization | 0.02 | 12 | 47 |

That is one run. In 28 further rolling restarts with commands to 6 regions, beside a build, 3 of 7,700 commands took 130 to 150 ms, and the others under 100 ms.
The floor of a pause is a hand-over and the client's retry, a few round trips. What takes the rest was not broken down.

**Wrong guess.** With a thread for each of the 60 regions, the longest commands took 50 to 210 ms in every phase, the steady one included, on any machine.
That measured the Python interpreter.

The gate adds 2 bytes to a packet, and three comparisons to its receipt.
