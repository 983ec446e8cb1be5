# N763: commands with an unknown region or quantity bypassed admission

**Found by** an independent tester, on real processes.

**Symptom.** Single runs of 6 s, one after the other, on a shared machine:

| Flood | Before | After |
|---|---|---|
| 4 streams, 3,000 regions that do not exist | Another token waited 776 ms at the median, and got 503 | 6 ms, and no error |
| 8 streams, a misspelled quantity | The node grew to 1,194 MiB | 80 MiB |

**Cause.** Such a command waits for a read of the directory before it takes any credit. Only its stream's window of 65,536 commands bounded it.
Each unknown region took one of the node's 32,768 pending requests, and each unknown quantity a task.

**Fix.** While it waits, it counts 16 KiB against its token's buffers. Beyond them it gets `not_admitted`. That replaces the stream's limit in bytes.
The same regions in batches on 64 connections delayed no other token, before or after.

**Test.** `commands_that_wait_for_the_directory_are_bounded`.

**Cost.** A burst that names a region or a quantity just added can get 429, until the node has read the directory.
