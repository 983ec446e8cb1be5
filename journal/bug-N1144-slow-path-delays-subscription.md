# N1144: A subscription over a slow path falls behind

**Found by** an independent test with real processes. It is open.

**Reproduction.** Subscribe to two quantities of a 128 by 128 planet region at 20 Hz, directly and through a TCP proxy that forwards 100 kB/s.

**Symptom.** The second subscriber was 6 s behind after 8 s, and 41 s after 48 s. Its region had no `problem`.

**Cause.** A node coalesces changes only once the connection takes no more. By then the node's socket and the proxy's hold megabytes.

**Proposed fix.** `TCP_NOTSENT_LOWAT` bounds the node's share. Only acknowledgements from the subscriber would bound a proxy's.
