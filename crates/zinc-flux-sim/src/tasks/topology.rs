//! Changes the topology beside the workload, while players use the added regions.
//!
//! Invariant checked: the added regions hold exactly what was imported and what acknowledged commands
//! created, a removed region's cells reach only their destination, no imported account is ever missing,
//! and every cut can be restored. They share no border with the workload's regions, whose history the checker follows.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use zinc_flux_cluster::RequestError;
use zinc_flux_cluster::control::{
    ControlError, ControlRequest, ControlResponse, NewBorder, NewRegion, TopologyChange,
};
use zinc_flux_ledger::audit::audit_cut;
use zinc_flux_ledger::world::{CellDestination, WorldTopology};
use zinc_flux_ledger::{
    Account, AccountId, AssetSelection, CommandError, CommandOutcome, Location, Operation,
    QuantityId, RegionContents, RegionId, RegionPhase, RegionState, TickRate, WakeLevel,
};

use super::account_client::RETRY_TIMEOUT;
use super::audits::{DecodedCut, read_cut};
use super::keys::send_until_answered;
use crate::FaultPath;
use crate::node::{FIRST_ADDED_REGION, find_wake_rates};
use crate::simulation::Simulation;

const QUANTITY: QuantityId = QuantityId(0);
const FIRST_ACCOUNT: u64 = 7 << 61;
const INITIAL_BALANCE: u64 = 1000;
/// Only the first cells of a region are on borders, so only their values change.
const BORDER_CELL_COUNT: u32 = 4;
const PLAYER_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(150);

/// What the accepted changes and the acknowledged commands imply.
#[derive(Default)]
struct Model {
    regions: Vec<RegionId>,
    /// Each with the lower ID first.
    borders: BTreeSet<[RegionId; 2]>,
    added_region_count: u32,
    /// Those whose import is complete.
    accounts: Vec<AccountId>,
    /// The value of each cell that no unit from a border can have reached.
    cells: BTreeMap<RegionId, Vec<Option<u64>>>,
    cell_total: u128,
    account_total: u128,
}

pub(crate) async fn run_topology_changes(simulation: &Simulation) {
    let model = RefCell::default();
    let players = (0..PLAYER_COUNT).map(|_| run_player(simulation, &model));
    futures::join!(
        run_operator(simulation, &model),
        join_all(players),
        run_backups(simulation)
    );
    let model = model.into_inner();
    loop {
        simulation.sleep(POLL_INTERVAL).await;
        if let Some(states) = restore_backup(simulation).await
            && are_awake(simulation, &states)
            && check_contents(simulation, &model, &states)
        {
            return;
        }
    }
}

fn is_loaded(simulation: &Simulation) -> bool {
    simulation.get_run_time() < simulation.plan.get_load_end()
}

async fn run_operator(simulation: &Simulation, model: &RefCell<Model>) {
    let rng = &mut simulation.fork_rng();
    while is_loaded(simulation) {
        let change = model.borrow_mut().draw_change(rng);
        if let TopologyChange::RemoveRegion {
            region,
            heir,
            destination: CellDestination::Cell(_),
        } = change
            && model.borrow().cells[&region]
                .iter()
                .any(|&value| value > Some(0))
        {
            check_refusal(simulation, rng.u128(..), [region, heir]).await;
        }
        apply_change(simulation, rng.u128(..), &change).await;
        match change {
            TopologyChange::Add { regions, .. } => {
                let accounts = regions
                    .iter()
                    .flat_map(|region| region.contents.accounts.keys());
                model.borrow_mut().accounts.extend(accounts);
            }
            TopologyChange::RemoveRegion { .. } => simulation.mark_path(FaultPath::RegionRemoved),
            _ => {}
        }
        simulation.sleep_briefly(rng).await;
    }
}

