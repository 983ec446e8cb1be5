//! Divides a [`ClusterView`] into the pages that nodes exchange and store.
//!
//! Invariant: a change costs each node one small page of traffic and disk, whatever the size of
//! the cluster.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zinc_flux_ledger::RegionId;
use zinc_flux_ledger::world::MAX_REGION_ID;
use zinc_flux_replication::{LogId, NodeId, encode_value};

pub(crate) use super::view::PageKey;
use super::view::{ClusterView, Member, RegionPlacement, TokenRecord};

const MEMBERS_PER_PAGE: u32 = 32;
/// Small, because every node receives the page of every region that moves.
const REGIONS_PER_PAGE: u32 = 4;
/// The number of directory terms from which a view can be updated incrementally.
const RETAINED_TERM_COUNT: usize = 16;

/// The keys of the node values that hold view pages.
pub(crate) const PAGE_VALUE_KEYS: Range<u32> = 1 << 28..4 << 28;
/// The key of the node value that holds [`ClusterView::encode_manifest`].
pub(crate) const MANIFEST_VALUE_KEY: u32 = PAGE_VALUE_KEYS.end;

impl PageKey {
    pub(crate) fn for_member(node: NodeId) -> Self {
        Self::Members(node.0 / MEMBERS_PER_PAGE)
    }

    pub(crate) fn for_region(region: RegionId) -> Self {
        Self::Regions(region.0 / REGIONS_PER_PAGE)
    }

    /// Returns the key under which a node stores the page in its write-ahead log.
    pub(crate) fn to_node_value_key(self) -> u32 {
        let (kind, page_index) = match self {
            Self::Header => (1, 0),
            Self::World => (1, 1),
            Self::Tokens => (1, 2),
            Self::Shards => (1, 3),
            Self::Moves => (1, 4),
            Self::CheckpointModes => (1, 8),
            // Pages are loaded in the order of these keys.
            Self::Removals => (3, PAGE_VALUE_KEYS.start - 1),
            Self::Members(page_index) => (2, page_index),
            Self::Regions(page_index) => (3, page_index),
        };
        kind * PAGE_VALUE_KEYS.start + page_index
    }
}

fn list_page_regions(page_index: u32) -> impl Iterator<Item = RegionId> {
    (page_index * REGIONS_PER_PAGE..(page_index + 1) * REGIONS_PER_PAGE).map(RegionId)
}

/// One encoded page, as nodes exchange and store it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ViewPage {
    pub key: PageKey,
    pub version: LogId,
    contents: Bytes,
}

/// The pages that changed after `base_version`, in ascending order of key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ViewUpdate {
    pub(crate) base_version: LogId,
    pub(crate) pages: Vec<ViewPage>,
}

impl ViewUpdate {
    /// Returns whether the update applies to a view at `version`, and advances it.
    pub(crate) fn continues_version(&self, version: LogId) -> bool {
        self.base_version <= version && self.pages.iter().any(|page| page.version > version)
    }

    pub(crate) fn has_member_page(&self) -> bool {
        (self.pages.iter()).any(|page| matches!(page.key, PageKey::Members(_)))
    }

    pub(crate) fn has_page(&self, key: PageKey) -> bool {
        self.pages.iter().any(|page| page.key == key)
    }

    /// Iterates over the region IDs of the pages, unused ones included.
    pub(crate) fn iter_regions(&self) -> impl Iterator<Item = RegionId> {
        let page_indexes = self.pages.iter().filter_map(|page| match page.key {
            PageKey::Regions(index) if index <= MAX_REGION_ID / REGIONS_PER_PAGE => Some(index),
            _ => None,
        });
        page_indexes.flat_map(list_page_regions)
    }
}

impl ClusterView {
    /// Returns the version of the latest change to the tokens or the members.
    pub fn get_access_version(&self) -> LogId {
        let pages = self
            .page_versions
            .range(PageKey::Tokens..PageKey::Regions(0));
        pages.map(|(_, &version)| version).max().unwrap_or_default()
    }

