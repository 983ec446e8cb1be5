//! Turns the surviving log of each region into the states of one balanced cut.
//!
//! Invariant: regions that hold all their commits already form a consistent cut, and get no
//! adjustment. Every unit that a missing commit has duplicated or lost is logged as a source or a sink
//! with [`SALVAGE_REASON`]. The result has passed an audit. See `journal/salvage.md`.

mod accounts;
mod lineage;
mod links;
mod regions;
mod totals;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::lineage::{HistoryRange, SalvageRecord};
use crate::audit::{Violation, audit_cut};
use crate::sign::Sign;
use crate::world::{RegionSet, WorldTopology};
use crate::{
    AccountId, AccountPointer, OfferId, QuantityDefinition, QuantityId, RegionId, RegionState,
    TickRate, TopologyStep,
};

/// The reason of the sources and sinks of every [`Adjustment`].
pub const SALVAGE_REASON: &str = "salvage";

/// The log of one replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegionLog {
    /// The state after the records that the replica knows to be committed.
    pub snapshot: Bytes,
    /// The blobs that `snapshot` refers to. They travel separately.
    #[serde(skip)]
    pub blobs: Vec<zinc_flux_blob::Blob>,
    /// The index and contents of each later record.
    pub records: Vec<(u64, Bytes)>,
}

impl RegionLog {
    /// Decodes the snapshot.
    pub fn decode_state(&self) -> std::result::Result<RegionState, crate::DecodeError> {
        RegionState::decode_with_blobs(&zinc_flux_blob::Snapshot {
            data: self.snapshot.clone(),
            blobs: self.blobs.clone(),
        })
    }
}

/// The surviving logs, and what the directory knows about their regions.
#[derive(Clone, Debug, Default)]
pub struct SalvageInput {
    /// The most recent log of each region that has a replica.
    pub logs: BTreeMap<RegionId, RegionLog>,
    /// The regions that may have commits which their log lacks, including those without a log.
    pub damaged_regions: BTreeSet<RegionId>,
    /// The regions that the directory lists, each with its cell count and tick rate if those are known.
    pub listed_regions: BTreeMap<RegionId, Option<(u32, TickRate)>>,
    /// The regions whose removal the directory has completed.
    pub removed_regions: RegionSet,
    /// The heir of each removed region that has a log, if the directory still knows it.
    pub heirs: BTreeMap<RegionId, RegionId>,
    /// The directory's quantities, each with its default escrow bound.
    pub registry: Vec<(QuantityDefinition, u64)>,
    /// The world's initial total of each quantity.
    pub initial_totals: Option<Vec<u128>>,
    /// The directory's topology version.
    pub topology_version: u64,
    /// The incomplete additions, in their order.
    pub additions: Vec<PendingAddition>,
    /// The surviving entries of the account registry. They only name lost accounts.
    pub registered_accounts: Vec<RegisteredAccount>,
}

/// An entry of the account registry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RegisteredAccount {
    /// The ID.
    pub account: AccountId,
    /// Where its forwarding records begin.
    pub pointer: AccountPointer,
    /// Whether the entry is still the grant to create the account, which may be unused.
    pub is_grant: bool,
}

/// An addition of regions or borders that the directory has accepted and not completed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PendingAddition {
    /// The topology version of the change.
    pub version: u64,
    /// The added regions.
    pub regions: Vec<RegionId>,
    /// Whether the directory has recorded that all of them are replicated.
    pub is_staged: bool,
    /// Every step of the change, in order. A region ignores those that it has executed.
    pub steps: Vec<(RegionId, TopologyStep)>,
}

/// The result of [`reconcile_logs`].
#[derive(Debug)]
pub struct SalvagedCut {
    /// The regions of the cut.
    pub states: BTreeMap<RegionId, RegionState>,
    /// Their borders, and the removed regions.
    pub topology: WorldTopology,
    /// Every quantity that the directory or a region knows, with its default escrow bound.
    pub registry: Vec<(QuantityDefinition, u64)>,
    /// The versions of the pending additions that the cut includes.
    pub completed_additions: Vec<u64>,
    /// What differs from the logs.
    pub adjustments: Vec<Adjustment>,
}

