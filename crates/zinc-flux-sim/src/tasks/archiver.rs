//! Follows the history of every region as an archiver does, with crashes and outages of its own.
//!
//! Invariant checked: every entry arrives, in order and equal in every copy. At each cut, the entries of
//! an account add up to its balances, and at the end the regions retain nothing.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use zinc_flux_cluster::HistoryScan;
use zinc_flux_cluster::control::{ArchiveRecord, ControlRequest};
use zinc_flux_ledger::{
    HistoryBatch, HistoryRequest, HistoryVerifier, RegionId, RegionPhase, RegionState,
};

use super::audits::read_cut;
use crate::FaultPath;
use crate::simulation::Simulation;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const CUT_INTERVAL: Duration = Duration::from_millis(900);
const MAX_OUTAGE_DURATION: Duration = Duration::from_secs(4);
/// The time for which it may still read after the world has healed and drained.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);

type Positions = BTreeMap<RegionId, u64>;

#[derive(Default)]
struct Progress {
    /// Every entry that was ever read, also before a crash.
    verifier: HistoryVerifier,
    read_positions: Positions,
    durable_positions: Positions,
    /// The durable positions that no node has confirmed.
    acknowledgements: Positions,
    /// By node index.
    start_regions: BTreeMap<usize, RegionId>,
}

#[derive(Default)]
pub(crate) struct Archiver {
    progress: RefCell<Progress>,
    cuts: RefCell<Vec<Vec<RegionState>>>,
    is_ending: Cell<bool>,
}

impl Archiver {
    /// Runs from a random time within the load, and never returns.
    pub async fn run(&self, simulation: &Simulation) {
        let mut rng = simulation.fork_rng();
        let start_fraction = rng.f64() * f64::from(rng.u8(..2)) / 2.0;
        (simulation.sleep_until(simulation.plan.get_load_end().mul_f64(start_fraction))).await;
        let request = ControlRequest::SetArchive(Some(ArchiveRecord {
            start_unix_ms: 0,
            recovery_point_unix_ms: None,
            interval_s: 1,
            gap_count: 0,
        }));
        while (simulation.submit_control_request(request.clone()).await).is_err() {
            simulation.sleep(POLL_INTERVAL).await;
        }
        futures::join!(self.follow_history(simulation, rng), async {
            while simulation.get_run_time() < simulation.plan.get_load_end() {
                simulation.sleep(CUT_INTERVAL).await;
                self.take_cut(simulation).await;
            }
        });
    }

    async fn follow_history(&self, simulation: &Simulation, mut rng: Rng) {
        loop {
            simulation
                .sleep(POLL_INTERVAL.mul_f64(2.0 * rng.f64()))
                .await;
            let node_count = simulation.get_cluster().get_nodes().len();
            (0..node_count).for_each(|index| self.poll_node(simulation, index, &mut rng));
            match rng.u8(..20) {
                0 if !self.is_ending.get() => {
                    self.progress.borrow_mut().restart();
                    simulation
                        .sleep(MAX_OUTAGE_DURATION.mul_f64(rng.f64()))
                        .await;
                }
                0..5 => self.progress.borrow_mut().commit(),
                _ => {}
            }
        }
    }

    fn poll_node(&self, simulation: &Simulation, index: usize, rng: &mut Rng) {
        let progress = &mut *self.progress.borrow_mut();
        let request = progress.build_request(index, [1, 2 << 10, 1 << 20][rng.usize(..3)]);
        // The response may be lost.
        if let Some(batch) = exchange_request(simulation, index, &request)
            && rng.u8(..10) > 0
        {
            progress.add_batch(simulation, index, batch);
        }
    }

    /// Returns whether it has got a cut whose sums must equal those of the history.
    async fn take_cut(&self, simulation: &Simulation) -> bool {
        // A sealed region and its heir may hold the same accounts.
        let is_comparable = |state: &RegionState| {
            state.is_recording_history() && state.get_phase() != RegionPhase::Sealed
        };
        let cut = read_cut(simulation, |_| true).await;
        let states = (cut.map(|cut| cut.states)).filter(|states| states.iter().all(is_comparable));
        states
            .map(|states| self.cuts.borrow_mut().push(states))
            .is_some()
    }

    /// Waits until the regions retain nothing, and checks every cut. [`run`](Self::run) must be running.
    pub async fn finish(&self, simulation: &Simulation) {
        self.is_ending.set(true);
        let catch_up = async {
            while !self.take_cut(simulation).await {
                simulation.sleep(CUT_INTERVAL).await;
            }
            let final_positions = Vec::from_iter(
                (self.cuts.borrow().last().into_iter().flatten())
                    .map(|state| (state.get_id(), state.get_history_sequence())),
            );
            while !(final_positions.iter()).all(|&position| is_acknowledged(simulation, position)) {
                simulation.sleep(POLL_INTERVAL).await;
            }
        };
        if (simulation
            .run_with_timeout(CATCH_UP_TIMEOUT, catch_up)
            .await)
            .is_none()
        {
            let message = format!("the archiver has not caught up within {CATCH_UP_TIMEOUT:?}");
            return simulation.record_error(message);
        }
        for states in self.cuts.borrow().iter() {
            check_cut(simulation, &self.progress.borrow().verifier, states);
        }
    }
}

