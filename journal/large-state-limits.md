# Large state at its limits

## Problem

Three targets had never been measured: an hour of trades, 8 GiB in one region, and the loss of a machine with 10 GB. All runs below are single ones, on `tmpfs` and on a
host of 32 vCPUs with a load average of 40 to 100. Sizes and counts are reliable there; latencies are upper bounds.

## An hour of trades

`zinc-flux-bench run workloads/hour_of_trades.toml`, at `8b89307a`: 21.6 million commands, half of them offers and acceptances. It passed.

| Minute | 5 | 10 | 15 | 20 | 30 | 40 | 50 | 55 | 60 |
|---|---|---|---|---|---|---|---|---|---|
| RSS of three nodes, MiB | 457 | 522 | 552 | 564 | 567 | 575 | 603 | 600 | 594 |
| Disk, MiB | 685 | 910 | 1,019 | 1,019 | 1,031 | 1,048 | 1,045 | 1,045 | 1,046 |

Memory rises by 5% after minute 20, and falls in the last ten minutes. That is under 1 byte per command and node, so no offer leaves an ID behind (K11), and nothing was changed.
The benchmark's own process grows by 8 bytes per command.

## 8 GiB in one region

`tools/large_state.py DIR 1 7800000 --nodes 4 --write-s 10 --steps audit write fill backup kill move restart`, at `8b89307a`. Every step worked without a change.

| Step | Time, s | Slowest command of another 60 Hz region, ms | Peak memory of a node, GiB |
|---|---|---|---|
| Import | 165 | | 0.6 |
| Audit | 0.8 | 9 | 0.6 |
| 9,400 puts/s | | 123 | 1.5 |
| A carry to the full region | Refused at the sender; accepted 4.0 s after a deletion | 10 | |
| Backup of 7.9 GiB, to a shared disk | 70 | 20 | |
| Restart of the leader's node | 2.4 | 13 | 1.6 |
| Move | 22.5 | 32 | 1.6 |
| Restart of all nodes | 4.1 | | 1.3 |

## The loss of a machine

`tools/large_state.py DIR 40 60000 --state-bytes 4096 --nodes 5 --steps replace` kills the node that holds every region, 9.3 GiB in all. The second run has 15,000 accounts of 16 KiB per region.

| Build | Slowest command after the kill, large and small regions, ms | Repair begins, s | Copying, s | Slowest command meanwhile, ms |
|---|---|---|---|---|
| `8b89307a` | 50, 43 | 27 | 16.8 | 121 |
| `2a87cbcf`, on six cores | 21, 26 | 10 | 16.1 | 80 |

All four survivors sent, 1.9 to 3.6 GiB each, and two received. Two is the number of replica sets, each of which moves as a whole. The wait before the repair is
the [allowance for a restart](../docs/placement.md#healing). Why it differed between the runs was not examined.

### The download's window

A fixed window of 1 MiB allowed 35 MB/s at a round trip of 30 ms (N960). A larger fixed one would queue in front of the commits on a short or slow path. The window is now
1 MiB plus what the path delivers within its shortest response time, up to 6 MiB, so that two downloads fit a connection's queue. In virtual time, at 60 ms, a download is over four times as fast.
On one host it gains nothing, as the table shows. No real long path was measured.

## Stalls and first commands

`tools/large_state.py DIR 200 10000 --write-s 20 --steps write first_use`, with three nodes and the load on six cores. Cells are p50 / p99, and then the slowest command of another region, in ms.

| 20,000 per second, to idle accounts | `8b89307a`, load average 40 to 65 | `2a87cbcf`, load average 80 to 100 |
|---|---|---|
| Sources | 1.9 / 19; 64 | 4.6 / 27; 38 |
| Payments | 18 / 65; 43 | 25 / 371; 109 |
| `get` | 8.6 / 35; 60 | 11 / 103; 146 |
| `put` | 6.3 / 27; 36 | 19 / 90; 89 |

The targets of 33 and 25 ms are not shown to be met, and the two columns cannot be compared. A profile of one node in the first run shows what stands in the way:

- **Page faults of a growing heap.** Each of the eight longest bursts of the I/O thread under puts, 9 to 12 ms, spent 5 to 7 ms in `init_pages_in_batches`. That is the first write to one huge page on a virtual
  machine whose memory is backed on demand. Small pages [cost 10% CPU](commit-path.md), and a [prefault thread](simplification.md) of 4 MiB per second is too slow for a heap that grows by 25 MiB per second.
- **One record per command or two.** With 200 regions, a region gets 100 commands/s. The I/O thread takes 53% of the node's CPU, and during payments it ran for up to 67 ms without a pause. No function
  has over 4%. Finding and decoding the idle account take 4.6%, and the threads that read states 6%, so the idle accounts are not the cause.

## Idle regions

`tools/idle_regions.py DIR 300 200 --idle-s 20`, on six cores.

| Build | Cores of the node with every region; of the others | All regions have a leader after a kill, s | Slowest command meanwhile, ms |
|---|---|---|---|
| `8b89307a` | 0.155; 0.083-0.107 | 3.4 | 192 |
| `2a87cbcf` | 0.148; 0.067-0.088 | 5.3 | 287 |
| Later, with regions of 0.1 Hz in every fourth frame | 0.135; 0.064-0.076 | 4.3 | 253 |

The last two ran at the same time, and a further run of the first build gave 0.193; 0.103-0.130. The gain of about 10% is within that spread, but agrees with the profile, in which wake-ups took 18%.
The node that holds all 60,000 replicas misses 0.1 cores. It appends and applies 6,000 records per second, and runs 1,200 ticks. In the profile of another node, no function of the runtime has over 3%.

The time until all regions have a leader is an upper bound, because `/metrics` took up to 3 s to answer then. The I/O threads of the two nodes that take over use 0.8 to 0.9 cores each in the first 3 s, for 12,000 elections and their
set's 36,000 demotions. A region with a request does not wait for either. A restart check still holds each node's lock for 16 to 64 ms (I1).
