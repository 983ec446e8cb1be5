# Account pages and idle accounts on disk

## Problem

A region kept every account decoded in one map. A new leader, a cut, a snapshot and an audit each copied or
walked that map under the node's lock. Issue 39 asks for 10 million accounts of 1 KB in 2 GiB per node,
and for no stall over 25 ms.

## Design

`AccountTable` has two layers. Recently changed accounts are in copy-on-write hash pages. The others are in
immutable packed pages of about 37 bytes per account: the ID, the balances, the sizes and the location of the
state. The state entries of a packed account are in a checksummed blob on disk, and are loaded on first use.
Payments, audits and balance reads therefore never read the disk. A clone of the table copies references.
The log remains the only commit point. [The manual](../docs/accounts.md) describes the behavior.

| Question | Choice | Rejected |
|---|---|---|
| Audit totals | Recount the balances of a clone, off the lock | Running totals per quantity: they add work to each command, and an audit must recount anyway |
| Unit of a cold state | All entries of an account | Resident keys: their memory grows with the count of entries |
| Reads of a blob | Explicit loads by a job, while the command waits | `mmap`: a page fault blocks the holder of the lock, and an I/O error is a signal |
| Writes on a follower | The effect carries the size, and the follower applies it to the unloaded state | A load before each write: it triples the reads and makes followers lag |
| A full region | It notifies its senders, which refuse carries. A carry that has left always arrives | A hard limit at arrival: it strands accounts in transit |
| Removal of a region | Its accounts move to the heir in chunks | One record for the whole region: it stalls both nodes |

## Wrong guesses

- The first version of the pages made commands slower. In the `crowd` benchmark with 24,000 accounts, execution
  went from about 410 ns to 620 ns, and with 400,000 accounts from 590 ns to 1,060 ns.
  A branchless page selection and a staged prefetch followed. The later figures, 160 ns and 394 ns,
  include the flat command batches, so they do not isolate the table.
- Accounts are not the largest use of memory. With 2 million accounts in 200 regions, a node had 205 to 256 MiB
  when idle and 1.45 GiB after a load of `get` and `put`. Packed pages were 74 MB of that, and decoded accounts
  about 200 MB. The rest was feeds, idempotency keys and retained results (known issue A2).
- The default cache does not hold the states of 150,000 active accounts of 1 KB, so a rarely used one is reloaded.
- `AccountState` loads on dereference and panics if the blob is damaged. That hid readers which no gate covers,
  such as the refund of an offer and the serialization of a parcel (known issue A1). A fallible accessor alone
  would have let the compiler list them.

## Measurements

```sh
cargo build --release -p zinc-flux-cli --bin zinc-flux -p zinc-flux-client --example account_load
python3 tools/large_state.py /tmp/large 200 50000 --write-s 15 --steps audit write first_use remove
```

One run: 10 million accounts of 1 KB in 200 regions at 1 Hz, on three nodes that share a 32-core virtual machine
and one disk. "Other regions" is the command latency of three empty 60 Hz regions. The import took 189 s.

| Phase | Latency p50 / p99 | Other regions p99 / max | Lock hold | Largest node |
|---|---|---|---|---|
| Idle | | 9 / 11 ms | < 1 ms | 629 MiB |
| Audit, 0.4 s | | 15 / 16 ms | < 4 ms | 629 MiB |
| 1,873 puts/s to 150,000 accounts | | 15 / 28 ms | < 8 ms | 777 MiB |
| 20,000 sources/s to idle accounts | 26 / 100 ms | 23 / 33 ms | < 16 ms | 927 MiB |
| 20,000 transfers/s between idle accounts | 91 / 193 ms | 100 / 129 ms | < 32 ms | 1,020 MiB |

No command failed. The target of 33 ms at p99 for a first command is missed. These commands read no state,
so blob reads are not the cause, which is unknown. The run ended at its time limit, before `get`, `put` and the removal.
With 1.5 million accounts on a busy machine, `get` and `put` had a p99 of about 140 ms,
and the removal of a region of 50,000 accounts took 3.3 s and delayed other regions by at most 31 ms.
A single region of 8 GiB is not measured.
