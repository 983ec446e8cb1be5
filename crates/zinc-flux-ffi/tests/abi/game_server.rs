//! Runs the C++ example in both modes, and observes it through the HTTP API.
//!
//! `GAME_SERVER` selects another program with the same behavior, such as the C# example.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use zinc_flux::{
    ClusterLayout, Node, NodeConfig, NodeId, NodeRole, get_node_config_path, write_host_config,
};
use zinc_flux_api::AuditVerdict;
use zinc_flux_client::{Client, ClientConfig};

use crate::compiler::{Linkage, compile_program};

const TIMEOUT: Duration = Duration::from_secs(90);
const REGION_COUNT: usize = 6;
/// 1,024 cells per region, with 1 to 6 million units each.
const INITIAL_TOTAL: u128 = 1024 * 21_000_000;

struct Server {
    process: Child,
    account: u64,
    output_path: PathBuf,
}

impl Server {
    fn start(
        directory: &Path,
        config_arguments: &[&OsStr],
        account: u64,
        options: &[&str],
    ) -> Self {
        let output_path = directory.join(format!("account-{account}.txt"));
        let process = Command::new(&*PROGRAM)
            .args(config_arguments)
            .arg(account.to_string())
            .args(options)
            .stdout(File::create(&output_path).unwrap())
            .spawn()
            .unwrap();
        Self {
            process,
            account,
            output_path,
        }
    }

    fn kill_process(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }

    /// The server prints one line per acknowledged command, each of which moves one unit.
    fn count_acknowledged_units(&self) -> u64 {
        fs::read_to_string(&self.output_path)
            .unwrap()
            .lines()
            .count() as u64
    }

    /// Checks that no acknowledged command is lost or repeated. One more may be in flight.
    async fn check_account(&self, client: &Client) {
        let minimum = self.count_acknowledged_units();
        let balance = client.get_account(0, self.account).await.unwrap().balances["water"].0;
        let expected_range = minimum..=self.count_acknowledged_units() + 1;
        assert!(
            expected_range.contains(&balance),
            "balance {balance} is outside {expected_range:?}"
        );
    }

    async fn wait_for_commands(&self) {
        let expected_units = self.count_acknowledged_units() + 5;
        wait_until("commands are acknowledged", async || {
            self.count_acknowledged_units() >= expected_units
        })
        .await;
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill_process();
    }
}

async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let start_time = Instant::now();
    while !condition().await {
        assert!(
            start_time.elapsed() < TIMEOUT,
            "timeout until {description}"
        );
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Waits until every region is 30 ticks beyond a new cut, and checks that cut's total.
async fn check_audit_and_progress(client: &Client) {
    let mut epoch = 0;
    wait_until("an audit is complete", async || {
        let audit = client.run_audit(false).await.unwrap();
        if audit.verdict == AuditVerdict::Incomplete {
            return false;
        }
        let water = &audit.quantities["water"];
        assert_eq!(audit.verdict, AuditVerdict::Balanced);
        assert_eq!(
            water.cells.0 + water.accounts.0 + water.escrow.0,
            INITIAL_TOTAL
        );
        epoch = audit.epoch;
        true
    })
    .await;
    for region in 0..REGION_COUNT {
        let cut = client.get_region_cut(region as u32, epoch).await.unwrap();
        wait_until("the region ticks", async || {
            client.list_regions().await.unwrap()[region].tick >= cut.tick + 30
        })
        .await;
    }
}

static PROGRAM: LazyLock<PathBuf> = LazyLock::new(|| {
    std::env::var_os("GAME_SERVER").map_or_else(
        || compile_program("examples/cpp/game_server.cpp", Linkage::Shared),
        PathBuf::from,
    )
});

fn create_client(configs: &[NodeConfig], token: &str) -> Client {
    let urls = configs
        .iter()
        .flat_map(|config| &config.http)
        .map(|http| &http.url);
    Client::new(ClientConfig {
        retry_timeout: TIMEOUT,
        ..ClientConfig::new(urls, token)
    })
    .unwrap()
}

#[tokio::test]
async fn remote_host_takes_over_from_a_killed_one() {
    let directory = tempfile::tempdir().unwrap();
    let layout = ClusterLayout::for_loopback(3).unwrap();
    let configs =
        (layout.write(directory.path(), |config| config.role = NodeRole::Storage)).unwrap();
    let path = write_host_config(directory.path(), &configs, Some(&layout.token)).unwrap();
    let client = create_client(&configs, &layout.token);
    let _nodes = Vec::from_iter(
        configs
            .into_iter()
            .map(|config| Node::start(config).unwrap()),
    );
    let arguments = ["--connect".as_ref(), path.as_ref()];
    let mut first_server = Server::start(directory.path(), &arguments, 100, &["--create", "3"]);
    first_server.wait_for_commands().await;
    check_audit_and_progress(&client).await;

    let second_server = Server::start(directory.path(), &arguments, 101, &[]);
    first_server.kill_process();
    second_server.wait_for_commands().await;
    check_audit_and_progress(&client).await;
    for server in [&first_server, &second_server] {
        server.check_account(&client).await;
    }
}

#[tokio::test]
async fn cluster_survives_kill_with_exact_audit() {
    let directory = tempfile::tempdir().unwrap();
    let layout = ClusterLayout::for_loopback(3).unwrap();
    let configs = layout.write(directory.path(), |_| ()).unwrap();
    let client = create_client(&configs, &layout.token);
    let start_server = |node_id, account, options| {
        let path = get_node_config_path(directory.path(), NodeId(node_id));
        Server::start(directory.path(), &[path.as_ref()], account, options)
    };
    let mut servers = vec![
        start_server(0, 100, &["--create", "3"]),
        start_server(1, 101, &[]),
        start_server(2, 102, &[]),
    ];
    for server in &servers {
        server.wait_for_commands().await;
    }
    check_audit_and_progress(&client).await;

    let leader = client.list_regions().await.unwrap()[0]
        .group
        .leader
        .unwrap();
    let mut killed_server = servers.remove(leader as usize);
    killed_server.kill_process();
    for server in &servers {
        server.wait_for_commands().await;
    }
    check_audit_and_progress(&client).await;

    let _restarted_server = start_server(leader, 103, &[]);
    wait_until("the restarted node has caught up", async || {
        let regions = client.list_regions().await.unwrap();
        regions
            .iter()
            .all(|region| region.group.healthy_replica_count == 3)
    })
    .await;
    check_audit_and_progress(&client).await;
    for server in servers.iter().chain([&killed_server]) {
        server.check_account(&client).await;
    }

    let cells = client.read_cells(0, &Default::default()).await.unwrap();
    let region_total: u64 = cells.cells["water"].iter().map(|cell| cell.0).sum();
    assert!(
        region_total > 1024 * 1_000_000,
        "region 0 has received no water"
    );
}
