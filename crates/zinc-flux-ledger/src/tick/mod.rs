//! One tick of a region: the whole interface of a host's physics.
//!
//! Invariant: a tick commits as one record or is rolled back completely. It owns the region's
//! leader, so physics runs on any thread without a lock.

mod buffers;
mod cells;
mod output;
mod rates;
mod reads;
mod send;

use std::time::Duration;

use buffers::TickBuffers;
use bytes::Bytes;
pub(crate) use output::LoggedSend;
pub use send::SendSummary;

use crate::exchange::TickOutput;
use crate::leader::Savepoint;
use crate::record::write_tick;
use crate::{
    Command, CommandError, CommandReply, DeferrableRecord, LinkExchange, LinkId, LinkInbox,
    QuantityId, RegionLeader, WriteError,
};

/// A tick in progress. End it with [`seal`](Self::seal) or [`roll_back`](Self::roll_back).
///
/// The type is unsized, so that physics which borrows it cannot exchange it for the tick of another
/// region, whose log would then receive this record.
pub struct OpenTick<Tail: ?Sized = [()]> {
    leader: Box<RegionLeader>,
    start_time: Duration,
    savepoint: Savepoint,
    buffers: Box<TickBuffers>,
    rate_changes: rates::RateChanges,
    /// Set during each write, so that it stays set if the write panics.
    is_writing: bool,
    _tail: Tail,
}

/// A tick whose record is encoded.
pub struct SealedTick {
    leader: Box<RegionLeader>,
    start_time: Duration,
    record: Bytes,
    output: TickOutput,
    deferrable_record: Option<DeferrableRecord>,
}

impl OpenTick {
    /// Starts the next tick at monotonic time `now`, and credits the inbound transfers.
    pub fn begin(mut leader: Box<RegionLeader>, inbox: &mut LinkInbox, now: Duration) -> Box<Self> {
        leader.collect_input(inbox);
        Self::begin_with_collected_input(leader, now)
    }

    /// The part of [`begin`](Self::begin) after [`RegionLeader::collect_input`]. It does nearly all
    /// the work, and needs no access to the inbox.
    pub fn begin_with_collected_input(mut leader: Box<RegionLeader>, now: Duration) -> Box<Self> {
        let buffers = TickBuffers::acquire(&mut leader);
        leader.prefetch_links();
        leader.fields.begin_tick();
        leader.apply_control_input();
        let savepoint = leader.create_savepoint();
        leader.append_entries(write_tick);
        for index in 0..leader.links.len() {
            leader.credit_link(index);
            let link = &mut leader.links[index];
            link.has_sent = false;
            link.throttled_quantities.clear();
            link.halo
                .refresh(&leader.logged.links[index], &link.encoded_halo);
        }
        leader.record.exempt_entries();
        Box::new(OpenTick {
            rate_changes: Default::default(),
            leader,
            start_time: now,
            savepoint,
            buffers,
            is_writing: false,
            _tail: [],
        })
    }

    /// Runs `write`, which may leave the leader inconsistent if it panics.
    #[doc(hidden)]
    #[inline(always)]
    pub fn run_write<T>(&mut self, write: impl FnOnce(&mut Self) -> T) -> T {
        let is_poisoned = std::mem::replace(&mut self.is_writing, true);
        let result = write(self);
        self.is_writing = is_poisoned;
        result
    }

    /// Returns whether a write has panicked inside this crate. Its changes may then be missing from
    /// the undo log and from the record, so the tick and its leader can only be dropped.
    pub fn is_poisoned(&self) -> bool {
        self.is_writing
    }

    /// Sends the border cells of `quantity`, as they are at the end of this tick, to every neighbor.
    /// A neighbor reads them with [`get_halo`](Self::get_halo). Call it in every tick.
    pub fn publish_halo(&mut self, quantity: QuantityId) -> Result<(), WriteError> {
        let quantity = self.leader.check_quantity(quantity)?;
        if !self.buffers.halo_quantities.contains(&quantity) {
            self.buffers.halo_quantities.push(quantity);
        }
        Ok(())
    }

    /// Executes `command` as part of this tick. See [`RegionLeader::execute_command`].
    pub fn execute_command(
        &mut self,
        command: &Command,
        unix_time_ms: u64,
    ) -> Result<CommandReply, CommandError> {
        self.run_write(|tick| tick.leader.execute_tick_command(command, unix_time_ms))
    }

    /// Changes the escrow bound of an outbound link. Lowering it throttles, and discards nothing.
    pub fn set_link_bound(
        &mut self,
        link: LinkId,
        quantity: QuantityId,
        bound: u64,
    ) -> Result<(), WriteError> {
        self.leader.record.check_size()?;
        self.run_write(|tick| tick.leader.set_link_bound(link, quantity, bound))
    }

    /// Adds the field checkpoints that are due and encodes the record.
    ///
    /// # Panics
    ///
    /// Panics if the tick [is poisoned](Self::is_poisoned).
    #[allow(clippy::boxed_local, reason = "the type is unsized")]
    pub fn seal(mut self: Box<Self>) -> SealedTick {
        assert!(!self.is_poisoned(), "a write of the tick has panicked");
        let output = self.encode_output();
        let mut leader = self.leader;
        leader.fields.commit_tick();
        self.rate_changes.log_changes(&mut leader, self.start_time);
        leader.checkpoint_due_fields(self.start_time);
        let deferrable_record = leader.get_deferrable_record();
        let record = leader.seal_record();
        self.buffers.release(&mut leader);
        SealedTick {
            leader,
            start_time: self.start_time,
            record,
            output,
            deferrable_record,
        }
    }

    /// Reverts the tick, its credits included. Writes from before the tick stay in the open record.
    ///
    /// # Panics
    ///
    /// Panics if the tick [is poisoned](Self::is_poisoned).
    #[allow(clippy::boxed_local, reason = "the type is unsized")]
    pub fn roll_back(self: Box<Self>) -> Box<RegionLeader> {
        assert!(!self.is_poisoned(), "a write of the tick has panicked");
        let mut leader = self.leader;
        leader.fields.roll_back_tick(&leader.logged.links);
        leader.roll_back_to(self.savepoint);
        leader.record.clear_exemption();
        self.buffers.release(&mut leader);
        leader
    }
}

impl SealedTick {
    /// Returns the region's ID.
    pub fn get_region_id(&self) -> crate::RegionId {
        self.leader.get_id()
    }

    /// Returns the proof that the record is deferrable, if it is.
    pub fn get_deferrable_record(&self) -> Option<DeferrableRecord> {
        self.deferrable_record
    }

    /// Returns the monotonic time at which the tick began.
    pub fn get_start_time(&self) -> Duration {
        self.start_time
    }

    /// Returns the leader, the record, and the argument of [`LinkExchange::push_tick_output`].
    pub fn into_parts(self) -> (Box<RegionLeader>, Bytes, TickOutput) {
        (self.leader, self.record, self.output)
    }

    /// Gives the tick's output to `exchange`. Returns the leader and the record to propose.
    pub fn finish(self, exchange: &mut LinkExchange) -> (Box<RegionLeader>, Bytes) {
        exchange.push_tick_output(self.start_time, self.output);
        (self.leader, self.record)
    }
}
