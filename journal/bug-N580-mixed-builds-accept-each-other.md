# N580: nodes of two builds of 0.3.0 accepted each other

**Found by** an independent model tester of the operator's tools (`n580_mixed_builds.py`).

**Symptom.** During a rolling restart from a7164cab, nodes discarded each other's control messages as malformed, but replicated. The last
earlier node exited with "record 812 of region 4 cannot be applied".

**Cause.** Peer messages and records had changed, and both builds announced wire version 3.

**Fix.** The wire version is 4.

**Test.** `refuses_wire_version_3` failed without the fix. `requires_overlapping_wire_versions` now derives its overlapping range from `WIRE_VERSIONS`.

**Cost.** The upgrade from such a build takes one restart of all nodes. The data format stays 3: a7164cab stops at the first record that it
cannot decode, and the later build then opens the data whole.
