# H13: Backups and restores never finished on a slow connection

**Found by** an independent model tester of backups.

**How it showed.** At 8 Mbit/s, `backup` of 80 MB timed out in each attempt (`backup_times_out_after_one_minute.py`), and
`restore` of 40 MB got 408 for all 16 regions (`restore_fails_on_slow_connection.py`).

**Cause.** Sixteen transfers shared the connection, and four timeouts measured their total duration: the client's 60 s per
attempt, the node's 30 s per body, the retries of uploads that found the node's buffers full, and the progress timer of `restore`.

**Fix.** The client's attempt timeout restarts with each chunk in either direction, for every request. The node grants an upload
its timeout for each 64 KiB; other bodies keep the total limit, so a command or read token cannot hold memory for longer. The
command line keeps at most 24 MiB of uploads in flight, repeats a failed transfer once alone, and does not count upload time as
absent progress. Halving the concurrency after a timeout was rejected, because one large region would still fail. A backup must
still download its cut within the documented 10 minutes.

**Test.** `idle_timeout::tests` in the client, `transfers::tests` in the command line, and
`http::limits::only_an_upload_that_progresses_outlasts_the_io_timeout`. The progress timer has no test.

**Cost.** An `admin` token can hold an upload open at 2.2 KB/s. A transfer for an unavailable region fails after twice
`--timeout`. Regions above 12 MiB upload one at a time. Speed is unmeasured.
