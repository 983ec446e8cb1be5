//! Which worlds may write to an archive, and which entries a restore or a salvage has discarded.
//!
//! Invariant: every world but the first starts from a state of an earlier one, and a world that has a
//! successor records nothing more. No entry is ever rewritten; the manifest says which are discarded.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use zinc_flux_api::ArchivedWorld;
use zinc_flux_ledger::RegionId;
use zinc_flux_ledger::salvage::{HistoryRange, SalvageRecord};

use crate::cuts::CutIndex;
use crate::{CutRecord, Gap, Location, Manifest, Parent, WorldRecord, get_unix_time_ms};

/// Why a world may not write to an archive.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum LineageError {
    #[error(
        "the archive belongs to world {archived_id}, and world {id} was neither restored from one of its cuts nor salvaged from it; choose another location"
    )]
    Foreign { id: String, archived_id: String },
    #[error("world {successor_id} has replaced world {id} in the archive; choose another location")]
    Replaced { id: String, successor_id: String },
}

impl Manifest {
    /// Makes `world` the current one, unless it is.
    pub async fn admit_world(&mut self, location: &Location, world: &ArchivedWorld) -> Result<()> {
        let id = world.id.clone();
        match self.find_world(&id) {
            None => self.add_lineage(location, world).await?,
            Some(index) if index < self.get_current_world() => bail!(LineageError::Replaced {
                id,
                successor_id: self.worlds[self.get_current_world()].id.clone()
            }),
            // After `archive stop` the world records new opening balances, like a successor.
            Some(index) if !world.is_archived && self.worlds[index].last_entry_unix_time_ms > 0 => {
                self.continue_after_gap(id, index)
            }
            Some(_) => {}
        }
        // A successor records from its start, so a stop loses entries even if none is archived yet.
        let current_world = self.get_current_world();
        let is_successor = (self.worlds[current_world].parent.as_ref())
            .is_some_and(|parent| self.worlds[parent.world].id != world.id);
        if world.is_recording_stopped && is_successor {
            self.continue_after_gap(world.id.clone(), current_world);
        }
        Ok(())
    }

    fn find_world(&self, id: &str) -> Option<usize> {
        self.worlds.iter().rposition(|record| record.id == id)
    }

    /// Adds `world`, after those of its salvaged ancestors that the archive lacks.
    async fn add_lineage(&mut self, location: &Location, world: &ArchivedWorld) -> Result<()> {
        let is_new_archive = self.worlds.is_empty();
        let salvages = Vec::from_iter(
            (world.salvages.iter())
                .skip_while(|salvage| is_new_archive && !salvage.has_pending_entries()),
        );
        let ancestor_ids = salvages.iter().map(|salvage| salvage.world_id.to_string());
        let ids = Vec::from_iter(ancestor_ids.chain([world.id.clone()]));
        let mut indexes = (0..ids.len()).rev();
        let ancestor = indexes.find_map(|index| Some((index, self.find_world(&ids[index])?)));
        let (first_index, mut parent) = match ancestor {
            Some(ancestor) => ancestor,
            None => {
                let input_checksum = (salvages.first())
                    .map_or(Some(world.input_checksum), |first| first.input_checksum);
                (self.add_origin(location, world, ids[0].clone(), input_checksum)).await?;
                (0, self.get_current_world())
            }
        };
        for (salvage, id) in salvages.iter().zip(&ids[1..]).skip(first_index) {
            self.add_salvaged_world(id.clone(), parent, salvage);
            parent = self.get_current_world();
        }
        Ok(())
    }

    /// Adds the world `id`, which is the oldest that `world` describes.
    async fn add_origin(
        &mut self,
        location: &Location,
        world: &ArchivedWorld,
        id: String,
        input_checksum: Option<u64>,
    ) -> Result<()> {
        let is_ancestor = |record: &WorldRecord| world.ancestor_ids.contains(&record.id);
        let is_input = |cut: &&CutRecord| Some(cut.checksum) == input_checksum;
        if let Some(cut) = self.cuts.iter().rfind(is_input).cloned() {
            self.add_restored_world(id, &cut, &CutIndex::load(location, &cut).await?);
        } else if let Some(ancestor) = self.worlds.iter().rposition(is_ancestor) {
            // The record of that salvage was lost with a directory, or has gone to another archive.
            self.continue_after_gap(id, ancestor);
        } else if let Some(current) = self.worlds.last() {
            bail!(LineageError::Foreign {
                id: world.id.clone(),
                archived_id: current.id.clone()
            });
        } else {
            self.add_world(id, None, BTreeMap::new());
        }
        Ok(())
    }

    fn continue_after_gap(&mut self, id: String, parent_world: usize) {
        self.add_gap(parent_world, BTreeMap::new(), get_unix_time_ms());
        let parent = Parent {
            world: parent_world,
            ..Parent::default()
        };
        self.add_world(id, Some(parent), BTreeMap::new());
    }

    fn add_world(&mut self, id: String, parent: Option<Parent>, sequences: BTreeMap<u32, u64>) {
        self.worlds.push(WorldRecord {
            id,
            parent,
            sequences,
            start_sequences: BTreeMap::new(),
            last_entry_unix_time_ms: 0,
        });
    }

