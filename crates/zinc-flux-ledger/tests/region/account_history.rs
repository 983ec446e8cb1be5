//! The history that regions record for the archive.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::*;

use crate::harness::*;
use crate::topology::{build_inheritance, build_step, commit_step, create_region};

const FRIEND: AccountId = AccountId(7);
const LIMITS: RetentionLimits = RetentionLimits {
    segment_bytes: 256,
    ..RetentionLimits::HISTORY
};

fn commit_action(region: &mut Region, action: HistoryAction) {
    region.get_leader().append_history_action(action);
    region.commit_all();
}

fn read_chunk(state: &RegionState, region: RegionId, sequence: u64) -> HistoryChunk {
    let selection = state.select_history(region, sequence, usize::MAX);
    selection.unwrap().read_chunk().unwrap()
}

/// Formats the entries of `region` that `state` retains.
fn format_entries(state: &RegionState, region: u32) -> Vec<String> {
    let mut lines = Vec::new();
    let chunk = read_chunk(state, RegionId(region), 0);
    let result = chunk.visit_entries(|entry| {
        let (cause, account) = (entry.cause.get_name(), entry.account);
        let mut line = format!("{account} {cause} {:+} = {}", entry.amount, entry.balance);
        if entry.counterparty != Counterparty::None {
            line += &format!(" {:?}", entry.counterparty);
        }
        for text in [entry.reason, entry.entry_key, entry.caller, entry.memo] {
            line += &format!(" {text}");
        }
        lines.push(Vec::from_iter(line.split_whitespace()).join(" "));
    });
    result.map(|()| lines).unwrap()
}

fn check_sums(verifier: &HistoryVerifier, state: &RegionState) {
    let accounts = state.get_accounts().iter();
    let expected = accounts.map(|(&id, account)| (id, account.balances.clone()));
    assert_eq!(verifier.sum_balances(|_| u64::MAX), Ok(expected.collect()));
}

#[test]
fn entries_describe_commands_and_carries_but_no_state_write_or_refusal() {
    let mut world = World::create_pair();
    world.regions[0].commit_command(&[mine_ore(0, 5)]).unwrap();
    for region in &mut world.regions {
        commit_action(region, HistoryAction::Record(LIMITS));
    }
    let region = &mut world.regions[0];
    let assets = AssetSelection {
        entries: [("sword".to_owned(), None)].into(),
        ..AssetSelection::from_amount(ORE, 2)
    };
    let transfer = Operation::Transfer {
        account: PLAYER,
        to_account: FRIEND,
        assets,
    };
    for operations in [
        vec![mine_ore(3, 4), put_entry("sword", b"iron", None)],
        vec![create_ore(Location::Account(FRIEND), 1)],
        vec![transfer, Operation::Memo("gift".to_owned())],
        vec![carry_player(1)],
    ] {
        region.commit_command(&operations).unwrap();
        region
            .commit_command(&[mine_ore(0, 1), mine_ore(0, u64::MAX)])
            .unwrap_err();
        region.fail_over();
    }
    assert_eq!(
        format_entries(&region.state, 0),
        [
            "42 opening +5 = 5",
            "42 move +4 = 9 Cell(3) test",
            "7 created +0 = 0 test",
            "7 source +1 = 1 reward test",
            "42 transfer_sent -2 = 7 Account(AccountId(7)) test gift",
            "42 transfer_sent +0 = 0 Account(AccountId(7)) sword test gift",
            "7 transfer_arrived +2 = 3 Account(AccountId(42)) test gift",
            "7 transfer_arrived +0 = 0 Account(AccountId(42)) sword test gift",
            "42 carry_sent -7 = 0 Region(RegionId(1)) test",
        ]
    );
    let receiver = world.regions[1].get_leader();
    receiver.set_time(Duration::ZERO, UNIX_TIME_MS + 9);
    world.exchange_until_idle();
    let state = &world.regions[1].state;
    let expected = ["42 carry_arrived +7 = 7 Region(RegionId(0))"];
    assert_eq!(format_entries(state, 1), expected);
    let chunk = read_chunk(state, RegionId(1), 0);
    (chunk.visit_entries(|entry| assert_eq!(entry.unix_time_ms, UNIX_TIME_MS + 9))).unwrap();
}

