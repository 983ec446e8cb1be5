# Validating the records of remote hosts

## Problem

A storage leader proposes records that another process has written. The fault model is a host with corrupt memory or a wrong
build, not one that attacks: any host can create units through sources. `apply_record` is not enough. It checks that a record
balances within its region, so a changed credit creates units in the world, and it leaves some errors to the next checkpoint or leader.

## Options

| Option | Why not |
|---|---|
| Storage keeps the input that it has forwarded, and compares | A new storage leader has not seen it, so every storage failover would end the lease. A paused region needs a bound on it |
| A list of tags per record | It needs a set lookup per input, and misses an input that a record drops |
| **One sum of tags per record** | Chosen: 8 bytes, and a rollback restores it with the savepoint |

A tag is a hash of a fact about a neighbor's committed state: its counters at a sequence number, a parcel, an acknowledgement, a delivery or a
receipt. Storage computes it, the host adds up the tags of what it logs, and `RecordValidator` computes the same sum from the record. A tag depends on no
lease or term. Markers, quantities and modes change rarely, so storage keeps the latest 64 in `ForwardedValues`. A record with a
value from another storage node ends the lease without blame.

The validator also builds the frames' contents, and storage builds delivery receipts from its committed state, so no host decides what leaves a region.

| Check | Prevents |
|---|---|
| The tag sum, which also covers the marker and the tick number | Units that nobody sent; a parcel or delivery that is dropped early, or twice applied |
| Sends fit the link's capacity, with a sequence step of 1 per tick | Escrow above its bound; a frame that repeats a number |
| A halt's tag, which the host computes from its counters | A host with wrong counters halts a link until a salvage |
| Each written field's total fits its cells, with and without its pool | A state from which no leader can start, or whose snapshot does not decode |
| A marker that retains state finds every cell in range | A backup that cannot be restored |
| Feed entries decode and continue the sequence | A feed that hides later commands |
| `state_bytes` of an entry write is exact | Replicas with the state on disk count another size |
| A cancellation holds no assets; a delivery continues only one of its own command | See below |
| Only the events of ticks and writes; halos decode | A false topology step or lease; a neighbor that drops every frame |

It accepts wrong physics: another amount, cell, account, key, value, bound, tick rate or clock reading, and a wrong acknowledgement of the account history. It also takes
halos and the responses to commands on trust.

## Results

`tests/record_validation.rs` of the simulator crate runs three hosted regions with every kind of entry, lost frames and inputs, rollbacks, and
replaced hosts and storage leaders. It flips one bit of one record. If that is accepted, the run continues, and must drain and balance.

Flipping every bit of the records of 15 runs gave 781,232 errors, of which 384,292 were accepted, and none of those failed. Other runs found the first wrong guess below.

The ledger benchmark's `hosted` shape has the cost, which `docs/performance.md` states.

## Wrong guesses

- **I expected only the host's own successors to be at risk.** One bit turns a settlement into a cancellation, which holds assets and balances. The *receiver's* correct
  leader then discards them and writes a record that no replica applies. Likewise, one bit joins a delivery to an applied one, which the receiver then applies again.
- **A resumed lease can halt a link.** The new storage leader commits resent credits that its own session never received. The neighbor then releases those parcels, and its
  next full frame no longer matches the session's digest. A session now restarts from the committed counters when they pass it.
- **A new leader's repair moved at most 2^63 units.** A wrong top bit needs more, so it repeats until the total is placed. That was simpler than a bound on every logged write.
