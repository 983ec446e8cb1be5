//! Linearizable reads, account lookup and the change stream.

use std::time::Duration;

use zinc_flux_cluster::control::ControlRequest;
use zinc_flux_cluster::{
    ChangeCursor, ChangeSet, RegionRequest, RegionResponse, Request, RequestError, Response,
};
use zinc_flux_ledger::{AccountId, Location, Operation, QuantityDefinition, QuantityId, RegionId};

use crate::harness::{ORE, TestCluster};
use crate::operator::INITIAL_CELL_VALUE;
use crate::player::{PLAYER, REGION_0, REGION_1, expect_variant, mine_ore};

/// Returns the region of `account` and the destination of its parcel.
fn locate_account(
    cluster: &mut TestCluster,
    account: AccountId,
    region_hint: Option<RegionId>,
) -> Result<Option<(RegionId, Option<RegionId>)>, RequestError> {
    let response = cluster.execute_request(
        cluster.get_gateway(),
        Request::LocateAccount {
            account,
            region_hint,
        },
    )?;
    Ok(expect_variant!(response, Response::AccountLocation)
        .map(|location| (location.region, location.in_transit_to)))
}

fn carry_player(cluster: &mut TestCluster, from: RegionId, to_region: RegionId) {
    cluster.execute_operation(
        from,
        Operation::Carry {
            account: PLAYER,
            to_region,
        },
    );
    cluster.run_for(Duration::from_millis(100));
}

fn read_changes(cluster: &mut TestCluster, cursor: Option<ChangeCursor>) -> Box<ChangeSet> {
    let response = cluster.execute_region_request(
        REGION_0,
        RegionRequest::ReadChanges {
            cursor,
            quantities: None,
        },
    );
    expect_variant!(response.unwrap(), RegionResponse::Changes)
}

#[test]
fn isolated_leader_does_not_answer_reads() {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    cluster.nodes[0].partition_index = 1;
    let result = cluster.execute_request(
        0,
        Request::Region(REGION_0, RegionRequest::ReadAccount(PLAYER)),
    );
    assert_eq!(result.unwrap_err(), RequestError::Timeout);
}

#[test]
fn reads_cell_ranges_and_names_invalid_parameters() {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    cluster.execute_operation(REGION_0, mine_ore(5));
    let mut read_cells = |quantities, first_cell, cell_count| {
        cluster.execute_region_request(
            REGION_0,
            RegionRequest::ReadCells {
                quantities,
                first_cell,
                cell_count,
            },
        )
    };
    let range = expect_variant!(read_cells(None, 9, Some(2)).unwrap(), RegionResponse::Cells);
    assert_eq!(
        range.columns,
        [(ORE, vec![INITIAL_CELL_VALUE - 5, INITIAL_CELL_VALUE])]
    );
    assert_eq!(
        read_cells(None, 1, Some(u32::MAX)).unwrap_err().to_string(),
        "first_cell 1 plus cell_count 4294967295 exceeds the region's 16 cells"
    );
    assert_eq!(
        read_cells(Some(vec![QuantityId(1)]), 0, None)
            .unwrap_err()
            .to_string(),
        "quantity 1 is not registered in this region"
    );
}

#[test]
fn locates_account_with_any_hint() {
    let mut cluster = TestCluster::with_world(12, 12, 1.0);
    cluster.execute_operation(REGION_0, mine_ore(5));
    carry_player(&mut cluster, REGION_0, REGION_1);
    carry_player(&mut cluster, REGION_1, RegionId(2));
    for region_hint in [None, Some(REGION_0), Some(RegionId(7))] {
        assert_eq!(
            locate_account(&mut cluster, PLAYER, region_hint),
            Ok(Some((RegionId(2), None)))
        );
    }
    assert_eq!(locate_account(&mut cluster, AccountId(1), None), Ok(None));
}

#[test]
fn reports_a_parcel_only_on_the_word_of_its_receiver() {
    let mut cluster = TestCluster::with_world(9, 9, 1.0);
    let (sender, receiver) = (RegionId(5), RegionId(6));
    cluster.execute_operation(sender, mine_ore(5));
    cluster.nodes[5].blocked_peers = vec![6];
    carry_player(&mut cluster, sender, receiver);
    assert_eq!(
        locate_account(&mut cluster, PLAYER, None),
        Ok(Some((sender, Some(receiver))))
    );
    (6..9).for_each(|node| cluster.nodes[node].partition_index = 1);
    for region_hint in [None, Some(sender)] {
        let result = locate_account(&mut cluster, PLAYER, region_hint);
        assert_eq!(result, Err(RequestError::Timeout));
    }
}

#[test]
fn denies_no_account_while_the_registry_is_unreachable() {
    let mut cluster = TestCluster::with_world(9, 9, 1.0);
    cluster.execute_operation(RegionId(2), mine_ore(5));
    (3..9).for_each(|node| cluster.nodes[node].partition_index = 1);
    assert_eq!(
        locate_account(&mut cluster, PLAYER, Some(RegionId(2))),
        Ok(Some((RegionId(2), None)))
    );
    for account in [PLAYER, AccountId(1)] {
        let result = locate_account(&mut cluster, account, Some(REGION_0));
        assert_eq!(result, Err(RequestError::Timeout));
    }
}