#[test]
fn flat_commands_yield_the_entries_of_general_ones() {
    let pay_friend = |amount| Operation::Move {
        from: Location::Account(PLAYER),
        to: Location::Account(FRIEND),
        quantity: ORE,
        amount,
    };
    let destroy_ore = Operation::Sink {
        from: Location::Account(PLAYER),
        quantity: ORE,
        amount: 1,
        reason: "repair".to_owned(),
    };
    let commands = Vec::from_iter((0..400).map(|number| match number % 5 {
        0 => build_command(number, &[mine_ore(number as u32 % 8, 3)]),
        1 => build_command(
            number,
            &[
                create_ore(Location::Account(FRIEND), 2),
                destroy_ore.clone(),
            ],
        ),
        _ => build_command(number, &[pay_friend(number % 4), mine_ore(1, 1)]),
    }));
    let [flat_chunk, general_chunk] = [true, false].map(|is_flat| {
        let region = &mut World::create_pair().regions[0];
        commit_action(region, HistoryAction::Record(LIMITS));
        let leader = region.get_leader();
        if is_flat {
            leader.execute_batch(&commands.iter().cloned().collect(), UNIX_TIME_MS, false);
        } else {
            for command in &commands {
                leader.execute_command(command, UNIX_TIME_MS).unwrap();
            }
        }
        region.commit_all();
        read_chunk(&region.state, RegionId(0), 0)
    });
    let [flat_entries, general_entries] = [&flat_chunk, &general_chunk].map(|chunk| {
        let mut entries = Vec::new();
        chunk.visit_entries(|entry| entries.push(*entry)).unwrap();
        entries
    });
    assert!(flat_entries.len() > 500);
    assert_eq!(flat_entries, general_entries);
    assert!(flat_chunk.bytes.len() < general_chunk.bytes.len() / 2);
}

#[test]
fn accounts_that_change_before_their_turn_get_one_opening_balance() {
    let account = Account {
        balances: [(ORE, 10), (WATER, 1)].into(),
        ..Account::default()
    };
    let contents = RegionContents {
        accounts: (0..10_000)
            .map(|id| (AccountId(id), account.clone()))
            .collect(),
        ..RegionContents::default()
    };
    let state = RegionState::new(&define_region(0, 1), contents).unwrap();
    let (mut region, mut random) = (
        Region::new(state, Default::default()),
        fastrand::Rng::with_seed(1),
    );
    let mut step_count = 0;
    while step_count == 0 || region.state.is_opening_history() {
        commit_action(&mut region, HistoryAction::Record(LIMITS));
        step_count += 1;
        let commands = (0..500).map(|number| {
            let [from, to] = [(); 2].map(|()| Location::Account(AccountId(random.u64(..10_000))));
            let operation = match number % 2 {
                0 => create_ore(to, 1),
                _ => Operation::Move {
                    from,
                    to,
                    quantity: ORE,
                    amount: 1,
                },
            };
            build_command(step_count * 500 + number, &[operation])
        });
        (region.get_leader()).execute_batch(&commands.collect(), UNIX_TIME_MS, false);
        region.commit_all();
        region.fail_over();
    }
    assert_eq!(step_count, 3);
    let mut verifier = HistoryVerifier::default();
    verifier
        .add_chunk(&read_chunk(&region.state, RegionId(0), 0))
        .unwrap();
    assert_eq!(verifier.count_causes()[&HistoryCause::Opening], 20_000);
    check_sums(&verifier, &region.state);
}

/// Returns a region with one entry per second for `entry_count` seconds.
fn record_entries(limits: RetentionLimits, entry_count: u64) -> Region {
    let mut region = create_region(1, 1);
    commit_action(&mut region, HistoryAction::Record(limits));
    for second in 1..entry_count {
        let time = Duration::from_secs(second);
        region
            .get_leader()
            .set_time(time, UNIX_TIME_MS + 1000 * second);
        region
            .commit_command(&[create_ore(Location::Account(PLAYER), 1)])
            .unwrap();
    }
    region
}

