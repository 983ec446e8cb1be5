# The promises of 0.4.0, and what checks them

A tester who wrote none of the product listed these from the brief and the manual. A name such as `feed` is a check of the
[promise check](../docs/promise-check.md), which records clients of real processes under faults. "By hand" means a script against real
processes that is not kept. The last column is what no such recording checks; the simulator or a test in the
[test index](../docs/test-index.md) may cover it, but those share code and authors with the product.

## The brief, and P1 to P13

| Promise | Checked by | Not recorded |
|---|---|---|
| P1 At any cut, cells, accounts and escrow equal the initial total plus sources minus sinks | `conservation`, `audits`, `cut_contents` | |
| P2 A transfer applies at most once, and exactly once when both ends are reachable | `link_prefixes`, `parcel_prefixes`, `carried_contents`, `liveness` | |
| P3 No region applies a transfer that its sender could lose | `conservation`, `link_prefixes` | A kill loses no unsynced write, so a missing sync goes unnoticed. That needs power losses |
| P4 A link applies in send order and drops nothing | `link_prefixes`, `parcel_prefixes`, `parcel_order` | |
| P5 At the escrow bound, the sender throttles and discards nothing | `conservation`, with links at their bound | |
| The same for 600 regions, 200 servers and 3 million transfers/s, and on 1,000 nodes | | The recorded world has 9 regions on 3 to 6 nodes. The benchmark has its own checker |
| 60 Hz into 0.1 Hz exhausts no memory; an old checkpoint creates nothing; a healed partition duplicates nothing | The world has both rates; old disks; `--machines` | Memory. Partitions last up to 14 s, not 30 s |
| P6 An acknowledged command takes effect once, and is never lost | `exactly_once`, `command_order`, `command_results`, `overload_effects` | |
| P7 A fault costs time and never an answer; an old or empty disk catches up first | Every check | Slow, hung and full disks |
| P8 An ID names one account; a lookup reflects every acknowledged command | `account_lookup`, `account_creation`, `unique_accounts` | |
| P9 A trade is whole; a transfer arrives or returns once | `trade_outcomes`, `trade_atomicity`, `overload_effects` | A return for an overflow or a key conflict; a held transfer. Only by hand: an ID that is created again while a transfer is under way |
| P10 The loss of a zone loses no commit and needs no operator, also during moves | `--zones` | "While other machines are slow". A returning zone always has empty disks |
| P11 Nothing discards a commit or starts a second history under one world ID | `--salvage`, which every check spans | A salvage that accepts a loss; an old world that runs behind a partition |
| P12 A refused attempt is never executed | `admission`, `overload_effects` | |
| P12 Overload refuses only its cause, stops no tick, and ends with the load | `overload_isolation`, for one flooded region | The bystander's latency is a statistic. Only by hand: a flood of many regions (N980), which the node-wide work limit is for |
| P12 Overload causes no failover | A statistic | It is no check, because balancing also changes leaders, and a busy test machine causes failovers (K10) |
| P13 The history has each change once and in order, and sums to the balances, also across a salvage | `archive_sums`, `archive_entries`, `archive_order` | A gap beyond the retention; S3, which `.ci/archive` runs; memos |

## The rest of the manual