    /// Records that the directory log entry `version` changed the page `key`.
    pub(crate) fn mark_changed(&mut self, key: PageKey, version: LogId) {
        if version.term != self.version.term {
            self.term_ends.insert(0, self.version);
            self.term_ends.truncate(RETAINED_TERM_COUNT);
            self.page_versions.insert(PageKey::Header, version);
        }
        self.version = version;
        self.page_versions.insert(key, version);
    }

    /// Returns whether this view is known to continue the one at `version`. After a forced recovery of
    /// the directory, that may reflect discarded entries.
    pub(crate) fn has_ancestor(&self, version: LogId) -> bool {
        (self.term_ends.iter().chain([&self.version]))
            .any(|end| end.term == version.term && end.index >= version.index)
    }

    /// Returns the pages that bring a view at `base_version` up to this one.
    pub(crate) fn encode_update(&self, base_version: LogId) -> ViewUpdate {
        // A directory without a world may have one replica and be lost, so nodes do not cache it.
        if base_version >= self.version || self.world.is_none() {
            return ViewUpdate::default();
        }
        let is_ancestor = self.has_ancestor(base_version);
        let pages = (self.page_versions.iter())
            .filter(|&(_, &version)| !is_ancestor || version > base_version)
            .map(|(&key, &version)| ViewPage {
                key,
                version,
                contents: self.encode_page(key),
            })
            .collect();
        ViewUpdate {
            base_version,
            pages,
        }
    }

    /// Like [`encode_update`](Self::encode_update), for a remote host, whose view has no tokens.
    pub(crate) fn encode_host_update(&self, base_version: LogId) -> ViewUpdate {
        let mut update = self.encode_update(base_version);
        if let Some(page) = (update.pages.iter_mut()).find(|page| page.key == PageKey::Tokens) {
            page.contents = encode_value(&Vec::<TokenRecord>::new());
        }
        update
    }

    /// Returns a summary that differs from that of any copy with a missing or an older page.
    pub(crate) fn encode_manifest(&self) -> Bytes {
        let versions = self.page_versions.values();
        let version_sum: u128 = versions
            .map(|version| (u128::from(version.term) << 64) + u128::from(version.index))
            .sum();
        encode_value(&(self.version, version_sum))
    }

    fn encode_page(&self, key: PageKey) -> Bytes {
        match key {
            PageKey::Header => encode_value(&(&self.directory_nodes, &self.term_ends)),
            PageKey::World => encode_value(&self.world),
            PageKey::CheckpointModes => Bytes::new(),
            PageKey::Tokens => encode_value(&self.tokens),
            PageKey::Shards => encode_value(&self.shards),
            PageKey::Moves => encode_value(&self.move_sources),
            PageKey::Removals => encode_value(&self.removals),
            PageKey::Members(page_index) => {
                let members = self
                    .members
                    .iter_from(NodeId(page_index * MEMBERS_PER_PAGE));
                let page = members.take_while(|&(&node, _)| PageKey::for_member(node) == key);
                encode_value(&page.collect::<Vec<_>>())
            }
            PageKey::Regions(page_index) => {
                // A placement without nodes stands for an unused ID.
                let regions = list_page_regions(page_index)
                    .map(|id| self.regions.get(&id).cloned().unwrap_or_default());
                encode_value(&Vec::from_iter(regions))
            }
        }
    }

    /// Drops the placements of the deleted regions, and the pages that held only those.
    pub(crate) fn drop_deleted_regions(&mut self) {
        self.regions
            .remove_keys(|region| self.removals.is_deleted(region));
        self.page_versions.retain(|key, _| match *key {
            PageKey::Regions(page_index) => {
                list_page_regions(page_index).any(|id| self.regions.contains_key(&id))
            }
            _ => true,
        });
    }

