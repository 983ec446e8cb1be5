# The simulator's final proof

The goal was 100,000 new seeds on the final code. **57,800 ran, and 4 failed. None ran after the last fix.** The run had 33 minutes on 24 threads at low priority, and the host's load was 40 to 100.

## Seeds

| Commit | Seeds | Count | Failures |
|---|---|---|---|
| `92d4dde6` | 2,000,000 to 2,019,199 | 19,200 | 2008036, 2019027 |
| `939ae5a8`, with the fix of N1252 | 2,019,200 to 2,045,399 | 26,200 | 2041003 |
| `2f3dbb8d`, which lacks only the fix of N1254 | 2,045,400 to 2,057,799 | 12,400 | 2047312 |

Each of the 69 fault paths was reached in at least 1,312 seeds. Before that, 22,200 seeds ran at `83bf6684`, `4042ac9e` and `a4623e27`, and 2 failed.

| Seeds | Finding | State |
|---|---|---|
| 2047312 | [N1254](bug-N1254-lookup-denies-a-recreated-account.md): a lookup denies an account that exists | Fixed after these runs |
| 2008036, 2019027 | [N1252](bug-N1252-salvage-reads-an-old-disk.md): a salvage loses acknowledged commands | Fixed |
| 2041003 | [N1253](bug-N1253-final-audits-reach-a-removed-node.md): the simulated operator asks only a removed node | Open, in the simulator |
| 1008530 at `83bf6684` | [N1251](bug-N1251-flood-check-exceeds-drain-timeout.md): a check outlasts the drain timeout | Open, in the simulator |
| 1009595 at `83bf6684` | The comparison of replicas panics on one that an injected corruption has made unreadable | Fixed in the simulator |

## Deliberate bugs

One whole run of `mutations/check --jobs 5` at `92d4dde6` took 24 minutes beside the seeds, and caught **89 of 90**. It was not repeated at `2f3dbb8d`, and `--processes` did not run.

- `skipped_sync` was not caught within the run's 900 s, which reached about seed 1,440 of 2,000. Seeds failed, but with groups that did not heal, and none with a lost command or transfer. The patch now
  names the log's test of power loss, which catches it. The simulator thus shows this bug reliably only as a failure of liveness.
- `salvage_reads_old_disk` is new since that run, and is caught at `2f3dbb8d`.
- In an earlier run, `finalization_ignores_silent_node` survived all 100 seeds of its test. It has a directed test now.

## Checks that changed since `8b89307a`

| Change | Effect |
|---|---|
| Clients take late results (N1021) | The same assertions and timeouts. A command that is slower than the retry timeout now counts as answered, as with the real clients |
| The fuzz target `host_record` checks a delivery's receiver itself | Narrower: the product's check has moved to `ReceiverCheck`, which that target does not run. It accepts a record if the directory is silent for 250 ms |
| The flood without faults | Weaker: the limit of 60 ms applies only with the default thresholds of jobs. With small jobs it is 260 ms. The first 9 requests arrive together |
| The comparison of replicas | Narrower: it skips a replica that is unreadable on a disk with injected corruption |
| A member counts as upgraded only once it has run the next release | Stricter |
| Wake levels, the destination of removed cells, the `link_version` of a released tick | New checks |
