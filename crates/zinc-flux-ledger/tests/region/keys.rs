//! The retention of idempotency keys under load and with wrong clocks.

use std::time::Duration;

use zinc_flux_ledger::limits::*;
use zinc_flux_ledger::*;

use crate::harness::*;

const SECOND_MS: u64 = 1000;
const DAY_MS: u64 = 86_400_000;

/// A region, the true time, and the error of its replicas' clocks.
struct TimedRegion {
    region: Region,
    elapsed_ms: u64,
    clock_error_ms: u64,
    /// The further error of the second of two clocks.
    second_clock_error_ms: i64,
    key_count: u128,
}

impl TimedRegion {
    fn new() -> Self {
        let mut region = World::create_pair().regions.swap_remove(0);
        let value = vec![1; MAX_STATE_VALUE_BYTES];
        (region.commit_command(&[put_entry("map", &value, None)])).unwrap();
        Self {
            region,
            elapsed_ms: 0,
            clock_error_ms: 0,
            second_clock_error_ms: 0,
            key_count: 0,
        }
    }

    /// Returns a command of a client whose clock is `ahead_ms` ahead of the true time.
    fn create_command(&mut self, ahead_ms: u64, operation: &Operation) -> Command {
        self.key_count += 1;
        let random_bits = self.key_count.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 3;
        Command {
            key: CommandKey::new(UNIX_TIME_MS + self.elapsed_ms + ahead_ms, random_bits),
            ..build_command(0, std::slice::from_ref(operation))
        }
    }

    fn execute_command(&mut self, command: &Command) -> Result<CommandReply, CommandError> {
        let unix_time_ms = UNIX_TIME_MS + self.elapsed_ms + self.clock_error_ms;
        let leader = self.region.get_leader();
        let time_range_ms = build_time_range(unix_time_ms, self.second_clock_error_ms);
        leader.set_time_range(Duration::from_millis(self.elapsed_ms), time_range_ms);
        leader.execute_command(command, unix_time_ms)
    }

    /// Executes a new command every `interval_us` for `duration_ms`, and returns the first.
    #[track_caller]
    fn run_load(
        &mut self,
        duration_ms: u64,
        interval_us: u64,
        ahead_ms: u64,
        operation: &Operation,
    ) -> Command {
        let (start_ms, mut first_command) = (self.elapsed_ms, None);
        for offset_us in (0..duration_ms * 1000).step_by(interval_us as usize) {
            self.elapsed_ms = start_ms + offset_us / 1000;
            let command = self.create_command(ahead_ms, operation);
            assert!(!self.execute_command(&command).unwrap().is_duplicate);
            first_command.get_or_insert(command);
            if self.key_count.is_multiple_of(100) {
                self.region.commit_all();
            }
        }
        self.region.commit_all();
        first_command.unwrap()
    }

    /// Afterwards, only the key table has the value that earlier reads returned.
    fn overwrite_map(&mut self) {
        self.run_load(1, 1000, 0, &put_entry("map", &[2], None));
    }

    /// Afterwards, no earlier key is among the last `MIN_KEY_COUNT`, and the table has read its clock.
    fn displace_last_keys(&mut self) {
        self.run_load(MIN_KEY_COUNT.div_ceil(1000) as u64, 1, 0, &write_nothing());
        self.run_load(2 * SECOND_MS, 500_000, 0, &write_nothing());
    }

    /// Reads and overwrites `value_count` distinct values, and returns each read with its reply.
    fn read_changing_values(&mut self, value_count: usize) -> Vec<(Command, CommandReply)> {
        let read_value = |index: usize| {
            let mut value = vec![0; MAX_STATE_VALUE_BYTES];
            value[..8].copy_from_slice(&index.to_le_bytes());
            self.run_load(1, 1000, 0, &put_entry("map", &value, None));
            self.elapsed_ms += 50;
            let command = self.create_command(0, &read_map());
            let reply = self.execute_command(&command).unwrap();
            let is_duplicate = true;
            (
                command,
                CommandReply {
                    is_duplicate,
                    ..reply
                },
            )
        };
        let reads = (0..value_count).map(read_value).collect();
        self.run_load(20 * SECOND_MS, 1_000_000, 0, &put_entry("map", &[2], None));
        self.reload_snapshot();
        reads
    }

