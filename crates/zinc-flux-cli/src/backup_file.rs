//! The backup format: a magic line, length-prefixed sections and a SHA-256 of all preceding bytes.
//! The first section is a JSON header; each further one is a region's snapshot, in order of ID.
//!
//! Invariant: a backup passes the same verification when it is written and when it is read. It
//! therefore never starts a world whose regions are from different times, and never replaces a file
//! with one that a restore would refuse.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zinc_flux::audit::{CutReport, audit_cut};
use zinc_flux::world::{RegionSet, WorldDefinition, WorldTopology};
use zinc_flux::{RegionId, RegionOutline, RegionState, SuccessorConfig, WorldId};
use zinc_flux_api::InheritedAccess;

use crate::atomic_file::AtomicFile;

const MAGIC: &[u8] = b"zinc-flux backup 1\n";
const DIGEST_BYTES: usize = 32;

#[derive(Serialize, Deserialize)]
pub struct BackupHeader {
    /// The world that was saved. A restored world has a new ID.
    pub world_id: String,
    pub epoch: u64,
    pub unix_time_ms: u64,
    pub definition: WorldDefinition,
    #[serde(default)]
    pub topology_version: u64,
    /// The regions of the cut. Without them, it has those of `definition`.
    pub regions: Option<RegionSet>,
    #[serde(default)]
    pub removed_regions: RegionSet,
    /// Present in the output of a salvage.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub succession: Option<Succession>,
}

/// How the nodes of a salvaged world continue.
#[derive(Serialize, Deserialize)]
pub struct Succession {
    /// The `world_id` of their configurations.
    pub first_world_id: WorldId,
    /// Their new setting.
    pub successor: SuccessorConfig,
    /// The number of nodes that a restore waits for.
    pub node_count: u32,
    pub access: InheritedAccess,
}

impl Succession {
    /// Iterates over the IDs of the first world and of each successor.
    pub fn iter_world_ids(&self) -> impl DoubleEndedIterator<Item = String> {
        let world_ids = std::iter::once(&self.first_world_id).chain(&self.successor.world_ids);
        world_ids.map(WorldId::to_string)
    }

    pub fn get_successor_id(&self) -> String {
        (self.iter_world_ids().next_back()).expect("there is a first world")
    }
}

/// Refuses a `path` that holds anything other than an earlier backup.
pub fn create_backup_file(path: &Path) -> Result<AtomicFile> {
    let file = AtomicFile::create(path)?;
    ensure!(
        is_backup_file(path) || !path.metadata().is_ok_and(|metadata| metadata.len() > 0),
        "{} exists and is not a backup; choose another path",
        path.display()
    );
    Ok(file)
}

pub fn is_backup_file(path: &Path) -> bool {
    let mut prefix = [0; MAGIC.len()];
    let result = File::open(path).and_then(|mut file| file.read_exact(&mut prefix));
    result.is_ok() && prefix == MAGIC
}

pub struct BackupWriter {
    file: AtomicFile,
    hasher: Sha256,
    header: BackupHeader,
    verifier: CutVerifier,
}

impl BackupWriter {
    pub fn create(path: &Path, header: BackupHeader) -> Result<Self> {
        Self::new(create_backup_file(path)?, header)
    }

    /// `file` is from [`create_backup_file`].
    pub fn new(file: AtomicFile, header: BackupHeader) -> Result<Self> {
        let header_bytes = serde_json::to_vec(&header)?;
        let mut writer = Self {
            file,
            hasher: Sha256::new(),
            header,
            verifier: CutVerifier::default(),
        };
        writer.write_hashed_bytes(MAGIC)?;
        writer.write_section(&header_bytes)?;
        Ok(writer)
    }

    /// Appends the snapshot of the next region.
    pub fn append_snapshot(&mut self, snapshot: &[u8]) -> Result<()> {
        self.verifier.add_snapshot(snapshot)?;
        self.write_section(snapshot)
    }

    pub fn commit_backup(self) -> Result<()> {
        self.finish_backup()?.commit_file()
    }

    /// Verifies the backup and syncs it under its temporary name.
    pub fn finish_backup(mut self) -> Result<AtomicFile> {
        // A quantity may have been added after the cut, and after the removal of one of its regions.
        let topology = self.verifier.build_topology(&self.header)?;
        (topology.validate(self.header.definition.quantities.len()))
            .context("the cut has no room for a later quantity; run the command again")?;
        self.file.write_bytes(&self.hasher.finalize())?;
        self.file.sync_file()?;
        Ok(self.file)
    }

