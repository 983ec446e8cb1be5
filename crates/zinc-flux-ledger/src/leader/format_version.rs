//! The activation of a later format in a region's log.
//!
//! Invariant: the version byte of a record is the activation. It precedes the record's entries, so no
//! entry of a later format precedes the activation, and an idle region logs nothing for it.

use super::RegionLeader;
use crate::codec::MAX_FORMAT_VERSION;

impl RegionLeader {
    /// Returns the format of the open record. An entry of a later format must not be written.
    pub fn get_format_version(&self) -> u8 {
        self.logged.format_version
    }

    /// Gives the open record and all later ones the latest format that the world's `active_version`
    /// permits. It has no effect while the open record has entries, so call it before each write.
    #[inline]
    pub fn raise_format_version(&mut self, active_version: u8) {
        let version = active_version.min(MAX_FORMAT_VERSION);
        if version > self.logged.format_version && self.record.count_entry_bytes() == 0 {
            (self.logged.format_version, self.record[0]) = (version, version);
        }
    }
}
