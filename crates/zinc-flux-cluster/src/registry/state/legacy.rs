//! The snapshots of shards in formats 2 and 3.

use postcard::take_from_bytes;

use super::ShardState;

pub(super) const MAX_ENTRY_COUNT: usize = 1 << 24;

pub(super) fn decode_snapshot(mut data: &[u8]) -> postcard::Result<ShardState> {
    let mut state = ShardState::default();
    let entry_count: usize;
    (
        (
            state.shard_count,
            state.reset_id,
            state.is_complete,
            state.has_suspects,
            entry_count,
        ),
        data,
    ) = take_from_bytes(data)?;
    for _ in 0..entry_count {
        let (account, entry);
        ((account, entry), data) = take_from_bytes(data)?;
        state.entries.update_entry(account, |_| Some(entry));
    }
    (
        (
            state.closure_version,
            state.suspect_ids,
            state.duplicate_closures,
        ),
        data,
    ) = take_from_bytes(data)?;
    // A snapshot of format 2 ends here.
    if !data.is_empty() {
        (state.is_initialized, state.marker) = postcard::from_bytes(data)?;
    }
    Ok(state)
}
