//! The history that a region retains until the archive acknowledges it.
//!
//! Invariant: replicas derive it from committed records, so it is equal on all of them, and never
//! holds a change that a failover can undo. Leaders and cuts have only its settings and its position.

mod recording;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zinc_flux_blob::{Blob, BlobError};

pub(crate) use self::recording::ChangeCause;
pub(super) use self::recording::FlatBalances;
use self::recording::OpenBlock;
use super::segment_log::{BlockSelection, RetentionLimits, SegmentLog, StoredLog};
use super::{AppliedRecord, RegionState};
use crate::salvage::HistoryRange;
use crate::{AccountId, Counterparty, DecodeError, HistoryChunk, RegionId, StepError};

/// A logged change of what a region records and retains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryAction {
    /// Begins to record within these limits, or else records the next opening balances.
    Record(RetentionLimits),
    /// The archive holds the entries up to this number, of the region or of a removed one.
    Acknowledge(RegionId, u64),
    /// Stops recording, and drops all retained entries.
    Stop,
}

/// The accounts whose opening balances are recorded: those below `next_account`, and `early_accounts`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Opening {
    next_account: AccountId,
    early_accounts: BTreeSet<AccountId>,
}

/// The retained entries of one region.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct RegionLog<Log> {
    region: RegionId,
    start_sequence: u64,
    acknowledged_sequence: u64,
    log: Log,
}

impl<Log> RegionLog<Log> {
    fn convert<Other, Error>(
        &self,
        convert_log: impl FnOnce(&Log) -> Result<Other, Error>,
    ) -> Result<RegionLog<Other>, Error> {
        Ok(RegionLog {
            region: self.region,
            start_sequence: self.start_sequence,
            acknowledged_sequence: self.acknowledged_sequence,
            log: convert_log(&self.log)?,
        })
    }
}

/// What a replica of a recording region has.
#[derive(Clone, Debug)]
struct Recorder {
    own: RegionLog<SegmentLog>,
    /// The entries of removed regions and of salvaged worlds, oldest first within each region. Each log
    /// is dropped once it is acknowledged.
    inherited: Vec<RegionLog<SegmentLog>>,
    /// `None` once every account has its opening balances.
    opening: Option<Opening>,
    /// The latest logged time, which dates the entries that no command has caused.
    unix_time_ms: u64,
    block: OpenBlock,
}

impl Recorder {
    fn list_logs(&self) -> impl Iterator<Item = &RegionLog<SegmentLog>> {
        self.inherited.iter().chain([&self.own])
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct AccountHistory {
    /// `None` unless the region records.
    limits: Option<RetentionLimits>,
    /// The number of the latest entry. A detached state does not advance it.
    last_sequence: u64,
    /// Whether this copy of the state derives no entries.
    is_detached: bool,
    recorder: Option<Box<Recorder>>,
}

/// An [`AccountHistory`] in a snapshot.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredHistory {
    limits: Option<RetentionLimits>,
    last_sequence: u64,
    /// The inherited logs and then the region's own. It is empty unless there is a recorder.
    logs: Vec<RegionLog<StoredLog>>,
    opening: Option<Opening>,
    unix_time_ms: u64,
}

/// The unacknowledged entries of a removed region and of those that it has inherited.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FrozenHistory {
    pub(crate) limits: Option<RetentionLimits>,
    logs: Vec<RegionLog<StoredLog>>,
}

/// Entries of one region that may be on disk.
#[derive(Clone, Debug)]
pub struct HistorySelection {
    region: RegionId,
    start_sequence: u64,
    blocks: BlockSelection,
}

impl HistorySelection {
    /// Returns an upper bound of the chunk's size.
    pub fn measure_bytes(&self) -> usize {
        self.blocks.byte_count
    }

    /// Returns whether the region retains later entries.
    pub fn has_more(&self) -> bool {
        self.blocks.has_more
    }

    /// Returns the entries. It may wait for the disk, so it must not run under a node's lock.
    pub fn read_chunk(&self) -> Result<HistoryChunk, DecodeError> {
        let (first_sequence, bytes) = self.blocks.read_blocks()?;
        Ok(HistoryChunk {
            region: self.region,
            start_sequence: self.start_sequence,
            first_sequence,
            entry_count: (self.blocks.last_sequence.wrapping_sub(first_sequence)).wrapping_add(1),
            bytes,
        })
    }
}

/// What a region retains for the archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryBacklog {
    /// The size of the retained entries.
    pub byte_count: u64,
    /// The entries that it has dropped since the latest acknowledged one, because of its limits.
    pub dropped_entry_count: u64,
}

impl HistoryBacklog {
    /// Checks that the entries take at most `max_bytes`, as an heir requires.
    pub fn check_inheritance(self, max_bytes: u64) -> Result<(), StepError> {
        match self.byte_count {
            byte_count if byte_count <= max_bytes => Ok(()),
            byte_count => Err(StepError::HistoryPending {
                byte_count,
                max_bytes,
            }),
        }
    }
}

