# Two schedules that left commands unanswered

Seeds 7,359,521 and 7,378,722 of 0.3.0 failed with "commands are unanswered 15s after healing". Both are written out in the simulator's
`tests/rare_schedules.rs`, where they failed in the same way, as did one of 15 variations of the first.

| Seed | Cause | Fix |
|---|---|---|
| 7,359,521 | A new region was placed on a set with a lost node. Its creator omits a failed node, but judges only nodes with which it shares a group, and it shared none any more. The group waited for that learner through three attempts, for 19 s | The directory omits a node that it knows to be unusable |
| 7,378,722 | An operator's request entered through a node that was removed a moment earlier. Its peers dropped its packets, so it retransmitted for the whole timeout of 15 s | A node that learns of its removal ends its pending requests and refuses new ones, also for an embedded host. The simulator lacked the transport's removal notice, and now delivers it |
