//! Decides which regions the salvaged world has, and brings each to the state of a cut.
//!
//! Invariant: the contents of a region appear once: in the region, or in its heir.

use std::collections::BTreeSet;

use super::{
    AdjustmentCause, PendingAddition, ReconcileLogsError, Reconciler, RegionLog, Result,
    SalvageInput, subtract_totals,
};
use crate::state::Link;
use crate::world::RegionSet;
use crate::{
    AccountId, CutMarker, LedgerConfig, LinkDefinition, QuantityDefinition, QuantityId,
    RegionDefinition, RegionId, RegionLeader, RegionPhase, RegionState, StepAction, TickRate,
    TopologyStep,
};

type Registry = Vec<(QuantityDefinition, u64)>;

fn build_log_error(region: RegionId, cause: impl ToString) -> ReconcileLogsError {
    let cause = cause.to_string();
    ReconcileLogsError::InvalidLog { region, cause }
}

fn replay_log(region: RegionId, log: &RegionLog, is_damaged: bool) -> Result<RegionState> {
    let mut state = log
        .decode_state()
        .map_err(|error| build_log_error(region, error))?;
    if state.get_id() != region {
        let cause = format!("it holds region {}", state.get_id());
        return Err(build_log_error(region, cause));
    }
    state.set_omits_cut_snapshots(true);
    // The missing commits may have used the numbers of these records for other commands.
    if is_damaged && !log.records.is_empty() {
        state.mark_tail_start();
    }
    for (index, record) in &log.records {
        (state.apply_record(*index, record))
            .map_err(|error| build_log_error(region, format!("record {index}: {error}")))?;
    }
    Ok(state)
}

/// Applies the first record of a new leader of `state`, including what `write` appends to it.
fn apply_leader_record<T>(
    state: &mut RegionState,
    write: impl FnOnce(&mut RegionLeader) -> T,
) -> Result<T> {
    let mut leader = RegionLeader::new(state, LedgerConfig::default());
    let output = write(&mut leader);
    if let Some(record) = leader.take_record() {
        let index = state.get_applied_index().saturating_add(1);
        (state.apply_record(index, &record)).map_err(|error| build_log_error(state.id, error))?;
    }
    Ok(output)
}

fn is_staged(state: &RegionState) -> bool {
    matches!(state.get_phase(), RegionPhase::Staged { .. })
}

impl Reconciler {
    pub(super) fn replay_logs(&mut self, input: &SalvageInput) -> Result<()> {
        for (&region, log) in &input.logs {
            let state = replay_log(region, log, self.damaged_regions.contains(&region))?;
            self.states.insert(region, state);
        }
        Ok(())
    }

    /// Returns the longest quantity registry, of which every other must be a prefix.
    pub(super) fn merge_registries(&self, directory_registry: &Registry) -> Result<Registry> {
        let mut registry = directory_registry.clone();
        for (&region, state) in &self.states {
            let names = registry.iter().map(|(definition, _)| &definition.name);
            for (index, (other_name, own)) in names.zip(state.get_quantities()).enumerate() {
                if own.name != *other_name {
                    return Err(ReconcileLogsError::QuantityConflict {
                        region,
                        quantity: QuantityId(index as u16),
                        name: own.name.clone(),
                        other_name: other_name.clone(),
                    });
                }
            }
            registry.extend(state.list_registry().into_iter().skip(registry.len()));
        }
        Ok(registry)
    }

    /// Drops the replicas of removed regions, unless their heir lacks their contents.
    pub(super) fn drop_inherited_regions(
        &mut self,
        input: &SalvageInput,
        removed_regions: &mut RegionSet,
    ) {
        let mut inherited_regions = RegionSet::default();
        for state in self.states.values() {
            inherited_regions.insert_all(&state.list_inherited_regions());
        }
        removed_regions.insert_all(&inherited_regions);
        for region in Vec::from_iter(self.states.keys().copied()) {
            let is_sealed = self.states[&region].get_phase() == RegionPhase::Sealed;
            let is_damaged = self.damaged_regions.contains(&region);
            let is_removed = input.removed_regions.contains(region);
            let is_inherited = inherited_regions.contains(region);
            // Format 2 could give the ID of an inherited region to a new one.
            let has_reused_id = !is_sealed && !is_removed && !is_damaged;
            // An heir of format 2 does not list all of its inheritances.
            let has_complete_heir = match input.heirs.get(&region) {
                Some(heir) => !self.damaged_regions.contains(heir),
                None => (self.damaged_regions.iter()).all(|&id| input.removed_regions.contains(id)),
            };
            if (is_inherited && !has_reused_id) || (is_removed && has_complete_heir) {
                self.states.remove(&region);
                self.damaged_regions.remove(&region);
                // A node that was down during the removal has an outdated replica, and no quorum.
                if !is_sealed && !is_damaged {
                    self.log_adjustment(region, AdjustmentCause::RemovedRegion, []);
                }
            } else if is_removed {
                self.log_adjustment(region, AdjustmentCause::RevivedRegion, []);
            }
        }
    }

    /// Executes the remaining steps of each addition whose regions may have served, and returns the
    /// versions of those additions.
    pub(super) fn complete_additions(&mut self, input: &SalvageInput) -> Result<Vec<u64>> {
        let mut versions = Vec::new();
        for addition in &input.additions {
            let mut states = addition.regions.iter().filter_map(|id| self.states.get(id));
            if addition.is_staged || states.any(|state| !is_staged(state)) {
                self.complete_addition(addition)?;
                versions.push(addition.version);
            }
        }
        Ok(versions)
    }

