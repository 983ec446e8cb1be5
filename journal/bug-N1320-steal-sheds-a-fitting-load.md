# N1320: Steady CPU steal sheds commands that would fit

**Symptom.** With 60% steal in pauses of up to 30 ms, each leader refuses commands for 5 to 10 s, and clients shed some. A node repeats that when it begins to lead
fast regions, or after 30 s without missed ticks.

    zinc-flux-bench run workloads/cpu_steal.toml --set players.commands_per_player_per_s=20 --set faults.0.percent=60 --set faults.0.max_pause_ms=30

**Cause.** The work limit [learns only by refusing](cpu-shortage.md#steady-cpu-steal) that refusals do not bring the ticks back. A median timer delay above 20 ms is never tolerated.

**Test.** `missed_ticks_that_refusals_do_not_prevent_end_the_limit` and `delay_with_another_cause_leaves_the_minimum_rate` show both cases. Open.
