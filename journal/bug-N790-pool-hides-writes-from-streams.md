# N790: a pool hid committed writes from change streams

**Found** on four processes whose physics applied rewindable sources in every tick. Only 18 of a change stream's 94 lines had cells.

**Cause.** A view of a logged field fell back to its checkpoint whenever its cells lacked units of its total, which a pool always causes. Streams,
their snapshots and the map thus omitted committed commands and transfers until the next checkpoint, and indefinitely in a region that had stopped ticking.

**Fix.** The logged cells without the pool are a valid state, the one with which a new leader starts, so a view shows them. A cell read still waits for the pool's
checkpoint. The test is `cells::change_stream_shows_commands_while_rewindable_sources_have_no_cell`.

**Cost.** A streamed column with a pool is scanned for every line, like any other column.
