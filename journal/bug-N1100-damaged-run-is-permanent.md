# N1100: A damaged run is permanent

**Reproduction.** Under load, stop the archiver, delete the last of the manifest's `runs`, and start it with `--interval 200ms`. `history` exits with 2 for
every account, unless `--since` excludes the run. The archiver logs `cannot compact the history` every 30 s, and the manifest had 204 runs after 40 s.

**Cause.** `choose_runs` always selects the first twelve runs of a tier. Nothing rebuilds a run, although `history/` has the same entries.

**Consequence.** Each batch adds a run to every later manifest, 2,880 per day by default.

**Fix.** Each run lists its batches as ranges of their names, which stay few because merges mostly take neighbors. `history` reads those in place of a damaged run. A merge that fails
verifies its inputs and replaces the damaged ones by copies of their batches. A run of the final tier is never merged, so it stays damaged, and each `history` reads its batches.

**Test.** `damaged_run_is_read_and_rebuilt_from_its_batches`.
