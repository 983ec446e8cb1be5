//! `archive`, `history` and `restore --from`, in a directory, or under `ZINC_FLUX_TEST_S3_URL` as in `.ci/archive`.

mod lineage;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::process::Child;
use std::time::SystemTime;

use rustix::process::Signal;
use serde_json::{Value, json};
use uuid::Uuid;
use zinc_flux_api::ClusterFile;

use crate::harness::{
    Api, Cluster, FAST_REGION, SLOW_REGION, Workspace, build_source, list_elements, parse_amount,
    wait_for_value, wait_until,
};
use crate::players::Players;

/// An account that no player uses.
const ACCOUNT: u64 = 77;

pub struct Archive {
    pub url: String,
    workspace: Workspace,
}

/// An `archive run` process. Dropping it kills it.
pub struct Archiver {
    process: Child,
    log: tempfile::NamedTempFile,
}

impl Archiver {
    fn read_log(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }
}

impl Drop for Archiver {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
        if std::thread::panicking() {
            eprintln!("==> archiver <==\n{}", self.read_log());
        }
    }
}

fn get_current_time() -> String {
    humantime::format_rfc3339_millis(SystemTime::now()).to_string()
}

impl Archive {
    pub fn new() -> Self {
        let workspace = Workspace::new();
        let url = match std::env::var("ZINC_FLUX_TEST_S3_URL") {
            Ok(url) => {
                // Without these, the commands would contact AWS.
                for name in ["AWS_ENDPOINT", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
                    assert!(std::env::var(name).is_ok(), "{name} is not set");
                }
                format!("{url}/{}", Uuid::now_v7())
            }
            Err(_) => format!("file://{}", workspace.get_path("archive").display()),
        };
        Self { url, workspace }
    }

    pub fn start_archiver(&self, cluster: &Cluster, options: &str) -> Archiver {
        let log = tempfile::NamedTempFile::new().unwrap();
        let arguments = format!("archive run --to {} --interval 500ms {options}", self.url);
        let mut command = cluster.workspace.build_command(&arguments);
        let process = command.stderr(File::create(&log).unwrap()).spawn().unwrap();
        Archiver { process, log }
    }

