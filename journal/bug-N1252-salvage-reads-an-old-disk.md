# N1252: A salvage reads a log that is older than its survey

**Found by** the simulator: seeds 2008036 and 2019027 at `92d4dde6` report adjustments, but no risk. Both pass with the fix.

**Cause.** A salvage chooses each group's log from the surveys that confirm the freeze, and reads it later. In the first seed it waited 3.5 s for a stalled disk, and meanwhile a surveyed node restarted on an
old disk. In the second, that disk was corrupt. Nothing compared the log that was read with the surveyed one. The finalization looks only for later entries, so it passed too.

**Consequence.** The salvaged world lacked acknowledged commands that two other nodes had. If the region's links showed the loss, the salvage needed `--accept-data-loss`. Otherwise it went unreported.

**Fix.** After the freeze, a read names the surveyed end of the log, and a node whose log ends before it refuses. The node then counts as unread, and the salvage chooses again.

**Test.** `node_that_restarts_on_an_old_disk_after_the_freeze_costs_no_commit`, which finds a balance of 2 instead of 5 without the fix, and the deliberate bug `salvage_reads_old_disk`.
