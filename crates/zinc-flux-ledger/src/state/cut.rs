//! A region's part of a consistent cut.
//!
//! Invariant: cut `e` is the state at the first marker with an epoch of at least `e`. A leader logs
//! that marker before it uses any message from a region that has passed its own (Lai-Yang).

use std::collections::VecDeque;
use std::ops::{Deref, RangeInclusive};
use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};

use super::lazy_snapshot::LazySnapshot;
use super::{AccountTable, RecordError, RegionState};
use crate::audit::{CutContents, CutReport, InboundCut, OutboundCut, add_totals};
use crate::codec::DecodeError;
use crate::limits::{MAX_CUT_COUNT, MAX_CUT_SNAPSHOT_COUNT};
use crate::sign::{Sign, add_to_totals};
use crate::{QuantityId, RegionId};

/// The request for a cut. It travels with every frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutMarker {
    /// The increasing number of the cut, from 1.
    pub epoch: u64,
    /// Whether replicas retain a snapshot, for an export or a backup, besides the report.
    pub retains_state: bool,
}

type Recount = Box<dyn FnOnce() -> CutReport + Send>;

/// A region with more accounts recounts them when its report is first used.
const MAX_EAGER_ACCOUNT_COUNT: usize = 256;

/// A report whose accounts may still have to be recounted. Dereferencing it does that, on any thread,
/// and releases them. Clones share the result.
#[derive(Clone, Debug)]
pub struct LazyReport(Arc<LazyLock<CutReport, Recount>>);

impl LazyReport {
    /// Returns whether dereferencing the report takes no time.
    pub fn is_ready(&self) -> bool {
        LazyLock::get(&self.0).is_some()
    }
}

impl Deref for LazyReport {
    type Target = CutReport;

    fn deref(&self) -> &CutReport {
        &self.0
    }
}

impl PartialEq for LazyReport {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for LazyReport {}

/// Adds the balances and the received offers of `accounts` to `report`. Returns the number of balances.
fn add_accounts(report: &mut CutReport, accounts: &AccountTable) -> usize {
    let totals = accounts.recount(|_, offers| {
        let units = (offers.get_received().values()).flat_map(|offer| offer.give.list_units());
        add_to_totals(&mut report.held_totals, Sign::Credit, units);
    });
    add_totals(&mut report.account_totals, &totals.balances);
    debug_assert_eq!(totals.account_count, accounts.len(), "the account count");
    totals.balance_count
}

/// What a replica retained at one marker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cut {
    /// The recomputed sums and the link totals.
    pub report: LazyReport,
    /// The epoch of the marker.
    epoch: u64,
    /// The ID of the border with each neighbor. Backups store `report` without them.
    pub border_ids: Vec<(RegionId, u64)>,
    /// The snapshot at the marker, if it was requested and has not been released.
    pub snapshot: Option<LazySnapshot>,
    /// The epoch of the previous marker. This marker serves every later epoch up to its own.
    previous_epoch: u64,
    /// The position of the snapshot's latest read among those of this replica, if it has had one.
    read_number: Option<u64>,
}

impl Cut {
    fn serves_epoch(&self, epoch: u64) -> bool {
        self.previous_epoch < epoch && epoch <= self.epoch
    }
}

/// Why a replica cannot report a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum CutError {
    #[error("the marker of epoch {epoch} has not committed; the region is at epoch {region_epoch}")]
    NotReached { epoch: u64, region_epoch: u64 },
    #[error("the cut at epoch {epoch} is no longer retained")]
    Evicted { epoch: u64 },
}

/// The recent cuts of one replica. Snapshots omit them.
#[derive(Clone, Debug, Default)]
pub(crate) struct RetainedCuts {
    cuts: VecDeque<Cut>,
    omits_snapshots: bool,
    read_count: u64,
}

