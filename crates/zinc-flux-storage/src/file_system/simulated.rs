//! A deterministic in-memory disk with fault injection.
//!
//! Invariant: only synced sectors and synced names are certain to survive a power loss. Every
//! other sector survives, is lost or is torn independently, which models reordered writes. As
//! in Linux's page cache, a sector whose sync failed stays readable and is not synced again.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use bytes::Bytes;
use fastrand::Rng;

use super::{FileSystem, ReadableFile, SECTOR_BYTES, WritableFile};

/// File contents by sector. An empty value stands for a sector of zeros.
type Sectors = Vec<Bytes>;

#[derive(Clone, Debug, Default)]
struct Inode {
    sectors: Sectors,
    /// The durable contents of each sector that was written since the last sync.
    overwritten_sectors: BTreeMap<usize, Bytes>,
    /// The sectors whose latest write was followed by a failed sync.
    failed_sectors: BTreeSet<usize>,
}

/// A copy of a simulated disk. Copies share sector contents.
#[derive(Clone, Debug, Default)]
pub struct DiskImage {
    inodes: BTreeMap<u64, Inode>,
    names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    next_inode_number: u64,
}

#[derive(Debug, Default)]
struct Disk {
    image: DiskImage,
    lock: Weak<()>,
    is_full: bool,
    is_out_of_descriptors: bool,
    is_out_of_threads: bool,
    is_write_only: bool,
    remaining_sync_count: Option<u32>,
    /// The alignment below which writes fail, if it exceeds `SECTOR_BYTES`.
    device_sector_bytes: Option<usize>,
    unreadable_inodes: BTreeSet<u64>,
}

impl Disk {
    fn reserve_descriptor(&self) -> io::Result<()> {
        if self.is_out_of_descriptors {
            return Err(io::Error::from_raw_os_error(libc::EMFILE));
        }
        Ok(())
    }

    fn get_readable_sectors(&self, inode_number: u64) -> io::Result<&Sectors> {
        if self.unreadable_inodes.contains(&inode_number) {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        let inode = self.image.inodes.get(&inode_number);
        Ok(&inode.ok_or(io::ErrorKind::NotFound)?.sectors)
    }

    fn begin_sync(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.remaining_sync_count {
            *count = count
                .checked_sub(1)
                .ok_or_else(|| io::Error::other("injected sync failure"))?;
        }
        Ok(())
    }
}

/// An in-memory data directory. Clones refer to the same disk.
#[derive(Clone, Debug, Default)]
pub struct SimulatedFileSystem {
    disk: Arc<Mutex<Disk>>,
}

const ZERO_SECTOR: &[u8] = &[0; SECTOR_BYTES];

fn expand_sector(sector: &Bytes) -> &[u8] {
    if sector.is_empty() {
        ZERO_SECTOR
    } else {
        sector
    }
}

impl SimulatedFileSystem {
    /// Returns an empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns a separate, unlocked disk with the contents of `image`.
    pub fn from_image(image: DiskImage) -> Self {
        Self {
            disk: Arc::new(Mutex::new(Disk {
                image,
                ..Disk::default()
            })),
        }
    }

    fn get_disk(&self) -> MutexGuard<'_, Disk> {
        self.disk
            .lock()
            .expect("the simulated disk's mutex is poisoned")
    }

    fn create_file(&self, name: &str) -> io::Result<SimulatedFile> {
        let mut disk = self.get_disk();
        disk.reserve_descriptor()?;
        let image = &mut disk.image;
        let inode_number = *image
            .names
            .entry(name.to_owned())
            .or_insert(image.next_inode_number);
        image.next_inode_number += 1;
        image.inodes.entry(inode_number).or_default();
        Ok(SimulatedFile {
            file_system: self.clone(),
            inode_number,
            is_read_later: false,
        })
    }

    /// Copies the current contents.
    pub fn capture_image(&self) -> DiskImage {
        self.get_disk().image.clone()
    }

    /// Saves memory by storing only the size of later writes to the log. Every later `read_file` fails.
    pub fn set_write_only(&self) {
        self.get_disk().is_write_only = true;
    }

    /// Makes writes fail with `StorageFull` while `is_full` is set.
    pub fn set_full(&self, is_full: bool) {
        self.get_disk().is_full = is_full;
    }

    /// Makes `open_file` fail with `EMFILE` while `is_out_of_descriptors` is set.
    pub fn set_out_of_descriptors(&self, is_out_of_descriptors: bool) {
        self.get_disk().is_out_of_descriptors = is_out_of_descriptors;
    }