    fn reload_snapshot(&mut self) {
        self.region.commit_all();
        let snapshot = self.region.state.encode_snapshot();
        self.region.state = RegionState::decode_snapshot(&snapshot).unwrap();
        self.region.fail_over();
    }

    #[track_caller]
    fn assert_retained(&mut self, command: &Command) {
        assert!(self.execute_command(command).unwrap().is_duplicate);
    }

    #[track_caller]
    fn assert_expired(&mut self, command: &Command) {
        for _ in 0..2 {
            let result = self.execute_command(command);
            assert!(
                matches!(result, Err(CommandError::KeyExpired { .. })),
                "{result:?}"
            );
            self.region.commit_all();
            self.region.fail_over();
        }
    }
}

fn read_map() -> Operation {
    Operation::Get {
        account: Some(PLAYER),
        key: "map".to_owned(),
        expected_version: None,
    }
}

fn write_nothing() -> Operation {
    Operation::RequireAccount { account: PLAYER }
}

#[test]
fn a_moderate_load_retains_keys_for_ten_minutes() {
    let mut timed = TimedRegion::new();
    let command = timed.run_load(KEY_RETENTION_MS, 100_000, 0, &write_nothing());
    timed.assert_retained(&command);
    timed.run_load(5 * SECOND_MS, 100_000, 0, &write_nothing());
    timed.assert_expired(&command);
}

#[test]
fn an_idle_region_retains_its_last_keys() {
    let mut timed = TimedRegion::new();
    let command = timed.run_load(DAY_MS, 30_000_000, 0, &write_nothing());
    timed.assert_retained(&command);
}

#[test]
fn a_high_load_retains_keys_for_ten_seconds_in_17_bytes_each() {
    const INTERVAL_US: u64 = 25;
    let mut timed = TimedRegion::new();
    let command = timed.run_load(MIN_KEY_RETENTION_MS, INTERVAL_US, 0, &write_nothing());
    timed.region.fail_over();
    timed.assert_retained(&command);
    timed.run_load(5 * SECOND_MS, INTERVAL_US, 0, &write_nothing());
    timed.assert_expired(&command);

    const MAX_AGE_S: usize = 15;
    let max_key_count = MAX_AGE_S * 1_000_000 / INTERVAL_US as usize;
    let snapshot_bytes = timed.region.state.encode_snapshot().len();
    assert!(snapshot_bytes < MAX_FEED_BYTES + 17 * max_key_count);
    const { assert!(MAX_AGE_S * 400_000 * 17 < MAX_KEY_TABLE_BYTES) };
}

#[test]
fn a_full_table_refuses_new_reads_instead_of_evicting_young_keys() {
    let mut timed = TimedRegion::new();
    let read_count = (MAX_READ_RESULT_BYTES / MAX_STATE_VALUE_BYTES) as u64;
    let first_read = timed.run_load(read_count, 1000, 0, &read_map());
    let late_read = timed.create_command(0, &read_map());
    timed.run_load(
        MIN_KEY_RETENTION_MS - read_count,
        100_000,
        0,
        &write_nothing(),
    );
    let max_bytes = MAX_READ_RESULT_BYTES;
    let expected_error = CommandError::KeyTableFull { max_bytes };
    assert_eq!(timed.execute_command(&late_read), Err(expected_error));
    timed.assert_retained(&first_read);

    timed.run_load(5 * SECOND_MS, 100_000, 0, &write_nothing());
    timed.run_load(1, 1000, 0, &read_map());
    timed.overwrite_map();
    timed.displace_last_keys();
    timed.assert_expired(&first_read);
}

