//! The feed of a removed region.

use std::time::Duration;

use zinc_flux_cluster::{GroupId, RegionRequest, RegionResponse, RequestError};
use zinc_flux_ledger::limits::KEY_RETENTION_MS;
use zinc_flux_ledger::{FeedPage, RegionId};

use super::{DUNGEON, add_dungeon, build_removal, build_source};
use crate::feed_retention::execute_burst;
use crate::harness::{ORE, TestCluster};
use crate::player::{REGION_0, REGION_1, expect_variant};

fn read_feed(
    cluster: &mut TestCluster,
    region: RegionId,
    after_sequence: u64,
) -> Result<FeedPage, RequestError> {
    let request = RegionRequest::ReadFeed {
        after_sequence,
        max_count: 100,
    };
    let response = cluster.execute_region_request(region, request)?;
    Ok(expect_variant!(response, RegionResponse::Feed))
}

#[test]
fn readers_finish_the_feed_of_a_removed_region_at_its_heirs() {
    let mut cluster = TestCluster::with_world(3, 2, 1.0);
    cluster.apply_change(add_dungeon(DUNGEON));
    let read_changes = |cluster: &mut TestCluster, cursor| {
        let quantities = None;
        let response = cluster
            .execute_region_request(DUNGEON, RegionRequest::ReadChanges { cursor, quantities });
        response.map(|response| expect_variant!(response, RegionResponse::Changes))
    };
    let cursor = read_changes(&mut cluster, None).unwrap().cursor;
    for amount in 1..=3 {
        cluster.execute_operation(DUNGEON, build_source(ORE, amount));
    }
    let page = read_feed(&mut cluster, DUNGEON, 0).unwrap();
    assert_eq!(page.entries.len(), 3);

    for (region, heir) in [(DUNGEON, REGION_1), (REGION_1, REGION_0)] {
        cluster.apply_change(build_removal(region, heir));
        cluster.run_for(Duration::from_secs(2));
        let leader = cluster.wait_for_leader(heir);
        cluster.wipe_node(leader);
        cluster.start_node(leader);
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(read_feed(&mut cluster, DUNGEON, 0).as_ref(), Ok(&page));
        let changes = read_changes(&mut cluster, Some(cursor)).unwrap();
        assert_eq!(changes.commands.entries, page.entries);
        let error = RequestError::RegionRemoved {
            region: DUNGEON,
            heir: Some(heir),
        };
        assert_eq!(
            read_changes(&mut cluster, Some(changes.cursor)),
            Err(error.clone())
        );
        assert_eq!(
            read_feed(&mut cluster, DUNGEON, page.last_sequence),
            Err(error)
        );
    }
    let state = cluster.take_backup().remove(0);
    let (selection, _) = state.select_frozen_feed(DUNGEON, 0, 100).unwrap();
    assert_eq!(selection.read_page().unwrap(), page);

    for _ in 0..2 {
        cluster.execute_operation(REGION_0, build_source(ORE, 1));
        assert!(read_feed(&mut cluster, DUNGEON, 0).is_ok());
        cluster.run_for(Duration::from_millis(KEY_RETENTION_MS / 2 + 1000));
    }
    cluster.execute_operation(REGION_0, build_source(ORE, 1));
    assert!(read_feed(&mut cluster, DUNGEON, 0).is_err());
}

#[test]
fn reader_that_is_far_behind_finishes_the_feed_of_a_removed_region() {
    let mut cluster = TestCluster::with_world(3, 2, 1.0);
    assert!(
        read_feed(&mut cluster, REGION_0, 0)
            .unwrap()
            .entries
            .is_empty()
    );
    execute_burst(&mut cluster);
    cluster.apply_change(build_removal(REGION_0, REGION_1));
    cluster.run_for(Duration::from_secs(10));
    let is_leader =
        |&node: &u32| (cluster.get_core(node).get_replication()).is_leader(GroupId(REGION_0.0));
    let leader = (0..3).find(is_leader).expect("the region has replicas");
    cluster.kill_process(leader);
    cluster.run_for(Duration::from_secs(40));
    let mut sequences = Vec::new();
    let error = loop {
        match read_feed(
            &mut cluster,
            REGION_0,
            sequences.last().copied().unwrap_or(0),
        ) {
            Ok(page) => sequences.extend(page.entries.iter().map(|entry| entry.sequence)),
            Err(error) => break error,
        }
    };
    assert_eq!(sequences, Vec::from_iter(1..=48), "{error}");
    let (region, heir) = (REGION_0, Some(REGION_1));
    assert_eq!(error, RequestError::RegionRemoved { region, heir });

    cluster.start_node(leader);
    cluster.wait_until(30, |cluster| {
        (0..3).all(|node| cluster.get_core(node).get_region_state(REGION_0).is_none())
    });
    let page = read_feed(&mut cluster, REGION_0, 0).unwrap();
    assert!((2..48).contains(&page.first_retained_sequence));
}