/// Removes `region`, whose cells hold units, without a destination.
async fn check_refusal(simulation: &Simulation, key: u128, [region, heir]: [RegionId; 2]) {
    let change = Arc::new(TopologyChange::RemoveRegion {
        region,
        heir,
        destination: CellDestination::None,
    });
    match simulation
        .submit_control_request(ControlRequest::ChangeTopology { key, change })
        .await
    {
        Err(RequestError::Control(ControlError::Conflict(_))) => {}
        Err(error) if error.is_transient() => {}
        result => simulation.record_error(format!(
            "removal of region {region} without a destination: {result:?}"
        )),
    }
}

async fn apply_change(simulation: &Simulation, key: u128, change: &TopologyChange) {
    tracing::info!(time = ?simulation.get_cluster().time, %change);
    let request = ControlRequest::ChangeTopology {
        key,
        change: Arc::new(change.clone()),
    };
    loop {
        match simulation.submit_control_request(request.clone()).await {
            Ok(ControlResponse::TopologyChange(progress))
                if progress.skipped_accounts.is_empty() =>
            {
                match progress.pending_work {
                    Some(work) => tracing::info!(work),
                    None => return,
                }
            }
            Err(error) if error.is_transient() => simulation.sleep(POLL_INTERVAL).await,
            result => return simulation.record_error(format!("{change}: {result:?}")),
        }
        simulation.mark_path(FaultPath::TopologyChangeDelayed);
    }
}

impl Model {
    /// Returns a valid change, and applies it to the model.
    fn draw_change(&mut self, rng: &mut Rng) -> TopologyChange {
        rng.shuffle(&mut self.regions);
        let region_count = self.regions.len();
        if region_count < 2 || (region_count < 5 && rng.u8(..3) == 0) {
            let regions = Vec::from_iter((0..rng.u8(1..=2)).map(|_| self.draw_region(rng)));
            let borders = (0..rng.u8(..4))
                .filter_map(|_| self.draw_border(rng))
                .collect();
            return TopologyChange::Add {
                regions,
                borders,
                reason: "addition".into(),
            };
        }
        match (rng.u8(..8), rng.choice(&self.borders).copied()) {
            (0, Some(border)) => TopologyChange::CloseBorder(border),
            (1, Some(border)) => TopologyChange::OpenBorder(border),
            (2, Some(border)) => {
                self.borders.remove(&border);
                TopologyChange::RemoveBorder(border)
            }
            (kind, _) => match (kind < 5).then(|| self.draw_border(rng)).flatten() {
                Some(border) => TopologyChange::Add {
                    regions: Vec::new(),
                    borders: vec![border],
                    reason: "addition".into(),
                },
                None => {
                    let region = self.regions.remove(0);
                    self.borders.retain(|border| !border.contains(&region));
                    TopologyChange::RemoveRegion {
                        region,
                        heir: self.regions[0],
                        destination: self.draw_destination(rng, [region, self.regions[0]]),
                    }
                }
            },
        }
    }

    fn draw_destination(
        &mut self,
        rng: &mut Rng,
        [region, heir]: [RegionId; 2],
    ) -> CellDestination {
        let cells = self.cells[&region].clone();
        let heir_cells = self.cells.get_mut(&heir).expect("the heir exists");
        let (kind, cell_count) = (rng.u8(..3), heir_cells.len() as u32);
        let single_cell = rng.u32(..cell_count);
        let targets = Vec::from_iter((0..).zip(&cells).map(|(cell, value)| match (kind, value) {
            (0, _) => single_cell,
            (1, _) => cell % cell_count,
            (_, Some(_)) => rng.u32(..cell_count),
            (_, None) => rng.u32(..BORDER_CELL_COUNT),
        }));
        for (&target, value) in targets.iter().zip(cells) {
            let heir_value = &mut heir_cells[target as usize];
            *heir_value = heir_value.zip(value).map(|(first, second)| first + second);
        }
        match kind {
            0 => CellDestination::Cell(single_cell),
            1 => CellDestination::Modulo,
            _ => CellDestination::Map(targets.into()),
        }
    }

