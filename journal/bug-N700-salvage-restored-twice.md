# N700: one salvage output could be restored twice under one world ID

It needs three lost disks, so it is outside the fault model, but an operator who wants to repeat a restore would take these steps:

1. Salvage and restore a world on six nodes, and commit a command in a region of nodes 3 to 5.
2. Stop all nodes, empty the disks of the seeds 0 to 2, and start only those.
3. Run `restore` with the same output and `--nodes 3`, and then start nodes 3 to 5.

Node 0 answered from the second history and node 4 from the first, while `status` showed no problem. The output fixes the successor's ID, and the emptied seeds
did not know that it had served.

| Option | Why not |
|---|---|
| A random creation ID in the peer handshake | It separates the two histories, but both serve the clients of one world ID |
| Refuse a `--nodes` below the salvage's count | The successor may have grown since, and a stalled restore leaves a second directory |
| Mark the output as used | A copy of the file lacks the mark |
| **A permit on the disks that the salvage has read** | Chosen. Losing a disk loses the permit, so the safe answer needs no memory |

**Fix.** At its first start, a node of a successor moves the permit from the salvaged world's directory to its own. The directory's first replica is created only if
some seed has one. A salvage therefore always makes one read node a seed.

**What no design can prevent.** Seeds whose disks are all copies from before a creation are in the same state as at that time, and silent nodes tell them nothing. Whatever
allowed the first creation allows a second. For `init` and an ordinary `restore` that state is the empty disk. For a successor it is now a copy from before its restore.
`docs/guarantees.md` lists this limit.

**Test.** `salvage::emptied_seeds_refuse_to_restore_an_output_again`.
