# K10: a border waited, and regions failed over, without a fault

**Found** in the published measurements of `zirconia.toml`.

**The border.** The longest wait was 0.75 to 1.6 s in six runs on an idle machine, and 1.9 s in virtual time, always during packing. In a smaller
world without faults, 119 sends waited over 200 ms, each beside a move of its sender or receiver. The cause was that of [N23](bug-N23-moving-region-unreachable.md): routes
named the targets of a move before they held the region. With its fix, none of those sends waits, and the longest wait
of three real runs is 14 to 20 ms, against 15, 1,740 and 1,947 ms in alternating runs of `5a29039`. The test is that of [K9](bug-K9-escrow-remains-after-drain.md).

The report can still show one period of a slow region. The benchmark's own loop waits for the next due frame after a handover, so a handover
at that frame skips a tick, which counts as late until the next. The library's scheduler ticks in the next frame instead.

**The failovers** occurred on virtual machines that lost up to 60% of their CPU time. None occurred in those six runs or in virtual time.
On a machine with four times more runnable threads than cores, 3,557 occurred in 30 minutes. A node that is not scheduled for
115 ms cannot be told from a failed one, so starvation would explain them, but we have not shown that for the original runs.
A longer timeout for all would break the promised detection time, so a node now [announces its own pauses](failure-timeouts.md), and only the first can
cause a failover. The test is `availability::cpu_steal_causes_no_failover_after_its_first_second`, and
`known_limits::first_cpu_steal_of_200_ms_causes_no_failover` is the expected failure.

**Cost.** N23's, and a slower detection of a machine that has recently paused.
