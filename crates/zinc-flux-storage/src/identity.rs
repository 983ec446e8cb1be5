//! The file that binds a data directory to one node of one world.
//!
//! Invariant: it is created atomically before any segment, so segments without it are corruption.

use bytes::{Buf, BufMut};

use crate::error::{DATA_DIRECTORY, IoContext};
use crate::file_system::AlignedBuffer;
use crate::{FileSystem, IoError, OpenError, StorageConfig};

/// Version of the on-disk format.
pub const FORMAT_VERSION: u32 = 1;

pub(crate) const IDENTITY_FILE: &str = "zinc-flux.identity";
pub(crate) const TEMPORARY_IDENTITY_FILE: &str = "zinc-flux.identity.tmp";
const MAGIC: &[u8; 8] = b"ZINCFLUX";
/// Magic, version, world ID and node ID. Their CRC-32 follows.
const IDENTITY_BYTES: usize = 32;

fn encode_identity(config: &StorageConfig) -> Vec<u8> {
    let mut contents = MAGIC.to_vec();
    contents.put_u32_le(FORMAT_VERSION);
    contents.put_u128_le(config.world_id);
    contents.put_u32_le(config.node_id);
    contents
}

/// Returns the identity's checksum. It also seeds every batch checksum, which invalidates segments
/// that were copied from another node.
pub(crate) fn compute_identity_checksum(config: &StorageConfig) -> u32 {
    crc32fast::hash(&encode_identity(config))
}

pub(crate) fn write_identity(
    file_system: &dyn FileSystem,
    config: &StorageConfig,
) -> Result<(), IoError> {
    let mut contents = encode_identity(config);
    contents.put_u32_le(compute_identity_checksum(config));
    let name = TEMPORARY_IDENTITY_FILE;
    let mut file = file_system.open_file(name).with_operation("create", name)?;
    file.write_at(0, AlignedBuffer::from_contents(contents).as_slice())
        .with_operation("write", name)?;
    file.sync().with_operation("sync", name)?;
    file_system
        .rename_file(name, IDENTITY_FILE)
        .with_operation("rename", name)?;
    file_system
        .sync_directory()
        .with_operation("sync", DATA_DIRECTORY)
}

/// Returns whether the identity file is intact, or an error if it does not match `config`.
pub(crate) fn verify_identity(
    file_system: &dyn FileSystem,
    config: &StorageConfig,
) -> Result<bool, OpenError> {
    let contents = file_system
        .read_file(IDENTITY_FILE)
        .with_operation("read", IDENTITY_FILE)?;
    let Some((identity, mut trailer)) = contents.split_at_checked(IDENTITY_BYTES) else {
        return Ok(false);
    };
    let is_intact = trailer.try_get_u32_le() == Ok(crc32fast::hash(identity));
    let Some(mut fields) = identity.strip_prefix(MAGIC).filter(|_| is_intact) else {
        return Ok(false);
    };
    let (version, world_id, node_id) = (
        fields.get_u32_le(),
        fields.get_u128_le(),
        fields.get_u32_le(),
    );
    if version != FORMAT_VERSION {
        Err(OpenError::UnsupportedVersion {
            expected: FORMAT_VERSION,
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
        Ok(true)
    }
}
