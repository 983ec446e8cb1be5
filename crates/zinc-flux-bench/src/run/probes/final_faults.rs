//! Repeats two kinds of fault after the final cut, at the instant that exposes a wrong answer.
//!
//! An old disk does no harm while the other two replicas run, and an isolated leader steps down
//! before its successor commits, so a workload's own schedule rarely tests either defense.
//!
//! Invariant: the faults stay within the fault model, and only probes and errors are recorded, so
//! no measurement of the workload changes.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::try_join;
use tokio::time::{sleep, timeout};
use zinc_flux::{NodeId, RegionId};
use zinc_flux_client::ClientConfig;
use zinc_flux_client::api::{ClusterStatus, GroupStatus};
use zinc_flux_workload::file::FaultKind;
use zinc_flux_workload::history::ProbeObservation;
use zinc_flux_workload::{DiskDamage, FaultAction, Observation, StopMode};

use super::counter::CounterProbe;
use super::prober::Prober;
use super::{STEP_INTERVAL, find_fastest_region};
use crate::run::local_nodes::LocalNodes;
use crate::run::progress::RunState;

const STATE_KEY: &str = "final-counter";
const RING_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The time in which a world whose faults have ended shows three healthy replicas, if it can.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(10);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(90);
/// The time that two stale replicas get to elect a leader.
const ELECTION_DURATION: Duration = Duration::from_secs(3);
const READ_TIMEOUT: Duration = Duration::from_secs(1);

struct FinalProbes<'a> {
    prober: &'a Prober<'a>,
    nodes: &'a RefCell<LocalNodes>,
    region: RegionId,
    counter: CounterProbe<'a>,
}

/// Runs the probes on `nodes`, which are all nodes of the run, and then stops them.
pub fn run_final_probes(
    state: &RunState,
    mut nodes: LocalNodes,
    config: ClientConfig,
) -> anyhow::Result<()> {
    nodes.poll_observations(|observations| {
        state.record_observations(observations);
        Ok(())
    })?;
    nodes.set_log_extension("probes.log");
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let (prober, nodes) = (Prober::new(state, config)?, RefCell::new(nodes));
    let region = find_fastest_region(&state.plan);
    let probes = FinalProbes {
        prober: &prober,
        nodes: &nodes,
        region,
        counter: CounterProbe::new(&prober, region, STATE_KEY),
    };
    let result = runtime.block_on(async {
        tokio::select! {
            result = probes.run_faults() => Ok(result),
            result = probes.poll_nodes() => result.map(Ok),
        }
    })?;
    if let Err(error) = result {
        state.record_observations([Observation::Error(format!("final probes: {error:#}"))]);
    }
    Ok(nodes.into_inner().stop_all().map(drop)?)
}

/// Returns whether `condition` held within `duration`.
async fn poll_until(
    duration: Duration,
    mut condition: impl AsyncFnMut() -> anyhow::Result<bool>,
) -> anyhow::Result<bool> {
    let poll = async {
        while !condition().await? {
            sleep(STEP_INTERVAL).await;
        }
        Ok(true)
    };
    timeout(duration, poll).await.unwrap_or(Ok(false))
}

async fn wait_until(
    description: &str,
    condition: impl AsyncFnMut() -> anyhow::Result<bool>,
) -> anyhow::Result<()> {
    ensure!(
        poll_until(PROGRESS_TIMEOUT, condition).await?,
        "waited {PROGRESS_TIMEOUT:?} for {description}"
    );
    Ok(())
}

fn is_settled(group: &GroupStatus) -> bool {
    group.healthy_replica_count == 3
        && group.replicas.len() == 3
        && (group.replicas.iter()).all(|node| group.target_replicas.contains(node))
}

