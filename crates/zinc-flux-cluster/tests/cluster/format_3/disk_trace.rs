//! The disks of a cluster after each write of a schedule, stored as the differences between steps.

use std::collections::BTreeMap;

use serde::Deserialize;
use zinc_flux_storage::{FileSystem, SECTOR_BYTES, SimulatedFileSystem};

/// The contents of one node's files, by name.
type Files = BTreeMap<String, Vec<u8>>;

#[derive(Deserialize)]
struct FileChange {
    node: usize,
    name: String,
    /// `None` if the file is deleted.
    length: Option<usize>,
    /// The offset of each changed sector, and its contents without trailing zeros.
    sectors: Vec<(usize, Vec<u8>)>,
}

#[derive(Deserialize)]
pub struct DiskTrace {
    node_count: usize,
    /// The virtual time of each step in milliseconds, and its changes.
    steps: Vec<(u64, Vec<FileChange>)>,
}

impl DiskTrace {
    pub fn read_fixture(name: &str) -> Self {
        let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-3");
        postcard::from_bytes(&std::fs::read(format!("{directory}/{name}.trace")).unwrap()).unwrap()
    }

    /// Yields the time of each step in milliseconds, and every node's disk after it.
    pub fn iter_disks(&self) -> impl Iterator<Item = (u64, Vec<SimulatedFileSystem>)> {
        let mut node_files = vec![Files::new(); self.node_count];
        self.steps.iter().map(move |(time_ms, changes)| {
            for change in changes {
                apply_change(&mut node_files[change.node], change);
            }
            (*time_ms, node_files.iter().map(build_disk).collect())
        })
    }
}

fn apply_change(files: &mut Files, change: &FileChange) {
    let Some(length) = change.length else {
        files.remove(&change.name);
        return;
    };
    let contents = files.entry(change.name.clone()).or_default();
    contents.resize(length, 0);
    for (offset, bytes) in &change.sectors {
        let sector = &mut contents[*offset..offset + SECTOR_BYTES];
        sector.fill(0);
        sector[..bytes.len()].copy_from_slice(bytes);
    }
}

fn build_disk(files: &Files) -> SimulatedFileSystem {
    let disk = SimulatedFileSystem::new();
    for (name, contents) in files {
        let mut file = disk.open_file(name).unwrap();
        // Like direct I/O, the simulated disk needs an aligned address.
        let mut buffer = vec![0; contents.len() + SECTOR_BYTES];
        let start = buffer.as_ptr().align_offset(SECTOR_BYTES);
        let aligned_contents = &mut buffer[start..start + contents.len()];
        aligned_contents.copy_from_slice(contents);
        file.write_at(0, aligned_contents).unwrap();
        file.sync().unwrap();
    }
    disk.sync_directory().unwrap();
    disk
}