    fn draw_region(&mut self, rng: &mut Rng) -> NewRegion {
        let id = RegionId(FIRST_ADDED_REGION.0 + 3 * self.added_region_count);
        let cells = Vec::from_iter((0..rng.u8(4..9)).map(|_| rng.u64(..1 << 20)));
        // A region without an account can be woken by a carry or by a neighbor.
        let has_account =
            !self.added_region_count.is_multiple_of(3) || self.added_region_count == 0;
        let account = Account {
            balances: [(QUANTITY, INITIAL_BALANCE)].into(),
            ..Account::default()
        };
        self.regions.push(id);
        let values = (0..)
            .zip(&cells)
            .map(|(cell, &value)| (cell >= BORDER_CELL_COUNT).then_some(value));
        self.cells.insert(id, values.collect());
        self.added_region_count += 1;
        self.cell_total += u128::from(cells.iter().sum::<u64>());
        self.account_total += u128::from(has_account) * u128::from(INITIAL_BALANCE);
        NewRegion {
            id,
            cell_count: cells.len() as u32,
            tick_rate: TickRate::from_hz(if rng.bool() { 2.0 } else { 30.0 })
                .expect("the rate is valid"),
            wake_rates: find_wake_rates(id),
            contents: RegionContents {
                columns: vec![cells],
                accounts: BTreeMap::from_iter(
                    has_account.then_some((AccountId(FIRST_ACCOUNT + u64::from(id.0)), account)),
                ),
                ..RegionContents::default()
            },
        }
    }

    fn draw_border(&mut self, rng: &mut Rng) -> Option<NewBorder> {
        let mut regions = [*rng.choice(&self.regions)?, *self.regions.last()?];
        regions.sort_unstable();
        let cell_pairs = (0..rng.u8(1..3))
            .map(|_| [(); 2].map(|()| rng.u32(..BORDER_CELL_COUNT)))
            .collect();
        (regions[0] != regions[1] && self.borders.insert(regions)).then_some(NewBorder {
            regions,
            cell_pairs,
        })
    }
}

async fn run_player(simulation: &Simulation, model: &RefCell<Model>) {
    let rng = &mut simulation.fork_rng();
    while is_loaded(simulation) {
        simulation.sleep_briefly(rng).await;
        let accounts = [(); 2].map(|()| rng.choice(&model.borrow().accounts).copied());
        let [Some(account), Some(to_account)] = accounts else {
            continue;
        };
        let to_region = *rng
            .choice(&model.borrow().regions)
            .expect("an account has a region");
        let region = match simulation.locate_account(account, None).await {
            Some(Some(location)) => location.region,
            Some(None) => {
                return simulation.record_error(format!("imported account {account} is not found"));
            }
            None => continue,
        };
        let operation = match rng.u8(..3) {
            0 => Operation::Carry { account, to_region },
            1 if account != to_account => Operation::Transfer {
                account,
                to_account,
                assets: AssetSelection {
                    amounts: [(QUANTITY, 1)].into(),
                    ..Default::default()
                },
            },
            _ => Operation::Source {
                to: Location::Account(account),
                quantity: QUANTITY,
                amount: 1,
                reason: "reward".into(),
            },
        };
        let is_source = matches!(operation, Operation::Source { .. });
        let command = simulation.build_command(vec![operation]);
        let mut outcomes = [false; 2];
        for is_applied in &mut outcomes {
            *is_applied = loop {
                match send_until_answered(simulation, region, &command, RETRY_TIMEOUT).await {
                    Ok(reply) => break matches!(reply.outcome, CommandOutcome::Applied { .. }),
                    Err(CommandError::RegionRemoved { .. }) => {
                        simulation.mark_path(FaultPath::HeirRefusedCommand);
                        break false;
                    }
                    Err(_) => simulation.sleep(POLL_INTERVAL).await,
                }
            };
            simulation.sleep_briefly(rng).await;
        }
        if outcomes[0] != outcomes[1] {
            simulation.record_error(format!(
                "region {region}: a retry of {command:?} has another outcome"
            ));
        }
        model.borrow_mut().account_total += u128::from(is_source && outcomes[0]);
    }
}

