//! Compares the cells with which each leader starts with those of its predecessors.
//!
//! Invariant checked: a takeover meets the guarantee of each quantity's checkpoint mode, and rewinds at
//! most one second. The topology must not change.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{OpenTick, QuantityDefinition, QuantityId, RegionId};

use super::{CellObservation, list_possible_checkpoints, observe_cells};

/// A region before or after the physics of one tick.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TickState {
    /// The region.
    pub region: RegionId,
    /// The term of its leader.
    pub term: u64,
    /// The number of the tick.
    pub tick_number: u64,
    quantities: Vec<QuantityDefinition>,
    /// The cells of each quantity.
    pub fields: Vec<Vec<CellObservation>>,
    /// The most ticks that a failover may rewind.
    interval_tick_count: u64,
}

impl TickState {
    /// Observes `tick`. The caller adds logged writes other than transfers to `fields`.
    pub fn new(tick: &OpenTick, term: u64) -> Self {
        let ids = (0..tick.get_quantities().len() as u16).map(QuantityId);
        Self {
            region: tick.get_region_id(),
            term,
            tick_number: tick.get_tick(),
            quantities: tick.get_quantities().to_vec(),
            fields: ids.map(|id| observe_cells(tick, id)).collect(),
            interval_tick_count: (tick.get_tick_rate().get_hz() as u64).max(1),
        }
    }

    /// Removes the inbound transfers that followed `previous`, or all of them.
    fn remove_credits(&mut self, previous: Option<&Self>) {
        for (quantity, cells) in self.fields.iter_mut().enumerate() {
            let previous_cells = previous.and_then(|state| state.fields.get(quantity));
            for (index, cell) in cells.iter_mut().enumerate() {
                let credits = previous_cells.map_or(0, |cells| cells[index].credits);
                // A cover may have taken credits that a record between two ticks has logged.
                let units = cell.credits.saturating_sub(credits).min(cell.value);
                (cell.value, cell.credits) = (cell.value - units, cell.credits - units);
            }
        }
    }
}

/// The states of one leader by tick number, including the one from which it started.
type History = BTreeMap<u64, TickState>;

/// What a takeover has done to the cells.
#[derive(Clone, Copy, Default)]
pub struct Rewind {
    /// Whether any cell differs from the predecessor's last committed tick.
    pub has_lost_flow: bool,
    /// Whether the result is one that exact mode would not permit.
    pub has_cover: bool,
}

/// Takes the states of each region in ascending order of term and tick.
#[derive(Debug, Default)]
pub struct RewindChecker(BTreeMap<(RegionId, u64), History>);

impl RewindChecker {
    /// Checks the `state` before a tick's physics, if it is the first of its term.
    pub fn check_start(&mut self, mut state: TickState) -> Result<Rewind, String> {
        let (region, term, base_tick) = (state.region, state.term, state.tick_number - 1);
        if self.0.contains_key(&(region, term)) {
            return Ok(Rewind::default());
        }
        let histories = self.0.range((region, 0)..(region, term)).rev();
        let result = (histories.map(|(_, history)| history)).find_map(|history| {
            Some((
                history.get(&base_tick)?,
                explain_state(history, base_tick, &state)?,
            ))
        });
        if result.is_none() && base_tick > 0 {
            self.0.insert((region, term), History::new());
            return Err(format!(
                "no checkpoint explains the cells with which term {term} continues after tick {base_tick}"
            ));
        }
        let rewind = result.map_or_else(Rewind::default, |(_, rewind)| rewind);
        state.remove_credits(result.map(|(previous, _)| previous));
        self.0.insert((region, term), [(base_tick, state)].into());
        Ok(rewind)
    }

    /// Records the `state` after a tick's physics.
    pub fn record_end(&mut self, state: TickState) {
        let history = self.0.entry((state.region, state.term)).or_default();
        history.insert(state.tick_number, state);
    }
}

/// Returns how `successor` follows from `history` up to `last_tick`, unless that breaks a guarantee.
fn explain_state(history: &History, last_tick: u64, successor: &TickState) -> Option<Rewind> {
    let last_state = history.get(&last_tick)?;
    let ticks = last_tick.saturating_sub(last_state.interval_tick_count)..=last_tick;
    let states = Vec::from_iter(history.range(ticks).map(|(_, state)| state));
    let (mut rewind, mut indexes_by_group) = (Rewind::default(), BTreeMap::new());
    let zeros = vec![CellObservation::default(); successor.fields[0].len()];
    for (quantity, definition) in last_state.quantities.iter().enumerate() {
        let fields = states.iter().map(|state| state.fields.get(quantity));
        let fields = Vec::from_iter(fields.map(|cells| &cells.unwrap_or(&zeros)[..]));
        let cells = successor.fields.get(quantity).unwrap_or(&zeros);
        let list_indexes = |mode| list_possible_checkpoints(mode, &fields, cells);
        let (mode, exact_indexes) = (definition.checkpoint_mode, list_indexes(Default::default()));
        rewind.has_lost_flow |= exact_indexes.last() != Some(&(states.len() - 1));
        rewind.has_cover |= exact_indexes.is_empty();
        list_indexes(mode).first()?;
        if mode.is_exact() {
            let group = indexes_by_group.entry(definition.checkpoint_group);
            let group_indexes = group.or_insert_with(|| exact_indexes.clone());
            group_indexes.retain(|index| exact_indexes.contains(index));
            group_indexes.first()?;
        }
    }
    Some(rewind)
}
