# N821: a former directory leader keeps an outdated view

**Found by** the simulator, in one of 1,500 seeds. Fixed.

**Symptom.** Two of seven nodes are lost. The directory's leader then pauses for 5 s, and all its replicas are replaced. After it resumes,
it gets no answer from the new directory leader for over 20 s, and its view stays outdated. It needs more members than `max_full_mesh_node_count`.

**Cause.** The node knew the new leader, and its requests arrived. It still assumed a shared group, so it sent and probed on the direct
path. The leader shared no group with it, and answered through the overlay, whose relay was lost. On each probe, the leader checked only its
own path of the probe's kind, the direct one, which worked.

**Fix.** The destination of a probe for an overdue answer also checks the path on which it sends answers, if that is of the other kind.

**Test.** `replaced_node_gets_responses_although_its_overlay_relay_is_lost` in the simulator's `rare_schedules.rs`. Without the fix, 3 of 96
timings of that schedule failed, two of them among the test's 16. With it, none of the 96 fails, nor any of 300 of the original seed.
`overdue_answer_repairs_a_return_path_of_the_other_kind` in `relay/mod.rs` does not depend on timing.
