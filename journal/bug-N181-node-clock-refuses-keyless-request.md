# N181: a node's wrong clock refused requests without a key

**Found by** an independent model tester of client histories, by reading the code.

**How it showed.** On a node whose clock was an hour ahead, `tick-rate` and `resume` without `?key=` got 400 `key_in_future`
(`n181_wrong_node_clock_refuses_keyless_request.py`). 0.2.0 executed them.

**Cause.** The node made up a key, and dated it by its own clock.

**Fix.** Such keys are dated by the median of the node's clock and its peers', for HTTP and for hosts. A node without replicas has no peers, so the
directory answers its reports with the middle values of the clocks that it reads. The node extrapolates them, also while the directory is down.

**Test.** `node_with_a_wrong_clock_executes_a_request_without_a_key` covers hosts; only the script covers HTTP.
`node_with_a_wrong_clock_and_no_replica_executes_a_request_without_a_key` failed before the second part.
`node_with_a_wrong_clock_and_no_replica_executes_a_request_before_its_first_report` is expected to fail.

**Cost.** The peer protocol gains a directive. A node without replicas that has not reached the directory since its start knows only its own clock.
