//! Logs what replicas need to record the history of accounts, and to retain the feed for its readers.

use super::RegionLeader;
use crate::record::{Event, write_event};
use crate::{HistoryAction, RegionPhase};

impl RegionLeader {
    /// Appends `action` to the open record. Call it only between ticks.
    pub fn append_history_action(&mut self, action: HistoryAction) {
        // The heir of a sealed region may already have its last entries.
        if self.get_phase() != RegionPhase::Sealed || !matches!(action, HistoryAction::Record(_)) {
            self.append_event(&Event::History(action));
        }
    }

    /// Makes the replicas retain the commands that leave the feed's memory, for at least
    /// [`FEED_READER_RETENTION_MS`](crate::limits::FEED_READER_RETENTION_MS). Call it only between ticks.
    pub fn retain_feed(&mut self) {
        self.append_event(&Event::RetainFeed);
    }

    /// Dates the history entries of the open record that no command has caused. A deferrable record has none.
    pub(super) fn append_history_time(&mut self) {
        if let Some(clock) = self.clock
            && self.logged.is_recording_history()
            && !self.record.is_deferrable()
        {
            write_event(&Event::HistoryTime(clock.unix_time_ms), &mut self.record);
        }
    }
}
