//! Tests of `zinc-flux-bench run` and `check`, as processes.

mod faults;
mod hosts;
mod remote_hosts;
mod single_host;

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::path::PathBuf;
use std::process::{Child, ChildStderr, Command, Stdio};

use tempfile::TempDir;
use zinc_flux_workload::Report;

const WORKLOAD_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/run/small.toml");

/// A `zinc-flux-bench` process that is killed when dropped.
struct Bench {
    child: Child,
    stderr: BufReader<ChildStderr>,
    report_path: PathBuf,
}

struct Outcome {
    exit_code: Option<i32>,
    stderr: String,
    report: Option<Report>,
}

impl Bench {
    fn spawn(directory: &TempDir, arguments: &[&str]) -> Self {
        let mut child = Command::new(env!("CARGO_BIN_EXE_zinc-flux-bench"))
            .args(arguments)
            .args(["--report", "report.json"])
            .current_dir(directory)
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let stderr = BufReader::new(child.stderr.take().unwrap());
        Self {
            child,
            stderr,
            report_path: directory.path().join("report.json"),
        }
    }

    fn spawn_run(directory: &TempDir, arguments: &[&str]) -> Self {
        Self::spawn(directory, &[&["run", WORKLOAD_PATH], arguments].concat())
    }

    fn wait_until_started(&mut self) {
        let mut line = String::new();
        self.stderr.read_line(&mut line).unwrap();
        assert!(line.starts_with("the world started"), "{line}");
    }

    fn wait_for_exit(mut self) -> Outcome {
        let mut stderr = String::new();
        self.stderr.read_to_string(&mut stderr).unwrap();
        let exit_code = self.child.wait().unwrap().code();
        let report = fs::read(&self.report_path)
            .ok()
            .and_then(|json| serde_json::from_slice(&json).ok());
        Outcome {
            exit_code,
            stderr,
            report,
        }
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

impl Outcome {
    #[track_caller]
    fn expect_report(self, expected_exit_code: i32) -> Report {
        let report = self.report.expect(&self.stderr);
        assert_eq!(
            self.exit_code,
            Some(expected_exit_code),
            "{}{:#?}{:#?}",
            self.stderr,
            report.failures,
            report.correctness.findings
        );
        report
    }

    #[track_caller]
    fn expect_error(&self, expected_message: &str) {
        assert_eq!(self.exit_code, Some(2), "{}", self.stderr);
        assert!(self.stderr.contains(expected_message), "{}", self.stderr);
    }
}

fn create_directory() -> TempDir {
    tempfile::tempdir().unwrap()
}

/// Creates a directory in memory if the system offers that, so that only injected faults delay a sync.
///
/// Slow syncs postpone a failover (docs/failure-detection.md), possibly until after the fault or the load.
fn create_memory_directory() -> TempDir {
    // The concurrent tests need about 200 MiB, and a container has 64 MiB by default.
    const MIN_FREE_BYTES: u64 = 1 << 30;
    const PATH: &str = "/dev/shm";
    rustix::fs::statvfs(PATH)
        .ok()
        .filter(|usage| usage.f_bavail * usage.f_frsize >= MIN_FREE_BYTES)
        .and_then(|_| tempfile::tempdir_in(PATH).ok())
        .unwrap_or_else(create_directory)
}

fn run_workload(arguments: &[&str]) -> Outcome {
    Bench::spawn_run(&create_directory(), arguments).wait_for_exit()
}
