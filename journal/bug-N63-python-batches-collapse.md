# N63: Python's batches do not recover from an outage

**Found by** an independent model tester of the host API and the clients (`n63_python_batches_collapse_after_outage.py`).

**Symptom.** Behind a proxy without upgrades, at 400 commands/s, commands took over 20 s long after a 6 s outage.

**Cause.** Each region started a batch every 5 ms, and each unanswered batch took a connection. The work of httpcore's pool is
quadratic in their number, so the client's thread could not catch up.

**Fix.** A region has at most two unanswered batches per node, and further commands share the next one.
The Rust client opened a connection every 5 ms for each silent region, up to 1,400 of them. It now has the same limit, with N151's delays.

**Test.** `test_an_unanswered_region_occupies_few_batch_connections`, and its Rust twin.

**Cost.** Without a stream, two slow batches delay their region's later commands, which in Python can then leave after the retry timeout.
An outage of hundreds of busy regions still opens hundreds of connections. Throughput was not measured.

**Later.** [N151](bug-N151-python-batches-wait-behind-lost-ones.md) limits how long a command waits for those two batches.
