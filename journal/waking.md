# Waking regions for players

## Problem

An account that entered a region at 0.1 Hz waited up to 10 s for its first tick. A host could raise the rate only inside a tick, which is what it was waiting for.

## Choice

Wake rates are floors above the region's ordinary rate. The logged `WakeState` has them, the empty rate and the level, and `tick_rate` stays the current rate, so no reader of it changed.

| Part | How |
|---|---|
| Rising | After its writes between ticks, and at the end of a tick, the writer compares the account count with the level. The raise joins the arrival's record. No carry or arrival path knows of it |
| The first tick | `TickRateChanged` comes from the speculative state, so the host ticks in the next frame, and that tick takes the open record along. The design's urgent record was unnecessary |
| Falling | Only at the end of a tick, 10 s after the cause. No timer exists, and the field checkpoint is built without the node's lock. A region without a host keeps its level |
| Neighbors | One flag in each frame, and one that echoes it. The sender probes until the echo matches, because a region without flow sends no second frame |
| Remote hosts | `LinkInput` has the flag. It is forwarded at once, but not as urgent input, for which storage would expect a record |
| Cost without wake rates | One null check per advance and per tick, and no byte in a record, frame or snapshot |

## Options

| Option | Why not |
|---|---|
| Three stored rates, beside `set_tick_rate` | Fast zones and slow rows already set a rate. Two owners of one value need a rule for every pair |
| An operator's rate suspends the wake rates | A further state, and a further request to end it. `region set-rate` now states the whole schedule |
| `set_occupied(false)` for offline accounts, the first design | A login must then wait for a tick, a game without its own host cannot use it, and the flag needs a rule for arrivals |
| An online flag in each account | Exact, but it changes parcels, packed pages, commands and three clients |
| The feed's sequence number as activity | Notices take numbers too, so payments to offline accounts would keep a region awake |
| Every faster region ticks in the next frame | A kernel that raises its own rate would get two ticks in a row. It is due one new period after its last tick at the latest |
| Escrow bounds that scale with the rate | The backlog depends on the receiver's period, which the sender's level does not determine |

The last but one also applies without wake rates: after `region set-rate` raises a rate, the next tick may come earlier than it did.

## Latency

`tools/wake_latency.py --trial-count 20`: three nodes, 82 planet regions of 64 x 64 cells at 0.1 Hz, 60 Hz when occupied and 1 Hz when neighboring. The time runs from before the carry is sent until
a linearizable read shows a committed tick. It was a development build on 6 cores, with a load average of 80 to 115 on the host's 32. Ranges are over three runs.

| Milliseconds | Embedded, median | Maximum | 3 remote hosts, median | Maximum |
|---|---|---|---|---|
| Without wake rates, 6 carries | 8,858-9,648 | 9,668 | | |
| Into a distant, empty region | 15-17 | 29 | 17-19 | 34 |
| Over a border | 15-18 | 33 | 17-20 | 37 |
| The arrival's neighbor | 17-19 | 497 | 20-24 | 730 |

The limit is half a frame, two commits and a read: about 12 ms. The neighbor's tail is the rest of a period at 1 Hz, in a region that had just ticked.
Before the change below, the slowest arrival took 53, 63 and 156 ms in three of eight runs. Their cause was not traced; the host was loaded, and more regions were moving.
A fixed delay between carries first gave medians of 13.5 ms, because it locked the phase within the frame.

## Placement

The planet's tick at 0.1 Hz takes ten steps. The directory multiplied that smoothed cost by 60 Hz, saw up to ten times the load for several seconds, and moved regions.
It now takes the reported cost unsmoothed for two rounds after a region wakes. In alternating runs, in which about 30 adjacent regions are awake at a time, the regions that ended on another node
fell from 50, 50 and 54 to 20, 20 and 22.

With remote hosts, 53 to 64 ended on another host. The assigner gives each host an equal share of the fast regions, whatever they cost, and the test's player crosses four regions per second.
That was left as it is.
