//! Subscriptions to live cells, and the mirrors that they share with change streams.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::sync::Arc;

use reqwest::Method;
use serde_json::json;
use zinc_flux::{Flux, RegionId};
use zinc_flux_client::Subscription;
use zinc_flux_client::api::binary::LiveRegion;
use zinc_flux_client::api::{Amount, ChangeQuery, RegionSelection, Scope, SubscriptionRequest};

use super::*;
use crate::support::{INITIAL_CELL_UNITS, ORE};

fn build_request(regions: &[u32]) -> SubscriptionRequest {
    let regions = (regions.iter()).map(|&region| RegionSelection::new(region, [4..6, 0..2]));
    SubscriptionRequest {
        rate_hz: 50.0,
        quantities: vec!["ore".into()],
        regions: regions.collect(),
    }
}

/// Returns the first region once the differences of its cells from the initial value are `expected`.
async fn wait_for_changes(subscription: &mut Subscription, expected: [i64; 4]) -> Arc<LiveRegion> {
    let expected = expected.map(|change| INITIAL_CELL_UNITS.strict_add_signed(change));
    wait_for_update(subscription, |regions| {
        regions[0].get_cells("ore") == Some(&expected)
    })
    .await
    .remove(0)
}

async fn wait_for_update(
    subscription: &mut Subscription,
    condition: impl Fn(&[Arc<LiveRegion>]) -> bool,
) -> Vec<Arc<LiveRegion>> {
    let receive_updates = async {
        loop {
            let regions = subscription.receive_update().await.unwrap();
            if condition(&regions) {
                return regions;
            }
        }
    };
    tokio::time::timeout(TIMEOUT, receive_updates)
        .await
        .unwrap()
}

impl HttpCluster {
    fn create_node_client(&self, index: usize) -> Client {
        let url = self.nodes[index].get_config().http.clone().unwrap().url;
        self.create_client(|config| (config.urls, config.routes_to_leaders) = (vec![url], false))
    }

    async fn mine_ore(&self, amount: u64) {
        let operations = parse_operations([build_mine(42, amount)]);
        self.client.execute_operations(0, operations).await.unwrap();
    }

