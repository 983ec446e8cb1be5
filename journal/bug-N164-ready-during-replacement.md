# N164: `/readyz` passes while a returned node's replicas are being replaced

**Found by** an independent model tester of leads in the core.

**Symptom.** A node returns after 10 s, while its replicas are copied to a node with a slow disk. `/readyz` passes everywhere, and the next stop
pauses those regions. `node check-restart` refuses that stop.

**Cause.** Readiness covers only replicas that are assigned to the node and already promoted.

**Open.** We have not attempted a fix.

**Test.** `.ci/known-bugs N164` is expected to fail.