#[test]
fn change_stream_coalesces_cells_and_resumes_commands_after_failover() {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    let snapshot = read_changes(&mut cluster, None);
    assert!(snapshot.is_snapshot);
    assert_eq!(snapshot.cells[0].1.len(), 16);

    cluster.execute_operation(REGION_0, mine_ore(5));
    cluster.execute_operation(REGION_0, mine_ore(2));
    let changes = read_changes(&mut cluster, Some(snapshot.cursor));
    assert_eq!(changes.cells, [(ORE, vec![(9, INITIAL_CELL_VALUE - 7)])]);
    assert_eq!(changes.commands.entries.len(), 2);

    let idle = read_changes(&mut cluster, Some(changes.cursor));
    assert_eq!(
        (idle.cursor, idle.cells.len(), idle.commands.entries.len()),
        (changes.cursor, 0, 0)
    );

    cluster.execute_operation(REGION_0, mine_ore(1));
    cluster.kill_process(0);
    let resumed = read_changes(&mut cluster, Some(idle.cursor));
    assert!(resumed.is_snapshot);
    assert_eq!(
        resumed
            .commands
            .entries
            .iter()
            .map(|entry| entry.sequence)
            .collect::<Vec<_>>(),
        [3]
    );
}

#[test]
fn isolated_leader_does_not_rewind_the_cursor_of_a_later_leader() {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    let cursor = read_changes(&mut cluster, None).cursor;
    cluster.nodes[0].partition_index = 1;
    let request = RegionRequest::ReadChanges {
        cursor: Some(ChangeCursor {
            tracker_id: !cursor.tracker_id,
            log_index: cursor.log_index + 5,
            feed_sequence: cursor.feed_sequence + 1,
        }),
        quantities: None,
    };
    let result = cluster.execute_request(0, Request::Region(REGION_0, request));
    assert_eq!(result.unwrap_err(), RequestError::Timeout);
}

#[test]
fn waiting_change_reader_gets_the_cells_of_a_new_quantity() {
    for scan_offset_ms in (0..30).step_by(5) {
        check_new_quantity_is_streamed(scan_offset_ms);
    }
}

fn check_new_quantity_is_streamed(scan_offset_ms: u64) {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    let addition = ControlRequest::AddQuantity {
        definition: QuantityDefinition::new("gems"),
        escrow_bound: 77,
    };
    cluster.submit_request(0, Request::Control(addition));
    cluster.run_for(Duration::from_millis(scan_offset_ms));
    let mut cursor = read_changes(&mut cluster, None).cursor;
    let (gems, mut key_bits, mut streamed_value) = (QuantityId(1), 0, 0);
    for _ in 0..30 {
        let request = RegionRequest::ReadChanges {
            cursor: Some(cursor),
            quantities: None,
        };
        let id = cluster.submit_request(0, Request::Region(REGION_0, request));
        // Credits are repeated until the addition commits, so one commits before the next scan.
        for _ in 0..30 {
            if cluster
                .get_core(0)
                .get_region_status(REGION_0)
                .unwrap()
                .quantity_count
                == 1
            {
                key_bits += 1;
                let credit = Operation::Source {
                    to: Location::Cell(3),
                    quantity: gems,
                    amount: 5,
                    reason: "quest".into(),
                };
                let request =
                    RegionRequest::ExecuteCommands(vec![cluster.build_command(key_bits, credit)]);
                cluster.submit_request(0, Request::Region(REGION_0, request));
            }
            cluster.run_step();
        }
        let response = expect_variant!(cluster.wait_for_response(id).unwrap(), Response::Region);
        let changes = expect_variant!(response, RegionResponse::Changes);
        cursor = changes.cursor;
        let columns = changes.cells.iter().filter(|column| column.0 == gems);
        if let Some(&(_, value)) = columns
            .flat_map(|column| &column.1)
            .find(|cell| cell.0 == 3)
        {
            streamed_value = value;
        }
    }
    assert_ne!(streamed_value, 0, "scan_offset_ms {scan_offset_ms}");
}

#[test]
fn change_stream_keeps_up_with_several_feed_pages_per_scan() {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    cluster.execute_operation(REGION_0, mine_ore(1));
    let mut cursor = read_changes(&mut cluster, None).cursor;
    let mut key_bits = 1..;
    for _ in 0..3 {
        for _ in 0..8 {
            let commands = key_bits
                .by_ref()
                .take(1000)
                .map(|bits| cluster.build_command(bits, mine_ore(1)));
            let request = RegionRequest::ExecuteCommands(commands.collect());
            cluster.execute_region_request(REGION_0, request).unwrap();
        }
        // Together, these readers exceed the work of one scan.
        let request_ids = [(); 12].map(|()| {
            let request = RegionRequest::ReadChanges {
                cursor: Some(cursor),
                quantities: None,
            };
            cluster.submit_request(0, Request::Region(REGION_0, request))
        });
        for id in request_ids {
            let response =
                expect_variant!(cluster.wait_for_response(id).unwrap(), Response::Region);
            let changes = expect_variant!(response, RegionResponse::Changes);
            assert_eq!(changes.commands.entries.len(), 8000);
            cursor = changes.cursor;
        }
    }
}
