//! Runs the real leader, link exchange and load generator of one host's regions.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{
    DeferrableRecord, LedgerConfig, LinkExchange, OpenTick, RegionId, RegionLeader, RegionState,
};
use zinc_flux_workload::{FrameLoop, TickGenerator};

use crate::network::*;
use crate::{Layout, Mode, Report};

const LAZY_REPLICA_DELAY: Duration = Duration::from_millis(100);
const TIMER_RESOLUTION_US: u64 = 8000;

struct UncommittedRecord {
    sequence: u64,
    tick_time_us: u64,
    seal_time: Duration,
    deferrable: Option<DeferrableRecord>,
}

struct HostedRegion {
    /// It catches up with `records` only for a record that is not deferrable.
    state: RegionState,
    records: Vec<Bytes>,
    leader: Option<Box<RegionLeader>>,
    exchange: LinkExchange,
    sequence: u64,
    uncommitted_records: VecDeque<UncommittedRecord>,
    /// By replica, the latest synced sequence number.
    synced_sequences: BTreeMap<u32, u64>,
}

pub struct Host<'a> {
    index: u32,
    layout: &'a Layout,
    regions: BTreeMap<u32, HostedRegion>,
    pub frame_loop: FrameLoop,
    generator: TickGenerator,
    lazy_messages: Vec<(u32, Message)>,
    lazy_deadline: Option<Duration>,
}

impl<'a> Host<'a> {
    pub fn new(index: u32, layout: &'a Layout) -> Self {
        let mut frame_loop = FrameLoop::new(layout.plan.clone(), index);
        let mut regions = BTreeMap::new();
        for region in layout
            .list_regions()
            .filter(|&region| layout.get_host(region) == index)
        {
            let (state, config) = (layout.build_state(region), LedgerConfig::default());
            frame_loop.add_region(Duration::ZERO, RegionId(region));
            let hosted_region = HostedRegion {
                leader: Some(RegionLeader::new(&state, config).into()),
                exchange: LinkExchange::new(&state, config, region.into()),
                state,
                records: Vec::new(),
                sequence: 0,
                uncommitted_records: VecDeque::new(),
                synced_sequences: BTreeMap::new(),
            };
            regions.insert(region, hosted_region);
        }
        Self {
            index,
            layout,
            regions,
            frame_loop,
            generator: TickGenerator::new(layout.plan.clone()),
            lazy_messages: Vec::new(),
            lazy_deadline: None,
        }
    }

    pub fn run_ticks(&mut self, network: &mut Network, report: &mut Report) {
        let layout = self.layout;
        while let Some(run_time) = get_time().checked_sub(layout.start_time)
            && let Some(due) = self.frame_loop.poll_tick(run_time)
        {
            let region = self.regions.get_mut(&due.region.0).unwrap();
            let (leader, now) = (region.leader.take().unwrap(), get_time());
            let mut tick = OpenTick::begin(leader, &mut region.exchange, now);
            self.generator.run_tick(&mut tick, 1, due, &mut ()).unwrap();
            let tick = tick.seal();
            let deferrable = tick.get_deferrable_record();
            let (leader, payload) = tick.finish(&mut region.exchange);
            region.leader = Some(leader);
            region.sequence += 1;
            region.records.push(payload.clone());
            report.record_bytes += payload.len() as u64;
            let tick_time_us = (layout.start_time + due.scheduled_time).as_micros() as u64;
            region.uncommitted_records.push_back(UncommittedRecord {
                sequence: region.sequence,
                tick_time_us,
                seal_time: get_time(),
                deferrable,
            });
            let message = Message {
                kind: APPEND,
                region: due.region.0,
                sequence: region.sequence,
                payload,
                ..Message::default()
            };
            let [leader_node, eager_node, lazy_node] = layout.list_replicas(due.region.0);
            if layout.mode.uses_raft() {
                network.send_message(leader_node, message);
                // Storage holds these frames until the commit.
                region.release_frames(region.sequence, deferrable);
                region.send_frames(layout, network, now, tick_time_us);
            } else {
                network.send_message(leader_node, message.clone());
                network.send_message(eager_node, message.clone());
                self.lazy_messages.push((lazy_node, message));
                self.lazy_deadline.get_or_insert(now + LAZY_REPLICA_DELAY);
            }
        }
    }

