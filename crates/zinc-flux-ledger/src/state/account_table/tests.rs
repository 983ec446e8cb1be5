//! Compares a table with a `BTreeMap` under random writes, packing, eviction and reloading.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use zinc_flux_blob::{BlobSource, MAX_BLOB_BYTES};

use super::*;
use crate::{QuantityId, StateEntry};

type Model = BTreeMap<AccountId, Account>;

struct CountingSource {
    contents: Bytes,
    read_count: Arc<AtomicUsize>,
}

impl BlobSource for CountingSource {
    fn read_range(&self, range: Range<usize>) -> Result<Bytes, String> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        Ok(self.contents.slice(range))
    }
}

/// Packs `table`, and moves the new state blobs behind sources that count their reads.
fn pack_table(table: &mut AccountTable, read_count: &Arc<AtomicUsize>) -> Arc<PackedAccounts> {
    table.prepare_packing();
    let packed = table.clone().pack(true).unwrap();
    for blob in packed.list_state_blobs() {
        if let Some(contents) = blob.get_resident() {
            let read_count = read_count.clone();
            blob.set_source(Arc::new(CountingSource {
                contents,
                read_count,
            }));
        }
    }
    packed.into()
}

fn evict_accounts(table: &mut AccountTable, read_count: &Arc<AtomicUsize>) {
    table.end_record();
    let (packed, evicted) = (pack_table(table, read_count), &mut Default::default());
    table.adopt_packed(&packed, true, evicted);
    table.sweep_slots(usize::MAX, evicted);
}

fn create_entry(version: u64, byte_count: usize) -> StateEntry {
    let value = vec![version as u8; byte_count].into();
    StateEntry { version, value }
}

fn create_account(balance: u64, state_bytes: usize) -> Account {
    Account {
        balances: [(QuantityId(0), balance)].into(),
        state: [("profile".to_owned(), create_entry(balance, state_bytes))].into(),
        ..Account::default()
    }
}

#[derive(Clone)]
enum Write {
    Replace(Option<Account>),
    Balance(QuantityId, u64),
    Entry(String, Option<StateEntry>),
}

fn draw_write(random: &mut fastrand::Rng) -> Write {
    let entry = create_entry(random.u64(1..), random.usize(..300));
    match random.u8(..8) {
        0 => Write::Replace(None),
        1 => Write::Replace(Some(create_account(random.u64(1..), random.usize(..99)))),
        2..5 => Write::Balance(QuantityId(random.u16(..9)), random.u64(..3) << 62),
        _ => Write::Entry(random.u8(..3).to_string(), random.bool().then_some(entry)),
    }
}

fn write_model(model: &mut Model, id: AccountId, write: Write) {
    match (write, model.get_mut(&id)) {
        (Write::Replace(Some(account)), _) => drop(model.insert(id, account)),
        (Write::Replace(None), _) => drop(model.remove(&id)),
        (Write::Balance(quantity, value), Some(account)) => account.set_balance(quantity, value),
        (Write::Entry(key, Some(entry)), Some(account)) => drop(account.state.insert(key, entry)),
        (Write::Entry(key, None), Some(account)) => drop(account.state.remove(&key)),
        (_, None) => {}
    }
}

/// With the resulting `state_bytes`, an entry is written without a read.
fn write_table(table: &mut AccountTable, id: AccountId, write: Write, state_bytes: Option<usize>) {
    match write {
        Write::Replace(account) => drop(table.replace(id, account, 0)),
        Write::Balance(quantity, value) => {
            table.update(id, |contents| contents.account.set_balance(quantity, value));
        }
        Write::Entry(key, entry) => {
            table.update(id, |AccountMut { account, .. }| match state_bytes {
                Some(byte_count) => account.state.replace_unloaded_entry(key, entry, byte_count),
                None => drop(account.state.replace_entry(key, entry)),
            });
        }
    }
}

fn check_table(table: &AccountTable, model: &Model, random: &mut fastrand::Rng) {
    let accounts = table.scan(..).map(|(id, account)| {
        let mut account = account.into_owned();
        account.state = account.state.load_copy().unwrap();
        (id, account)
    });
    assert_eq!(&Model::from_iter(accounts), model);
    assert_eq!(table.keys().len(), model.len());
    assert!(table.keys().rev().eq(model.keys().rev()));
    let start = AccountId(random.u64(..400));
    let ids = (
        Bound::Excluded(start),
        Bound::Included(AccountId(start.0 + 9)),
    );
    assert!(table.range(ids).eq(model.range(ids)));
    let expected_table = AccountTable::from_iter(model.clone());
    let [totals, expected_totals] = [table, &expected_table].map(|table| {
        let mut totals = table.recount(|_, _| {});
        totals.balances.resize(9, 0);
        totals
    });
    assert_eq!(totals, expected_totals);
}

fn reload_table(table: &AccountTable) -> AccountTable {
    let packed = table.pack(false).unwrap();
    let oversized_accounts = table.load_oversized(&packed).unwrap().into_iter();
    let mut table =
        AccountTable::from_iter(oversized_accounts.map(|(id, account)| (id, account.clone())));
    let (layout, blobs) = packed.encode_blobs();
    table.load_packed(layout, &blobs).unwrap();
    table
}