#[test]
fn each_further_caller_may_read_half_of_the_space_that_remains() {
    let mut timed = TimedRegion::new();
    let mut count_reads = |caller: &str| {
        let results = std::iter::repeat_with(|| {
            let caller = caller.to_owned();
            let command = Command {
                caller,
                ..timed.create_command(0, &read_map())
            };
            let result = timed.execute_command(&command);
            timed.region.commit_all();
            result
        });
        results.take_while(Result::is_ok).count()
    };
    let read_count = MAX_READ_RESULT_BYTES / MAX_STATE_VALUE_BYTES;
    assert_eq!(
        ["first", "second", "third", "first"].map(&mut count_reads),
        [read_count, read_count / 2, read_count / 4, 0]
    );
}

#[test]
fn a_backdated_key_is_as_young_as_its_command() {
    let mut timed = TimedRegion::new();
    timed.run_load(300, 1000, 0, &read_map());
    let backdated = Command {
        key: CommandKey::new(UNIX_TIME_MS - DAY_MS, 0),
        ..timed.create_command(0, &write_nothing())
    };
    timed.execute_command(&backdated).unwrap();
    // Only its age may retain the key, so it must not be among the last `MIN_KEY_COUNT`.
    timed.run_load(MIN_KEY_COUNT.div_ceil(1000) as u64, 1, 0, &write_nothing());
    timed.run_load(MIN_KEY_RETENTION_MS, 100_000, 0, &write_nothing());
    timed.assert_retained(&backdated);
    timed.run_load(5 * SECOND_MS, 100_000, 0, &write_nothing());
    timed.assert_expired(&backdated);
}

#[test]
fn a_client_that_is_ahead_expires_no_new_key() {
    let mut timed = TimedRegion::new();
    let first_read = timed.run_load(300, 1000, 30 * SECOND_MS, &read_map());
    timed.run_load(50 * SECOND_MS, 2000, 0, &write_nothing());
    timed.overwrite_map();
    timed.assert_expired(&first_read);
}

#[test]
fn one_of_two_clocks_that_is_ahead_expires_no_new_key() {
    const AHEAD_MS: u64 = 40 * SECOND_MS;
    let mut timed = TimedRegion::new();
    timed.second_clock_error_ms = AHEAD_MS as i64;
    let first_command = timed.run_load(10, 100, AHEAD_MS, &write_nothing());
    for _ in 0..600 {
        timed.run_load(100, 100, AHEAD_MS, &write_nothing());
        timed.run_load(1, 1000, 0, &write_nothing());
    }
    timed.assert_expired(&first_command);
}

#[test]
fn one_of_two_clocks_that_is_behind_delays_no_eviction() {
    let mut timed = TimedRegion::new();
    let first_command = timed.run_load(3 * SECOND_MS, 100_000, 0, &write_nothing());
    timed.second_clock_error_ms = -(DAY_MS as i64);
    timed.run_load(
        KEY_RETENTION_MS + 5 * SECOND_MS,
        100_000,
        0,
        &write_nothing(),
    );
    timed.assert_expired(&first_command);
}

#[test]
fn an_error_of_every_clock_leaves_no_trace_at_a_moderate_load() {
    for correct_duration_ms in [1, 2 * KEY_RETENTION_MS] {
        for error_ms in [DAY_MS, 2 * KEY_RETENTION_MS] {
            let mut timed = TimedRegion::new();
            timed.run_load(correct_duration_ms, 100_000, 0, &write_nothing());
            timed.clock_error_ms = error_ms;
            let wrong_command =
                timed.run_load(720 * SECOND_MS, 144_000, error_ms, &write_nothing());
            timed.clock_error_ms = 0;
            timed.assert_retained(&wrong_command);
            timed.run_load(SECOND_MS, 100_000, 0, &write_nothing());
            let unix_time_ms = UNIX_TIME_MS + timed.elapsed_ms;
            assert_eq!(timed.region.state.find_expired_dates(unix_time_ms), None);
        }
    }
}