    fn complete_addition(&mut self, addition: &PendingAddition) -> Result<()> {
        let used_ids = self.collect_account_ids();
        for (region, step) in &addition.steps {
            let Some(state) = self.states.get_mut(region) else {
                continue;
            };
            let step = TopologyStep {
                action: omit_used_ids(&step.action, &used_ids),
                ..step.clone()
            };
            let result = apply_leader_record(state, |leader| {
                for account in Vec::from_iter(leader.list_imported_accounts(&step)) {
                    leader.add_claim(account, false);
                }
                leader.execute_step(step)
            })?;
            if result.is_err() {
                let version = addition.version;
                self.log_adjustment(*region, AdjustmentCause::IncompleteAddition { version }, []);
            }
        }
        Ok(())
    }

    /// Drops the regions of additions that have not begun to activate them, or have been abandoned.
    pub(super) fn drop_staged_regions(&mut self, input: &SalvageInput) {
        let states = self.states.values();
        let neighbors = BTreeSet::from_iter(states.flat_map(RegionState::list_neighbors));
        self.states.retain(|region, state| {
            let is_known = input.listed_regions.contains_key(region) || neighbors.contains(region);
            !is_staged(state) || is_known
        });
    }

    /// Gives each region every quantity, and the checkpoint of its fields that a cut has.
    pub(super) fn settle_regions(&mut self, registry: &Registry) -> Result<()> {
        for (&region, state) in &mut self.states {
            let marker = CutMarker {
                epoch: state.get_epoch().saturating_add(1),
                retains_state: true,
            };
            let result = apply_leader_record(state, |leader| {
                (leader.add_quantities(registry)).map(|()| leader.append_marker(marker))
            })?;
            result.map_err(|error| build_log_error(region, error))?;
        }
        Ok(())
    }

    /// Creates an empty region for each listed one that has neither a replica nor an heir.
    pub(super) fn replace_missing_regions(
        &mut self,
        input: &SalvageInput,
        registry: &Registry,
        removed_regions: &mut RegionSet,
    ) -> Result<()> {
        if self.states.is_empty() {
            return Err(ReconcileLogsError::NoRegion);
        }
        for (&region, &parameters) in &input.listed_regions {
            if self.states.contains_key(&region) || removed_regions.contains(region) {
                continue;
            }
            self.damaged_regions.insert(region);
            if let Some(parameters) = parameters {
                self.create_empty_region(region, parameters, registry)?;
            } else {
                removed_regions.insert(region);
                self.log_adjustment(region, AdjustmentCause::MissingRegion, []);
            }
        }
        Ok(())
    }

    /// The region's links mirror those of its neighbors, so that it receives only their unacknowledged
    /// parcels. Its net inflow becomes a sink.
    fn create_empty_region(
        &mut self,
        region: RegionId,
        (cell_count, tick_rate): (u32, TickRate),
        registry: &Registry,
    ) -> Result<()> {
        let peer_links = Vec::from_iter(self.states.values().filter_map(|peer| {
            Some((peer.id, &peer.links[usize::from(peer.find_link(region)?.0)]))
        }));
        let links = peer_links.iter().map(|&(peer, link)| LinkDefinition {
            peer,
            local_cells: link.peer_cells.clone(),
            peer_cells: link.local_cells.clone(),
            bounds: registry.iter().map(|&(_, bound)| bound).collect(),
        });
        let template = self.states.values().next().expect("a region has a replica");
        let definition = RegionDefinition {
            id: region,
            cell_count,
            tick_rate,
            quantities: template.quantities.clone(),
            links: links.collect(),
            host_parameters: template.host_parameters.clone(),
        };
        let mut state = RegionState::new(&definition, Default::default())
            .map_err(|error| build_log_error(region, error))?;
        (state.fields).rewrite_counters(&mut state.links, |links| {
            for (link, (_, peer_link)) in links.iter_mut().zip(&peer_links) {
                mirror_link(link, peer_link);
            }
        });
        let totals = state.build_cut_report().sum_link_totals();
        self.states.insert(region, state);
        let surpluses = subtract_totals(&totals.sent, &totals.applied);
        self.log_adjustment(region, AdjustmentCause::EmptyRegion, surpluses);
        Ok(())
    }
}

fn omit_used_ids(action: &StepAction, used_ids: &BTreeSet<AccountId>) -> StepAction {
    let mut action = action.clone();
    if let StepAction::ImportAccounts { accounts, .. } = &mut action {
        accounts.retain(|(id, _)| !used_ids.contains(id));
    }
    action
}

/// Makes `link` the other end of `peer_link`, with every lane applied and no retained parcel.
fn mirror_link(link: &mut Link, peer_link: &Link) {
    (link.border_id, link.is_closed) = (peer_link.border_id, peer_link.is_closed);
    link.outbound.counters = peer_link.inbound.counters.clone();
    link.acknowledged_sequence = link.outbound.counters.sequence;
    link.inbound.counters = peer_link.outbound.counters.clone();
    for row in link.inbound.counters.lanes.get_rows_mut() {
        row.escrow = 0;
    }
    for parcel in &peer_link.parcels {
        (link.inbound.counters).count_parcel(parcel, crate::sign::Sign::Debit);
    }
}
