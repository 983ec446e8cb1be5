//! A cluster of real processes in a temporary directory.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use uuid::Uuid;

pub const WORLD: &str = include_str!("world.toml");
pub const FAST_REGION: u64 = 4;
/// A neighbor of [`FAST_REGION`].
pub const SLOW_REGION: u64 = 1;
const TIMEOUT: Duration = Duration::from_secs(120);

#[track_caller]
pub fn wait_for_value<T>(description: &str, mut poll_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll_value() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timeout of {TIMEOUT:?} expired: {description}"
        );
        std::thread::sleep(Duration::from_millis(30));
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut check_condition: impl FnMut() -> bool) {
    wait_for_value(description, || check_condition().then_some(()));
}

pub fn parse_amount(value: &Value) -> u128 {
    value
        .as_str()
        .unwrap_or_else(|| panic!("{value} is not a string"))
        .parse()
        .unwrap()
}

pub fn list_elements(value: &Value) -> &[Value] {
    value
        .as_array()
        .unwrap_or_else(|| panic!("{value} is not an array"))
}

/// The working directory of the commands of one test. It holds [`WORLD`] as `world.toml`.
pub struct Workspace {
    directory: TempDir,
    /// The binary that runs the commands.
    pub binary_path: PathBuf,
}

impl Workspace {
    pub fn new() -> Self {
        // The fixtures of a released format are written by that release's binary.
        let binary_path = std::env::var_os("ZINC_FLUX_TEST_BINARY")
            .unwrap_or_else(|| env!("CARGO_BIN_EXE_zinc-flux").into());
        let workspace = Self {
            directory: TempDir::new().unwrap(),
            binary_path: binary_path.into(),
        };
        fs::write(workspace.get_path("world.toml"), WORLD).unwrap();
        workspace
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.binary_path);
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.directory)
            .env_remove("ZINC_FLUX_CLUSTER");
        command
    }

    pub fn try_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Asserts success, and returns standard output.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        let output = self.try_command(arguments);
        assert!(output.status.success(), "zinc-flux {arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn run_json_command(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --json"))).unwrap()
    }

    #[track_caller]
    pub fn assert_failure(&self, arguments: &str, expected_code: i32, expected_text: &str) {
        let output = self.try_command(arguments);
        assert_eq!(
            output.status.code(),
            Some(expected_code),
            "zinc-flux {arguments}: {output:?}"
        );
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(
            message.contains(expected_text),
            "zinc-flux {arguments}: {message:?} lacks {expected_text:?}"
        );
    }

    pub fn run_export_checker(&self, exports: &[String]) -> Output {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/check_export.py");
        Command::new("python3")
            .arg(script)
            .args(exports)
            .current_dir(&self.directory)
            .output()
            .expect("python3 is on PATH")
    }
}

/// A plain HTTP client for the nodes of one cluster.
#[derive(Clone)]
pub struct Api {
    pub token: String,
    urls: Vec<String>,
    agent: ureq::Agent,
}

impl Api {
    /// Sends a GET, or a POST of `command`. Returns `None` if the node does not answer.
    pub fn try_request(
        &self,
        node: usize,
        path: &str,
        command: Option<(Uuid, &Value)>,
    ) -> Option<(u16, Value)> {
        let (url, authorization) = (
            format!("{}{path}", self.urls[node]),
            format!("Bearer {}", self.token),
        );
        let response = match command {
            None => self
                .agent
                .get(url)
                .header("Authorization", authorization)
                .call(),
            Some((key, operations)) => (self.agent.post(url))
                .header("Authorization", authorization)
                .header("Idempotency-Key", key.to_string())
                .send_json(json!({ "operations": operations })),
        };
        let mut response = response.ok()?;
        let body = response.body_mut().read_to_vec().ok()?;
        Some((
            response.status().as_u16(),
            serde_json::from_slice(&body).unwrap_or_default(),
        ))
    }

    /// Retries on successive nodes until the outcome is known.
    fn send_request(&self, path: &str, command: Option<(Uuid, &Value)>) -> (u16, Value) {
        let mut node = fastrand::usize(..self.urls.len());
        wait_for_value(path, || {
            node = (node + 1) % self.urls.len();
            self.try_request(node, path, command)
                .filter(|(status, _)| !matches!(status, 429 | 503))
        })
    }

    pub fn get_resource(&self, path: &str) -> (u16, Value) {
        self.send_request(path, None)
    }

    pub fn post_command(&self, region: u64, key: Uuid, operations: &Value) -> (u16, Value) {
        self.send_request(
            &format!("/v1/regions/{region}/commands"),
            Some((key, operations)),
        )
    }

