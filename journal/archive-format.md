# The archive's format

## Problem

An object store replaces one object atomically, and nothing more. The archive must add a cut and a batch every 30 s, survive crashes and a second
archiver, delete old cuts beside a restore, and serve two readers: `zinc-flux history`, which reads the manifest, and a DuckDB glob, which does not.

Figures are from a host at a load average of 75 to 110 on 32 vCPUs, and from a RAM disk. Options without a figure were rejected by argument, not built.

## Commits

| Option | Result |
|---|---|
| One manifest, replaced with `If-Match` | `object_store` lacks it for directories |
| Numbered manifests, created with `If-None-Match` | Chosen. Old ones must be deleted, so a very late writer can create a deleted number again. Each commit therefore lists the directory, and counts only if it is the highest |
| A lease that a restarted archiver waits for | Delays every restart. Instead the newcomer claims the next term, and the loser stands by |

A commit that fails ambiguously is repeated with the same bytes, so its only outcomes are success and supersession.

## History

| Option | Result |
|---|---|
| Compact the files that the glob reads | Replacing twelve files by one is not atomic: the glob sees entries twice or not at all, for as long as the archiver is down |
| Publish only finished hours | The glob lags by an hour |
| An index from account to batch | An active account is in every batch: 60,480 reads for three weeks |
| Immutable batches for the glob, and merged runs for `history` | Chosen. It doubles the storage, to about 75 bytes per entry |

With 100 million entries in 60,480 batches, merging left 23 runs, and a lookup took 0.07-0.13 s. DuckDB took 11 s for the same account on the batches, and
0.1 s when the entries were in 200 batches. Row groups of 65,536 rows with statistics on `account` made a page index unnecessary.

Parquet is written through the column API, without Arrow, to keep the build short. A profile of generating and merging showed 19% in `memmove` and 15% in the reference
counts of `ByteArray`. Buffers are now reserved; that gain was not measured alone. One archiver stored 900,000 entries/s before merges began, and 680,000 on average,
on 1.1 cores. The limit is that one batch is sorted, encoded and committed at a time, on the thread that also merges.

## Cuts

Blobs alone make only large regions incremental: a small region's accounts, and every region's cells, keys and feed, are in one changing byte string. The node therefore
lists content-defined chunks of it, and the archiver fetches the missing ranges. The hashes also detect a change of the leader during a download.

| Option | Result |
|---|---|
| One object per chunk | Thousands of requests per cut, and a deletion races with another archiver's reuse |
| Packs, where a cut may use only its own and the previous cut's | Chosen. A pack's cuts are consecutive, so a deletion reads three indexes and needs no global scan |

At Zirconia's load a cut still adds 64-78% of its size, because the cells, keys and feeds change within 30 s. Hence the thinning to one cut per hour.

## Wrong guesses

- A batch seemed to be a prefix of each account's history. Regions are read independently, so it can hold an arrival without its departure. The process test failed in one of six runs.
  `history` now stops at such a break if it is after the last cut.
- A successor waited for the manifest to stop changing, and took a second archiver of its own world for its parent's. The promise check found that with `--salvage`.
- Frequent cuts seemed harmless. Each paused load balancing for 30 s or more, which is nearly always. The archiver's report now ends its pause.
