//! Moves the state of an import's accounts to a temporary file, so that a world need not fit in memory.

use std::fmt;
use std::path::PathBuf;

use anyhow::Result;
use zinc_flux::{Account, AccountId};
use zinc_flux_ledger::AccountImport;

use super::ImportedWorld;
use crate::blob_file::BlobFile;

/// About the memory of an account or a state entry, besides its key and its value.
const RECORD_OVERHEAD_BYTES: usize = 256;
const MAX_RESIDENT_BYTES: usize = 512 << 20;

/// The packed accounts of each region, by its index.
#[derive(Default)]
pub(super) struct PackedAccountList(Vec<AccountImport>);

impl PackedAccountList {
    pub fn get(&self, index: usize) -> Option<&AccountImport> {
        self.0.get(index)
    }
}

impl PartialEq for PackedAccountList {
    fn eq(&self, other: &Self) -> bool {
        (self.0.iter().map(AccountImport::get_accounts))
            .eq(other.0.iter().map(AccountImport::get_accounts))
    }
}

impl fmt::Debug for PackedAccountList {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "PackedAccountList({} regions)", self.0.len())
    }
}

impl ImportedWorld {
    pub(super) fn count_accounts(&self, index: usize) -> usize {
        let packed_accounts = self.packed_accounts.get(index);
        self.regions[index].accounts.len()
            + packed_accounts.map_or(0, |accounts| accounts.get_accounts().len())
    }

    /// Calls `update` with an account that the region at `index` has.
    pub(super) fn update_account<T>(
        &mut self,
        index: usize,
        id: AccountId,
        update: impl FnOnce(&mut Account) -> T,
    ) -> Result<T> {
        Ok(match self.regions[index].accounts.get_mut(&id) {
            Some(account) => update(account),
            None => self.packed_accounts.0[index].update_account(id, update)?,
        })
    }
}

/// When and where accounts are spilled. The default never does.
pub struct Spilling {
    pub(super) max_resident_bytes: usize,
    directory: PathBuf,
    resident_bytes: usize,
    file: Option<BlobFile>,
}

impl Default for Spilling {
    fn default() -> Self {
        Self {
            max_resident_bytes: usize::MAX,
            ..Self::new(PathBuf::new())
        }
    }
}

impl Spilling {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            max_resident_bytes: MAX_RESIDENT_BYTES,
            directory,
            resident_bytes: 0,
            file: None,
        }
    }

    /// Counts a record whose key and value have `size_bytes`.
    pub(super) fn add_bytes(&mut self, world: &mut ImportedWorld, size_bytes: usize) -> Result<()> {
        self.resident_bytes += RECORD_OVERHEAD_BYTES + size_bytes;
        if self.resident_bytes > self.max_resident_bytes {
            self.spill_accounts(world)?;
        }
        Ok(())
    }

    /// Leaves either all accounts of `world` packed, or none.
    pub(super) fn finish_spilling(&mut self, world: &mut ImportedWorld) -> Result<()> {
        if self.file.is_some() {
            self.spill_accounts(world)?;
        }
        Ok(())
    }

    fn spill_accounts(&mut self, world: &mut ImportedWorld) -> Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self
                .file
                .insert(BlobFile::create_temporary(&self.directory)?),
        };
        let imports = &mut world.packed_accounts.0;
        imports.resize_with(world.regions.len(), AccountImport::default);
        for (contents, import) in world.regions.iter_mut().zip(imports) {
            for (id, account) in std::mem::take(&mut contents.accounts) {
                import.update_account(id, |slot| *slot = account)?;
            }
            if import.measure_unpacked_bytes() > 0 {
                (import.pack_accounts()?.iter()).try_for_each(|blob| file.append_blob(blob))?;
            }
        }
        self.resident_bytes = 0;
        Ok(())
    }
}