impl Progress {
    fn restart(&mut self) {
        self.read_positions = self.durable_positions.clone();
        self.acknowledgements = self.durable_positions.clone();
    }

    fn commit(&mut self) {
        for (&region, &sequence) in &self.read_positions {
            if self.durable_positions.insert(region, sequence) != Some(sequence) {
                self.acknowledgements.insert(region, sequence);
            }
        }
    }

    fn build_request(&self, index: usize, max_bytes: u32) -> HistoryRequest {
        let cursors = self
            .read_positions
            .clone()
            .into_iter()
            .filter(|(region, sequence)| {
                self.acknowledgements.contains_key(region)
                    || self.durable_positions.get(region) != Some(sequence)
            });
        HistoryRequest {
            cursors: cursors.collect(),
            acknowledgements: self.acknowledgements.clone().into_iter().collect(),
            start_region: self.start_regions.get(&index).copied().unwrap_or_default(),
            max_bytes,
        }
    }

    fn add_batch(&mut self, simulation: &Simulation, index: usize, batch: HistoryBatch) {
        (self.start_regions).insert(index, batch.next_region.unwrap_or_default());
        for (region, _) in batch.acknowledged {
            self.acknowledgements.remove(&region);
        }
        for chunk in batch.chunks {
            let position = self.read_positions.entry(chunk.region).or_default();
            if chunk.first_sequence > *position + 1 {
                let (region, sequence) = (chunk.region, chunk.first_sequence);
                simulation.record_error(format!(
                    "the history of region {region} has a gap between {position} and {sequence}"
                ));
            }
            // An heir or a deposed leader may lack the latest acknowledgement.
            if chunk.get_last_sequence() <= *position
                && let Some(&sequence) = self.durable_positions.get(&chunk.region)
            {
                self.acknowledgements.insert(chunk.region, sequence);
            }
            *position = chunk.get_last_sequence().max(*position);
            if let Err(violation) = self.verifier.add_chunk(&chunk) {
                simulation.record_error(format!("history: {violation}"));
            }
        }
    }
}

/// Returns `None` unless the process at `index` runs.
fn exchange_request(
    simulation: &Simulation,
    index: usize,
    request: &HistoryRequest,
) -> Option<HistoryBatch> {
    let (mut body, mut is_inherited) = (None, false);
    simulation
        .get_cluster()
        .update_node(index, |node, environment| {
            let Some(process) = node.process.as_mut().filter(|_| !node.is_paused) else {
                return;
            };
            process.call_node_core(environment, &node.context, |core, now| {
                let request =
                    HistoryRequest::decode(&request.encode()).expect("the request is valid");
                let mut scan = HistoryScan::new(request);
                while !scan.is_complete() {
                    core.advance_history_scan(now, &mut scan);
                }
                let (batch, failures) = scan.read_batch();
                for (region, error) in failures {
                    core.report_damaged_history(now, region, &error);
                }
                is_inherited = (batch.chunks.iter())
                    .any(|chunk| core.get_region_state(chunk.region).is_none());
                body = Some(batch.encode());
            });
        });
    if is_inherited {
        simulation.mark_path(FaultPath::InheritedHistoryRead);
    }
    Some(HistoryBatch::decode(&body?).expect("a node's batch is valid"))
}

/// Returns whether a replica of the region has dropped its entries up to the sequence number, and
/// those of removed regions.
fn is_acknowledged(simulation: &Simulation, (region, sequence): (RegionId, u64)) -> bool {
    let cluster = simulation.get_cluster();
    let cores = cluster
        .get_nodes()
        .iter()
        .filter_map(|node| node.get_core());
    cores
        .filter_map(|core| core.get_region_state(region))
        .any(|state| {
            state.is_recording_history()
                && (state.list_history_positions())
                    .all(|position| position.0 == region && position.1 >= sequence)
        })
}

fn check_cut(simulation: &Simulation, verifier: &HistoryVerifier, states: &[RegionState]) {
    let mut ends = Positions::new();
    for state in states {
        ends.insert(state.get_id(), state.get_history_sequence());
        ends.extend((state.list_inherited_regions().iter()).map(|region| (region, u64::MAX)));
    }
    let accounts = states
        .iter()
        .flat_map(|state| state.get_accounts().scan(..));
    let mut expected =
        BTreeMap::from_iter(accounts.map(|(id, account)| (id, account.balances.clone())));
    expected.retain(|_, balances| !balances.is_empty());
    let epoch = states[0].get_epoch();
    match verifier.sum_balances(|region| ends.get(&region).copied().unwrap_or(0)) {
        Ok(sums) => match (sums.keys().chain(expected.keys())).find(|id| sums.get(id) != expected.get(id)) {
            None => simulation.mark_path(FaultPath::HistoryVerified),
            Some(id) => simulation.record_error(format!(
                "at epoch {epoch}, the history of account {id} adds up to {:?}, but its balances are {:?}",
                sums.get(id),
                expected.get(id)
            )),
        },
        Err(violation) => simulation.record_error(format!("history at epoch {epoch}: {violation}")),
    }
}
