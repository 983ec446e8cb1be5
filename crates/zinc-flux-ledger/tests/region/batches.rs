//! A batch has the results and the effects of its commands, executed one by one.

use std::time::Duration;

use fastrand::Rng;
use zinc_flux_ledger::*;

const START_TIME_MS: u64 = 1_700_000_000_000;
const CELL_COUNT: u32 = 200;
const ACCOUNT_COUNT: u64 = 6;
/// The region may create this account, and has never heard of the next.
const CLAIMED_ACCOUNT: AccountId = AccountId(u64::MAX - 1);

fn create_region() -> (RegionState, RegionLeader) {
    let definition = RegionDefinition {
        id: RegionId(0),
        cell_count: CELL_COUNT,
        tick_rate: TickRate::from_hz(60.0).unwrap(),
        quantities: ["ore", "gold"].map(QuantityDefinition::new).into(),
        links: Vec::new(),
        host_parameters: Default::default(),
    };
    let contents = RegionContents {
        columns: vec![vec![1 << 40; CELL_COUNT as usize]; 2],
        accounts: ((0..ACCOUNT_COUNT).map(|id| (AccountId(id << 50), Account::default())))
            .collect(),
        ..RegionContents::default()
    };
    let state = RegionState::new(&definition, contents).unwrap();
    let mut leader = RegionLeader::new(&state, LedgerConfig::default());
    leader.add_claim(CLAIMED_ACCOUNT, false);
    (state, leader)
}

fn draw_operation(random: &mut Rng) -> Operation {
    let draw_account = |random: &mut Rng| match random.u8(..200) {
        offset @ (0 | 1) => AccountId(CLAIMED_ACCOUNT.0 + u64::from(offset)),
        _ => AccountId(random.u64(..ACCOUNT_COUNT) << 50),
    };
    let draw_location = |random: &mut Rng, account_share| match random.u8(..10) < account_share {
        true => Location::Account(draw_account(random)),
        false => Location::Cell(random.u32(..=CELL_COUNT)),
    };
    let quantity = QuantityId(random.u16(..=200) / 100);
    let amount = random.u64(..) >> random.u32(23..64);
    // The empty reason is invalid, and a rare one is new to the region.
    let reason = match random.u8(..) {
        0 => String::new(),
        1 => format!("event {}", random.u8(..)),
        _ => "quest".to_owned(),
    };
    match random.u8(..100) {
        10..16 => Operation::Source {
            to: draw_location(random, 5),
            quantity,
            amount,
            reason,
        },
        16..20 => Operation::Sink {
            from: draw_location(random, 5),
            quantity,
            amount,
            reason,
        },
        0..10 => Operation::RequireAccount {
            account: draw_account(random),
        },
        _ => Operation::Move {
            from: draw_location(random, 2),
            to: draw_location(random, 7),
            quantity,
            amount,
        },
    }
}

/// Most keys are consecutive. Some are repeated, reused, expired or dated in the future.
fn draw_commands(random: &mut Rng, time_ms: u64, history: &mut Vec<Command>) -> Vec<Command> {
    let (start, mut key) = (
        history.len(),
        CommandKey::new(time_ms, random.u128(..) << 16),
    );
    for _ in 0..random.usize(..400) {
        key.0 += 1;
        let operation_count = [1, 1, 1, 1, 2, 3, random.usize(..70)][random.usize(..7)];
        let mut command = Command {
            key,
            caller: if random.u8(..) == 0 { "other" } else { "game" }.to_owned(),
            operations: (0..operation_count)
                .map(|_| draw_operation(random))
                .collect(),
        };
        let window = [40, history.len()][random.usize(..2)];
        let earlier_command = random.choice(&history[history.len().saturating_sub(window)..]);
        match (random.u8(..100), earlier_command) {
            (0, Some(earlier_command)) => command = earlier_command.clone(),
            (1, Some(earlier_command)) => key.0 = earlier_command.key.0 - random.u128(..4),
            (2, _) => command.key.0 += random.u128(..40),
            (3, _) => command.key = CommandKey::new(time_ms + 3_600_000, key.0),
            (4..8, _) => key = CommandKey::new(time_ms, random.u128(..) << 16),
            _ => {}
        }
        history.push(command);
    }
    history[start..].to_vec()
}

