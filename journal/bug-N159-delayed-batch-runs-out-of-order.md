# N159: the delayed first copy of a batch ran after its retransmission

**Found by** an independent model tester of clients' histories, in the code, and reproduced by another.

**Symptom.** Both commands of a batch got 200, but the first had overwritten the second (`delayed_batch_runs_out_of_order.py`).

**Cause.** A cut held the first copy in its connection. A relayed retransmission failed the first command and committed the second. The first
copy then arrived without [W1's flag](bug-W1-batch-out-of-order.md), and ran the first command.

**Fix.** A node remembers its last 1,024 retransmissions with such a result, and treats every later copy of them as flagged.

**What remains.** Read in the code: the retransmission can run on another leader, after which the leadership returns and the first copy arrives.
That node cannot tell the copy from a client's own retry, which must run.

**Test.** `retransmissions::delayed_first_copy_executes_no_command_after_a_later_one` failed before the fix.

**Cost.** One set lookup per request; unmeasured. No format or protocol changes.
