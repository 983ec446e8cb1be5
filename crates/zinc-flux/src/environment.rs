//! The clock, file system and network conditions that a node runs in.
//!
//! Invariant: a node reads the time and touches its data directory only through its
//! [`Environment`], so a test tool can inject faults that a production node does not contain.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use zinc_flux_cluster::Now;
use zinc_flux_replication::NodeId;
use zinc_flux_storage::{FileSystem, RealFileSystem};

/// A source of time, which may have any rate, offset and drift.
pub trait Clock: Send + Sync {
    /// Returns the current time. Its monotonic part never decreases.
    fn get_time(&self) -> Now;

    /// Returns the monotonic seconds that pass per real second: a positive, finite number.
    fn get_rate(&self) -> f64 {
        1.0
    }
}

/// The operating system's clocks. Monotonic time starts when the value is created.
#[derive(Clone, Copy, Debug)]
pub struct SystemClock {
    origin: Instant,
}

impl Default for SystemClock {
    fn default() -> Self {
        Self {
            origin: Instant::now(),
        }
    }
}

impl Clock for SystemClock {
    fn get_time(&self) -> Now {
        Now {
            monotonic: self.origin.elapsed(),
            unix: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        }
    }
}

/// Drops, delays and duplicates the packets that a node sends.
///
/// Its methods run under the node's lock, so they must not block or call the node.
pub trait PacketFilter: Send {
    /// Pushes one delay onto the empty `delays` for each copy of the packet to send to `peer`.
    /// It may also change `packet`. The `peer` of every remote host is `u32::MAX`.
    fn filter_packet(&mut self, peer: NodeId, packet: &mut Vec<u8>, delays: &mut Vec<Duration>);

    /// Returns whether to hide closed and refused connections of `peer`, as a power loss does.
    fn is_silent(&mut self, _peer: NodeId) -> bool {
        false
    }
}

/// One filter for a storage node's peers and its hosts.
#[derive(Clone)]
pub(crate) struct SharedPacketFilter(Arc<Mutex<Box<dyn PacketFilter>>>);

impl SharedPacketFilter {
    pub fn new(filter: Box<dyn PacketFilter>) -> Self {
        Self(Arc::new(Mutex::new(filter)))
    }

    pub fn clone_boxed(&self) -> Box<dyn PacketFilter> {
        Box::new(self.clone())
    }

    fn lock_filter(&self) -> MutexGuard<'_, Box<dyn PacketFilter>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl PacketFilter for SharedPacketFilter {
    fn filter_packet(&mut self, peer: NodeId, packet: &mut Vec<u8>, delays: &mut Vec<Duration>) {
        self.lock_filter().filter_packet(peer, packet, delays)
    }

    fn is_silent(&mut self, peer: NodeId) -> bool {
        self.lock_filter().is_silent(peer)
    }
}

/// Everything outside a node that a test may replace.
pub struct Environment {
    /// The clock of all timers and ticks.
    pub clock: Arc<dyn Clock>,
    /// The data directory.
    pub file_system: Arc<dyn FileSystem>,
    /// The filter of outbound packets; `None` sends each packet once, without delay.
    pub packet_filter: Option<Box<dyn PacketFilter>>,
}

impl Environment {
    /// Returns the production environment of a node whose data directory is `data_dir`.
    pub fn new(data_dir: &Path) -> Self {
        Self {
            clock: Arc::new(SystemClock::default()),
            file_system: Arc::new(RealFileSystem::new(data_dir)),
            packet_filter: None,
        }
    }
}

/// Returns 64 bits from the operating system's random number generator.
pub(crate) fn generate_seed() -> u64 {
    // The fixed version and variant bits are at different positions in the two halves.
    let (high_bits, low_bits) = uuid::Uuid::new_v4().as_u64_pair();
    high_bits ^ low_bits
}
