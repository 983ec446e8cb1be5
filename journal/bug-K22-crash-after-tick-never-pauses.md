# K22: a host that crashed after each committed tick was never paused

**Found by** the model-written list of promises; the manual stated it.

**How it showed.** The region failed over to node after node, and crashed each, with its other regions.

**Cause.** A leader's attempt counted as a success as soon as its first tick committed.

**Fix.** A leader stays on probation for 2 s after its first tick, and then announces that it survived. A planned release also ends the probation.
Three consecutive leaders that fail during it pause the region like other physics failures, for 2 s up to 10 minutes.

The first version paused regions in the handover tests with 5% packet loss, because a lost retraction looked like a crash. A former leader now repeats
its history when it loses the leadership, and a late copy still resets the count. Counting only closed connections was rejected: a core dump keeps them open.

**What remains.** For any probation, a host can crash just after it. No threshold separates the cases: kill each leader's process at the same times
from outside, and every node has the same log, messages and disk as if the region's physics had crashed it. Every other region of those nodes has the same
history too. A rule that pauses the first execution therefore pauses healthy regions under repeated kills, in which the manual promises that they run.
A probation of 2 s already did that twice (N125, N126). A signal handler inside the host's process could name the region, but a library
must not take the signals of a game engine or of .NET; it would also miss the kernel's kill for lack of memory. A memory-mapped file with the regions of the
open ticks needs no handler, and is untried. It would miss a crash between ticks, and blame a region with long ticks for kills from outside.

**Test.** `crashes_after_committed_ticks_pause_the_region_until_a_host_survives`. For later crashes,
`crashes_after_the_probation_pause_the_region` is expected to fail.

**Cost.** Three unrelated crashes, each within 2 s of a takeover, pause a region's ticks. A host that crashes later than that still looks like a machine failure; a
longer probation would pause more healthy regions. Each leadership sends four more small messages and stores one more value. The upgrade discards stored failure histories.
