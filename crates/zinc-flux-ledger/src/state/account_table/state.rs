//! The application state of one account, which may be on disk.
//!
//! Invariant: loading or storing a state never changes its entries, so every clone of it may observe
//! either at any time.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Deref, DerefMut, Range};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use triomphe::Arc;
use zinc_flux_blob::{Blob, BlobError, BlobId};

use crate::state::sizes::{measure_entry, measure_state};
use crate::{AccountId, ApplicationState, StateEntry, StateSource};

static NO_ENTRIES: ApplicationState = BTreeMap::new();

/// The bytes of a blob that encode the entries of one account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Extent {
    pub blob: Blob,
    pub range: Range<usize>,
}

impl Extent {
    fn read_entries(&self) -> Result<ApplicationState, BlobError> {
        let Self { blob, range } = self;
        postcard::from_bytes(&blob.read_range(range.clone())?).map_err(|error| BlobError {
            id: blob.get_id(),
            cause: format!("bytes {range:?} are not an account's state: {error}"),
        })
    }
}

/// Where unloaded entries are read.
#[derive(Clone)]
pub(super) enum StateOrigin {
    Extent(Extent),
    /// The committed state of this account, which includes the later writes.
    Source(SharedSource, AccountId),
}

type SharedSource = std::sync::Arc<dyn StateSource>;

/// Returns the entries of each of `accounts`, which must have its `byte_count`. They differ if the host has
/// lost its lease, or if a later write of the host has committed.
fn read_source(
    source: &SharedSource,
    accounts: &[(AccountId, Option<usize>)],
) -> Vec<Result<ApplicationState, BlobError>> {
    let states = source.read_states(&Vec::from_iter(accounts.iter().map(|account| account.0)));
    let mut states = states.map(Vec::into_iter);
    let results = accounts.iter().map(|&(account, byte_count)| {
        let state = states.as_mut().map(Iterator::next);
        let cause = match state {
            Ok(Some(state)) if Some(state.measure_bytes()) == byte_count => return Ok(state.into()),
            Ok(_) => format!("storage has another state of account {account}"),
            Err(cause) => format!("account {account}: {cause}"),
        };
        let id = BlobId::from_contents(&[]);
        Err(BlobError { id, cause })
    });
    results.collect()
}

/// The stored entries, and the later writes that did not load them. `None` removes an entry.
#[derive(Clone)]
struct StoredEntries {
    origin: StateOrigin,
    writes: BTreeMap<String, Option<StateEntry>>,
}

impl StoredEntries {
    fn read_entries(&self, byte_count: Option<usize>) -> Result<ApplicationState, BlobError> {
        match &self.origin {
            StateOrigin::Extent(extent) => {
                let mut entries = extent.read_entries()?;
                for (key, entry) in &self.writes {
                    replace_entry(&mut entries, key.clone(), entry.clone());
                }
                Ok(entries)
            }
            StateOrigin::Source(source, account) => {
                read_source(source, &[(*account, byte_count)]).swap_remove(0)
            }
        }
    }
}

fn replace_entry(
    entries: &mut ApplicationState,
    key: String,
    entry: Option<StateEntry>,
) -> Option<StateEntry> {
    match entry {
        Some(entry) => entries.insert(key, entry),
        None => entries.remove(&key),
    }
}

/// At least one of `entries` and `stored` is set.
struct SharedState {
    entries: OnceLock<ApplicationState>,
    stored: Mutex<Option<StoredEntries>>,
    /// `None` after an unmeasured change, which sets `entries`.
    byte_count: Option<usize>,
}

impl SharedState {
    fn lock_stored(&self) -> MutexGuard<'_, Option<StoredEntries>> {
        self.stored.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn read_entries(&self) -> Result<ApplicationState, BlobError> {
        // The clone releases the mutex before the read.
        let stored = self.lock_stored().clone();
        (stored.expect("unloaded entries are stored")).read_entries(self.byte_count)
    }
}

impl Clone for SharedState {
    fn clone(&self) -> Self {
        Self {
            entries: self.entries.clone(),
            stored: Mutex::new(self.lock_stored().clone()),
            byte_count: self.byte_count,
        }
    }
}

/// The entries of an account. It dereferences to an [`ApplicationState`], and clones share the entries.
///
/// The entries of an idle account may be on disk, or on a storage node. Dereferencing them then waits for one read, and
/// panics if that fails. [`is_loaded`](Self::is_loaded) and [`load`](Self::load) avoid both.
#[derive(Clone, Default)]
pub struct AccountState(Option<Arc<SharedState>>);

impl AccountState {
    pub(super) fn from_origin(origin: StateOrigin, byte_count: usize) -> Self {
        let writes = BTreeMap::new();
        Self(Some(Arc::new(SharedState {
            entries: OnceLock::new(),
            stored: Mutex::new(Some(StoredEntries { origin, writes })),
            byte_count: Some(byte_count),
        })))
    }

    /// Returns whether the entries are in memory.
    #[inline]
    pub fn is_loaded(&self) -> bool {
        (self.0.as_ref()).is_none_or(|shared| shared.entries.get().is_some())
    }

