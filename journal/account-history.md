# Recording the history of accounts

## Problem

An archive needs every change of an account once, in order, with its resulting balance. The feed has commands and not their effects, keeps 2 MiB, and a
few large `put` operations displace it. The history must outlast an archiver's outage on disk, survive every move of a region, work when a remote host writes the
records, and cost a world without an archiver nothing.

## Where the entries come from

| Option | Why not |
|---|---|
| The archiver replays the Raft log | It needs every region's state for the balances, and the log would have to stay for the outage: 18 MB/s at Zirconia instead of 1.4 |
| The leader logs the entries | Every replica would sync them before the commit, a flat command's record would grow from 12 bytes, and a remote host could falsify balances |
| **Each replica derives them while it applies a record** | Chosen. The leader logs only what a replica cannot derive: `Effect::Cause` and `Effect::Memo` before a write, and one time per record |

A flat run is copied as it is, with one integer per resulting balance, and the archiver expands it. Its record does not change.

## Decisions

- **A carry is a debit and a credit.** My first idea was one entry without an amount. The sums then hold only if all regions begin to record at one cut: an account that
  leaves a recording region for one that starts later would get two opening balances. With pairs, each region's entries add up on their own, and regions start whenever the archiver reaches them.
- **Opening balances are incremental.** One record opens 8,192 entries in the order of IDs, and a write to a later account opens that one first. The archiver's reads drive the steps, so a region with
  millions of accounts neither holds the lock nor gets ahead of the archiver.
- **The order across regions is the state version,** which carries, closures and removals already maintain as a Lamport clock. A counter per account would have changed the stored accounts.
- **Segments are blobs of the snapshot.** Replicas cut them at the same records, so a snapshot sends and stores each once, and replacement, repair and restart needed no new code. A job writes them
  once a node has 32 MiB, and skips those that were acknowledged meanwhile. Waiting for snapshots would not do, because openings produce history without log bytes.
- **Limits are part of the logged state,** so that all replicas drop the same segments. A budget per node would differ between replicas. A byte limit alone cannot suit both one crowded region and
  20,000 quiet ones, so there is an age limit with a floor.
- **A node keeps nothing per archiver.** It visits its leaders in slices and sends acknowledgements as ordinary writes, without awaiting them. A later response confirms them.
- **A removed region's history travels inside the heir's record,** which bounds it at 64 MiB. Dropping the excess was rejected, because the operator can wait and the entries cannot be recovered.
- **A memo is a last operation.** A field of `Command` would have changed the stored feed entries of earlier formats, and broken every struct literal in users' programs.

## Feeds

The commands that leave a feed go to a second log of the same type, so that state writes cannot displace history. A read starts it with one record. That closed N160, N204 and N208, whose
four expected failures now pass. It is not always on, because it hashes and writes every command on three disks.

## Cost on a replica

`cargo bench -p zinc-flux-ledger -- crowd`, 24,000 accounts and consecutive keys. One run, on reserved cores of a host with a load average of 90:

| Retains | Apply, ns per command | Record, bytes |
|---|---|---|
| Nothing | 123 | 12 |
| History | 148 | 12 |
| The feed, for a reader | 277 | 12 |

## Wrong guess: the history is the cost

The CPU of the nodes and the latency rise mostly in the seconds of a cut. At Zirconia's load on 24 nodes and six cores, the p99 of commands was 18 ms in other seconds and 134-217 ms in those. All three replicas of
all 600 regions encoded their snapshots at the marker, under their locks. I switched between four variants within one run, with a cut every 10 s:

| At the marker | p99 in the cut's second, ms |
|---|---|
| Every replica encodes | 52, 54, 23 |
| Only leaders encode | 61, 31, 47 |
| **Nobody encodes; the download does** | 24, 24, 24 |
| The same, and followers retain nothing | 22, 24, 26 |

The third is the default for regions of up to 131,072 values. Later runs on a busier host still had peaks at cuts. What remains is the checkpoint of every field at once and the download, which takes 2 s of the 30 and is not paced.