#[test]
fn an_error_of_every_clock_at_a_high_load_expires_only_its_own_dates() {
    let mut timed = TimedRegion::new();
    timed.run_load(SECOND_MS, 100_000, 0, &write_nothing());
    timed.clock_error_ms = DAY_MS;
    let wrong_read = timed.run_load(1, 1000, DAY_MS, &read_map());
    timed.run_load(
        MIN_KEY_COUNT.div_ceil(1000) as u64,
        1,
        DAY_MS,
        &write_nothing(),
    );
    timed.run_load(30 * SECOND_MS, 25_000, DAY_MS, &read_map());
    timed.clock_error_ms = 0;
    timed.run_load(60 * SECOND_MS, 100_000, 0, &write_nothing());
    timed.assert_expired(&wrong_read);
    let dates = (timed.region.state).find_expired_dates(UNIX_TIME_MS + timed.elapsed_ms);
    assert_eq!(dates.unwrap()[0], wrong_read.key.get_unix_time_ms());

    timed.elapsed_ms = DAY_MS;
    timed.run_load(800, 1000, 0, &write_nothing());
    timed.elapsed_ms = DAY_MS + 31 * SECOND_MS;
    timed.run_load(SECOND_MS, 1000, 0, &write_nothing());
    timed.assert_expired(&wrong_read);
}

#[test]
fn a_rolled_back_tick_leaves_no_key_and_commands_in_ticks_age() {
    let mut timed = TimedRegion::new();
    let commands = [(); 3].map(|()| timed.create_command(0, &read_map()));
    timed.execute_command(&commands[0]).unwrap();
    timed.region.run_and_roll_back_tick(|tick| {
        for command in [&commands[1], &commands[2], &commands[1]] {
            tick.execute_command(command, UNIX_TIME_MS).unwrap();
        }
    });
    timed.assert_retained(&commands[0]);
    assert!(!timed.execute_command(&commands[1]).unwrap().is_duplicate);

    for _ in 0..2 * MIN_KEY_COUNT {
        timed.elapsed_ms += 100;
        let command = timed.create_command(0, &write_nothing());
        let unix_time_ms = UNIX_TIME_MS + timed.elapsed_ms;
        let leader = timed.region.get_leader();
        leader.set_time(Duration::from_millis(timed.elapsed_ms), unix_time_ms);
        (timed.region).commit_tick(|tick| tick.execute_command(&command, unix_time_ms).unwrap());
    }
    timed.assert_expired(&commands[0]);
}

#[test]
fn large_reads_evict_none_of_the_last_keys_with_a_small_result() {
    let mut timed = TimedRegion::new();
    let command = timed.run_load(1, 1000, 0, &write_nothing());
    let first_read = timed.run_load(300, 1000, 0, &read_map());
    let reply = timed.execute_command(&first_read);
    timed.run_load(20 * SECOND_MS, 1_000_000, 0, &write_nothing());
    timed.region.fail_over();
    assert_eq!(timed.execute_command(&first_read), reply);
    timed.overwrite_map();
    assert!(timed.execute_command(&first_read) == reply);
    timed.assert_retained(&command);
    let snapshot = timed.region.state.encode_snapshot();
    assert!(snapshot.len() < MAX_OUTCOME_BYTES);
    assert!(RegionState::decode_snapshot(&snapshot).unwrap() == timed.region.state);
}

#[test]
fn the_key_table_retains_read_values_and_the_feed_does_not() {
    let mut timed = TimedRegion::new();
    let first_read = timed.run_load(40, 1000, 0, &read_map());
    let page = timed.region.state.read_feed(0, usize::MAX);
    assert_eq!(page.entries.len() as u64, page.last_sequence);
    let reply = timed.execute_command(&first_read).unwrap();
    assert!(matches!(reply.outcome, CommandOutcome::Applied { outputs } if outputs.len() == 1));
}

#[test]
fn a_large_read_among_the_last_keys_is_retained_after_its_entry_changes() {
    let mut timed = TimedRegion::new();
    let first_read = timed.run_load(300, 1000, 0, &read_map());
    timed.run_load(20 * SECOND_MS, 1_000_000, 0, &put_entry("map", &[2], None));
    timed.assert_retained(&first_read);
}