    /// Returns the entries. It reads them unless they are in memory, where every clone then finds them.
    pub fn load(&self) -> Result<&ApplicationState, BlobError> {
        let Some(shared) = &self.0 else {
            return Ok(&NO_ENTRIES);
        };
        if let Some(entries) = shared.entries.get() {
            return Ok(entries);
        }
        let entries = shared.read_entries()?;
        Ok(shared.entries.get_or_init(|| entries))
    }

    /// Loads those of `states` that a remote host reads from storage, with one read per region. It ignores
    /// errors, which a later [`load`](Self::load) reports.
    pub fn prefetch_states<'a>(states: impl IntoIterator<Item = &'a Self>) {
        let mut reads = Vec::<(SharedSource, Vec<_>, Vec<&SharedState>)>::new();
        for state in states.into_iter().filter(|state| !state.is_loaded()) {
            let (Some(StateOrigin::Source(source, account)), Some(shared)) =
                (state.get_origin(), state.0.as_deref())
            else {
                continue;
            };
            let account = (account, shared.byte_count);
            match (reads.iter_mut()).find(|read| SharedSource::ptr_eq(&read.0, &source)) {
                Some((_, accounts, states)) => {
                    accounts.push(account);
                    states.push(shared);
                }
                None => reads.push((source, vec![account], vec![shared])),
            }
        }
        for (source, accounts, states) in reads {
            for (shared, result) in states.into_iter().zip(read_source(&source, &accounts)) {
                _ = result.map(|entries| shared.entries.set(entries));
            }
        }
    }

    /// Like [`load`](Self::load), but returns a state whose memory no earlier clone retains.
    pub fn load_copy(&self) -> Result<Self, BlobError> {
        match &self.0 {
            Some(shared) if !self.is_loaded() => shared.read_entries().map(Self::from),
            _ => Ok(self.clone()),
        }
    }

    /// Returns the bytes that the entries count against limits. It never reads the disk.
    pub fn measure_bytes(&self) -> usize {
        (self.0.as_ref()).map_or(0, |shared| {
            (shared.byte_count).unwrap_or_else(|| measure_state(self))
        })
    }

    /// Returns whether there is no entry. It never reads the disk.
    pub fn is_empty(&self) -> bool {
        (self.0.as_ref()).is_none_or(|shared| match shared.entries.get() {
            Some(entries) => entries.is_empty(),
            None => shared.byte_count == Some(0),
        })
    }

    /// Writes or removes the entry `key`, and returns the previous one.
    pub(crate) fn replace_entry(
        &mut self,
        key: String,
        entry: Option<StateEntry>,
    ) -> Option<StateEntry> {
        let (byte_count, key_bytes) = (self.measure_bytes(), measure_entry(&key, &[]));
        let measure_bytes = |entry: &StateEntry| key_bytes + entry.value.len();
        let added_bytes = entry.as_ref().map_or(0, measure_bytes);
        let previous = replace_entry(self, key, entry);
        let removed_bytes = previous.as_ref().map_or(0, measure_bytes);
        self.set_byte_count(byte_count + added_bytes - removed_bytes);
        previous
    }

    /// Like [`replace_entry`](Self::replace_entry), without a read. The entries then have `byte_count` bytes.
    pub(crate) fn replace_unloaded_entry(
        &mut self,
        key: String,
        entry: Option<StateEntry>,
        byte_count: usize,
    ) {
        let stored = (self.0.as_ref()).and_then(|shared| shared.lock_stored().clone());
        let Some(mut stored) = stored.filter(|_| !self.is_loaded()) else {
            return drop(self.replace_entry(key, entry));
        };
        stored.writes.insert(key, entry);
        let written_entries =
            (stored.writes.iter()).filter_map(|(key, entry)| Some((key, entry.as_ref()?)));
        let sizes = (written_entries.clone()).map(|(key, entry)| measure_entry(key, &entry.value));
        if sizes.sum::<usize>() == byte_count {
            // No stored entry remains.
            *self = (written_entries.map(|(key, entry)| (key.clone(), entry.clone()))).collect();
            return;
        }
        self.0 = Some(Arc::new(SharedState {
            entries: OnceLock::new(),
            stored: Mutex::new(Some(stored)),
            byte_count: Some(byte_count),
        }));
    }

    fn set_byte_count(&mut self, byte_count: usize) {
        match &mut self.0 {
            Some(shared) if byte_count > 0 => Arc::make_mut(shared).byte_count = Some(byte_count),
            _ => self.0 = None,
        }
    }

    /// Makes later calls of [`measure_bytes`](Self::measure_bytes) take constant time.
    pub(super) fn cache_byte_count(&mut self) {
        if (self.0.as_ref()).is_some_and(|shared| shared.byte_count.is_none()) {
            self.set_byte_count(measure_state(self));
        }
    }

    /// Returns the origin of exactly these entries, if there is one.
    fn get_origin(&self) -> Option<StateOrigin> {
        let stored = self.0.as_ref()?.lock_stored();
        let stored = stored.as_ref().filter(|stored| stored.writes.is_empty())?;
        Some(stored.origin.clone())
    }

    /// Returns the extent that holds exactly these entries, if there is one.
    pub(super) fn get_extent(&self) -> Option<Extent> {
        match self.get_origin()? {
            StateOrigin::Extent(extent) => Some(extent),
            StateOrigin::Source(..) => None,
        }
    }

    /// Returns the extent that holds these entries, apart from later writes.
    pub(super) fn find_stored_extent(&self) -> Option<Extent> {
        match &self.0.as_ref()?.lock_stored().as_ref()?.origin {
            StateOrigin::Extent(extent) => Some(extent.clone()),
            StateOrigin::Source(..) => None,
        }
    }

    /// Returns a state that refers to no blob. Unless this one is loaded, `entries` stand in for its stored ones.
    pub(crate) fn replace_stored_entries(&self, mut entries: ApplicationState) -> Self {
        let Some(shared) = self.0.as_ref().filter(|_| !self.is_loaded()) else {
            return (**self).clone().into();
        };
        for (key, entry) in shared
            .lock_stored()
            .iter()
            .flat_map(|stored| &stored.writes)
        {
            replace_entry(&mut entries, key.clone(), entry.clone());
        }
        entries.into()
    }

    /// Records in every clone that `extent` holds these entries.
    pub(super) fn set_extent(&self, extent: Extent) {
        if let Some(shared) = &self.0 {
            let (origin, writes) = (StateOrigin::Extent(extent), BTreeMap::new());
            *shared.lock_stored() = Some(StoredEntries { origin, writes });
        }
    }

    /// Returns the approximate memory of the state once it is loaded.
    pub(super) fn estimate_loaded_memory(&self) -> usize {
        /// The first node of a `BTreeMap`.
        const MAP_BYTES: usize = 768;
        match self.0 {
            Some(_) => size_of::<SharedState>() + MAP_BYTES + self.measure_bytes(),
            None => 0,
        }
    }

    /// Returns the approximate memory of the entries, or of the writes that stand in for them.
    pub(crate) fn estimate_memory(&self) -> usize {
        match self.is_loaded() || self.get_origin().is_none() {
            true => self.estimate_loaded_memory(),
            false => size_of::<SharedState>(),
        }
    }
}

