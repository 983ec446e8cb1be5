//! The cost of a command on the leader and on a replica, at a virtual rate of 500,000 per second.

use std::time::{Duration, Instant};

use zinc_flux_ledger::*;

const BATCH_LENGTH: u64 = 1024;
const COMMANDS_PER_MS: u64 = 500;
/// It exceeds the retention of keys, so that the table reaches its steady size.
const VIRTUAL_DURATION_MS: u64 = 14_000;
const START_TIME_MS: u64 = 1_700_000_000_000;
const CELL_COUNT: u32 = 4096;
const QUANTITY_COUNT: u16 = 6;

fn create_region(account_count: u64) -> RegionState {
    let definition = RegionDefinition {
        id: RegionId(0),
        cell_count: CELL_COUNT,
        tick_rate: TickRate::from_hz(60.0).unwrap(),
        quantities: Vec::from_iter(
            (0..QUANTITY_COUNT).map(|index| QuantityDefinition::new(format!("ore_{index}"))),
        ),
        links: Vec::new(),
        host_parameters: Default::default(),
    };
    let account = Account {
        balances: ((0..QUANTITY_COUNT).map(|index| (QuantityId(index), 1 << 20))).collect(),
        ..Account::default()
    };
    let contents = RegionContents {
        columns: vec![vec![1 << 40; CELL_COUNT as usize]; QUANTITY_COUNT.into()],
        accounts: ((0..account_count).map(|id| (AccountId(id), account.clone()))).collect(),
        ..RegionContents::default()
    };
    RegionState::new(&definition, contents).unwrap()
}

fn draw_move(random: &mut fastrand::Rng, account_count: u64) -> Operation {
    let cell = Location::Cell(random.u32(..CELL_COUNT));
    let account = Location::Account(AccountId(random.u64(..account_count)));
    let (from, to) = match random.bool() {
        true => (cell, account),
        false => (account, cell),
    };
    Operation::Move {
        from,
        to,
        quantity: QuantityId(random.u16(..QUANTITY_COUNT)),
        amount: 5,
    }
}

/// What the replica retains besides its state.
#[derive(Clone, Copy, Debug)]
enum Retention {
    Nothing,
    /// The history of accounts, which an archiver acknowledges.
    History,
    /// The commands that leave the feed's memory.
    Feed,
}

/// With `has_consecutive_keys`, the keys of a batch are consecutive, like those of the clients.
fn measure_batches(account_count: u64, has_consecutive_keys: bool, retention: Retention) {
    let mut state = create_region(account_count);
    let mut leader = RegionLeader::new(&state, LedgerConfig::default());
    let (mut random, mut durations) = (fastrand::Rng::with_seed(3), [Duration::ZERO; 2]);
    let (batch_count, mut record_bytes) = (VIRTUAL_DURATION_MS * COMMANDS_PER_MS / BATCH_LENGTH, 0);
    for batch_index in 0..batch_count {
        let elapsed_ms = batch_index * BATCH_LENGTH / COMMANDS_PER_MS;
        let (unix_time_ms, first_bits) = (START_TIME_MS + elapsed_ms, random.u128(..) << 16);
        let commands = CommandBatch::from_iter((0..BATCH_LENGTH).map(|index| {
            let key_bits = match has_consecutive_keys {
                true => first_bits + u128::from(index),
                false => random.u128(..),
            };
            Command {
                key: CommandKey::new(unix_time_ms, key_bits),
                caller: "game".to_owned(),
                operations: vec![draw_move(&mut random, account_count)],
            }
        }));
        let start_time = Instant::now();
        leader.set_time(Duration::from_millis(elapsed_ms), unix_time_ms);
        match retention {
            Retention::History if batch_index % 1000 == 0 || state.is_opening_history() => {
                leader.append_history_action(HistoryAction::Record(RetentionLimits::HISTORY));
                let sequence = state.get_history_sequence();
                leader.append_history_action(HistoryAction::Acknowledge(RegionId(0), sequence));
            }
            Retention::Feed if state.needs_feed_retention() => leader.retain_feed(),
            _ => {}
        }
        let missing_accounts = &mut Default::default();
        assert_eq!(
            leader.collect_missing_batch_accounts(&commands, missing_accounts),
            0
        );
        let results = leader.execute_batch(&commands, unix_time_ms, false);
        assert!(results.into_iter().all(|result| result.is_ok()));
        let record = leader.take_record().unwrap();
        let apply_time = Instant::now();
        let summary = state.apply_record(batch_index + 1, &record).unwrap();
        durations[1] += apply_time.elapsed();
        durations[0] += apply_time - start_time;
        assert_eq!(summary.command_count as u64, BATCH_LENGTH);
        record_bytes += record.len() as u64;
    }
    let command_count = batch_count * BATCH_LENGTH;
    let [execute_ns, apply_ns] =
        durations.map(|duration| duration.as_nanos() / u128::from(command_count));
    let keys = if has_consecutive_keys {
        "consecutive"
    } else {
        "random"
    };
    println!(
        "{account_count:>7} accounts, {keys:>11} keys, retains {retention:?}: execute {execute_ns} ns, apply {apply_ns} ns, record {} B, snapshot {} MB",
        record_bytes / command_count,
        state.encode_snapshot().len() / 1_000_000
    );
}

pub fn measure_crowded_region() {
    for (account_count, has_consecutive_keys) in [(24_000, false), (24_000, true), (400_000, true)]
    {
        measure_batches(account_count, has_consecutive_keys, Retention::Nothing);
    }
    for retention in [Retention::History, Retention::Feed] {
        measure_batches(24_000, true, retention);
    }
}
