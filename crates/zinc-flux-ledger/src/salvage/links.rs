//! Finds the links whose two ends disagree, and makes the sender's end continue the receiver's.
//!
//! Invariant: only the sender's counters change, and it logs their difference. What an outdated
//! receiver has not applied is in escrow again.

use std::collections::BTreeMap;

use super::{AdjustmentCause, ReconcileLogsError, Reconciler, Result, subtract_totals};
use crate::audit::add_totals;
use crate::limits::MAX_ESCROW_BOUND;
use crate::sign::Sign;
use crate::state::{Link, Parcel};
use crate::{AccountId, LinkCounters, QuantityId, RegionId, RegionState};

/// The links that need a repair, by sender and receiver.
pub(super) type FaultyLinks = BTreeMap<(RegionId, RegionId), FaultyLink>;

pub(super) struct FaultyLink {
    /// Whether the receiver has the same border.
    pub is_paired: bool,
    /// The retained parcels that are still to be credited, by their index in the sender's queue.
    pub parcels: BTreeMap<usize, Parcel>,
}

/// Returns the other end of `link`, which belongs to `region`. The relation is symmetric.
pub(super) fn find_other_end<'a>(
    states: &'a BTreeMap<RegionId, RegionState>,
    region: RegionId,
    link: &Link,
) -> Option<&'a Link> {
    let mut links = states.get(&link.peer)?.links.iter();
    links.find(|end| {
        (end.peer, end.border_id) == (region, link.border_id)
            && (&end.peer_cells, &end.local_cells) == (&link.local_cells, &link.peer_cells)
    })
}

/// Returns the retained parcels of `link` above `sequence`, by their index in its queue.
pub(super) fn collect_parcels(link: &Link, sequence: u64) -> BTreeMap<usize, Parcel> {
    let parcels = link.parcels.iter().enumerate();
    let parcels = parcels.filter(|(_, parcel)| parcel.sequence > sequence);
    (parcels.map(|(index, parcel)| (index, parcel.clone()))).collect()
}

/// Returns whether `applied` counts exactly the parcels that `link` has sent up to its sequence number.
fn has_equal_parcels(link: &Link, applied: &LinkCounters) -> bool {
    let mut sent = LinkCounters {
        parcel_totals: link.outbound.counters.parcel_totals.clone(),
        parcel_digest: link.outbound.counters.parcel_digest,
        ..LinkCounters::default()
    };
    for parcel in (link.parcels.iter()).filter(|parcel| parcel.sequence > applied.sequence) {
        sent.count_parcel(parcel, Sign::Debit);
    }
    sent.parcel_digest == applied.parcel_digest
        && subtract_totals(&sent.parcel_totals, &applied.parcel_totals).all(|(_, units)| units == 0)
}

/// Returns whether the lanes of `link` hold an escrow that its sends since `applied` can explain.
fn has_valid_escrow(link: &Link, applied: &LinkCounters) -> bool {
    let sent = &link.outbound.counters;
    let mut bounds = link.bounds_at_send.iter().enumerate();
    bounds.all(|(quantity, &bound)| {
        let bound = u128::from(if sent.sequence == applied.sequence {
            0
        } else {
            bound
        });
        let get_lane = |lanes: Option<&[u64]>, pair: usize| lanes.map_or(0, |lanes| lanes[pair]);
        let lanes = [sent, applied].map(|counters| counters.get_lanes(quantity));
        let escrow: u128 = (0..link.get_pair_count())
            .map(|pair| u128::from(get_lane(lanes[0], pair).wrapping_sub(get_lane(lanes[1], pair))))
            .sum();
        let total = (sent.get_lane_total(quantity)).wrapping_sub(applied.get_lane_total(quantity));
        escrow <= bound && escrow == total
    })
}

fn is_halted(link: &Link, other_end: &Link) -> bool {
    link.outbound.halt_cause.is_some() || other_end.inbound.halt_cause.is_some()
}

impl Reconciler {
    /// Also marks the ends of those links as damaged, if neither is yet.
    pub(super) fn find_faulty_links(&mut self) -> FaultyLinks {
        let (mut faulty_links, mut outdated_regions) = (FaultyLinks::new(), Vec::<RegionId>::new());
        for (&region, state) in &self.states {
            for link in &state.links {
                let ends = [region, link.peer];
                let has_damaged_end = ends.iter().any(|id| self.damaged_regions.contains(id));
                let other_end = find_other_end(&self.states, region, link);
                let mut applied_sequence = 0;
                if let Some(other_end) = other_end {
                    let applied = &other_end.inbound.counters;
                    let is_sender_behind = link.outbound.counters.sequence < applied.sequence;
                    let is_receiver_behind = applied.sequence < link.acknowledged_sequence;
                    if has_equal_parcels(link, applied) {
                        if !(is_sender_behind || is_receiver_behind || is_halted(link, other_end))
                            && has_valid_escrow(link, applied)
                        {
                            continue;
                        }
                        applied_sequence = applied.sequence;
                    }
                    outdated_regions.extend(match (is_sender_behind, is_receiver_behind) {
                        (true, _) => &ends[..1],
                        (_, true) => &ends[1..],
                        _ if has_damaged_end => &[][..],
                        _ => &ends[..],
                    });
                } else if link.is_closed && !has_damaged_end && self.has_retired_end(region, link) {
                    applied_sequence = u64::MAX;
                }
                let faulty_link = FaultyLink {
                    is_paired: other_end.is_some(),
                    parcels: collect_parcels(link, applied_sequence),
                };
                faulty_links.insert((region, link.peer), faulty_link);
            }
        }
        self.damaged_regions.extend(outdated_regions);
        faulty_links
    }