    #[track_caller]
    pub fn apply_command(&self, region: u64, operations: Value) {
        let (status, body) = self.post_command(region, Uuid::now_v7(), &operations);
        assert_eq!(status, 200, "{operations}: {body}");
    }

    /// Returns `None` if `region` does not hold `account`.
    pub fn get_balance(&self, region: u64, account: u64, quantity: &str) -> Option<u128> {
        match self.get_resource(&format!("/v1/regions/{region}/accounts/{account}")) {
            (200, body) => Some(body["balances"].get(quantity).map_or(0, parse_amount)),
            (404, _) => None,
            response => panic!("account {account}: unexpected response {response:?}"),
        }
    }

    pub fn get_region(&self, region: u64) -> Value {
        self.get_resource("/v1/regions").1["regions"]
            .get(region as usize)
            .cloned()
            .unwrap_or_default()
    }

    pub fn find_leader(&self, region: u64) -> usize {
        wait_for_value("the region has a leader", || {
            self.get_region(region)["leader"].as_u64()
        }) as usize
    }

    pub fn wait_for_tick(&self, region: u64) {
        let get_tick = || {
            self.get_resource(&format!("/v1/regions/{region}/cells")).1["tick"]
                .as_u64()
                .unwrap()
        };
        let tick = get_tick();
        wait_until("the region ticks", || get_tick() > tick);
    }

    pub fn wait_until_ready(&self, node: usize) {
        wait_until("/readyz returns 200", || {
            self.try_request(node, "/readyz", None)
                .is_some_and(|(status, _)| status == 200)
        });
    }
}

pub fn build_source(account: u64, quantity: &str, amount: u64, reason: &str) -> Value {
    let to = json!({ "account": account.to_string() });
    json!({ "type": "source", "to": to, "quantity": quantity, "amount": amount.to_string(), "reason": reason })
}

pub fn build_carry(account: u64, to_region: u64) -> Value {
    json!({ "type": "carry", "account": account.to_string(), "to_region": to_region })
}

/// An `up` process with its nodes. Dropping it ends them.
pub struct Cluster {
    pub workspace: Workspace,
    supervisor: Option<Child>,
    /// The nodes that the test started itself.
    restarted_nodes: BTreeMap<usize, Child>,
    /// The file names of earlier cuts, oldest first.
    pub exports: Vec<String>,
}

impl Cluster {
    pub fn start(arguments: &str) -> Self {
        Self::start_in(Workspace::new(), arguments)
    }

    /// Starts no process.
    pub fn new(workspace: Workspace) -> Self {
        Self {
            workspace,
            supervisor: None,
            restarted_nodes: BTreeMap::new(),
            exports: Vec::new(),
        }
    }

    pub fn start_in(workspace: Workspace, arguments: &str) -> Self {
        let mut cluster = Self::new(workspace);
        cluster.start_supervisor(arguments);
        cluster
    }

    /// Runs `up`, without waiting for it.
    pub fn spawn_supervisor(&mut self, arguments: &str) -> &mut Child {
        let log = File::create(self.workspace.get_path("up.log")).unwrap();
        let mut command = self.workspace.build_command(&format!("up {arguments}"));
        self.supervisor.insert(
            command
                .stdout(log.try_clone().unwrap())
                .stderr(log)
                .spawn()
                .unwrap(),
        )
    }

    /// Runs `up`, and waits for `cluster.json`.
    pub fn start_supervisor(&mut self, arguments: &str) {
        let path = self.workspace.get_path("zinc-flux-data/cluster.json");
        let _ = fs::remove_file(&path);
        let supervisor = self.spawn_supervisor(arguments);
        wait_until("cluster.json exists", || {
            assert_eq!(
                supervisor.try_wait().unwrap(),
                None,
                "`up {arguments}` exited"
            );
            path.exists()
        });
    }

    pub fn stop_supervisor(&mut self, signal: Signal) {
        let mut supervisor = self.supervisor.take().unwrap();
        kill_process(Pid::from_child(&supervisor), signal).unwrap();
        assert!(supervisor.wait().unwrap().success());
    }

    pub fn read_cluster_file(&self) -> Value {
        serde_json::from_slice(
            &fs::read(self.workspace.get_path("zinc-flux-data/cluster.json")).unwrap(),
        )
        .unwrap()
    }

