# N66: a half-closed TLS stream loses its last result

**Found by** an independent model tester of the host API and the clients (`n66_half_closed_stream_loses_results.py`).

**Symptom.** A slow reader that had ended its output got no result for its last command, on about a third of its streams.

**Cause.** The node closed a stream once its own buffer was empty, while rustls still held up to 64 KiB.

**Fix.** A stream is idle only if rustls has nothing to write.

**Test.** `stream_is_not_idle_while_tls_buffers_output`, a unit test.

**Cost.** None.
