//! Examines the regions of a removal before the directory accepts it.
//!
//! Invariant: a sealed region gets another heir only after the previous one has committed that it
//! has not inherited the region and ignores every attempt so far. The directory logs either the
//! replacement or another attempt. The check of the sizes is only advisory: it omits an unreachable
//! region, and both regions keep changing. The heir checks them again, and the destination too.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::world::CellDestination;
use zinc_flux_ledger::{Occupancy, RegionId, Removal, StepAction, StepPosition};

use super::round::RoundInput;
use crate::context::Context;
use crate::message::{
    AnyRequest, ControlError, Destination, RegionPeerRequest, RegionResponse, RequestId,
    RequestResult, Response, get_group_id,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Further removals are refused until some checks have ended.
const MAX_CHECK_COUNT: usize = 1024;

/// The position of the pending removal that the checked one replaces, or why that is refused.
pub(in super::super) type CheckResult = Result<Option<StepPosition>, ControlError>;

struct Check<T> {
    caller: T,
    region: RegionId,
    heir: RegionId,
    destination: CellDestination,
    pending_requests: BTreeMap<RequestId, RegionId>,
    /// `None` once the sizes have been compared.
    occupancies: Option<BTreeMap<RegionId, Occupancy>>,
    /// The heir of the removal that this one replaces.
    previous_heir: Option<RegionId>,
    result: CheckResult,
}

/// The checks in progress, each with a `T` that identifies its caller.
pub(in super::super) struct RemovalChecks<T>(Vec<Check<T>>);

impl<T> Default for RemovalChecks<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> RemovalChecks<T> {
    /// Begins to check the removal of `region` into `heir`, which replaces `blocked_removal` at its step index.
    pub fn begin_check(
        &mut self,
        context: &mut Context,
        caller: T,
        [region, heir]: [RegionId; 2],
        destination: CellDestination,
        blocked_removal: Option<(Removal, u32)>,
    ) -> Result<(), ControlError> {
        if self.0.len() >= MAX_CHECK_COUNT {
            return Err(ControlError::Unavailable(format!(
                "the limit of {MAX_CHECK_COUNT} removals that await their regions' answers is reached"
            )));
        }
        let mut check = Check {
            caller,
            region,
            heir,
            destination,
            pending_requests: BTreeMap::new(),
            occupancies: Some(BTreeMap::new()),
            previous_heir: blocked_removal.map(|(removal, _)| removal.heir),
            result: Ok(blocked_removal.map(|(removal, step_index)| StepPosition {
                version: removal.version,
                step_index,
            })),
        };
        for addressee in [region, heir] {
            check.send_request(context, addressee, RegionPeerRequest::ReadOccupancy);
        }
        self.0.push(check);
        Ok(())
    }

    fn find_index(&self, id: RequestId) -> Option<usize> {
        (self.0.iter()).position(|check| check.pending_requests.contains_key(&id))
    }

    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.find_index(id).is_some()
    }

    /// Returns the caller and the result of the check that this response ends.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        id: RequestId,
        result: RequestResult,
    ) -> Option<(T, CheckResult)> {
        let index = self.find_index(id)?;
        let check = &mut self.0[index];
        let addressee = check.pending_requests.remove(&id)?;
        check.record_response(addressee, result);
        if check.pending_requests.is_empty()
            && let Some(occupancies) = check.occupancies.take()
        {
            check.check_destination(occupancies.get(&check.region));
            check.compare_sizes(occupancies);
            check.exclude_previous_heir(context, input);
        }
        check.pending_requests.is_empty().then(|| {
            let check = self.0.remove(index);
            (check.caller, check.result)
        })
    }

    pub fn into_callers(self) -> impl Iterator<Item = T> {
        self.0.into_iter().map(|check| check.caller)
    }
}

impl<T> Check<T> {
    fn send_request(
        &mut self,
        context: &mut Context,
        region: RegionId,
        request: RegionPeerRequest,
    ) {
        let destination = Destination::Leader(get_group_id(region));
        let timeout = REQUEST_TIMEOUT + context.get_commit_allowance();
        let id = context.send_request(
            destination,
            AnyRequest::Region(region, request.into()),
            timeout,
        );
        self.pending_requests.insert(id, region);
    }

    fn record_response(&mut self, addressee: RegionId, result: RequestResult) {
        match (&mut self.occupancies, result) {
            (Some(occupancies), Ok(Response::Region(RegionResponse::Occupancy(occupancy)))) => {
                occupancies.insert(addressee, occupancy);
            }
            (None, Err(error)) => {
                self.result = Err(ControlError::Unavailable(format!(
                    "an earlier removal of region {} has heir {addressee}, which has not released it: {error}",
                    self.region
                )));
            }
            _ => {}
        }
    }

    /// A removal without a destination would stop a region whose cells hold units, so it needs `occupancy`.
    fn check_destination(&mut self, occupancy: Option<&Occupancy>) {
        let region = self.region;
        match occupancy.map(|occupancy| occupancy.check_destination(&self.destination)) {
            Some(Err(error)) => {
                self.result = Err(ControlError::Conflict(format!(
                    "region {region} is not removed: {error}"
                )));
            }
            None if self.destination == CellDestination::None => {
                self.result = Err(ControlError::Unavailable(format!(
                    "region {region} has not confirmed that its cells are empty, and the removal has no destination for them"
                )));
            }
            _ => {}
        }
    }

    fn compare_sizes(&mut self, mut occupancies: BTreeMap<RegionId, Occupancy>) {
        let (region, heir) = (self.region, self.heir);
        // The sizes of a previous heir may include the region already.
        if self.previous_heir != Some(heir)
            && let (Some(heir_sizes), Some(sizes)) =
                (occupancies.remove(&heir), occupancies.get(&region))
            && let Err(error) = heir_sizes.check_inheritance(sizes)
        {
            self.result = Err(ControlError::Conflict(format!(
                "region {region} does not fit into region {heir}: {error}"
            )));
        }
    }

    fn exclude_previous_heir(&mut self, context: &mut Context, input: RoundInput) {
        if let (Some(heir), &Ok(Some(position))) = (self.previous_heir, &self.result) {
            let step = input.build_step(position, StepAction::ExcludeInheritance(self.region));
            self.send_request(context, heir, RegionPeerRequest::ExecuteStep(step));
        }
    }
}
