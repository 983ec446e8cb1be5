# N1080: two crashes of a whole fleet make every region a suspect

**Reproduction:** Start a world of 60 regions at 60 Hz with `up --nodes 3 --hosts 0`. Twice, start three hosts and kill them after 1.5 s, as a
faulty build would. Then start three healthy hosts.

**Symptom:** The last region resumes after 40 s, and the time grows with the regions per host. `status` says that the
hosts may be loading or cannot reach the storage leader.

**Cause:** Each loss counts against every region of the host. After two, a region is a suspect, and a host prepares one suspect per `SUSPECT_INTERVAL`.

**Possible fix:** Let a host double its number of concurrent suspects after each interval that it survives. A crash among several suspects must then
not pause them, or healthy regions are paused too.
