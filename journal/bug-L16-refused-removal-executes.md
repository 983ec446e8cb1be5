# L16: a refused region removal was executed later

**Found by** an independent model tester of the clients.

**Symptom.** A removal timed out on a paused node, and another node refused it for its missing heir. The heir was added, the node resumed,
and the region was removed (`refused_topology_change_executes_later.py`).

**Cause.** The directory stored the keys of accepted changes only.

**Fix.** [Keyed commands](bug-S1-revoked-token-returns.md) store refusals too: those of the state machine, those that the leader decides, and those
of the HTTP endpoint, which sends them as `RefuseTopologyChange`. Old log entries replay as before.

**Test.** `request_keys::refused_topology_change_stays_refused_when_its_cause_ends`, and `redelivery`.

**Cost.** A refusal takes a commit of the directory, and is 503 without it. Time is unmeasured.