impl RetainedCuts {
    /// An audit never evicts a snapshot, because a download may outlast any number of audits. Those
    /// that have been read go first, so that an archiver's cuts do not evict that of a slow backup.
    fn push_cut(&mut self, cut: Cut) {
        self.cuts.push_back(cut);
        let snapshot_count = self.cuts.iter().flat_map(|cut| &cut.snapshot).count();
        if snapshot_count > MAX_CUT_SNAPSHOT_COUNT
            && let Some(cut) = (self.cuts.iter_mut().filter(|cut| cut.snapshot.is_some()))
                .min_by_key(|cut| cut.read_number.unwrap_or(u64::MAX))
        {
            cut.snapshot = None;
        }
        let first_recent_epoch = self.cuts[self.cuts.len().saturating_sub(MAX_CUT_COUNT)].epoch;
        self.cuts
            .retain(|cut| cut.snapshot.is_some() || cut.epoch >= first_recent_epoch);
    }

    fn find_cut(&self, epoch: u64) -> Result<&Cut, CutError> {
        (self.cuts.iter())
            .find(|cut| cut.serves_epoch(epoch))
            .ok_or(CutError::Evicted { epoch })
    }

    fn measure_snapshots(&self) -> usize {
        self.cuts
            .iter()
            .flat_map(|cut| &cut.snapshot)
            .map(LazySnapshot::estimate_bytes)
            .sum()
    }

    fn release_snapshots(&mut self, last_epoch: u64) {
        for cut in self.cuts.iter_mut().filter(|cut| cut.epoch <= last_epoch) {
            cut.snapshot = None;
        }
    }
}

impl RegionState {
    /// Returns the epoch of the latest committed marker, or 0.
    pub fn get_epoch(&self) -> u64 {
        self.marker.epoch
    }

    /// Returns the cut at `epoch`.
    pub fn get_cut(&self, epoch: u64) -> Result<&Cut, CutError> {
        if epoch > self.marker.epoch {
            return Err(CutError::NotReached {
                epoch,
                region_epoch: self.marker.epoch,
            });
        }
        self.cuts.find_cut(epoch)
    }

    /// Iterates over the reports of the retained cuts.
    pub fn list_cut_reports(&self) -> impl Iterator<Item = &LazyReport> {
        self.cuts.cuts.iter().map(|cut| &cut.report)
    }

    /// Iterates over the retained snapshots, oldest first, each with the epochs that it serves.
    pub fn list_cut_snapshots(&self) -> impl Iterator<Item = (RangeInclusive<u64>, &LazySnapshot)> {
        (self.cuts.cuts.iter())
            .filter_map(|cut| Some((cut.previous_epoch + 1..=cut.epoch, cut.snapshot.as_ref()?)))
    }

    /// Returns the approximate size of the retained cut snapshots.
    pub fn get_cut_snapshot_bytes(&self) -> usize {
        self.cuts.measure_snapshots()
    }

    /// Sets whether later markers retain only their report, even if they request a snapshot.
    pub fn set_omits_cut_snapshots(&mut self, omits_cut_snapshots: bool) {
        self.cuts.omits_snapshots = omits_cut_snapshots;
    }

    /// Records that the snapshot of the cut at `epoch` is being read.
    pub fn record_cut_read(&mut self, epoch: u64) {
        let cuts = &mut self.cuts;
        cuts.read_count += 1;
        if let Some(cut) = cuts.cuts.iter_mut().find(|cut| cut.serves_epoch(epoch)) {
            cut.read_number = Some(cuts.read_count);
        }
    }

    /// Frees the retained snapshots of the markers up to `last_epoch`. Recent reports remain.
    pub fn release_cut_snapshots(&mut self, last_epoch: u64) {
        self.cuts.release_snapshots(last_epoch);
    }

    /// Decodes a [`Cut::snapshot`], and checks that the cells of each quantity hold its total.
    ///
    /// A cut has no unlogged flow, so the writes since its checkpoints are exact modulo 2^64. They
    /// are folded into the cells, because in format 2 they can exceed the signed range.
    pub fn decode_cut_snapshot(snapshot: &[u8]) -> Result<Self, DecodeError> {
        Self::decode_snapshot(snapshot)?.settle_cut()
    }

    /// Like [`decode_cut_snapshot`](Self::decode_cut_snapshot), for blobs that may be in a file.
    pub fn decode_cut_with_blobs(snapshot: &zinc_flux_blob::Snapshot) -> Result<Self, DecodeError> {
        Self::decode_with_blobs(snapshot)?.settle_cut()
    }

