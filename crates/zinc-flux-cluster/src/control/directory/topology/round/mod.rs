//! One attempt to finish the current phase of a change. Each kind of phase has its own type.

mod inheritance;
mod requests;
mod staging;
mod steps;

use zinc_flux_ledger::{CutMarker, RegionId, StepAction, StepPosition, TopologyStep};

use self::inheritance::InheritanceRound;
use self::requests::RoundRequests;
pub(super) use self::staging::StagingProgress;
use self::staging::StagingRound;
use self::steps::StepRound;
use super::phases::{PendingChange, Phase};
use super::state::TopologyCommand;
use crate::context::Context;
use crate::control::observations::Observations;
use crate::message::peer::PeerResponse;
use crate::message::{
    ClusterView, ControlResponse, RequestId, RequestResult, Response, TopologyChange,
};

const UNEXPECTED_RESPONSE_CAUSE: &str = "the response belongs to another request";

/// The directory's state, as a round needs it.
#[derive(Clone, Copy)]
pub(in super::super) struct RoundInput<'a> {
    pub view: &'a ClusterView,
    pub observations: &'a Observations,
    /// Whether new regions record their history.
    pub is_archived: bool,
    /// The marker of the latest cut.
    pub marker: CutMarker,
}

impl RoundInput<'_> {
    pub(super) fn build_step(
        &self,
        position: StepPosition,
        action: StepAction,
    ) -> Box<TopologyStep> {
        Box::new(TopologyStep {
            position,
            marker: self.marker,
            registry: self.view.list_registry(),
            action,
        })
    }
}

enum PhaseRound {
    Staging(StagingRound),
    Steps(StepRound),
    Inheritance(InheritanceRound),
}

pub(super) struct Round {
    requests: RoundRequests,
    phase: PhaseRound,
}

impl Round {
    /// Sends the first requests of the current phase of `pending`, the change with `version`. With
    /// `renews_attempts`, each new region that `staging` does not have as replicated gets a new attempt.
    pub fn begin(
        context: &mut Context,
        input: RoundInput,
        (version, pending): (u64, &PendingChange),
        staging: StagingProgress,
        renews_attempts: bool,
    ) -> Self {
        let mut requests = RoundRequests::new(StepPosition {
            version,
            step_index: pending.phase_index,
        });
        let phase = match (pending.get_phase(), &*pending.change) {
            (Some(Phase::Stage), _) => {
                let mut round = StagingRound::new(staging);
                round.probe_creators(context, input, &mut requests, pending, renews_attempts);
                PhaseRound::Staging(round)
            }
            (
                Some(Phase::Inherit),
                TopologyChange::RemoveRegion {
                    region,
                    heir,
                    destination,
                },
            ) => PhaseRound::Inheritance(InheritanceRound::begin(
                context,
                &mut requests,
                [*region, *heir],
                destination.clone(),
            )),
            _ => PhaseRound::Steps(StepRound::begin(context, input, &mut requests, pending)),
        };
        Self { requests, phase }
    }

    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.requests.pending_regions.contains_key(&id)
    }

    /// Returns the region of the oldest request without a response.
    pub fn find_awaited_region(&self) -> Option<RegionId> {
        self.requests.pending_regions.values().next().copied()
    }

    /// Keeps a request that carries a whole region retransmitted.
    pub fn renew_lease(&self, context: &mut Context) {
        if let PhaseRound::Inheritance(round) = &self.phase {
            round.renew_lease(context);
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        pending: &PendingChange,
        id: RequestId,
        result: RequestResult,
    ) {
        let requests = &mut self.requests;
        let Some(region) = requests.pending_regions.remove(&id) else {
            return;
        };
        let result = match (&mut self.phase, result) {
            (
                PhaseRound::Staging(round),
                Ok(Response::Control(ControlResponse::Peer(PeerResponse::Probe(probe)))),
            ) => round.handle_probe(context, input, requests, pending, region, *probe),
            (PhaseRound::Steps(round), Ok(Response::Region(response))) => {
                round.handle_response(region, response)
            }
            (PhaseRound::Inheritance(round), Ok(Response::Region(response))) => {
                round.handle_response(context, input, requests, response)
            }
            (_, result) => result.map(drop).map_err(|error| error.to_string()),
        };
        if let Err(cause) = result {
            (requests.obstacle).get_or_insert(format!("region {region}: {cause}"));
        }
    }

    /// After the last response, returns what the directory commits, or why the round must be repeated.
    /// `staging` gets what the next round needs.
    pub fn finish(
        self,
        pending: &PendingChange,
        staging: &mut StagingProgress,
    ) -> Result<TopologyCommand, String> {
        match self.phase {
            PhaseRound::Staging(round) => round.finish(self.requests, staging),
            PhaseRound::Steps(round) => round.finish(self.requests, pending),
            PhaseRound::Inheritance(round) => round.finish(self.requests),
        }
    }
}
