# N962: a world's creation misses existing regions

**Found by** the simulator, in one of 15,000 seeds.

**Symptom.** Node 0 of five, the directory's first leader, is killed 0.5 s into the creation, and restarts 0.3 s later. All nine regions
get replicas. Regions 0 and 5, which start on node 0, have three after 1.4 s, but the creation still lists both as missing after 90 s.
The seed has an overlay, a round trip of 30 ms and a `max_format_version` that awaits an upgrade.

**Cause.** The restart was incidental. The leader of a group counted any request for voters as a pending change until its next step, also one for the present voters.
The directory repeats that request until a report shows no pending change. A finished change schedules a report 75 ms later, and node 0 reached the directory through a relay
in 90 ms. Each answer therefore found a report due, and that report showed the request which the answer had just repeated. Any move could hang in the same way.

**Wrong guess.** The reports of node 0 were thought to be missing or outdated. Logging them at the failing commit showed that they were current.

**Fix.** A request for the present voters is complete at once.

**Test.** `creation_finishes_if_a_round_trip_exceeds_the_delay_of_reports`.
