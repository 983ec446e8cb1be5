# N730: a restart 2 s after a silent loss stops a region

Open, and a regression from 0.3.0 on four or more machines. It widens the first case of [K12](bug-K12-region-stops-with-two-replicas.md) from 2 s to about 4 s.

With both restarts of `workloads/loss_and_restart_zirconia.toml` 4 s earlier, `zinc-flux-bench simulate` passes at b7ad05b with pauses of 1.2 s, and now leaves
the regions of both replica sets waiting for `region recover`. No commit is lost.

A silent voter is demoted after 5 s instead of 1.5 s, so that a paused machine can still vote when a zone is lost. [No delay serves both cases](demotion.md#can-a-policy-keep-the-restart-after-2-s).
A replacement that completes within 2 s would.

`outages::a_demotion_delay_tolerates_either_an_early_restart_or_an_early_loss` in `zinc-flux-replication` asserts the present outcome.
