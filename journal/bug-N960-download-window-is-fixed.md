# N960: the window of a snapshot's download is fixed

**Found by** the simulator, in one of 15,000 seeds. Open.

**Symptom.** A flooded region loses a replica. The substitute needs about 29 s to receive the snapshot, so the group misses the
simulator's limit of 30 s for healing by a fraction of a second. The region ticks and commits throughout.

**Probable cause.** A download requests `max_whole_snapshot_bytes` per round trip. That seed sets 1 KiB and a round trip of 30 ms, which
permits 34 kB/s. It passes with 2 KiB, 4 KiB and 1 MiB. Nodes use 1 MiB, which permits 35 MB/s per group at that round trip.

**Possible fix.** A window that grows while the response time stays constant.

**Test.** None. The seed, 209140, depends on the commit.
