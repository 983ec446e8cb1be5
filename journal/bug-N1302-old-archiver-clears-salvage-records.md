# N1302: the archiver of a salvaged world made its successor forget the salvage

**Symptom.** In one run of the promise check with `--salvage`, the archive listed a gap after a salvage that had lost nothing. Every archiver then exited with
`region 2 has stopped recording since its last archived entry`, so the history ended until an operator would run `archive stop`.

**Cause.** The successor's directory keeps a `SalvageRecord` until an archiver reports its status, because that archiver has then committed the lineage. But a client follows
a salvage, and a world names itself in its responses only once it runs. The archiver of the old world got 410 for its cut during the restore, did not notice the new world, and
reported there. Its next session found no record. This is inferred from the archiver's log, the manifest and the code; the race was not reproduced.

**Fix.** A report names its world, and any other ignores it. A check in the archiver would not suffice, because the report's own retries can reach the successor.

**Test.** `http::account_history::report_for_another_world_has_no_effect`.
