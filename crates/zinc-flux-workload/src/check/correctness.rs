//! The result of a check.

use serde::{Deserialize, Serialize};

/// The most findings that are described; all of them are counted.
const MAX_FINDING_COUNT: usize = 50;

/// The result of checking a history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correctness {
    /// The largest sum, over the regions of one cut, of unexplained units.
    pub conservation_error_units: u64,
    /// Times that a link end showed more units than the sender's committed ticks sent.
    pub duplicate_transfer_count: u64,
    /// Times that a link end showed fewer, plus confirmed transfers that were rolled back.
    pub lost_transfer_count: u64,
    /// Times that a sequence number went back or amounts were applied to other lanes.
    pub reordered_transfer_count: u64,
    /// Times that a receiver applied transfers that their sender later lost.
    pub applied_before_durable_count: u64,
    /// Negative cells and account balances in exported cuts.
    pub negative_cell_count: u64,
    /// Accounts whose final state lacks the effect of an acknowledged command.
    pub lost_acknowledged_command_count: u64,
    /// Accounts with a repeated or refused effect, and commands with contradictory replies.
    pub duplicate_command_effect_count: u64,
    /// Units in escrow at the final cut.
    pub escrow_units_after_drain: u64,
    /// (Link, quantity) pairs of exported cuts whose escrow exceeds the bound.
    pub exceeded_bound_count: u64,
    /// Audits in which the runtime itself reported a violation.
    pub audit_violation_count: u64,
    /// Regions absent from the final cut, and ticks absent from a history that is not truncated.
    pub missing_observation_count: u64,
    /// Reads and lookups that missed an acknowledged command or were answered without a quorum.
    #[serde(default)]
    pub stale_read_count: u64,
    /// Times that two regions held one account ID.
    #[serde(default)]
    pub duplicate_account_count: u64,
    /// Link states that were compared with the sender's ticks.
    pub verified_link_state_count: u64,
    /// Link states that could not be compared, as when a lost machine held the sender's history.
    pub unverified_link_state_count: u64,
    /// Accounts whose final state was compared with their commands.
    pub verified_account_count: u64,
    /// Answers to probes that were judged.
    #[serde(default)]
    pub verified_probe_count: u64,
    /// Descriptions of the first violations.
    pub findings: Vec<String>,
}

impl Correctness {
    /// Returns the name and value of each field that is zero in a correct run.
    pub fn list_fields(&self) -> [(&'static str, u64); 14] {
        [
            ("conservation_error_units", self.conservation_error_units),
            ("duplicate_transfer_count", self.duplicate_transfer_count),
            ("lost_transfer_count", self.lost_transfer_count),
            ("reordered_transfer_count", self.reordered_transfer_count),
            (
                "applied_before_durable_count",
                self.applied_before_durable_count,
            ),
            ("negative_cell_count", self.negative_cell_count),
            (
                "lost_acknowledged_command_count",
                self.lost_acknowledged_command_count,
            ),
            (
                "duplicate_command_effect_count",
                self.duplicate_command_effect_count,
            ),
            ("escrow_units_after_drain", self.escrow_units_after_drain),
            ("exceeded_bound_count", self.exceeded_bound_count),
            ("audit_violation_count", self.audit_violation_count),
            ("missing_observation_count", self.missing_observation_count),
            ("stale_read_count", self.stale_read_count),
            ("duplicate_account_count", self.duplicate_account_count),
        ]
    }

    pub(super) fn add_finding(&mut self, description: std::fmt::Arguments<'_>) {
        if self.findings.len() < MAX_FINDING_COUNT {
            self.findings.push(description.to_string());
        }
    }
}
