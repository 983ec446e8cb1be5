//! The feeds of removed regions, which their heir retains so that readers can finish them.
//!
//! Invariant: a frozen feed never changes, and is dropped whole, at the latest with its region's keys.
//! It has only the commands in memory. The removed region's own replicas serve those on disk.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::RegionState;
use super::feed::Feed;
use crate::limits::MAX_FROZEN_FEED_BYTES;
use crate::{FeedSelection, RegionId, SkippedRange};

#[derive(Clone, Debug, Serialize, Deserialize)]
struct FrozenFeed {
    region: RegionId,
    /// The region's last tick.
    tick: u64,
    feed: Feed,
    skipped_ranges: Vec<SkippedRange>,
}

/// The feeds of removed regions, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FrozenFeeds(VecDeque<FrozenFeed>);

impl RegionState {
    /// Returns the region's frozen feeds, followed by its own feed.
    pub fn freeze_feeds(&self) -> FrozenFeeds {
        let mut feeds = self.topology.frozen_feeds.clone();
        let mut feed = self.feed.clone();
        feed.overflow = None;
        feeds.0.push_back(FrozenFeed {
            region: self.id,
            tick: self.tick,
            feed,
            skipped_ranges: self.history.skipped_ranges.clone(),
        });
        feeds
    }

    pub(super) fn inherit_feeds(&mut self, inherited_feeds: FrozenFeeds) {
        self.topology.frozen_feeds.0.extend(inherited_feeds.0);
        self.drop_feeds_without_keys();
        let feeds = &mut self.topology.frozen_feeds.0;
        let mut byte_count: usize = feeds.iter().map(|frozen| frozen.feed.measure_bytes()).sum();
        while byte_count > MAX_FROZEN_FEED_BYTES
            && let Some(frozen) = feeds.pop_front()
        {
            byte_count -= frozen.feed.measure_bytes();
        }
    }

    pub(super) fn drop_feeds_without_keys(&mut self) {
        let tables = &self.topology.frozen_keys;
        (self.topology.frozen_feeds.0)
            .retain(|frozen| tables.iter().any(|keys| keys.region == frozen.region));
    }

    /// Returns the region for which this one is sealed.
    pub fn get_heir(&self) -> Option<RegionId> {
        self.topology.removal.map(|removal| removal.heir)
    }

    /// Like [`select_feed`](Self::select_feed), for the removed `region`, which may be this one. Also returns
    /// its last tick. The result is `None` if no entry after `after_sequence` is retained.
    pub fn select_frozen_feed(
        &self,
        region: RegionId,
        after_sequence: u64,
        max_entry_count: usize,
    ) -> Option<(FeedSelection, u64)> {
        let (feed, skipped_ranges, tick) = if region == self.id {
            (&self.feed, &self.history.skipped_ranges, self.tick)
        } else {
            let frozen =
                (self.topology.frozen_feeds.0.iter()).rfind(|frozen| frozen.region == region)?;
            (&frozen.feed, &frozen.skipped_ranges, frozen.tick)
        };
        (after_sequence < feed.get_last_sequence()).then(|| {
            (
                feed.select_page(after_sequence, max_entry_count, skipped_ranges),
                tick,
            )
        })
    }
}