| Page | Promise | Checked by | Not recorded |
|---|---|---|---|
| http-api | A command is atomic, and `expected_version` holds | `command_results` | |
| | A retry on any node returns the first result; another body gets 422 | `retry_results`, `key_reuse` | The retention of keys, and its budget per node |
| | 400, 401, 404 and 410 execute nothing, and are RFC 9457 problems | `status_codes` | 403, 408, 413 and the other limits |
| | A region executes its commands of an HTTP batch in order. Streams and concurrent client calls have no order, not even per account | `batch_order`; `exactly_once` and `command_order` for streams | |
| | Account, cell and state reads are linearizable, also on read streams and on a busy leader | `linearizable_reads`, `overload_reads` | Listings of accounts |
| | Feeds and change streams have each command once and in order; a salvage lists the numbers that it skips | `feed`, `change_stream` | The feed of a removed region; notices |
| | An administrative change with a key runs once | The topology client retries with its key | Tokens, rates and moves |
| | Scopes; a revocation within 1 s; mutual TLS; certificate renewal | Only missing and invalid tokens | All else |
| command-stream | Each command gets one result; both encodings share keys | A second result fails the run; `retry_results` | Malformed messages; the limits |
| accounts | A carried account is in one region or in transit, and `to_region` names it | `carried_location`, `carried_contents` | Groups of accounts in one command; full regions |
| | Closing frees the ID. A later transfer or offer is refused, or returns whole | `account_creation`, `trade_outcomes` | A closure inside a tick |
| | The state of idle accounts is on disk, and survives faults | `idle_accounts` | The repair and the salvage of a blob that no node has intact |
| trades | One of acceptance, cancellation and expiry wins; other terms are refused | `trade_outcomes` | The time of an expiry |
| topology | A change conserves every unit, completes after crashes, and keeps backups valid | `conservation`, `liveness`, `backup_contents` | |
| | A closed border refuses carries | `closed_borders` | |
| | An heir gets the accounts, and the cells at their destination; without one, the removal is refused | `inheritance`. By hand: `--modulo`, empty cells, overflows, invalid maps | Application state with equal keys |
| waking | An occupied region has its occupied rate | `wake_rates`. By hand: neighbors, falls, the idle timeout, restores and salvages | The delay of the first tick, which `tools/wake_latency.py` measures |
| fields | A failover rewinds at most one interval of interior flow, and keeps every total | `conservation`, in both modes | Which cells it rewinds |
| subscriptions | Values follow a committed tick, and ticks never decrease | | All of it |
| runbook, archive | A backup or an archived cut restores to one instant of the world, also if regions move meanwhile | `backup_contents` | Restored tokens and keys; the import of an export |
| replication, placement | Replicas are replaced, and groups heal without an operator | `liveness`; the count of operator recoveries | Every time limit below 60 s, such as that of a failover; balancing, packing and slow machines |
| remote-hosts | The promises hold with remote hosts; every region gets a host again | `--hosts` | The rejection of a corrupt record |
| upgrades | Data and backups of each release open whole; a retry across the upgrade applies once | `--upgrade-from`, `tools.previous_data` | `--rolling-upgrade` needs a next release, which `.ci/upgrade` builds |
| | Programs of the earlier manual run, or the changelog has their step | `.ci/previous-manual` | |
| host-integration, c-api, csharp | The host API's promises | Only the built-in planet uses it | Commands inside ticks, events, C and C# |
| clients, typescript | Clients retry with one key, and report unknown outcomes | | The recorder has its own client |
| cli, monitoring, deployment | Exit codes, `status`, probes, alerts and installation | `audits`; healing waits for `status` and `/readyz` | All else |

## Review of the checker

| Finding | Change |
|---|---|
| P12 had one check: that up to 8 refused keys per flood stay unused. Nothing had a second token or counted ticks, and the recorded commands were too few to make a leader use commit jobs | Two floods of distinct commands end each run. Their counts must explain the balances, and a bystander reads meanwhile |
| Nothing checked the order of a batch. Every batch had one new command, and no large stream batch had a command that needs a lookup, which is now submitted twice | The batching client, and `batch_order` |
| The addressee of the race with a closure had never moved, so its region was always asked. The path that trusts the registry's entry was not reached, and no offer raced a closure | It now moves first. Half of the transfers and offers follow the acknowledged closure |
| The changes of this release to the checker are stricter: cells of an heir are compared one by one, and a salvage may leave no gap in the history | None |
| The checker derives a trade's outcome from acknowledged commands, so it would accept a transfer that is refused without a reason | None. No unit is lost that way |

## Findings in the product

| Finding | Change |
|---|---|
| `region set-rate` without `--occupied` removed a region's wake rates for good, although the runbook and an alert advise that command | It keeps them, as a tick's `set_tick_rate` does. `--no-wake` removes them |
| The changelog said that a transfer no longer waits for its recipient's region, but not that 200 no longer proves an existing, reachable recipient | An upgrade step |
| Two refusals of a removal have a misleading text | Listed as [N1300](bug-N1300-destination-errors-mislead.md) |

## By hand

Release builds of 83bf6684 and 488d7d79, on 3 to 6 nodes of a machine with a load average of 80 to 140. No unit was lost or duplicated, and no answer was wrong.

| Trigger | Count | Result |
|---|---|---|
| Invalid options, cell maps and `destination` values | 34 | Each is refused |
| An overflowing cell, then a backup, a restart of all nodes, and repetitions; maps of 1,000,000 and 4,194,304 cells | 1 each | As documented. The largest map takes 6 s |
| Removals of each kind while commands fill the cells, with a backup, and in most a kill of a node or of all within 50 ms; 53 with remote hosts | 245 | The heir's cells are exact. Of 59 without a destination, 23 were refused and 4 stayed incomplete; `--modulo` completed those |
| Restores of those backups | 245 | 179 have the inheritance. 66 have the whole region, and its removal then succeeds |
| Wake levels after a removed or closed border, a removed occupied region, an inherited account, a closure, an idle timeout, kills, a pause, a restore and a salvage | 2 worlds, one with remote hosts | Every rate is as documented, and the measured ticks match it |
| A transfer that races or follows a closure or a new creation of the ID, with kills and pauses, in both host modes | 3,225 | 790 returned, and each other one arrived or was refused |
| A transfer or an offer after an acknowledged closure, while the registry is paused or killed | 48 | 4 got 200, as the manual permits, and returned |
| 12 regions flooded for 35 s, with three nodes on one core, so that only the node-wide work limit refuses | 2.1 million applied, 249,120 refused | Exact balances. The other token got 200 in all 4,524 commands. 3 of 12 regions changed their leader without a fault (N980) |
| The same with kills and pauses, in both host modes | 2.7 million applied, 97,226 refused | Exact balances. The other token got no 429. With remote hosts, nothing was refused |
| Floods that use commit jobs, while the regions inherit, lose and gain borders and move, with audits and backups; once with kills | 9.9 million applied, 180 removals, 223 backups | Exact balances and cells; every audit is balanced |