impl Deref for AccountState {
    type Target = ApplicationState;

    fn deref(&self) -> &ApplicationState {
        (self.load()).unwrap_or_else(|error| panic!("an account's state is unreadable: {error}"))
    }
}

impl DerefMut for AccountState {
    fn deref_mut(&mut self) -> &mut ApplicationState {
        // The dereference loads the entries.
        let _: &ApplicationState = self;
        let shared = Arc::make_mut(self.0.get_or_insert_with(|| {
            Arc::new(SharedState {
                entries: ApplicationState::new().into(),
                stored: Mutex::new(None),
                byte_count: None,
            })
        }));
        (shared.stored, shared.byte_count) = (Mutex::new(None), None);
        shared.entries.get_mut().expect("the entries are loaded")
    }
}

impl From<ApplicationState> for AccountState {
    fn from(entries: ApplicationState) -> Self {
        Self((!entries.is_empty()).then(|| {
            Arc::new(SharedState {
                byte_count: Some(measure_state(&entries)),
                entries: entries.into(),
                stored: Mutex::new(None),
            })
        }))
    }
}

impl From<AccountState> for ApplicationState {
    fn from(mut state: AccountState) -> Self {
        std::mem::take(&mut *state)
    }
}

impl<const LENGTH: usize> From<[(String, StateEntry); LENGTH]> for AccountState {
    fn from(entries: [(String, StateEntry); LENGTH]) -> Self {
        Self::from_iter(entries)
    }
}

impl FromIterator<(String, StateEntry)> for AccountState {
    fn from_iter<Entries: IntoIterator<Item = (String, StateEntry)>>(entries: Entries) -> Self {
        ApplicationState::from_iter(entries).into()
    }
}

impl IntoIterator for AccountState {
    type Item = (String, StateEntry);
    type IntoIter = std::collections::btree_map::IntoIter<String, StateEntry>;

    fn into_iter(self) -> Self::IntoIter {
        ApplicationState::from(self).into_iter()
    }
}

impl<'a> IntoIterator for &'a AccountState {
    type Item = (&'a String, &'a StateEntry);
    type IntoIter = std::collections::btree_map::Iter<'a, String, StateEntry>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl PartialEq for AccountState {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for AccountState {}

impl PartialEq<ApplicationState> for AccountState {
    fn eq(&self, other: &ApplicationState) -> bool {
        **self == *other
    }
}

impl fmt::Debug for AccountState {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.is_loaded() {
            true => formatter.debug_map().entries(self).finish(),
            false => write!(formatter, "<{} bytes on disk>", self.measure_bytes()),
        }
    }
}

impl Serialize for AccountState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let state = self.load_copy().map_err(serde::ser::Error::custom)?;
        serializer.collect_map(&state)
    }
}

impl<'de> Deserialize<'de> for AccountState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        ApplicationState::deserialize(deserializer).map(Self::from)
    }
}
