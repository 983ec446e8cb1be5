//! Which worlds may write to an archive, and which entries a restore has discarded.
//!
//! Invariant: every world but the first starts from a state of an earlier one, and a world that has a
//! successor writes nothing more. No entry is ever rewritten; the manifest says which are discarded.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use zinc_flux_api::ArchivedWorld;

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
        let Some(current_id) = self.worlds.last().map(|current| current.id.clone()) else {
            self.add_world(id, None, BTreeMap::new());
            return Ok(());
        };
        let is_ancestor = |record: &WorldRecord| world.ancestor_ids.contains(&record.id);
        let is_input = |cut: &&CutRecord| cut.checksum == world.input_checksum;
        if current_id == id {
            // After `archive stop` the world records new opening balances, like a successor.
            let current_world = self.get_current_world();
            if !world.is_archived && self.worlds[current_world].last_entry_unix_time_ms > 0 {
                self.continue_after_gap(id, current_world);
            }
        } else if self.worlds.iter().any(|earlier| earlier.id == id) {
            bail!(LineageError::Replaced {
                id,
                successor_id: current_id
            });
        } else if let Some(cut) = self.cuts.iter().rfind(is_input).cloned() {
            self.add_restored_world(id, &cut, &CutIndex::load(location, &cut).await?);
        } else if let Some(ancestor) = self.worlds.iter().rposition(is_ancestor) {
            // A salvage does not say how much of the history it has saved.
            self.continue_after_gap(id, ancestor);
        } else {
            bail!(LineageError::Foreign {
                id,
                archived_id: current_id
            });
        }
        // A restored world records from its cut on, so a stop loses entries even if none is archived yet.
        let current_world = self.get_current_world();
        let is_restored = (self.worlds[current_world].parent.as_ref())
            .is_some_and(|parent| parent.cut_unix_time_ms.is_some());
        if world.is_recording_stopped && is_restored {
            self.continue_after_gap(world.id.clone(), current_world);
        }
        Ok(())
    }

    fn continue_after_gap(&mut self, id: String, parent_world: usize) {
        self.add_gap(parent_world, BTreeMap::new(), get_unix_time_ms());
        let parent = Parent {
            world: parent_world,
            cut_unix_time_ms: None,
            first_discarded_sequences: BTreeMap::new(),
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
        let archived_sequences = &self.worlds[cut.world].sequences;
        let sequences = index
            .regions
            .iter()
            .map(|region| (region.id, region.history_sequence));
        let sequences = BTreeMap::from_iter(sequences);
        let first_discarded_sequences =
            archived_sequences
                .iter()
                .filter_map(|(region, &last_sequence)| {
                    let cut_sequence = match sequences.get(region) {
                        Some(&sequence) => sequence,
                        None if index.removed_regions.contains(region) => last_sequence,
                        // The region was added after the cut.
                        None => 0,
                    };
                    (cut_sequence < last_sequence).then(|| (*region, cut_sequence + 1))
                });
        let parent = Parent {
            world: cut.world,
            cut_unix_time_ms: Some(cut.unix_time_ms),
            first_discarded_sequences: first_discarded_sequences.collect(),
        };
        let missing_sequences =
            BTreeMap::from_iter(sequences.iter().filter_map(|(&region, &cut_sequence)| {
                let last_sequence = archived_sequences.get(&region).copied().unwrap_or(0);
                (last_sequence < cut_sequence).then(|| (region, (last_sequence + 1, cut_sequence)))
            }));
        if !missing_sequences.is_empty() {
            self.add_gap(cut.world, missing_sequences, cut.unix_time_ms);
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
