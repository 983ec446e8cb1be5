# K8: a client still waits 15 s after all faults have ended

**Found by** the simulator, in 9 of 60,000 seeds at `5a29039`.

## Symptom

"commands are unanswered 15s after healing". The message covers every client task, so we traced each request and its result.

## Causes

| Seeds | The client waited for |
|---|---|
| 1030334 at `5a29039`; 309021 and 2009950 on later code | The snapshot of a region that had been removed since the cut, and had no leader. In the two later seeds, an old disk had met another restart (H27). `status` omits a removed region, so nobody recovers it, and the read ran into its timeout of 30 s |
| The other eight at `5a29039` | A closed ID that the registry could not resolve. All have traders and a location report interval of 20 s, and seven log dangling entries. That is the symptom of W10; we followed only seed 1008937 in detail |

## Fix

A read of a removed region's cut fails with `CutEvicted` after 5 s without a leader, and the caller takes a new cut, which does not
include that region. The second cause needed no further change after the fix of W10.

## Test

`healing::removed_regions::the_cut_of_a_removed_region_without_a_quorum_is_evicted` failed before the fix, as did seeds 309021 and 2009950.
`clients_are_answered_after_rare_schedules` keeps all the seeds, but any change of timing changes what a seed exercises.

Seed 72520 fails with the same message at `20112b2`. Its client submits a topology change to the core of a removed node, and waits for that request's timeout of
15 s. The simulator has no HTTP server, which answers 503 at once on a node that knows of its removal. The retry on another node succeeded. We changed nothing.

## Cost

A backup whose removed region is unreachable for 5 s takes a new cut instead of waiting. No format changes.