#[test]
fn the_last_keys_retain_distinct_read_values_up_to_the_limit_and_then_release_them() {
    let mut timed = TimedRegion::new();
    let max_value_count =
        MAX_RECENT_READ_BYTES / (MAX_STATE_VALUE_BYTES + STATE_ENTRY_OVERHEAD_BYTES);
    let reads = timed.read_changing_values(3 * max_value_count / 2);
    for (command, reply) in reads.iter().rev().take(max_value_count) {
        assert!(timed.execute_command(command).as_ref() == Ok(reply));
    }
    let snapshot_bytes = timed.region.state.encode_snapshot().len();
    assert!(snapshot_bytes < MAX_RECENT_READ_BYTES + MAX_OUTCOME_BYTES + MAX_FEED_BYTES);
    timed.displace_last_keys();
    assert!(timed.region.state.encode_snapshot().len() < MAX_OUTCOME_BYTES + MAX_FEED_BYTES);
}

#[test]
#[should_panic(expected = "KeyExpired")]
fn the_last_keys_retain_read_values_of_any_total_size() {
    let mut timed = TimedRegion::new();
    let reads = timed.read_changing_values(MIN_KEY_COUNT * 3 / 8);
    timed.assert_retained(&reads[0].0);
}

#[test]
fn exactly_the_last_executed_keys_outlast_their_retention_time_whatever_their_dates() {
    let (mut timed, mut random) = (TimedRegion::new(), fastrand::Rng::with_seed(1));
    timed.elapsed_ms = DAY_MS;
    timed.run_load(5, 1, 0, &write_nothing());
    let mut commands = Vec::new();
    for index in 0..2 * MIN_KEY_COUNT {
        let key = CommandKey::new(UNIX_TIME_MS + random.u64(..100 * SECOND_MS), index as u128);
        let command = Command {
            key,
            ..timed.create_command(0, &write_nothing())
        };
        timed.execute_command(&command).unwrap();
        commands.push(command);
    }
    let discarded = timed.create_command(0, &write_nothing());
    (timed.region).run_and_roll_back_tick(|tick| {
        tick.execute_command(&discarded, UNIX_TIME_MS + DAY_MS)
            .unwrap();
    });
    timed.reload_snapshot();
    // Retries advance the clock, and add no key.
    for _ in 0..4 {
        timed.assert_retained(&commands[MIN_KEY_COUNT]);
        timed.elapsed_ms += DAY_MS;
    }
    for command in &commands[MIN_KEY_COUNT..] {
        timed.assert_retained(command);
    }
    timed.assert_expired(&commands[MIN_KEY_COUNT - 1]);
}

#[test]
fn the_last_keys_outlast_a_burst_that_exceeds_the_limit_within_one_date() {
    let mut timed = TimedRegion::new();
    let old_commands =
        Vec::from_iter((0..MAX_KEY_COUNT).map(|_| timed.create_command(0, &write_nothing())));
    let last_commands =
        Vec::from_iter((0..MIN_KEY_COUNT).map(|_| timed.create_command(0, &write_nothing())));
    for commands in old_commands.chunks(1024).chain([&last_commands[..]]) {
        commands
            .iter()
            .for_each(|command| _ = timed.execute_command(command).unwrap());
        timed.region.commit_all();
    }
    timed.elapsed_ms += SECOND_MS;
    timed.run_load(20 * SECOND_MS, 1_000_000, 0, &write_nothing());
    timed.assert_expired(&old_commands[MAX_KEY_COUNT - 1]);
    timed.assert_retained(&last_commands[0]);
    let snapshot = timed.region.state.encode_snapshot();
    assert!(RegionState::decode_snapshot(&snapshot).unwrap() == timed.region.state);
}

#[test]
#[should_panic(expected = "KeyExpired")]
fn a_new_key_is_executed_at_a_date_that_wrong_clocks_have_used() {
    let mut timed = TimedRegion::new();
    timed.run_load(SECOND_MS, 100_000, 0, &write_nothing());
    timed.clock_error_ms = DAY_MS;
    timed.run_load(20 * SECOND_MS, 25, DAY_MS, &write_nothing());
    (timed.clock_error_ms, timed.elapsed_ms) = (0, DAY_MS + 2 * SECOND_MS);
    timed.run_load(1, 1000, 0, &write_nothing());
}

