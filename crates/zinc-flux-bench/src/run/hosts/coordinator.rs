//! Host 0's side of the exchange.
//!
//! Invariant: only addresses of `--hosts` are served, each upload is recorded once, and a host that
//! did not deliver all its observations is recorded as truncated.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use zinc_flux::Tuning;
use zinc_flux_workload::{Observation, Report};

use super::{
    Hello, HostRequest, HostResponse, SOCKET_TIMEOUT, calculate_settings_checksum,
    get_upload_interval,
};
use crate::arguments::RunArguments;
use crate::clock::get_host_time_us;
use crate::framing::{read_message, write_message};
use crate::run::directory::ClusterIdentity;
use crate::run::progress::RunState;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

struct RemoteHost {
    session_id: u64,
    last_sequence: u64,
    last_contact: Instant,
    flushed_barrier_count: u64,
    are_players_done: bool,
    has_uploaded_all: bool,
    has_report: bool,
}

/// Serves the other hosts of a run; there may be none.
pub struct Coordinator {
    state: Arc<RunState>,
    identity: ClusterIdentity,
    settings_checksum: u32,
    hosts: Mutex<BTreeMap<u32, RemoteHost>>,
    report: OnceLock<String>,
}

impl Coordinator {
    /// Starts to listen on `listen_ip` if the run has several hosts.
    pub fn start(
        state: Arc<RunState>,
        identity: ClusterIdentity,
        tuning: Tuning,
        arguments: &RunArguments,
        listen_ip: IpAddr,
    ) -> anyhow::Result<Arc<Self>> {
        let settings_checksum = calculate_settings_checksum(&state.plan, tuning, arguments);
        let coordinator = Arc::new(Self {
            state,
            identity,
            settings_checksum,
            hosts: Mutex::default(),
            report: OnceLock::new(),
        });
        if arguments.get_host_count() > 1 {
            let allowed_ips = resolve_hosts(&arguments.hosts[1..])?;
            let address = SocketAddr::new(listen_ip, arguments.base_port);
            let listener = TcpListener::bind(address)
                .with_context(|| format!("cannot listen on {address} (--base-port)"))?;
            let coordinator = coordinator.clone();
            thread::spawn(move || coordinator.accept_connections(&listener, &allowed_ips));
        }
        Ok(coordinator)
    }

    fn lock_hosts(&self) -> MutexGuard<'_, BTreeMap<u32, RemoteHost>> {
        self.hosts.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns whether every host satisfies `condition` or has been silent for too long.
    fn check_live_hosts(&self, condition: fn(&RemoteHost) -> bool) -> bool {
        (self.lock_hosts().values()).all(|host| condition(host) || self.is_silent(host))
    }

    fn is_silent(&self, host: &RemoteHost) -> bool {
        host.last_contact.elapsed()
            > 2 * SOCKET_TIMEOUT + get_upload_interval(self.state.host_count)
    }

    /// Returns whether every other host has uploaded what it observed before `barrier_count`
    /// barriers. A silent host may only be cut off, so it is exempt only if it is in `lost_hosts`.
    pub fn has_flushed(&self, barrier_count: u64, lost_hosts: &BTreeSet<u32>) -> bool {
        self.lock_hosts().iter().all(|(index, host)| {
            host.flushed_barrier_count >= barrier_count
                || (lost_hosts.contains(index) && self.is_silent(host))
        })
    }

