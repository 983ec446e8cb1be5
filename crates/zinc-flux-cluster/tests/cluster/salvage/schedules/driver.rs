//! Executes a [`Schedule`], and then acts as its operator.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::control::salvage::SalvageError;
use zinc_flux_cluster::control::{ControlRequest, ControlResponse, TopologyChange};
use zinc_flux_cluster::{
    GroupId, RegionRequest, RegionResponse, Request, RequestId, Response, ShardId,
};
use zinc_flux_ledger::audit::AuditVerdict;
use zinc_flux_ledger::{
    AccountId, AssetSelection, CommandOutcome, Location, OfferId, OfferTerms, Operation, RegionId,
    TickRate,
};
use zinc_flux_storage::{DiskImage, SimulatedFileSystem};

use super::model::{Model, SalvageResult, Write};
use super::{Schedule, Step};
use crate::harness::{ORE, TestCluster};
use crate::operator::start_world;
use crate::topology::{REGION_TOTAL, build_addition, build_quantity_request, build_region};

const DEPOSIT_AMOUNT: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    /// The world has continued under its ID, with every acknowledged write.
    Whole,
    /// Its successor has every acknowledged write, and the salvage needed no accepted loss.
    Salvaged,
    /// The salvage needed an accepted loss, and its report names each region that lacks a write.
    NamedLoss,
    /// The salvage has changed nothing.
    Refused,
}

struct Driver {
    cluster: TestCluster,
    model: Model,
    saved_disks: BTreeMap<u32, DiskImage>,
    delay: Duration,
    /// The number of `Repair` steps before the one that salvages.
    remaining_repair_count: usize,
    has_fault: bool,
    outcome: Option<Outcome>,
}

/// Runs every variant of each of `schedules`.
pub(super) fn check_schedules(schedules: &[Schedule]) {
    for schedule in schedules {
        let mut outcomes = BTreeSet::new();
        for delay_ms in schedule.delays_ms.clone() {
            for repair_count in 0.. {
                println!(
                    "{}: delay_ms {delay_ms}, repair_count {repair_count}",
                    schedule.name
                );
                let mut driver = Driver::start(schedule, delay_ms, repair_count);
                driver.execute_steps(schedule.steps);
                let is_complete = driver.outcome.is_none();
                let outcome = driver.outcome.unwrap_or_else(|| driver.finish_schedule());
                println!("{outcome:?}");
                assert!(outcome != Outcome::Refused || schedule.required_outcome == outcome);
                outcomes.insert(outcome);
                if is_complete {
                    break;
                }
            }
        }
        assert!(
            outcomes.contains(&schedule.required_outcome),
            "{}: {outcomes:?}",
            schedule.name
        );
    }
}

/// The world that serves at the end, and the salvage that has produced it, if any.
type FinalWorld = Result<(TestCluster, Option<SalvageResult>), SalvageError>;

/// Does what the runbook says while every node runs. It salvages only if `status` asks for that, or an
/// audit fails.
pub fn restore_world_or_salvage(mut cluster: TestCluster) -> FinalWorld {
    let deadline = cluster.time + Duration::from_secs(60);
    loop {
        cluster.run_for(Duration::from_secs(3));
        release_groups(&mut cluster);
        let status = cluster.get_status(0);
        let has_halted_link = (status.regions.iter().flat_map(|region| &region.status))
            .any(|status| status.degraded_links.iter().any(|link| link.is_halted));
        // The blocked cause of a group and the pending work of a change both name the command.
        if has_halted_link || format!("{status:?}").contains("zinc-flux salvage") {
            return salvage_world(&mut cluster);
        }
        let request = ControlRequest::Audit {
            retains_state: true,
        };
        if let Ok(ControlResponse::Audit(record)) = cluster.execute_control(0, request) {
            match record.result.verdict {
                AuditVerdict::Balanced if status.topology_changes.is_empty() => {
                    return Ok((cluster, None));
                }
                AuditVerdict::Violation => return salvage_world(&mut cluster),
                _ => {}
            }
        }
        assert!(
            cluster.time < deadline,
            "the world is blocked, and status names no remedy: {status:#?}"
        );
    }
}

