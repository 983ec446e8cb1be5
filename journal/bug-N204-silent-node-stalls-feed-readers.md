# N204: Readers wait for a silent node while the feed evicts their commands

**Found by** an independent model tester of the clients (`silent_node_makes_change_stream_lose_commands.py`).

**Symptom.** After its node was paused, a Rust change stream was silent for 10 s and lost 400 of 1,500 commands, at 400 KB/s. Python's `iterate_feed`
raised `FeedGapError`.

**Cause.** The only detection was a timeout of 10 s in Rust and 7 s in Python, although commands fail over in a fraction of a second.

**Fix.** The Rust stream reconnects after 1.5 s of silence, or after twice the duration of its previous read, up to 10 s. Python's feed reads start
with 1 s, which doubles up to 7 s. A region that logs over 2 MiB within that time can still leave a visible gap.

**Test.** `a_silent_stream_resumes_before_the_longest_timeout` and `test_a_feed_read_leaves_a_silent_node_early_and_outwaits_a_slow_one`.

**Open.** With [N208](bug-N208-burst-evicts-streamed-commands.md)'s fix, a silent node that does not lead the region causes no gap in a change stream
(`change_stream_has_no_gap_after_a_silent_gateway`). Evicted commands are not replicated, and are collected only for change streams, so three tests are expected to fail:

- `change_stream_has_no_gap_after_a_silent_leader`
- `change_stream_has_no_gap_after_a_failover_during_a_burst`
- `polled_feed_has_no_gap_after_a_burst`

**Cost.** A reader whose large set is suddenly deferred for over 1.5 s reconnects once, and the leader builds its abandoned set too (unmeasured).

**Closed.** Replicas now retain the evicted commands on disk while a feed has readers; see [the history](account-history.md#feeds). The tests are in `feed_retention` and `change_readers`.
