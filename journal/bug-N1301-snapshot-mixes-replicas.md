# N1301: a snapshot's download joined parts of several replicas

**Fixed.** The test is `idle_accounts::parts_of_a_cut_come_from_one_encoding_although_the_leader_changes`.

Any replica that retains a cut may answer a read of it, and replicas pack equal accounts into different blobs. A node read each 512 KiB of one HTTP response separately,
so a move or a failover in mid-response joined two encodings. Hashes covered only the blobs. A mixed manifest usually failed to decode, but nothing guaranteed that.

The promise check saw it in two of eight runs, and two of three exports of one full-size run failed with it. The simulator reads whole snapshots, so it could not.

| Option | Verdict |
|---|---|
| Only the leader at the marker answers | Every failover would end a backup, and two nodes can each apply the marker as leader |
| Retry when the result does not decode | It was there for the blobs, and cannot detect a mixture that decodes |
| Each part has the hash of its manifest, and later parts require it | Kept. A replica with another hash answers as if it lacked the cut, so the search finds the first one |

Separate HTTP requests can still get different encodings. The command line therefore fetches a manifest in one request, and the archiver verifies every chunk.
The test covers the parts; no test downloads a manifest of over 4 MiB while its leader changes.
