//! A round that copies a sealed region to its heir, and then tells the account registry.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::world::CellDestination;
use zinc_flux_ledger::{AccountId, AccountPointer, RegionId, StepAction};

use super::super::state::TopologyCommand;
use super::requests::{RoundRequests, TRANSFER_TIMEOUT};
use super::{RoundInput, UNEXPECTED_RESPONSE_CAUSE};
use crate::context::Context;
use crate::message::{
    AnyRequest, Destination, MAX_BATCH_ACCOUNT_COUNT, RegionPeerRequest, RegionResponse, RequestId,
    ShardId, ShardRequest,
};

/// How long a node retransmits `Inherit` after its round has last renewed that, as when it is deposed.
const INHERITANCE_LEASE_DURATION: Duration = Duration::from_secs(30);
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct InheritanceRound {
    heir: RegionId,
    destination: CellDestination,
    /// What the account registry is told once the heir has the accounts.
    pointers: Vec<(AccountId, AccountPointer)>,
    /// The request that takes the payload to the heir.
    inheritance_request: Option<RequestId>,
    /// The last step index at which the heir ignores `Inherit`, if that needs a later one.
    excluded_step_index: Option<u32>,
}

impl InheritanceRound {
    pub fn begin(
        context: &mut Context,
        requests: &mut RoundRequests,
        [region, heir]: [RegionId; 2],
        destination: CellDestination,
    ) -> Self {
        requests.send_to_region(
            context,
            region,
            RegionPeerRequest::ReadMergePayload,
            TRANSFER_TIMEOUT,
        );
        Self {
            heir,
            destination,
            pointers: Vec::new(),
            inheritance_request: None,
            excluded_step_index: None,
        }
    }

    pub fn renew_lease(&self, context: &mut Context) {
        if let Some(id) = self.inheritance_request {
            context.set_request_lease(id, INHERITANCE_LEASE_DURATION);
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        requests: &mut RoundRequests,
        response: RegionResponse,
    ) -> Result<(), String> {
        match response {
            RegionResponse::MergePayload(payload, regions, feeds, receipts, history) => {
                self.pointers = payload.list_pointers(self.heir).collect();
                let action = StepAction::Inherit(
                    payload,
                    regions,
                    feeds,
                    receipts,
                    history,
                    self.destination.clone(),
                );
                self.inheritance_request =
                    Some(requests.send_step(context, input, self.heir, action));
                self.renew_lease(context);
                Ok(())
            }
            RegionResponse::InheritanceExcluded(step_index) => {
                self.excluded_step_index = Some(step_index);
                Ok(())
            }
            RegionResponse::LinkSequences(_) => self.report_pointers(context, input, requests),
            _ => Err(UNEXPECTED_RESPONSE_CAUSE.to_owned()),
        }
    }

    fn report_pointers(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        requests: &mut RoundRequests,
    ) -> Result<(), String> {
        let mut shard_pointers = BTreeMap::<ShardId, Vec<_>>::new();
        for (account, pointer) in self.pointers.drain(..) {
            let shard =
                (input.view.find_shard(account)).ok_or("the account registry is being created")?;
            (shard_pointers.entry(shard).or_default()).push((account, pointer));
        }
        for (shard, pointers) in shard_pointers {
            for batch in pointers.chunks(MAX_BATCH_ACCOUNT_COUNT) {
                let request =
                    AnyRequest::Shard(shard, ShardRequest::Report(batch.to_vec(), input.marker));
                let destination = Destination::Leader(shard.get_group());
                let id = context.send_request(destination, request, REPORT_TIMEOUT);
                requests.pending_regions.insert(id, self.heir);
            }
        }
        Ok(())
    }

    pub fn finish(self, requests: RoundRequests) -> Result<TopologyCommand, String> {
        match self.excluded_step_index {
            Some(step_index) => Ok(TopologyCommand::SkipInheritanceAttempts(
                requests.position,
                step_index,
            )),
            None => requests.finish_phase(Vec::new()),
        }
    }
}
