# L15: a one-node world starts without its newest segment

**Found by** a model review of the node (`missing_segment_loses_commands.py`).

**Symptom.** With its newest segment removed or truncated, a one-node world started, and had lost about 40 acknowledged commands.

**Cause.** Recovery took the last valid batch as the end of the log. Nothing outside the segments stated a later one.

**Fix.** A one-node world syncs the end position to `zinc-flux.end` after each batch and before its acknowledgement, and
refuses a log that ends earlier. The two syncs cannot overlap: a position that became durable before its batch would turn a
power loss into a refusal. Two slots are written in turn, so a torn write leaves the previous position. A directory without
the file opens, because earlier formats have none. Losing both that file and the last batches is therefore still undetected.

**Tests.** `acknowledged_end.rs` (storage). `power_loss_after_any_file_operation_loses_no_synced_batch` now covers the file too.

**Cost.** Two syncs in sequence per batch instead of one, in one-node worlds only; the command p99 of a one-node `three_failures.toml` without faults was 35.7 ms against 35.4 ms (medians of three runs on a disk with fast syncs). One new file.