#[test]
fn leader_and_committed_tables_match_their_models() {
    for seed in 0..40 {
        let (mut random, read_count) = (fastrand::Rng::with_seed(seed), Arc::default());
        let (id_count, threshold_bytes) = (random.u64(2..400), 1 << random.u8(..15));
        let mut committed = AccountTable::default();
        committed.set_packing_threshold(threshold_bytes);
        let mut leader = committed.clone();
        let (mut committed_model, mut leader_model) = (Model::new(), Model::new());
        let mut records = std::collections::VecDeque::new();
        let (mut packed, mut retained_clone) = (None, None);
        for _ in 0..500 {
            let evicted = &mut EvictedAccounts::default();
            match random.u8(..16) {
                0..4 => {
                    let writes = Vec::from_iter((0..random.u8(..30)).map(|_| {
                        let (id, write) =
                            (AccountId(random.u64(..id_count)), draw_write(&mut random));
                        write_model(&mut leader_model, id, write.clone());
                        write_table(&mut leader, id, write.clone(), None);
                        (id, write)
                    }));
                    leader.end_record();
                    records.push_back(writes);
                }
                4..9 if !records.is_empty() => {
                    let previous_read_count = AtomicUsize::load(&read_count, Ordering::Relaxed);
                    for (id, write) in records.pop_front().unwrap() {
                        write_model(&mut committed_model, id, write.clone());
                        let account = committed_model.get(&id);
                        let state_bytes =
                            account.map_or(0, |account| account.state.measure_bytes());
                        write_table(&mut committed, id, write, Some(state_bytes));
                    }
                    committed.end_record();
                    assert_eq!(read_count.load(Ordering::Relaxed), previous_read_count);
                }
                9 => packed = Some(pack_table(&mut committed, &read_count)),
                10 => (packed.iter()).for_each(|packed| leader.adopt_packed(packed, true, evicted)),
                11 => {
                    (packed.iter()).for_each(|packed| committed.adopt_packed(packed, true, evicted))
                }
                12 => _ = leader.sweep_slots(random.usize(..500), evicted),
                13 => _ = committed.sweep_slots(random.usize(..500), evicted),
                14 => {
                    check_table(&leader, &leader_model, &mut random);
                    check_table(&committed, &committed_model, &mut random);
                    let clone = (committed.clone(), committed_model.clone());
                    if let Some((table, model)) = retained_clone.replace(clone) {
                        check_table(&table, &model, &mut random);
                    }
                }
                15 if random.u8(..4) == 0 => {
                    if random.bool() {
                        (committed, packed) = (reload_table(&committed), None);
                        committed.set_packing_threshold(threshold_bytes);
                    }
                    (leader, leader_model) = (committed.clone(), committed_model.clone());
                    records.clear();
                }
                _ => {}
            }
        }
    }
}

#[test]
fn only_idle_accounts_are_evicted_and_only_their_entries_need_a_read() {
    let accounts = (0..2000).map(|id| (AccountId(id), create_account(id + 1, 1000)));
    let (mut table, read_count) = (AccountTable::from_iter(accounts), Arc::default());
    evict_accounts(&mut table, &read_count);
    assert_eq!(table.count_slots(), 2000);
    assert!(table[&AccountId(5)].state.is_loaded());
    evict_accounts(&mut table, &read_count);
    assert_eq!(table.count_slots(), 1);
    let memory = table.measure_memory();
    assert!(memory.retained_bytes + memory.packed_bytes < 2000 * 30);

    assert_eq!(table.recount(|_, _| {}).balances, [2000 * 2001 / 2]);
    assert_eq!(table[&AccountId(7)].get_balance(QuantityId(0)), 8);
    write_table(
        &mut table,
        AccountId(8),
        Write::Balance(QuantityId(1), 3),
        None,
    );
    evict_accounts(&mut table, &read_count);
    assert_eq!(read_count.load(Ordering::Relaxed), 0);

    // A loaded account outlasts the next sweep, but not an idle period after that.
    assert_eq!(table[&AccountId(9)], create_account(10, 1000));
    evict_accounts(&mut table, &read_count);
    assert!(table.peek(AccountId(9)).unwrap().state.is_loaded());
    evict_accounts(&mut table, &read_count);
    assert!(!table.peek(AccountId(9)).unwrap().state.is_loaded());
    assert_eq!(read_count.load(Ordering::Relaxed), 1);
}

#[test]
fn overwritten_states_do_not_accumulate_and_unchanged_pages_keep_their_blobs() {
    let accounts = (0..4000).map(|id| (AccountId(id), create_account(1, 500)));
    let (mut table, read_count) = (AccountTable::from_iter(accounts), Arc::default());
    table.set_packing_threshold(64 << 10);
    let mut random = fastrand::Rng::with_seed(1);
    for version in 2..200 {
        for _ in 0..200 {
            let write = Write::Entry("profile".to_owned(), Some(create_entry(version, 500)));
            write_table(&mut table, AccountId(random.u64(..4000)), write, None);
        }
        evict_accounts(&mut table, &read_count);
        let blobs = table.get_packed().unwrap().list_state_blobs();
        assert!(blobs.map(|blob| blob.len()).sum::<usize>() < 4000 * 520 * 17 / 10);
    }
    let (_, previous_blobs) = table.pack(false).unwrap().encode_blobs();
    write_table(
        &mut table,
        AccountId(8),
        Write::Balance(QuantityId(1), 3),
        None,
    );
    let (_, mut blobs) = table.pack(false).unwrap().encode_blobs();
    blobs.retain(|blob| !previous_blobs.contains(blob));
    assert_eq!(blobs.len(), 1);
}

#[test]
fn account_beyond_the_size_of_a_blob_stays_resident() {
    let model = Model::from([
        (AccountId(1), create_account(1, MAX_BLOB_BYTES)),
        (AccountId(2), create_account(2, 10)),
    ]);
    let (mut table, read_count) = (AccountTable::from_iter(model.clone()), Arc::default());
    for _ in 0..2 {
        (0..3).for_each(|_| evict_accounts(&mut table, &read_count));
        assert_eq!(table.count_slots(), 1);
        table = reload_table(&table);
        check_table(&table, &model, &mut fastrand::Rng::with_seed(1));
    }
}
