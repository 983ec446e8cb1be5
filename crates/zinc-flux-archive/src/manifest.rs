//! The manifest: a numbered JSON document that lists everything in the archive.
//!
//! Invariant: the manifest with the highest number is current, and one is deleted only after a higher one exists.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use zinc_flux_api::InheritedToken;

use crate::Location;
use crate::location::is_not_found;

const FORMAT_VERSION: u32 = 1;
pub(crate) const MANIFEST_DIRECTORY: &str = "manifests";

/// The committed state of an archive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// Increases by one with each commit.
    pub number: u64,
    /// The archiver that committed it.
    pub writer: WriterRecord,
    /// The first world and its successors. The last one is being archived.
    pub worlds: Vec<WorldRecord>,
    /// The latest known tokens of the current world.
    pub tokens: Vec<InheritedToken>,
    /// The tokens that a restore has left out, because they were created after its cut. Nobody has revoked them.
    #[serde(default)]
    pub discarded_tokens: Vec<InheritedToken>,
    /// The restorable cuts, by ascending number.
    pub cuts: Vec<CutRecord>,
    /// The cuts whose objects are to be deleted.
    pub expired_cuts: Vec<CutRecord>,
    /// Files that together hold each history entry once.
    pub runs: Vec<Run>,
    /// The entries that were lost before the archiver read them.
    pub gaps: Vec<Gap>,
}

/// An archiver's claim to an archive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriterRecord {
    /// Increases with each claim.
    pub term: u64,
    /// A random number, which distinguishes two claims to one term.
    pub nonce: u32,
    /// The longest time between its commits while its world answers.
    pub heartbeat_interval_ms: u64,
    /// Its wall clock at the commit.
    pub unix_time_ms: u64,
}

/// One world of an archive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorldRecord {
    /// The world's ID.
    pub id: String,
    /// What it was restored from, unless it is the first.
    pub parent: Option<Parent>,
    /// The sequence number of each region's last archived entry.
    pub sequences: BTreeMap<u32, u64>,
    /// For each region with archived entries, the sequence number after which it began to record them.
    #[serde(default)]
    pub start_sequences: BTreeMap<u32, u64>,
    /// The time of its last archived entry.
    pub last_entry_unix_time_ms: u64,
}

/// The state from which a successor started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Parent {
    /// An earlier index of [`Manifest::worlds`].
    pub world: usize,
    /// The time of the restored cut. It is absent after a salvage, and after the archive was stopped.
    pub cut_unix_time_ms: Option<u64>,
    /// The parent's first entry that the successor lacks, for each region with such entries.
    pub first_discarded_sequences: BTreeMap<u32, u64>,
    /// The parent's last entry, for each region whose successor delivers entries that a salvage has saved.
    #[serde(default)]
    pub salvaged_sequences: BTreeMap<u32, u64>,
}

/// One restorable state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CutRecord {
    /// Consecutive, from 1.
    pub number: u64,
    /// An index of [`Manifest::worlds`].
    pub world: usize,
    /// The cut holds every commit before this time.
    pub start_unix_time_ms: u64,
    /// The cut holds no commit after this time.
    pub unix_time_ms: u64,
    /// The path of its index.
    pub path: String,
    /// The hash of its index. A world that is restored from the cut has it as its `input_checksum`.
    pub checksum: u64,
    /// The size of the world's snapshots.
    pub size_bytes: u64,
    /// What the cut added to the store.
    pub added_bytes: u64,
}

/// A Parquet file of history entries, sorted by account.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// Its path.
    pub path: String,
    /// Its size.
    pub size_bytes: u64,
    /// The number of entries.
    pub entry_count: u64,
    /// The latest time of an entry.
    pub max_unix_time_ms: u64,
    /// The files under `history/` that hold its entries: all whose keys are in these inclusive ranges.
    #[serde(default)]
    pub batch_ranges: Vec<(String, String)>,
    /// The path of its copy under `history/`, until that is known to exist.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pending_copy: Option<String>,
}

/// History entries that the archive lacks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    /// An index of [`Manifest::worlds`].
    pub world: usize,
    /// The first and the last missing sequence number, by region. It is empty if they are unknown.
    pub sequences: BTreeMap<u32, (u64, u64)>,
    /// The approximate start of the affected period.
    pub start_unix_time_ms: u64,
    /// Its approximate end.
    pub end_unix_time_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct Envelope<'a> {
    format_version: u32,
    /// The CRC-32 of the text of `manifest`.
    checksum: u32,
    #[serde(borrow)]
    manifest: &'a RawValue,
}

impl Manifest {
    /// Returns the contents of the manifest's object.
    pub fn encode(&self) -> Vec<u8> {
        let manifest = serde_json::value::to_raw_value(self).expect("a manifest is valid JSON");
        let envelope = Envelope {
            format_version: FORMAT_VERSION,
            checksum: crc32fast::hash(manifest.get().as_bytes()),
            manifest: &manifest,
        };
        serde_json::to_vec(&envelope).expect("an envelope is valid JSON")
    }

