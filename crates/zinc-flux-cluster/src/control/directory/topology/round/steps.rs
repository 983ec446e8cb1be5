//! A round in which each region executes one step.
//!
//! Invariant: a border is drained only if both of its ends have reported equal sequence numbers.

use std::collections::BTreeMap;

use zinc_flux_ledger::{AccountId, RegionId};

use super::super::phases::{PendingChange, Phase};
use super::super::state::TopologyCommand;
use super::requests::RoundRequests;
use super::{RoundInput, UNEXPECTED_RESPONSE_CAUSE};
use crate::context::Context;
use crate::message::RegionResponse;

/// One end of a border, as its region reports it after a step.
struct LinkSequences {
    border_id: u64,
    sent: u64,
    applied: u64,
}

#[derive(Default)]
pub(super) struct StepRound {
    /// By region and neighbor.
    sequences: BTreeMap<[RegionId; 2], LinkSequences>,
    skipped_accounts: Vec<AccountId>,
}

impl StepRound {
    pub fn begin(
        context: &mut Context,
        input: RoundInput,
        requests: &mut RoundRequests,
        pending: &PendingChange,
    ) -> Self {
        let phase = pending.get_phase().into_iter();
        for (region, action) in phase.flat_map(|phase| pending.list_steps(phase)) {
            requests.send_step(context, input, region, action);
        }
        Self::default()
    }

    pub fn handle_response(
        &mut self,
        region: RegionId,
        response: RegionResponse,
    ) -> Result<(), String> {
        match response {
            RegionResponse::SkippedAccounts(accounts) => self.skipped_accounts = accounts,
            RegionResponse::LinkSequences(sequences) => {
                for (peer, border_id, sent, applied) in sequences {
                    let end = LinkSequences {
                        border_id,
                        sent,
                        applied,
                    };
                    self.sequences.insert([region, peer], end);
                }
            }
            _ => return Err(UNEXPECTED_RESPONSE_CAUSE.to_owned()),
        }
        Ok(())
    }

    pub fn finish(
        self,
        requests: RoundRequests,
        pending: &PendingChange,
    ) -> Result<TopologyCommand, String> {
        if requests.obstacle.is_none() && pending.get_phase() == Some(Phase::Drain) {
            for &[first, second] in &pending.borders {
                self.check_drained(first, second)?;
                self.check_drained(second, first)?;
            }
        }
        requests.finish_phase(self.skipped_accounts)
    }

    fn check_drained(&self, from: RegionId, to: RegionId) -> Result<(), String> {
        match [[from, to], [to, from]].map(|link| self.sequences.get(&link)) {
            [None, None] => Ok(()),
            [Some(sender), Some(receiver)] if sender.border_id == receiver.border_id => {
                let (sent, applied) = (sender.sent, receiver.applied);
                match sent == applied {
                    true => Ok(()),
                    false => Err(format!(
                        "link {from}->{to} is not drained: sent_sequence is {sent}, and applied_sequence is {applied}"
                    )),
                }
            }
            // Its removal would discard the parcels on it.
            _ => Err(format!(
                "link {from}->{to} exists at only one of its ends, so a region has lost commits; run `zinc-flux salvage --dry-run`"
            )),
        }
    }
}