    fn write_section(&mut self, bytes: &[u8]) -> Result<()> {
        self.write_hashed_bytes(&(bytes.len() as u64).to_le_bytes())?;
        self.write_hashed_bytes(bytes)
    }

    fn write_hashed_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.hasher.update(bytes);
        self.file.write_bytes(bytes)
    }
}

/// The verified contents of a backup file.
pub struct Backup {
    pub header: BackupHeader,
    pub snapshots: BTreeMap<RegionId, Bytes>,
    pub topology: WorldTopology,
}

impl Backup {
    pub fn decode_states(&self) -> Result<BTreeMap<RegionId, RegionState>> {
        let snapshots = self.snapshots.iter();
        (snapshots
            .map(|(&region, snapshot)| Ok((region, RegionState::decode_cut_snapshot(snapshot)?))))
        .collect()
    }

    pub fn decode(mut bytes: Bytes) -> Result<Self> {
        ensure!(
            bytes.starts_with(MAGIC),
            "the file is not a Zinc Flux backup of format version 1"
        );
        let digest = bytes.split_off(bytes.len().saturating_sub(DIGEST_BYTES).max(MAGIC.len()));
        ensure!(
            Sha256::digest(&bytes)[..] == digest,
            "the SHA-256 checksum does not match; the file is truncated or corrupt"
        );
        bytes.advance(MAGIC.len());
        let header: BackupHeader =
            serde_json::from_slice(&split_section(&mut bytes)?).context("header")?;
        let (mut snapshots, mut verifier) = (BTreeMap::new(), CutVerifier::default());
        while !bytes.is_empty() {
            let snapshot = split_section(&mut bytes)?;
            snapshots.insert(verifier.add_snapshot(&snapshot)?, snapshot);
        }
        let topology = verifier.build_topology(&header)?;
        Ok(Self {
            header,
            snapshots,
            topology,
        })
    }
}

fn split_section(bytes: &mut Bytes) -> Result<Bytes> {
    let length = bytes.try_get_u64_le()?;
    ensure!(
        length <= bytes.len() as u64,
        "section length {length} exceeds the file"
    );
    Ok(bytes.split_to(length as usize))
}

#[derive(Default)]
struct CutVerifier {
    reports: Vec<Option<CutReport>>,
    outlines: Vec<RegionOutline>,
}

impl CutVerifier {
    /// Decodes the next snapshot, and returns its region.
    fn add_snapshot(&mut self, snapshot: &[u8]) -> Result<RegionId> {
        let state = RegionState::decode_cut_snapshot(snapshot)
            .with_context(|| format!("snapshot {}", self.reports.len()))?;
        self.reports.push(Some(state.build_cut_report()));
        self.outlines.push(state.get_outline());
        Ok(state.get_id())
    }

    /// Checks `header` and audits the snapshots. Returns the topology of the restored world.
    fn build_topology(&self, header: &BackupHeader) -> Result<WorldTopology> {
        header.definition.validate_for_restore()?;
        verify_cut(header, &self.reports)?;
        let removed_regions = header.removed_regions.clone();
        Ok(WorldTopology::from_cut(
            header.topology_version,
            removed_regions,
            &self.outlines,
        ))
    }
}

fn verify_cut(header: &BackupHeader, reports: &[Option<CutReport>]) -> Result<()> {
    let initial_regions = (0..header.definition.regions.len() as u32)
        .map(RegionId)
        .collect();
    let regions = header.regions.as_ref().unwrap_or(&initial_regions);
    for (index, (report, region)) in reports.iter().flatten().zip(regions.iter()).enumerate() {
        ensure!(
            report.region == region,
            "snapshot {index} holds region {}",
            report.region
        );
    }
    let region_count = regions.iter().count();
    ensure!(
        reports.len() == region_count,
        "the backup has {} snapshots for {region_count} regions",
        reports.len()
    );
    match audit_cut(header.epoch, reports, &[])
        .violations
        .into_iter()
        .next()
    {
        Some(violation) => Err(violation).context("the backup fails its audit"),
        None => Ok(()),
    }
}