#[test]
fn a_backdated_key_among_the_last_keys_is_retained() {
    let mut timed = TimedRegion::new();
    timed.elapsed_ms = 20 * SECOND_MS;
    timed.run_load(5, 1, 0, &write_nothing());
    let backdated = Command {
        key: CommandKey::new(UNIX_TIME_MS, 0),
        ..timed.create_command(0, &write_nothing())
    };
    assert!(timed.execute_command(&backdated).is_ok());
    timed.run_load(
        KEY_RETENTION_MS + 60 * SECOND_MS,
        10_000_000,
        0,
        &write_nothing(),
    );
    timed.assert_retained(&backdated);
}

#[test]
fn a_backdated_key_from_before_the_upgrade_is_retained_among_the_last_keys() {
    let mut timed = TimedRegion::new();
    let mut commands = Vec::from_iter(
        (0..MIN_KEY_COUNT).map(|_| timed.create_command(SECOND_MS, &write_nothing())),
    );
    commands.push(timed.create_command(0, &write_nothing()));
    // A leader without a clock does not track its keys.
    for command in &commands {
        let leader = timed.region.get_leader();
        leader.execute_command(command, UNIX_TIME_MS).unwrap();
        timed.region.commit_all();
    }
    timed.run_load(2 * KEY_RETENTION_MS, 10_000_000, 0, &write_nothing());
    timed.assert_retained(&commands[MIN_KEY_COUNT]);
}

#[test]
fn a_full_table_from_before_the_upgrade_accepts_reads_and_retains_its_last_keys_until_they_are_displaced()
 {
    // Results of this size keep their values in the table.
    const VALUE_BYTES: usize = 2000;
    let mut timed = TimedRegion::new();
    let execute_untracked = |timed: &mut TimedRegion, ahead_ms, operation: &Operation| {
        let command = timed.create_command(ahead_ms, operation);
        let reply = (timed.region.get_leader()).execute_command(&command, UNIX_TIME_MS);
        timed.region.commit_all();
        reply.map(|reply| (command, reply.outcome))
    };
    let put_map = |value_bytes| put_entry("map", &vec![3; value_bytes], None);
    execute_untracked(&mut timed, SECOND_MS, &put_map(VALUE_BYTES)).unwrap();
    for _ in 0..MAX_READ_RESULT_BYTES / VALUE_BYTES {
        execute_untracked(&mut timed, SECOND_MS, &read_map()).unwrap();
    }
    execute_untracked(&mut timed, SECOND_MS, &put_map(MAX_STATE_VALUE_BYTES)).unwrap();
    let (backdated_read, outcome) = execute_untracked(&mut timed, 0, &read_map()).unwrap();
    assert!(execute_untracked(&mut timed, 0, &read_map()).is_err());

    timed.elapsed_ms = 2 * SECOND_MS;
    timed.run_load(1, 1000, 0, &write_nothing());
    timed.elapsed_ms += 2 * KEY_RETENTION_MS;
    timed.overwrite_map();
    timed.run_load(10 * (MIN_KEY_COUNT as u64 - 3), 10_000, 0, &read_map());
    timed.reload_snapshot();
    assert!(timed.execute_command(&backdated_read).unwrap().outcome == outcome);

    timed.run_load(3 * SECOND_MS, 1_000_000, 0, &read_map());
    timed.assert_expired(&backdated_read);
    assert!(timed.region.state.encode_snapshot().len() < MAX_OUTCOME_BYTES);
}

/// Returns a command whose key has `key_bits`, and whose fingerprint differs for each `amount`.
fn build_move(elapsed_ms: u64, key_bits: u128, amount: u64) -> Command {
    let operation = Operation::Move {
        from: Location::Cell(0),
        to: Location::Cell(0),
        quantity: ORE,
        amount,
    };
    Command {
        key: CommandKey::new(UNIX_TIME_MS + elapsed_ms, key_bits),
        ..build_command(0, &[operation])
    }
}

