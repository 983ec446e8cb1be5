//! A region's committed commands, in commit order.
//!
//! Invariant: retention is bounded in bytes. Commands that created or destroyed units move to an
//! archive with its own limit, so that frequent moves do not evict the evidence of a rare source.

use serde::{Deserialize, Serialize};

use super::feed_overflow::{FeedOverflow, FeedSelection};
use super::feed_queue::{EncodedEntry, EntryQueue};
use crate::codec::write_value;
use crate::limits::{MAX_FEED_ARCHIVE_BYTES, MAX_FEED_BYTES};
use crate::record::FlatRunHeader;
use crate::{
    AccountId, Balances, Command, CommandKey, CommandOutcome, FeedEntry, FeedPage, NOTICE_CALLER,
    Notice, NoticeKind, Operation, SkippedRange,
};

/// The index of [`Operation::Notice`].
const NOTICE_TAG: u8 = 13;
const TYPICAL_NOTICE_BYTES: usize = 128;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Feed {
    archive: EntryQueue,
    recent: EntryQueue,
    /// Takes the entries that leave `recent`, while the feed has readers. Stored separately.
    #[serde(skip)]
    pub(super) overflow: Option<Box<FeedOverflow>>,
}

impl Feed {
    /// Appends the [`FeedEntry`] that is encoded as `bytes`.
    pub fn push(&mut self, sequence: u64, has_source_or_sink: bool, bytes: &[u8]) {
        self.recent.push_entry(EncodedEntry {
            sequence,
            has_source_or_sink,
            bytes,
        });
        self.evict_entries();
    }

    /// Appends an entry for each of the flat commands in `items`, which must be valid.
    pub fn push_flat_run(&mut self, header: FlatRunHeader, items: &[u8], has_source_or_sink: bool) {
        self.recent.push_run(header, items, has_source_or_sink);
        self.evict_entries();
    }

    /// Shrinks the recent entries and the archive to `max_bytes` each. The last entry stays.
    pub fn evict_entries_beyond(&mut self, max_bytes: usize) {
        let last_entries = self
            .recent
            .iterate_after(self.get_last_sequence().saturating_sub(1));
        let last_bytes = last_entries.map(|entry| entry.measure_bytes()).sum();
        self.evict_entries_to(
            max_bytes.max(last_bytes).min(MAX_FEED_BYTES),
            max_bytes.min(MAX_FEED_ARCHIVE_BYTES),
        );
    }

    fn evict_entries(&mut self) {
        self.evict_entries_to(MAX_FEED_BYTES, MAX_FEED_ARCHIVE_BYTES);
    }

    fn evict_entries_to(&mut self, max_recent_bytes: usize, max_archive_bytes: usize) {
        if self.overflow.is_some() || !self.recent.drop_plain_entries(max_recent_bytes) {
            self.recent.evict_entries(max_recent_bytes, |evicted| {
                if evicted.has_source_or_sink {
                    self.archive.push_entry(evicted);
                }
                if let Some(overflow) = &mut self.overflow {
                    overflow.push_entry(evicted);
                }
            });
        }
        self.archive.evict_entries(max_archive_bytes, |_| ());
    }

    pub fn push_notice(
        &mut self,
        sequence: u64,
        unix_time_ms: u64,
        tick: u64,
        notice: Box<Notice>,
    ) {
        let command = Command {
            key: CommandKey::new(unix_time_ms, sequence.into()),
            caller: NOTICE_CALLER.to_owned(),
            operations: vec![Operation::Notice(notice)],
        };
        let (outputs, mut bytes) = (Vec::new(), Vec::with_capacity(TYPICAL_NOTICE_BYTES));
        let outcome = CommandOutcome::Applied { outputs };
        write_value(
            &FeedEntry {
                sequence,
                unix_time_ms,
                tick,
                command,
                outcome,
            },
            &mut bytes,
        );
        self.push(sequence, false, &bytes);
    }