impl FinalProbes<'_> {
    /// Keeps the nodes' output rings from filling. Returns only on an error.
    async fn poll_nodes(&self) -> anyhow::Result<()> {
        let state = self.prober.state;
        loop {
            state.check_interruption()?;
            self.nodes.borrow_mut().poll_observations(|observations| {
                for observation in observations {
                    state.lock_leaders().record_observation(&observation);
                    if let Observation::Error(_) = observation {
                        state.record_observations([observation]);
                    }
                }
                Ok(())
            })?;
            sleep(RING_POLL_INTERVAL).await;
        }
    }

    /// Returns the process index of the node with the ID `node`.
    fn get_index(&self, node: u32) -> u32 {
        (self.prober.state.plan.workload.deployment).get_process_index(NodeId(node))
    }

    /// Returns the node ID of the region's Raft leader. Only one that runs physics reports its terms.
    async fn find_leader(&self) -> Option<u32> {
        if self
            .prober
            .state
            .plan
            .workload
            .deployment
            .storage_node_count
            .is_none()
        {
            return self.prober.state.lock_leaders().find_leader(self.region);
        }
        let status = self.prober.client.get_status().await.ok()?;
        status.regions.get(self.region.0 as usize)?.group.leader
    }

    fn perform_actions(
        &self,
        actions: impl IntoIterator<Item = FaultAction>,
    ) -> anyhow::Result<()> {
        let mut nodes = self.nodes.borrow_mut();
        actions
            .into_iter()
            .try_for_each(|action| nodes.perform_action(&action))
    }

    async fn run_faults(&self) -> anyhow::Result<()> {
        let workload = &self.prober.state.plan.workload;
        let has_damaged_disk = workload.faults.iter().any(|fault| {
            matches!(
                fault.kind,
                FaultKind::DiskRollback { .. }
                    | FaultKind::DiskWipe { .. }
                    | FaultKind::DiskCorruption { .. }
            )
        });
        if workload.deployment.get_member_count() == 1 {
            return Ok(());
        }
        if has_damaged_disk && let Some(replicas) = self.find_settled_replicas().await? {
            self.start_stale_majority(replicas).await?;
        }
        self.read_without_quorum().await
    }

    /// Returns the region's replicas if a further old disk is within the fault model.
    async fn find_settled_replicas(&self) -> anyhow::Result<Option<[u32; 3]>> {
        let mut replicas = None;
        let is_healthy = |status: &ClusterStatus| {
            is_settled(&status.directory)
                && status
                    .regions
                    .iter()
                    .all(|region| is_settled(&region.group))
        };
        poll_until(HEALTH_TIMEOUT, async || {
            let status = self
                .prober
                .client
                .get_status()
                .await
                .ok()
                .filter(is_healthy);
            replicas = status.and_then(|status| {
                let region = status.regions.get(self.region.0 as usize)?;
                region.group.replicas.as_slice().try_into().ok()
            });
            Ok(replicas.is_some_and(|nodes: [u32; 3]| {
                nodes
                    .iter()
                    .all(|&node| self.nodes.borrow().is_running(self.get_index(node)))
            }))
        })
        .await
        .map(|is_found| replicas.filter(|_| is_found))
    }

    /// Runs an old disk and a lagging replica without the only replica that has the last write.
    async fn start_stale_majority(&self, [old, lagging, current]: [u32; 3]) -> anyhow::Result<()> {
        let [old_index, lagging_index, current_index] =
            [old, lagging, current].map(|node| self.get_index(node));
        let restore_point_id = self.prober.state.plan.workload.faults.len();
        self.perform_actions([FaultAction::CreateRestorePoint(old_index, restore_point_id)])?;
        wait_until("a restore point", async || {
            Ok(self
                .nodes
                .borrow()
                .has_restore_point(old_index, restore_point_id))
        })
        .await?;
        self.perform_actions([FaultAction::StopNode(lagging_index, StopMode::Kill)])?;
        let write = timeout(PROGRESS_TIMEOUT, self.counter.write_next_value()).await;
        let write =
            write.with_context(|| format!("no write succeeded without node {lagging}"))??;
        self.nodes
            .borrow()
            .suspend_nodes(|node| node == current_index)?;
        self.perform_actions([
            FaultAction::StopNode(old_index, StopMode::Kill),
            FaultAction::DamageDisk(old_index, DiskDamage::Rollback(restore_point_id)),
            FaultAction::DeleteRestorePoint(old_index, restore_point_id),
            FaultAction::StartNode(old_index),
            FaultAction::StartNode(lagging_index),
        ])?;
        for node in [old, lagging] {
            let client = self.prober.get_node_client(node)?;
            wait_until(&format!("node {node} to listen"), async || {
                let result = timeout(READ_TIMEOUT, client.get_world()).await;
                Ok(!matches!(result, Ok(Err(error)) if error.get_status().is_none()))
            })
            .await?;
        }
        let read_at = async |node| {
            poll_until(ELECTION_DURATION, async || {
                self.counter.read_value(node).await
            })
            .await
        };
        try_join(read_at(old), read_at(lagging)).await?;
        self.perform_actions([FaultAction::ResumeNode(current_index)])?;
        wait_until("a read after an old disk", async || {
            self.counter.read_value(old).await
        })
        .await?;
        match write {
            Some(write) => timeout(PROGRESS_TIMEOUT, self.counter.retry_write(&write)).await?,
            None => Ok(()),
        }
    }

    /// Asks the leader for a read while every other node is suspended.
    async fn read_without_quorum(&self) -> anyhow::Result<()> {
        let has_leader = async || match self.find_leader().await {
            Some(node) => {
                Ok(self.counter.read_value(node).await? && self.find_leader().await == Some(node))
            }
            None => Ok(false),
        };
        // The workload's faults may have left the region without a quorum.
        let (true, Some(node)) = (
            poll_until(HEALTH_TIMEOUT, has_leader).await?,
            self.find_leader().await,
        ) else {
            return Ok(());
        };
        self.nodes
            .borrow()
            .suspend_nodes(|other| other != self.get_index(node))?;
        let result = timeout(READ_TIMEOUT, self.counter.read_value(node)).await;
        self.prober.record_probe(ProbeObservation::IsolatedRead {
            region: self.region,
            node,
            is_answered: result.unwrap_or(Ok(false))?,
        });
        Ok(())
    }
}
