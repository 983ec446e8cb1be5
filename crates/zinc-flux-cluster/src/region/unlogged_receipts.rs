//! The receipts of deliveries that a writer has yet to log.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::{DeliveryReceipt, RegionLeader, RegionPhase, StreamId};

/// How long receipts wait for a record that is written anyway, while they cover few bytes.
const MAX_RELEASE_DELAY: Duration = Duration::from_secs(2);
const MAX_UNRELEASED_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct UnloggedReceipts {
    receipts: BTreeMap<StreamId, DeliveryReceipt>,
    unreleased_bytes: usize,
    release_time: Option<Duration>,
}

impl UnloggedReceipts {
    pub fn add_receipt(
        &mut self,
        now: Duration,
        stream: StreamId,
        receipt: DeliveryReceipt,
        byte_count: usize,
    ) {
        self.receipts.insert(stream, receipt);
        self.unreleased_bytes += byte_count;
        self.release_time.get_or_insert(now + MAX_RELEASE_DELAY);
    }

    /// Logs the receipts if `leader` has an open record, or if they have waited long enough.
    pub fn log_due_receipts(&mut self, now: Duration, leader: &mut RegionLeader) {
        if self
            .release_time
            .is_some_and(|time| time <= now || leader.get_open_record_bytes() > 0)
            || self.unreleased_bytes > MAX_UNRELEASED_BYTES
            || leader.get_phase() == RegionPhase::Stopped
        {
            self.log_receipts(leader);
        }
    }

    pub fn log_receipts(&mut self, leader: &mut RegionLeader) {
        if self.release_time.take().is_some() {
            self.unreleased_bytes = 0;
            for (stream, receipt) in std::mem::take(&mut self.receipts) {
                leader.release_deliveries(stream, receipt);
            }
        }
    }

    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        self.release_time.filter(|&time| time > now)
    }
}
