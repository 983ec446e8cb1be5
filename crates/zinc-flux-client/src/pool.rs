//! The dispatcher's connections, and what it knows about the health of their nodes.
//!
//! Invariant: a silent connection is pinged, and closed only if the ping goes unanswered too, so a
//! slow commit never loses its reply. The gets on a node's main stream never fill the node's window,
//! so those of an unavailable region block only an overflow stream.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::sync::mpsc::{self, UnboundedSender};
use tokio::task::AbortHandle;
use tokio::time::Instant;
use zinc_flux_api::limits::MAX_BATCH_GET_COUNT;

use crate::connection::{Connection, ConnectionEvent, Messages, StreamKind};
use crate::pacing::WritePacer;
use crate::pending::PendingCommand;
use crate::routes::NodeUrl;
use crate::serial_map::SerialMap;
use crate::transport::{CONNECT_TIMEOUT, POOL_IDLE_TIMEOUT, Transport, create_transport_error};

/// A connection with unanswered commands is pinged after this much silence.
pub(super) const MIN_SILENCE: Duration = Duration::from_millis(100);
/// A node that is short of CPU answers a ping within this time.
const MAX_PING_DELAY: Duration = Duration::from_millis(400);
/// A failed node is probed at most this often.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Further regions share the overflow streams of a node.
const MAX_OVERFLOW_STREAM_COUNT: usize = 4;

/// Identifies a sent command.
#[derive(Clone, Copy)]
pub(super) struct CommandId {
    pub region: u32,
    pub serial_number: u64,
}

struct Stream {
    url: NodeUrl,
    sender: UnboundedSender<Messages>,
    task: AbortHandle,
    unsent_messages: Messages,
    /// The ID and the get count of each unanswered command, by its number on the connection.
    command_ids: SerialMap<(CommandId, usize)>,
    unanswered_get_count: usize,
    /// The region that owns this overflow stream, or `None` for the node's main stream.
    overflow_region: Option<u32>,
    /// The later of the last reply and the time since which a reply is expected.
    activity_time: Instant,
    is_pinged: bool,
    pacer: WritePacer,
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub(super) struct Pool {
    kind: StreamKind,
    transport: Arc<Transport>,
    events: UnboundedSender<(u64, ConnectionEvent)>,
    streams: FxHashMap<u64, Stream>,
    /// The main stream of each node.
    stream_ids: FxHashMap<NodeUrl, u64>,
    last_id: u64,
    /// The streams with unsent messages.
    dirty_ids: Vec<u64>,
    /// The nodes that have not answered since their connection failed at the given time.
    failure_times: FxHashMap<NodeUrl, Instant>,
}

impl Pool {
    pub fn new(
        kind: StreamKind,
        transport: Arc<Transport>,
        events: UnboundedSender<(u64, ConnectionEvent)>,
    ) -> Self {
        Self {
            kind,
            transport,
            events,
            streams: FxHashMap::default(),
            stream_ids: FxHashMap::default(),
            last_id: 0,
            dirty_ids: Vec::new(),
            failure_times: FxHashMap::default(),
        }
    }

    pub fn has_streams(&self) -> bool {
        !self.streams.is_empty()
    }

    pub fn get_url(&self, stream_id: u64) -> Option<&NodeUrl> {
        Some(&self.streams.get(&stream_id)?.url)
    }

    /// Returns the ID of the main stream to `url`, which it opens if necessary.
    fn open_stream(&mut self, now: Instant, url: &NodeUrl) -> u64 {
        if let Some(&id) = self.stream_ids.get(url) {
            return id;
        }
        let id = self.spawn_stream(now, url);
        self.stream_ids.insert(url.clone(), id);
        id
    }

    /// Returns the ID of the overflow stream of `region`. It takes an idle or a new one if necessary.
    fn open_overflow_stream(&mut self, now: Instant, url: &NodeUrl, region: u32) -> u64 {
        let candidates = (self.streams.iter())
            .filter(|(_, stream)| stream.overflow_region.is_some() && stream.url == *url);
        let is_at_limit = candidates.clone().count() >= MAX_OVERFLOW_STREAM_COUNT;
        let is_owned = |stream: &Stream| stream.overflow_region == Some(region);
        match candidates.min_by_key(|(_, stream)| (!is_owned(stream), stream.unanswered_get_count))
        {
            Some((&id, stream))
                if is_owned(stream) || stream.command_ids.is_empty() || is_at_limit =>
            {
                id
            }
            _ => self.spawn_stream(now, url),
        }
    }

    fn spawn_stream(&mut self, now: Instant, url: &NodeUrl) -> u64 {
        self.last_id += 1;
        let (sender, receiver) = mpsc::unbounded_channel();
        let connection = Connection {
            id: self.last_id,
            kind: self.kind,
            url: url.clone(),
            transport: self.transport.clone(),
            events: self.events.clone(),
        };
        let stream = Stream {
            url: url.clone(),
            sender,
            task: tokio::spawn(connection.run_connection(receiver)).abort_handle(),
            unsent_messages: Messages::default(),
            command_ids: SerialMap::new(),
            unanswered_get_count: 0,
            overflow_region: None,
            activity_time: now,
            is_pinged: false,
            pacer: WritePacer::default(),
        };
        self.streams.insert(self.last_id, stream);
        self.last_id
    }