/// Accepts a loss only after the salvage has refused without that.
fn salvage_world(cluster: &mut TestCluster) -> FinalWorld {
    let mut reachable_regions = BTreeSet::new();
    for node in cluster.list_reachable_nodes() {
        let groups = cluster.get_core(node).get_replication().iter_groups();
        reachable_regions.extend(groups.map(|group| RegionId(group.0)));
    }
    let world = match cluster.salvage_world(false) {
        Err(SalvageError::DataLoss(_)) => cluster.salvage_world(true)?,
        world => world.inspect(|world| assert!(!world.report.may_lose_data()))?,
    };
    let successor = TestCluster::restore_salvage(&world);
    let report = world.report;
    Ok((
        successor,
        Some(SalvageResult {
            report,
            reachable_regions,
        }),
    ))
}

/// Does what `zinc-flux region recover all` does. A group that this cannot help refuses.
fn release_groups(cluster: &mut TestCluster) {
    let node = cluster.list_reachable_nodes()[0];
    let view = cluster.get_core(node).get_cluster_view().clone();
    let shards = (0..view.shards.len() as u32).filter_map(|shard| ShardId(shard).find_group());
    let regions = view.regions.keys().map(|region| GroupId(region.0));
    let groups = regions.chain(shards).chain([GroupId::DIRECTORY]);
    let ids = Vec::from_iter(groups.map(|group| {
        let is_dry_run = false;
        let request = ControlRequest::ReleaseGroup { group, is_dry_run };
        cluster.submit_request(node, Request::Control(request))
    }));
    for id in ids {
        drop(cluster.wait_for_response(id));
    }
}

impl Driver {
    fn start(schedule: &Schedule, delay_ms: u64, repair_count: usize) -> Self {
        let mut cluster = start_world(schedule.node_count, schedule.regions.len() as u32);
        for (region, &nodes) in (0..).map(RegionId).zip(schedule.regions) {
            cluster.complete_move(0, region, nodes);
        }
        cluster.run_for(Duration::from_secs(1));
        Self {
            cluster,
            model: Model::default(),
            saved_disks: BTreeMap::new(),
            delay: Duration::from_millis(delay_ms),
            remaining_repair_count: repair_count,
            has_fault: false,
            outcome: None,
        }
    }

    fn execute_steps(&mut self, steps: &[Step]) {
        for &step in steps {
            if self.outcome.is_none() {
                self.execute_step(step);
            }
        }
    }

