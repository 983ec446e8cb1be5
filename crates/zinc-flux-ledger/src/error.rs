//! The error of a host's or an operator's write.

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_ESCROW_BOUND, MAX_NAME_BYTES, MAX_RECORD_WRITE_BYTES};
use crate::{LinkId, QuantityId, Refusal};

/// Why a write was rejected. A rejected write changes nothing, and an open tick stays usable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum WriteError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("link {link} is not below link_count {link_count}")]
    UnknownLink { link: LinkId, link_count: usize },
    #[error("{parameter} has {length} elements, but link {link} has {pair_count} cell pairs")]
    LengthMismatch {
        parameter: String,
        length: usize,
        link: LinkId,
        pair_count: usize,
    },
    #[error("the deltas of quantity {quantity} sum to {sum}; expected 0")]
    UnbalancedDeltas { quantity: QuantityId, sum: i128 },
    #[error("reason has {length} bytes; expected 1 to {MAX_NAME_BYTES}")]
    InvalidReason { length: usize },
    #[error("bound {bound} exceeds the maximum of {MAX_ESCROW_BOUND}")]
    InvalidBound { bound: u64 },
    #[error("quantity {quantity} is registered as {registered_name:?}, not {name:?}")]
    RegistryConflict {
        quantity: QuantityId,
        registered_name: String,
        name: String,
    },
    #[error("the region cannot hold {quantity_count} quantities: {cause}")]
    TooManyQuantities {
        quantity_count: usize,
        cause: String,
    },
    #[error("the tick has logged {byte_count} bytes, above the limit of {MAX_RECORD_WRITE_BYTES}")]
    RecordFull { byte_count: usize },
}
