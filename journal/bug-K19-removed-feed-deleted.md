# K19: the reader of a removed region's feed lost its last commands

**Found by** the model-written list of promises; the manual stated it.

**How it showed.** The feed answered 410 as soon as the removal was complete. Reading it first could not help, because commands commit until the region stops.

**Cause.** The heir received everything except the feed.

**Fix.** The heir also receives the feed, in an appended event, and retains it for as long as the region's keys. Feed reads and change streams with a cursor
go to the heir, and get 410 only at the end. Retaining the sealed group instead was rejected: `status` omits it, so nobody would recover it after a lost quorum.

**Test.** `readers_finish_the_feed_of_a_removed_region_at_its_heirs`.

**Cost.** A removal transfers and logs up to 6 MiB more per region, and an heir's snapshot holds up to 64 MiB more for 10 minutes. A reader that returns
later gets 410, like one that is up to date. Speed is unmeasured.