    /// Makes `spawn_task` fail with `EAGAIN` while `is_out_of_threads` is set.
    pub fn set_out_of_threads(&self, is_out_of_threads: bool) {
        self.get_disk().is_out_of_threads = is_out_of_threads;
    }

    /// Makes writes fail with `InvalidInput` unless they are aligned to `sector_bytes`.
    pub fn set_sector_bytes(&self, sector_bytes: usize) {
        self.get_disk().device_sector_bytes = Some(sector_bytes);
    }

    /// Makes every read of the existing file `name` fail with `EIO`.
    pub fn fail_reads(&self, name: &str) {
        let disk = &mut *self.get_disk();
        disk.unreadable_inodes.insert(disk.image.names[name]);
    }

    /// Makes every sync after the next `sync_count` fail. `None` ends the fault.
    pub fn fail_syncs_after(&self, sync_count: Option<u32>) {
        self.get_disk().remaining_sync_count = sync_count;
    }

    /// Applies a power loss and returns the number of lost or torn sectors.
    pub fn lose_power(&self, rng: &mut Rng) -> usize {
        let image = &mut self.get_disk().image;
        if rng.bool() {
            image.names = image.durable_names.clone();
        }
        image.durable_names = image.names.clone();
        let mut damaged_sector_count = 0;
        for inode in image.inodes.values_mut() {
            inode.failed_sectors.clear();
            for (index, durable_sector) in std::mem::take(&mut inode.overwritten_sectors) {
                let written_length = match rng.u8(..3) {
                    0 => continue,
                    1 => 0,
                    _ => rng.usize(..SECTOR_BYTES) >> rng.u8(..6),
                };
                let mut sector = expand_sector(&durable_sector).to_vec();
                sector[..written_length]
                    .copy_from_slice(&expand_sector(&inode.sectors[index])[..written_length]);
                inode.sectors[index] = sector.into();
                damaged_sector_count += 1;
            }
        }
        damaged_sector_count
    }

    /// Flips `bit_count` bits in non-zero sectors, biased away from the padding at their ends.
    pub fn flip_bits(&self, bit_count: usize, rng: &mut Rng) {
        let image = &mut self.get_disk().image;
        let all_sectors = image
            .inodes
            .values_mut()
            .flat_map(|inode| &mut inode.sectors);
        let mut sectors: Vec<_> = all_sectors.filter(|sector| !sector.is_empty()).collect();
        for _ in 0..bit_count {
            let Some(sector) = rng.choice(&mut sectors) else {
                return;
            };
            let mut contents = sector.to_vec();
            contents[rng.usize(..SECTOR_BYTES) >> rng.u8(..8)] ^= 1 << rng.u8(..8);
            **sector = contents.into();
        }
    }

    /// Flips one bit of the file `name`, at `offset` modulo its size.
    pub fn flip_file_bit(&self, name: &str, offset: usize) {
        let image = &mut self.get_disk().image;
        let inode = image.inodes.get_mut(&image.names[name]);
        let sectors = &mut inode.expect("a name has an inode").sectors;
        if let Some(index) = (offset / SECTOR_BYTES).checked_rem(sectors.len()) {
            let mut contents = expand_sector(&sectors[index]).to_vec();
            contents[offset % SECTOR_BYTES] ^= 1;
            sectors[index] = contents.into();
        }
    }

    /// Returns the total size of all files.
    pub fn get_used_bytes(&self) -> u64 {
        let image = &self.get_disk().image;
        let sector_counts = image
            .names
            .values()
            .map(|number| image.inodes[number].sectors.len());
        (sector_counts.sum::<usize>() * SECTOR_BYTES) as u64
    }
}

