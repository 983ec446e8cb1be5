//! The copies of regions' cells that this node's subscriptions and change streams share.
//!
//! Invariant: a mirror has one scan in flight, and starts one only while a member waits. Its members'
//! number and speed therefore cost the region nothing, and nothing here holds the node's lock. See
//! `journal/subscriptions.md`.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use axum::http::StatusCode;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout};
use zinc_flux_cluster::{
    BlockRange, CellMirror, MAX_LIVE_BLOCK_COUNT, RegionRequest, RegionResponse, Request, Response,
    count_blocks,
};
use zinc_flux_ledger::cell_runs::BLOCK_LENGTH;
use zinc_flux_ledger::{QuantityId, RegionId};

use super::problem::{ApiError, ApiResult, expect_response};
use crate::NodeHandle;

const _: () = assert!(MAX_LIVE_BLOCK_COUNT >= zinc_flux_api::MAX_REGION_BLOCK_COUNT);

/// A mirrored value takes up to 30 bytes.
const MAX_MIRRORED_VALUE_COUNT: usize = 1 << 25;
/// The rate of the node's live scans, and again of its committed ones. A value takes a leader about 2 ns.
const NODE_BLOCKS_PER_S: u32 = (1 << 26) / BLOCK_LENGTH as u32;
const MIRROR_BLOCKS_PER_S: u32 = NODE_BLOCKS_PER_S / 4;
/// A request costs about as much as this many blocks.
const REQUEST_BLOCK_COUNT: usize = 32;
/// Scans may be ahead of the node's rate by this much.
const MAX_SCAN_LEAD: Duration = Duration::from_millis(5);
/// A new member waits at most this long for a scan to start.
const MAX_JOIN_DELAY: Duration = Duration::from_millis(100);
/// A change stream that reconnects within this time needs no snapshot.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// A quantity and the index of one of its blocks.
pub(super) type BlockKey = (QuantityId, u32);

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum CellSource {
    /// The writer's values, of the blocks that the members name.
    Live,
    /// The committed values of these quantities, or of all.
    Committed(Option<Vec<QuantityId>>),
}

/// Only members with equal keys share a mirror.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct MirrorKey {
    pub region: u32,
    pub source: CellSource,
    /// Scans start at multiples of this time, so that those of different regions coincide.
    pub period: Duration,
}

/// The result of one scan.
pub(super) struct Sample {
    pub start_time: Instant,
    /// The end of the period in which the scan started.
    pub period_end: Instant,
    pub result: ApiResult<Arc<CellMirror>>,
}

struct Signals {
    demand: Notify,
    arrival: Notify,
    samples: watch::Sender<Option<Arc<Sample>>>,
}

struct Entry {
    signals: Arc<Signals>,
    member_count: usize,
    /// The number of members that need each live block.
    reference_counts: BTreeMap<BlockKey, usize>,
    /// The size of a committed mirror.
    committed_block_count: usize,
}

#[derive(Default)]
struct Entries {
    /// By their random ID. A key has several if its members need too many blocks for one scan.
    by_key: HashMap<MirrorKey, BTreeMap<u64, Entry>>,
    block_count: usize,
    /// When the live and the committed scans so far would have ended at exactly the node's rate.
    paced_times: [Option<Instant>; 2],
}

impl Entries {
    fn get_entry(&mut self, key: &MirrorKey, id: u64) -> &mut Entry {
        (self
            .by_key
            .get_mut(key)
            .and_then(|mirrors| mirrors.get_mut(&id)))
        .expect("an entry outlives its members and its scans")
    }

    fn reserve_blocks(&mut self, count: usize) -> ApiResult<()> {
        if (self.block_count + count) * BLOCK_LENGTH > MAX_MIRRORED_VALUE_COUNT {
            let detail = format!(
                "the node's subscriptions and change streams would exceed {MAX_MIRRORED_VALUE_COUNT} cell values; retry later"
            );
            return Err(ApiError::new(
                StatusCode::SERVICE_UNAVAILABLE,
                "overloaded",
                detail,
            ));
        }
        self.block_count += count;
        Ok(())
    }
}

pub(super) struct MirrorTable {
    node: NodeHandle,
    start_time: Instant,
    entries: Mutex<Entries>,
}

