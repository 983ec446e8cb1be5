//! Examines the regions of a removal before the directory accepts it.
//!
//! Invariant: a sealed region gets another heir only after the previous one has committed that it
//! has not inherited the region and ignores every attempt so far. The directory logs either the
//! replacement or another attempt. The check of the sizes is only advisory: it omits an unreachable
//! region, and both regions keep changing.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::{Occupancy, RegionId, Removal, StepAction, StepPosition, TopologyStep};
use zinc_flux_replication::LogId;

use super::round::RoundInput;
use super::state::TopologyState;
use crate::context::Context;
use crate::message::{
    AnyRequest, ControlError, Destination, RegionPeerRequest, RegionResponse, RequestId,
    RequestResult, Response, get_group_id,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Exceeds the attempts of `Inherit` that one lossy recovery may have discarded. Each needs a request
/// for a replacement.
const STEP_COUNT_PER_RECOVERY: u32 = 1 << 20;
/// Further removals are refused until some checks have ended.
const MAX_CHECK_COUNT: usize = 1024;

/// The position of the pending removal that the checked one replaces, or why that is refused.
pub(in super::super) type CheckResult = Result<Option<StepPosition>, ControlError>;

struct Check<T> {
    caller: T,
    region: RegionId,
    heir: RegionId,
    pending_requests: BTreeMap<RequestId, RegionId>,
    /// `None` once the sizes have been compared.
    occupancies: Option<BTreeMap<RegionId, Occupancy>>,
    /// The removals that may still give the region to their heirs.
    previous_removals: Vec<Removal>,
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
            pending_requests: BTreeMap::new(),
            occupancies: Some(BTreeMap::new()),
            previous_removals: Vec::from_iter(blocked_removal.map(|(removal, _)| removal)),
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
        state: &TopologyState,
        input: RoundInput,
        id: RequestId,
        result: RequestResult,
    ) -> Option<(T, CheckResult)> {
        let index = self.find_index(id)?;
        let check = &mut self.0[index];
        let addressee = check.pending_requests.remove(&id)?;
        check.record_response(input.view.version, addressee, result);
        if check.pending_requests.is_empty()
            && let Some(occupancies) = check.occupancies.take()
        {
            check.compare_sizes(occupancies);
            if check.result.is_ok() {
                check.exclude_previous_heirs(context, state, input);
            }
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

    fn record_response(&mut self, view_version: LogId, addressee: RegionId, result: RequestResult) {
        let region = self.region;
        let has_recovered = LogId::count_lossy_recoveries(view_version.term) > 0;
        let message = match (&mut self.occupancies, result) {
            (
                Some(occupancies),
                Ok(Response::Region(RegionResponse::Occupancy(occupancy, removal, _))),
            ) => {
                occupancies.insert(addressee, occupancy);
                let is_new = |removal: &Removal| !self.previous_removals.contains(removal);
                // Without a lossy recovery, the directory has every removal, and this one may be in progress.
                let removal = removal
                    .filter(|removal| has_recovered && addressee == region && is_new(removal));
                return self.previous_removals.extend(removal);
            }
            (Some(_), Err(error)) if addressee == region && has_recovered => {
                format!(
                    "a lossy recovery of the directory may have discarded a removal of region {region}, which has not answered: {error}"
                )
            }
            (None, Err(error)) => format!(
                "an earlier removal of region {region} has heir {addressee}, which has not released it: {error}"
            ),
            _ => return,
        };
        self.result = Err(ControlError::Unavailable(message));
    }

    fn compare_sizes(&mut self, mut occupancies: BTreeMap<RegionId, Occupancy>) {
        let (region, heir) = (self.region, self.heir);
        // The sizes of a previous heir may include the region already.
        if self
            .previous_removals
            .iter()
            .all(|removal| removal.heir != heir)
            && let (Some(heir_sizes), Some(sizes)) =
                (occupancies.remove(&heir), occupancies.get(&region))
            && let Err(error) = heir_sizes.check_inheritance(sizes)
        {
            self.result = Err(ControlError::Conflict(format!(
                "region {region} does not fit into region {heir}: {error}"
            )));
        }
    }

    fn exclude_previous_heirs(
        &mut self,
        context: &mut Context,
        state: &TopologyState,
        input: RoundInput,
    ) {
        for Removal { version, heir } in std::mem::take(&mut self.previous_removals) {
            // The heir of a removed heir reports the inheritances of both.
            if input.view.removals.regions.contains(heir) {
                continue;
            }
            // No other change has this version, and the heir's earlier ones are complete.
            let step_index = match self.result {
                Ok(Some(position)) if position.version == version => {
                    let mut discarded_step_index = 0;
                    if state.may_be_rewound(input.view, version) {
                        let recovery_count = LogId::count_lossy_recoveries(input.view.version.term);
                        discarded_step_index =
                            (recovery_count as u32).saturating_mul(STEP_COUNT_PER_RECOVERY);
                    }
                    position.step_index.max(discarded_step_index)
                }
                // A lossy recovery has discarded that removal, so it gets no further attempt.
                _ => u32::MAX,
            };
            let step = TopologyStep {
                position: StepPosition {
                    version,
                    step_index,
                },
                marker: input.marker,
                registry: input.view.list_registry(),
                action: StepAction::ExcludeInheritance(self.region),
            };
            self.send_request(context, heir, RegionPeerRequest::ExecuteStep(step.into()));
        }
    }
}
