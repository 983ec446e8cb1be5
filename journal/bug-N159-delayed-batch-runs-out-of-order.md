# N159: the delayed first copy of a batch ran after its retransmission

**Found by** an independent model tester of clients' histories, in the code, and reproduced by another.

**Symptom.** Both commands of a batch got 200, but the first had overwritten the second (`delayed_batch_runs_out_of_order.py`).

**Cause.** A cut held the first copy in its connection. A relayed retransmission failed the first command and committed the second. The first
copy then arrived without [W1's flag](bug-W1-batch-out-of-order.md), and ran the first command.

**Fix.** A node remembers its last 1,024 retransmissions with such a result, and treats every later copy of them as flagged.

The retransmission could also run on another leader, after which the leadership returned and the first copy arrived. The first copy of
a batch now has the term in which its sender knew the receiver as the leader. In a later term it counts as flagged. The receiver
then sends its route, so that a client's own retry has the current term and runs.

**Test.** `retransmissions::delayed_first_copy_executes_no_command_after_a_later_one` and
`first_copy_that_outlasts_two_changes_of_leader_*` failed before their fixes. `retry_of_a_partial_batch_finishes_*` covers the route.

**Cost.** One set lookup per request, and one more field in requests between nodes; unmeasured. A client's retry of a partly
executed batch can get 503 once more at each node that does not know the leader's term yet.