    pub fn connect_api(&self) -> Api {
        let file = self.read_cluster_file();
        let get_url = |node: &Value| node["http_url"].as_str().unwrap().to_owned();
        let config = ureq::Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None);
        Api {
            token: file["token"].as_str().unwrap().to_owned(),
            urls: list_elements(&file["nodes"]).iter().map(get_url).collect(),
            agent: config
                .timeout_global(Some(Duration::from_secs(2)))
                .build()
                .into(),
        }
    }

    pub fn get_process_id(&self, node: usize) -> Pid {
        let read_process_id = || {
            Pid::from_raw(
                self.read_cluster_file()["nodes"][node]["pid"]
                    .as_i64()
                    .unwrap() as i32,
            )
            .unwrap()
        };
        self.restarted_nodes
            .get(&node)
            .map_or_else(read_process_id, Pid::from_child)
    }

    pub fn get_data_directory(&self, node: usize) -> PathBuf {
        self.read_cluster_file()["nodes"][node]["data_dir"]
            .as_str()
            .unwrap()
            .into()
    }

    pub fn signal_node(&self, node: usize, signal: Signal) {
        kill_process(self.get_process_id(node), signal).unwrap();
    }

    /// Sends `signal` to all `nodes`, then waits until they have exited.
    pub fn stop_nodes(&mut self, nodes: &[usize], signal: Signal) {
        nodes
            .iter()
            .for_each(|&node| self.signal_node(node, signal));
        for &node in nodes {
            match self.restarted_nodes.remove(&node) {
                Some(mut child) => drop(child.wait()),
                None => wait_until("the node exits", || {
                    test_kill_process(self.get_process_id(node)).is_err()
                }),
            }
        }
    }

    /// Runs the `command` that `cluster.json` lists for each of `nodes`.
    pub fn restart_nodes(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.restart_node(node, &[]));
    }

    pub fn restart_node_with_file_limit(&mut self, node: usize, open_file_limit: usize) {
        let script = format!("ulimit -n {open_file_limit} && exec \"$@\"");
        self.restart_node(node, &["sh", "-c", &script, "sh"]);
    }

    fn restart_node(&mut self, node: usize, command_prefix: &[&str]) {
        let log_path = self
            .workspace
            .get_path(&format!("zinc-flux-data/logs/node-{node}.log"));
        let log = File::options()
            .create(true)
            .append(true)
            .open(log_path)
            .unwrap();
        self.restart_node_with_log(node, command_prefix, log.into());
    }

    pub fn restart_node_with_log(&mut self, node: usize, command_prefix: &[&str], log: Stdio) {
        let mut command: Vec<String> =
            serde_json::from_value(self.read_cluster_file()["nodes"][node]["command"].take())
                .unwrap();
        command.splice(..0, command_prefix.iter().map(|&word| word.to_owned()));
        let child = Command::new(&command[0])
            .args(&command[1..])
            .stdout(Stdio::null())
            .stderr(log)
            .spawn();
        self.restarted_nodes.insert(node, child.unwrap());
    }

    /// Waits for a complete cut, checks it and all earlier ones with the independent checker, and
    /// returns the checker's totals.
    #[track_caller]
    pub fn check_export(&mut self) -> Value {
        let name = format!("export-{}.jsonl", self.exports.len());
        let output = wait_for_value("an audit completes", || {
            Some(
                self.workspace
                    .try_command(&format!("audit --export {name}")),
            )
            .filter(|output| output.status.code() != Some(3))
        });
        assert!(output.status.success(), "{output:?}");
        self.exports.push(name);
        let output = self.workspace.run_export_checker(&self.exports);
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    fn print_diagnostics(&self) {
        let status = self.workspace.try_command("status --timeout 2s");
        eprintln!(
            "{}{}",
            String::from_utf8_lossy(&status.stdout),
            String::from_utf8_lossy(&status.stderr)
        );
        let node_logs = fs::read_dir(self.workspace.get_path("zinc-flux-data/logs"))
            .into_iter()
            .flatten()
            .flatten();
        for path in node_logs
            .map(|entry| entry.path())
            .chain([self.workspace.get_path("up.log")])
        {
            eprintln!(
                "==> {} <==\n{}",
                path.display(),
                fs::read_to_string(&path).unwrap_or_default()
            );
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_diagnostics();
        }
        let nodes = self
            .restarted_nodes
            .values_mut()
            .map(|child| (child, Signal::KILL));
        for (child, signal) in
            nodes.chain(self.supervisor.as_mut().map(|child| (child, Signal::TERM)))
        {
            if let Ok(None) = child.try_wait() {
                let _ = kill_process(Pid::from_child(child), signal);
                let _ = child.wait();
            }
        }
    }
}