    /// Queues an attempt at `pending_command` for the node at `url` until the next [`flush_streams`](Self::flush_streams),
    /// and returns the ID of its stream.
    #[inline]
    pub fn send_command(
        &mut self,
        now: Instant,
        url: &NodeUrl,
        serial_number: u64,
        pending_command: &PendingCommand,
    ) -> u64 {
        let command = &pending_command.command;
        let id = CommandId {
            region: command.region,
            serial_number,
        };
        let (mut stream_id, get_count) = (self.open_stream(now, url), command.get_count as usize);
        let overflows = get_count > 0
            && self.streams[&stream_id].unanswered_get_count + get_count >= MAX_BATCH_GET_COUNT;
        if overflows {
            stream_id = self.open_overflow_stream(now, url, command.region);
        }
        let stream = self
            .streams
            .get_mut(&stream_id)
            .expect("the stream was just opened");
        if stream.command_ids.is_empty() {
            stream.activity_time = now;
            stream.overflow_region = overflows.then_some(command.region);
        }
        if stream.unsent_messages.bytes.is_empty() {
            self.dirty_ids.push(stream_id);
        }
        (stream.unsent_messages.bytes).extend_from_slice(&command.message);
        (stream.unsent_messages.deadlines).push(pending_command.get_retry_deadline());
        (stream.pacer).record_command(now, stream.command_ids.get_next_id());
        stream.command_ids.push((id, get_count));
        stream.unanswered_get_count += get_count;
        stream_id
    }

    pub fn flush_streams(&mut self) {
        for id in self.dirty_ids.drain(..) {
            if let Some(stream) = self.streams.get_mut(&id) {
                let mut messages = stream.unsent_messages.take_contents();
                messages.pause = stream.pacer.compute_pause(messages.bytes.len());
                // A task that has ended has reported that its connection is closed.
                let _ = stream.sender.send(messages);
            }
        }
    }

    pub fn record_reply(&mut self, now: Instant, stream_id: u64) {
        if let Some(stream) = self.streams.get_mut(&stream_id) {
            (stream.activity_time, stream.is_pinged) = (now, false);
            if !self.failure_times.is_empty() {
                self.failure_times.remove(&stream.url);
            }
        }
    }

    /// Returns the ID of the command that has the number `index` on a stream.
    pub fn take_command_id(
        &mut self,
        now: Instant,
        stream_id: u64,
        index: u64,
    ) -> Option<CommandId> {
        let stream = self.streams.get_mut(&stream_id)?;
        let (id, get_count) = stream.command_ids.remove(index)?;
        stream.unanswered_get_count -= get_count;
        stream.pacer.record_result(now, index);
        Some(id)
    }

    /// Removes a failed stream, and returns the IDs of its unanswered commands.
    pub fn remove_stream(&mut self, now: Instant, stream_id: u64) -> Vec<CommandId> {
        let Some(mut stream) = self.streams.remove(&stream_id) else {
            return Vec::new();
        };
        if stream.overflow_region.is_none() {
            self.stream_ids.remove(&stream.url);
            self.failure_times.insert(stream.url.clone(), now);
        }
        stream.command_ids.take_values().map(|(id, _)| id).collect()
    }

    /// Returns whether the node at `url` has failed or is silent. It probes a failed one.
    pub fn is_suspected(&mut self, now: Instant, url: &NodeUrl) -> bool {
        let Some(&failure_time) = self.failure_times.get(url) else {
            return (self.stream_ids.get(url)).is_some_and(|id| self.streams[id].is_pinged);
        };
        if now >= failure_time + PROBE_INTERVAL {
            self.open_stream(now, url);
        }
        true
    }

    /// Returns whether the node at `url` has left a ping unanswered for [`MAX_PING_DELAY`] until `time`.
    pub fn is_ping_overdue(&self, time: Instant, url: &NodeUrl) -> bool {
        let stream = self.stream_ids.get(url).map(|id| &self.streams[id]);
        stream.is_none_or(|stream| {
            stream.is_pinged && time - stream.activity_time >= MIN_SILENCE + MAX_PING_DELAY
        })
    }

    /// Pings the silent streams, reports the dead ones as closed, and drops the idle ones.
    pub fn check_streams(&mut self, now: Instant) {
        let ping_timeout = (self.transport.config.command_attempt_timeout).max(CONNECT_TIMEOUT);
        self.streams.retain(|&id, stream| {
            let silence = now - stream.activity_time;
            if stream.command_ids.is_empty() {
                if silence >= POOL_IDLE_TIMEOUT {
                    if stream.overflow_region.is_none() {
                        self.stream_ids.remove(&stream.url);
                    }
                    return false;
                }
            } else if silence >= MIN_SILENCE && !stream.is_pinged {
                stream.is_pinged = true;
                let _ = stream.sender.send(Messages::create_ping());
            } else if silence >= ping_timeout {
                let cause = std::io::Error::other(format!("silent for {ping_timeout:?}"));
                let error = create_transport_error(&stream.url, &cause);
                let _ = self.events.send((id, ConnectionEvent::Closed(error)));
            }
            true
        });
    }
}
