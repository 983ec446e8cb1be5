//! The connections between remote hosts and storage nodes, as one process sees them.
//!
//! Invariant: a connection delivers a prefix of its segments, in order and once. Loss and partitions only
//! delay it, as they do with TCP.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::{Environment, Input, NodeContext};
use crate::FaultPath;

/// The range of the delay before a lost segment is sent again.
const RETRANSMIT_DELAY_MS: std::ops::RangeInclusive<u64> = 2..=200;

/// The other end's process index, and the number that the host has given the connection.
pub(crate) type StreamId = (u32, u64);

pub(crate) enum Segment {
    /// The first packet of a connection.
    Open(Bytes),
    Packet(Bytes),
    Close,
}

#[derive(Default)]
struct Stream {
    /// The first has been lost, and the others wait behind it.
    unsent_segments: VecDeque<Segment>,
    retransmit_time: Duration,
    arrival_time: Duration,
    is_closed: bool,
}

#[derive(Default)]
pub(super) struct Streams(BTreeMap<StreamId, Stream>);

impl Streams {
    /// Queues `segment`, and sends it unless an earlier one has been lost.
    pub fn send_segment(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        id: StreamId,
        segment: Segment,
    ) {
        if let Segment::Open(packet) | Segment::Packet(packet) = &segment {
            context.trace_packet(packet);
        }
        let stream = self.0.entry(id).or_default();
        stream.is_closed |= matches!(segment, Segment::Close);
        stream.unsent_segments.push_back(segment);
        self.transmit_segments(environment, context, id);
    }

    fn transmit_segments(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        id: StreamId,
    ) {
        let (stream, (peer, number)) = (self.0.get_mut(&id).expect("the stream exists"), id);
        while stream.retransmit_time <= context.time && !stream.unsent_segments.is_empty() {
            let delivery =
                (environment.conditions).draw_delivery(context.index, peer, &mut context.rng);
            if delivery.copy_count == 0 {
                context.coverage.mark_path(FaultPath::SessionStalled);
                let delay = Duration::from_millis(context.rng.u64(RETRANSMIT_DELAY_MS));
                stream.retransmit_time = context.time + delay;
            } else if let Some(segment) = stream.unsent_segments.pop_front() {
                let arrival = context.draw_arrival(environment, peer) + delivery.delay;
                stream.arrival_time = stream.arrival_time.max(arrival);
                let input = Input::Segment((context.index, number), segment);
                (context.outputs.messages).push((stream.arrival_time, peer, input));
            }
        }
        if stream.is_closed && stream.unsent_segments.is_empty() {
            self.0.remove(&id);
        }
    }

    /// Forgets a connection that the other end has closed.
    pub fn remove_stream(&mut self, id: StreamId) {
        self.0.remove(&id);
    }

    pub fn retransmit_segments(&mut self, environment: &Environment, context: &mut NodeContext) {
        if self.get_next_timeout() <= context.time {
            for id in Vec::from_iter(self.0.keys().copied()) {
                self.transmit_segments(environment, context, id);
            }
        }
    }

    /// Returns the true time of the next retransmission, or `Duration::MAX`.
    pub fn get_next_timeout(&self) -> Duration {
        let streams = self
            .0
            .values()
            .filter(|stream| !stream.unsent_segments.is_empty());
        (streams.map(|stream| stream.retransmit_time)).fold(Duration::MAX, Duration::min)
    }

    /// Closes every connection at once. The unsent segments are lost, and a partition hides the reset.
    pub fn reset_streams(&mut self, environment: &Environment, context: &mut NodeContext) {
        for (id, stream) in std::mem::take(&mut self.0) {
            context.reset_stream(environment, id, stream.arrival_time);
        }
    }
}
