//! What a leader knows of the world's regions and quantities, which may be outdated.
//!
//! Invariant: a refusal for an unknown region or quantity is stored only if the view was confirmed
//! after the command's first attempt.

use std::collections::VecDeque;

use super::RegionLeader;
use crate::world::{MAX_REGION_ID, RegionSet};
use crate::{
    AssetSelection, Command, CommandError, CommandKey, Operation, QuantityDefinition, QuantityId,
    Refusal, RegionId, RegionPhase,
};

/// The number of keys in each list of [`ViewChecks`].
const MAX_KEY_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct ViewChecks {
    /// `None` outside a cluster.
    removed_regions: Option<RegionSet>,
    /// Oldest first.
    confirmed_keys: VecDeque<CommandKey>,
    /// The commands that have failed with `Unavailable` inside ticks.
    unconfirmed_keys: Vec<CommandKey>,
}

impl ViewChecks {
    pub fn record_tick_miss(&mut self, key: CommandKey) {
        if self.unconfirmed_keys.len() < MAX_KEY_COUNT {
            self.unconfirmed_keys.push(key);
        }
    }
}

impl RegionLeader {
    /// Sets the IDs that no region will have again. Until the first call, no refusal needs confirmation.
    pub fn set_removed_regions(&mut self, regions: RegionSet) {
        self.view_checks.removed_regions = Some(regions);
    }

    /// Returns whether `command` names a region or a quantity that may have been added since the view.
    pub fn needs_current_view(&self, command: &Command) -> bool {
        let is_unknown =
            |quantity: &QuantityId| usize::from(quantity.0) >= self.logged.quantities.len();
        let has_unknown = |assets: &AssetSelection| assets.amounts.keys().any(is_unknown);
        command.operations.iter().any(|operation| match operation {
            Operation::Move { quantity, .. }
            | Operation::Source { quantity, .. }
            | Operation::Sink { quantity, .. } => is_unknown(quantity),
            Operation::Transfer { assets, .. } => has_unknown(assets),
            Operation::Offer { terms, .. } => has_unknown(&terms.give) || has_unknown(&terms.take),
            Operation::Carry { to_region, .. } => self.may_be_new_region(*to_region),
            _ => false,
        })
    }

    fn may_be_new_region(&self, region: RegionId) -> bool {
        (self.view_checks.removed_regions.as_ref()).is_some_and(|removed_regions| {
            !self.registry_facts.regions.contains(region)
                && !removed_regions.contains(region)
                && region.0 <= MAX_REGION_ID
        })
    }

    /// Removes the keys of the commands that have failed with `Unavailable` inside ticks.
    pub fn take_unconfirmed_keys(&mut self) -> Vec<CommandKey> {
        std::mem::take(&mut self.view_checks.unconfirmed_keys)
    }

    /// Records that the regions and `registry` were read from the directory after the commands with
    /// `keys` arrived, and adds the quantities that the region lacks.
    pub fn confirm_view(&mut self, keys: Vec<CommandKey>, registry: &[(QuantityDefinition, u64)]) {
        if self.get_phase() == RegionPhase::Active && self.add_quantities(registry).is_ok() {
            let confirmed_keys = &mut self.view_checks.confirmed_keys;
            confirmed_keys.extend(keys);
            confirmed_keys.drain(..confirmed_keys.len().saturating_sub(MAX_KEY_COUNT));
        }
    }

    /// Returns `refusal` of the command with `key`, unless an outdated view may have caused it.
    pub(super) fn confirm_refusal(
        &self,
        key: CommandKey,
        refusal: Refusal,
    ) -> Result<Refusal, CommandError> {
        let depends_on_view = match refusal {
            Refusal::UnknownRegion { to_region } => self.may_be_new_region(to_region),
            Refusal::UnknownQuantity { .. } => self.view_checks.removed_regions.is_some(),
            _ => false,
        };
        if depends_on_view && !self.view_checks.confirmed_keys.contains(&key) {
            return Err(CommandError::Unavailable {
                cause: format!("the directory has not confirmed that {refusal}"),
            });
        }
        Ok(refusal)
    }
}
