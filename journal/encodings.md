# Encodings and the cost of a tick

Times are microseconds per Zirconia tick (419 transfers, 1,470 interior fluxes) over all three replicas,
without I/O, from `cargo bench -p zinc-flux-ledger`. The benchmark cycles through 121 regions, so caches
are as cold as in a node. The 32-vCPU EPYC host had other load: one binary measured 74 and 146 within
minutes. Compare figures only within a row.

## Format

Lane amounts, checkpoint differences, halos and snapshot columns share one encoding: blocks of 64 values,
each with a bitmap of the non-zero values and a bit width. The `bitpacking` crate handles only 32-bit
values and stores zeros at full width, while 65% of Zirconia's links use 6% of their lanes. Dense
byte-aligned lanes would take a calculated 5.5 KB per record, against the measured 2.6 KB.

## Roofline

I first assumed that the state would stay in the L3 cache. A C loop on this host measured otherwise:

| Working set | Dependent load | Cache line, with prefetching |
|---|---|---|
| 256 KB | 5 ns | 2 ns |
| 16 MB | 163 ns | 4 ns |
| 128 MB | 267 ns | 8 ns |

A tick touches about 4,600 lines: 2,300 of live cells, 1,700 of lane counters in nine copies, and 600 of
link totals and checkpoints. At 8 ns each, the floor for this layout is 37 microseconds, half of it the
live cells that the workload changes.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| Lazy settlement and AVX-512 kernels (see `checkpoints.md`) | Tick | 234-259 | 153-184 |
| Prefetch all counters at the start of a record | Tick | 153-184 | 136-146 |
| Scalar path for sparse blocks; the leader stops decoding its own lanes | Tick | 108-127 | 125 |
| | Three applies | 35-39 | 32-33 |
| Prefetch live border cells | Credit | 22-28 | 15 |
| Prefetch ahead when applying a checkpoint | Checkpointing tick | 473-485 | 326-355 |
| Prefetch ahead when encoding one | Its seal | 124-129 | 55-64 |
| Prefetch the cells 24 fluxes ahead | Interior | 33-34 | 18-20 |
| All together | Tick | 236, 237, 261 | 96, 126, 158 |

What did not work:

- Vectorizing every block gained nothing with cached state, because most blocks hold two or three values.
  The kernel now runs from ten values on.
- The third row gained nothing overall by itself. The dense loop that it removed had been loading every
  border cell, which served as a prefetch for the interior fluxes.
- Prefetching a whole column before its fluxes gave 21-24, against 18-20 for the lookahead. For 256 x 256
  regions it gave 1,271-1,651, against 1,069-1,147.
- The first AVX-512 sum assumed that narrow values cannot overflow it, which is false for negative
  differences. The leader's balance check stopped the benchmark at once.

## Other inputs

Ranges are of three runs; other rows ran once.

| Shape | Transfers | Microseconds | Record bytes | Frame bytes |
|---|---|---|---|---|
| 4 x 4 cells | 20 | 30-44 | 239 | 298 |
| One quantity | 69 | 21-47 | 697 | 421 |
| Every lane active | 1,512 | 182 | 5,260 | 2,445 |
| 1-unit amounts | 415 | 166 | 1,168 | 568 |
| Amounts up to 2^50 | 415 | 184 | 8,520 | 3,180 |
| 256 x 256 cells | 1,713 | 1,703-2,344 | 16,754 | 3,395 |
| 256 quantities | 18,271 | 4,681 | 112,574 | 40,764 |
| 256 quantities, 0.1% active | 75 | 788-994 | 5,805 | 4,684 |

## Remaining headroom

- The last row is the worst per transfer. An acknowledgement lists every quantity's total, and a
  checkpoint scans a whole column for a few changes.
- The three applies are a third of a tick here, where each record is applied at once. A node applies its
  followers' records in bulk, which this benchmark does not measure.