impl FileSystem for SimulatedFileSystem {
    fn lock_directory(&self) -> io::Result<Box<dyn Send>> {
        let mut disk = self.get_disk();
        if disk.lock.strong_count() > 0 {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let guard = Arc::new(());
        disk.lock = Arc::downgrade(&guard);
        Ok(Box::new(guard))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.get_disk().image.names.keys().cloned().collect())
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let disk = self.get_disk();
        if disk.is_write_only {
            return Err(io::Error::new(
                io::ErrorKind::PermissionDenied,
                "the simulated disk is write-only",
            ));
        }
        let inode_number = *disk.image.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        let sectors = disk.get_readable_sectors(inode_number)?;
        Ok(Vec::from_iter(sectors.iter().map(expand_sector)).concat())
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>> {
        Ok(Box::new(self.create_file(name)?))
    }

    fn open_bulk_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>> {
        Ok(Box::new(SimulatedFile {
            is_read_later: true,
            ..self.create_file(name)?
        }))
    }

    fn open_reader(&self, name: &str) -> io::Result<Box<dyn ReadableFile>> {
        let disk = self.get_disk();
        disk.reserve_descriptor()?;
        Ok(Box::new(SimulatedFile {
            file_system: self.clone(),
            inode_number: *disk.image.names.get(name).ok_or(io::ErrorKind::NotFound)?,
            is_read_later: true,
        }))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let names = &mut self.get_disk().image.names;
        let inode_number = names.remove(old_name).ok_or(io::ErrorKind::NotFound)?;
        names.insert(new_name.to_owned(), inode_number);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.get_disk()
            .image
            .names
            .remove(name)
            .ok_or(io::ErrorKind::NotFound)?;
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut disk = self.get_disk();
        disk.begin_sync()?;
        let DiskImage {
            inodes,
            names,
            durable_names,
            ..
        } = &mut disk.image;
        durable_names.clone_from(names);
        inodes.retain(|inode_number, _| names.values().any(|linked| linked == inode_number));
        Ok(())
    }

    fn spawn_task(&self, task: Box<dyn FnOnce() + Send>) -> io::Result<()> {
        if self.get_disk().is_out_of_threads {
            return Err(io::Error::from_raw_os_error(libc::EAGAIN));
        }
        task();
        Ok(())
    }
}

struct SimulatedFile {
    file_system: SimulatedFileSystem,
    inode_number: u64,
    /// Whether a write-only disk keeps its contents too.
    is_read_later: bool,
}

impl ReadableFile for SimulatedFile {
    fn get_size(&self) -> io::Result<u64> {
        let disk = self.file_system.get_disk();
        Ok((disk.get_readable_sectors(self.inode_number)?.len() * SECTOR_BYTES) as u64)
    }

    fn read_at(&self, offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let disk = self.file_system.get_disk();
        let sectors = disk.get_readable_sectors(self.inode_number)?;
        let mut offset = offset as usize;
        while !buffer.is_empty() {
            let sector =
                (sectors.get(offset / SECTOR_BYTES)).ok_or(io::ErrorKind::UnexpectedEof)?;
            offset +=
                io::Write::write(&mut buffer, &expand_sector(sector)[offset % SECTOR_BYTES..])?;
        }
        Ok(())
    }
}

impl WritableFile for SimulatedFile {
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let (offset, length, address) = (offset as usize, data.len(), data.as_ptr().addr());
        assert!(
            (offset | length | address).is_multiple_of(SECTOR_BYTES),
            "offset {offset}, length {length} or address {address:#x} is not sector-aligned"
        );
        let mut disk = self.file_system.get_disk();
        if disk.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if !(offset | length | address).is_multiple_of(disk.device_sector_bytes.unwrap_or(1)) {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        let is_write_only = disk.is_write_only && !self.is_read_later;
        let inode = disk
            .image
            .inodes
            .get_mut(&self.inode_number)
            .ok_or(io::ErrorKind::NotFound)?;
        let sector_count = inode.sectors.len().max((offset + length) / SECTOR_BYTES);
        inode.sectors.resize(sector_count, Bytes::new());
        for (index, contents) in (offset / SECTOR_BYTES..).zip(data.chunks(SECTOR_BYTES)) {
            let sector = if is_write_only || contents == ZERO_SECTOR {
                Bytes::new()
            } else {
                Bytes::copy_from_slice(contents)
            };
            inode.failed_sectors.remove(&index);
            let previous_sector = std::mem::replace(&mut inode.sectors[index], sector);
            inode
                .overwritten_sectors
                .entry(index)
                .or_insert(previous_sector);
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut disk = self.file_system.get_disk();
        let result = disk.begin_sync();
        let inode = disk
            .image
            .inodes
            .get_mut(&self.inode_number)
            .ok_or(io::ErrorKind::NotFound)?;
        if result.is_err() {
            inode
                .failed_sectors
                .extend(inode.overwritten_sectors.keys());
        }
        (inode.overwritten_sectors).retain(|index, _| inode.failed_sectors.contains(index));
        result
    }
}
