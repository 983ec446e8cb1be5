# H28: A node hung when its standard error was not read

**Found by:** a model review of the node.

**Symptom:** With a full pipe as its standard error, a node hung at its next log line. That line reported a partner's
failure, so the group lost its quorum (`blocked_log_pipe_hangs_node.py`).

**Cause:** Log lines were written synchronously, under the node's lock.

**Fix:** `node run` and `zf_enable_logging` queue lines for a thread of `tracing-appender`, and discard them when the queue
is full. A panic message and the final error of `node run` are still written directly.

**Test:** `deployment::node_serves_while_its_standard_error_is_not_read`.

**Cost:** A thread, a dependency, and a queue of about 0.5 MiB (4 MiB in a C host). SIGKILL, or the exit of a C host, loses
lines that are still queued.
