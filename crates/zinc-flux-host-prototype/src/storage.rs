//! Validates, logs and applies the records of one storage node's regions, with or without Raft.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{LedgerConfig, LinkExchange, RegionId, RegionState};
use zinc_flux_replication::{
    GroupEvent, GroupId, NodeId, Outbox, Replication, ReplicationConfig, split_packet,
};
use zinc_flux_storage::{RealFileSystem, StorageConfig, Wal, WriteBatch};

use crate::network::*;
use crate::{Layout, Mode, Report};

const DUE_BACKLOG_BYTES: usize = 96 << 10;
const MAX_BACKLOG_AGE: Duration = Duration::from_secs(4);

struct StoredRegion {
    /// The initial state. The apply thread has the committed one.
    state: RegionState,
    backlog: Vec<Bytes>,
    backlog_bytes: usize,
    backlog_deadline: Duration,
    /// The state with every accepted record, if this replica validates.
    validated_state: Option<RegionState>,
    /// Verifies the inbound frames, against which credits would be checked.
    exchange: Option<LinkExchange>,
    accepted_sequence: u64,
    committed_sequence: u64,
    held_frames: VecDeque<Message>,
}

enum Log {
    Raft(Box<Replication>),
    /// With the replies that wait for the open batch and for the one in flight.
    Plain(Box<Wal>, [BTreeMap<(u32, u32), u64>; 2]),
}

pub struct Storage<'a> {
    index: u32,
    layout: &'a Layout,
    regions: HashMap<u32, StoredRegion>,
    log: Log,
    batches: mpsc::Sender<WriteBatch>,
    synced_batches: mpsc::Receiver<WriteBatch>,
    backlogs: mpsc::Sender<Backlog>,
    has_staged_entries: bool,
}

impl StoredRegion {
    /// Queues a committed record, and leaves a due backlog to the apply thread.
    fn push_record(&mut self, now: Duration, record: Bytes, backlogs: &mpsc::Sender<Backlog>) {
        if self.backlog.is_empty() {
            self.backlog_deadline = now + MAX_BACKLOG_AGE.mul_f64(0.5 + fastrand::f64());
        }
        self.backlog_bytes += record.len();
        self.backlog.push(record);
        if self.backlog_bytes >= DUE_BACKLOG_BYTES || now >= self.backlog_deadline {
            self.backlog_bytes = 0;
            (backlogs.send((self.state.get_id().0, std::mem::take(&mut self.backlog)))).unwrap();
        }
    }
}

type Backlog = (u32, Vec<Bytes>);

fn apply_backlogs(mut states: HashMap<u32, RegionState>, backlogs: mpsc::Receiver<Backlog>) {
    for (region, records) in backlogs {
        let state = states.get_mut(&region).unwrap();
        state.prefetch_counters(records.iter().map(Bytes::len).sum());
        for record in records {
            state
                .apply_record(state.get_applied_index() + 1, &record)
                .unwrap();
        }
    }
}

