//! Storage nodes with remote hosts that are killed, paused and replaced.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process, kill_process_group, test_kill_process};
use serde_json::Value;

use crate::harness::{Cluster, FAST_REGION, Workspace, list_elements, wait_for_value, wait_until};
use crate::players::Players;

const ARGUMENTS: &str = "world.toml --nodes 3 --clock-rate 2 --hosts";

/// A process that a test has started. Dropping it kills the process.
struct ChildProcess(Child);

impl ChildProcess {
    /// Runs the `command` of host `index` in `cluster.json`, with the given variables `ZINC_FLUX_HOST_*`.
    fn start_host(cluster: &Cluster, index: usize, variables: &[(&str, &str)]) -> Self {
        let command = cluster.read_cluster_file()["hosts"][index]["command"].take();
        let command: Vec<String> = serde_json::from_value(command).unwrap();
        let variables =
            (variables.iter()).map(|(key, value)| (format!("ZINC_FLUX_HOST_{key}"), value));
        let log_path = format!("zinc-flux-data/logs/restarted-host-{index}.log");
        let log = std::fs::File::create(cluster.workspace.get_path(&log_path)).unwrap();
        let child = Command::new(&command[0])
            .args(&command[1..])
            .envs(variables)
            .stdout(Stdio::null())
            .stderr(log)
            .spawn();
        Self(child.unwrap())
    }

