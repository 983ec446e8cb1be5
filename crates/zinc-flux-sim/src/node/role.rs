//! The calls that a process makes on either core, and the I/O in which the two kinds of process differ.

use std::ops::ControlFlow;
use std::time::Duration;

use zinc_flux_cluster::{
    BackgroundJob, CommitId, HostCore, HostEvent, NodeCore, Now, RegionTick, Request, RequestId,
    RequestResult, SealedRegionTick, TickError,
};
use zinc_flux_ledger::RegionId;
use zinc_flux_workload::history::ResourceSample;

use super::{Environment, Input, NodeContext};

macro_rules! define_core {
    ($(fn $name:ident(&mut self $(, $argument:ident: $kind:ty)*) $(-> $result:ty)?;)*) => {
        /// The methods that `NodeCore` and `HostCore` share.
        pub(crate) trait Core {
            $(fn $name(&mut self $(, $argument: $kind)*) $(-> $result)?;)*
        }

        impl Core for NodeCore {
            $(fn $name(&mut self $(, $argument: $kind)*) $(-> $result)? {
                NodeCore::$name(self $(, $argument)*)
            })*
        }

        impl Core for HostCore {
            $(fn $name(&mut self $(, $argument: $kind)*) $(-> $result)? {
                HostCore::$name(self $(, $argument)*)
            })*
        }
    };
}

define_core! {
    fn get_next_timeout(&mut self) -> Option<Duration>;
    fn poll_event(&mut self) -> Option<HostEvent>;
    fn begin_tick(&mut self, now: Now, region: RegionId) -> Result<RegionTick, TickError>;
    fn commit_tick(&mut self, now: Now, tick: SealedRegionTick) -> Result<CommitId, TickError>;
    fn abort_tick(&mut self, now: Now, tick: RegionTick, has_panicked: bool);
    fn set_region_ready(&mut self, now: Now, region: RegionId, is_ready: bool);
    fn resign_region(&mut self, now: Now, region: RegionId);
    fn submit_request(&mut self, now: Now, request: Request) -> RequestId;
    fn poll_response(&mut self) -> Option<(RequestId, RequestResult)>;
    fn poll_background_job(&mut self) -> Option<BackgroundJob>;
    fn finish_background_job(&mut self, now: Now, job: BackgroundJob);
    fn begin_shutdown(&mut self, now: Now);
    fn is_shutdown_complete(&mut self) -> bool;
}

/// A member of the cluster with its disk, or a remote host.
pub(crate) trait Role: Send {
    fn get_core_mut(&mut self) -> &mut dyn Core;

    /// Returns the core of a member.
    fn get_node_core(&self) -> Option<&NodeCore>;

    fn get_node_core_mut(&mut self) -> Option<&mut NodeCore>;

    /// Takes any input apart from a request.
    fn handle_input(&mut self, environment: &Environment, context: &mut NodeContext, input: Input);

    /// Returns the true time at which a write completes or a segment is retransmitted, or `Duration::MAX`.
    fn get_io_timeout(&self, environment: &Environment, context: &NodeContext) -> Duration;

    /// Completes the I/O that is due. Breaks if the process exits.
    fn finish_io(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        sample: &mut ResourceSample,
    ) -> ControlFlow<()>;

    /// Runs the core. Breaks if the process exits.
    fn run_core(&mut self, environment: &Environment, context: &mut NodeContext)
    -> ControlFlow<()>;

    /// Starts the writes and sends the packets of the core.
    fn start_io(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        sample: &mut ResourceSample,
    );

    /// Updates the values of `sample` that are not counted as they occur.
    fn measure_resources(&mut self, sample: &mut ResourceSample);

    /// Ends the process at once. With `closes_sessions`, its operating system outlives it.
    fn abort(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        closes_sessions: bool,
    );
}