impl AccountHistory {
    pub fn is_recording(&self) -> bool {
        self.limits.is_some()
    }

    pub fn is_detached(&self) -> bool {
        self.is_detached
    }

    pub fn detach(&mut self) {
        (self.is_detached, self.recorder) = (true, None);
    }

    pub fn measure_tails(&self) -> usize {
        (self.list_logs().map(|log| log.log.measure_tail())).sum()
    }

    fn list_logs(&self) -> impl Iterator<Item = &RegionLog<SegmentLog>> {
        (self.recorder.iter()).flat_map(|recorder| recorder.list_logs())
    }

    /// Returns `None` for a region that has never recorded. See [`SegmentLog::to_stored`] for `blobs`.
    pub(super) fn to_stored(
        &self,
        mut blobs: Option<&mut Vec<Blob>>,
    ) -> Result<Option<StoredHistory>, BlobError> {
        if !self.is_recording() && self.last_sequence == 0 {
            return Ok(None);
        }
        let logs =
            (self.list_logs()).map(|log| log.convert(|log| log.to_stored(blobs.as_deref_mut())));
        let recorder = self.recorder.as_deref();
        Ok(Some(StoredHistory {
            limits: self.limits,
            last_sequence: self.last_sequence,
            logs: logs.collect::<Result<_, _>>()?,
            opening: recorder.and_then(|recorder| recorder.opening.clone()),
            unix_time_ms: recorder.map_or(0, |recorder| recorder.unix_time_ms),
        }))
    }

    pub(super) fn from_stored(
        stored: StoredHistory,
        blobs: &mut &[Blob],
    ) -> Result<Self, DecodeError> {
        let mut logs = load_logs(&stored.logs, blobs)?;
        let recorder = logs.pop().filter(|_| stored.limits.is_some()).map(|own| {
            Box::new(Recorder {
                own,
                inherited: logs,
                opening: stored.opening,
                unix_time_ms: stored.unix_time_ms,
                block: OpenBlock::default(),
            })
        });
        Ok(Self {
            limits: stored.limits,
            last_sequence: stored.last_sequence,
            is_detached: stored.limits.is_some() && recorder.is_none(),
            recorder,
        })
    }
}

fn load_logs(
    logs: &[RegionLog<StoredLog>],
    blobs: &mut &[Blob],
) -> Result<Vec<RegionLog<SegmentLog>>, DecodeError> {
    (logs.iter())
        .map(|log| log.convert(|log| SegmentLog::from_stored(log.clone(), blobs)))
        .collect()
}

impl RegionState {
    /// Returns whether the region records the history of its accounts.
    pub fn is_recording_history(&self) -> bool {
        self.account_history.is_recording()
    }

    /// Returns whether a [`HistoryAction::Record`] would record further opening balances.
    pub fn is_opening_history(&self) -> bool {
        (self.account_history.recorder.as_ref()).is_some_and(|recorder| recorder.opening.is_some())
    }

    /// Returns the sequence number of the latest history entry, or 0.
    pub fn get_history_sequence(&self) -> u64 {
        self.account_history.last_sequence
    }

    /// Makes a region that no replica holds yet record from its first record on, with new opening
    /// balances. The entries that it retains, as after a salvage, stay until they are acknowledged.
    pub fn restart_history(&mut self, limits: Option<RetentionLimits>) {
        let history = &mut self.account_history;
        (history.is_detached, history.limits) = (false, None);
        let previous_recorder = history.recorder.take();
        limits
            .into_iter()
            .for_each(|limits| self.start_recording(limits));
        if let Some((recorder, previous)) =
            (self.account_history.recorder.as_mut()).zip(previous_recorder)
        {
            let logs = previous.inherited.into_iter().chain([previous.own]);
            recorder
                .inherited
                .extend(logs.filter(|log| !log.log.is_empty()));
        }
    }

    /// Drops the retained history and the feed's commands on disk, for a salvage that cannot read them. The
    /// entries then count as acknowledged, so an archive that lacks them lists a gap.
    pub fn discard_segments(&mut self) {
        self.drop_feed_overflow();
        if let Some(recorder) = &mut self.account_history.recorder {
            for log in recorder.inherited.iter_mut().chain([&mut recorder.own]) {
                let last_sequence = std::mem::take(&mut log.log).get_last_sequence();
                log.acknowledged_sequence = last_sequence.unwrap_or(log.acknowledged_sequence);
            }
        }
    }

    /// Returns the limits within which the region records, if it does.
    pub fn get_history_limits(&self) -> Option<RetentionLimits> {
        self.account_history.limits
    }

    fn start_recording(&mut self, limits: RetentionLimits) {
        let history = &mut self.account_history;
        if history.limits.replace(limits).is_none() && !history.is_detached {
            history.recorder = Some(Box::new(Recorder {
                own: RegionLog {
                    region: self.id,
                    start_sequence: history.last_sequence,
                    acknowledged_sequence: history.last_sequence,
                    log: SegmentLog::default(),
                },
                inherited: Vec::new(),
                opening: Some(Opening::default()),
                unix_time_ms: 0,
                block: OpenBlock::default(),
            }));
        }
    }

