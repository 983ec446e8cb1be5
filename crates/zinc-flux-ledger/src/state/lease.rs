//! The right of a remote host to write a region's records.
//!
//! Invariant: a lease is identified by the log index of the record that granted it. While it
//! exists, every later record of the log comes from its holder, so records do not name it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::RegionState;
use crate::HostId;
use crate::record::{Event, write_event};

/// The remote host whose records a region accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The host.
    pub holder: HostId,
    /// The log index of the record that granted the lease.
    pub epoch: u64,
    /// The number of the holder's applied records. Its first record has sequence number 1.
    pub sequence: u64,
}

impl RegionState {
    /// Returns the lease, or `None` if the Raft leader writes the records itself.
    pub fn get_lease(&self) -> Option<Lease> {
        self.lease
    }

    /// Encodes a record that ends the current lease, and grants the next one to `holder`, if any.
    pub fn encode_lease_record(&self, holder: Option<HostId>) -> Bytes {
        let mut record = vec![self.format_version];
        write_event(&Event::Lease(holder), &mut record);
        record.into()
    }

    pub(super) fn set_lease_holder(&mut self, holder: Option<HostId>) {
        self.lease = holder.map(|holder| Lease {
            holder,
            epoch: 0,
            sequence: 0,
        });
    }

    /// Counts the record at `applied_index`. With `is_grant`, that record has set the holder.
    pub(super) fn advance_lease(&mut self, is_grant: bool) {
        match &mut self.lease {
            Some(lease) if is_grant => lease.epoch = self.applied_index,
            Some(lease) => lease.sequence = lease.sequence.wrapping_add(1),
            None => {}
        }
    }
}
