//! Changes to a region's configuration, cut markers, and halting links.
//!
//! Invariant: each change is an entry of the open record and takes effect only on commit. Every
//! call is idempotent, so that its caller can retry after an unknown outcome.

use super::RegionLeader;
use crate::input_tags::compute_halt_tag;
use crate::limits::MAX_ESCROW_BOUND;
use crate::record::Event;
use crate::state::NumberSkip;
use crate::{
    CutMarker, Direction, HaltCause, HistoryContext, LinkId, QuantityDefinition, QuantityId,
    WriteError,
};

fn check_bound(bound: u64) -> Result<(), WriteError> {
    if bound <= MAX_ESCROW_BOUND {
        Ok(())
    } else {
        Err(WriteError::InvalidBound { bound })
    }
}

impl RegionLeader {
    /// Skips the numbers that a discarded history may have used, and chooses the history ID of this
    /// leader's deliveries. Call it before any other write.
    pub fn continue_history(&mut self, context: HistoryContext) {
        if let Some(skip) = NumberSkip::for_new_leader(&self.logged, context) {
            self.append_event(&match self.logged.awaits_renumbering() {
                true => Event::RenumberTail(skip),
                false => Event::SkipNumbers(skip),
            });
        }
        self.history_id = self.logged.choose_history_id(context);
    }

    /// Changes the escrow bound of an outbound link. Lowering it throttles, and discards nothing.
    pub fn set_link_bound(
        &mut self,
        link: LinkId,
        quantity: QuantityId,
        bound: u64,
    ) -> Result<(), WriteError> {
        let (link_index, quantity_index) = (self.check_link(link)?, self.check_quantity(quantity)?);
        check_bound(bound)?;
        if self.logged.links[link_index].bounds[quantity_index] != bound {
            self.undo_log
                .push(self.logged.save_bounds(link_index, quantity_index));
            self.append_event(&Event::SetBound {
                link,
                quantity,
                bound,
            });
        }
        Ok(())
    }

    /// Extends the region's registry to `registry`, which lists all quantities from ID 0, each with
    /// its escrow bound on every link. New quantities start at zero. An error changes nothing.
    pub fn add_quantities(
        &mut self,
        registry: &[(QuantityDefinition, u64)],
    ) -> Result<(), WriteError> {
        registry
            .iter()
            .try_for_each(|&(_, bound)| check_bound(bound))?;
        for (index, (registered, (definition, _))) in
            self.logged.quantities.iter().zip(registry).enumerate()
        {
            if registered.name != definition.name {
                return Err(WriteError::RegistryConflict {
                    quantity: QuantityId(index as u16),
                    registered_name: registered.name.clone(),
                    name: definition.name.clone(),
                });
            }
        }
        self.check_quantity_count(registry.len())?;
        self.append_registry(registry);
        Ok(())
    }

    pub(super) fn check_quantity_count(&self, quantity_count: usize) -> Result<(), WriteError> {
        let result = self.logged.check_quantity_count(quantity_count);
        result.map_err(|error| WriteError::TooManyQuantities {
            quantity_count,
            cause: error.to_string(),
        })
    }

    /// Adds the quantities of a neighbor's `registry` that this region lacks, with their bounds.
    pub(super) fn append_registry(&mut self, registry: &[(QuantityDefinition, u64)]) {
        for (definition, bound) in registry.iter().skip(self.logged.quantities.len()) {
            self.append_quantity(definition.clone(), *bound);
        }
    }

    fn append_quantity(&mut self, definition: QuantityDefinition, bound: u64) {
        self.fields.add_quantity(&definition);
        let quantity = QuantityId(self.logged.quantities.len() as u16);
        self.append_event(&Event::AddQuantity { definition, bound });
        self.append_event(&Event::SetDefaultBound(quantity, bound));
    }

    /// Appends `marker`, unless the region has already reached its epoch.
    pub fn append_marker(&mut self, marker: CutMarker) {
        if marker.epoch > self.logged.marker.epoch {
            // A report states only totals, which every record logs. A snapshot shows the cells.
            if marker.retains_state {
                self.checkpoint_fields();
                (self.fields).checkpoint_written_fields(&self.logged.links, &mut self.record);
            }
            // Only committed states retain cuts, so the event is not applied here.
            self.write_event(&Event::Marker(marker));
            self.logged.marker = marker;
        }
    }

    /// Stops one end of `link` until a salvage. A halted end keeps its first cause.
    pub(super) fn append_halt(&mut self, link: usize, direction: Direction, cause: HaltCause) {
        if self.logged.links[link]
            .get_end(direction)
            .halt_cause
            .is_none()
        {
            let tag = compute_halt_tag(&self.logged.links[link], direction, cause);
            self.record.add_input_tag(tag);
            self.append_event(&Event::Halt {
                link: LinkId(link as u16),
                direction,
                cause,
            });
        }
    }
}
