//! The requests of one round.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::{AccountId, RegionId, StepAction, StepPosition};

use super::super::state::TopologyCommand;
use super::RoundInput;
use crate::context::Context;
use crate::message::{AnyRequest, Destination, RegionPeerRequest, RequestId, get_group_id};

pub(super) const STEP_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout of a request that carries a whole region. It is retransmitted meanwhile, and a new
/// round would discard a response that is still in transit.
pub(super) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3600);

pub(super) struct RoundRequests {
    pub position: StepPosition,
    /// The region that each request without a response concerns.
    pub pending_regions: BTreeMap<RequestId, RegionId>,
    /// The first reason why the phase is not finished.
    pub obstacle: Option<String>,
}

impl RoundRequests {
    pub fn new(position: StepPosition) -> Self {
        Self {
            position,
            pending_regions: BTreeMap::new(),
            obstacle: None,
        }
    }

    pub fn send_step(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        region: RegionId,
        action: StepAction,
    ) -> RequestId {
        let timeout = match action {
            StepAction::Inherit(..) | StepAction::ImportAccounts { .. } => TRANSFER_TIMEOUT,
            _ => STEP_TIMEOUT,
        };
        let request = RegionPeerRequest::ExecuteStep(input.build_step(self.position, action));
        self.send_to_region(context, region, request, timeout)
    }

    pub fn send_to_region(
        &mut self,
        context: &mut Context,
        region: RegionId,
        request: RegionPeerRequest,
        timeout: Duration,
    ) -> RequestId {
        let destination = Destination::Leader(get_group_id(region));
        let request = AnyRequest::Region(region, request.into());
        let id = context.send_request(destination, request, timeout);
        self.pending_regions.insert(id, region);
        id
    }

    /// Returns the command that ends the phase, unless it has an obstacle.
    pub fn finish_phase(self, skipped_accounts: Vec<AccountId>) -> Result<TopologyCommand, String> {
        let command = TopologyCommand::FinishPhase {
            version: self.position.version,
            phase_index: self.position.step_index,
            skipped_accounts,
        };
        self.obstacle.map_or(Ok(command), Err)
    }
}
