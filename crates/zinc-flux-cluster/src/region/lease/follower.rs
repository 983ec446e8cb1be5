//! Sends a region's state to the host that is to take its lease next.
//!
//! Invariant: the host gets a snapshot, and then every later committed record in order. When the lease
//! event commits, it therefore has the state from which its first record continues.

use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{HostId, RegionId, RegionState};

use crate::context::Context;
use crate::host_sessions::SessionId;
use crate::message::host::{FollowMessage, StorageMessage};
use crate::region::snapshot_jobs::{PackedSnapshot, SnapshotJobs, SnapshotUse};

/// The parts and the window are small, because ticks and writes of other regions queue behind them.
const PART_BYTES: usize = 256 << 10;
const WINDOW_BYTES: usize = 4 * PART_BYTES;
/// A host that is not prepared before this many bytes of later records have committed starts anew.
const MAX_UNSENT_BYTES: usize = 64 << 20;
/// The same holds if it makes no progress for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// A standby gets its records once they have waited this long, or fill a part.
const MAX_RECORD_DELAY: Duration = Duration::from_millis(100);

enum Stage {
    Encoding(PackedSnapshot),
    Sending {
        snapshot: Bytes,
        sent_bytes: usize,
        received_bytes: usize,
    },
    Prepared,
}

pub(super) struct Follower {
    region: RegionId,
    term: u64,
    id: u64,
    pub session: SessionId,
    pub host: HostId,
    /// Whether the host was told that the region may crash it.
    pub is_suspect: bool,
    stage: Stage,
    /// The committed records after the snapshot that have not been sent, with their log indexes.
    unsent_records: Vec<(u64, Bytes)>,
    unsent_bytes: usize,
    /// When the host last advanced, or was last sent records.
    progress_time: Duration,
}

impl Follower {
    /// `backlog` has the committed records that `state` may lack.
    pub fn new(
        context: &mut Context,
        jobs: &mut SnapshotJobs,
        (state, backlog): (&RegionState, &[(u64, Bytes)]),
        (session, host): (SessionId, HostId),
        term: u64,
        is_suspect: bool,
    ) -> Self {
        let (region, snapshot) = (state.get_id(), PackedSnapshot::default());
        let snapshot_use = SnapshotUse::Host(region, snapshot.clone());
        jobs.start_job(context, state.capture_host_snapshot(), snapshot_use);
        let mut follower = Self {
            region,
            term,
            id: context.random.u64(..),
            session,
            host,
            is_suspect,
            stage: Stage::Encoding(snapshot),
            unsent_records: Vec::new(),
            unsent_bytes: 0,
            progress_time: context.now.monotonic,
        };
        for (index, record) in backlog {
            if *index > state.get_applied_index() {
                follower.push_record(*index, record.clone());
            }
        }
        follower
    }

    pub fn is_prepared(&self) -> bool {
        matches!(self.stage, Stage::Prepared)
    }

    pub fn push_record(&mut self, index: u64, record: Bytes) {
        self.unsent_bytes += record.len();
        self.unsent_records.push((index, record));
    }

    /// Takes `SnapshotReceived` with its `byte_count`, or `Prepared` without one.
    pub fn handle_progress(&mut self, now: Duration, follow_id: u64, byte_count: Option<u64>) {
        if follow_id == self.id
            && let Stage::Sending {
                snapshot,
                sent_bytes,
                received_bytes,
            } = &mut self.stage
        {
            self.progress_time = now;
            match byte_count {
                Some(count) => *received_bytes = count.min(*sent_bytes as u64) as usize,
                None if *sent_bytes == snapshot.len() => self.stage = Stage::Prepared,
                None => {}
            }
        }
    }

    /// Sends what is due, and every record if the host `is_successor`. Returns when more will be due, or
    /// why the host cannot be prepared.
    pub fn advance(
        &mut self,
        context: &mut Context,
        is_successor: bool,
    ) -> Result<Option<Duration>, &'static str> {
        let now = context.now.monotonic;
        if self.is_prepared() {
            let send_time = self.progress_time + MAX_RECORD_DELAY;
            if is_successor || now >= send_time || self.unsent_bytes >= PART_BYTES {
                self.send_records(context);
            }
            return Ok((!self.unsent_records.is_empty()).then_some(send_time));
        }
        if self.unsent_bytes > MAX_UNSENT_BYTES || now >= self.progress_time + PROGRESS_TIMEOUT {
            return Err("the host has not loaded the snapshot in time");
        }
        if let Stage::Encoding(snapshot) = &self.stage {
            let Some(result) = snapshot.get() else {
                return Ok(None);
            };
            let snapshot = result.clone().ok_or("the snapshot cannot be read")?;
            let message = FollowMessage::Begin {
                term: self.term,
                byte_count: snapshot.len() as u64,
                is_suspect: self.is_suspect,
            };
            self.send_message(context, message);
            self.progress_time = now;
            self.stage = Stage::Sending {
                snapshot,
                sent_bytes: 0,
                received_bytes: 0,
            };
        }
        while let Some(part) = self.take_next_part() {
            self.send_message(context, FollowMessage::SnapshotPart(part));
        }
        let sessions = &mut context.host_sessions;
        Ok(Some(sessions.expect_message(
            now,
            self.session,
            self.progress_time,
        )))
    }

    fn take_next_part(&mut self) -> Option<Bytes> {
        let Stage::Sending {
            snapshot,
            sent_bytes,
            received_bytes,
        } = &mut self.stage
        else {
            return None;
        };
        let (start, end) = (*sent_bytes, snapshot.len().min(*sent_bytes + PART_BYTES));
        (start < end && end <= *received_bytes + WINDOW_BYTES).then(|| {
            *sent_bytes = end;
            snapshot.slice(start..end)
        })
    }

    pub fn send_records(&mut self, context: &mut Context) {
        if !self.unsent_records.is_empty() {
            let records = std::mem::take(&mut self.unsent_records);
            (self.unsent_bytes, self.progress_time) = (0, context.now.monotonic);
            self.send_message(context, FollowMessage::Records(records));
        }
    }

    /// Lets the host drop the state.
    pub fn stop_following(self, context: &mut Context) {
        if !matches!(self.stage, Stage::Encoding(_)) {
            self.send_message(context, FollowMessage::End);
        }
    }

    fn send_message(&self, context: &mut Context, message: FollowMessage) {
        let message = StorageMessage::Follow {
            region: self.region,
            follow_id: self.id,
            message,
        };
        context.host_sessions.send_message(self.session, &message);
    }
}