    fn settle_cut(mut self) -> Result<Self, DecodeError> {
        let result = self.fields.settle_fields(&self.links);
        result.map_err(|_| DecodeError::UnbalancedCells { region: self.id })?;
        Ok(self)
    }

    /// Returns the raw balances of this state. For an export, decode a [`Cut::snapshot`] first.
    pub fn get_cut_contents(&self) -> CutContents {
        let accounts = self.accounts.get_table().scan(..).map(|(id, account)| {
            let balances = account
                .balances
                .iter()
                .map(|(&quantity, &balance)| (quantity, balance));
            (id.to_string(), balances.collect())
        });
        CutContents {
            cells: (0..)
                .map_while(|id| self.get_cells(QuantityId(id)))
                .collect(),
            accounts: accounts.collect(),
        }
    }

    /// Recomputes the sums of this state from its cells and accounts.
    pub fn build_cut_report(&self) -> CutReport {
        CutReport::clone(&self.capture_cut_report())
    }

    /// Like [`build_cut_report`](Self::build_cut_report), but takes no time per account until the result
    /// is used.
    pub fn capture_cut_report(&self) -> LazyReport {
        self.defer_recount(self.begin_cut_report())
    }

    fn defer_recount(&self, mut report: CutReport) -> LazyReport {
        let (accounts, expected_count) = (
            self.get_accounts().clone(),
            self.accounts.get_balance_count(),
        );
        let is_small = accounts.len() <= MAX_EAGER_ACCOUNT_COUNT && !accounts.has_packed_pages();
        let recount = move || {
            let balance_count = add_accounts(&mut report, &accounts);
            debug_assert_eq!(balance_count, expected_count, "the balance count");
            report
        };
        let report = LazyReport(Arc::new(LazyLock::new(Box::new(recount))));
        if is_small {
            LazyLock::force(&report.0);
        }
        report
    }

    /// Returns the report of this state as if it had no accounts.
    pub(super) fn begin_cut_report(&self) -> CutReport {
        let outbound = self.links.iter().map(|link| OutboundCut {
            to: link.peer,
            sequence: link.outbound.counters.sequence,
            totals: link.outbound.counters.sum_totals(),
            parcel_totals: link.outbound.counters.parcel_totals.clone(),
            bounds: link.bounds_at_send.clone(),
            is_halted: link.outbound.halt_cause.is_some(),
        });
        let inbound = self.links.iter().map(|link| InboundCut {
            from: link.peer,
            sequence: link.inbound.counters.sequence,
            totals: link.inbound.counters.sum_totals(),
            parcel_totals: link.inbound.counters.parcel_totals.clone(),
            is_halted: link.inbound.halt_cause.is_some(),
        });
        CutReport {
            region: self.id,
            epoch: self.marker.epoch,
            tick: self.tick,
            cell_totals: self.fields.sum_cells(&self.links),
            account_totals: vec![0; self.quantities.len()],
            held_totals: self.sum_held_units(),
            deliveries: self.deliveries.build_cut(),
            initial_totals: self.initial_totals.clone(),
            reason_totals: self.reasons.list_totals().collect(),
            outbound: outbound.collect(),
            inbound: inbound.collect(),
            topology: self.build_topology_cut(),
        }
    }

    /// Advances to `marker` and retains its cut.
    pub(super) fn take_cut(&mut self, marker: CutMarker) -> Result<(), RecordError> {
        let previous_epoch = std::mem::replace(&mut self.marker, marker).epoch;
        let snapshot = (marker.retains_state && !self.cuts.omits_snapshots)
            .then(|| self.capture_cut_snapshot());
        let report = self.begin_cut_report();
        self.fields.check_totals(&report.cell_totals)?;
        self.cuts.push_cut(Cut {
            report: self.defer_recount(report),
            epoch: marker.epoch,
            border_ids: (self.links.iter().map(|link| (link.peer, link.border_id))).collect(),
            snapshot,
            previous_epoch,
            read_number: None,
        });
        Ok(())
    }

    fn sum_held_units(&self) -> Vec<u128> {
        let messages = self.held_messages.get_messages().values();
        let units = messages.flat_map(|message| message.assets.list_units());
        let mut totals = Vec::new();
        add_to_totals(&mut totals, Sign::Credit, units);
        totals
    }
}
