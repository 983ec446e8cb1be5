# N7: A change stream lost commands of a busy region

**Found by:** an independent model tester of the clients.

**Symptom:** At 60,000 commands per second, a reader without delays got about 150,000 of 240,000
(`change_stream_loses_commands_under_load.py`).

**Cause:** Each change set held one feed page of 1,024 commands, and scans are 30 ms apart. Above 34,000 commands per second,
the backlog grew until the feed evicted it.

**Fix:** A change set is limited only by the page's 1 MiB. A scan stops serving readers after 65,536 commands, which is what
64 readers could take before, and the rest come first in the next scan. Readers whose total demand exceeds that still fall
behind, and see the gap in the sequence numbers.

**Test:** `reads::change_stream_keeps_up_with_several_feed_pages_per_scan`.

**Cost:** A line can hold more than 1,024 commands. The leader spends time on the commands that it used to omit; unmeasured.