A wrong guess: I expected imported accounts to wake a region that has an idle timeout. They do not, because they have not arrived.

## The runs on the final code

Release builds, three runs at a time, on a machine with a load average of 60 to 85. Each run has an archive, topology changes and both floods, except that the upgrade has no archive
and no final flood, and two runs whose archive stopped ended before the floods. A run of 180 s takes about 5 minutes with its final reads.

| Code | Options | Seed | Commands | Faults | Result |
|---|---|---|---|---|---|
| 92d4dde6 | 3 nodes, 30 s; then `mutate` | 309546325 | 7,712 | 12 | Passed; 51 of 51 mutations detected |
| | 3 nodes, 180 s as all below | 1073732673 | 43,412 | 56 | Passed |
| | 3 nodes, 3 hosts | 3291766933 | 49,586 | 87 | Passed |
| | 5 nodes | 3075436755 | 38,213 | 45 | **Failed:** one export did not decode (N1301) |
| | 5 nodes, 3 hosts | 1483906605 | 41,021 | 100 | **Failed:** the same |
| | 5 `--machines` | 585900919 | 18,230 | 69 | Passed |
| | 5 `--machines`, 3 hosts | 3678931370 | 18,231 | 90 | Passed |
| | 6 nodes, `--zones` | 2409286660 | 68,210 | 33 | Passed |
| | 6 nodes, `--zones`, 3 hosts | 2452699997 | 48,916 | 42 | Passed |
| | 9 nodes, `--zones` | 2143171842 | 53,780 | 30 | Passed |
| | 5 nodes, upgrade from b7ad05b after SIGKILL, 60 s | 2255479422 | 28,253 | 30 | Passed |
| | 5 nodes, `--salvage` | 649549955 | | | Not checked. The recorder ended at a documented refusal of a salvage; it now starts the unread node |
| | The same | 649549955 | 41,304 | 43 | **Failed:** the archive stopped ([N1302](bug-N1302-old-archiver-clears-salvage-records.md)) |
| | 3 nodes, `--salvage` | 2031093328 | 43,922 | 41 | **Failed:** the archive stopped ([N1303](bug-N1303-waiting-archiver-records-a-gap.md)) |
| | 5 nodes, `--salvage`, 2 hosts | 354225945 | 38,332 | 61 | **Failed:** the history lacks entries (N1303) |
| 2f3dbb8d, which fixes N1301, with the fix of N1302 | 5 nodes, 150 s | 3698322960 | 32,947 | 46 | Passed |
| | 5 nodes, 3 hosts, 150 s | 1218559841 | 34,557 | 79 | Passed |
| The same with the fix of N1303 | 5 nodes, `--salvage`, 140 s | 4255159162 | 22,336 | 25 | Passed |
| | 3 nodes, `--salvage`, 140 s | 381814147 | 23,970 | 30 | Passed |
| | 5 nodes, `--salvage`, 2 hosts, 140 s | 838359168 | 26,863 | 57 | **Failed** `liveness` only: SIGHUP ended one archiver. The sender is unknown; the shell that had started the run exited at that time |

The 19 checked runs have 679,795 recorded commands, 976 faults and 9.1 million comparisons. They include 22 losses of a zone, 42 salvages, 1,132 removed regions and 3,664 exports.
Their floods had 4.6 million applied and 12.8 million refused commands. No run lost or duplicated a unit or a command, and no group needed an operator. In the floods without a fault, the
bystander was never refused and waited at most 451 ms, the region ran 82 to 100% of its ticks, and no leader changed.

N1301 needs a kill within the download of a cut. It appeared twice in 2,860 exports, so the 804 exports after its fix prove little.

| Compatibility | 92d4dde6 | With all three fixes |
|---|---|---|
| Data and backups of 256d7e3, 5a29039 and b7ad05b, after a stop and a kill | Passed | Passed |
| The manual of b7ad05b | Passed | Not run |
| 124 scripts that reproduce earlier bugs | 81 pass, 23 pass with an upgrade step, 19 test a deleted command and have successors, and 1 rejects a valid cut | The same. One script's host failed to link, and passed when it was run again |

Not run: one node, `--zones` with `--salvage`, the promise check's upgrades from 0.1.0 and 0.2.0, and power losses. Zones and `--machines` were not repeated after the fixes.
