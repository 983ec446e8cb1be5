//! Feed positions and state versions after a part of the history is discarded.

use std::collections::BTreeSet;
use std::time::Duration;

use zinc_flux_ledger::*;

use crate::harness::*;

pub const CONTEXT: HistoryContext = HistoryContext {
    recovery_count: 0,
    is_unreplicated: false,
    unix_time: Duration::from_millis(UNIX_TIME_MS),
    random_bits: 0,
};

fn create_backup() -> RegionState {
    let mut region = World::create_pair().regions.swap_remove(0);
    write_entries(&mut region, 0..1);
    region.state
}

pub fn continue_from(state: &RegionState, is_restore: bool, context: HistoryContext) -> Region {
    let mut state = state.clone();
    if is_restore {
        state.reset_for_restore();
    }
    let state = RegionState::decode_snapshot(&state.encode_snapshot()).unwrap();
    let mut region = Region::new(state, LedgerConfig::default());
    region.get_leader().continue_history(context);
    region.commit_all();
    region
}

/// Continues from `state` with a marked tail, after a first leader that fails before its first commit.
fn recover_from(state: &RegionState) -> Region {
    let state = state.clone();
    let mut region = Region::new(state.clone(), LedgerConfig::default());
    assert!(
        (region
            .exchange
            .poll_frame(Duration::ZERO, &state, &mut Vec::new()))
        .is_none()
            && (state.list_delivery_streams())
                .all(|stream| state.build_delivery_batch(stream, 0).is_none()),
        "an account can leave before it is renumbered"
    );
    let context = HistoryContext {
        recovery_count: 1,
        ..CONTEXT
    };
    continue_from(&state, false, context)
}

/// Returns the feed position and the version of each write.
fn write_entries(region: &mut Region, key_numbers: std::ops::Range<u64>) -> Vec<[u64; 2]> {
    let write_entry = |number| {
        let command = build_command(number, &[put_entry("sword", b"iron", None)]);
        let reply = region.get_leader().execute_command(&command, UNIX_TIME_MS);
        region.commit_all();
        match reply.unwrap().outcome {
            CommandOutcome::Applied { outputs } => match outputs[..] {
                [OperationOutput::Written { version, .. }] => {
                    [region.state.get_command_count(), version]
                }
                _ => panic!("unexpected outputs {outputs:?}"),
            },
            outcome => panic!("unexpected outcome {outcome:?}"),
        }
    };
    key_numbers.map(write_entry).collect()
}

#[test]
fn restores_of_one_backup_never_share_a_number_whatever_the_clock() {
    let backup = create_backup();
    let mut random = fastrand::Rng::with_seed(1);
    let mut used_numbers = [BTreeSet::from_iter(1..=10), BTreeSet::from_iter(1..=10)];
    for unix_time in [
        CONTEXT.unix_time,
        CONTEXT.unix_time,
        Duration::ZERO,
        Duration::ZERO,
    ] {
        let context = HistoryContext {
            unix_time,
            random_bits: random.u64(..),
            ..CONTEXT
        };
        for numbers in write_entries(&mut continue_from(&backup, true, context), 1..13) {
            for (used, number) in used_numbers.iter_mut().zip(numbers) {
                assert!(number < 1 << 53 && used.insert(number), "number {number}");
            }
        }
    }
}

#[test]
fn a_clock_that_is_centuries_ahead_keeps_numbers_below_2_to_the_53() {
    for unix_time_us in [(1 << 53) - 1, 1 << 53, u64::MAX] {
        let context = HistoryContext {
            unix_time: Duration::from_micros(unix_time_us),
            ..CONTEXT
        };
        let numbers = write_entries(&mut continue_from(&create_backup(), true, context), 1..3);
        for number in numbers.concat() {
            assert!((1 << 32..1 << 53).contains(&number), "number {number}");
        }
    }
}

#[test]
fn the_feed_names_the_skipped_range_and_known_keys_stay_known() {
    let mut region = continue_from(&create_backup(), true, CONTEXT);
    region = continue_from(&region.state, true, CONTEXT);
    let numbers = write_entries(&mut region, 0..3);
    assert_eq!(numbers[0], [1, 1], "the key of the backup is a duplicate");
    let page = region.state.read_feed(10, 100);
    let sequences: Vec<_> = page.entries.iter().map(|entry| entry.sequence).collect();
    assert_eq!(sequences, [numbers[1][0], numbers[1][0] + 1]);
    let expected_range = SkippedRange {
        first_sequence: 2,
        last_sequence: sequences[0] - 1,
    };
    assert_eq!(page.skipped_ranges, [expected_range]);
    assert_eq!(region.state.read_feed(sequences[0], 1).skipped_ranges, []);
}

