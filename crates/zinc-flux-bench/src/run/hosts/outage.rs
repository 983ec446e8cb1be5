//! Observes when the faults that an operator injects really begin and end, with UDP echoes.
//!
//! Invariant: an outage starts at the send time of the last answered probe and ends at that of the
//! last unanswered one. Neither is later than the real event, so no recovery time is understated.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use zinc_flux_workload::Observation;
use zinc_flux_workload::file::FaultKind;
use zinc_flux_workload::history::{FaultObservation, to_microseconds};

use super::coordinator::{is_peer_allowed, resolve_hosts};
use crate::arguments::RunArguments;
use crate::clock::RunClock;
use crate::run::progress::RunState;

/// The time between two probes that one host receives.
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// A shorter silence is packet loss or scheduling delay.
const MIN_OUTAGE_US: u64 = 300_000;
/// The silence that proves a fault without an end.
const PERMANENT_OUTAGE_US: u64 = 2_000_000;
/// Probing stops this long after the scheduled end of a fault.
pub const PROBE_TIMEOUT_US: u64 = 15_000_000;

/// Answers the other hosts' probes, and probes the targets of faults.
pub struct OutageObserver {
    state: Arc<RunState>,
    hosts: Vec<String>,
    base_port: u16,
    listen_ip: IpAddr,
}

impl OutageObserver {
    /// Starts to answer probes on `listen_ip`.
    pub fn start(
        state: Arc<RunState>,
        arguments: &RunArguments,
        listen_ip: IpAddr,
    ) -> anyhow::Result<Self> {
        let observer = Self {
            state,
            hosts: arguments.hosts.clone(),
            base_port: arguments.base_port,
            listen_ip,
        };
        let address = SocketAddr::new(listen_ip, observer.get_port(observer.state.host_index));
        let socket = UdpSocket::bind(address)
            .with_context(|| format!("cannot listen on UDP {address} (--base-port)"))?;
        let allowed_ips = resolve_hosts(&arguments.hosts)?;
        thread::spawn(move || answer_probes(&socket, &allowed_ips));
        Ok(observer)
    }

    fn get_port(&self, host_index: u32) -> u16 {
        self.base_port.wrapping_add(host_index as u16)
    }

    /// Starts this host's probes for `fault`, which is due now.
    ///
    /// A partition reaches each host at another time, so every host is paired with one on the other
    /// side. For other faults, host 0 probes the targets.
    pub fn observe_fault(&self, fault: &FaultObservation, clock: RunClock) -> anyhow::Result<()> {
        let (plan, host_count) = (&self.state.plan, self.state.host_count);
        let is_target = |host: &u32| {
            let mut nodes = fault.nodes.iter();
            nodes.any(|&node| plan.get_host_index(node, host_count) == *host)
        };
        let (targets, mut probers): (Vec<_>, Vec<_>) = (0..host_count).partition(is_target);
        match plan.workload.faults[fault.fault_index].kind {
            FaultKind::Partition { .. } => {}
            FaultKind::PowerLoss { .. } | FaultKind::MachineLoss {} => probers.truncate(1),
            _ => return Ok(()),
        }
        let pairs = (probers.iter().cycle().zip(targets.iter().cycle()))
            .take(probers.len().max(targets.len()));
        for (_, &target) in pairs.filter(|(prober, _)| **prober == self.state.host_index) {
            let host = self.hosts[target as usize].as_str();
            let address = ((host, self.get_port(target)).to_socket_addrs()?)
                .find(|address| address.is_ipv4() == self.listen_ip.is_ipv4())
                .with_context(|| format!("{host:?} in --hosts has another IP version"))?;
            let prober = Prober {
                socket: UdpSocket::bind((self.listen_ip, 0))?,
                address,
                interval: PROBE_INTERVAL * probers.len().div_ceil(targets.len()) as u32,
                clock,
            };
            let (state, fault) = (self.state.clone(), fault.clone());
            thread::spawn(move || {
                let observation = prober.measure_outage(&fault).unwrap_or_else(|error| {
                    Some(Observation::Error(format!(
                        "cannot probe {address}: {error}"
                    )))
                });
                state.record_observations(observation);
            });
        }
        Ok(())
    }
}

fn answer_probes(socket: &UdpSocket, allowed_ips: &BTreeSet<IpAddr>) {
    let mut probe = [0; size_of::<u64>()];
    while let Ok((length, peer)) = socket.recv_from(&mut probe) {
        if is_peer_allowed(allowed_ips, peer.ip().to_canonical()) {
            // A firewall rule fails the send, which is the outage to be observed.
            let _ = socket.send_to(&probe[..length], peer);
        }
    }
}

struct Prober {
    socket: UdpSocket,
    address: SocketAddr,
    interval: Duration,
    clock: RunClock,
}

impl Prober {
    /// Probes until the outage is known. Each probe holds its send time.
    fn measure_outage(&self, fault: &FaultObservation) -> io::Result<Option<Observation>> {
        self.socket.set_nonblocking(true)?;
        let mut probes = Vec::new();
        loop {
            let send_us = to_microseconds(self.clock.get_time());
            if send_us > fault.end_us + PROBE_TIMEOUT_US {
                return Ok(None);
            }
            probes.push((send_us, false));
            // A failed send is an unanswered probe.
            let _ = self.socket.send_to(&send_us.to_le_bytes(), self.address);
            thread::sleep(self.interval);
            let mut reply = [0; size_of::<u64>()];
            while self.socket.recv(&mut reply).is_ok() {
                if let Ok(index) = probes.binary_search(&(u64::from_le_bytes(reply), false)) {
                    probes[index].1 = true;
                }
            }
            if let Some((start_us, end_us)) = find_outage(fault, &probes) {
                return Ok(Some(Observation::Outage(FaultObservation {
                    start_us,
                    end_us,
                    ..fault.clone()
                })));
            }
        }
    }
}

/// Returns the start and end of the first silence that lasted at least half as long as `fault`.
/// `probes` holds each send time, and whether that probe was answered.
fn find_outage(fault: &FaultObservation, probes: &[(u64, bool)]) -> Option<(u64, u64)> {
    let duration_us = fault.end_us - fault.start_us;
    let (mut answered_us, mut unanswered_us) = (fault.start_us, 0);
    for &(send_us, is_answered) in probes {
        if !is_answered {
            unanswered_us = send_us;
        } else if duration_us > 0
            && unanswered_us >= answered_us + MIN_OUTAGE_US.max(duration_us / 2)
        {
            return Some((answered_us, unanswered_us));
        } else {
            answered_us = send_us;
        }
    }
    (duration_us == 0 && unanswered_us >= answered_us + PERMANENT_OUTAGE_US)
        .then_some((answered_us, answered_us))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_silence_that_matches_the_fault() {
        const STEP_US: u64 = 500_000;
        for (step_count, answers, expected) in [
            (4, "++-++----+", Some((4, 8))),
            (4, "---+", Some((0, 2))),
            (4, "++------", None),
            (4, "++++++++", None),
            (0, "+--+----", Some((3, 3))),
            (0, "+--+---", None),
        ] {
            let fault = FaultObservation {
                fault_index: 0,
                nodes: Vec::new(),
                start_us: 0,
                end_us: step_count * STEP_US,
            };
            let probes: Vec<_> = ((0..).zip(answers.chars()))
                .map(|(index, answer)| (index * STEP_US, answer == '+'))
                .collect();
            let expected = expected.map(|(start, end)| (start * STEP_US, end * STEP_US));
            assert_eq!(find_outage(&fault, &probes), expected, "{answers}");
        }
    }
}
