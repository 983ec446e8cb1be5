//! The wire format and the status codes of commands.

use zinc_flux::CommandKey;
use zinc_flux::limits::{
    KEY_RETENTION_MS, MAX_OUTCOME_BYTES, MAX_STATE_VALUE_BYTES, MIN_KEY_COUNT, MIN_KEY_RETENTION_MS,
};
use zinc_flux_client::ClientError;
use zinc_flux_client::api::Command;

use super::*;

#[tokio::test]
async fn crafts_an_item_atomically() {
    let cluster = HttpCluster::start(1);
    let craft = json!([
        {"type": "sink", "from": {"account": "42"}, "quantity": "ore", "amount": "3", "reason": "crafting"},
        {"type": "put", "account": "42", "key": "sword", "value": "/wBp", "expected_version": 0}]);
    assert_eq!(
        cluster
            .post_new_command(json!([build_mine(42, 10)]))
            .await
            .0,
        200
    );
    let (_, result) = cluster.post_new_command(craft.clone()).await;
    let version = &result["outputs"][0]["version"];

    let refusal = cluster.post_new_command(craft).await;
    assert_problem(&refusal, 409, "expected_version 0");
    assert_eq!(refusal.1["operation_index"], 1);
    let expected_account = json!({"region": 0, "balances": {"ore": "7"}, "offers": [],
                                  "state": {"sword": {"version": version, "value": "/wBp"}}});
    assert_eq!(
        cluster.get_json("/v1/regions/0/accounts/42").await,
        (200, expected_account)
    );

    let get = json!({"type": "get", "account": "42", "key": "sword"});
    let delete =
        json!({"type": "delete", "account": "42", "key": "sword", "expected_version": version});
    let expected_outputs = json!([{"operation_index": 0, "version": version, "value": "/wBp"},
                                  {"operation_index": 2, "version": 0}]);
    assert_eq!(
        cluster.post_new_command(json!([get, delete, get])).await.1["outputs"],
        expected_outputs
    );
}

#[tokio::test]
async fn repeats_results_and_refusals_after_a_carry_and_a_failover() {
    let mut cluster = HttpCluster::start(3);
    let [refused_key, applied_key] = [(); 2].map(|()| generate_command_key());
    let mine_and_carry = json!([build_mine(42, 5), build_carry(1)]);
    let refusal = cluster
        .post_command(refused_key, json!([build_carry(1)]))
        .await;
    assert_problem(&refusal, 409, "account 42 is not in this region");
    let result = cluster
        .post_command(applied_key, mine_and_carry.clone())
        .await;
    assert_eq!(result.0, 200);

    cluster.kill_leader();
    poll_until(async || cluster.client.get_account(1, 42).await.is_ok()).await;
    assert_eq!(
        cluster
            .post_command(refused_key, json!([build_carry(1)]))
            .await,
        refusal
    );
    assert_eq!(
        cluster.post_command(applied_key, mine_and_carry).await,
        result
    );
    assert_problem(
        &cluster
            .post_command(applied_key, json!([build_mine(42, 6)]))
            .await,
        422,
        "different operations",
    );

    let (status, problem) = cluster.post_new_command(json!([build_mine(42, 1)])).await;
    assert_eq!((status, &problem["to_region"]), (409, &json!(1)));
    let (status, problem) = cluster.get_json("/v1/regions/0/accounts/42").await;
    assert_eq!((status, &problem["to_region"]), (404, &json!(1)));
    for region_hint in [None, Some(0)] {
        let account = cluster
            .client
            .locate_account(42, region_hint)
            .await
            .unwrap();
        assert_eq!((account.region, account.get_balance("ore")), (1, 5));
    }
}

