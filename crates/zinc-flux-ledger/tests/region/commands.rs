//! Atomicity, idempotency keys, application state and the feed.

use zinc_flux_ledger::limits::*;
use zinc_flux_ledger::*;

use crate::harness::*;

fn create_region() -> Region {
    World::create_pair().regions.swap_remove(0)
}

fn execute_and_commit(
    region: &mut Region,
    command: &Command,
) -> Result<CommandReply, CommandError> {
    let result = region.get_leader().execute_command(command, UNIX_TIME_MS);
    region.commit_all();
    result
}

fn get_entry(key: &str) -> Operation {
    Operation::Get {
        account: Some(PLAYER),
        key: key.to_owned(),
        expected_version: None,
    }
}

#[test]
fn refused_command_has_no_effect() {
    let other = AccountId(7);
    let cases = [
        (mine_ore(0, 991), "amount 991 exceeds balance 990"),
        (mine_ore(8, 1), "cell 8 is not below cell_count 8"),
        (
            create_ore(Location::Account(PLAYER), u64::MAX),
            "overflows balance 15",
        ),
        (carry_player(0), "already holds the account"),
        (
            Operation::RequireAccount { account: other },
            "account 7 is not in this region",
        ),
        (
            Operation::Carry {
                account: other,
                to_region: RegionId(1),
            },
            "account 7 is not in this region",
        ),
        (
            put_entry("sword", b"gold", Some(0)),
            "has version 1, not expected_version 0",
        ),
    ];
    let mut region = create_region();
    let expected_report = region.state.build_cut_report();
    for (operation, expected_message) in cases {
        let operations = [
            mine_ore(0, 10),
            create_ore(Location::Account(PLAYER), 5),
            put_entry("sword", b"iron", None),
            operation,
        ];
        let message = region.commit_command(&operations).unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
        assert_eq!(region.state.build_cut_report(), expected_report);
        assert_eq!(region.state.find_account(PLAYER), AccountLookup::Unknown);
    }
}

#[test]
fn retry_returns_the_first_result_after_failover() {
    let mut region = create_region();
    let commands = [
        build_command(1, &[mine_ore(0, 600), put_entry("pick", b"iron", None)]),
        build_command(2, &[mine_ore(0, 600)]),
    ];
    let replies = commands
        .each_ref()
        .map(|command| execute_and_commit(&mut region, command).unwrap());
    assert!(matches!(
        replies[1].outcome,
        CommandOutcome::Refused {
            operation_index: 0,
            ..
        }
    ));
    region
        .commit_tick(|tick| tick.apply_sources(ORE, "growth", 0, &[5000]))
        .unwrap();
    region.fail_over();
    for (command, reply) in commands.iter().zip(replies) {
        let retry = Command {
            caller: "another token".to_owned(),
            ..command.clone()
        };
        assert_eq!(
            execute_and_commit(&mut region, &retry),
            Ok(CommandReply {
                is_duplicate: true,
                ..reply
            })
        );
    }
    assert_eq!(region.get_player_ore(), Some(600));
}

#[test]
fn discarded_command_executes_on_retry() {
    let mut region = create_region();
    let command = build_command(1, &[mine_ore(0, 5)]);
    region
        .get_leader()
        .execute_command(&command, UNIX_TIME_MS)
        .unwrap();
    region.fail_over();
    assert!(
        !execute_and_commit(&mut region, &command)
            .unwrap()
            .is_duplicate
    );
    assert_eq!(region.get_player_ore(), Some(5));
}

