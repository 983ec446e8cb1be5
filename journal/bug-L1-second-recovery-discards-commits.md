# L1: a second recovery discards acknowledged commands

**Found by** two independent model testers, of replication and of operations. A model review added the variant with a later member.

## Symptom

Nodes 2 and 1 stop, and `region recover all` continues on nodes 0 and 3. Those stop, nodes 1 and 2 return, and a second recovery
reports that no committed entry is lost. The four nodes then answered 1100, 105, 105 and 1100 for one balance
(`second_recovery_discards_commits.py`, `second_recovery_claims_no_loss.py`, `recovery_misses_later_member.py`).

## Cause

The plan took an answer from the demoted node, or a second reachable voter, as proof that no later configuration exists. That holds
for Raft's own changes. A recovery needs only one replica and any second node, so no other replica has to know of it.

## Fix

`control/recovery/survey.rs` calls a recovery lossless only if a reachable voter has finished its rejoin, or if all nodes that are
silent or have lost their voter are on one machine. The rule also covers a restarted quorum. The request names the nodes of the cluster
file (`known_nodes`), and each is probed even if the view lacks it.

What we tried first:

- Probing only the view's members and `--stopped-nodes`. Seed 350 of the new schedule test lost a command: the later member was
  running, so nobody declared it, and the coordinator's view lacked it.
- Counting nodes instead of machines. Simulator seed 44 then refused to recover from the loss of one machine with two nodes.

If neither a reachable node nor the cluster file names the later member, nothing can reveal it. The report states that assumption.

## Test

`recovery::histories` in `zinc-flux-cluster`: `a_second_recovery_does_not_discard_what_two_silent_nodes_committed`,
`an_emptied_voter_does_not_rule_out_an_earlier_recovery` and `a_restarted_quorum_does_not_discard_what_two_silent_nodes_committed`
failed before the fix, as did `recovery::random_schedules`. The simulator's operator no longer declares a spare that has never
started, because that now means a possible later member.

## Cost

Availability: if two machines are silent and a group's reachable voters have all restarted, the recovery needs one of those machines
or `--accept-data-loss`, even if no earlier recovery happened. Protocol: a new optional request field, and a changed probe. No
stored format changes, and the data path is untouched.
