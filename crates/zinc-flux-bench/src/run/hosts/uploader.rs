//! The side of the exchange of every host but host 0.
//!
//! Invariant: an upload is repeated until it is acknowledged, so a partition delays observations
//! but loses none. The host gives up once the coordinator is silent for longer than the whole run.

use std::io;
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use zinc_flux::Tuning;
use zinc_flux_workload::Report;

use super::clock_offset::OffsetEstimator;
use super::{
    Hello, HostRequest, HostResponse, SOCKET_TIMEOUT, calculate_settings_checksum,
    get_upload_interval,
};
use crate::arguments::RunArguments;
use crate::clock::{RunClock, get_host_time_us};
use crate::framing::{read_message, write_message};
use crate::run::directory::ClusterIdentity;
use crate::run::progress::{Progress, RunState};

const MAX_UPLOAD_OBSERVATION_COUNT: usize = 20_000;

/// The connection of one host to the coordinator.
pub struct Uploader {
    state: Arc<RunState>,
    addresses: Vec<SocketAddr>,
    hello: Hello,
    contact_timeout: Duration,
    stream: Option<TcpStream>,
    identity: Option<ClusterIdentity>,
    offset: OffsetEstimator,
    /// The coordinator's run time minus this host's, which grows as their clocks drift.
    run_time_correction_us: i64,
    upload_count: u64,
}

impl Uploader {
    /// Waits for the coordinator, and returns the identity of its cluster.
    pub fn connect(
        state: Arc<RunState>,
        tuning: Tuning,
        arguments: &RunArguments,
    ) -> anyhow::Result<(Self, ClusterIdentity)> {
        let host = arguments.hosts[0].as_str();
        let addresses = (host, arguments.base_port)
            .to_socket_addrs()
            .with_context(|| format!("cannot resolve {host:?} in --hosts"))?;
        let mut uploader = Self {
            addresses: addresses.collect(),
            hello: Hello {
                host_index: state.host_index,
                session_id: fastrand::u64(..),
                settings_checksum: calculate_settings_checksum(&state.plan, tuning, arguments),
            },
            contact_timeout: Duration::from_secs(arguments.start_timeout_s.into()),
            state,
            stream: None,
            identity: None,
            offset: OffsetEstimator::default(),
            run_time_correction_us: 0,
            upload_count: 0,
        };
        uploader.update_progress()?;
        uploader.contact_timeout = uploader.state.drain_deadline + 6 * SOCKET_TIMEOUT;
        let identity = uploader
            .identity
            .clone()
            .expect("a connection has been opened");
        Ok((uploader, identity))
    }

    /// Uploads observations until this host's nodes have stopped, and returns the merged report.
    pub fn run_exchange(mut self) -> anyhow::Result<Report> {
        let interval = get_upload_interval(self.state.host_count);
        loop {
            self.update_progress()?;
            if self.upload_observations()? {
                break;
            }
            thread::sleep(interval);
        }
        loop {
            match self.send_request(&HostRequest::GetReport)? {
                (HostResponse::Report(Some(report)), _) => {
                    return Ok(serde_json::from_str(&report)?);
                }
                _ => thread::sleep(interval),
            }
        }
    }

    fn update_progress(&mut self) -> anyhow::Result<()> {
        let (
            HostResponse::Progress {
                progress,
                host_time_us,
            },
            send_us,
        ) = self.send_request(&HostRequest::GetProgress)?
        else {
            bail!("host 0 sent an unexpected response to GetProgress");
        };
        self.offset
            .add_exchange(send_us, host_time_us, get_host_time_us());
        let mut local_progress = self.state.lock_progress();
        if let Some(remote_clock) = progress.clock {
            let origin_us = remote_clock.origin_us - self.offset.get_offset_us();
            self.run_time_correction_us = local_progress
                .clock
                .get_or_insert(RunClock { origin_us })
                .origin_us
                - origin_us;
        }
        *local_progress = Progress {
            clock: local_progress.clock,
            ..progress
        };
        Ok(())
    }

    /// Returns whether the last observation of this host has been uploaded.
    fn upload_observations(&mut self) -> anyhow::Result<bool> {
        // The flags are read first, so that they cover only observations that are already queued.
        let are_players_done = self.state.are_local_players_done.load(Ordering::SeqCst);
        let flushed_barrier_count = self.state.flushed_barrier_count.load(Ordering::SeqCst);
        let is_last = self.state.are_local_nodes_stopped.load(Ordering::SeqCst);
        let mut queue = self.state.take_batches().into_iter().flatten().peekable();
        loop {
            let mut observations: Vec<_> =
                queue.by_ref().take(MAX_UPLOAD_OBSERVATION_COUNT).collect();
            for observation in &mut observations {
                // Zero stands for any time before the run.
                observation.convert_times(|time_us| {
                    if time_us == 0 {
                        0
                    } else {
                        time_us.saturating_add_signed(self.run_time_correction_us)
                    }
                });
            }
            let is_complete = queue.peek().is_none();
            self.upload_count += 1;
            self.send_request(&HostRequest::Upload {
                sequence: self.upload_count,
                observations,
                flushed_barrier_count: if is_complete {
                    flushed_barrier_count
                } else {
                    0
                },
                are_players_done: are_players_done && is_complete,
                is_last: is_last && is_complete,
            })?;
            if is_complete {
                return Ok(is_last);
            }
        }
    }

    /// Sends `request` until it is answered. Returns the response and the time of the last attempt.
    fn send_request(&mut self, request: &HostRequest) -> anyhow::Result<(HostResponse, i64)> {
        let start_time = Instant::now();
        loop {
            self.state.check_interruption()?;
            match self.attempt_request(request) {
                Ok(result) => return Ok(result),
                Err(error)
                    if error.is::<io::Error>() && start_time.elapsed() < self.contact_timeout =>
                {
                    thread::sleep(get_upload_interval(self.state.host_count));
                }
                Err(error) => {
                    return Err(error.context(format!(
                        "cannot exchange observations with host 0 at {:?}",
                        self.addresses
                    )));
                }
            }
        }
    }

    fn attempt_request(&mut self, request: &HostRequest) -> anyhow::Result<(HostResponse, i64)> {
        let stream = self
            .stream
            .take()
            .map_or_else(|| self.open_connection(), Ok)?;
        let send_us = get_host_time_us();
        write_message(&stream, request)?;
        let response = read_message(&stream)?;
        self.stream = Some(stream);
        Ok((response, send_us))
    }

    fn open_connection(&mut self) -> anyhow::Result<TcpStream> {
        // A name may resolve to addresses on which the coordinator does not listen.
        self.addresses.rotate_left(1);
        let stream = TcpStream::connect_timeout(&self.addresses[0], SOCKET_TIMEOUT)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        stream.set_write_timeout(Some(SOCKET_TIMEOUT))?;
        write_message(&stream, &HostRequest::Hello(self.hello))?;
        match read_message(&stream)? {
            HostResponse::Identity(identity)
                if *self.identity.get_or_insert_with(|| identity.clone()) == identity =>
            {
                Ok(stream)
            }
            HostResponse::Refused(reason) => bail!(reason),
            _ => bail!("host 0 has started another run"),
        }
    }
}
