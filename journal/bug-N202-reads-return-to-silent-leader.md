# N202: The Rust client's reads return to a silent leader

**Found by** an independent model tester of the clients (`rust_reads_return_to_silent_node.py`).

**Symptom.** While the former leader of a region was paused, 60% of its reads took 7 s, for the whole outage.

**Cause.** A failed leader was avoided for only 2 s. No response to a read names the leader, and the route table keeps naming the intended one.

**Fix.** The client avoids a region's failed leader until a node names it again, or until 2 s have passed and another node has failed for that region
too.

**Test.** `routes::tests::returns_to_a_failed_leader_only_after_a_hint_or_another_failure`.

**Cost.** After one failure, reads of a region to which the client sends no commands take a forwarding hop.
