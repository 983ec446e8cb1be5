//! The remote hosts that the directory's leader knows, and the delivery of their assignments.
//!
//! Invariant: each session is sent its host's complete assignment, once and then after every change.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;

use crate::context::Context;
use crate::control::placement::HostInput;
use crate::host_sessions::SessionId;
use crate::message::host::{HostAssignment, OfferRank, StorageMessage};
use crate::message::{HostDescriptor, HostId};

/// A fleet counts as starting until no host has connected for this long, or at most for the maximum.
const START_QUIET_PERIOD: Duration = Duration::from_millis(200);
const MAX_START_DURATION: Duration = Duration::from_secs(2);

struct KnownHost {
    descriptor: HostDescriptor,
    session: SessionId,
    is_draining: bool,
    avoidance_end_time: Duration,
    /// What the session has been sent, or will be sent next.
    regions: Option<Vec<(RegionId, OfferRank)>>,
}

pub(super) struct HostRegistry {
    term: u64,
    hosts: BTreeMap<HostId, KnownHost>,
    /// The revision of the node's sessions that `hosts` reflects.
    revision: u64,
    /// When the first of the present hosts connected, and the latest.
    first_join_time: Duration,
    last_join_time: Duration,
    /// The hosts of the current round, which include holders without a session.
    planned_hosts: Vec<HostId>,
    indexes: FxHashMap<HostId, usize>,
    unsent_hosts: Vec<HostId>,
}

impl HostRegistry {
    pub fn new(term: u64) -> Self {
        Self {
            term,
            hosts: BTreeMap::new(),
            revision: 0,
            first_join_time: Duration::ZERO,
            last_join_time: Duration::ZERO,
            planned_hosts: Vec::new(),
            indexes: FxHashMap::default(),
            unsent_hosts: Vec::new(),
        }
    }

    /// Follows the node's sessions. Returns whether they have changed.
    pub fn update_hosts(&mut self, context: &Context) -> bool {
        let (sessions, now) = (&context.host_sessions, context.now.monotonic);
        if std::mem::replace(&mut self.revision, sessions.revision) == sessions.revision {
            return false;
        }
        self.hosts
            .retain(|_, host| sessions.get_session(host.session).is_some());
        if self.hosts.values().all(|host| host.is_draining) {
            self.first_join_time = now;
        }
        for (id, session) in sessions.iter_sessions() {
            let host = self.hosts.entry(session.descriptor.id).or_insert_with(|| {
                self.last_join_time = now;
                KnownHost {
                    descriptor: session.descriptor.clone(),
                    session: id,
                    is_draining: false,
                    avoidance_end_time: Duration::ZERO,
                    regions: None,
                }
            });
            host.is_draining = session.is_draining;
        }
        true
    }

    pub fn is_empty(&self) -> bool {
        self.hosts.is_empty()
    }

    /// Iterates over the hosts, each with whether it drains.
    pub fn iter_hosts(&self) -> impl Iterator<Item = (&HostDescriptor, bool)> {
        (self.hosts.values()).map(|host| (&host.descriptor, host.is_draining))
    }

    pub fn is_growing_from_none(&self, now: Duration) -> bool {
        now < (self.last_join_time + START_QUIET_PERIOD)
            .min(self.first_join_time + MAX_START_DURATION)
    }

    pub fn is_eligible(&self, id: HostId) -> bool {
        self.hosts.get(&id).is_some_and(|host| !host.is_draining)
    }

    pub fn is_draining(&self, id: HostId) -> bool {
        self.hosts.get(&id).is_some_and(|host| host.is_draining)
    }

    pub fn avoid_host(&mut self, id: HostId, end_time: Duration) {
        if let Some(host) = self.hosts.get_mut(&id) {
            host.avoidance_end_time = host.avoidance_end_time.max(end_time);
        }
    }

    /// Returns the index of a host in the current round's planner.
    pub fn get_index(&mut self, id: HostId) -> usize {
        *self.indexes.entry(id).or_insert_with(|| {
            self.planned_hosts.push(id);
            self.planned_hosts.len() - 1
        })
    }

    pub fn get_id(&self, index: usize) -> HostId {
        self.planned_hosts[index]
    }

    /// Returns the planner's hosts: those that have an index already, and then the others.
    pub fn list_inputs(&mut self, now: Duration) -> Vec<HostInput> {
        for id in Vec::from_iter(self.hosts.keys().copied()) {
            self.get_index(id);
        }
        let newest_build = self.find_newest_build();
        let mut zone_indexes = FxHashMap::default();
        let inputs = self.planned_hosts.iter().map(|id| {
            let Some(host) = self.hosts.get(id) else {
                return HostInput::default();
            };
            let zone_count = zone_indexes.len();
            HostInput {
                core_count: host.descriptor.core_count,
                zone_index: (host.descriptor.zone.as_ref())
                    .map(|zone| *zone_indexes.entry(zone).or_insert(zone_count)),
                is_eligible: !host.is_draining,
                is_avoided: now < host.avoidance_end_time,
                is_outdated: Some(host.descriptor.build.as_str()) != newest_build,
            }
        });
        inputs.collect()
    }

    /// Labels have no order, so the newest build is the one whose first host connected last.
    fn find_newest_build(&self) -> Option<&str> {
        let mut first_sessions = BTreeMap::new();
        for host in self.hosts.values() {
            let session =
                (first_sessions.entry(host.descriptor.build.as_str())).or_insert(host.session);
            *session = host.session.min(*session);
        }
        let (build, _) = first_sessions
            .into_iter()
            .max_by_key(|&(_, session)| session)?;
        Some(build)
    }

    /// Ends a round with the regions of every host that has any.
    pub fn set_assignments(
        &mut self,
        mut assignments: BTreeMap<HostId, Vec<(RegionId, OfferRank)>>,
    ) {
        for (id, host) in &mut self.hosts {
            let regions = Some(assignments.remove(id).unwrap_or_default());
            if host.regions != regions {
                host.regions = regions;
                self.unsent_hosts.push(*id);
            }
        }
        self.planned_hosts.clear();
        self.indexes.clear();
    }

    pub fn send_assignments(&mut self, context: &mut Context) {
        for host in self
            .unsent_hosts
            .drain(..)
            .filter_map(|id| self.hosts.get(&id))
        {
            let message = StorageMessage::Assign(HostAssignment {
                term: self.term,
                regions: host.regions.clone().unwrap_or_default(),
            });
            context.host_sessions.send_message(host.session, &message);
        }
    }
}