    fn wait_for_live_hosts(&self, condition: fn(&RemoteHost) -> bool) {
        while !self.check_live_hosts(condition) {
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn record_truncation(&self, host_index: u32) {
        self.state.record_observations([Observation::Truncated {
            host_index,
            host_count: self.state.host_count,
        }]);
    }

    fn record_truncations(&self, is_complete: fn(&RemoteHost) -> bool) {
        self.lock_hosts()
            .iter()
            .filter(|(_, host)| !is_complete(host))
            .for_each(|(&index, _)| self.record_truncation(index));
    }

    /// Returns whether no other host will record a further reply that the checker relies on.
    pub fn poll_players_done(&self) -> bool {
        let are_done = self.check_live_hosts(|host| host.are_players_done);
        if are_done {
            self.record_truncations(|host| host.are_players_done);
        }
        are_done
    }

    /// Waits for the last upload of every live host.
    pub fn collect_last_uploads(&self) {
        self.wait_for_live_hosts(|host| host.has_uploaded_all);
        self.record_truncations(|host| host.has_uploaded_all);
    }

    /// Waits until every live host has received `report`.
    pub fn distribute_report(&self, report: &Report) -> anyhow::Result<()> {
        let _ = self.report.set(serde_json::to_string(report)?);
        self.wait_for_live_hosts(|host| host.has_report);
        Ok(())
    }

    fn accept_connections(self: Arc<Self>, listener: &TcpListener, allowed_ips: &BTreeSet<IpAddr>) {
        loop {
            match listener.accept() {
                Ok((stream, peer)) if is_peer_allowed(allowed_ips, peer.ip().to_canonical()) => {
                    let coordinator = self.clone();
                    // The other host reconnects after an error.
                    thread::spawn(move || coordinator.serve_connection(&stream));
                }
                Ok((_, peer)) => {
                    eprintln!("refused a connection from {peer}, which is not in --hosts")
                }
                Err(error) => {
                    eprintln!("cannot accept a connection from another host: {error}");
                    thread::sleep(SOCKET_TIMEOUT);
                }
            }
        }
    }

    fn serve_connection(&self, stream: &TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(
            SOCKET_TIMEOUT + get_upload_interval(self.state.host_count),
        ))?;
        let HostRequest::Hello(hello) = read_message(stream)? else {
            return Ok(());
        };
        // A host that has begun the next run retries until that run's host 0 listens.
        let has_begun_next_run =
            |host: &RemoteHost| host.has_report && host.session_id != hello.session_id;
        if (self.lock_hosts().get(&hello.host_index)).is_some_and(has_begun_next_run) {
            return Ok(());
        }
        if hello.settings_checksum != self.settings_checksum {
            let reason = "the version, workload, --set, --tuning, --hosts or --external-faults differs from host 0's";
            return write_message(stream, &HostResponse::Refused(reason.to_owned()));
        }
        self.register_session(hello);
        write_message(stream, &HostResponse::Identity(self.identity.clone()))?;
        while let Some(response) = self.handle_request(hello, read_message(stream)?) {
            write_message(stream, &response)?;
            if let HostResponse::Report(Some(_)) = response {
                self.lock_hosts()
                    .entry(hello.host_index)
                    .and_modify(|host| host.has_report = true);
            }
        }
        Ok(())
    }

    fn register_session(
        &self,
        Hello {
            host_index,
            session_id,
            ..
        }: Hello,
    ) {
        let mut hosts = self.lock_hosts();
        match hosts.get(&host_index) {
            Some(host) if host.session_id == session_id => return,
            Some(_) => self.record_truncation(host_index),
            None => {}
        }
        let host = RemoteHost {
            session_id,
            last_sequence: 0,
            last_contact: Instant::now(),
            flushed_barrier_count: 0,
            are_players_done: false,
            has_uploaded_all: false,
            has_report: false,
        };
        hosts.insert(host_index, host);
    }

    /// Returns `None` to close the connection.
    fn handle_request(&self, hello: Hello, request: HostRequest) -> Option<HostResponse> {
        let mut hosts = self.lock_hosts();
        let host = hosts
            .get_mut(&hello.host_index)
            .filter(|host| host.session_id == hello.session_id)?;
        host.last_contact = Instant::now();
        match request {
            HostRequest::Hello(_) => None,
            HostRequest::GetProgress => Some(HostResponse::Progress {
                progress: self.state.lock_progress().clone(),
                host_time_us: get_host_time_us(),
            }),
            HostRequest::Upload {
                sequence,
                observations,
                flushed_barrier_count,
                are_players_done,
                is_last,
            } => {
                if sequence > host.last_sequence {
                    self.state.record_observations(observations);
                    host.flushed_barrier_count = flushed_barrier_count;
                    (
                        host.last_sequence,
                        host.are_players_done,
                        host.has_uploaded_all,
                    ) = (sequence, are_players_done, is_last);
                }
                Some(HostResponse::Received)
            }
            HostRequest::GetReport => Some(HostResponse::Report(self.report.get().cloned())),
        }
    }
}

/// A host with a loopback address may connect from any loopback address.
pub(super) fn is_peer_allowed(allowed_ips: &BTreeSet<IpAddr>, ip: IpAddr) -> bool {
    allowed_ips.contains(&ip) || (ip.is_loopback() && allowed_ips.iter().any(IpAddr::is_loopback))
}

pub(super) fn resolve_hosts(hosts: &[String]) -> anyhow::Result<BTreeSet<IpAddr>> {
    let mut ips = BTreeSet::new();
    for host in hosts {
        let addresses = (host.as_str(), 0)
            .to_socket_addrs()
            .with_context(|| format!("cannot resolve {host:?} in --hosts"))?;
        ips.extend(addresses.map(|address| address.ip()));
    }
    Ok(ips)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serves_loopback_only_if_a_host_uses_it() {
        for (host, peer, expected) in [
            ("192.0.2.1", "192.0.2.1", true),
            ("192.0.2.1", "192.0.2.2", false),
            ("192.0.2.1", "127.0.0.1", false),
            ("127.0.0.2", "127.0.0.1", true),
        ] {
            let allowed_ips = BTreeSet::from([host.parse().unwrap()]);
            assert_eq!(
                is_peer_allowed(&allowed_ips, peer.parse().unwrap()),
                expected,
                "{host}, {peer}"
            );
        }
    }
}
