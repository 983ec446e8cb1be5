//! Player commands, and the tools that trace them.

use rustix::process::Signal;
use serde_json::{Value, json};
use uuid::Uuid;

use crate::harness::{
    Cluster, FAST_REGION, SLOW_REGION, Workspace, build_carry, build_source, wait_until,
};

#[test]
fn concurrent_players_never_overdraw_a_cell() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let api = &cluster.connect_api();
    let mine_until_refused = |account: u64| {
        let to = json!({ "account": account.to_string() });
        let operations = json!([{ "type": "move", "from": { "cell": 9 }, "to": to, "quantity": "gold", "amount": "7" }]);
        let mut mined_amount = 0;
        while api.post_command(FAST_REGION, Uuid::now_v7(), &operations).0 == 200 {
            mined_amount += 7;
        }
        assert_eq!(
            api.get_balance(FAST_REGION, account, "gold").unwrap_or(0),
            mined_amount
        );
        mined_amount
    };
    let mined_total: u128 = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..12)
            .map(|account| scope.spawn(move || mine_until_refused(account)))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .sum()
    });
    assert_eq!(mined_total, 1000 - 1000 % 7);
    assert_eq!(
        cluster.check_export()["held"]["gold"],
        (9 * 64 * 1000).to_string()
    );
}

#[test]
fn retry_takes_effect_once_across_a_carry_and_a_leader_kill() {
    let mut cluster = Cluster::start("world.toml --nodes 3");
    let api = cluster.connect_api();
    let (key, reward) = (
        Uuid::now_v7(),
        json!([build_source(42, "gold", 5, "quest")]),
    );
    assert_eq!(api.post_command(FAST_REGION, key, &reward).0, 200);
    api.apply_command(FAST_REGION, json!([build_carry(42, SLOW_REGION)]));
    cluster.stop_nodes(&[api.find_leader(FAST_REGION)], Signal::KILL);
    assert_eq!(api.post_command(FAST_REGION, key, &reward).0, 200);
    assert_eq!(
        api.post_command(FAST_REGION, Uuid::now_v7(), &reward).0,
        409
    );
    wait_until("the account arrives", || {
        api.get_balance(SLOW_REGION, 42, "gold") == Some(5)
    });
    assert_eq!(cluster.check_export()["sources"]["gold"], "5");
}

#[test]
fn sources_trace_an_increase_to_its_reason_region_and_account() {
    let cluster = Cluster::start("world.toml --nodes 1");
    let (workspace, api) = (&cluster.workspace, cluster.connect_api());
    api.apply_command(FAST_REGION, json!([build_source(1, "ore", 5, "quest")]));
    api.apply_command(FAST_REGION, json!([build_source(1, "ore", 9, "refund")]));
    api.apply_command(7, json!([build_source(2, "ore", 1, "refund")]));
    for _ in 0..3 {
        api.apply_command(7, json!([build_source(66, "ore", 1000, "refund")]));
    }
    let get_largest_row = |options: &str| {
        workspace.run_json_command(&format!("sources --quantity ore {options}"))["rows"][0].take()
    };
    let row = get_largest_row("--since 12h");
    assert_eq!(
        (&row["reason"], &row["net"]),
        (&json!("refund"), &json!("3010"))
    );
    for options in [
        "--by region --reason refund",
        "--by region --reason refund --since 1h",
    ] {
        let row = get_largest_row(options);
        assert_eq!((&row["region"], &row["net"]), (&json!(7), &json!("3001")));
    }
    let row = get_largest_row("--by account --region 7");
    assert_eq!(
        (&row["account"], &row["net"]),
        (&json!("66"), &json!("3000"))
    );

    let feed = workspace.run_command("feed 7 --after 2");
    let sequences: Vec<_> = feed
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap()["sequence"].take())
        .collect();
    assert_eq!(sequences, [3, 4]);
}

#[test]
fn a_restore_reuses_no_feed_position_and_no_version() {
    let put = json!([{ "type": "put", "key": "door", "value": "" }]);
    let write_entries = |cluster: &Cluster, count: usize| {
        let api = cluster.connect_api();
        let write_entry = |_| {
            api.post_command(FAST_REGION, Uuid::now_v7(), &put).1["outputs"][0]["version"]
                .as_u64()
                .unwrap()
        };
        Vec::from_iter((0..count).map(write_entry))
    };
    let cluster = Cluster::start("world.toml --nodes 3");
    write_entries(&cluster, 1);
    cluster.workspace.run_command("backup world.backup");
    let discarded_versions = write_entries(&cluster, 9);

    let workspace = Workspace::new();
    std::fs::copy(
        cluster.workspace.get_path("world.backup"),
        workspace.get_path("world.backup"),
    )
    .unwrap();
    drop(cluster);
    let restored = Cluster::start_in(workspace, "--restore world.backup --nodes 3");
    let versions = write_entries(&restored, 12);
    assert!(
        !versions
            .iter()
            .any(|version| discarded_versions.contains(version))
    );
    let workspace = &restored.workspace;
    let output = workspace.try_command(&format!("feed {FAST_REGION} --after 10"));
    assert!(String::from_utf8_lossy(&output.stderr).contains("continue with --after 1\n"));
    assert!(!output.status.success() && output.stdout.is_empty());
    let feed = workspace.run_command(&format!("feed {FAST_REGION} --after 1"));
    assert_eq!(feed.lines().count(), 12);
}

#[test]
fn token_has_only_its_scopes_until_it_is_revoked() {
    let cluster = Cluster::start("world.toml --nodes 1");
    let mut api = cluster.connect_api();
    api.token = cluster
        .workspace
        .run_command("token create grafana --scope read")
        .trim()
        .to_owned();
    wait_until("the token is accepted", || {
        api.get_resource("/v1/regions").0 == 200
    });
    assert_eq!(
        api.post_command(
            FAST_REGION,
            Uuid::now_v7(),
            &json!([build_source(1, "ore", 1, "test")])
        )
        .0,
        403
    );
    let token_list = cluster.workspace.run_command("token list");
    assert!(token_list.contains("grafana") && !token_list.contains(&api.token));
    cluster
        .workspace
        .assert_failure("token revoke grafna", 2, "grafna");
    cluster.workspace.run_command("token revoke grafana");
    wait_until("the token is refused", || {
        api.get_resource("/v1/regions").0 == 401
    });
}
