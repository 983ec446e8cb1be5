# H21: `account merge` failed after a removal and at a closed border

**Found by** independent model testers of topology and operations.

**How it showed.** It exited 2 with "no chain of borders", or left a copy in an unrelated region (`merge_fails_after_topology_change.py`,
`account_merge_fails_after_region_removal.py`).

**Cause.** Its path search used region IDs as indexes, and ignored closed borders.

**Fix.** A carry needs no border, so each copy goes directly. At a closed border it passes through a third region. If there is none, the command
refuses before any carry.

**Test.** `carries_need_no_borders_or_consecutive_ids_and_avoid_closed_borders` fails if the plan ignores closed borders or indexes by ID. It cannot see
how the command builds the plan's input, so `duplicate_accounts_merge_after_a_removal_and_across_a_closed_border` runs the command. That fails if
either mistake is in the input.

**Cost.** Suffixes follow the order of region IDs instead of distances.
