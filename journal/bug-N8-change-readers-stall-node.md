# N8: Change readers of a large region stalled and deposed other regions

**Found by** an independent model tester of the clients.

**How it showed.** With 60 streams of a region of 1,048,576 values, commands of an unrelated region took over 1 s, and it changed
its leader (`change_readers_stall_other_regions.py`).

**Cause.** One scan built every due reader's 16 MiB snapshot under the node's lock, and queued them all on the connections to its
peers.

**Fix.** Sets of over 4,096 values are built in order of request, at 4,194,304 values per second and region. Smaller sets do not
wait for them. A reader that has waited for 4 s is refused, so no set is built for a request that has timed out. Columns without a
change are no longer compared for each reader. A budget per scan alone, tried first, left stalls of 0.85 s: scans are only 30 ms
apart, and readers of commands queued behind snapshots. The rate is per region, so many large regions on one node add up.

With the rate alone, the first snapshot still took up to 0.36 s on a host at twice its cores' load, because the same step allocated
the tracker's copy. That copy now takes several scans. One snapshot is still built and encoded in one step, and a mostly empty region
gets no stall allowance for it. That step takes about 15 ms of CPU. At a load of 65 to 80 on 32 cores, the slowest command took 0.1 to
0.7 s instead of 3.5 to 7.5 s, but 3 of 8 runs still had a failover. Without readers of cells it took under 0.1 s. A stall allowance for
the tracker's copy was tried and dropped: it delays every failover of that node, and at a load of 190, 2 of 6 runs still had a
failover, against 4 of 6.

**Test.** `change_readers::` in the cluster crate.

**Cost.** A region serves four snapshots of the largest size per second. While its readers ask for more, their large lines can be
over 1 s apart.

**Later.** [Mirrors](subscriptions.md) replaced this pacing, and removed the remainder and the cost.
