//! One child process that runs a node.
//!
//! Invariant: a process is killed and reaped when its handle is dropped, and signals go only to
//! processes that have not been reaped.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdin, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde::Serialize;
use zinc_flux_workload::Observation;

use crate::framing::drain_messages;
use crate::node::NodeSettings;
use crate::shared_ring::RingReader;

pub struct NodeProcess {
    child: Child,
    input: ChildStdin,
    output: RingReader,
    output_buffer: Vec<u8>,
}

impl NodeProcess {
    /// Starts a node whose log is appended to `log_path`, with an output ring of `ring_bytes`.
    pub fn spawn(
        executable: &Path,
        settings: &NodeSettings,
        log_path: &Path,
        ring_bytes: usize,
    ) -> io::Result<Self> {
        let (output, ring_file) = RingReader::create(ring_bytes)?;
        let mut child = Command::new(executable)
            .arg("node")
            .stdin(Stdio::piped())
            .stdout(ring_file)
            .stderr(File::options().append(true).create(true).open(log_path)?)
            // Ctrl-C then reaches only the parent, which stops the nodes and removes their data.
            .process_group(0)
            .spawn()?;
        let mut process = Self {
            input: child.stdin.take().expect("stdin is piped"),
            output,
            child,
            output_buffer: Vec::new(),
        };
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

    /// Blocks until the process is suspended or has exited, without reaping it.
    pub fn wait_until_suspended(&self) -> io::Result<()> {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        Ok(waitid(WaitId::Pid(Pid::from_child(&self.child)), options).map(drop)?)
    }

    /// Appends the available observations. Returns whether the process has exited.
    pub fn read_observations(&mut self, observations: &mut Vec<Observation>) -> io::Result<bool> {
        let has_exited = self.child.try_wait()?.is_some();
        self.output.read_available(&mut self.output_buffer);
        drain_messages(&mut self.output_buffer, |observation| {
            observations.push(observation)
        })?;
        Ok(has_exited)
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