    fn list_contents(&self) -> Value {
        let output = self
            .workspace
            .try_command(&format!("archive list {} --json", self.url));
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    /// Waits for a cut that holds everything before the call.
    pub fn wait_for_cut(&self) -> Value {
        let time = get_current_time();
        wait_for_value("a new cut is archived", || {
            let cut = self.list_contents()["cuts"].as_array()?.last()?.clone();
            (*cut["start_time"].as_str()? > *time).then_some(cut)
        })
    }

    fn read_history(&self, account: u64) -> Vec<Value> {
        let output = (self.workspace).run_command(&format!(
            "history --from {} --account {account} --json",
            self.url
        ));
        output
            .lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    }

    /// Returns the gold after each entry of `account`, and checks it against the sum of the amounts.
    fn read_balances(&self, account: u64) -> Vec<(i128, Value)> {
        let mut sum = 0;
        let entries = self
            .read_history(account)
            .into_iter()
            .filter(|entry| entry["quantity"] == "gold");
        let add_entry = |entry: Value| {
            sum += entry["amount"].as_str().unwrap().parse::<i128>().unwrap();
            // A lost world's last batch may lack one region's side of a carry.
            if entry["is_discarded"] == false {
                assert_eq!(sum, parse_amount(&entry["balance"]) as i128, "{entry}");
            }
            (sum, entry)
        };
        entries.map(add_entry).collect()
    }

    pub fn restore_world(&self, options: &str) -> Cluster {
        let cluster = Cluster::start("--no-init --nodes 3");
        (cluster.workspace).run_command(&format!("restore --from {} {options}", self.url));
        cluster
    }
}

fn create_token(cluster: &Cluster, name: &str) -> String {
    let output = cluster
        .workspace
        .run_command(&format!("token create {name} --scope read"));
    output.trim().to_owned()
}

fn is_token_accepted(api: &Api, token: &str) -> bool {
    let mut api = api.clone();
    api.token = token.to_owned();
    api.get_resource("/v1/world").0 == 200
}

fn credit_account(cluster: &Cluster, amount: u64, reason: &str) {
    let operations = json!([build_source(ACCOUNT, "gold", amount, reason)]);
    cluster.connect_api().apply_command(FAST_REGION, operations);
}

#[test]
fn world_under_load_loses_all_machines_and_returns_with_its_tokens() {
    let (mut cluster, archive) = (Cluster::start("world.toml --nodes 3"), Archive::new());
    let [kept_token, revoked_token] = ["kept", "revoked"].map(|name| create_token(&cluster, name));
    credit_account(&cluster, 5, "wage");
    let players = Players::start(&cluster.connect_api());
    let mut archiver = archive.start_archiver(&cluster, "");
    archive.wait_for_cut();
    for node in 0..3 {
        cluster.stop_nodes(&[node], Signal::KILL);
        players.wait_for_progress();
        drop(archiver);
        cluster.restart_nodes(&[node]);
        archiver = archive.start_archiver(&cluster, "");
        cluster.connect_api().wait_until_ready(node);
    }
    archive.wait_for_cut();
    let time = get_current_time();
    credit_account(&cluster, 1_000_000, "exploit");
    let late_token = create_token(&cluster, "late");
    cluster.workspace.run_command("token revoke revoked");
    archive.wait_for_cut();
    archive.wait_for_cut();
    // Nothing reaches the archive after this instant, at which the players are still running.
    drop(archiver);
    players.stop();
    cluster.stop_nodes(&[0, 1, 2], Signal::KILL);
    drop(cluster);

    let latest = archive.restore_world("");
    let api = latest.connect_api();
    assert_eq!(
        api.get_balance(FAST_REGION, ACCOUNT, "gold"),
        Some(1_000_005)
    );
    assert!(is_token_accepted(&api, &late_token));
    drop(latest);

    let mut successor = archive.restore_world(&format!("--at {time}"));
    let api = successor.connect_api();
    let accepted =
        [kept_token, revoked_token, late_token].map(|token| is_token_accepted(&api, &token));
    assert_eq!(accepted, [true, false, false]);
    assert_eq!(api.get_balance(FAST_REGION, ACCOUNT, "gold"), Some(5));
    successor.check_export();
    credit_account(&successor, 2, "wage");
    let _archiver = archive.start_archiver(&successor, "");
    assert_eq!(archive.wait_for_cut()["world"], 1);
    wait_until("the successor's history is archived", || {
        archive
            .read_balances(ACCOUNT)
            .last()
            .is_some_and(|(sum, _)| *sum == 7)
    });
    let entries = archive.read_balances(ACCOUNT).into_iter();
    let entries =
        entries.map(|(sum, entry)| json!([entry["cause"], sum as i64, entry["is_discarded"]]));
    let expected_entries = json!([
        ["opening", 5, false],
        ["source", 1_000_005, true],
        ["world_ended", 0, false],
        ["opening", 5, false],
        ["source", 7, false],
    ]);
    assert_eq!(Value::from_iter(entries), expected_entries);
    for account in 0..3 {
        let balance = wait_for_value("the account is resident", || {
            [FAST_REGION, SLOW_REGION]
                .into_iter()
                .find_map(|region| api.get_balance(region, account, "gold"))
        });
        let mut sums_by_world = BTreeMap::new();
        for (sum, entry) in archive.read_balances(account) {
            if entry["is_discarded"] == false && entry["amount"].as_str() > Some("0") {
                sums_by_world.insert(entry["world"].as_u64().unwrap(), sum as u128);
            }
        }
        assert_eq!(sums_by_world[&0], balance, "account {account}");
    }
    assert_eq!(archive.list_contents()["gaps"], json!([]));
}

#[test]
fn second_archiver_takes_over_and_the_first_returns_when_it_dies() {
    let (mut cluster, archive) = (Cluster::start("world.toml --nodes 3"), Archive::new());
    let first = archive.start_archiver(&cluster, "--retention 1s");
    let first_cut = archive.wait_for_cut();
    let players = Players::start(&cluster.connect_api());
    let second = archive.start_archiver(&cluster, "--retention 1s");
    wait_until("an archiver stands by", || {
        (first.read_log() + &second.read_log()).contains("standing by")
    });
    archive.wait_for_cut();
    // The restore runs beside the deletion of cuts.
    archive.restore_world("").check_export();
    let _remaining = if first.read_log().contains("standing by") {
        drop(second);
        first
    } else {
        drop(first);
        second
    };
    players.stop_and_verify(&mut cluster);
    archive.wait_for_cut();
    let gold = parse_amount(&cluster.check_export()["sources"]["gold"]);
    wait_until("every wage is archived once", || {
        let entries = (0..3).flat_map(|account| archive.read_balances(account));
        entries
            .filter(|(_, entry)| entry["reason"] == "wage")
            .count() as u128
            == gold
    });
    wait_until("the first cut has expired", || {
        !list_elements(&archive.list_contents()["cuts"]).contains(&first_cut)
    });
    let arguments = format!(
        "restore --from {} --at {}",
        archive.url,
        first_cut["time"].as_str().unwrap()
    );
    cluster
        .workspace
        .assert_failure(&arguments, 2, "is before the first cut");
}

#[test]
fn other_worlds_cannot_take_the_archive() {
    let (cluster, archive) = (Cluster::start("world.toml --nodes 1"), Archive::new());
    let arguments = format!("archive run --to {}", archive.url);
    (cluster.workspace).assert_failure(
        &format!("archive list {}", archive.url),
        2,
        "holds no archive",
    );
    (cluster.workspace).assert_failure("archive run --to backups", 2, "expected file:///");
    let archiver = archive.start_archiver(&cluster, "");
    archive.wait_for_cut();
    (Cluster::start("world.toml --nodes 1").workspace).assert_failure(
        &arguments,
        2,
        "neither restored",
    );
    let drill = archive.restore_world("");
    drill.workspace.assert_failure(&arguments, 2, "still runs");
    assert_eq!(archive.wait_for_cut()["world"], 0);
    drop(archiver);
    let _archiver = archive.start_archiver(&drill, "");
    assert_eq!(archive.wait_for_cut()["world"], 1);
    cluster
        .workspace
        .assert_failure(&arguments, 2, "has replaced");
}

#[test]
fn recording_resumes_with_new_balances_after_a_stop() {
    let (cluster, archive) = (Cluster::start("world.toml --nodes 3"), Archive::new());
    for expected_balance in [5, 10] {
        credit_account(&cluster, 5, "wage");
        let archiver = archive.start_archiver(&cluster, "");
        wait_until("the balance is archived", || {
            !archive.list_contents().is_null()
                && archive
                    .read_balances(ACCOUNT)
                    .last()
                    .is_some_and(|(sum, _)| *sum == expected_balance)
        });
        drop(archiver);
        cluster.workspace.run_command("archive stop");
    }
    assert_eq!(list_elements(&archive.list_contents()["gaps"]).len(), 1);
}

#[test]
fn stop_before_the_first_archiver_of_a_restored_world_lists_a_gap() {
    let (cluster, archive) = (Cluster::start("world.toml --nodes 1"), Archive::new());
    let wait_for_balance = |expected_balance| {
        archive.wait_for_cut();
        wait_until("the balance is archived", || {
            (archive.read_balances(ACCOUNT).last()).is_some_and(|(sum, _)| *sum == expected_balance)
        });
    };
    credit_account(&cluster, 5, "wage");
    let archiver = archive.start_archiver(&cluster, "");
    wait_for_balance(5);
    archive.wait_for_cut();
    drop((archiver, cluster));

    let restored = archive.restore_world("");
    restored.workspace.run_command("archive stop");
    credit_account(&restored, 2, "wage");
    let archiver = archive.start_archiver(&restored, "");
    wait_for_balance(7);
    let gaps = archive.list_contents()["gaps"].clone();
    assert_eq!(list_elements(&gaps).len(), 1, "{gaps}");

    // A restart of the archiver adds no gap.
    drop(archiver);
    credit_account(&restored, 1, "wage");
    let _archiver = archive.start_archiver(&restored, "");
    wait_for_balance(8);
    assert_eq!(archive.list_contents()["gaps"], gaps);
}

#[test]
fn stop_beside_a_running_archiver_does_not_count_balances_twice() {
    let (cluster, archive) = (Cluster::start("world.toml --nodes 1"), Archive::new());
    credit_account(&cluster, 5, "wage");
    let mut archiver = archive.start_archiver(&cluster, "");
    archive.wait_for_cut();
    wait_until("the balance is archived", || {
        !archive.read_balances(ACCOUNT).is_empty()
    });
    cluster.workspace.run_command("archive stop");
    wait_until("the archiver exits", || {
        archiver.process.try_wait().unwrap().is_some()
    });
    assert!(archiver.read_log().contains("has stopped recording"));
    assert_eq!(archive.read_balances(ACCOUNT).len(), 1);
    cluster.workspace.run_command("archive stop");
    credit_account(&cluster, 2, "wage");
    let _archiver = archive.start_archiver(&cluster, "");
    wait_until("the new balance is archived", || {
        (archive.read_balances(ACCOUNT).last()).is_some_and(|(sum, _)| *sum == 7)
    });
    assert_eq!(list_elements(&archive.list_contents()["gaps"]).len(), 1);
}

#[test]
fn revoked_token_of_the_archiver_stays_revoked() {
    let (cluster, archive) = (Cluster::start("world.toml --nodes 1"), Archive::new());
    let workspace = &cluster.workspace;
    let mut cluster_file =
        ClusterFile::load(workspace.get_path("zinc-flux-data/cluster.json")).unwrap();
    cluster_file.token = workspace
        .run_command("token create archiver --scope admin")
        .trim()
        .to_owned();
    cluster_file
        .save(workspace.get_path("archiver.json"))
        .unwrap();
    let mut archiver = archive.start_archiver(&cluster, "--cluster archiver.json");
    archive.wait_for_cut();
    workspace.run_command("token revoke archiver");
    wait_until("the archiver exits", || {
        archiver.process.try_wait().unwrap().is_some()
    });
    let output = workspace.run_command(&format!("restore --from {} --dry-run", archive.url));
    assert!(output.contains("stay revoked: archiver"), "{output}");
}