    /// Commits ticks that each move 7 units from cell 4 to cell 5, until one has no checkpoint. Returns the
    /// net flow into cell 5, and the number of that tick.
    async fn commit_unlogged_flow(&self) -> (i64, u64) {
        let leader = &self.nodes[self.find_leader_index()];
        loop {
            let mut tick = leader.begin_tick(RegionId(0)).unwrap();
            tick.apply_fluxes(
                ORE,
                &[Flux {
                    from: 4,
                    to: 5,
                    amount: 7,
                }],
            )
            .unwrap();
            let (value, number) = (tick.get_cells(ORE)[5], tick.get_tick());
            tick.commit().unwrap();
            // The command commits after the tick.
            let read = json!({"type": "get", "key": "any"});
            self.client
                .execute_operations(0, parse_operations([read]))
                .await
                .unwrap();
            let range = self
                .client
                .read_cells(0, &Default::default())
                .await
                .unwrap();
            if range.cells["ore"][5] != Amount(value) {
                return ((value - INITIAL_CELL_UNITS) as i64, number);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failover_rewinds_only_the_interior_flow_of_a_subscription() {
    let mut cluster = HttpCluster::start(3);
    let leader_index = cluster.find_leader_index();
    // The first loses its region's leader, and the second may also lose its own node.
    let clients = [
        cluster.create_node_client((leader_index + 1) % 3),
        cluster.client.clone(),
    ];
    let mut subscriptions =
        clients.map(|client| client.subscribe_cells(&build_request(&[0, 3])).unwrap());
    cluster.mine_ore(5).await;
    let (flow, tick) = cluster.commit_unlogged_flow().await;
    let mut writer_id = 0;
    for subscription in &mut subscriptions {
        let region = wait_for_changes(subscription, [-flow, flow, 0, -5]).await;
        assert_eq!((region.region, region.tick), (0, tick));
        writer_id = region.writer_id;
    }

    cluster.kill_leader();
    cluster.mine_ore(1).await;
    let logged_flow = (cluster
        .client
        .read_cells(0, &Default::default())
        .await
        .unwrap()
        .cells["ore"][5]
        .0
        - INITIAL_CELL_UNITS) as i64;
    assert!(logged_flow < flow);
    for subscription in &mut subscriptions {
        let region = wait_for_changes(subscription, [-logged_flow, logged_flow, 0, -6]).await;
        assert_eq!((region.tick, &region.problem), (tick, &None));
        assert_ne!(region.writer_id, writer_id);
    }
}

#[tokio::test]
async fn an_invalid_subscription_fails_and_disturbs_no_other() {
    let cluster = HttpCluster::start(1);
    let mut subscription = cluster
        .client
        .subscribe_cells(&build_request(&[0]))
        .unwrap();
    wait_for_changes(&mut subscription, [0; 4]).await;
    let select = |region: u32, first_cell: u32, cell_count: u32| json!([{"region": region, "ranges": [{"first_cell": first_cell, "cell_count": cell_count}]}]);
    for (field, value, expected_status, expected_detail) in [
        ("rate_hz", json!(0), 400, "rate_hz is 0"),
        ("rate", json!(1), 400, "unknown field `rate`"),
        ("quantities", json!([]), 400, "at least one name"),
        ("quantities", json!(["ore", "ore"]), 400, "none twice"),
        ("quantities", json!(["gold"]), 400, "gold"),
        ("regions", json!([]), 400, "0 elements"),
        ("regions", select(0, 0, 0), 400, "cell_count above 0"),
        (
            "regions",
            select(0, 15, 2),
            400,
            "exceeds the 16 cells of region 0",
        ),
        (
            "regions",
            select(0, u32::MAX, 2),
            400,
            "exceeds the 16 cells",
        ),
        ("regions", select(0, 1, 1 << 18), 400, "4097 blocks"),
        ("regions", select(9, 0, 1), 404, "region 9"),
    ] {
        let mut body = serde_json::to_value(build_request(&[0])).unwrap();
        body[field] = value;
        let request = cluster.build_request(Method::POST, "/v1/subscriptions");
        let response = fetch_json(request.body(body.to_string())).await;
        assert_problem(&response, expected_status, expected_detail);
    }
    cluster.mine_ore(5).await;
    wait_for_changes(&mut subscription, [0, 0, 0, -5]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_region_without_a_quorum_is_reported_and_then_resumes() {
    let mut cluster = HttpCluster::start(3);
    let client = cluster.create_node_client(0);
    let mut subscription = client.subscribe_cells(&build_request(&[0])).unwrap();
    wait_for_changes(&mut subscription, [0; 4]).await;
    cluster.nodes.truncate(1);
    let regions = wait_for_update(&mut subscription, |regions| regions[0].problem.is_some()).await;
    assert_eq!(regions[0].problem.as_ref().unwrap().status, 503);
    assert_eq!(
        regions[0].get_cells("ore"),
        Some(&[INITIAL_CELL_UNITS; 4][..])
    );
    let nodes = cluster.configs[1..]
        .iter()
        .map(|config| Node::start(config.clone()).unwrap());
    cluster.nodes.extend(nodes);
    cluster.mine_ore(5).await;
    assert_eq!(
        wait_for_changes(&mut subscription, [0, 0, 0, -5])
            .await
            .problem,
        None
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn values_that_wait_for_a_stalled_subscriber_have_a_problem() {
    let cluster = HttpCluster::start_with_config(1, |http| {
        // The quota admits one large update at a time.
        http.limits.max_buffered_bytes = NonZeroU32::new(1000).unwrap();
        http.limits.io_timeout_ms = NonZeroU32::new(600_000).unwrap();
    });
    let request = SubscriptionRequest {
        regions: vec![RegionSelection::new(0, std::iter::repeat_n(1..2, 4096)); 4],
        ..build_request(&[])
    };
    let builder = cluster.build_request(Method::POST, "/v1/subscriptions");
    let body = serde_json::to_string(&request).unwrap();
    let stalled_response = builder.body(body).send().await.unwrap();
    assert_eq!(stalled_response.status(), 200);
    let mut subscription = cluster.client.subscribe_cells(&request).unwrap();
    subscription.receive_update().await.unwrap();

    let is_reported = Cell::new(false);
    let source = json!({"type": "source", "to": {"cell": 1}, "quantity": "ore", "amount": "1000000", "reason": "test"});
    let send_commands = async {
        while !is_reported.get() {
            let operations = parse_operations([source.clone()]);
            (cluster.client.execute_operations(0, operations).await).unwrap();
        }
    };
    let wait_for_problem = async {
        wait_for_update(&mut subscription, |regions| {
            (regions[0].problem.as_ref()).is_some_and(|problem| problem.code == "overloaded")
        })
        .await;
        is_reported.set(true);
    };
    tokio::join!(send_commands, wait_for_problem);

    drop(stalled_response);
    let range = cluster.client.read_cells(0, &Default::default()).await;
    let expected = [range.unwrap().cells["ore"][1].0; 4096];
    wait_for_update(&mut subscription, |regions| {
        (regions.iter())
            .all(|region| region.problem.is_none() && region.get_cells("ore") == Some(&expected))
    })
    .await;
}

#[tokio::test]
async fn a_revocation_ends_a_subscription_and_frees_its_slot() {
    let cluster = HttpCluster::start(1);
    let secret = cluster
        .client
        .create_token("viewer", &[Scope::Read])
        .await
        .unwrap();
    let client = cluster.create_client(|config| config.token = secret);
    let mut subscription = client.subscribe_cells(&build_request(&[0])).unwrap();
    wait_for_changes(&mut subscription, [0; 4]).await;
    let has_count = async |count: u32| {
        let response = cluster
            .build_request(Method::GET, "/metrics")
            .send()
            .await
            .unwrap();
        (response.text().await.unwrap()).contains(&format!("http_subscriptions {count}\n"))
    };
    assert!(has_count(1).await);
    cluster.client.revoke_token("viewer").await.unwrap();
    assert_eq!(
        subscription
            .receive_update()
            .await
            .unwrap_err()
            .get_status(),
        Some(401)
    );
    poll_until(async || has_count(0).await).await;
}

#[tokio::test]
async fn a_resumed_change_stream_has_every_changed_cell() {
    let cluster = HttpCluster::start(3);
    let clients = [0, 1].map(|index| cluster.create_node_client(index));
    let read_line = async |client: &Client, cursor| {
        let query = ChangeQuery {
            cursor,
            quantities: None,
        };
        client
            .stream_changes(0, query)
            .read_change_set()
            .await
            .unwrap()
    };
    let cursor = read_line(&clients[0], None).await.cursor;
    cluster.mine_ore(5).await;
    for (client, expected_count) in clients.iter().zip([1, 16]) {
        let changes = read_line(client, Some(cursor.clone())).await;
        assert_eq!(
            (changes.cells["ore"].len(), changes.is_snapshot),
            (expected_count, expected_count == 16)
        );
        assert!(changes.cells["ore"].contains(&(1, Amount(INITIAL_CELL_UNITS - 5))));
        assert_eq!(changes.commands.entries.len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_cells_of_a_change_line_include_exactly_its_commands() {
    let cluster = HttpCluster::start(3);
    let mut stream = cluster.client.stream_changes(0, ChangeQuery::default());
    let check_lines = async {
        let (mut sequence, mut value) = (None, 0);
        for _ in 0..30 {
            let changes = stream.read_change_set().await.unwrap();
            let sequence = sequence.get_or_insert(changes.commands.last_sequence);
            for entry in &changes.commands.entries {
                *sequence += 1;
                assert_eq!(entry.sequence, *sequence);
            }
            let mut cells = changes.cells.into_values().flatten();
            value = cells
                .find(|cell| cell.0 == 1)
                .map_or(value, |cell| cell.1.0);
            assert_eq!(changes.commands.last_sequence, *sequence);
            assert_eq!(value, INITIAL_CELL_UNITS - *sequence);
        }
    };
    let send_commands = async {
        loop {
            cluster.mine_ore(1).await;
        }
    };
    tokio::select! {
        () = check_lines => {}
        () = send_commands => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_stream_reports_each_arrival_once() {
    const ACCOUNT_COUNT: u64 = 600;
    let cluster = HttpCluster::start(3);
    let mut stream = cluster.client.stream_changes(0, ChangeQuery::default());
    stream.read_change_set().await.unwrap();
    // An arrival from a neighbor is no command, so many fall between a scan and the next read of commands.
    let send_commands = async {
        for account in 1000..1000 + ACCOUNT_COUNT {
            let carry = json!({"type": "carry", "account": account.to_string(), "to_region": 0});
            let operations = parse_operations([build_mine(account, 1), carry]);
            (cluster.client.execute_operations(1, operations).await).unwrap();
            if account % 10 == 0 {
                cluster.mine_ore(1).await;
            }
        }
    };
    let check_arrivals = async {
        let mut accounts = BTreeSet::new();
        while (accounts.len() as u64) < ACCOUNT_COUNT {
            for account in stream.read_change_set().await.unwrap().arrived_accounts {
                assert!(accounts.insert(account.0), "{account:?} has arrived twice");
            }
        }
    };
    let checks = async { tokio::join!(send_commands, check_arrivals) };
    tokio::time::timeout(TIMEOUT, checks).await.unwrap();
}
