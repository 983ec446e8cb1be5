//! One node whose state machines hash their entries, and the checker that all nodes share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_blob::{Blob, Snapshot};
use zinc_flux_replication::{
    DecodedState, GroupEvent, GroupId, NodeId, Replication, ReplicationConfig, StoreJob,
};
use zinc_flux_storage::{SimulatedFileSystem, StorageConfig, WalWriter, WriteBatch};

/// Asserts that replicas agree on every state and that each term has one leader.
#[derive(Default)]
pub struct Checker {
    hashes: BTreeMap<GroupId, BTreeMap<u64, u64>>,
    leaders: BTreeMap<(GroupId, u64), NodeId>,
    pub read_count: u64,
    /// What each snapshot holds after the state.
    pub snapshot_padding: Vec<u8>,
    /// The number of blobs in each snapshot. The first two change with the state.
    pub blob_count: u64,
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

pub const BLOB_BYTES: usize = 3000;

fn generate_blob(group: GroupId, state: State, number: u64) -> Blob {
    let version = if number < 2 { state.hash } else { 0 };
    let mut contents = vec![0; BLOB_BYTES];
    fastrand::Rng::with_seed(version ^ (u64::from(group.0) << 32 | number)).fill(&mut contents);
    Blob::new(contents.into())
}

/// Reads the first blob, like a state machine that keeps only a part of its state in memory.
fn decode_state(_: GroupId, snapshot: &Snapshot) -> Option<DecodedState> {
    let first_contents = snapshot.blobs.first()?.read().ok();
    Some(Box::new((snapshot.clone(), first_contents)))
}

pub struct Process {
    pub replication: Replication,
    pub writer: WalWriter,
    /// The batch being synced, and the time at which the sync ends.
    pub sync: Option<(Duration, WriteBatch)>,
    pub is_superseded: bool,
    /// The running jobs, each with the time at which it ends.
    pub jobs: Vec<(Duration, StoreJob)>,
    /// The blobs of each state that never change.
    pub constant_blobs: BTreeMap<GroupId, Vec<Blob>>,
    node_id: NodeId,
    states: BTreeMap<GroupId, State>,
}

impl Process {
    pub fn start(config: ReplicationConfig, disk: &SimulatedFileSystem, now: Duration) -> Self {
        let node_id = config.node_id;
        let storage_config = StorageConfig {
            wal_max_bytes: 256 << 10,
            min_segment_bytes: 64 << 10,
            max_pack_bytes: 20_000,
            min_garbage_bytes: 10_000,
            ..StorageConfig::new(1, node_id.0)
        };
        let (wal, writer, recovered) =
            zinc_flux_storage::open(Arc::new(disk.clone()), storage_config).unwrap();
        let config = ReplicationConfig {
            decode_state,
            ..config
        };
        let replication = Replication::new(config, wal, recovered, now).unwrap();
        Self {
            replication,
            writer,
            sync: None,
            is_superseded: false,
            jobs: Vec::new(),
            constant_blobs: BTreeMap::new(),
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
            GroupEvent::StateLoaded {
                group,
                index,
                data,
                decoded,
            } => {
                let (Snapshot { data, mut blobs }, first_contents): (_, Option<Bytes>) =
                    match decoded {
                        Some(decoded) => *decoded.downcast().unwrap(),
                        None => (data.into(), None),
                    };
                assert!(index == 1 || data[16..] == checker.snapshot_padding);
                self.states.insert(
                    group,
                    State {
                        index: decode_integer(&data[..8]),
                        hash: decode_integer(&data[8..16]),
                    },
                );
                let state = self.states[&group];
                checker.check_state(group, state);
                for (number, blob) in (0..).zip(&blobs) {
                    assert_eq!(*blob, generate_blob(group, state, number));
                }
                assert_eq!(first_contents.map(Blob::new).as_ref(), blobs.first());
                self.constant_blobs
                    .insert(group, blobs.split_off(blobs.len().min(2)));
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
                let generate_blob =
                    |number| generate_blob(request.group, State { index, hash }, number);
                let constant_blobs = self.constant_blobs.get_mut(&request.group).unwrap();
                constant_blobs.extend(
                    (2 + constant_blobs.len() as u64..checker.blob_count).map(generate_blob),
                );
                let changed_blobs = (0..checker.blob_count.min(2)).map(generate_blob);
                let blobs = changed_blobs.chain(constant_blobs.clone()).collect();
                (self.replication).provide_snapshot(request, Snapshot { data, blobs });
            }
            GroupEvent::ReplicaRemoved { group } => {
                assert!(self.states.remove(&group).is_some());
                self.constant_blobs.remove(&group);
            }
            GroupEvent::IdentitySuperseded { .. } => self.is_superseded = true,
            GroupEvent::LeadershipLost { .. } | GroupEvent::RouteChanged { .. } => {}
        }
    }
}
