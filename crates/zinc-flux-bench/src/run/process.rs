//! One child process that runs a node.
//!
//! Invariant: a process is killed and reaped when its handle is dropped, and signals go only to
//! processes that have not been reaped.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdin, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde::Serialize;
use zinc_flux_workload::{Observation, StealPauses};

use crate::clock::RunClock;
use crate::framing::drain_messages;
use crate::node::NodeSettings;
use crate::shared_ring::RingReader;

/// A child and the reasons for which it is suspended.
struct SuspendableChild {
    child: Child,
    /// Whether a fault other than `cpu_steal` keeps it suspended.
    is_paused: bool,
    /// The number of `cpu_steal` faults that are in a pause.
    steal_count: usize,
}

impl SuspendableChild {
    fn send_signal(&mut self, signal: Signal) -> io::Result<()> {
        let stays_suspended = signal == Signal::CONT && (self.is_paused || self.steal_count > 0);
        if !stays_suspended && self.child.try_wait()?.is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }
}

fn lock_child(child: &Mutex<SuspendableChild>) -> MutexGuard<'_, SuspendableChild> {
    child.lock().expect("no thread panics with the lock")
}

/// Suspends `child` during each of `pauses`, until they end or its handle is dropped.
fn run_pauses(
    child: &Weak<Mutex<SuspendableChild>>,
    pauses: StealPauses,
    clock: RunClock,
) -> io::Result<()> {
    for pause in pauses.filter(|pause| !clock.has_reached(pause.end)) {
        thread::sleep(clock.get_delay(pause.start));
        let Some(child) = child.upgrade() else { break };
        lock_child(&child).steal_count += 1;
        lock_child(&child).send_signal(Signal::STOP)?;
        thread::sleep(clock.get_delay(pause.end));
        lock_child(&child).steal_count -= 1;
        lock_child(&child).send_signal(Signal::CONT)?;
    }
    Ok(())
}

pub struct NodeProcess {
    child: Arc<Mutex<SuspendableChild>>,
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
            child: Arc::new(Mutex::new(SuspendableChild {
                child,
                is_paused: false,
                steal_count: 0,
            })),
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
        let mut child = lock_child(&self.child);
        child.is_paused = signal == Signal::STOP || (child.is_paused && signal != Signal::CONT);
        child.send_signal(signal)
    }

    /// Suspends the process during each of `pauses` that has not ended. A separate thread does so,
    /// because the supervisor's other work would lengthen them.
    pub fn steal_cpu(&self, pauses: StealPauses, clock: RunClock) {
        let child = Arc::downgrade(&self.child);
        thread::spawn(move || {
            run_pauses(&child, pauses, clock).expect("a child that is not reaped takes signals")
        });
    }

    /// Blocks until the process is suspended or has exited.
    pub fn wait_until_suspended(&self) -> io::Result<()> {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let child = &mut lock_child(&self.child).child;
        if child.try_wait()?.is_none() {
            waitid(WaitId::Pid(Pid::from_child(child)), options)?;
        }
        Ok(())
    }

    /// Appends the available observations. Returns whether the process has exited.
    pub fn read_observations(&mut self, observations: &mut Vec<Observation>) -> io::Result<bool> {
        let has_exited = lock_child(&self.child).child.try_wait()?.is_some();
        self.output.read_available(&mut self.output_buffer);
        drain_messages(&mut self.output_buffer, |observation| {
            observations.push(observation)
        })?;
        Ok(has_exited)
    }

    /// Kills the process unless it has exited, and appends its remaining observations.
    pub fn reap_process(mut self, observations: &mut Vec<Observation>) -> io::Result<ExitStatus> {
        let status = self.kill_and_wait()?;
        self.read_observations(observations)?;
        Ok(status)
    }

    fn kill_and_wait(&self) -> io::Result<ExitStatus> {
        let child = &mut lock_child(&self.child).child;
        child.kill().and_then(|()| child.wait())
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        if let Err(error) = self.kill_and_wait() {
            let process_id = lock_child(&self.child).child.id();
            eprintln!("cannot stop node process {process_id}: {error}");
        }
    }
}