    /// Applies one page. The pages of an update must be applied in ascending order of key.
    pub(crate) fn apply_page(&mut self, page: &ViewPage) -> postcard::Result<()> {
        let contents = &page.contents;
        match page.key {
            PageKey::Header => {
                (self.directory_nodes, self.term_ends) = postcard::from_bytes(contents)?
            }
            PageKey::World => self.world = postcard::from_bytes(contents)?,
            PageKey::CheckpointModes => {}
            PageKey::Tokens => self.tokens = postcard::from_bytes(contents)?,
            PageKey::Shards => self.shards = postcard::from_bytes(contents)?,
            PageKey::Moves => self.move_sources = postcard::from_bytes(contents)?,
            PageKey::Removals => {
                self.removals = postcard::from_bytes(contents)?;
                self.drop_deleted_regions();
            }
            PageKey::Members(_) => self
                .members
                .extend(postcard::from_bytes::<Vec<(NodeId, Member)>>(contents)?),
            PageKey::Regions(page_index) => {
                let regions: Vec<RegionPlacement> = postcard::from_bytes(contents)?;
                if page_index > MAX_REGION_ID / REGIONS_PER_PAGE {
                    return Err(postcard::Error::DeserializeBadEncoding);
                }
                let regions = list_page_regions(page_index).zip(regions);
                self.regions
                    .extend(regions.filter(|(_, region)| !region.nodes.is_empty()));
            }
        }
        self.page_versions.insert(page.key, page.version);
        self.version = self.version.max(page.version);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::view::WorldSummary;
    use super::*;

    fn move_region(view: &mut ClusterView, region: u32, node: u32, [term, index]: [u64; 2]) {
        view.regions.get_or_default(RegionId(region)).nodes = [NodeId(node)][..].into();
        view.mark_changed(PageKey::for_region(RegionId(region)), LogId { term, index });
    }

    fn build_view() -> ClusterView {
        let world = WorldSummary {
            name: "test".into(),
            is_running: true,
            format_version: 1,
            quantities: Vec::new(),
            escrow_bounds: Vec::new(),
            grid: None,
            host_parameters: Bytes::new(),
        };
        let mut view = ClusterView {
            world: Some(world),
            ..ClusterView::default()
        };
        view.mark_changed(PageKey::World, LogId { term: 1, index: 1 });
        (0..30).for_each(|region| move_region(&mut view, region, 0, [1, 2]));
        view
    }

    /// Updates `copy` from `source`, and returns the number of transferred pages.
    fn synchronize_view(copy: &mut ClusterView, source: &ClusterView) -> usize {
        let pages = source.encode_update(copy.version).pages;
        pages.iter().for_each(|page| copy.apply_page(page).unwrap());
        assert_eq!(copy, source);
        pages.len()
    }

    #[test]
    fn a_move_transfers_one_page() {
        let (mut copy, mut source) = (ClusterView::default(), build_view());
        synchronize_view(&mut copy, &source);
        move_region(&mut source, 29, 1, [1, 3]);
        assert_eq!(synchronize_view(&mut copy, &source), 1);
        assert_eq!(synchronize_view(&mut copy, &source), 0);
    }

    #[test]
    fn reverts_an_entry_that_a_recovery_discarded() {
        let (mut copy, mut source) = (build_view(), build_view());
        move_region(&mut copy, 0, 1, [1, 3]);
        move_region(&mut source, 29, 2, [5, 3]);
        assert!(synchronize_view(&mut copy, &source) > 2);
    }

    #[test]
    fn the_manifest_detects_a_missing_page() {
        let (mut copy, source) = (ClusterView::default(), build_view());
        let mut pages = source.encode_update(copy.version).pages;
        pages.pop();
        pages.iter().for_each(|page| copy.apply_page(page).unwrap());
        assert_eq!(copy.version, source.version);
        assert_ne!(copy.encode_manifest(), source.encode_manifest());
    }
}
