//! The node and host processes that `up` starts.
//!
//! Invariant: only an unreaped child is signaled, so a signal never reaches a reused process ID.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::select_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::{Instant, timeout_at};

/// How long processes may take to stop before they are killed, which loses no committed data.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(8);

/// Hosts stop first, because they hand their regions to the nodes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ProcessKind {
    Host,
    EmbeddedNode,
    StorageNode,
}

struct Process {
    kind: ProcessKind,
    /// Such as `node 3`.
    name: String,
    child: Child,
    log_path: PathBuf,
    /// The length of the log before this process started.
    log_offset: u64,
}

impl Process {
    /// Returns the error with which the process exited, if it printed one.
    fn read_exit_error(&self) -> Option<String> {
        let mut log = File::open(&self.log_path).ok()?;
        log.seek(SeekFrom::Start(self.log_offset)).ok()?;
        let mut text = String::from("\n");
        log.read_to_string(&mut text).ok()?;
        Some(text.rsplit_once("\nerror: ")?.1.trim_end().to_owned())
    }
}

#[derive(Default)]
pub struct Supervisor {
    processes: Vec<Process>,
}

impl Supervisor {
    /// Runs `command_line`, appends its output to a file in `log_directory`, and returns its process ID.
    pub fn spawn_process(
        &mut self,
        kind: ProcessKind,
        index: u32,
        command_line: &[String],
        log_directory: &Path,
    ) -> Result<Option<u32>> {
        let noun = match kind {
            ProcessKind::Host => "host",
            ProcessKind::EmbeddedNode | ProcessKind::StorageNode => "node",
        };
        let name = format!("{noun} {index}");
        let log_path = log_directory.join(format!("{noun}-{index}.log"));
        let log = fs::create_dir_all(log_directory)
            .and_then(|()| File::options().create(true).append(true).open(&log_path))
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let log_offset = log.metadata()?.len();
        let mut command = Command::new(&command_line[0]);
        command
            .args(&command_line[1..])
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log);
        if kind == ProcessKind::StorageNode && cfg!(target_os = "linux") {
            // A terminal's SIGINT would stop it before its hosts have logged their deferred flow.
            command.process_group(0);
        }
        #[cfg(target_os = "linux")]
        // SAFETY: the closure makes one system call; it neither allocates nor takes a lock.
        unsafe {
            command.pre_exec(|| {
                Ok(rustix::process::set_parent_process_death_signal(Some(
                    Signal::TERM,
                ))?)
            });
        }
        let child = command
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        let process_id = child.id();
        self.processes.push(Process {
            kind,
            name,
            child,
            log_path,
            log_offset,
        });
        Ok(process_id)
    }

    /// Waits until a process exits, and describes why. It never returns once none is left.
    pub async fn wait_for_exit(&mut self) -> String {
        if self.processes.is_empty() {
            return std::future::pending().await;
        }
        let exits = self
            .processes
            .iter_mut()
            .map(|process| Box::pin(process.child.wait()));
        let (status, index, _) = select_all(exits).await;
        let process = self.processes.swap_remove(index);
        let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
        let cause = process
            .read_exit_error()
            .unwrap_or_else(|| format!("its log is {}", process.log_path.display()));
        format!("{} stopped ({status}): {cause}", process.name)
    }

    pub async fn stop_processes(mut self) {
        let hosts = (self.processes).extract_if(.., |process| process.kind == ProcessKind::Host);
        Self::stop_group(hosts.collect()).await;
        Self::stop_group(self.processes).await;
    }

    async fn stop_group(processes: Vec<Process>) {
        for process in &processes {
            if let Some(process_id) = process
                .child
                .id()
                .and_then(|id| Pid::from_raw(id.cast_signed()))
            {
                // If this fails, the process is killed at the deadline.
                let _ = kill_process(process_id, Signal::TERM);
            }
        }
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        for Process {
            name, mut child, ..
        } in processes
        {
            if timeout_at(deadline, child.wait()).await.is_err() {
                eprintln!(
                    "Sending SIGKILL to {name}, which did not stop within {SHUTDOWN_TIMEOUT:?}."
                );
                let _ = child.kill().await;
            }
        }
    }
}