    pub(super) fn apply_history_action(&mut self, action: HistoryAction) {
        match action {
            HistoryAction::Record(limits) => {
                self.start_recording(limits);
                self.record_next_openings();
            }
            HistoryAction::Acknowledge(region, sequence) => {
                self.acknowledge_history(region, sequence)
            }
            HistoryAction::Stop => {
                (self.account_history.limits, self.account_history.recorder) = (None, None)
            }
        }
    }

    fn acknowledge_history(&mut self, region: RegionId, sequence: u64) {
        let Some(recorder) = &mut self.account_history.recorder else {
            return;
        };
        let logs = recorder.inherited.iter_mut().chain([&mut recorder.own]);
        for log in logs.filter(|log| log.region == region) {
            let sequence = sequence.min(log.log.get_last_sequence().unwrap_or(0));
            log.acknowledged_sequence = log.acknowledged_sequence.max(sequence);
            log.log.drop_up_to(sequence);
        }
        recorder.inherited.retain(|log| !log.log.is_empty());
    }

    /// Iterates over the regions whose history this one holds, itself included, each with its
    /// acknowledged sequence number.
    pub fn list_history_positions(&self) -> impl Iterator<Item = (RegionId, u64)> {
        let mut regions = SmallVec::<[RegionId; 4]>::new();
        (self.account_history.list_logs()).filter_map(move |log| {
            let is_oldest = !regions.contains(&log.region);
            regions.push(log.region);
            is_oldest.then_some((log.region, log.acknowledged_sequence))
        })
    }

    /// Returns the range of each region whose history this one holds, itself included.
    pub(crate) fn collect_history_ranges(&self) -> BTreeMap<RegionId, HistoryRange> {
        let mut ranges = BTreeMap::new();
        for log in self.account_history.list_logs() {
            let range = ranges.entry(log.region).or_insert(HistoryRange {
                start_sequence: log.start_sequence,
                acknowledged_sequence: log.acknowledged_sequence,
                last_sequence: 0,
            });
            range.last_sequence =
                (log.log.get_last_sequence()).unwrap_or(log.acknowledged_sequence);
        }
        let sequence = self.get_history_sequence();
        ranges.entry(self.id).or_insert(HistoryRange {
            start_sequence: sequence,
            acknowledged_sequence: sequence,
            last_sequence: sequence,
        });
        ranges
    }

    /// Selects about `max_bytes` of the entries of `region` after `sequence`, if this one retains any.
    /// They are from one world.
    pub fn select_history(
        &self,
        region: RegionId,
        sequence: u64,
        max_bytes: usize,
    ) -> Option<HistorySelection> {
        let mut logs = (self.account_history.list_logs())
            .filter(|log| log.region == region && log.log.get_last_sequence() > Some(sequence));
        let log = logs.next()?;
        let mut blocks = log.log.select_blocks(sequence, max_bytes.max(1));
        blocks.has_more |= logs.next().is_some();
        Some(HistorySelection {
            region,
            start_sequence: log.start_sequence,
            blocks,
        })
    }

    /// Returns what the region retains for the archive.
    pub fn measure_history_backlog(&self) -> HistoryBacklog {
        let mut backlog = HistoryBacklog::default();
        for log in self.account_history.list_logs() {
            let first_sequence = log.log.get_first_sequence().unwrap_or(0);
            backlog.byte_count += log.log.measure_bytes();
            backlog.dropped_entry_count +=
                first_sequence.saturating_sub(log.acknowledged_sequence.saturating_add(1));
        }
        backlog
    }

    /// Returns what the heir of this sealed region must retain, which ends with the departure of every
    /// account. It may wait for the disk.
    pub fn freeze_history(&self) -> Result<FrozenHistory, BlobError> {
        let (mut state, heir) = (
            self.clone(),
            self.topology.removal.map(|removal| removal.heir),
        );
        for &account in self.get_accounts().keys() {
            state.record_departure(
                account,
                heir.map_or(Counterparty::None, Counterparty::Region),
            );
        }
        state.end_history_block(&mut AppliedRecord::default());
        let logs = (state
            .account_history
            .list_logs()
            .filter(|log| !log.log.is_empty()))
        .map(|log| log.convert(|log| log.to_stored(None)));
        Ok(FrozenHistory {
            limits: self.account_history.limits,
            logs: logs.collect::<Result<_, _>>()?,
        })
    }

    pub(super) fn inherit_history(
        &mut self,
        history: &FrozenHistory,
        summary: &mut AppliedRecord,
    ) -> Result<(), DecodeError> {
        if let Some(recorder) = &mut self.account_history.recorder {
            let logs = load_logs(&history.logs, &mut &[][..])?;
            let blobs = logs.iter().flat_map(|log| log.log.list_blobs());
            summary.new_segments.extend(blobs.cloned());
            recorder.inherited.extend(logs);
        }
        Ok(())
    }
}
