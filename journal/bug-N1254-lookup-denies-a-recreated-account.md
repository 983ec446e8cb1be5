# N1254: A lookup denies an account that was created again

**Found by** the simulator: seed 2047312 at `2f3dbb8d` fails with `a lookup denied that account 18446744073709551615 exists`. Fixed.

| Virtual time | Event |
|---|---|
| 4.66 to 7.14 s | A second process runs with node 0's identity |
| 6.774 s | Region 0 acknowledges the account's closure |
| 6.851 s | Region 2 acknowledges its new creation |
| 6.883 s | Region 2 acknowledges its carry to region 5 |
| 6.928 to 7.153 s | A lookup at node 0 answers that it does not exist |
| 7.490 s | A lookup at node 0 finds it in region 5 |

No other check of the seed fails, so nothing is lost.

**Cause.** The lookup began at a local replica's outdated pointer, met the closure and reported it. The shard answered with the new grant, but the search still counted as speculative.
Its trace to region 2 therefore timed out after 200 ms and read the registry again, and an unchanged grant means that its holder has denied the account. The second process only delayed the trace.

**Fix.** Any answer of the shard ends the speculation.

**Test.** `answer_to_the_report_of_a_closure_ends_the_speculation`, in cluster `registry/search.rs`.