    pub fn handle_message(&mut self, network: &mut Network, report: &mut Report, message: Message) {
        let now = get_time();
        if message.kind == FRAME {
            let region = self.regions.get_mut(&message.peer_region).unwrap();
            let from_region = RegionId(message.region);
            let receipt =
                (region.exchange).handle_frame(now, &region.state, from_region, &message.payload);
            if receipt.unwrap().new_sequence.is_some() && message.tick_time_us > 0 {
                (report.border_latencies_us).push(now.as_micros() as u64 - message.tick_time_us);
            }
            return;
        }
        let region = self.regions.get_mut(&message.region).unwrap();
        let mut sequence = message.sequence;
        if !self.layout.mode.uses_raft() {
            region.synced_sequences.insert(message.sender, sequence);
            let mut sequences = Vec::from_iter(region.synced_sequences.values().copied());
            sequences.sort_unstable();
            sequence = sequences.iter().rev().nth(1).copied().unwrap_or(0);
        }
        while let Some(record) =
            (region.uncommitted_records).pop_front_if(|record| record.sequence <= sequence)
        {
            (report.commit_latencies_us).push((now - record.seal_time).as_micros() as u64);
            if !self.layout.mode.uses_raft() {
                region.release_frames(record.sequence, record.deferrable);
                region.send_frames(self.layout, network, now, record.tick_time_us);
            }
        }
    }

    /// Sends the frames and records whose timers are due, and returns the next deadline.
    pub fn run_timers(&mut self, network: &mut Network) -> Duration {
        let (now, layout) = (get_time(), self.layout);
        let first_frame_time = layout.start_time - Duration::from_secs(2);
        if now < first_frame_time {
            return first_frame_time;
        }
        if self
            .lazy_deadline
            .take_if(|deadline| *deadline <= now)
            .is_some()
        {
            for (node, message) in self.lazy_messages.drain(..) {
                network.send_message(node, message);
            }
        }
        let tick_time = self
            .frame_loop
            .get_next_timeout()
            .map(|time| layout.start_time + time);
        let mut deadline = tick_time
            .into_iter()
            .chain(self.lazy_deadline)
            .min()
            .unwrap_or(Duration::MAX);
        for region in self.regions.values_mut() {
            region.send_frames(layout, network, now, 0);
            if let Some(time) = region.exchange.get_next_timeout() {
                let time_us = (time.as_micros() as u64 + 1).next_multiple_of(TIMER_RESOLUTION_US);
                deadline = deadline.min(Duration::from_micros(time_us));
            }
        }
        deadline
    }

    pub fn connect_storage(&self, network: &mut Network) {
        for &region in self.regions.keys() {
            debug_assert_eq!(self.layout.get_host(region), self.index);
            network.connect_peer(self.layout.list_replicas(region)[0]);
        }
    }
}

impl HostedRegion {
    fn release_frames(&mut self, sequence: u64, deferrable: Option<DeferrableRecord>) {
        if let Some(record) = deferrable {
            return (self.exchange).commit_deferred_record(&self.state, sequence, record);
        }
        for index in self.state.get_applied_index()..sequence {
            (self
                .state
                .apply_record(index + 1, &self.records[index as usize]))
            .unwrap();
        }
        self.exchange.follow_committed_state(&self.state);
    }

    fn send_frames(
        &mut self,
        layout: &Layout,
        network: &mut Network,
        now: Duration,
        tick_time_us: u64,
    ) {
        let (region, mut frame) = (self.state.get_id().0, Vec::new());
        while let Some(outgoing) = self.exchange.poll_frame(now, &self.state, &mut frame) {
            let peer_region = outgoing.peer.0;
            let (kind, node) = match layout.mode {
                Mode::Embedded | Mode::Leader => (HELD_FRAME, layout.list_replicas(region)[0]),
                Mode::QuorumRelayed => (RELAYED_FRAME, layout.list_replicas(peer_region)[0]),
                Mode::QuorumDirect => (FRAME, layout.get_host(peer_region)),
            };
            let is_sampled = layout.is_fast(region) && layout.is_fast(peer_region);
            let message = Message {
                kind,
                region,
                peer_region,
                sequence: self.sequence,
                tick_time_us: if is_sampled { tick_time_us } else { 0 },
                payload: Bytes::copy_from_slice(&frame),
                ..Message::default()
            };
            network.send_message(node, message);
            frame.clear();
        }
        assert!(
            !self.exchange.needs_current_state(&self.state),
            "region {region} lost a frame"
        );
    }
}