    /// Decodes and validates the result of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let envelope: Envelope = serde_json::from_slice(bytes)?;
        ensure!(
            envelope.format_version == FORMAT_VERSION,
            "format_version {} is not {FORMAT_VERSION}; use the release that wrote the archive",
            envelope.format_version
        );
        let text = envelope.manifest.get();
        ensure!(
            crc32fast::hash(text.as_bytes()) == envelope.checksum,
            "the checksum does not match"
        );
        let manifest: Self = serde_json::from_str(text)?;
        manifest.validate()?;
        Ok(manifest)
    }

    /// Checks what other modules rely on when they index, count and delete.
    fn validate(&self) -> Result<()> {
        ensure!(!self.worlds.is_empty(), "worlds is empty");
        for (index, world) in self.worlds.iter().enumerate() {
            let parent_index = world.parent.as_ref().map(|parent| parent.world);
            ensure!(
                parent_index.map_or(index == 0, |parent_index| parent_index < index),
                "world {index} has parent {parent_index:?}"
            );
        }
        let cuts = self.cuts.iter().chain(&self.expired_cuts);
        let gap_worlds = self.gaps.iter().map(|gap| gap.world);
        for world in cuts.clone().map(|cut| cut.world).chain(gap_worlds) {
            ensure!(world < self.worlds.len(), "world {world} does not exist");
        }
        let counters = cuts.clone().map(|cut| cut.number);
        for counter in counters.chain([self.number, self.writer.term]) {
            ensure!(counter < 1 << 53, "counter {counter} exceeds 2^53");
        }
        ensure!(
            (self.cuts).is_sorted_by(|first, second| first.number < second.number),
            "cuts are not in ascending order"
        );
        for cut in &self.expired_cuts {
            ensure!(
                cut.number + 1 < self.get_next_cut_number(),
                "expired cut {} has no successor",
                cut.number
            );
        }
        let mut paths = BTreeSet::new();
        let cut_paths = cuts.map(|cut| (&cut.path, "cuts/"));
        let run_paths = self.runs.iter().map(|run| (&run.path, "runs/"));
        let copies = self.runs.iter().flat_map(|run| &run.pending_copy);
        for (path, prefix) in
            (cut_paths.chain(run_paths)).chain(copies.map(|path| (path, "history/")))
        {
            ensure!(
                path.starts_with(prefix) && paths.insert(path),
                "path {path:?} is repeated or outside {prefix}"
            );
        }
        Ok(())
    }

    /// Returns the current manifest of `location`, or `None` if it holds no archive.
    pub async fn load(location: &Location) -> Result<Option<Self>> {
        let mut missing_number = None;
        while let Some(&number) = list_manifest_numbers(location).await?.last() {
            let path = get_manifest_path(number);
            match location.read_object(&path).await {
                // Later commits have replaced it since the listing.
                Err(error) if is_not_found(&error) && missing_number != Some(number) => {
                    missing_number = Some(number)
                }
                bytes => {
                    let manifest = (Self::decode(&bytes?))
                        .with_context(|| format!("{path} in {location} is invalid"))?;
                    ensure!(
                        manifest.number == number,
                        "{path} in {location} has number {}",
                        manifest.number
                    );
                    return Ok(Some(manifest));
                }
            }
        }
        Ok(None)
    }

    /// Like [`load`](Self::load), but a location without an archive is an error.
    pub async fn load_existing(location: &Location) -> Result<Self> {
        (Self::load(location).await?).with_context(|| format!("{location} holds no archive"))
    }

    /// Like [`load`](Self::load), but returns an empty manifest for a new location. It refuses one that has
    /// lost its manifests, because a new writer would delete its runs and reuse the names in `history/`.
    pub async fn load_for_claim(location: &Location) -> Result<Self> {
        if let Some(manifest) = Self::load(location).await? {
            return Ok(manifest);
        }
        for directory in ["cuts", "runs", "history"] {
            if !location.list_objects(directory).await?.is_empty() {
                // Another archiver may have created the archive since the first load.
                return Self::load(location).await?.with_context(|| {
                    format!("{directory}/ has files, but {MANIFEST_DIRECTORY}/ has no manifest; restore the manifests, or choose another location")
                });
            }
        }
        Ok(Self::default())
    }

    /// Returns the index of the world that is being archived.
    pub fn get_current_world(&self) -> usize {
        self.worlds.len() - 1
    }

    /// Replaces the tokens of the current world. Those that it no longer has count as revoked.
    pub fn set_tokens(&mut self, tokens: Vec<InheritedToken>) {
        (self.discarded_tokens).retain(|discarded| {
            (tokens.iter()).all(|token| token.secret_hash != discarded.secret_hash)
        });
        self.tokens = tokens;
    }

    pub(crate) fn get_next_cut_number(&self) -> u64 {
        self.cuts.last().map_or(1, |cut| cut.number + 1)
    }

    /// Returns the cut that was taken last among those at or before `unix_time_ms`.
    pub fn find_cut(&self, unix_time_ms: u64) -> Option<&CutRecord> {
        (self.cuts.iter()).rfind(|cut| cut.unix_time_ms <= unix_time_ms)
    }
}

pub(crate) fn get_manifest_path(number: u64) -> String {
    format!("{MANIFEST_DIRECTORY}/{number:012}.json")
}

pub(crate) async fn list_manifest_numbers(location: &Location) -> Result<BTreeSet<u64>> {
    let objects = location.list_objects(MANIFEST_DIRECTORY).await?;
    let names = objects.iter().flat_map(|object| object.location.filename());
    Ok((names.filter_map(|name| name.strip_suffix(".json")?.parse().ok())).collect())
}
