//! One node whose state machines hash their entries, and the checker that all nodes share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_replication::{GroupEvent, GroupId, NodeId, Replication, ReplicationConfig};
use zinc_flux_storage::{SimulatedFileSystem, StorageConfig, WalWriter, WriteBatch};

/// Asserts that replicas agree on every state and that each term has one leader.
#[derive(Default)]
pub struct Checker {
    hashes: BTreeMap<GroupId, BTreeMap<u64, u64>>,
    leaders: BTreeMap<(GroupId, u64), NodeId>,
    pub read_count: u64,
    /// What each snapshot holds after the state.
    pub snapshot_padding: Vec<u8>,
}

impl Checker {
    pub fn get_commit_index(&self, group: GroupId) -> u64 {
        self.hashes
            .get(&group)
            .and_then(|hashes| hashes.keys().last())
            .copied()
            .unwrap_or(0)
    }

    fn check_state(&mut self, group: GroupId, state: State) {
        let expected = *self
            .hashes
            .entry(group)
            .or_default()
            .entry(state.index)
            .or_insert(state.hash);
        assert_eq!(
            state.hash, expected,
            "group {group} diverges at index {}",
            state.index
        );
    }
}

#[derive(Clone, Copy)]
struct State {
    index: u64,
    hash: u64,
}

pub fn encode_integer(value: u64) -> Bytes {
    Bytes::copy_from_slice(&value.to_le_bytes())
}

fn decode_integer(data: &[u8]) -> u64 {
    u64::from_le_bytes(data.try_into().unwrap())
}

pub struct Process {
    pub replication: Replication,
    pub writer: WalWriter,
    /// The batch being synced, and the time at which the sync ends.
    pub sync: Option<(Duration, WriteBatch)>,
    pub is_superseded: bool,
    node_id: NodeId,
    states: BTreeMap<GroupId, State>,
}

impl Process {
    pub fn start(config: ReplicationConfig, disk: &SimulatedFileSystem, now: Duration) -> Self {
        let node_id = config.node_id;
        let storage_config = StorageConfig {
            wal_max_bytes: 256 << 10,
            min_segment_bytes: 64 << 10,
            ..StorageConfig::new(1, node_id.0)
        };
        let (wal, writer, recovered) =
            zinc_flux_storage::open(Arc::new(disk.clone()), storage_config).unwrap();
        let replication = Replication::new(config, wal, recovered, now).unwrap();
        Self {
            replication,
            writer,
            sync: None,
            is_superseded: false,
            node_id,
            states: BTreeMap::new(),
        }
    }

    pub fn run(&mut self, now: Duration, checker: &mut Checker) {
        loop {
            self.replication.process(now);
            while let Some(event) = self.replication.poll_event() {
                self.handle_event(event, checker);
            }
            if !self.replication.has_pending_work() {
                break;
            }
        }
    }

    fn handle_event(&mut self, event: GroupEvent, checker: &mut Checker) {
        match event {
            GroupEvent::StateLoaded { group, index, data } => {
                assert!(index == 1 || data[16..] == checker.snapshot_padding);
                self.states.insert(
                    group,
                    State {
                        index: decode_integer(&data[..8]),
                        hash: decode_integer(&data[8..16]),
                    },
                );
                checker.check_state(group, self.states[&group]);
            }
            GroupEvent::Committed { group, id, data } => {
                let state = self.states.get_mut(&group).unwrap();
                assert!(id.index > state.index);
                *state = State {
                    index: id.index,
                    hash: state
                        .hash
                        .wrapping_mul(31)
                        .wrapping_add(decode_integer(&data)),
                };
                checker.check_state(group, *state);
            }
            GroupEvent::LeadershipAcquired { group, term } => {
                assert_eq!(
                    checker.leaders.insert((group, term), self.node_id),
                    None,
                    "group {group}, term {term}"
                );
                if checker
                    .leaders
                    .range((group, term + 1)..(group, u64::MAX))
                    .next()
                    .is_none()
                {
                    assert!(
                        self.states[&group].index >= checker.get_commit_index(group),
                        "group {group} lost an entry"
                    );
                }
            }
            GroupEvent::ReadReady {
                group,
                token: min_index,
            } => {
                assert!(
                    self.states[&group].index >= min_index,
                    "group {group} served a stale read"
                );
                checker.read_count += 1;
            }
            GroupEvent::SnapshotRequested { request } => {
                let State { index, hash } = self.states[&request.group];
                let state = [index.to_le_bytes(), hash.to_le_bytes()];
                let data = [state.as_flattened(), &checker.snapshot_padding]
                    .concat()
                    .into();
                self.replication.provide_snapshot(request, data);
            }
            GroupEvent::ReplicaRemoved { group } => assert!(self.states.remove(&group).is_some()),
            GroupEvent::IdentitySuperseded { .. } => self.is_superseded = true,
            GroupEvent::LeadershipLost { .. } | GroupEvent::RouteChanged { .. } => {}
        }
    }
}