impl<'a> Storage<'a> {
    pub fn new(index: u32, layout: &'a Layout, network: &Network) -> anyhow::Result<Self> {
        let directory = layout.directory.join(format!("node-{index}"));
        std::fs::create_dir_all(&directory)?;
        let mut config = StorageConfig::new(1, index);
        config.wal_max_bytes = 1 << 40;
        let (wal, mut writer, recovered) =
            zinc_flux_storage::open(Arc::new(RealFileSystem::new(&directory)), config)?;
        let ((batches, pending_batches), (sender, synced_batches)) =
            (mpsc::channel(), mpsc::channel());
        let waker = network.waker.clone();
        std::thread::spawn(move || {
            for mut batch in pending_batches {
                writer.write_batch(&mut batch).unwrap();
                _ = (sender.send(batch), waker.wake());
            }
        });
        let log = if layout.mode.uses_raft() {
            let config = ReplicationConfig {
                lazy_follower_delay: Duration::from_millis(100),
                sync_merge_delay: Duration::from_millis(if layout.mode == Mode::Embedded {
                    2
                } else {
                    0
                }),
                demotion_delays: None,
                ..ReplicationConfig::new(NodeId(index), fastrand::u64(..))
            };
            let mut replication = Replication::new(config, wal, recovered, get_time())?;
            replication.set_stall_allowance(Duration::from_secs(10));
            Log::Raft(replication.into())
        } else {
            Log::Plain(wal.into(), Default::default())
        };
        let mut regions = HashMap::new();
        for region in layout.list_regions() {
            let replicas = layout.list_replicas(region);
            let Some(rank) = replicas.iter().position(|&node| node == index) else {
                continue;
            };
            let validator_count = match layout.mode {
                _ if !layout.validates_records => 0,
                Mode::Embedded => 0,
                Mode::Leader => 1,
                Mode::QuorumDirect | Mode::QuorumRelayed => 2,
            };
            let state = layout.build_state(region);
            let stored_region = StoredRegion {
                validated_state: (rank < validator_count).then(|| layout.build_state(region)),
                exchange: (rank == 0 && validator_count > 0)
                    .then(|| LinkExchange::new(&state, LedgerConfig::default(), 0)),
                state,
                backlog: Vec::new(),
                backlog_bytes: 0,
                backlog_deadline: Duration::ZERO,
                accepted_sequence: 0,
                committed_sequence: 0,
                held_frames: VecDeque::new(),
            };
            regions.insert(region, stored_region);
        }
        let states = regions
            .keys()
            .map(|&region| (region, layout.build_state(region)))
            .collect();
        let (backlogs, receiver) = mpsc::channel();
        std::thread::spawn(|| apply_backlogs(states, receiver));
        Ok(Self {
            backlogs,
            index,
            layout,
            regions,
            log,
            batches,
            synced_batches,
            has_staged_entries: false,
        })
    }

    pub fn create_groups(&mut self) {
        let Log::Raft(replication) = &mut self.log else {
            return;
        };
        for &region in self.regions.keys() {
            let nodes = self.layout.list_replicas(region).map(NodeId);
            if nodes[0].0 == self.index {
                (replication.create_group(GroupId(region), Bytes::from_static(b"0"), &nodes))
                    .unwrap();
            }
        }
    }

    pub fn take_frame_shift_s(&mut self) -> f64 {
        match &mut self.log {
            Log::Raft(replication) => replication.take_frame_shift_s(),
            Log::Plain(..) => 0.0,
        }
    }

    pub fn handle_message(
        &mut self,
        network: &mut Network,
        report: &mut Report,
        now: Duration,
        mut message: Message,
    ) {
        match (message.kind, &mut self.log) {
            (RAFT, Log::Raft(replication)) => {
                Outbox::verify_packet(&message.payload).unwrap();
                replication.handle_peer_activity(now, NodeId(message.sender));
                for item in split_packet(&message.payload) {
                    (replication.handle_message(now, NodeId(message.sender), item.unwrap().1))
                        .unwrap();
                }
            }
            (APPEND, log) => {
                let region = self.regions.get_mut(&message.region).unwrap();
                assert_eq!(message.sender, self.layout.get_host(message.region));
                region.accepted_sequence += 1;
                assert_eq!(message.sequence, region.accepted_sequence);
                if let Some(state) = &mut region.validated_state {
                    let start_time = get_time();
                    state.prefetch_counters(message.payload.len());
                    state
                        .apply_record(message.sequence, &message.payload)
                        .unwrap();
                    (report.validation_durations_us)
                        .push((get_time() - start_time).as_micros() as u64);
                }
                match log {
                    Log::Raft(replication) => {
                        replication
                            .stage_entry(GroupId(message.region), message.payload)
                            .unwrap();
                        self.has_staged_entries = true;
                    }
                    Log::Plain(wal, [replies, _]) => {
                        wal.append_entry(message.region, 1, message.sequence, 0, &message.payload);
                        replies.insert((message.sender, message.region), message.sequence);
                        region.push_record(now, message.payload, &self.backlogs);
                    }
                }
            }
            (HELD_FRAME, _) => {
                let region = self.regions.get_mut(&message.region).unwrap();
                region.held_frames.push_back(message);
                release_frames(self.layout, network, region);
            }
            (RELAYED_FRAME, _) => {
                let region = self.regions.get_mut(&message.peer_region).unwrap();
                if let Some(exchange) = &mut region.exchange {
                    (exchange.handle_frame(
                        now,
                        &region.state,
                        RegionId(message.region),
                        &message.payload,
                    ))
                    .unwrap();
                }
                message.kind = FRAME;
                network.send_message(self.layout.get_host(message.peer_region), message);
            }
            (kind, _) => unreachable!("message kind {kind}"),
        }
    }

