# N1142: A change stream reported arrivals twice

**Found by** an independent test with real processes: 800 carries from a neighbor gave 804 `arrived_accounts`.

**Cause.** To end a line's commands where its cells end, the stream reads the commands again, and then moved its cursor back to the scan.
That assumed that each arrival is a command. One from a neighbor is not, so an arrival between the scan and the second read came again.

**Fix.** The second read contributes only its commands.

**Test.** `a_change_stream_reports_each_arrival_once` failed without the fix.