#[tokio::test]
async fn never_executes_an_expired_or_future_key() {
    let cluster = HttpCluster::start(1);
    let now_ms = generate_command_key().get_unix_time_ms();
    let mine = json!([build_mine(42, 5)]);
    let future_key = CommandKey::new(now_ms + 86_400_000, 1);
    assert_problem(
        &cluster.post_command(future_key, mine.clone()).await,
        400,
        "max_clock_skew",
    );

    let start_time = Instant::now();
    let key = CommandKey::new(now_ms - 2 * KEY_RETENTION_MS, 1);
    assert_eq!(cluster.post_command(key, mine.clone()).await.0, 200);
    let value = "AAAA".repeat(MAX_STATE_VALUE_BYTES / 3);
    let put = json!([{"type": "put", "key": "map", "value": value}]);
    assert_eq!(
        cluster.post_command(generate_command_key(), put).await.0,
        200
    );
    // The last `MIN_KEY_COUNT` keys never expire.
    for _ in 0..2 * MIN_KEY_COUNT / 1024 {
        let operations = json!([{"type": "require_account", "account": "42"}]);
        let build_command =
            |_| json!({"region": 0, "key": generate_command_key(), "operations": operations});
        let body = json!({"commands": Vec::from_iter((0..1024).map(build_command))});
        let request = cluster.build_request(Method::POST, "/v1/commands");
        assert_eq!(fetch_json(request.body(body.to_string())).await.0, 200);
    }
    // The reads come last, or the table could shrink by dropping their values while it must retain `key`.
    for _ in 0..=MAX_OUTCOME_BYTES / MAX_STATE_VALUE_BYTES {
        let get = parse_operations([json!({"type": "get", "key": "map"})]);
        cluster.client.execute_operations(0, get).await.unwrap();
    }
    while cluster.post_command(key, mine.clone()).await.0 == 200 {
        assert!(start_time.elapsed() < TIMEOUT, "the key is still retained");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    assert!(start_time.elapsed() >= Duration::from_millis(MIN_KEY_RETENTION_MS));
    assert_problem(&cluster.post_command(key, mine).await, 410, "watermark");
    let command = Command {
        region: 0,
        key,
        operations: parse_operations([build_mine(42, 5)]),
    };
    let result = cluster.client.execute_command(&command).await;
    assert!(
        matches!(result, Err(ClientError::OutcomeUnknown { .. })),
        "{result:?}"
    );
    assert_eq!(cluster.get_ore_balance(0, 42).await, 5);
}

#[tokio::test]
async fn refuses_malformed_commands_without_effect() {
    let cluster = HttpCluster::start(1);
    for (field, value, expected_detail) in [
        ("amount", json!(5), "decimal string"),
        ("amount", json!("-5"), "\"-5\""),
        ("quantity", json!("gold"), "\"gold\" is not registered"),
        ("to", json!({"account": "alice"}), "\"alice\""),
        ("type", json!("set"), "unknown variant `set`"),
        (
            "expected_versoin",
            json!(1),
            "unknown field `expected_versoin`",
        ),
    ] {
        let mut operation = build_mine(42, 5);
        operation[field] = value;
        assert_problem(
            &cluster
                .post_new_command(json!([build_mine(42, 1), operation]))
                .await,
            400,
            expected_detail,
        );
    }
    assert_problem(
        &cluster.post_new_command(json!([])).await,
        400,
        "operation count 0",
    );
    for (key, expected_detail) in [
        ("7", "not a UUID"),
        ("9b1deb4d-3b7d-4bad-9bdd-2b0d7b3dcb6d", "expected version 7"),
    ] {
        assert_problem(
            &cluster.post_command(key, json!([build_mine(42, 1)])).await,
            400,
            expected_detail,
        );
    }
    assert_problem(
        &cluster.get_json("/v1/accounts/42").await,
        404,
        "account 42",
    );
}

#[tokio::test]
async fn answers_each_command_of_a_batch_in_order() {
    let cluster = HttpCluster::start(3);
    let cases = [
        (1, build_mine(43, 5), None),
        (0, build_source("gold", 1), Some("unknown_quantity")),
        (99, build_mine(42, 1), Some("unknown_region")),
        (0, build_source("ore", u64::MAX), None),
        (1, build_mine(43, u64::MAX), Some("insufficient_balance")),
        (0, build_mine(42, 1), Some("balance_overflow")),
    ];
    let commands = cases.each_ref().map(|(region, operation, _)| {
        let key = generate_command_key();
        json!({"region": region, "key": key, "operations": [operation]})
    });
    let request = cluster.build_request(Method::POST, "/v1/commands");
    let (_, body) = fetch_json(request.body(json!({"commands": commands}).to_string())).await;
    let results = body["results"].as_array().unwrap();
    let codes: Vec<_> = results
        .iter()
        .map(|result| result["problem"]["code"].as_str())
        .collect();
    assert_eq!(codes, cases.map(|(.., expected_code)| expected_code));
    assert!(results[4].to_string().contains("quantity ore"));
    assert_eq!(cluster.get_ore_balance(0, 42).await, u64::MAX);
    assert_eq!(cluster.get_ore_balance(1, 43).await, 5);
}

#[tokio::test]
async fn refuses_to_create_an_account_that_another_region_holds() {
    let cluster = HttpCluster::start(3);
    let put = json!({"type": "put", "account": "2", "key": "inventory", "value": "AA==", "expected_version": 0});
    let post_payment = async |region: u32, amount| {
        let command = json!({"region": region, "key": generate_command_key(), "operations": [build_mine(2, amount), put]});
        let request = cluster.build_request(Method::POST, "/v1/commands");
        let (_, body) = fetch_json(request.body(json!({"commands": [command]}).to_string())).await;
        body["results"][0]["problem"].clone()
    };
    assert!(post_payment(1, 100).await.is_null());
    let (_, read_problem) = cluster.get_json("/v1/regions/0/accounts/2").await;
    for problem in [post_payment(0, 5).await, read_problem] {
        assert_eq!(
            (&problem["code"], &problem["to_region"]),
            (&json!("account_moved"), &json!(1))
        );
    }
    assert_eq!(cluster.get_ore_balance(1, 2).await, 100);
}

#[tokio::test]
async fn trades_between_regions_with_the_documented_json() {
    let cluster = HttpCluster::start(1);
    let sword = json!({"type": "put", "account": "42", "key": "sword", "value": "/wBp"});
    let offer = json!({"type": "offer", "account": "42", "offer": "9", "to_account": "2", "give": {"ore": "1"},
                       "give_entries": [{"key": "sword"}], "take": {"ore": "3"}, "timeout_s": 600});
    let setup = json!([
        build_mine(42, 1),
        build_mine(2, 10),
        sword,
        offer,
        build_carry(1)
    ]);
    assert_eq!(cluster.post_new_command(setup).await.0, 200);
    let listed = &cluster.get_json("/v1/accounts/2").await.1["offers"][0];
    for field in ["offer", "give", "take"] {
        assert_eq!(listed[field], offer[field]);
    }
    assert_eq!(
        [
            &listed["from_account"],
            &listed["give_entries"]["sword"]["value"]
        ],
        ["42", "/wBp"]
    );

    let close = json!({"type": "close_account", "account": "2"});
    let build_transfer = |to_account, entries| json!({"type": "transfer", "account": "2", "to_account": to_account, "amounts": {"ore": "8"}, "entries": entries});
    let notice = json!({"type": "notice", "event": "offer_accepted", "account": "42", "counterparty": "2",
                        "offer": "9", "amounts": {"ore": "3"}, "entries": []});
    for (operation, status, detail) in [
        (close.clone(), 409, "offer_count 1"),
        (
            build_transfer("7", json!([])),
            409,
            "to_account 7 does not exist",
        ),
        (build_transfer("2", json!([])), 400, "equals account"),
        (
            build_transfer("42", json!([{"key": "a"}, {"key": "a"}])),
            400,
            "listed twice",
        ),
        (
            json!({"type": "cancel_offer", "account": "2", "offer": "9"}),
            409,
            "is not open",
        ),
        (notice.clone(), 400, "only in the feed"),
    ] {
        assert_problem(
            &cluster.post_new_command(json!([operation])).await,
            status,
            detail,
        );
    }
    let mut accept =
        json!({"type": "accept_offer", "account": "2", "from_account": "42", "offer": "9"});
    for (field, status, detail) in [
        ("give", 400, "requires give and take"),
        ("take", 400, "requires give and take"),
        ("give_entries", 409, "has other terms"),
    ] {
        let response = cluster.post_new_command(json!([accept])).await;
        assert_problem(&response, status, detail);
        accept[field] = listed[field].clone();
    }
    let operations = json!([
        accept,
        build_transfer("42", json!([{"key": "sword"}])),
        close
    ]);
    assert_eq!(cluster.post_new_command(operations.clone()).await.0, 200);
    poll_until(async || {
        cluster.get_json("/v1/accounts/42").await.1["balances"] == json!({"ore": "11"})
    })
    .await;
    assert_eq!(cluster.get_json("/v1/accounts/2").await.0, 404);
    for (region, expected) in [(0, operations), (1, json!([notice]))] {
        let (_, feed) = cluster
            .get_json(&format!("/v1/regions/{region}/feed"))
            .await;
        let entries = feed["entries"].as_array().unwrap();
        assert!(
            entries.iter().any(|entry| entry["operations"] == expected),
            "{feed}"
        );
    }
}
