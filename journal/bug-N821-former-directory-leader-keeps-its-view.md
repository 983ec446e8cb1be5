# N821: a former directory leader keeps an outdated view

**Found by** the simulator, in one of 1,500 seeds. Open.

**Symptom.** Two of seven nodes are lost. The directory's leader then pauses for 5 s, and all its replicas are replaced. Five seconds after it resumes, its view is still
of term 3, while the others have term 5. Its lookups time out for at least 13 s. Commands through it work, and so do lookups through other nodes.

**Probable cause.** Every node that its routes name for the directory and for the registry's shard is lost or has no replica.

**Test.** None. The seed, 5685, depends on the commit.