    /// Turns the inputs into messages and a write, and returns the next deadline.
    pub fn process_inputs(&mut self, network: &mut Network, report: &mut Report) -> Duration {
        let (now, layout) = (get_time(), self.layout);
        let synced_batch = self.synced_batches.try_recv().ok();
        report.sync_count += u64::from(synced_batch.is_some());
        let build_reply = |region, sequence| Message {
            kind: COMMITTED,
            region,
            sequence,
            ..Message::default()
        };
        let replication = match &mut self.log {
            Log::Raft(replication) => replication,
            Log::Plain(wal, replies) => {
                if let Some(batch) = synced_batch {
                    wal.handle_batch_synced(batch);
                    for ((host, region), sequence) in std::mem::take(&mut replies[1]) {
                        network.send_message(host, build_reply(region, sequence));
                    }
                }
                if replies[1].is_empty() && !replies[0].is_empty() {
                    replies.swap(0, 1);
                    self.batches.send(wal.take_batch().unwrap()).unwrap();
                }
                return Duration::MAX;
            }
        };
        if let Some(batch) = synced_batch {
            replication.handle_batch_synced(now, batch);
        }
        if std::mem::take(&mut self.has_staged_entries) {
            replication.flush_staged_entries();
        }
        loop {
            replication.process(now);
            while let Some(event) = replication.poll_event() {
                match event {
                    GroupEvent::Committed { group, data, .. } => {
                        let region = self.regions.get_mut(&group.0).unwrap();
                        region.committed_sequence += 1;
                        region.push_record(now, data, &self.backlogs);
                        if region.accepted_sequence > 0 {
                            let reply = build_reply(group.0, region.committed_sequence);
                            network.send_message(layout.get_host(group.0), reply);
                            release_frames(layout, network, region);
                        }
                    }
                    GroupEvent::SnapshotRequested { request } => {
                        replication.provide_snapshot(request, Bytes::from_static(b"0"))
                    }
                    GroupEvent::LeadershipLost { group } => panic!("{group:?} lost its leader"),
                    _ => {}
                }
            }
            if !replication.has_pending_work() {
                break;
            }
        }
        while let Some((peer, packet)) = replication.poll_transmit() {
            let message = Message {
                kind: RAFT,
                payload: packet.into(),
                ..Message::default()
            };
            network.send_message(peer.0, message);
        }
        if let Some(batch) = replication.take_write_batch(now) {
            self.batches.send(batch).unwrap();
        }
        replication.get_next_timeout()
    }
}

fn release_frames(layout: &Layout, network: &mut Network, region: &mut StoredRegion) {
    let sequence = region.committed_sequence;
    while let Some(mut frame) = region
        .held_frames
        .pop_front_if(|frame| frame.sequence <= sequence)
    {
        frame.kind = RELAYED_FRAME;
        network.send_message(layout.list_replicas(frame.peer_region)[0], frame);
    }
}
