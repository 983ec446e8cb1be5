# N425: Behind nginx, a quiet change stream delivered nothing

**Found by** an independent model tester of the clients and hosts.

**Symptom.** Through nginx with its default settings, an idle region's stream gave no line in 10 s, and the last commands of a busy one did not arrive.

**Cause.** nginx holds a response until it fills a buffer.

**Fix.** The response has the header `X-Accel-Buffering: no`.

**Test.** `a_change_stream_tells_proxies_not_to_buffer_it` failed without the fix. The case was repeated with nginx 1.22.

**Cost.** None.
