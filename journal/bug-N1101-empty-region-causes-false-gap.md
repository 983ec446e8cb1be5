# N1101: An empty region causes a false gap

**Reproduction.** Archive a world, carry the only account out of a region, stop the archiver, run `archive stop`, and archive again. Each cut now waits
for the smaller of `--interval` and 5 s. Restore the last cut and archive the result: `archive list` shows a gap of that region from sequence 1 on.

**Cause.** The successor's `sequences` start empty, and a region without entries sends no chunk. A cut has the region's last sequence number but not
the one at which it began to record, so the earlier world's entries seem to be missing. A salvage passes its positions on, and is not affected.