#[test]
fn a_recovery_renumbers_the_tail_that_it_commits() {
    let mut region = Region::new(create_backup(), LedgerConfig::default());
    region.state.mark_tail_start();
    let tail = write_entries(&mut region, 1..3);
    let previous_page = region.state.read_feed(0, 100);
    let mut region = recover_from(&region.state);

    let stale_put = build_command(3, &[put_entry("sword", b"gold", Some(tail[1][1]))]);
    let reply = region
        .get_leader()
        .execute_command(&stale_put, UNIX_TIME_MS);
    region.commit_all();
    assert!(matches!(
        reply.unwrap().outcome,
        CommandOutcome::Refused { .. }
    ));

    let page = region.state.read_feed(0, 100);
    let range = page.skipped_ranges[0];
    assert_eq!(range.first_sequence, tail[0][0]);
    let sequences: Vec<_> = page.entries.iter().map(|entry| entry.sequence).collect();
    let last = range.last_sequence;
    assert_eq!(sequences, [1, last + 1, last + 2, last + 3]);
    for (entry, previous) in page.entries.iter().zip(&previous_page.entries) {
        assert_eq!(entry.command, previous.command);
    }
}

#[test]
fn a_recovery_loads_only_the_accounts_that_its_tail_has_written() {
    let mut region = World::create_pair().regions.swap_remove(0);
    let idle_account = AccountId(PLAYER.0 + 1);
    region.get_leader().add_claim(idle_account, false);
    let put = Operation::Put {
        account: Some(idle_account),
        key: "map".to_owned(),
        value: "forest".into(),
        expected_version: None,
    };
    region.commit_command(&[put]).unwrap();
    region.state.mark_tail_start();
    write_entries(&mut region, 100..101);
    let expected_state = recover_from(&region.state).state;

    region.state.find_tail_accounts().unwrap();
    region.state.get_account_pager().set_packing_threshold(1);
    let state = RegionState::decode_with_blobs(&region.state.encode_with_blobs().unwrap());
    let mut region = Region::new(state.unwrap(), LedgerConfig::default());
    region.get_leader().continue_history(HistoryContext {
        recovery_count: 1,
        ..CONTEXT
    });
    region.commit_all();
    let accounts = region.state.get_accounts();
    assert!(!accounts[&idle_account].state.is_loaded());
    assert!(accounts[&PLAYER].state["sword"].version > UNIX_TIME_MS * 1000);
    assert_eq!(accounts, expected_state.get_accounts());
}

#[test]
fn a_recovery_renumbers_the_entries_of_an_account_that_its_tail_carries() {
    let mut world = World::create_pair();
    world.regions[0].state.mark_tail_start();
    let [_, version] = write_entries(&mut world.regions[0], 0..1)[0];
    (world.regions[0].commit_command(&[carry_player(1)])).unwrap();
    world.regions[0] = recover_from(&world.regions[0].state);
    world.drain_escrow();
    assert_versions_are_skipped(&mut world.regions[1], version);
}

#[test]
fn a_recovery_renumbers_the_entries_of_an_account_that_its_tail_delivers() {
    let [mut survivor, mut receiver] = [0, 1].map(create_unlinked_region);
    survivor.state.mark_tail_start();
    let [_, version] = write_entries(&mut survivor, 0..1)[0];
    carry_with_entry(&mut survivor, "shield");
    let batch = build_first_batch(&recover_from(&survivor.state));
    receiver.get_leader().receive_deliveries(&batch);
    assert_versions_are_skipped(&mut receiver, version);
}

/// Checks that neither the arrived sword nor its next write has a version of the discarded history.
fn assert_versions_are_skipped(receiver: &mut Region, tail_version: u64) {
    let result = receiver.commit_command(&[put_entry("sword", b"gold", Some(tail_version))]);
    assert!(result.is_err(), "a version of the tail still matches");
    let arrived_version = receiver.state.get_accounts()[&PLAYER].state["sword"].version;
    let [_, next_version] = write_entries(receiver, 1..2)[0];
    assert!(UNIX_TIME_MS * 1000 < arrived_version && arrived_version < next_version);
}

#[test]
fn only_a_possible_loss_skips_numbers() {
    let recovered = HistoryContext {
        recovery_count: 1,
        ..CONTEXT
    };
    let unreplicated = HistoryContext {
        is_unreplicated: true,
        ..CONTEXT
    };
    let list_skips = |state: &RegionState, context, key_number| {
        let previous = write_entries(&mut Region::new(state.clone(), Default::default()), 9..10)[0];
        let mut region = continue_from(state, false, context);
        let next = write_entries(&mut region, key_number..key_number + 1)[0];
        (
            [0, 1].map(|index| next[index] > previous[index]),
            region.state,
        )
    };
    let state = create_backup();
    assert_eq!(list_skips(&state, CONTEXT, 1).0, [false, false]);
    assert_eq!(list_skips(&state, unreplicated, 1).0, [false, true]);
    let (skips, state) = list_skips(&state, recovered, 1);
    assert_eq!(skips, [true, true]);
    assert_eq!(list_skips(&state, recovered, 2).0, [false, false]);
}

