# N700: one salvage output can be restored twice under one world ID

Open, and without an expected-failure test. It needs three lost disks, so it is outside the fault model.

1. Salvage and restore a world on six nodes, and commit a command in a region of nodes 3 to 5.
2. Stop all nodes, empty the disks of the seeds 0 to 2, and start only those.
3. Run `restore` with the same output and `--nodes 3`, and then start nodes 3 to 5.

Node 0 answers from the second history and node 4 from the first, while `status` shows no problem. Without `--nodes`, the restore stalls instead.
If one of nodes 3 to 5 runs in step 2, the restore is refused, and `status` asks for a salvage.

The output fixes the successor's ID, and the emptied seeds do not know that it has served. Repeating `init`, or an ordinary `restore` on the same
configurations, has the same cause. A fix would draw a random creation ID in `begin_world`, and compare it in the peer handshake.
