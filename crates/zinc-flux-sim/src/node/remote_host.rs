//! Drives one `HostCore`, which has sessions and no disk.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::ControlFlow;
use std::time::Duration;

use zinc_flux_cluster::{CoreConfig, HostConfig, HostCore, NodeCore};
use zinc_flux_replication::NodeId;
use zinc_flux_workload::history::ResourceSample;

use super::role::{Core, Role};
use super::streams::{Segment, StreamId, Streams};
use super::{Environment, Input, NEXT_FORMAT_VERSION, NodeContext};
use crate::FaultPath;

/// The secret of every storage node's bootstrap token.
pub(super) const HOST_TOKEN: &str = "simulated-host";

/// How a host's memory damages the next record that it sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordDamage {
    /// A bit flips after the record's checksum was computed.
    AfterChecksum,
    /// The record logs other input than its tags stand for.
    WrongInput,
    /// A bit flips before the checksum is computed. Storage accepts that if it is only faulty physics.
    BeforeChecksum,
}

pub(super) struct RemoteHost {
    core: HostCore,
    streams: Streams,
    /// The number of the connection with each storage node.
    connections: BTreeMap<NodeId, u64>,
    record_damage: Option<RecordDamage>,
}

fn get_stream_id(environment: &Environment, node: NodeId, number: u64) -> StreamId {
    (environment.get_deployment().get_process_index(node), number)
}

impl RemoteHost {
    pub fn new(environment: &Environment, context: &NodeContext, core: CoreConfig) -> Self {
        let config = HostConfig {
            zone: Some(core.rack.clone().unwrap_or(core.machine.clone())),
            core,
            token: HOST_TOKEN.to_owned(),
            name: format!("host-{}", context.index),
            build_label: "simulated".to_owned(),
            core_count: 1.0,
            state_reader: context.state_reader.clone(),
        };
        let mut core = HostCore::new(config, context.read_clocks(environment));
        core.set_max_format_version(NEXT_FORMAT_VERSION);
        Self {
            core,
            streams: Streams::default(),
            connections: BTreeMap::new(),
            record_damage: None,
        }
    }

    fn handle_segment(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        id: StreamId,
        segment: Segment,
    ) {
        let now = context.read_clocks(environment);
        let node = environment.get_deployment().find_node_id(id.0);
        let node = node.filter(|node| self.connections.get(node) == Some(&id.1));
        match (node, segment) {
            (Some(node), Segment::Open(packet) | Segment::Packet(packet)) => {
                if let Err(error) = self.core.handle_packet(now, node, packet) {
                    context.record_error(format_args!("rejected a packet of node {node}: {error}"));
                }
            }
            (Some(node), Segment::Close) => {
                self.connections.remove(&node);
                self.streams.remove_stream(id);
                self.core.handle_peer_disconnected(now, node);
            }
            (None, Segment::Close) => self.streams.remove_stream(id),
            (None, _) => context.reset_stream(environment, id, Duration::ZERO),
        }
    }

    /// Applies the pending damage to the first record in `packet`, if that has one.
    fn damage_record(&mut self, context: &mut NodeContext, packet: &mut Vec<u8>) {
        let Some(damage) = self.record_damage else {
            return;
        };
        let is_damaged = HostCore::edit_first_record(packet, |record| {
            let bit = context.rng.usize(..8 * record.bytes.len());
            match damage {
                RecordDamage::WrongInput => record.has_tags = false,
                _ => record.bytes[bit / 8] ^= 1 << (bit % 8),
            }
            record.has_checksum = damage != RecordDamage::AfterChecksum;
        });
        if is_damaged {
            tracing::info!(?damage, "damaged a record");
            context.coverage.mark_path(FaultPath::RecordDamaged);
            self.record_damage = None;
        }
    }
}

impl Role for RemoteHost {
    fn get_core_mut(&mut self) -> &mut dyn Core {
        &mut self.core
    }

    fn get_node_core(&self) -> Option<&NodeCore> {
        None
    }

    fn get_node_core_mut(&mut self) -> Option<&mut NodeCore> {
        None
    }

    fn handle_input(&mut self, environment: &Environment, context: &mut NodeContext, input: Input) {
        match input {
            Input::Segment(id, segment) => self.handle_segment(environment, context, id, segment),
            Input::SessionReset => {
                self.streams.reset_streams(environment, context);
                for node in std::mem::take(&mut self.connections).into_keys() {
                    context.coverage.mark_path(FaultPath::SessionReset);
                    (self.core).handle_peer_disconnected(context.read_clocks(environment), node);
                }
            }
            Input::RecordDamage(damage) => self.record_damage = Some(damage),
            _ => unreachable!("a remote host has no peers"),
        }
    }

    fn get_io_timeout(&self, _: &Environment, _: &NodeContext) -> Duration {
        self.streams.get_next_timeout()
    }

    fn finish_io(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        _: &mut ResourceSample,
    ) -> ControlFlow<()> {
        self.streams.retransmit_segments(environment, context);
        ControlFlow::Continue(())
    }

    fn run_core(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
    ) -> ControlFlow<()> {
        self.core.process(context.read_clocks(environment));
        (self.core.get_fatal_error()).map_or(ControlFlow::Continue(()), |error| {
            context.record_error(error);
            ControlFlow::Break(())
        })
    }

    fn start_io(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        sample: &mut ResourceSample,
    ) {
        while let Some(node) = self.core.poll_closed_session() {
            if let Some(number) = self.connections.remove(&node) {
                let id = get_stream_id(environment, node, number);
                (self.streams).send_segment(environment, context, id, Segment::Close);
            }
        }
        while let Some((node, mut packet)) = self.core.poll_transmit() {
            sample.message_count += 1;
            sample.network_bytes += packet.len() as u64;
            self.damage_record(context, &mut packet);
            let segment = match self.connections.entry(node) {
                Entry::Occupied(_) => Segment::Packet(packet.into()),
                Entry::Vacant(entry) => {
                    entry.insert(context.rng.u64(..));
                    Segment::Open(packet.into())
                }
            };
            let id = get_stream_id(environment, node, self.connections[&node]);
            self.streams.send_segment(environment, context, id, segment);
        }
    }

    fn measure_resources(&mut self, _: &mut ResourceSample) {}

    fn abort(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        closes_sessions: bool,
    ) {
        if closes_sessions {
            self.streams.reset_streams(environment, context);
        }
    }
}
