//! The backup format: a magic line, length-prefixed sections and a SHA-256 of all preceding bytes.
//! The first section is a JSON header; each further one is a region's packed snapshot, in order of ID.
//!
//! Invariant: a backup passes the same verification when it is written and when it is read. It
//! therefore never starts a world whose regions are from different times, and never replaces a file
//! with one that a restore would refuse.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Buf;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zinc_flux::audit::{CutReport, audit_cut};
use zinc_flux::world::{RegionSet, WorldDefinition, WorldTopology};
use zinc_flux::{RegionId, RegionState, SuccessorConfig, WorldId};
use zinc_flux_api::InheritedAccess;
use zinc_flux_blob::Snapshot;
use zinc_flux_ledger::RegionOutline;

use crate::atomic_file::AtomicFile;
use crate::blob_file::BlobFile;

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
    pub fn append_snapshot(&mut self, snapshot: &Snapshot) -> Result<()> {
        self.verifier.add_snapshot(snapshot)?;
        if snapshot.blobs.is_empty() {
            return self.write_section(&snapshot.data);
        }
        let manifest = snapshot.to_manifest();
        let encoding = manifest.encode();
        let section_bytes = encoding.len() as u64 + manifest.count_blob_bytes();
        self.write_hashed_bytes(&section_bytes.to_le_bytes())?;
        self.write_hashed_bytes(&encoding)?;
        (snapshot.blobs.iter()).try_for_each(|blob| self.write_hashed_bytes(&blob.read()?))
    }

    pub fn commit_backup(self) -> Result<()> {
        self.finish_backup()?.commit_file()
    }

    /// Verifies the backup and syncs it under its temporary name.
    pub fn finish_backup(mut self) -> Result<AtomicFile> {
        self.verifier.verify_for_restore(&self.header)?;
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

/// A verified backup file. A region is read when it is used.
pub struct Backup {
    pub header: BackupHeader,
    pub topology: WorldTopology,
    /// The latest format of the regions, and at least `FORMAT_VERSION`.
    pub format_version: u8,
    /// Identifies the contents.
    pub checksum: u64,
    pub file: BlobFile,
    pub sections: BTreeMap<RegionId, Range<u64>>,
}

impl Backup {
    /// Returns the state of `region`, whose blobs stay in the file.
    pub fn decode_state(&self, region: RegionId) -> Result<RegionState> {
        let section = (self.sections.get(&region))
            .with_context(|| format!("region {region} is not in the input"))?;
        let snapshot = self.file.read_snapshot(section.clone())?;
        Ok(RegionState::decode_cut_with_blobs(&snapshot)?)
    }

    pub fn decode_states(&self) -> Result<BTreeMap<RegionId, RegionState>> {
        let regions = self.sections.keys();
        (regions.map(|&region| Ok((region, self.decode_state(region)?)))).collect()
    }

    pub fn verify_file(file: BlobFile) -> Result<Self> {
        let (mut offset, size_bytes) = (MAGIC.len() as u64, file.get_size());
        ensure!(
            file.read_bytes(0, offset.min(size_bytes))? == MAGIC,
            "the file is not a Zinc Flux backup of format version 1"
        );
        let end_offset = size_bytes.saturating_sub(DIGEST_BYTES as u64).max(offset);
        let mut hasher = Sha256::new();
        for part in file.iter_parts(0..end_offset) {
            hasher.update(part?);
        }
        let digest = file.read_bytes(end_offset, size_bytes - end_offset)?;
        ensure!(
            hasher.clone().finalize()[..] == digest,
            "the SHA-256 checksum does not match; the file is truncated or corrupt"
        );
        let header_section = find_section(&file, &mut offset, end_offset)?;
        let mut snapshot_sections = Vec::new();
        while offset < end_offset {
            snapshot_sections.push(find_section(&file, &mut offset, end_offset)?);
        }
        let checksum = (&hasher.chain_update(digest).finalize()[..]).get_u64();
        Self::verify_sections(file, header_section, snapshot_sections, checksum)
    }

    /// Verifies a header and packed snapshots in `file`, whose bytes are known to be intact.
    pub fn verify_sections(
        file: BlobFile,
        header_section: Range<u64>,
        snapshot_sections: Vec<Range<u64>>,
        checksum: u64,
    ) -> Result<Self> {
        let header_bytes = file.read_bytes(
            header_section.start,
            header_section.end - header_section.start,
        )?;
        let header: BackupHeader = serde_json::from_slice(&header_bytes).context("header")?;
        let (mut sections, mut verifier) = (BTreeMap::new(), CutVerifier::default());
        let mut format_version = zinc_flux::FORMAT_VERSION;
        for section in snapshot_sections {
            let snapshot = file.read_snapshot(section.clone())?;
            sections.insert(verifier.add_snapshot(&snapshot)?, section);
            format_version = format_version.max(snapshot.data[0]);
        }
        Ok(Self {
            topology: verifier.build_topology(&header)?,
            header,
            format_version,
            checksum,
            file,
            sections,
        })
    }
}

/// Returns the contents of the section at `offset`, which it advances to the next one.
fn find_section(file: &BlobFile, offset: &mut u64, end_offset: u64) -> Result<Range<u64>> {
    let length = (file.read_bytes(*offset, (end_offset - *offset).min(8))?).try_get_u64_le()?;
    let start = *offset + 8;
    ensure!(
        length <= end_offset - start,
        "section length {length} exceeds the file"
    );
    *offset = start + length;
    Ok(start..*offset)
}

/// What the verification of a cut needs of one region.
pub struct RegionSummary {
    report: CutReport,
    outline: RegionOutline,
    pub history_sequence: u64,
}

impl RegionSummary {
    pub fn decode(snapshot: &Snapshot) -> Result<Self> {
        let state = RegionState::decode_cut_with_blobs(snapshot)?;
        Ok(Self {
            report: state.build_cut_report(),
            outline: state.get_outline(),
            history_sequence: state.get_history_sequence(),
        })
    }
}

#[derive(Default)]
pub struct CutVerifier {
    reports: Vec<Option<CutReport>>,
    outlines: Vec<RegionOutline>,
}

impl CutVerifier {
    /// Decodes the next snapshot, and returns its region.
    fn add_snapshot(&mut self, snapshot: &Snapshot) -> Result<RegionId> {
        let summary = RegionSummary::decode(snapshot)
            .with_context(|| format!("snapshot {}", self.reports.len()))?;
        let region = summary.report.region;
        self.add_summary(summary);
        Ok(region)
    }

    /// Adds the next region.
    pub fn add_summary(&mut self, summary: RegionSummary) {
        self.reports.push(Some(summary.report));
        self.outlines.push(summary.outline);
    }

    /// Fails unless a restore would accept `header` with these regions.
    pub fn verify_for_restore(&self, header: &BackupHeader) -> Result<()> {
        // A quantity may have been added after the cut, and after the removal of one of its regions.
        (self
            .build_topology(header)?
            .validate(header.definition.quantities.len()))
        .context("the cut has no room for a later quantity; run the command again")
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