#[test]
fn invalid_commands_are_not_stored() {
    let mut region = create_region();
    execute_and_commit(&mut region, &build_command(1, &[mine_ore(0, 5)])).unwrap();
    let future_command = Command {
        key: CommandKey::new(UNIX_TIME_MS + 60_001, 0),
        ..build_command(2, &[mine_ore(0, 1)])
    };
    let cases = [
        (
            build_command(1, &[mine_ore(0, 6)]),
            "already used with different operations",
        ),
        (build_command(2, &[]), "operation count 0 is outside"),
        (
            build_command(2, &[put_entry("", b"", None)]),
            "key length 0 is outside",
        ),
        (
            build_command(
                2,
                &[put_entry("map", &vec![0; MAX_STATE_VALUE_BYTES + 1], None)],
            ),
            "value length 65537",
        ),
        (future_command.clone(), "dated 60001 ms ahead"),
    ];
    for (command, expected_message) in cases {
        let message = execute_and_commit(&mut region, &command)
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected_message), "{message}");
    }
    assert_eq!(region.state.get_command_count(), 1);
    assert!(
        !region
            .get_leader()
            .execute_command(&future_command, UNIX_TIME_MS + 1)
            .unwrap()
            .is_duplicate
    );
    assert!(
        execute_and_commit(&mut region, &future_command)
            .unwrap()
            .is_duplicate,
        "a known key is never too new"
    );
}

#[test]
fn versions_are_not_reused_after_a_delete() {
    let mut region = create_region();
    let outputs = region
        .commit_command(&[put_entry("sword", b"iron", Some(0)), get_entry("sword")])
        .unwrap();
    let entry = Some(StateEntry {
        version: 1,
        value: b"iron".as_slice().into(),
    });
    assert_eq!(
        outputs,
        [
            OperationOutput::Written {
                operation_index: 0,
                version: 1
            },
            OperationOutput::Read {
                operation_index: 1,
                entry
            }
        ]
    );
    let delete = Operation::Delete {
        account: Some(PLAYER),
        key: "sword".to_owned(),
        expected_version: Some(1),
    };
    let outputs = region
        .commit_command(&[delete.clone(), get_entry("sword")])
        .unwrap();
    assert_eq!(
        outputs,
        [OperationOutput::Read {
            operation_index: 1,
            entry: None
        }]
    );
    region.fail_over();
    region
        .commit_command(&[put_entry("sword", b"gold", Some(0))])
        .unwrap();
    assert!(matches!(
        region.commit_command(&[delete]),
        Err(Refusal::VersionMismatch { version: 2, .. })
    ));
}

#[test]
fn application_state_is_bounded() {
    let mut region = create_region();
    let value = vec![0; MAX_STATE_VALUE_BYTES];
    for key in ["a", "b", "c", "a"] {
        region
            .commit_command(&[put_entry(key, &value, None)])
            .unwrap();
    }
    for operations in [vec![put_entry("d", &value, None)], vec![get_entry("a"); 5]] {
        assert!(matches!(
            region.commit_command(&operations),
            Err(Refusal::LimitExceeded { .. })
        ));
    }
}

#[test]
fn feed_is_resumable_and_retains_sources_longer_than_moves() {
    let mut region = create_region();
    let reward = build_command(0, &[create_ore(Location::Account(PLAYER), 77)]);
    execute_and_commit(&mut region, &reward).unwrap();
    let last_sequence = 40_000;
    for number in 1..last_sequence {
        execute_and_commit(&mut region, &build_command(number, &[mine_ore(0, 0)])).unwrap();
    }
    region.fail_over();
    let page = region.state.read_feed(0, 2);
    assert_eq!(
        (&page.entries[0].command, page.entries[0].unix_time_ms),
        (&reward, UNIX_TIME_MS)
    );
    assert!(page.first_retained_sequence > 2);
    assert_eq!(
        (page.entries[1].sequence, page.last_sequence),
        (page.first_retained_sequence, last_sequence)
    );

    let mut sequence = page.first_retained_sequence;
    while let entries @ [_, ..] = region.state.read_feed(sequence, 1000).entries.as_slice() {
        for entry in entries {
            sequence += 1;
            assert_eq!(entry.sequence, sequence);
        }
    }
    assert_eq!(sequence, last_sequence);
}
