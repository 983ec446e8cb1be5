//! One child process that runs a node.
//!
//! Invariant: a process is killed and reaped when its handle is dropped, and signals go only to
//! processes that have not been reaped.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdin, ChildStdout, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use zinc_flux_workload::Observation;

use crate::framing::drain_messages;
use crate::node::NodeSettings;

pub struct NodeProcess {
    child: Child,
    input: ChildStdin,
    output: ChildStdout,
    output_buffer: Vec<u8>,
}

impl NodeProcess {
    /// Starts a node whose log is appended to `log_path`, with an output pipe of about `pipe_bytes`.
    pub fn spawn(
        executable: &Path,
        settings: &NodeSettings,
        log_path: &Path,
        pipe_bytes: usize,
    ) -> io::Result<Self> {
        let mut child = Command::new(executable)
            .arg("node")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::options().append(true).create(true).open(log_path)?)
            // Ctrl-C then reaches only the parent, which stops the nodes and removes their data.
            .process_group(0)
            .spawn()?;
        let mut process = Self {
            input: child.stdin.take().expect("stdin is piped"),
            output: child.stdout.take().expect("stdout is piped"),
            child,
            output_buffer: Vec::new(),
        };
        // Polling spares the node a wake-up of the reader in every tick.
        rustix::io::ioctl_fionbio(&process.output, true)?;
        resize_pipe(&process.output, pipe_bytes);
        process.send_input(settings)?;
        Ok(process)
    }

    /// Writes one line of input; a process that has exited ignores it.
    pub fn send_input(&mut self, message: &impl Serialize) -> io::Result<()> {
        match self
            .input
            .write_all((serde_json::to_string(message)? + "\n").as_bytes())
        {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            result => result,
        }
    }

    pub fn send_signal(&self, signal: Signal) -> io::Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }

    /// Appends the available observations. Returns whether the output has ended.
    pub fn read_observations(&mut self, observations: &mut Vec<Observation>) -> io::Result<bool> {
        let has_ended = match self.output.read_to_end(&mut self.output_buffer) {
            Ok(_) => true,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => false,
            Err(error) => return Err(error),
        };
        drain_messages(&mut self.output_buffer, |observation| {
            observations.push(observation)
        })?;
        Ok(has_ended)
    }

    /// Kills the process unless it has exited, and appends its remaining observations.
    pub fn reap_process(mut self, observations: &mut Vec<Observation>) -> io::Result<ExitStatus> {
        self.child.kill()?;
        let status = self.child.wait()?;
        self.read_observations(observations)?;
        Ok(status)
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        if let Err(error) = self.child.kill().and_then(|()| self.child.wait()) {
            eprintln!("cannot stop node process {}: {error}", self.child.id());
        }
    }
}

/// A refusal is harmless unless the default capacity fills between two polls.
fn resize_pipe(_pipe: &ChildStdout, _byte_count: usize) {
    #[cfg(target_os = "linux")]
    let _ = rustix::pipe::fcntl_setpipe_size(_pipe, _byte_count);
}
