//! The file that binds a data directory to one node of one world.
//!
//! Invariant: it is created atomically before any segment, so segments without it are corruption.

use bytes::{Buf, BufMut};

use crate::error::{DATA_DIRECTORY, IoContext, read_stored_file};
use crate::file_system::{AlignedBuffer, measure_sector_bytes};
use crate::{FileSystem, IoError, OpenError, StorageConfig, WritableFile};

/// The format of a data directory until a later one is activated. Opening a directory of an earlier
/// version upgrades it.
pub const FORMAT_VERSION: u8 = 4;
/// The latest format that this release reads, and writes once it is activated.
pub const MAX_FORMAT_VERSION: u8 = FORMAT_VERSION;

/// The name of the file that every data directory has.
pub const IDENTITY_FILE: &str = "zinc-flux.identity";
pub(crate) const TEMPORARY_IDENTITY_FILE: &str = "zinc-flux.identity.tmp";
const MAGIC: &[u8; 8] = b"ZINCFLUX";
/// Magic, version, world ID and node ID. Their CRC-32 follows.
const IDENTITY_BYTES: usize = 32;

fn encode_identity(config: &StorageConfig, version: u8) -> Vec<u8> {
    let mut contents = MAGIC.to_vec();
    contents.put_u32_le(version.into());
    contents.put_u128_le(config.world_id);
    contents.put_u32_le(config.node_id);
    contents
}

/// Returns the seed of every batch checksum, which invalidates segments that were copied from
/// another node. It is the checksum of the identity in version 1, so that an upgrade keeps it.
pub(crate) fn compute_checksum_seed(config: &StorageConfig) -> u32 {
    crc32fast::hash(&encode_identity(config, 1))
}

pub(crate) fn open_temporary_identity(
    file_system: &dyn FileSystem,
) -> Result<Box<dyn WritableFile>, IoError> {
    let name = TEMPORARY_IDENTITY_FILE;
    file_system.open_file(name).with_operation("create", name)
}

pub(crate) fn write_identity(
    file_system: &dyn FileSystem,
    config: &StorageConfig,
    format_version: u8,
) -> Result<(), IoError> {
    let file = open_temporary_identity(file_system)?;
    replace_identity(file_system, file, config, format_version)
}

/// `file` is a result of [`open_temporary_identity`]. It needs no further descriptor.
pub(crate) fn replace_identity(
    file_system: &dyn FileSystem,
    mut file: Box<dyn WritableFile>,
    config: &StorageConfig,
    format_version: u8,
) -> Result<(), IoError> {
    let mut contents = encode_identity(config, format_version);
    contents.put_u32_le(crc32fast::hash(&contents));
    let name = TEMPORARY_IDENTITY_FILE;
    let sector_bytes = measure_sector_bytes(&mut *file, 0).with_operation("write", name)?;
    file.write_at(
        0,
        AlignedBuffer::from_contents(contents, sector_bytes).as_slice(),
    )
    .with_operation("write", name)?;
    file.sync().with_operation("sync", name)?;
    file_system
        .rename_file(name, IDENTITY_FILE)
        .with_operation("rename", name)?;
    file_system
        .sync_directory()
        .with_operation("sync", DATA_DIRECTORY)
}

/// Returns the directory's format version, `None` if the identity file is damaged, or an error if it
/// does not match `config`.
pub fn verify_identity(
    file_system: &dyn FileSystem,
    config: &StorageConfig,
) -> Result<Option<u8>, OpenError> {
    let contents = read_stored_file(file_system, IDENTITY_FILE)?.unwrap_or_default();
    let Some((identity, mut trailer)) = contents.split_at_checked(IDENTITY_BYTES) else {
        return Ok(None);
    };
    let is_intact = trailer.try_get_u32_le() == Ok(crc32fast::hash(identity));
    let Some(mut fields) = identity.strip_prefix(MAGIC).filter(|_| is_intact) else {
        return Ok(None);
    };
    let (version, world_id, node_id) = (
        fields.get_u32_le(),
        fields.get_u128_le(),
        fields.get_u32_le(),
    );
    if !(1..=config.max_format_version.into()).contains(&version) {
        Err(OpenError::UnsupportedVersion {
            expected: config.max_format_version.into(),
            actual: version,
        })
    } else if world_id != config.world_id {
        Err(OpenError::ForeignWorld {
            expected: config.world_id,
            actual: world_id,
        })
    } else if node_id != config.node_id {
        Err(OpenError::ForeignNode {
            expected: config.node_id,
            actual: node_id,
        })
    } else {
        Ok(Some(version as u8))
    }
}