#[test]
fn batch_equals_its_commands_on_the_leader_and_on_a_replica() {
    for seed in 0..3 {
        let (mut random, mut history) = (Rng::with_seed(seed), Vec::new());
        let (mut state, mut leader) = create_region();
        let (mut expected_state, mut expected_leader) = create_region();
        let (mut byte_counts, mut expired_count) = ([0; 2], 0);
        for index in 1..=150 {
            let elapsed_time = Duration::from_millis(index * [3, 400, 9000][seed as usize]);
            let time_ms = START_TIME_MS + elapsed_time.as_millis() as u64;
            let commands = draw_commands(&mut random, time_ms, &mut history);
            leader.set_time(elapsed_time, time_ms);
            expected_leader.set_time(elapsed_time, time_ms);
            let results = leader.execute_batch(&commands.iter().cloned().collect(), time_ms, false);
            let execute = |command| expected_leader.execute_command(command, time_ms);
            assert_eq!(results, Vec::from_iter(commands.iter().map(execute)));
            expired_count += (results.iter())
                .filter(|result| matches!(result, Err(CommandError::KeyExpired { .. })))
                .count();
            let replicas = [
                (&mut state, &mut leader),
                (&mut expected_state, &mut expected_leader),
            ];
            for ((state, leader), byte_count) in replicas.into_iter().zip(&mut byte_counts) {
                let record = leader.take_record().unwrap_or_default();
                *byte_count += record.len();
                if !record.is_empty() {
                    state.apply_record(index, &record).unwrap();
                }
            }
            if index % 25 == 0 {
                assert!(state == expected_state, "seed {seed}, record {index}");
                leader = RegionLeader::new(&state, LedgerConfig::default());
                expected_leader = RegionLeader::new(&state, LedgerConfig::default());
            }
        }
        assert!(byte_counts[0] < byte_counts[1], "no command was flat");
        assert!(state.read_feed(0, 1).first_retained_sequence > 1);
        assert_eq!(expired_count > 0, seed == 2);
    }
}

#[test]
fn batch_keeps_its_commands_when_it_is_encoded_or_split() {
    let (mut random, mut history) = (Rng::with_seed(1), Vec::new());
    let (state, _) = create_region();
    for round in 0..50 {
        let commands = draw_commands(&mut random, START_TIME_MS, &mut history);
        let mut batch = CommandBatch::from_iter(commands.clone());
        let decoded_batch = postcard::from_bytes(&postcard::to_stdvec(&batch).unwrap());
        assert_eq!(decoded_batch.as_ref(), Ok(&batch));
        let (indexes, other_indexes): (Vec<_>, Vec<_>) =
            (0..commands.len()).partition(|_| random.u8(..50) < round);
        let selected_batch = batch.split_off_commands(&indexes);
        for (batch, indexes) in [(selected_batch, indexes), (batch, other_indexes)] {
            let expected = indexes.iter().map(|&index| commands[index].clone());
            assert!((batch.list_commands().map(|command| command.into_owned())).eq(expected));
            assert_eq!(batch.len(), indexes.len());
            let decoded_batch: CommandBatch =
                postcard::from_bytes(&postcard::to_stdvec(&batch).unwrap()).unwrap();
            assert_eq!(
                batch.count_flat_commands(),
                decoded_batch.count_flat_commands()
            );
            assert_eq!(
                state.list_slow_commands(&batch),
                state.list_slow_commands(&decoded_batch)
            );
        }
    }
}

#[test]
fn damaged_batch_is_refused_or_executes_like_its_commands() {
    let (mut random, mut accepted_count) = (Rng::with_seed(2), 0);
    let (mut state, mut leader) = create_region();
    for index in 1..3000 {
        let commands = draw_commands(&mut random, START_TIME_MS, &mut Vec::new());
        let batch = CommandBatch::from_iter(commands.into_iter().take(3));
        let mut bytes = postcard::to_stdvec(&batch).unwrap();
        let offset = random.usize(..bytes.len());
        bytes[offset] ^= 1 << random.u8(..8);
        if let Ok(batch) = postcard::from_bytes::<CommandBatch>(&bytes) {
            let results = leader.execute_batch(&batch, START_TIME_MS, false);
            assert_eq!(results.len(), batch.list_commands().count());
            if let Some(record) = leader.take_record() {
                state.apply_record(index, &record).unwrap();
            }
            accepted_count += 1;
        }
    }
    assert!((500..2900).contains(&accepted_count), "{accepted_count}");
}
