//! Audits the world from a host process.

use std::mem::MaybeUninit;

use zinc_flux::audit::{AuditVerdict, QuantityBalance};
use zinc_flux::cluster::control::{ControlRequest, ControlResponse};
use zinc_flux::{Request, Response};

use crate::arguments::{borrow_array_mut, require_pointer};
use crate::node::{ZfNode, call_node};
use crate::status::ZfStatus;

/// An unsigned 128-bit total: `high` * 2^64 + `low`.
#[repr(C)]
#[allow(missing_docs, reason = "the type documents its fields")]
pub struct ZfTotal {
    pub low: u64,
    pub high: u64,
}

impl From<u128> for ZfTotal {
    fn from(total: u128) -> Self {
        Self {
            low: total as u64,
            high: (total >> 64) as u64,
        }
    }
}

/// The world totals of one quantity. In a balanced audit,
/// `cells + accounts + escrow == initial + sources - sinks`.
#[repr(C)]
#[allow(missing_docs, reason = "the type documents its fields")]
pub struct ZfBalance {
    pub initial: ZfTotal,
    pub sources: ZfTotal,
    pub sinks: ZfTotal,
    pub cells: ZfTotal,
    pub accounts: ZfTotal,
    pub escrow: ZfTotal,
}

impl From<&QuantityBalance> for ZfBalance {
    fn from(balance: &QuantityBalance) -> Self {
        Self {
            initial: balance.initial_total.into(),
            sources: balance.source_total.into(),
            sinks: balance.sink_total.into(),
            cells: balance.cell_total.into(),
            accounts: balance.account_total.into(),
            escrow: balance.escrow_total.into(),
        }
    }
}

/// The conclusion of an audit.
#[repr(u32)]
pub enum ZfVerdict {
    /// Every region reported and every check holds.
    Balanced = 0,
    /// A check failed.
    Violation = 1,
    /// No check failed, but a region did not report.
    Incomplete = 2,
}

/// The result of an audit.
#[repr(C)]
pub struct ZfAudit {
    /// The conclusion.
    pub verdict: ZfVerdict,
    /// The epoch of the cut.
    pub epoch: u64,
    /// The number of quantities in the world.
    pub quantity_count: usize,
}

/// Takes and checks a cut, and writes the totals of the first `capacity` quantities to `balances`.
/// It blocks, so do not call it on a thread that ticks regions.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_node_run_audit(
    node: Option<&ZfNode>,
    balances: *mut MaybeUninit<ZfBalance>,
    capacity: usize,
    audit: Option<&mut MaybeUninit<ZfAudit>>,
) -> ZfStatus {
    call_node(node, |node| {
        let audit = require_pointer("audit", audit)?;
        // SAFETY: the crate's pointer contract.
        let balances = unsafe { borrow_array_mut("balances", balances, capacity) }?;
        let request = Request::Control(ControlRequest::Audit {
            retains_state: false,
        });
        let result = match node.execute_request(request)? {
            Response::Control(ControlResponse::Audit(record)) => record.result,
            response => unreachable!("an audit request returned {response:?}"),
        };
        for (output, balance) in balances.iter_mut().zip(&result.quantities) {
            output.write(balance.into());
        }
        audit.write(ZfAudit {
            verdict: match result.verdict {
                AuditVerdict::Balanced => ZfVerdict::Balanced,
                AuditVerdict::Violation => ZfVerdict::Violation,
                AuditVerdict::Incomplete => ZfVerdict::Incomplete,
            },
            epoch: result.epoch,
            quantity_count: result.quantities.len(),
        });
        Ok(())
    })
}