impl MirrorTable {
    pub fn new(node: NodeHandle) -> Arc<Self> {
        Arc::new(Self {
            node,
            start_time: Instant::now(),
            entries: Mutex::default(),
        })
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Joins the mirror of `key` that lacks the fewest of the distinct live `blocks`.
    pub fn join_mirror(
        self: &Arc<Self>,
        key: MirrorKey,
        blocks: Vec<BlockKey>,
    ) -> ApiResult<Member> {
        let mut entries = self.lock_entries();
        let candidates =
            (entries.by_key.get(&key).into_iter().flatten()).filter_map(|(&id, entry)| {
                let counts = &entry.reference_counts;
                let new_count = blocks
                    .iter()
                    .filter(|key| !counts.contains_key(key))
                    .count();
                (counts.len() + new_count <= MAX_LIVE_BLOCK_COUNT).then_some((new_count, id))
            });
        let (new_count, id) =
            (candidates.min()).unwrap_or_else(|| (blocks.len(), fastrand::u64(..)));
        entries.reserve_blocks(new_count)?;
        let mirrors = entries.by_key.entry(key.clone()).or_default();
        let entry = mirrors
            .entry(id)
            .or_insert_with(|| self.start_mirror(key.clone(), id));
        entry.member_count += 1;
        for &block in &blocks {
            *entry.reference_counts.entry(block).or_default() += 1;
        }
        entry.signals.arrival.notify_one();
        Ok(Member {
            table: self.clone(),
            key,
            id,
            blocks,
            samples: entry.signals.samples.subscribe(),
            signals: entry.signals.clone(),
        })
    }

    fn start_mirror(self: &Arc<Self>, key: MirrorKey, id: u64) -> Entry {
        let signals = Arc::new(Signals {
            demand: Notify::new(),
            arrival: Notify::new(),
            samples: watch::Sender::new(None),
        });
        let scanner = Scanner {
            table: self.clone(),
            key,
            id,
            signals: signals.clone(),
            mirror: Arc::default(),
        };
        tokio::spawn(scanner.run_scans());
        Entry {
            signals,
            member_count: 0,
            reference_counts: BTreeMap::new(),
            committed_block_count: 0,
        }
    }
}

/// One reader's share of a mirror. Every scan that starts after its creation has its blocks.
pub(super) struct Member {
    table: Arc<MirrorTable>,
    key: MirrorKey,
    id: u64,
    blocks: Vec<BlockKey>,
    signals: Arc<Signals>,
    samples: watch::Receiver<Option<Arc<Sample>>>,
}

impl Member {
    /// Versions are comparable only within one mirror.
    pub fn get_mirror_id(&self) -> u64 {
        self.id
    }

    /// Returns the latest sample once it `is_suitable`, and causes scans until then.
    pub async fn wait_for_sample(&mut self, is_suitable: impl Fn(&Sample) -> bool) -> Arc<Sample> {
        loop {
            let sample = self.samples.borrow_and_update().clone();
            if let Some(sample) = sample.filter(|sample| is_suitable(sample)) {
                return sample;
            }
            self.signals.demand.notify_one();
            (self.samples.changed().await).expect("the member holds the sender");
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let mut entries = self.table.lock_entries();
        let entry = entries.get_entry(&self.key, self.id);
        let (counts, mut freed_count) = (&mut entry.reference_counts, 0);
        for block in &self.blocks {
            let count = counts
                .get_mut(block)
                .expect("a member's blocks are counted");
            *count -= 1;
            if *count == 0 {
                counts.remove(block);
                freed_count += 1;
            }
        }
        entry.member_count -= 1;
        // An empty mirror then ends at once, and frees its blocks.
        if entry.member_count == 0 && self.key.source == CellSource::Live {
            self.signals.demand.notify_one();
            self.signals.arrival.notify_one();
        }
        entries.block_count -= freed_count;
    }
}

/// The task that keeps one mirror current.
struct Scanner {
    table: Arc<MirrorTable>,
    key: MirrorKey,
    id: u64,
    signals: Arc<Signals>,
    mirror: Arc<CellMirror>,
}

impl Scanner {
    async fn run_scans(mut self) {
        let (mut due_time, mut join_time) = (Instant::now(), Instant::now());
        loop {
            let has_demand = timeout(IDLE_TIMEOUT, self.signals.demand.notified())
                .await
                .is_ok();
            if has_demand {
                tokio::select! {
                    () = sleep_until(due_time) => {}
                    () = async { sleep_until(join_time).await; self.signals.arrival.notified().await } => {}
                }
                sleep_until(self.reserve_scan_time()).await;
            }
            if (!has_demand || self.key.source == CellSource::Live) && self.remove_if_unused() {
                return;
            }
            if !has_demand {
                continue;
            }
            let (start_time, period) = (Instant::now(), self.key.period);
            let result = self.scan_region().await;
            let elapsed = start_time - self.table.start_time;
            let period_end = start_time + period
                - Duration::from_nanos((elapsed.as_nanos() % period.as_nanos()) as u64);
            let rest_end = start_time + self.compute_duration(MIRROR_BLOCKS_PER_S);
            (due_time, join_time) = (
                period_end.max(rest_end),
                rest_end.max(start_time + MAX_JOIN_DELAY),
            );
            self.signals.samples.send_replace(Some(Arc::new(Sample {
                start_time,
                period_end,
                result,
            })));
        }
    }