/// One consequence of a missing commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Adjustment {
    /// The region that was changed, and that logs the units.
    pub region: RegionId,
    /// What was changed.
    pub cause: AdjustmentCause,
    /// The duplicated units, which are logged as a source.
    pub sources: BTreeMap<QuantityId, u128>,
    /// The lost units, which are logged as a sink.
    pub sinks: BTreeMap<QuantityId, u128>,
}

/// The kinds of [`Adjustment`]. Each message continues the name of the adjustment's region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum AdjustmentCause {
    #[error("its link to region {peer} was halted, or its two ends differed")]
    Link { peer: RegionId, was_halted: bool },
    #[error("its border with region {peer} had no other end, and was removed")]
    UnpairedBorder { peer: RegionId },
    #[error("its outdated copy of account {account} was deleted; region {holder} has a later one")]
    OutdatedAccount {
        account: AccountId,
        holder: RegionId,
    },
    #[error("account {account}, which it had sent to region {receiver}, exists nowhere")]
    LostAccount {
        account: AccountId,
        receiver: RegionId,
    },
    #[error(
        "the stored entries of account {account} are unreadable, and were deleted; its balances and offers remain"
    )]
    LostAccountState { account: AccountId },
    #[error(
        "a segment of its account history is unreadable, so its unarchived entries were deleted"
    )]
    LostHistory,
    #[error(
        "account {account}, which the registry says it {}, exists nowhere",
        if *is_grant { "may have created" } else { "had received" }
    )]
    LostRegisteredAccount { account: AccountId, is_grant: bool },
    #[error("offer {offer} of account {account} exists nowhere, and ends as offer_lost")]
    LostOffer { account: AccountId, offer: OfferId },
    #[error("it has no replica, and restarts empty")]
    EmptyRegion,
    #[error("it has no replica, and its size is unknown, so it was removed")]
    MissingRegion,
    #[error("it had been removed, so its outdated replica was ignored")]
    RemovedRegion,
    #[error("its heir lacks its contents, so its removal was undone")]
    RevivedRegion,
    #[error("it could not execute a step of topology change {version}")]
    IncompleteAddition { version: u64 },
    #[error("it logs the world's duplicated and lost transfers, offers and distant carries")]
    Deliveries,
    #[error("it logs the world's unmatched flow over borders that no longer exist")]
    FormerBorders,
    #[error("it logs the initial contents of lost or duplicated regions")]
    InitialTotals,
}

/// Why the logs give no balanced cut.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum ReconcileLogsError {
    #[error("no region has a replica")]
    NoRegion,
    #[error("the log of region {region} is unusable: {cause}")]
    InvalidLog { region: RegionId, cause: String },
    #[error("quantity {quantity} is {name:?} in region {region}, but {other_name:?} elsewhere")]
    QuantityConflict {
        region: RegionId,
        quantity: QuantityId,
        name: String,
        other_name: String,
    },
    #[error(
        "the counters of quantity {quantity} on the link from region {from} to {to} differ by more than an escrow can hold"
    )]
    AmbiguousLanes {
        from: RegionId,
        to: RegionId,
        quantity: QuantityId,
    },
    #[error("region {region} cannot take back account {account}: {cause}")]
    UnreturnableAccount {
        region: RegionId,
        account: AccountId,
        cause: String,
    },
    #[error("the reconciled regions fail their audit: {0}")]
    Unbalanced(Violation),
}

type Result<T> = std::result::Result<T, ReconcileLogsError>;

/// The states while they are reconciled.
struct Reconciler {
    states: BTreeMap<RegionId, RegionState>,
    /// Those of the input, and those that a neighbor's link shows to be outdated.
    damaged_regions: BTreeSet<RegionId>,
    adjustments: Vec<Adjustment>,
}

