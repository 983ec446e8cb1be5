//! Creates and configures a world from a host process.
//!
//! Invariant: every step is idempotent, so an interrupted creation resumes and a completed one is
//! left unchanged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use zinc_flux_cluster::control::{ControlRequest, ControlResponse, CreationProgress, WorldPlan};
use zinc_flux_cluster::{Request, RequestError, Response};
use zinc_flux_ledger::{
    AccountId, CheckpointMode, RegionContents, RegionDefinition, RegionId, RegionState,
};

use crate::NodeHandle;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a submitted region may stay missing before it is submitted again.
const RESUBMIT_INTERVAL: Duration = Duration::from_secs(3);
const MAX_PENDING_REGION_COUNT: usize = 16;

/// Why a world was not created.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum CreateWorldError {
    #[error("the contents of region {region} are invalid: {cause}")]
    InvalidContents { region: RegionId, cause: String },
    #[error("the cluster refused the world: {0}")]
    Refused(#[from] RequestError),
    #[error("the world is not running after timeout {timeout:?}: {cause}")]
    Timeout { timeout: Duration, cause: String },
    #[error("the node stopped")]
    Stopped,
}

impl NodeHandle {
    /// Creates the world of `plan`, and blocks until it runs. `build_contents` returns a region's
    /// initial contents, and may be called more than once for it. An account ID may occur in one region only.
    /// The contents of all regions are checked before any is created, also on a resumption.
    ///
    /// It returns at once if the same plan already runs. Call it only on an operator's request:
    /// a host that calls it on every start would replace a world whose disks are all missing.
    pub fn create_world(
        &self,
        plan: WorldPlan,
        mut build_contents: impl FnMut(&RegionDefinition) -> RegionContents,
        timeout: Duration,
    ) -> Result<(), CreateWorldError> {
        let plan = Arc::new(plan);
        let mut account_regions = BTreeMap::new();
        let start_time = Instant::now();
        let mut submit_time: Option<Instant> = None;
        while !self.is_stopped() {
            let request = match submit_time {
                None => ControlRequest::BeginWorld(plan.clone()),
                Some(_) => ControlRequest::GetCreationProgress,
            };
            let cause = match self.execute_request(Request::Control(request)) {
                Ok(Response::Control(ControlResponse::Creation(progress)))
                    if progress.is_running =>
                {
                    return Ok(());
                }
                Ok(Response::Control(ControlResponse::Creation(progress))) => {
                    if submit_time.is_none() {
                        for definition in plan.definition.iter_region_definitions() {
                            let contents = build_contents(&definition);
                            build_region(&definition, contents, &mut account_regions)?;
                        }
                    }
                    if submit_time.is_none_or(|time| time.elapsed() >= RESUBMIT_INTERVAL) {
                        self.submit_regions(
                            &plan,
                            &progress,
                            &mut build_contents,
                            &mut account_regions,
                        )?;
                        submit_time = Some(Instant::now());
                    }
                    format!("{} regions lack replicas", progress.missing_regions.len())
                }
                Ok(response) => format!("unexpected response {response:?}"),
                Err(error) => require_retryable(error)?.to_string(),
            };
            if start_time.elapsed() >= timeout {
                return Err(CreateWorldError::Timeout { timeout, cause });
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Err(CreateWorldError::Stopped)
    }

    /// Sets the checkpoint mode of the quantity called `quantity`, and blocks until that is committed.
    /// Returns the number of regions that have yet to adopt it; repeat the call to follow that.
    pub fn set_checkpoint_mode(
        &self,
        quantity: &str,
        mode: CheckpointMode,
    ) -> Result<u32, RequestError> {
        let quantity = quantity.to_owned();
        let request = ControlRequest::SetCheckpointMode { quantity, mode };
        match self.execute_request(Request::Control(request))? {
            Response::Control(ControlResponse::Quantity {
                pending_region_count,
                ..
            }) => Ok(pending_region_count),
            response => Err(RequestError::Invalid(format!(
                "unexpected response {response:?}"
            ))),
        }
    }

    /// Submits the missing regions, and returns early if one must be retried.
    fn submit_regions(
        &self,
        plan: &WorldPlan,
        progress: &CreationProgress,
        build_contents: &mut impl FnMut(&RegionDefinition) -> RegionContents,
        account_regions: &mut BTreeMap<AccountId, RegionId>,
    ) -> Result<(), CreateWorldError> {
        let missing_regions: BTreeSet<_> = progress.missing_regions.iter().collect();
        let definitions = plan.definition.iter_region_definitions();
        let (sender, receiver) = mpsc::channel();
        for (index, definition) in definitions
            .filter(|definition| missing_regions.contains(&definition.id))
            .enumerate()
        {
            if index >= MAX_PENDING_REGION_COUNT
                && let Ok(Some(error)) = receiver.recv()
            {
                return require_retryable(error).map(drop);
            }
            let state = build_region(&definition, build_contents(&definition), account_regions)?;
            let request = ControlRequest::CreateRegion {
                region: definition.id,
                snapshot: (state
                    .encode_with_blobs()
                    .and_then(|snapshot| snapshot.pack()))
                .expect("a new region is in memory"),
            };
            let sender = sender.clone();
            self.submit_request(Request::Control(request), move |result| {
                drop(sender.send(result.err()))
            });
        }
        drop(sender);
        receiver
            .into_iter()
            .flatten()
            .try_for_each(|error| require_retryable(error).map(drop))
    }
}

/// Validates `contents`, and adds its accounts to `account_regions`.
fn build_region(
    definition: &RegionDefinition,
    contents: RegionContents,
    account_regions: &mut BTreeMap<AccountId, RegionId>,
) -> Result<RegionState, CreateWorldError> {
    let region = definition.id;
    let describe_error = |cause| CreateWorldError::InvalidContents { region, cause };
    (contents.validate(definition.cell_count, definition.quantities.len()))
        .map_err(describe_error)?;
    for &account in contents.accounts.keys() {
        let other_region = *account_regions.entry(account).or_insert(region);
        if other_region != region {
            let cause = format!("account {account} is also in region {other_region}");
            return Err(describe_error(cause));
        }
    }
    RegionState::new(definition, contents).map_err(|error| describe_error(error.to_string()))
}

fn require_retryable(error: RequestError) -> Result<RequestError, CreateWorldError> {
    if error.is_transient() {
        Ok(error)
    } else {
        Err(error.into())
    }
}
