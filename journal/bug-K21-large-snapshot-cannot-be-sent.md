# K21: a snapshot above 1 GiB cannot be sent

**Found by** a model review of the input limits.

## Symptom

By calculation, a region near all its limits exceeds 1 GiB. Its leader logged an error, and none of its replicas could be replaced.

## Cause

A snapshot travelled in one packet.

## Fix

A snapshot that exceeds a packet is sent in chunks of 4 MiB. The receiver requests each chunk, which renews the leader's timeout and keeps the transport's queue short.
Smaller snapshots still use one packet. The limit is now the 4 GiB of a record in the write-ahead log.

## Test

`snapshots::a_snapshot_above_the_packet_limit_arrives_in_chunks` in `zinc-flux-replication` lowers the limit to 1,000 bytes, also on slow and lossy connections. It fails if the
snapshot is not divided. One run of that harness installed 1.2 GB with the real limit. No region of that size has run on real processes.

## Cost

Two new peer messages. A lost chunk restarts the transfer. The leader holds one encoded copy per receiver. Speed is unmeasured.
