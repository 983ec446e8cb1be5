# K2: a node denied an acknowledged region

**Found by** the model-written promise check.

**Symptom.** 404 `unknown_region` just after an addition was complete.

**Cause.** The node trusted its view if the directory had answered its previous report. The map and quantity names had the same fault. A
region's leader even stored such a refusal for a carry's destination or a command's quantity.

**Fix.** A node reads the directory, with ReadIndex, before each denial, and answers 503 if it cannot. One read per node is in flight, at most 50
per second. A tick cannot wait, so its command fails with `Unavailable`, and a retry of that key gets the refusal.

Rejected: waiting for every node before acknowledging, which one unreachable node blocks; a lease, which lets a clock decide; and always 503,
which makes a mistyped ID time out.

**Test.** `outdated_views`.

**Cost.** A denial takes a round trip to the directory. Each command pays one pass over its operations. Time is unmeasured.

The test found another bug: an addition never completed if no existing region had a reachable quorum. It now takes the directory's nodes.