async fn run_backups(simulation: &Simulation) {
    while is_loaded(simulation) {
        simulation.sleep(POLL_INTERVAL).await;
        restore_backup(simulation).await;
    }
}

/// Returns the added regions of a new cut as a restore prepares them, unless a fault interferes.
async fn restore_backup(simulation: &Simulation) -> Option<Vec<RegionState>> {
    let DecodedCut {
        epoch,
        topology_version,
        mut states,
    } = read_cut(simulation, |region| region >= FIRST_ADDED_REGION).await?;
    let outlines = Vec::from_iter(states.iter().map(RegionState::get_outline));
    let topology = WorldTopology::from_cut(topology_version, Default::default(), &outlines);
    for state in &mut states {
        let (phase, link_count) = (state.get_phase(), state.list_neighbors().len());
        state.restore_topology(&topology);
        if phase != RegionPhase::Active || state.list_neighbors().len() != link_count {
            simulation.mark_path(FaultPath::CutWithinTopologyChange);
        }
    }
    let reports = Vec::from_iter(states.iter().map(|state| Some(state.build_cut_report())));
    if let Some(violation) = audit_cut(epoch, &reports, &[]).violations.first() {
        simulation.record_error(format!("restore of epoch {epoch}: {violation}"));
    }
    Some(states)
}

/// Checks the wake rates of `states`. Returns false while a region is below the level of its accounts
/// and its neighbors.
fn are_awake(simulation: &Simulation, states: &[RegionState]) -> bool {
    let find_level = |state: &RegionState| Some(state.get_wake_state()?.level);
    let is_occupied = |region| {
        (states.iter())
            .any(|state| state.get_id() == region && find_level(state) == Some(WakeLevel::Occupied))
    };
    states.iter().all(|state| {
        let (region, rates) = (
            state.get_id(),
            state.get_wake_state().map(|state| state.rates),
        );
        if rates != find_wake_rates(region) {
            simulation.record_error(format!("region {region} has wake rates {rates:?}"));
        }
        let min_level = if !state.get_accounts().is_empty() {
            WakeLevel::Occupied
        } else if state.list_neighbors().any(is_occupied) {
            WakeLevel::Neighboring
        } else {
            WakeLevel::Empty
        };
        find_level(state).is_none_or(|level| level >= min_level)
    })
}

/// Compares `states` with `model`. Returns false if units are still in transit.
fn check_contents(simulation: &Simulation, model: &Model, states: &[RegionState]) -> bool {
    let reports = Vec::from_iter(states.iter().map(|state| Some(state.build_cut_report())));
    if audit_cut(0, &reports, &[])
        .quantities
        .iter()
        .any(|balance| balance.escrow_total > 0)
    {
        return false;
    }
    for state in states {
        let values = Vec::from_iter(state.get_cells(QUANTITY).into_iter().flatten());
        let expected = &model.cells[&state.get_id()];
        if (values.iter().zip(expected))
            .any(|(&value, expected)| expected.is_some_and(|expected| expected != value))
        {
            simulation.record_error(format!(
                "region {} has cells {values:?}; expected {expected:?}",
                state.get_id()
            ));
        }
    }
    let cells = states
        .iter()
        .filter_map(|state| state.get_cells(QUANTITY))
        .flatten();
    let accounts = || {
        states
            .iter()
            .flat_map(|state| state.get_accounts().values())
    };
    let actual = (
        BTreeSet::from_iter(states.iter().map(RegionState::get_id)),
        cells.map(u128::from).sum(),
        accounts().count(),
        accounts()
            .map(|account| u128::from(account.get_balance(QUANTITY)))
            .sum(),
    );
    let expected = (
        BTreeSet::from_iter(model.regions.iter().copied()),
        model.cell_total,
        model.accounts.len(),
        model.account_total,
    );
    if actual != expected {
        simulation.record_error(format!("added regions, cell total, account count and account total are {actual:?}; expected {expected:?}"));
    }
    true
}