#[test]
fn consecutive_keys_keep_their_results_through_rollbacks_and_snapshots() {
    for seed in 0..20 {
        let (mut timed, mut random) = (TimedRegion::new(), fastrand::Rng::with_seed(seed));
        let (mut replies, mut key_bits) = (Vec::new(), 0);
        for _ in 0..1500 {
            key_bits += if random.u8(..20) == 0 { 2 } else { 1 };
            // A large amount is refused, which ends a run.
            let amount = if random.u8(..30) == 0 {
                u64::MAX
            } else {
                random.u64(..100)
            };
            let command = build_move(0, key_bits, amount);
            match random.u8(..100) {
                0 => timed.reload_snapshot(),
                1 => timed.region.commit_tick(|_| ()),
                2..=6 => timed.region.run_and_roll_back_tick(|tick| {
                    for offset in 0..random.u128(1..4) {
                        let command = build_move(0, key_bits + offset, 100);
                        tick.execute_command(&command, UNIX_TIME_MS).unwrap();
                    }
                }),
                _ => {}
            }
            let reply = timed.execute_command(&command).unwrap();
            assert!(!reply.is_duplicate, "seed {seed}");
            replies.push((command, reply));
        }
        for _ in 0..2 {
            for (command, reply) in &replies {
                let retry = timed.execute_command(command).unwrap();
                assert!(retry.is_duplicate, "seed {seed}");
                assert_eq!((&retry.outcome, retry.tick), (&reply.outcome, reply.tick));
                let (other, key) = (build_move(0, 0, 101), command.key);
                assert_eq!(
                    timed.execute_command(&Command { key, ..other }),
                    Err(CommandError::KeyReused { key })
                );
            }
            timed.reload_snapshot();
        }
    }
}

#[test]
fn consecutive_keys_take_five_bytes_each_and_the_last_ones_outlast_their_bucket() {
    const KEY_COUNT: usize = 2 * MAX_KEY_COUNT;
    let mut timed = TimedRegion::new();
    for index in 0..KEY_COUNT {
        timed
            .execute_command(&build_move(0, index as u128, 1))
            .unwrap();
        if index % 1000 == 0 {
            timed.region.commit_all();
        }
    }
    timed.reload_snapshot();
    assert!(timed.region.state.encode_snapshot().len() < MAX_FEED_BYTES + 5 * KEY_COUNT);
    timed.run_load(20 * SECOND_MS, 1_000_000, 0, &write_nothing());
    timed.assert_expired(&build_move(0, 0, 1));
    timed.assert_expired(&build_move(0, (KEY_COUNT - MIN_KEY_COUNT - 1) as u128, 1));
    for index in KEY_COUNT - MIN_KEY_COUNT + 20..KEY_COUNT {
        timed.assert_retained(&build_move(0, index as u128, 1));
    }
}

#[test]
fn retention_limit_evicts_old_keys_and_commands_on_every_replica_and_then_ends() {
    const LIMIT_BYTES: u32 = 300_000;
    let (mut timed, operation) = (TimedRegion::new(), mine_ore(0, 0));
    let old_command = timed.run_load(40 * SECOND_MS, 1000, 0, &operation);
    let young_command = timed.run_load(10 * SECOND_MS, 1000, 0, &operation);
    timed.region.get_leader().limit_retention(LIMIT_BYTES);
    timed.region.commit_all();
    let snapshot = timed.region.state.encode_snapshot();
    timed.region.restore_snapshot(&snapshot);
    timed.run_load(SECOND_MS + 100, 1000, 0, &operation);
    for size_bytes in timed.region.state.measure_retained_commands() {
        assert!(size_bytes < LIMIT_BYTES as usize * 11 / 10, "{size_bytes}");
    }
    let result = timed.execute_command(&old_command);
    assert!(matches!(result, Err(CommandError::KeyExpired { .. })));
    assert!(timed.execute_command(&young_command).unwrap().is_duplicate);

    timed.run_load(700 * SECOND_MS, 1_000_000, 0, &operation);
    assert_eq!(timed.region.state.get_retention_limit(), None);
}
