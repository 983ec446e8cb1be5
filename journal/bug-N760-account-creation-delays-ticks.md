# N760: a flood of new accounts costs its node a fifth of its ticks

**Found by** an independent tester, on real processes. [Fixed](transfer-throughput.md#creations), except for long holds of the lock, which O1 lists.

**Symptom.** One Rust client kept 30,000 commands in flight for 12 s, to two regions. Each also credited a new account with a random ID.
Four nodes and the client shared 8 cores. Single runs:

| Flood | Commands per s | Ticks per s, of 60 | Another region's p99, ms |
|---|---|---|---|
| Existing accounts | 210,000 | 59.9 | 41 |
| Eight absent accounts per command | 67,000 | 57 | 69 |
| New accounts | 65,000 | 49 | 158 |

A region of the same node that got no flood lost as many ticks. Nothing failed over, and every balance was right. A shorter flood on 32 cores
[lost no tick](overload.md#what-remains).

**Probable cause.** A creation is charged to the slice like a plain command, and the registry's claims are not charged at all. A profile shows no single
culprit: 18% in `create_account`, 9% in the shards, and 9% in `AccountGate::advance`, which reviews every parked request after each search.
The long holds were not traced.

**Test.** None, because it depends on time.