#[test]
fn limits_drop_the_oldest_entries_and_report_them() {
    for (max_bytes, max_age_ms, min_bytes, expected_counts) in [
        (u64::MAX, 100_000, 1 << 20, 1000..1001),
        (u64::MAX, 100_000, 0, 100..115),
        (u64::MAX, 100_000, 30_000, 400..600),
        (6000, u64::MAX, 0, 70..130),
    ] {
        let limits = RetentionLimits {
            max_bytes,
            max_age_ms,
            min_bytes,
            ..LIMITS
        };
        let state = record_entries(limits, 1000).state;
        let chunk = read_chunk(&state, RegionId(1), 0);
        assert!(
            expected_counts.contains(&chunk.entry_count),
            "{}",
            chunk.entry_count
        );
        assert_eq!(chunk.get_last_sequence(), 1000);
        let dropped_count = state.measure_history_backlog().dropped_entry_count;
        assert_eq!(dropped_count, chunk.first_sequence - 1);
    }
}

#[test]
fn acknowledgements_drop_only_their_entries_and_snapshots_name_the_segments() {
    let mut region = record_entries(LIMITS, 200);
    for sequence in [0, 57, 20, 198, 199] {
        commit_action(
            &mut region,
            HistoryAction::Acknowledge(RegionId(1), sequence),
        );
        let snapshot = region.state.encode_with_blobs().unwrap();
        assert_eq!(snapshot.blobs.len() > 10, sequence < 100);
        let state = RegionState::decode_with_blobs(&snapshot).unwrap();
        let (_, position) = state.list_history_positions().next().unwrap();
        assert_eq!(position, if sequence == 20 { 57 } else { sequence });
        let chunk = read_chunk(&state, RegionId(1), position);
        assert_eq!(
            (chunk.first_sequence, chunk.get_last_sequence()),
            (position + 1, 200)
        );
    }
    commit_action(
        &mut region,
        HistoryAction::Acknowledge(RegionId(1), u64::MAX),
    );
    assert_eq!(
        region.state.measure_history_backlog(),
        HistoryBacklog::default()
    );
    assert!(
        region
            .state
            .list_history_positions()
            .eq([(RegionId(1), 200)])
    );
}

#[test]
fn heir_retains_the_history_of_a_removed_region_until_it_is_acknowledged() {
    let (mut heir, mut region) = (create_region(0, 1), record_entries(LIMITS, 50));
    for (version, action) in [
        (1, StepAction::Stop),
        (2, StepAction::Seal { heir: RegionId(0) }),
    ] {
        commit_step(&mut region, build_step(version, action)).unwrap();
    }
    commit_step(&mut heir, build_inheritance(3, &region)).unwrap();
    heir.fail_over();
    let expected = "42 carry_sent -49 = 0 Region(RegionId(0))";
    assert_eq!(format_entries(&heir.state, 1)[50..], [expected]);
    let mut verifier = HistoryVerifier::default();
    for region in [0, 1].map(RegionId) {
        verifier
            .add_chunk(&read_chunk(&heir.state, region, 0))
            .unwrap();
    }
    check_sums(&verifier, &heir.state);
    commit_action(&mut heir, HistoryAction::Acknowledge(RegionId(1), 51));
    assert!(heir.state.list_history_positions().eq([(RegionId(0), 0)]));
}

