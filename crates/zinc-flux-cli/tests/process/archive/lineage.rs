//! Archives whose world is restored or salvaged more than once.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::{ACCOUNT, Archive, create_token, credit_account, get_current_time, is_token_accepted};
use crate::harness::{Cluster, FAST_REGION, list_elements, wait_until};
use crate::salvage::restore_on_nodes;

fn salvage_world(cluster: &mut Cluster, nodes: &[usize]) {
    (cluster.workspace).run_command("salvage --output world.backup");
    restore_on_nodes(cluster, nodes);
}

/// Archives `cluster`, and returns the world, the cause and the running sum of each entry that is not discarded.
fn archive_entries(archive: &Archive, cluster: &Cluster) -> Value {
    let balance = (cluster.connect_api()).get_balance(FAST_REGION, ACCOUNT, "gold");
    let _archiver = archive.start_archiver(cluster, "");
    let world = archive.wait_for_cut()["world"].take();
    wait_until("the balance is archived", || {
        (archive.read_balances(ACCOUNT).last())
            .is_some_and(|(sum, entry)| entry["world"] == world && Some(*sum as u128) == balance)
    });
    let entries = archive.read_balances(ACCOUNT).into_iter();
    let entries = entries.filter(|(_, entry)| entry["is_discarded"] == false);
    (entries.map(|(sum, entry)| json!([entry["world"], entry["cause"], sum as i64]))).collect()
}

#[test]
fn second_restore_drops_only_revoked_tokens() {
    let (cluster, archive) = (Cluster::start("world.toml --nodes 1"), Archive::new());
    let early_token = create_token(&cluster, "early");
    let archiver = archive.start_archiver(&cluster, "");
    archive.wait_for_cut();
    let first_time = get_current_time();
    let [late_token, revoked_token] = ["late", "revoked"].map(|name| create_token(&cluster, name));
    archive.wait_for_cut();
    archive.wait_for_cut();
    let second_time = get_current_time();
    cluster.workspace.run_command("token revoke revoked");
    let dry_run = format!(
        "restore --from {} --at {second_time} --dry-run",
        archive.url
    );
    wait_until("the revocation is archived", || {
        (cluster.workspace.run_command(&dry_run)).contains("stay revoked: revoked\n")
    });
    drop((archiver, cluster));

    let first = archive.restore_world(&format!("--at {first_time}"));
    first.workspace.run_command("token revoke early");
    let archiver = archive.start_archiver(&first, "");
    assert_eq!(archive.wait_for_cut()["world"], 1);
    drop((archiver, first));

    let second = archive.restore_world(&format!("--at {second_time}"));
    let api = second.connect_api();
    let accepted =
        [early_token, late_token, revoked_token].map(|token| is_token_accepted(&api, &token));
    assert_eq!(accepted, [false, true, false]);
    second.workspace.run_command("token revoke late");
    let _archiver = archive.start_archiver(&second, "");
    assert_eq!(archive.wait_for_cut()["world"], 2);
    assert!((second.workspace.run_command(&dry_run)).contains("has 0 tokens"));
}

#[test]
fn history_that_the_archiver_has_not_read_survives_two_salvages() {
    let (mut cluster, archive) = (Cluster::start("world.toml --nodes 3"), Archive::new());
    credit_account(&cluster, 5, "wage");
    archive_entries(&archive, &cluster);
    for amount in [2, 1] {
        credit_account(&cluster, amount, "wage");
        salvage_world(&mut cluster, &[0, 1, 2]);
    }
    credit_account(&cluster, 10, "wage");
    let expected_entries = json!([
        [0, "opening", 5],
        [0, "source", 7],
        [0, "world_ended", 0],
        [1, "opening", 7],
        [1, "source", 8],
        [1, "world_ended", 0],
        [2, "opening", 8],
        [2, "source", 18],
    ]);
    assert_eq!(archive_entries(&archive, &cluster), expected_entries);
    // A further archiver repeats no entry, and the regions drop what it has.
    let _archiver = archive.start_archiver(&cluster, "");
    wait_until("the regions retain nothing", || {
        cluster.connect_api().get_resource("/v1/status").1["archive"]["retained_bytes"] == 0
    });
    assert_eq!(archive.read_balances(ACCOUNT).len(), 8);
    assert_eq!(archive.list_contents()["gaps"], json!([]));
}

#[test]
fn archive_marks_the_commits_that_a_salvage_discards() {
    let (mut cluster, archive) = (Cluster::start("world.toml --nodes 3"), Archive::new());
    credit_account(&cluster, 5, "wage");
    archive_entries(&archive, &cluster);
    // Node 2 gets the time to store the opening balances.
    cluster.workspace.run_command("audit");
    cluster.stop_nodes(&[2], Signal::TERM);
    credit_account(&cluster, 100, "lost");
    archive_entries(&archive, &cluster);
    cluster.stop_nodes(&[0, 1], Signal::KILL);
    cluster.restart_nodes(&[2]);
    wait_until("node 2 answers", || {
        (cluster.connect_api().try_request(2, "/readyz", None)).is_some()
    });
    (cluster.workspace).run_command("salvage --output world.backup --accept-data-loss");
    cluster.stop_nodes(&[2], Signal::KILL);

    let successor = Cluster::start("--no-init --nodes 3");
    let output = cluster.workspace.get_path("world.backup");
    (successor.workspace).run_command(&format!("restore {}", output.display()));
    let expected_entries = json!([[0, "opening", 5], [0, "world_ended", 0], [1, "opening", 5]]);
    assert_eq!(archive_entries(&archive, &successor), expected_entries);
    assert_eq!(archive.read_balances(ACCOUNT)[1].1["reason"], "lost");
    assert_eq!(list_elements(&archive.list_contents()["gaps"]).len(), 1);
}

#[test]
fn restored_world_that_is_salvaged_before_it_is_archived_continues_the_archive() {
    let (cluster, archive) = (Cluster::start("world.toml --nodes 1"), Archive::new());
    credit_account(&cluster, 5, "wage");
    // The second run's cut follows the opening balances.
    archive_entries(&archive, &cluster);
    archive_entries(&archive, &cluster);
    drop(cluster);
    let mut restored = archive.restore_world("");
    credit_account(&restored, 2, "wage");
    salvage_world(&mut restored, &[0, 1, 2]);
    let expected_entries = json!([
        [0, "opening", 5],
        [0, "world_ended", 0],
        [1, "opening", 5],
        [1, "source", 7],
        [1, "world_ended", 0],
        [2, "opening", 7],
    ]);
    assert_eq!(archive_entries(&archive, &restored), expected_entries);
    assert_eq!(archive.list_contents()["gaps"], json!([]));
}