    /// Returns the time that a scan like the previous one takes at `blocks_per_s`.
    fn compute_duration(&self, blocks_per_s: u32) -> Duration {
        let block_count = count_blocks(&self.mirror.get_scan().ranges) + REQUEST_BLOCK_COUNT;
        Duration::from_secs(block_count as u64) / blocks_per_s
    }

    /// Returns when the node's rate permits the next scan.
    fn reserve_scan_time(&self) -> Instant {
        let (mut entries, now) = (self.table.lock_entries(), Instant::now());
        let paced_time = &mut entries.paced_times[usize::from(self.key.source == CellSource::Live)];
        let time = paced_time.map_or(now, |time| time.max(now));
        *paced_time = Some(time + self.compute_duration(NODE_BLOCKS_PER_S));
        time - MAX_SCAN_LEAD
    }

    fn remove_if_unused(&self) -> bool {
        let mut entries = self.table.lock_entries();
        let entry = entries.get_entry(&self.key, self.id);
        if entry.member_count > 0 {
            return false;
        }
        entries.block_count -= std::mem::take(&mut entry.committed_block_count);
        let mirrors = entries.by_key.get_mut(&self.key).expect("it has the entry");
        mirrors.remove(&self.id);
        if mirrors.is_empty() {
            entries.by_key.remove(&self.key);
        }
        true
    }

    fn list_live_ranges(&self) -> Vec<BlockRange> {
        let (mut entries, mut ranges) = (self.table.lock_entries(), Vec::<BlockRange>::new());
        for &(quantity, block) in entries
            .get_entry(&self.key, self.id)
            .reference_counts
            .keys()
        {
            match ranges.last_mut() {
                Some(last) if (last.quantity, last.blocks.end) == (quantity, block) => {
                    last.blocks.end += 1
                }
                _ => ranges.push(BlockRange {
                    quantity,
                    blocks: block..block + 1,
                }),
            }
        }
        ranges
    }

    async fn scan_region(&mut self) -> ApiResult<Arc<CellMirror>> {
        let request = match &self.key.source {
            CellSource::Live => {
                let ranges = self.list_live_ranges();
                let hashes = self.mirror.list_hashes(&ranges);
                RegionRequest::ScanLiveCells { ranges, hashes }
            }
            CellSource::Committed(quantities) => RegionRequest::ScanCommittedCells {
                quantities: quantities.clone(),
                hashes: self.mirror.list_hashes(&self.mirror.get_scan().ranges),
            },
        };
        let request = Request::Region(RegionId(self.key.region), request);
        let response = self.table.node.send_request(request).await?;
        expect_response!(Response::Region(RegionResponse::CellBlocks(scan)) = response);
        if self.key.source != CellSource::Live {
            let (mut entries, count) = (self.table.lock_entries(), count_blocks(&scan.ranges));
            let reserved_count = entries.get_entry(&self.key, self.id).committed_block_count;
            entries.reserve_blocks(count.saturating_sub(reserved_count))?;
            entries.get_entry(&self.key, self.id).committed_block_count = count.max(reserved_count);
        }
        let mirror = self.mirror.apply_scan(*scan, self.mirror.get_version() + 1);
        self.mirror = Arc::new(mirror.map_err(ApiError::from_internal)?);
        Ok(self.mirror.clone())
    }
}