    /// Records that `world` lacks entries after its last archived ones.
    fn add_gap(
        &mut self,
        world: usize,
        sequences: BTreeMap<u32, (u64, u64)>,
        end_unix_time_ms: u64,
    ) {
        self.gaps.push(Gap {
            world,
            sequences,
            start_unix_time_ms: (self.worlds[world].last_entry_unix_time_ms).min(end_unix_time_ms),
            end_unix_time_ms,
        });
    }

    fn add_restored_world(&mut self, id: String, cut: &CutRecord, index: &CutIndex) {
        let later_tokens = self
            .tokens
            .extract_if(.., |token| !index.tokens.contains(token));
        self.discarded_tokens.extend(later_tokens);
        self.discarded_tokens
            .retain(|token| !index.tokens.contains(token));
        // A cut retains no entries.
        let ranges = index.regions.iter().map(|region| {
            let range = HistoryRange {
                start_sequence: 0,
                acknowledged_sequence: region.history_sequence,
                last_sequence: region.history_sequence,
            };
            (region.id, range)
        });
        let is_removed = |region| index.removed_regions.contains(&region);
        let origin = (cut.world, Some(cut.unix_time_ms));
        self.add_successor(id, origin, &ranges.collect(), is_removed);
    }

    fn add_salvaged_world(&mut self, id: String, parent_world: usize, salvage: &SalvageRecord) {
        if !salvage.is_complete {
            self.add_gap(parent_world, BTreeMap::new(), get_unix_time_ms());
        }
        let ranges = (salvage.ranges.iter()).map(|(region, &range)| (region.0, range));
        let is_removed = |region| salvage.removed_regions.contains(RegionId(region));
        self.add_successor(id, (parent_world, None), &ranges.collect(), is_removed);
    }

    /// Adds a world that starts from the state of `parent_world` whose regions had recorded `ranges`.
    fn add_successor(
        &mut self,
        id: String,
        (parent_world, cut_unix_time_ms): (usize, Option<u64>),
        ranges: &BTreeMap<u32, HistoryRange>,
        is_removed: impl Fn(u32) -> bool,
    ) {
        let archived_sequences = &self.worlds[parent_world].sequences;
        let mut parent = Parent {
            world: parent_world,
            cut_unix_time_ms,
            ..Parent::default()
        };
        for (&region, &archived_sequence) in archived_sequences {
            let last_sequence = match ranges.get(&region) {
                Some(range) => range.last_sequence,
                None if is_removed(region) => archived_sequence,
                // The region was added later.
                None => 0,
            };
            if last_sequence < archived_sequence {
                (parent.first_discarded_sequences).insert(region, last_sequence + 1);
            }
        }
        let (mut sequences, mut missing_sequences) = (BTreeMap::new(), BTreeMap::new());
        for (&region, range) in ranges {
            let archived_sequence = archived_sequences.get(&region).copied().unwrap_or(0);
            let archived_sequence = archived_sequence.max(range.start_sequence);
            if archived_sequence < range.acknowledged_sequence {
                missing_sequences
                    .insert(region, (archived_sequence + 1, range.acknowledged_sequence));
            }
            let sequence =
                (archived_sequence.max(range.acknowledged_sequence)).min(range.last_sequence);
            if sequence < range.last_sequence {
                parent
                    .salvaged_sequences
                    .insert(region, range.last_sequence);
            }
            sequences.insert(region, sequence);
        }
        if !missing_sequences.is_empty() {
            let end_unix_time_ms = cut_unix_time_ms.unwrap_or_else(get_unix_time_ms);
            self.add_gap(parent_world, missing_sequences, end_unix_time_ms);
        }
        self.add_world(id, Some(parent), sequences);
    }

    /// Returns, by world and region, the first entry that is not in the past of the current world.
    pub fn find_discarded_sequences(&self) -> BTreeMap<(usize, u32), u64> {
        let mut successors = BTreeMap::new();
        let mut world = self.get_current_world();
        while let Some(parent) = &self.worlds[world].parent {
            world = parent.world;
            successors.insert(world, &parent.first_discarded_sequences);
        }
        let mut sequences = BTreeMap::new();
        for (world, record) in self.worlds[..self.get_current_world()].iter().enumerate() {
            match successors.get(&world) {
                Some(first_sequences) => sequences.extend(
                    (first_sequences.iter())
                        .map(|(&region, &sequence)| ((world, region), sequence)),
                ),
                None => {
                    sequences.extend(record.sequences.keys().map(|&region| ((world, region), 1)))
                }
            }
        }
        sequences
    }
}

/// Iterates over the worlds whose history includes entry `sequence` of `region`, as the last of `worlds`
/// delivers it: that world, and then its salvaged ancestors. The last item has recorded the entry.
pub(crate) fn list_entry_worlds(
    worlds: &[WorldRecord],
    region: u32,
    sequence: u64,
) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(worlds.len() - 1), move |&world| {
        let parent = worlds[world].parent.as_ref()?;
        (sequence <= *parent.salvaged_sequences.get(&region)?).then_some(parent.world)
    })
}