    /// Returns whether the neighbor is in the change that closed `link` of `region`, or has completed it.
    fn has_retired_end(&self, region: RegionId, link: &Link) -> bool {
        let version = self.states[&region].get_step_version();
        (self.states.get(&link.peer)).is_none_or(|peer| peer.get_step_version() >= version)
    }

    pub(super) fn repair_links(&mut self, links: &FaultyLinks) -> Result<()> {
        for (&(from, to), link) in links {
            match link.is_paired {
                true => self.repair_link(from, to, &link.parcels)?,
                false => self.retire_link(from, to, &link.parcels)?,
            }
        }
        Ok(())
    }

    fn get_link_index(&self, region: RegionId, peer: RegionId) -> usize {
        let link = self.states[&region].find_link(peer);
        link.expect("the region has the faulty link").0.into()
    }

    /// Sends `parcels` again, under one sequence number above those of both ends.
    fn repair_link(
        &mut self,
        from: RegionId,
        to: RegionId,
        parcels: &BTreeMap<usize, Parcel>,
    ) -> Result<()> {
        let (index, other_index) = (self.get_link_index(from, to), self.get_link_index(to, from));
        let mut link = self.states[&from].links[index].clone();
        let other_end = &mut self.get_state_mut(to).links[other_index];
        let was_halted = is_halted(&link, other_end);
        (link.outbound.halt_cause, other_end.inbound.halt_cause) = (None, None);
        let (applied, old) = (&other_end.inbound.counters, link.outbound.counters.clone());
        raise_lanes(&mut link, applied).map_err(|quantity| ReconcileLogsError::AmbiguousLanes {
            from,
            to,
            quantity,
        })?;

        let sent = &mut link.outbound.counters;
        let lane_sources = Vec::from_iter(subtract_totals(&sent.sum_totals(), &old.sum_totals()));
        sent.sequence = sent.sequence.max(applied.sequence).wrapping_add(1);
        (sent.parcel_totals, sent.parcel_digest) =
            (applied.parcel_totals.clone(), applied.parcel_digest);
        link.parcels = parcels.values().cloned().collect();
        for parcel in &mut link.parcels {
            parcel.sequence = sent.sequence;
            sent.count_parcel(parcel, Sign::Credit);
        }
        let parcel_surpluses =
            Vec::from_iter(subtract_totals(&sent.parcel_totals, &old.parcel_totals));
        link.acknowledged_sequence = applied.sequence;
        link.recount_parcel_bytes();

        let state = self.get_state_mut(from);
        (state.fields).rewrite_counters(&mut state.links, |links| links[index] = link);
        let cause = AdjustmentCause::Link {
            peer: to,
            was_halted,
        };
        let surpluses = lane_sources.into_iter().chain(parcel_surpluses);
        self.log_adjustment(from, cause, surpluses);
        Ok(())
    }

    /// Removes the border's only end, and takes back its `parcels`. Its totals join the retired ones.
    fn retire_link(
        &mut self,
        region: RegionId,
        peer: RegionId,
        parcels: &BTreeMap<usize, Parcel>,
    ) -> Result<()> {
        let index = self.get_link_index(region, peer);
        let is_damaged = [region, peer].map(|id| self.damaged_regions.contains(&id));
        let state = self.get_state_mut(region);
        let mut link = state.fields.remove_link(&mut state.links, index);
        for parcel in parcels.values() {
            return_account(state, parcel.account_id, parcel)?;
            link.outbound.counters.count_parcel(parcel, Sign::Debit);
        }
        state.topology.link_version += 1;
        let totals = &mut state.topology.retired_totals;
        add_totals(&mut totals.sent, &link.outbound.counters.sum_totals());
        add_totals(&mut totals.applied, &link.inbound.counters.sum_totals());
        // A border is closed while it is added or removed.
        if !link.is_closed || !parcels.is_empty() || is_damaged.contains(&true) {
            self.log_adjustment(region, AdjustmentCause::UnpairedBorder { peer }, []);
        }
        Ok(())
    }
}

fn return_account(state: &mut RegionState, account: AccountId, parcel: &Parcel) -> Result<()> {
    let result = state.credit_account(account, &parcel.account, parcel.state_version);
    (result.map(drop)).map_err(|refusal| ReconcileLogsError::UnreturnableAccount {
        region: state.id,
        account,
        cause: refusal.to_string(),
    })
}

/// Raises each outbound lane of `link` to at least the one of `applied`, and recounts the escrow. Fails
/// with a quantity whose wrapping counters do not show which end is ahead.
fn raise_lanes(link: &mut Link, applied: &LinkCounters) -> std::result::Result<(), QuantityId> {
    let sent = &mut link.outbound.counters;
    for (quantity, bound) in link.bounds_at_send.iter_mut().enumerate() {
        let applied_lanes = applied.get_lanes(quantity);
        if applied_lanes.is_none() && sent.get_lanes(quantity).is_none() {
            continue;
        }
        let (row, lanes) = sent.lanes.get_or_insert_row(quantity);
        let mut escrow = 0;
        for (pair, sent_units) in lanes.iter_mut().enumerate() {
            let applied_units = applied_lanes.map_or(0, |lanes| lanes[pair]);
            let difference = sent_units.wrapping_sub(applied_units).cast_signed();
            if difference < 0 {
                row.total = row.total.wrapping_add(difference.unsigned_abs().into());
                *sent_units = applied_units;
            } else {
                escrow += u128::from(difference.unsigned_abs());
            }
        }
        if escrow != row.total.wrapping_sub(applied.get_lane_total(quantity))
            || escrow > MAX_ESCROW_BOUND.into()
        {
            return Err(QuantityId(quantity as u16));
        }
        row.escrow = escrow as u64;
        *bound = row.escrow.max(*bound);
    }
    Ok(())
}