#[test]
fn a_version_of_another_region_is_not_reused_after_a_restore() {
    let mut world = World::create_pair();
    write_entries(&mut world.regions[0], 0..5);
    (world.regions[0].commit_command(&[carry_player(1)])).unwrap();
    let backups: Vec<_> = world
        .regions
        .iter()
        .map(|region| region.state.clone())
        .collect();
    world.drain_escrow();
    let [_, discarded_version] = write_entries(&mut world.regions[1], 0..1)[0];

    for (region, backup) in world.regions.iter_mut().zip(&backups) {
        *region = continue_from(backup, true, CONTEXT);
    }
    world.drain_escrow();
    write_entries(&mut world.regions[1], 1..2);
    let stale_write = put_entry("sword", b"gold", Some(discarded_version));
    let result = world.regions[1].commit_command(&[stale_write]);
    assert!(matches!(result, Err(Refusal::VersionMismatch { .. })));
}

pub fn create_unlinked_region(id: usize) -> Region {
    let definition = RegionDefinition {
        links: Vec::new(),
        ..define_region(id, 2)
    };
    let state = RegionState::new(&definition, RegionContents::default()).unwrap();
    Region::new(state, LedgerConfig::default())
}

/// Writes the entry `key` of the player, and carries the player to region 1.
fn carry_with_entry(sender: &mut Region, key: &str) {
    let regions = std::sync::Arc::new((0..2).map(RegionId).collect());
    sender.get_leader().set_world_regions(&regions);
    (sender.commit_command(&[put_entry(key, b"iron", None), carry_player(1)])).unwrap();
}

fn build_first_batch(sender: &Region) -> DeliveryBatch {
    let stream = sender.state.list_delivery_streams().next().unwrap();
    sender.state.build_delivery_batch(stream, 0).unwrap()
}

/// Discards a history whose clock was ahead, and that began with `discarded_recovery_count`.
fn check_delivery_below_discarded_receipt(discarded_recovery_count: u64) {
    let [mut sender, mut receiver] = [0, 1].map(create_unlinked_region);
    write_entries(&mut sender, 0..1);
    let discarded_context = HistoryContext {
        recovery_count: discarded_recovery_count,
        is_unreplicated: true,
        unix_time: CONTEXT.unix_time * 2,
        ..CONTEXT
    };
    let recovered_context = HistoryContext {
        recovery_count: 2,
        ..CONTEXT
    };
    for (context, key) in [(discarded_context, "axe"), (recovered_context, "shield")] {
        let mut region = continue_from(&sender.state, false, context);
        carry_with_entry(&mut region, key);
        let batch = build_first_batch(&region);
        let probe_receipt = receiver
            .get_leader()
            .receive_deliveries(&batch.build_probe());
        receiver.get_leader().receive_deliveries(&batch);
        receiver.commit_all();
        let account = receiver.state.get_accounts().get(&PLAYER).unwrap();
        assert!(account.state.contains_key(key), "{key} does not arrive");
        assert_eq!(probe_receipt.sequence, 0);
    }
}

#[test]
fn a_discarded_receipt_covers_no_delivery_after_a_recovery() {
    check_delivery_below_discarded_receipt(0);
}

#[test]
fn a_discarded_receipt_covers_no_delivery_after_a_second_recovery() {
    check_delivery_below_discarded_receipt(1);
}

#[test]
fn a_discarded_receipt_covers_no_delivery_of_the_tail() {
    let [mut survivor, mut receiver] = [0, 1].map(create_unlinked_region);
    write_entries(&mut survivor, 0..1);
    let mut discarded = continue_from(&survivor.state, false, CONTEXT);
    survivor.state.mark_tail_start();
    carry_with_entry(&mut discarded, "axe");
    carry_with_entry(&mut survivor, "shield");
    for sender in [discarded, recover_from(&survivor.state)] {
        (receiver.get_leader()).receive_deliveries(&build_first_batch(&sender));
        receiver.commit_all();
    }
    let account = receiver.state.get_accounts().get(&PLAYER).unwrap();
    assert!(
        account.state.contains_key("shield"),
        "the carry of the tail does not arrive"
    );
}

#[test]
fn a_late_batch_of_a_discarded_history_is_not_applied_again() {
    let [mut sender, mut receiver] = [0, 1].map(create_unlinked_region);
    write_entries(&mut sender, 0..1);
    let discarded_context = HistoryContext {
        is_unreplicated: true,
        unix_time: CONTEXT.unix_time * 2,
        ..CONTEXT
    };
    let recovered_context = HistoryContext {
        recovery_count: 1,
        ..CONTEXT
    };
    let [late_batch, _] = [discarded_context, recovered_context].map(|context| {
        let mut region = continue_from(&sender.state, false, context);
        carry_with_entry(&mut region, "axe");
        let batch = build_first_batch(&region);
        receiver.get_leader().receive_deliveries(&batch);
        receiver.commit_all();
        batch
    });
    let command_count = receiver.state.get_command_count();
    receiver.get_leader().receive_deliveries(&late_batch);
    receiver.commit_all();
    assert_eq!(
        receiver.state.get_command_count(),
        command_count,
        "the late batch is applied again"
    );
}
