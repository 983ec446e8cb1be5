//! Reads busy border connections when the node is awake anyway, instead of waking for each packet.
//!
//! Invariant: a polled connection is read at least once per polling interval. Only connections that
//! carry almost nothing but link frames are polled, because no commit or reply waits for a frame.

use std::io;
use std::time::Duration;

use mio::{Events, Interest, Poll};

use super::Transport;
use crate::poller::SocketEvent;

/// How often connections move between waking the node and being polled.
pub(super) const CLASSIFICATION_INTERVAL: Duration = Duration::from_millis(250);
/// The frame rate of one connection from which it may be polled.
const MIN_CONNECTION_PACKETS_PER_S: f64 = 20.0;
/// The frame rate of all such connections below which the timer costs more wake-ups than it saves.
const MIN_NODE_PACKETS_PER_S: f64 = 100.0;
const MIN_FRAME_PACKETS_PER_OTHER_PACKET: u32 = 8;
/// A node that runs again within this time does not poll again.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The most connections that one poll reads. The others stay queued.
const MAX_EVENT_COUNT: usize = 256;

/// What a connection has received since the last classification.
#[derive(Clone, Copy, Default)]
pub(super) struct TrafficSample {
    frame_packet_count: u32,
    other_packet_count: u32,
}

impl TrafficSample {
    pub fn record_packet(&mut self, has_only_frames: bool) {
        self.frame_packet_count = self
            .frame_packet_count
            .saturating_add(has_only_frames.into());
        self.other_packet_count = self
            .other_packet_count
            .saturating_add((!has_only_frames).into());
    }

    /// Returns the frame packets per second, if the connection qualifies for polling.
    fn get_pollable_rate(self, sample_duration: Duration) -> Option<f64> {
        let packets_per_s = f64::from(self.frame_packet_count) / sample_duration.as_secs_f64();
        let has_mostly_frames =
            self.other_packet_count <= self.frame_packet_count / MIN_FRAME_PACKETS_PER_OTHER_PACKET;
        (has_mostly_frames && packets_per_s >= MIN_CONNECTION_PACKETS_PER_S)
            .then_some(packets_per_s)
    }
}

/// The sockets that no thread waits for.
pub(super) struct PolledSockets {
    pub poll: Poll,
    events: Events,
    /// Zero disables polling.
    pub interval: Duration,
    /// `None` while no connection is polled.
    last_poll_time: Option<Duration>,
    last_classification_time: Duration,
}

impl PolledSockets {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            poll: Poll::new()?,
            events: Events::with_capacity(MAX_EVENT_COUNT),
            interval: Duration::ZERO,
            last_poll_time: None,
            last_classification_time: Duration::ZERO,
        })
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        Some(self.last_poll_time? + self.interval)
    }
}

impl Transport {
    /// Sets how long frames on a busy connection may stay unread.
    pub fn set_frame_poll_interval(&mut self, interval: Duration) {
        self.polled_sockets.interval = interval;
    }

    /// Reads the polled connections. Call it whenever the node runs.
    pub fn poll_connections(&mut self, now: Duration) -> io::Result<()> {
        let sample_duration = now - self.polled_sockets.last_classification_time;
        let is_classification_due = if self.polled_sockets.interval.is_zero() {
            self.polled_sockets.last_poll_time.is_some()
        } else {
            sample_duration >= CLASSIFICATION_INTERVAL
        };
        if is_classification_due {
            self.classify_connections(now, sample_duration)?;
        }
        let sockets = &mut self.polled_sockets;
        if sockets
            .last_poll_time
            .is_none_or(|time| now < time + MIN_POLL_INTERVAL)
        {
            return Ok(());
        }
        sockets.last_poll_time = Some(now);
        match sockets.poll.poll(&mut sockets.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        for event in sockets
            .events
            .iter()
            .map(SocketEvent::from)
            .collect::<Vec<_>>()
        {
            self.handle_socket_event(now, event);
        }
        Ok(())
    }

    fn classify_connections(&mut self, now: Duration, sample_duration: Duration) -> io::Result<()> {
        let samples = self
            .connections
            .values()
            .map(|connection| connection.traffic);
        let packets_per_s: f64 = samples
            .filter_map(|sample| sample.get_pollable_rate(sample_duration))
            .sum();
        let is_busy =
            packets_per_s >= MIN_NODE_PACKETS_PER_S && !self.polled_sockets.interval.is_zero();
        let sockets = &mut self.polled_sockets;
        sockets.last_classification_time = now;
        sockets.last_poll_time = is_busy.then(|| sockets.last_poll_time.unwrap_or(now));
        let registries = [&self.registry, sockets.poll.registry()];
        for (&token, connection) in &mut self.connections {
            let sample = std::mem::take(&mut connection.traffic);
            let is_polled = is_busy && sample.get_pollable_rate(sample_duration).is_some();
            if std::mem::replace(&mut connection.is_polled, is_polled) != is_polled {
                let socket = &mut connection.stream.socket;
                registries[usize::from(!is_polled)].deregister(socket)?;
                registries[usize::from(is_polled)].register(
                    socket,
                    token,
                    Interest::READABLE | Interest::WRITABLE,
                )?;
            }
        }
        Ok(())
    }
}