/// Returns a balanced cut of the regions in `input`. It is a pure function.
pub fn reconcile_logs(input: SalvageInput) -> Result<SalvagedCut> {
    let mut reconciler = Reconciler {
        states: BTreeMap::new(),
        damaged_regions: input.damaged_regions.clone(),
        adjustments: Vec::new(),
    };
    reconciler.replay_logs(&input)?;
    let registry = reconciler.merge_registries(&input.registry)?;
    let mut removed_regions = input.removed_regions.clone();
    reconciler.drop_inherited_regions(&input, &mut removed_regions);
    let completed_additions = reconciler.complete_additions(&input)?;
    reconciler.drop_staged_regions(&input);
    reconciler.settle_regions(&registry)?;
    reconciler.replace_missing_regions(&input, &registry, &mut removed_regions)?;

    let build_topology = |states: &BTreeMap<RegionId, RegionState>| {
        let outlines = Vec::from_iter(states.values().map(RegionState::get_outline));
        WorldTopology::from_cut(input.topology_version, removed_regions.clone(), &outlines)
    };
    let topology = build_topology(&reconciler.states);
    let mut links = reconciler.find_faulty_links();
    reconciler.release_applied_deliveries(&topology);
    reconciler.deduplicate_accounts(&input, &mut links);
    reconciler.repair_links(&links)?;
    reconciler.balance_world(input.initial_totals.as_deref());
    let topology = build_topology(&reconciler.states);
    reconciler.end_lost_offers(&topology);
    for (&region, state) in &mut reconciler.states {
        // A restore drops it.
        state.drop_feed_overflow();
        (state.find_tail_accounts()).map_err(|error| ReconcileLogsError::InvalidLog {
            region,
            cause: error.to_string(),
        })?;
    }

    let states = reconciler.states.values();
    let reports = Vec::from_iter(states.map(|state| Some(state.build_cut_report())));
    if let Some(violation) = audit_cut(0, &reports, &[]).violations.into_iter().next() {
        return Err(ReconcileLogsError::Unbalanced(violation));
    }
    Ok(SalvagedCut {
        states: reconciler.states,
        topology,
        registry,
        completed_additions,
        adjustments: reconciler.adjustments,
    })
}

impl Reconciler {
    fn get_state_mut(&mut self, region: RegionId) -> &mut RegionState {
        (self.states.get_mut(&region)).expect("the region was read from `states`")
    }

    /// Records an adjustment of `region`. Its positive `surpluses` are logged as sources, and its
    /// negative ones as sinks. The caller changes the other side of the region's balance equation.
    fn log_adjustment(
        &mut self,
        region: RegionId,
        cause: AdjustmentCause,
        surpluses: impl IntoIterator<Item = (usize, i128)>,
    ) {
        let (mut sources, mut sinks) = (BTreeMap::new(), BTreeMap::new());
        for (quantity, surplus) in surpluses.into_iter().filter(|&(_, surplus)| surplus != 0) {
            let (quantity, units) = (QuantityId(quantity as u16), surplus.unsigned_abs());
            let (sign, totals) = match surplus > 0 {
                true => (Sign::Credit, &mut sources),
                false => (Sign::Debit, &mut sinks),
            };
            let total: &mut u128 = totals.entry(quantity).or_default();
            *total = total.wrapping_add(units);
            (self.get_state_mut(region).reasons).add_total(SALVAGE_REASON, quantity, sign, units);
        }
        self.adjustments.push(Adjustment {
            region,
            cause,
            sources,
            sinks,
        });
    }
}

/// Iterates over each quantity with its element of `totals` minus that of `other_totals`.
fn subtract_totals<'a>(
    totals: &'a [u128],
    other_totals: &'a [u128],
) -> impl Iterator<Item = (usize, i128)> + 'a {
    let get_total = |totals: &[u128], quantity| totals.get(quantity).copied().unwrap_or(0);
    (0..totals.len().max(other_totals.len())).map(move |quantity| {
        let (total, other) = (
            get_total(totals, quantity),
            get_total(other_totals, quantity),
        );
        (quantity, u128::wrapping_sub(total, other).cast_signed())
    })
}