    /// Like [`push_notice`](Self::push_notice) for the arrival of `amounts`, without an allocation.
    pub fn push_payment_notice(
        &mut self,
        header @ (sequence, unix_time_ms, _tick): (u64, u64, u64),
        (account, counterparty): (AccountId, AccountId),
        amounts: &Balances,
        buffer: &mut Vec<u8>,
    ) {
        // These are the fields of a `Notice`, and then of an applied outcome without outputs.
        let notice = (
            NoticeKind::TransferArrived,
            account,
            Some(counterparty),
            None::<()>,
            amounts,
            0_u8,
        );
        let (key, operation_count) = (CommandKey::new(unix_time_ms, sequence.into()), 1_u8);
        buffer.clear();
        write_value(
            &(
                header,
                key,
                NOTICE_CALLER,
                operation_count,
                NOTICE_TAG,
                notice,
                [0_u8; 2],
            ),
            buffer,
        );
        self.push(sequence, false, buffer);
    }

    /// Adds `offset` to each sequence number above `after_sequence`.
    pub fn shift_sequences(&mut self, after_sequence: u64, offset: u64) {
        self.overflow = None;
        for queue in [&mut self.archive, &mut self.recent] {
            for entry in std::mem::take(queue).iterate_after(0) {
                if entry.sequence <= after_sequence {
                    queue.push_entry(entry);
                    continue;
                }
                let (_, other_fields) = postcard::take_from_bytes::<u64>(entry.bytes)
                    .expect("a feed entry begins with its sequence number");
                let (sequence, mut bytes) = (entry.sequence.saturating_add(offset), Vec::new());
                write_value(&sequence, &mut bytes);
                bytes.extend_from_slice(other_fields);
                queue.push_entry(EncodedEntry {
                    sequence,
                    bytes: &bytes,
                    ..entry
                });
            }
        }
    }

    /// Selects the page after `after_sequence`.
    pub fn select_page(
        &self,
        after_sequence: u64,
        max_entry_count: usize,
        skipped_ranges: &[SkippedRange],
    ) -> FeedSelection {
        let overflow = self.overflow.as_deref();
        let first_retained_sequence = (overflow.and_then(FeedOverflow::get_first_sequence))
            .or(self.recent.get_first_sequence())
            .unwrap_or(1);
        let skipped_ranges =
            (skipped_ranges.iter()).filter(|range| range.last_sequence >= after_sequence);
        let mut selection = FeedSelection::new(
            FeedPage {
                entries: Vec::new(),
                first_retained_sequence,
                last_sequence: self.get_last_sequence(),
                skipped_ranges: skipped_ranges.copied().collect(),
            },
            (after_sequence, max_entry_count),
        );
        selection.push_entries(
            (self.archive.iterate_after(after_sequence))
                .take_while(|entry| entry.sequence < first_retained_sequence),
        );
        if !overflow.is_some_and(|overflow| selection.select_overflow(overflow)) {
            selection.push_entries(self.recent.iterate_after(after_sequence));
        }
        selection
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.recent.get_last_sequence().unwrap_or(0)
    }

    /// Returns the sizes of the recent entries and of the archive.
    pub fn measure_parts(&self) -> [usize; 2] {
        [self.recent.measure_bytes(), self.archive.measure_bytes()]
    }

    /// Returns the size that counts against the limits, which exceeds that of the encoding.
    pub fn measure_bytes(&self) -> usize {
        self.archive.measure_bytes() + self.recent.measure_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::QuantityId;

    #[test]
    fn payment_notice_has_the_encoding_of_a_notice() {
        let amounts = [(QuantityId(1), u64::MAX), (QuantityId(300), 5)];
        let (account, counterparty) = (AccountId(1 << 40), AccountId(7));
        let notice = Notice {
            counterparty: Some(counterparty),
            amounts: amounts.into(),
            ..Notice::new(NoticeKind::TransferArrived, account)
        };
        let [mut feed, mut expected] = [Feed::default(), Feed::default()];
        let (accounts, buffer) = ((account, counterparty), &mut Vec::new());
        feed.push_payment_notice((200, 1 << 41, 9), accounts, &amounts.into(), buffer);
        expected.push_notice(200, 1 << 41, 9, notice.into());
        assert_eq!(postcard::to_stdvec(&feed), postcard::to_stdvec(&expected));
    }
}