#[test]
fn cut_has_only_the_position_and_its_restore_continues_with_opening_balances() {
    let mut region = record_entries(LIMITS, 200);
    let marker = World::create_pair().create_marker(true);
    region.get_leader().append_marker(marker);
    region
        .commit_command(&[create_ore(Location::Account(PLAYER), 5)])
        .unwrap();
    let snapshot = region
        .state
        .get_cut(marker.epoch)
        .unwrap()
        .snapshot
        .clone()
        .unwrap();
    let snapshot = snapshot.encode_with_blobs().unwrap();
    assert!(snapshot.blobs.is_empty());
    let mut state = RegionState::decode_cut_with_blobs(snapshot).unwrap();
    assert_eq!(state.get_history_sequence(), 200);
    state.reset_for_restore();
    region.restore_snapshot(&state.encode_snapshot());
    region
        .commit_command(&[create_ore(Location::Account(PLAYER), 2)])
        .unwrap();
    let expected = ["42 opening +199 = 199", "42 source +2 = 201 reward test"];
    assert_eq!(format_entries(&region.state, 1), expected);
    let chunk = read_chunk(&region.state, RegionId(1), 0);
    assert_eq!((chunk.start_sequence, chunk.first_sequence), (200, 201));
}

#[test]
fn salvage_passes_on_the_retained_entries_or_their_loss() {
    for discards_segments in [false, true] {
        let mut region = create_region(0, 1);
        commit_action(&mut region, HistoryAction::Record(LIMITS));
        for _ in 0..100 {
            region
                .commit_command(&[create_ore(Location::Account(PLAYER), 1)])
                .unwrap();
        }
        let (id, last_sequence) = (region.state.get_id(), region.state.get_history_sequence());
        commit_action(&mut region, HistoryAction::Acknowledge(id, 10));
        if discards_segments {
            region.state.discard_segments();
        }
        let log = salvage::RegionLog {
            snapshot: region.state.encode_snapshot().into(),
            blobs: Vec::new(),
            records: Vec::new(),
        };
        let input = salvage::SalvageInput {
            logs: [(id, log)].into(),
            ..Default::default()
        };
        let mut cut = salvage::reconcile_logs(input).unwrap();
        let acknowledged_sequence = if discards_segments { last_sequence } else { 10 };
        let expected_range = salvage::HistoryRange {
            start_sequence: 0,
            acknowledged_sequence,
            last_sequence,
        };
        let record = salvage::SalvageRecord::new(&cut, WorldId(1), None, false);
        assert_eq!(record.ranges, [(id, expected_range)].into());

        let state = cut.states.get_mut(&id).unwrap();
        state.reset_for_restore();
        assert!(
            state
                .list_history_positions()
                .eq([(id, acknowledged_sequence)])
        );
        let selection = state.select_history(id, acknowledged_sequence, usize::MAX);
        assert_eq!(
            selection.map(|selection| selection.read_chunk().unwrap().get_last_sequence()),
            (!discards_segments).then_some(last_sequence)
        );
    }
}

#[test]
fn region_without_an_archive_logs_and_stores_nothing_for_it() {
    let record_sizes = [false, true].map(|has_recorded| {
        let mut region = create_region(0, 1);
        if has_recorded {
            commit_action(&mut region, HistoryAction::Record(LIMITS));
            commit_action(&mut region, HistoryAction::Stop);
        }
        let command = build_command(1, &[create_ore(Location::Account(PLAYER), 1)]);
        region
            .get_leader()
            .execute_command(&command, UNIX_TIME_MS)
            .unwrap();
        let record_bytes = region.get_leader().get_open_record_bytes();
        region.commit_all();
        assert_eq!(region.state.list_history_positions().count(), 0);
        (record_bytes, region.state.get_history_sequence())
    });
    assert_eq!(record_sizes, [(record_sizes[0].0, 0); 2]);
}

#[test]
fn memo_is_bounded_and_follows_the_other_operations() {
    let build_memo = |length| Operation::Memo("m".repeat(length));
    let results = BTreeMap::from([
        (
            "valid",
            vec![mine_ore(0, 1), build_memo(limits::MAX_MEMO_BYTES)],
        ),
        (
            "too long",
            vec![mine_ore(0, 1), build_memo(limits::MAX_MEMO_BYTES + 1)],
        ),
        ("empty", vec![mine_ore(0, 1), build_memo(0)]),
        ("alone", vec![build_memo(1)]),
        ("twice", vec![mine_ore(0, 1), build_memo(1), build_memo(1)]),
    ]);
    for (name, operations) in results {
        let result = build_command(1, &operations).validate();
        assert_eq!(result.is_ok(), name == "valid", "{name}");
    }
}
