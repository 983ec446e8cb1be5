# N591: Two tests of the benchmark choose the same ports

**Found by** reading the tests for races, and then in repeated runs.

**Symptom.** Two tests of `zinc-flux-bench`'s multi-host mode failed together with "Address already in use".

**Cause.** The tests were wrong. Four of them start at once, and each drew 9 consecutive ports from 6,000 and checked that they were free.
They stay free until the hosts have started, so two ranges overlapped in about 1.7% of the runs, at any speed.

**Fix.** The tests draw disjoint ranges from one shuffled list.

**Test.** `hosts::port_ranges_of_concurrent_tests_are_disjoint`.

**Cost.** None.
