//! The temporary memory of a tick.
//!
//! All ticks of a thread share it, so that it stays in that thread's cache, and a tick allocates
//! only its results. Invariant: the leader's open record keeps its contents when it changes buffers.

use std::cell::Cell;

use super::output::LoggedSend;
use crate::RegionLeader;
use crate::leader::IDLE_RECORD_BYTES;

#[derive(Default)]
pub(super) struct TickBuffers {
    pub sends: Vec<LoggedSend>,
    pub halo_quantities: Vec<usize>,
    /// For each of `halo_quantities`, the excess of each shared border cell.
    pub halo_excesses: Vec<Vec<u128>>,
    /// The sections of one link's output.
    pub link_output: Vec<u8>,
    /// During a tick, the leader's own buffer. Otherwise the one that ticks write their record to.
    spare_record: Vec<u8>,
}

thread_local! {
    static SPARE_BUFFERS: Cell<Option<Box<TickBuffers>>> = const { Cell::new(None) };
}

impl TickBuffers {
    pub fn acquire(leader: &mut RegionLeader) -> Box<Self> {
        let mut buffers = (SPARE_BUFFERS.try_with(Cell::take).ok().flatten()).unwrap_or_default();
        buffers.swap_record_buffer(leader);
        buffers
    }

    pub fn release(mut self: Box<Self>, leader: &mut RegionLeader) {
        self.swap_record_buffer(leader);
        leader.record.shrink_to(IDLE_RECORD_BYTES);
        self.sends.clear();
        self.halo_quantities.clear();
        // The host may tick in a destructor that runs after this thread's storage is destroyed.
        let _ = SPARE_BUFFERS.try_with(|spare_buffers| spare_buffers.set(Some(self)));
    }

    fn swap_record_buffer(&mut self, leader: &mut RegionLeader) {
        self.spare_record.clone_from(&leader.record);
        std::mem::swap(&mut self.spare_record, &mut leader.record);
    }
}