    fn execute_step(&mut self, step: Step) {
        self.has_fault |= matches!(
            step,
            Step::Kill(_)
                | Step::KillInTurn(_)
                | Step::Wipe(_)
                | Step::RollBack(_)
                | Step::Isolate(_)
                | Step::StallDisks(_)
        );
        let cluster = &mut self.cluster;
        let nodes = (0..).zip(&mut cluster.nodes);
        match step {
            Step::Kill(nodes) => nodes.iter().for_each(|&node| cluster.kill_process(node)),
            Step::KillInTurn(nodes) => {
                for &node in nodes {
                    cluster.kill_process(node);
                    cluster.run_for(Duration::from_secs(5));
                }
            }
            Step::Start(nodes) => {
                nodes.iter().for_each(|&node| cluster.kill_process(node));
                nodes.iter().for_each(|&node| cluster.start_node(node));
            }
            Step::Wipe(nodes) => nodes.iter().for_each(|&node| cluster.wipe_node(node)),
            Step::SaveDisks(nodes) => self.saved_disks.extend(
                (nodes.iter())
                    .map(|&node| (node, cluster.nodes[node as usize].disk.capture_image())),
            ),
            Step::RollBack(nodes) => {
                for &node in nodes {
                    cluster.kill_process(node);
                    let image = self.saved_disks[&node].clone();
                    cluster.nodes[node as usize].disk = SimulatedFileSystem::from_image(image);
                }
            }
            Step::Isolate(ids) => {
                nodes.for_each(|(id, node)| node.partition_index = ids.contains(&id).into())
            }
            Step::StallDisks(ids) => {
                nodes.for_each(|(id, node)| node.is_disk_stalled = ids.contains(&id))
            }
            Step::SetClocks(ids, offset_s) => {
                (ids.iter()).for_each(|&id| cluster.nodes[id as usize].clock_offset_s = offset_s)
            }
            Step::AddNodes(count) => {
                (0..count).for_each(|_| _ = cluster.add_node());
                cluster.run_for(Duration::from_secs(2));
            }
            Step::WaitMs(duration_ms) => cluster.run_for(Duration::from_millis(duration_ms)),
            Step::Delay => cluster.run_for(self.delay),
            Step::Move(region, nodes) => {
                cluster.complete_move(cluster.get_gateway(), region, nodes)
            }
            Step::Repair => self.repair_world(),
            Step::Repeat(count, steps) => (0..count).for_each(|_| self.execute_steps(steps)),
            Step::Steps(steps) => self.execute_steps(steps),
            Step::Submit(node, &step) => {
                self.submit_request(node, step);
                self.cluster.run_step();
            }
            _ => {
                let id = self.submit_request(self.cluster.get_gateway(), step);
                self.record_response(step, id);
            }
        }
    }

    fn repair_world(&mut self) {
        self.cluster.run_for(Duration::from_secs(1));
        match self.remaining_repair_count.checked_sub(1) {
            Some(count) => {
                self.remaining_repair_count = count;
                release_groups(&mut self.cluster);
            }
            None => {
                let result = salvage_world(&mut self.cluster);
                self.outcome = Some(check_result(&self.model, result));
            }
        }
    }

    /// Ends every fault, and starts the stopped nodes.
    fn finish_schedule(mut self) -> Outcome {
        self.execute_steps(&[Step::Isolate(&[]), Step::StallDisks(&[])]);
        let running_nodes = self.cluster.list_reachable_nodes();
        for node in
            (0..self.cluster.nodes.len() as u32).filter(|node| !running_nodes.contains(node))
        {
            self.cluster.start_node(node);
        }
        check_result(&self.model, restore_world_or_salvage(self.cluster))
    }

    fn add_write(&mut self, amount: u128, region: RegionId, account: Option<AccountId>) -> String {
        let reason = format!("write-{}", self.model.writes.len());
        self.model.writes.push(Write {
            reason: reason.clone(),
            amount,
            regions: vec![region],
            account,
            is_acknowledged: false,
        });
        reason
    }

    fn submit_request(&mut self, node: u32, step: Step) -> RequestId {
        let request = match step {
            Step::AddQuantity => Request::Control(build_quantity_request("diamond")),
            Step::Audit => Request::Control(ControlRequest::Audit {
                retains_state: false,
            }),
            _ => match self.build_operation(step) {
                Some((region, operation)) => {
                    let commands = vec![self.cluster.build_command(0, operation)];
                    Request::Region(region, RegionRequest::ExecuteCommands(commands))
                }
                None => Request::Control(ControlRequest::ChangeTopology {
                    key: self.cluster.time.as_nanos(),
                    change: Arc::new(self.build_change(step)),
                }),
            },
        };
        self.cluster.submit_request(node, request)
    }