    fn wait_for_exit_code(&mut self) -> Option<i32> {
        wait_for_value("the host exits", || self.0.try_wait().unwrap()).code()
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn get_process_id(cluster: &Cluster, index: usize) -> Pid {
    let process_id = cluster.read_cluster_file()["hosts"][index]["pid"].as_i64();
    Pid::from_raw(process_id.unwrap() as i32).unwrap()
}

fn stop_host(cluster: &Cluster, index: usize, signal: Signal) {
    let process_id = get_process_id(cluster, index);
    kill_process(process_id, signal).unwrap();
    wait_until("the host exits", || test_kill_process(process_id).is_err());
}

fn get_status(cluster: &Cluster) -> Value {
    cluster.connect_api().get_resource("/v1/status").1
}

/// Waits until a host other than `excluded_index` runs the fast region, and returns its index.
fn find_holder(cluster: &Cluster, excluded_index: Option<usize>) -> usize {
    wait_for_value("a host runs the fast region", || {
        let status = get_status(cluster);
        let id = &status["regions"][FAST_REGION as usize]["host"];
        let host = status["hosts"]
            .as_array()?
            .iter()
            .find(|host| host["id"] == *id)?;
        let index = host["name"].as_str()?.strip_prefix("host-")?.parse().ok();
        index.filter(|_| index != excluded_index)
    })
}

fn wait_until_hosted(cluster: &Cluster) {
    wait_until("every region has a host that is connected", || {
        let status = get_status(cluster);
        let hosts = status["hosts"].as_array().cloned().unwrap_or_default();
        let has_host = |region: &Value| hosts.iter().any(|host| host["id"] == region["host"]);
        list_elements(&status["regions"]).iter().all(has_host)
    });
    cluster.connect_api().wait_for_tick(FAST_REGION);
}

#[test]
fn planet_flows_on_remote_hosts_and_resumes_with_another_number() {
    let mut cluster = Cluster::start("--nodes 3 --hosts 4");
    wait_until_hosted(&cluster);
    wait_until("every quantity crosses a border", || {
        let totals = cluster.check_export();
        (["heat", "water", "ore"].iter()).all(|quantity| totals["sent"].get(quantity).is_some())
    });
    assert!(cluster.workspace.run_command("status").contains("host-3"));
    let process_id = get_process_id(&cluster, 3);
    cluster.stop_supervisor(Signal::TERM);
    assert!(
        test_kill_process(process_id).is_err(),
        "the host outlived `up`"
    );

    cluster.start_supervisor("--hosts 1");
    assert_eq!(
        list_elements(&cluster.read_cluster_file()["hosts"]).len(),
        1
    );
    wait_until_hosted(&cluster);
    cluster.check_export();
}

#[test]
fn interrupt_of_the_process_group_stops_hosts_before_storage() {
    let cluster = Cluster::new(Workspace::new());
    let mut command = cluster
        .workspace
        .build_command(&format!("up {ARGUMENTS} 2"));
    let mut supervisor = ChildProcess(
        command
            .process_group(0)
            .stdout(Stdio::null())
            .spawn()
            .unwrap(),
    );
    let get_path = |name| cluster.workspace.get_path("zinc-flux-data").join(name);
    wait_until("cluster.json exists", || get_path("cluster.json").exists());
    kill_process_group(Pid::from_child(&supervisor.0), Signal::INT).unwrap();
    assert_eq!(supervisor.wait_for_exit_code(), Some(0));
    for name in ["logs/host-0.log", "logs/host-1.log"] {
        let log = std::fs::read_to_string(get_path(name)).unwrap();
        let (_, shutdown_log) = log.split_once("shutting down").unwrap();
        assert!(!shutdown_log.contains("cannot connect"), "{log}");
    }
}

#[test]
fn embedded_cluster_refuses_the_option() {
    let mut cluster = Cluster::start("--no-init --nodes 1");
    cluster.stop_supervisor(Signal::TERM);
    (cluster.workspace).assert_failure("up --hosts 2", 2, "created without remote hosts");
}

#[test]
fn regions_of_a_killed_or_paused_host_resume_elsewhere() {
    let mut cluster = Cluster::start(&format!("{ARGUMENTS} 3"));
    let api = cluster.connect_api();
    let players = Players::start(&api);
    wait_until_hosted(&cluster);

    let paused_index = find_holder(&cluster, None);
    kill_process(get_process_id(&cluster, paused_index), Signal::STOP).unwrap();
    let successor_index = find_holder(&cluster, Some(paused_index));
    api.wait_for_tick(FAST_REGION);
    players.wait_for_progress();
    // It still believes that it holds the lease, and appends its next tick.
    kill_process(get_process_id(&cluster, paused_index), Signal::CONT).unwrap();
    players.wait_for_progress();
    cluster.check_export();

    stop_host(&cluster, successor_index, Signal::KILL);
    find_holder(&cluster, Some(successor_index));
    wait_until_hosted(&cluster);
    assert!(test_kill_process(get_process_id(&cluster, paused_index)).is_ok());
    players.stop_and_verify(&mut cluster);
}

#[test]
fn commands_and_audits_continue_without_any_host() {
    let mut cluster = Cluster::start(&format!("{ARGUMENTS} 3"));
    let players = Players::start(&cluster.connect_api());
    wait_until_hosted(&cluster);
    for index in 0..3 {
        kill_process(get_process_id(&cluster, index), Signal::KILL).unwrap();
    }
    wait_until("status names every region", || {
        let status = get_status(&cluster);
        (list_elements(&status["regions"]).iter()).all(|region| region["lacks_host"] == true)
    });
    players.wait_for_progress();
    cluster.check_export();

    let host = ChildProcess::start_host(&cluster, 1, &[]);
    wait_until_hosted(&cluster);
    assert_eq!(get_process_id(&cluster, 1), Pid::from_child(&host.0));
    players.stop_and_verify(&mut cluster);
}

#[test]
fn fleet_is_replaced_by_a_new_build_under_load() {
    let mut cluster = Cluster::start(&format!("{ARGUMENTS} 4"));
    let players = Players::start(&cluster.connect_api());
    let mut new_hosts = Vec::new();
    for index in 0..4 {
        stop_host(&cluster, index, Signal::TERM);
        new_hosts.push(ChildProcess::start_host(
            &cluster,
            index,
            &[("BUILD_LABEL", "next")],
        ));
        wait_until("the new host has connected", || {
            let status = get_status(&cluster);
            let hosts = status["hosts"].as_array().into_iter().flatten();
            hosts.filter(|host| host["build"] == "next").count() == index + 1
        });
        players.wait_for_progress();
    }
    wait_until_hosted(&cluster);
    players.stop_and_verify(&mut cluster);
    let log = std::fs::read_to_string(cluster.workspace.get_path("up.log")).unwrap();
    assert_eq!(log.matches("stopped (exit status: 0)").count(), 4, "{log}");
}

#[test]
fn world_survives_the_loss_of_a_storage_node_together_with_a_host() {
    let mut cluster = Cluster::start(&format!("{ARGUMENTS} 2"));
    let api = cluster.connect_api();
    let players = Players::start(&api);
    let (host_index, node) = (find_holder(&cluster, None), api.find_leader(FAST_REGION));
    kill_process(get_process_id(&cluster, host_index), Signal::KILL).unwrap();
    cluster.stop_nodes(&[node], Signal::KILL);
    find_holder(&cluster, Some(host_index));
    wait_until_hosted(&cluster);
    players.wait_for_progress();
    cluster.restart_nodes(&[node]);
    api.wait_until_ready(node);
    players.stop_and_verify(&mut cluster);
}

#[test]
fn host_needs_a_token_with_its_scope_until_it_ends() {
    let cluster = Cluster::start(&format!("{ARGUMENTS} 1"));
    stop_host(&cluster, 0, Signal::TERM);
    let create_token = |arguments| {
        cluster
            .workspace
            .run_command(&format!("token create {arguments}"))
    };
    let token = create_token("operator --scope read,command,source_sink,admin");
    assert_eq!(
        ChildProcess::start_host(&cluster, 0, &[("TOKEN", &token)]).wait_for_exit_code(),
        Some(3)
    );
    let log_path = cluster
        .workspace
        .get_path("zinc-flux-data/logs/restarted-host-0.log");
    let log = std::fs::read_to_string(log_path).unwrap();
    assert!(log.contains("scope"), "{log}");

    let mut api = cluster.connect_api();
    api.token = create_token("fleet --scope host").trim().to_owned();
    assert_eq!(api.get_resource("/v1/status").0, 403);
    let mut host = ChildProcess::start_host(&cluster, 0, &[("TOKEN", &api.token)]);
    wait_until_hosted(&cluster);
    cluster.workspace.run_command("token revoke fleet");
    assert_eq!(host.wait_for_exit_code(), Some(3));
}
