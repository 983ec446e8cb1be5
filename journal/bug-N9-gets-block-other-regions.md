# N9: Gets for an unavailable region delayed commands to healthy ones

**Found by** an independent model tester of the clients.

**How it showed.** With 3,200 gets/s for a region without a quorum, some puts to another region took 1.6 to 2.3 s
(`gets_to_unavailable_region_block_stream.py`).

**Cause.** A node stops reading a stream that has 256 unanswered gets, and each client sent all regions' commands on one stream
per node.

**Fix.** Both clients count a stream's gets. A command that would fill the window goes on an overflow stream that its region owns,
of at most four per node. Commands without gets are never blocked by gets; gets of a healthy region can still wait if four others
are unavailable. A window per region in the node would have removed the bound on a stream's results, and a cap per region in the
client fails when several regions are unavailable.

**A later attempt at the remainder.** We removed the limit of four streams, so that no region shares one. The limit is also what bounds a
client's results in transit, though. With 15,360 gets of 8 KB for 48 healthy regions, the Python client's streams then failed 51 and 78 times in two
runs, against none with the limit, probably because the results exceeded the node's `max_buffered_bytes`. Exempting only silent streams would
have the same effect whenever large results are slow (reasoned, not tried). We kept the limit.

**Test.** `gets_of_a_silent_region_block_no_other_region`, in Rust and in Python. In Rust, `gets_of_three_silent_regions_block_no_other_get`
passes, and `gets_of_four_silent_regions_block_no_other_get` is expected to fail.

**Cost.** Up to four more connections per client and node, while many gets are unanswered. In one run each, 4,000 gets of 65 KB
took 13.7 s before and 13.1 s after.
