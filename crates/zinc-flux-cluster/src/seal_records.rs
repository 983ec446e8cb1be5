//! This node's durable record of the regions that a removal has sealed.
//!
//! Invariant: the directory reads no contents for an heir before the nodes have stored the seal. The
//! records are no part of the view, so they outlast a lossy recovery of the region and of the directory.

use std::collections::BTreeMap;

use bytes::Bytes;
use zinc_flux_ledger::limits::MAX_RECENT_REMOVAL_COUNT;
use zinc_flux_ledger::world::RegionSet;
use zinc_flux_ledger::{RegionId, Removal};
use zinc_flux_replication::encode_value;

use crate::context::Context;
use crate::message::view_pages::MANIFEST_VALUE_KEY;

/// The key of the node value that holds the records.
const SEAL_VALUE_KEY: u32 = MANIFEST_VALUE_KEY + 16;

/// By region, the latest removal that has sealed a region with that ID.
pub(crate) struct SealRecords(BTreeMap<RegionId, Removal>);

impl SealRecords {
    pub fn new(node_values: &BTreeMap<u32, Bytes>) -> Self {
        let value = node_values.get(&SEAL_VALUE_KEY);
        let records = value.and_then(|value| postcard::from_bytes(value).ok());
        Self(records.unwrap_or_default())
    }

    pub fn find_removal(&self, region: RegionId) -> Option<Removal> {
        self.0.get(&region).copied()
    }

    /// Returns the records of the regions that are not among `removed_regions`.
    pub fn list_unremoved(&self, removed_regions: &RegionSet) -> BTreeMap<RegionId, Removal> {
        let mut records = self.0.clone();
        records.retain(|&region, _| !removed_regions.contains(region));
        records
    }
}

impl Context {
    /// Records that `removal` has sealed `region`. It is durable after the next sync.
    pub(crate) fn record_seal(&mut self, region: RegionId, removal: Removal) {
        let records = &mut self.seal_records.0;
        if (records.get(&region)).is_some_and(|stored| stored.version >= removal.version) {
            return;
        }
        records.insert(region, removal);
        if records.len() > MAX_RECENT_REMOVAL_COUNT {
            // The record of a blocked removal outlasts those of complete ones.
            let removed_regions = &self.routes.get_view().removals.regions;
            let evicted_region = (records.iter())
                .min_by_key(|&(&id, stored)| (!removed_regions.contains(id), stored.version))
                .map(|(&id, _)| id);
            records.retain(|&id, _| Some(id) != evicted_region);
        }
        // The log retains each value, and with it any spare capacity.
        let value = Bytes::copy_from_slice(&encode_value(records));
        self.replication.set_node_value(SEAL_VALUE_KEY, value);
    }
}
