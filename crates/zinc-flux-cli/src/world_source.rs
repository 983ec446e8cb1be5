//! What a world is created from: a world file, an import file or a backup.

use std::panic::resume_unwind;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use bytes::Buf;
use sha2::{Digest, Sha256};
use zinc_flux::world::{WorldDefinition, WorldTopology};
use zinc_flux::{RegionId, RegionState};
use zinc_flux_api::InheritedToken;
use zinc_flux_planet::{BUILT_IN_WORLDS, World};

use crate::arguments::WorldArguments;
use crate::backup_file::{Backup, Succession};
use crate::blob_file::{BlobFile, get_directory};
use crate::import::{ImportedWorld, Spilling, read_large_import};
use crate::output::start_progress_bar;

enum Contents {
    Generated(Box<World>),
    Imported(Box<ImportedWorld>),
    Restored(Box<Backup>),
}

/// A validated input.
pub struct WorldSource {
    contents: Contents,
    /// Identifies the input, so that an interrupted creation cannot resume with another one.
    pub checksum: u64,
    /// The tokens of an archived cut.
    pub tokens: Option<Vec<InheritedToken>>,
}

impl WorldSource {
    pub fn load(arguments: &WorldArguments) -> Result<Self> {
        match (&arguments.world, &arguments.import) {
            (Some(path), _) => load_file("world file", path, |bytes| {
                Self::parse_world(str::from_utf8(&bytes).context("the file is not UTF-8 text")?)
            }),
            (None, Some(path)) => open_file("import file", path, |file| {
                let _progress = start_progress_bar("Reading", None);
                let reader = file.create_reader();
                let hash_file = move || {
                    let mut hasher = Sha256::new();
                    for part in file.iter_parts(0..file.get_size()) {
                        hasher.update(part?);
                    }
                    anyhow::Ok((&hasher.finalize()[..]).get_u64())
                };
                let hash_thread = std::thread::Builder::new().spawn(hash_file)?;
                let world = read_large_import(reader, Spilling::new(get_directory(path)?))?;
                Ok(Self {
                    contents: Contents::Imported(world.into()),
                    checksum: (hash_thread.join()).unwrap_or_else(|panic| resume_unwind(panic))?,
                    tokens: None,
                })
            }),
            (None, None) => Self::parse_world(BUILT_IN_WORLDS[0].1),
        }
    }

    pub fn load_backup(path: &Path) -> Result<Self> {
        open_file("backup", path, |file| {
            let _progress = start_progress_bar("Verifying", None);
            Self::from_backup(Backup::verify_file(file)?, None)
        })
    }

    /// The world starts with `tokens`, or else with those of a salvage.
    pub fn from_backup(backup: Backup, tokens: Option<Vec<InheritedToken>>) -> Result<Self> {
        (backup.topology).validate(backup.header.definition.quantities.len())?;
        Ok(Self {
            checksum: backup.checksum,
            contents: Contents::Restored(backup.into()),
            tokens,
        })
    }

    fn parse_world(text: &str) -> Result<Self> {
        let world = World::parse(text)?;
        // Comments and formatting do not change the checksum.
        let checksum = compute_checksum(&serde_json::to_vec(&world)?);
        Ok(Self {
            contents: Contents::Generated(world.into()),
            checksum,
            tokens: None,
        })
    }

    pub fn get_definition(&self) -> &WorldDefinition {
        match &self.contents {
            Contents::Generated(world) => world.get_definition(),
            Contents::Imported(world) => &world.stored_definition,
            Contents::Restored(backup) => &backup.header.definition,
        }
    }

    /// Returns the ID of the world that a backup or an export was taken from.
    pub fn get_old_world_id(&self) -> Option<&str> {
        match &self.contents {
            Contents::Generated(_) => None,
            Contents::Imported(world) => world.exported_from.as_deref(),
            Contents::Restored(backup) => Some(&backup.header.world_id),
        }
    }

    /// Returns the latest format of the input's regions.
    pub fn get_format_version(&self) -> u8 {
        match &self.contents {
            Contents::Restored(backup) => backup.format_version,
            _ => zinc_flux::FORMAT_VERSION,
        }
    }

    /// Returns how the nodes continue, if the input is the output of a salvage.
    pub fn get_succession(&self) -> Option<&Succession> {
        match &self.contents {
            Contents::Restored(backup) => backup.header.succession.as_ref(),
            _ => None,
        }
    }

    pub fn build_topology(&self) -> WorldTopology {
        match &self.contents {
            Contents::Restored(backup) => backup.topology.clone(),
            Contents::Imported(world) => world.topology.clone(),
            Contents::Generated(_) => WorldTopology::from_definition(self.get_definition()),
        }
    }

    pub fn build_region(&self, region: RegionId) -> Result<RegionState> {
        match &self.contents {
            Contents::Generated(world) => {
                let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                let (definition, contents) = (world.generate_region(region, unix_time))
                    .with_context(|| format!("region {region} is not in the input"))?;
                let mut state = RegionState::new(&definition, contents)
                    .with_context(|| format!("region {region}"))?;
                if let Some(rates) = world.get_wake_rates() {
                    state.import_wake_rates(rates);
                }
                Ok(state)
            }
            Contents::Imported(world) => world.build_region(region),
            Contents::Restored(backup) => {
                let mut state = backup.decode_state(region)?;
                state.reset_for_restore();
                state.restore_topology(&backup.topology);
                Ok(state)
            }
        }
    }
}

pub fn load_file<T>(
    kind: &str,
    path: &Path,
    parse_bytes: impl FnOnce(Vec<u8>) -> Result<T>,
) -> Result<T> {
    let bytes =
        std::fs::read(path).with_context(|| format!("cannot read {kind} {}", path.display()))?;
    parse_bytes(bytes).with_context(|| format!("invalid {kind} {}", path.display()))
}

/// Like [`load_file`], for a file that may exceed memory.
pub fn open_file<T>(
    kind: &str,
    path: &Path,
    parse_file: impl FnOnce(BlobFile) -> Result<T>,
) -> Result<T> {
    let file =
        BlobFile::open(path).with_context(|| format!("cannot read {kind} {}", path.display()))?;
    parse_file(file).with_context(|| format!("invalid {kind} {}", path.display()))
}

fn compute_checksum(bytes: &[u8]) -> u64 {
    (&Sha256::digest(bytes)[..]).get_u64()
}
