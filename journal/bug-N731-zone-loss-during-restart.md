# N731: the loss of a zone during a restart or a creation needs an operator

Open. Both cases were found on nine processes in three zones, and lost no commit.

| A zone is lost | Its groups | Remedy |
|---|---|---|
| Before a stopped node of another zone is demoted, or during its rejoin | Wait to rejoin | `region recover all`, or the lost nodes |
| While that node is demoted, from 250 ms after its stop | Have one of two voters | The lost nodes, even with empty disks |
| While `init` creates the groups | Stay incomplete; `init` exits with 3 after about 45 s | The lost nodes, even with empty disks. A running or repeated `init` then finishes |

The first two are the cases of [K12](bug-K12-region-stops-with-two-replicas.md), and have its expected-failure tests. A rolling restart is in one of them for most of its duration.
`tolerates_zone_loss` is false then, but only from the next report: it was still true when read immediately after a kill and restart.

`region recover all` took 92 s for 200 regions, because each release waits twice for 3 s for the silent node, and 16 ran at once. With 128 it took 26 s
(one run each, `dev` profile, shared machine).
