//! Local Valkey processes: per shard a primary and two replicas that sync every write.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use procfs::process::Process;
use redis::Connection;
use tempfile::TempDir;

const HOST: &str = "127.0.0.1";
const REPLICA_COUNT: usize = 2;
const START_TIMEOUT: Duration = Duration::from_secs(20);
/// Log rewrites are off: they raise Valkey's p99 latency by more than a factor of ten.
const SETTINGS: [(&str, &str); 6] = [
    ("--bind", HOST),
    ("--appendonly", "yes"),
    ("--appendfsync", "always"),
    ("--auto-aof-rewrite-percentage", "0"),
    ("--save", ""),
    ("--repl-diskless-sync-delay", "0"),
];

struct Server {
    process: Child,
    port: u16,
    _data_directory: TempDir,
}

impl Server {
    fn start(program: &Path, primary_port: Option<u16>) -> Result<Self> {
        let port = TcpListener::bind((HOST, 0))?.local_addr()?.port();
        let data_directory = TempDir::with_prefix_in("valkey-data-", ".")?;
        let mut command = Command::new(program);
        command
            .args(["--port", &port.to_string(), "--dir"])
            .arg(data_directory.path());
        command.args(SETTINGS.into_iter().flat_map(<[&str; 2]>::from));
        if let Some(primary_port) = primary_port {
            command.args(["--replicaof", HOST, &primary_port.to_string()]);
        }
        let process = command
            .stdout(Stdio::null())
            .spawn()
            .with_context(|| format!("cannot start {}", program.display()))?;
        Ok(Self {
            process,
            port,
            _data_directory: data_directory,
        })
    }

    fn open_connection(&self) -> Result<Connection> {
        let (client, start) = (redis::Client::open((HOST, self.port))?, Instant::now());
        loop {
            match client.get_connection() {
                Err(_) if start.elapsed() < START_TIMEOUT => {
                    thread::sleep(Duration::from_millis(20))
                }
                result => {
                    return result.with_context(|| format!("cannot connect to port {}", self.port));
                }
            }
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Err(error) = self.process.kill().and_then(|()| self.process.wait()) {
            eprintln!("cannot stop process {}: {error}", self.process.id());
        }
    }
}

/// The servers by shard, primary first. They stop when this value is dropped.
pub struct Servers(Vec<Vec<Server>>);

impl Servers {
    /// Starts the servers and waits until every replica follows its primary.
    pub fn start(program: &Path, shard_count: u32) -> Result<Self> {
        let mut shards = Vec::new();
        for _ in 0..shard_count {
            let mut servers = vec![Server::start(program, None)?];
            let mut connection = servers[0].open_connection()?;
            for _ in 0..REPLICA_COUNT {
                servers.push(Server::start(program, Some(servers[0].port))?);
            }
            redis::cmd("SET")
                .arg("started")
                .arg(1)
                .exec(&mut connection)?;
            let timeout_ms = START_TIMEOUT.as_millis() as u64;
            let (_, replica_count): (usize, usize) = redis::cmd("WAITAOF")
                .arg((1, REPLICA_COUNT, timeout_ms))
                .query(&mut connection)?;
            ensure!(
                replica_count == REPLICA_COUNT,
                "only {replica_count} replicas connected"
            );
            shards.push(servers);
        }
        Ok(Self(shards))
    }

    pub fn connect_to_primary(&self, shard: usize) -> Result<Connection> {
        self.0[shard][0].open_connection()
    }

    pub fn connect_to_replica(&self, shard: usize) -> Result<Connection> {
        self.0[shard][1].open_connection()
    }

    /// Returns the user plus system time of all servers, and that of this process.
    pub fn read_cpu_seconds(&self) -> Result<[f64; 2]> {
        let read_seconds = |process_id: u32| -> Result<f64> {
            let statistics = Process::new(process_id.try_into()?)?.stat()?;
            Ok((statistics.utime + statistics.stime) as f64 / procfs::ticks_per_second() as f64)
        };
        let server_seconds = self
            .0
            .iter()
            .flatten()
            .map(|server| read_seconds(server.process.id()));
        Ok([
            server_seconds.sum::<Result<f64>>()?,
            read_seconds(std::process::id())?,
        ])
    }
}
