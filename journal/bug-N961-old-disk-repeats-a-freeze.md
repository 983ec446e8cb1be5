# N961: an old disk repeats an aborted freeze

**Found by** the simulator, in one of 15,000 seeds. Open.

**Symptom.** A salvage freezes one of three nodes and is aborted, both while the other two are down. The world runs again. That node
then starts from a copy of its disk from before the abort, and all three nodes freeze. Their errors name `zinc-flux salvage --abort`.

**Probable cause.** Only the replaced disk held the abort. A node sends its record only while it is frozen or in answer to an older one, so
the other two never stored it. The simulator's operator had stopped aborting, since no node was stopped or frozen.

**Possible fix.** A node that has an abort sends it once to each member that it has not told.

**Test.** None. The seed, 213681, depends on the commit.