    fn build_operation(&mut self, step: Step) -> Option<(RegionId, Operation)> {
        let assets = AssetSelection::from_amount(ORE, 1);
        let mut record_location = |account, region| {
            let regions = self.model.account_regions.entry(AccountId(account));
            regions.or_default().push(region);
            AccountId(account)
        };
        Some(match step {
            Step::Deposit(region, account) => {
                let account = record_location(account, region);
                let operation = Operation::Source {
                    to: Location::Account(account),
                    quantity: ORE,
                    amount: DEPOSIT_AMOUNT,
                    reason: self.add_write(DEPOSIT_AMOUNT.into(), region, Some(account)),
                };
                (region, operation)
            }
            Step::Carry(account, region, to_region) => {
                let account = record_location(account, to_region);
                (region, Operation::Carry { account, to_region })
            }
            Step::Transfer(region, account, to_account) => {
                let [account, to_account] = [account, to_account].map(AccountId);
                (
                    region,
                    Operation::Transfer {
                        account,
                        to_account,
                        assets,
                    },
                )
            }
            Step::Offer(region, account, to_account) => {
                let terms = OfferTerms {
                    give: assets.clone(),
                    take: assets,
                    timeout_s: 86_400,
                };
                let operation = Operation::Offer {
                    account: AccountId(account),
                    offer: OfferId(1),
                    to_account: AccountId(to_account),
                    terms: terms.into(),
                };
                (region, operation)
            }
            _ => return None,
        })
    }

    fn build_change(&mut self, step: Step) -> TopologyChange {
        match step {
            Step::AddRegion(id, neighbors) => {
                self.model.removed_regions.remove(&id);
                let mut region = build_region(id);
                region.tick_rate = TickRate::from_hz(10.0).unwrap();
                let borders = Vec::from_iter(neighbors.iter().map(|&neighbor| [neighbor, id]));
                let mut change = build_addition(vec![region], &borders);
                if let TopologyChange::Add { reason, .. } = &mut change {
                    *reason = self.add_write(REGION_TOTAL, id, None);
                }
                change
            }
            Step::RemoveRegion(region, heir) => {
                let writes = self.model.writes.iter_mut();
                (writes.filter(|write| write.regions.contains(&region)))
                    .for_each(|write| write.regions.push(heir));
                let locations = self.model.account_regions.values_mut();
                (locations.filter(|regions| regions.contains(&region)))
                    .for_each(|regions| regions.push(heir));
                crate::topology::build_removal(region, heir)
            }
            Step::AddBorder(regions) => build_addition(Vec::new(), &[regions]),
            Step::CloseBorder(regions) => TopologyChange::CloseBorder(regions),
            Step::RemoveBorder(regions) => TopologyChange::RemoveBorder(regions),
            _ => panic!("{step:?} is no request"),
        }
    }

    fn record_response(&mut self, step: Step, id: RequestId) {
        let is_acknowledged = match self.cluster.wait_for_response(id) {
            Ok(Response::Region(RegionResponse::Commands(results))) => (results[0].as_ref())
                .is_ok_and(|reply| matches!(reply.outcome, CommandOutcome::Applied { .. })),
            Ok(Response::Control(ControlResponse::TopologyChange(progress))) => {
                progress.pending_work.is_none()
            }
            result => result.is_ok(),
        };
        println!("{step:?}: is_acknowledged {is_acknowledged}");
        assert!(
            is_acknowledged || self.has_fault,
            "{step:?} failed before any fault"
        );
        let model = &mut self.model;
        match step {
            Step::Deposit(..) | Step::AddRegion(..) => {
                model.writes.last_mut().unwrap().is_acknowledged = is_acknowledged
            }
            Step::RemoveRegion(region, _) if is_acknowledged => {
                _ = model.removed_regions.insert(region)
            }
            Step::AddQuantity => model.has_added_quantity |= is_acknowledged,
            _ => {}
        }
    }
}

fn check_result(model: &Model, result: FinalWorld) -> Outcome {
    let Ok((mut cluster, salvage)) = result.inspect_err(|error| println!("{error}")) else {
        return Outcome::Refused;
    };
    model.check_world(&mut cluster, salvage.as_ref());
    match salvage {
        None => Outcome::Whole,
        Some(salvage) if salvage.report.may_lose_data() => Outcome::NamedLoss,
        Some(_) => Outcome::Salvaged,
    }
}
