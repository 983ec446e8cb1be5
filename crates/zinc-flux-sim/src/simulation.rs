//! The single-threaded executor of the tasks that surround a cluster, and their handle to it.
//!
//! Invariant: tasks run only between time windows, in an order that depends only on the seed.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::executor::{LocalPool, LocalSpawner};
use futures::task::LocalSpawnExt;
use zinc_flux_cluster::control::{ControlRequest, ControlResponse};
use zinc_flux_cluster::{
    RegionRequest, RegionResponse, Request, RequestError, RequestResult, Response,
};
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;
use zinc_flux_workload::{Observation, Plan};

use crate::FaultPath;
use crate::cluster::Cluster;
use crate::node::Input;

/// Clients try this many random nodes to find one that runs.
const MAX_CONNECTION_ATTEMPT_COUNT: usize = 8;

/// A task's handle to the simulation.
#[derive(Clone)]
pub(crate) struct Simulation {
    pub plan: Arc<Plan>,
    cluster: Rc<RefCell<Cluster>>,
    timers: Rc<RefCell<BTreeMap<Duration, Vec<oneshot::Sender<()>>>>>,
    spawner: LocalSpawner,
}

impl Simulation {
    /// Advances `cluster` until `main_task` returns. Other tasks are cancelled then.
    pub fn run_to_completion<T: 'static>(
        cluster: Cluster,
        mut record_observation: impl FnMut(Observation),
        main_task: impl AsyncFnOnce(Self) -> T + 'static,
    ) -> T {
        let mut pool = LocalPool::new();
        let simulation = Self {
            plan: cluster.environment.plan.clone(),
            cluster: Rc::new(RefCell::new(cluster)),
            timers: Rc::default(),
            spawner: pool.spawner(),
        };
        let (task, mut result) = main_task(simulation.clone()).remote_handle();
        simulation.spawn_task(task);
        loop {
            pool.run_until_stalled();
            simulation
                .get_cluster()
                .observations
                .drain(..)
                .for_each(&mut record_observation);
            if let Some(result) = (&mut result).now_or_never() {
                return result;
            }
            let (mut cluster, mut timers) =
                (simulation.get_cluster(), simulation.timers.borrow_mut());
            cluster.advance_time(
                timers
                    .first_key_value()
                    .map_or(Duration::MAX, |(&time, _)| time),
            );
            while let Some(timer) = timers
                .first_entry()
                .filter(|timer| *timer.key() <= cluster.time)
            {
                timer.remove();
            }
        }
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + 'static) {
        self.spawner
            .spawn_local(task)
            .expect("the executor outlives its tasks");
    }

    /// Borrows the cluster. The borrow must end before the task awaits.
    pub fn get_cluster(&self) -> RefMut<'_, Cluster> {
        self.cluster.borrow_mut()
    }

    pub fn fork_rng(&self) -> Rng {
        self.get_cluster().rng.fork()
    }

    /// Returns the time since the start of warm-up.
    pub fn get_run_time(&self) -> Duration {
        let cluster = self.get_cluster();
        cluster.environment.to_run_time(cluster.time)
    }

    /// Returns whether small inputs take the paths of large ones.
    pub fn has_small_jobs(&self) -> bool {
        let cluster = self.get_cluster();
        cluster.environment.options.has_small_jobs
    }

    pub async fn sleep(&self, duration: Duration) {
        let (sender, receiver) = oneshot::channel();
        let time = self.get_cluster().time + duration;
        self.timers
            .borrow_mut()
            .entry(time)
            .or_default()
            .push(sender);
        // A timer fires by dropping its sender.
        receiver.await.unwrap_or_default();
    }

    pub async fn sleep_until(&self, run_time: Duration) {
        self.sleep(run_time.saturating_sub(self.get_run_time()))
            .await;
    }

    /// Returns `None` if `task` does not finish within `timeout`.
    pub async fn run_with_timeout<T>(
        &self,
        timeout: Duration,
        task: impl Future<Output = T>,
    ) -> Option<T> {
        futures::select_biased! {
            result = task.fuse() => Some(result),
            () = self.sleep(timeout).fuse() => None,
        }
    }

    pub fn record_observation(&self, observation: Observation) {
        self.get_cluster().observations.push(observation);
    }

    pub fn record_error(&self, message: String) {
        self.record_observation(Observation::Error(message));
    }

    pub fn mark_path(&self, path: FaultPath) {
        self.get_cluster().coverage.mark_path(path);
    }

    /// See [`Cluster::find_leader`].
    pub fn find_leader(&self, region: RegionId) -> NodeId {
        self.get_cluster().find_leader(region)
    }

    /// Returns a random node, preferably one that runs.
    pub fn choose_node(&self) -> NodeId {
        let mut rng = self.fork_rng();
        let cluster = self.get_cluster();
        let candidates =
            (0..MAX_CONNECTION_ATTEMPT_COUNT).filter_map(|_| rng.choice(cluster.get_nodes()));
        let mut running_nodes = candidates.filter(|node| node.process.is_some() && !node.is_paused);
        running_nodes
            .next()
            .map_or(NodeId(0), |node| node.context.id)
    }

    /// Returns the index of `node`, or sometimes that of a remote host, if one may submit `request`.
    fn choose_process(&self, node: NodeId, request: &Request) -> u32 {
        let cluster = &mut *self.get_cluster();
        let probability = cluster.environment.options.host_request_probability;
        if probability > 0.0
            && matches!(request, Request::Region(..) | Request::LocateAccount { .. })
            && cluster.rng.f64() < probability
            && let Some(host) = cluster.rng.fork().choice(cluster.get_remote_hosts())
            && host.process.is_some()
            && !host.is_paused
        {
            return host.context.index;
        }
        cluster.environment.get_deployment().get_process_index(node)
    }

    pub async fn submit_request(&self, node: NodeId, request: Request) -> RequestResult {
        let (sender, receiver) = oneshot::channel();
        let time = self.get_cluster().time;
        tracing::trace!(?time, %node, ?request);
        let process_index = self.choose_process(node, &request);
        self.get_cluster().deliver_input(
            time,
            process_index,
            Input::Request(Box::new(request), sender),
        );
        let result = receiver.await.unwrap_or(Err(RequestError::Timeout));
        tracing::trace!(time = ?self.get_cluster().time, request_time = ?time, %node, ?result);
        result
    }

    pub async fn submit_region_request(
        &self,
        node: NodeId,
        region: RegionId,
        request: RegionRequest,
    ) -> Result<RegionResponse, RequestError> {
        match self
            .submit_request(node, Request::Region(region, request))
            .await?
        {
            Response::Region(response) => Ok(response),
            response => panic!("a region request received {response:?}"),
        }
    }

    /// Submits `request` to a random node.
    pub async fn submit_control_request(
        &self,
        request: ControlRequest,
    ) -> Result<ControlResponse, RequestError> {
        match self
            .submit_request(self.choose_node(), Request::Control(request))
            .await?
        {
            Response::Control(response) => Ok(response),
            response => panic!("a control request received {response:?}"),
        }
    }
}
