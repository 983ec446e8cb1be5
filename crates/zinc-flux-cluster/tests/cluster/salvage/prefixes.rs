//! Any prefixes of the replicas' logs give a balanced backup or a refusal.
//!
//! A world runs carries, transfers, offers and topology changes. Each replica is then taken from a
//! random earlier disk, and truncated or omitted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use zinc_flux_cluster::control::salvage::{
    Salvage, SalvageError, SalvageNetwork, SalvageRequest, SalvageResponse, SalvagedWorld,
};
use zinc_flux_cluster::control::{ControlRequest, TopologyChange};
use zinc_flux_cluster::{CoreConfig, NodeCore, NodeId, Now, RegionRequest, Request};
use zinc_flux_ledger::audit::{AuditVerdict, audit_cut};
use zinc_flux_ledger::salvage::SALVAGE_REASON;
use zinc_flux_ledger::{
    AccountId, AssetSelection, Location, OfferId, OfferTerms, Operation, QuantityDefinition,
    RegionId, RegionState, SettledCut, WorldId,
};
use zinc_flux_storage::{Recovered, SimulatedFileSystem, StorageConfig, WalWriter};

use super::run_to_completion;
use crate::harness::{ORE, TestCluster};
use crate::topology::{build_addition, build_region};

const NODE_COUNT: u32 = 4;
const REGION_COUNT: u32 = 6;
const ACCOUNT_COUNT: u64 = 10;
const IMAGE_COUNT: usize = 30;
const SALVAGE_COUNT: usize = 60;
/// Every salvage is audited. One in this many is also restored and run.
const RESTORE_INTERVAL: usize = 10;
/// That of the harness.
const WORLD_ID: u128 = 7;

/// Nodes that only answer a salvage.
struct IsolatedNodes {
    now: Now,
    nodes: BTreeMap<NodeId, (NodeCore, WalWriter)>,
}

impl SalvageNetwork for IsolatedNodes {
    async fn exchange_requests(
        &mut self,
        requests: Vec<(NodeId, SalvageRequest)>,
    ) -> Vec<Result<SalvageResponse, String>> {
        let responses = requests.into_iter().map(|(node, request)| {
            let (core, writer) = self.nodes.get_mut(&node).ok_or("lost")?;
            let response = core.handle_salvage_request(self.now, request)();
            if let Some(mut batch) = core.take_write_batch(self.now) {
                writer.write_batch(&mut batch).unwrap();
                core.handle_batch_synced(self.now, batch);
            }
            Ok(response)
        });
        responses.collect()
    }

    async fn sleep(&mut self, duration: Duration) {
        self.now.monotonic += duration;
    }
}

fn draw_operation(rng: &mut Rng, account: AccountId, regions: &[RegionId]) -> Operation {
    let other = AccountId((account.0 + rng.u64(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT);
    let (assets, offer) = (
        AssetSelection::from_amount(ORE, rng.u64(1..9)),
        OfferId(rng.u64(..1 << 30)),
    );
    match rng.u32(..8) {
        0..=3 => Operation::Carry {
            account,
            to_region: *rng.choice(regions).unwrap(),
        },
        4 | 5 => Operation::Transfer {
            account,
            to_account: other,
            assets,
        },
        _ => Operation::Offer {
            account,
            offer,
            to_account: other,
            terms: Box::new(OfferTerms {
                give: assets.clone(),
                take: assets,
                timeout_s: 1,
            }),
        },
    }
}

fn draw_change(rng: &mut Rng, regions: &[RegionId], new_id: RegionId) -> ControlRequest {
    let [first, second] = [(); 2].map(|()| *rng.choice(regions).unwrap());
    let change = match rng.u32(..7) {
        0 | 1 => {
            let mut region = build_region(new_id);
            let account = region.contents.accounts.entry(AccountId(new_id.0.into()));
            account.or_default().balances = [(ORE, 50)].into();
            build_addition(vec![region], &[[first, new_id]])
        }
        2 | 3 => crate::topology::build_removal(first, second),
        4 => TopologyChange::RemoveBorder([first, RegionId(first.0 + 1)]),
        5 => build_addition(Vec::new(), &[[first, second]]),
        _ => {
            return ControlRequest::AddQuantity {
                definition: QuantityDefinition::new(format!("metal-{new_id}")),
                escrow_bound: 77,
            };
        }
    };
    ControlRequest::ChangeTopology {
        key: rng.u128(..),
        change: Arc::new(change),
    }
}

/// Submits a random command to each account, and sometimes a change, without waiting for any.
fn submit_requests(cluster: &mut TestCluster, rng: &mut Rng, new_id: RegionId) {
    let view = cluster.get_core(0).get_cluster_view().clone();
    let regions = Vec::from_iter(view.iter_regions().map(|(region, _)| region));
    for &region in &regions {
        let state = cluster.find_leader(region).and_then(|node| {
            Some(
                cluster
                    .get_core(node)
                    .get_region_state(region)?
                    .into_owned(),
            )
        });
        for (&account, contents) in state.iter().flat_map(RegionState::get_accounts) {
            let operation = match contents.offers.get_received().iter().next() {
                Some((&(from_account, offer), terms)) if rng.bool() => Operation::AcceptOffer {
                    terms: terms.to_accepted_terms().into(),
                    account,
                    from_account,
                    offer,
                },
                _ => draw_operation(rng, account, &regions),
            };
            let commands = vec![cluster.build_command(rng.u128(..), operation)];
            cluster.submit_request(
                0,
                Request::Region(region, RegionRequest::ExecuteCommands(commands)),
            );
        }
    }
    if rng.u32(..3) == 0 {
        cluster.submit_request(0, Request::Control(draw_change(rng, &regions, new_id)));
    }
}

/// Returns what each node has stored at each of `IMAGE_COUNT` times, and the last of those times.
fn record_disks(rng: &mut Rng) -> (Vec<Vec<Recovered>>, Now) {
    let mut cluster = TestCluster::with_world(NODE_COUNT, REGION_COUNT, 60.0);
    for account in 0..ACCOUNT_COUNT {
        let source = Operation::Source {
            to: Location::Account(AccountId(account)),
            quantity: ORE,
            amount: 1000,
            reason: "wage".to_owned(),
        };
        cluster.execute_operation(RegionId(rng.u32(..REGION_COUNT)), source);
    }
    cluster.run_audit(0, false);
    let mut images = Vec::new();
    for index in 0..IMAGE_COUNT as u32 {
        submit_requests(&mut cluster, rng, RegionId(100 + index));
        cluster.run_for(Duration::from_millis(rng.u64(3..60)));
        let disks = (0..).zip(&cluster.nodes).map(|(id, node)| {
            let disk = SimulatedFileSystem::from_image(node.disk.capture_image());
            zinc_flux_storage::open(Arc::new(disk), StorageConfig::new(WORLD_ID, id))
                .unwrap()
                .2
        });
        images.push(disks.collect());
    }
    (images, cluster.get_now())
}

/// Takes each group from the last image with `intact_fraction`, and otherwise damages its replicas.
fn draw_disks(rng: &mut Rng, images: &[Vec<Recovered>], intact_fraction: f64) -> Vec<Recovered> {
    let images = &images[..rng.usize(1..=images.len())];
    let mut disks = images[images.len() - 1].clone();
    let stored_groups = images
        .iter()
        .flatten()
        .flat_map(|disk| disk.groups.keys().copied());
    for group in BTreeSet::from_iter(stored_groups) {
        if rng.f64() < intact_fraction {
            continue;
        }
        let (max_index, survivor) = (rng.usize(..images.len()), rng.usize(..disks.len()));
        for (node, disk) in disks.iter_mut().enumerate() {
            disk.groups.remove(&group);
            let image = &images[rng.usize(max_index.saturating_sub(2)..=max_index)][node];
            if let Some(mut log) = image.groups.get(&group).cloned()
                && (node == survivor || rng.bool())
            {
                log.entries
                    .truncate(log.entries.len().saturating_sub(rng.usize(..4)));
                let last_index = (log.entries.last().map(|entry| entry.index))
                    .or(log.snapshot.as_ref().map(|snapshot| snapshot.index));
                log.commit_index = log.commit_index.min(last_index.unwrap_or(0));
                disk.groups.insert(group, log);
            }
        }
    }
    disks
}

fn salvage_disks(disks: Vec<Recovered>, now: Now) -> Result<SalvagedWorld, SalvageError> {
    let nodes = (0..).map(NodeId).zip(disks).map(|(node, recovered)| {
        let storage_config = StorageConfig::new(WORLD_ID, node.0);
        let disk = Arc::new(SimulatedFileSystem::new());
        let (wal, writer, _) = zinc_flux_storage::open(disk, storage_config).unwrap();
        let mut config = CoreConfig::new(WorldId(WORLD_ID), node, node.0.into());
        config.seed_peers = (0..3).map(|seed| (NodeId(seed), String::new())).collect();
        (
            node,
            (NodeCore::new(config, wal, recovered, now).unwrap(), writer),
        )
    });
    let network = IsolatedNodes {
        now,
        nodes: nodes.collect(),
    };
    let node_ids = Vec::from_iter(network.nodes.keys().copied());
    let mut salvage = run_to_completion(Salvage::begin(network, &node_ids))?;
    run_to_completion(salvage.run_to_end(1, true))
}

/// Checks the world as a backup's reader would, and that its report has every logged unit.
fn check_backup(world: &SalvagedWorld) {
    let decode = |state: &RegionState| RegionState::decode_cut_snapshot(&state.encode_snapshot());
    let states = world
        .states
        .iter()
        .map(|(&id, state)| (id, decode(state).unwrap()));
    let states = BTreeMap::from_iter(states);
    let reports = Vec::from_iter(states.values().map(|state| Some(state.build_cut_report())));
    let result = audit_cut(0, &reports, &[]);
    assert_eq!(result.verdict, AuditVerdict::Balanced, "{result:?}");
    world.definition.validate_for_restore().unwrap();
    world
        .topology
        .validate(world.definition.quantities.len())
        .unwrap();
    assert_eq!(SettledCut::list_lost_offers(&states, &world.topology), []);

    let logged = result
        .reason_totals
        .iter()
        .filter(|total| total.reason == SALVAGE_REASON);
    let logged_totals = logged.fold((0, 0), |sums, total| {
        (sums.0 + total.source_total, sums.1 + total.sink_total)
    });
    let adjustments = world.report.adjustments.iter();
    let sources = adjustments.clone().flat_map(|entry| entry.sources.values());
    let sinks = adjustments.flat_map(|entry| entry.sinks.values());
    assert_eq!(logged_totals, (sources.sum(), sinks.sum()));
    // Old disks on all replicas are evident only from a link.
    let has_evidence = |account| {
        (world.report.risks.iter()).any(|risk| {
            let state = states.get(&RegionId(risk.group.0));
            state.is_some_and(|state| state.get_accounts().get(&account).is_some())
        })
    };
    if let Err(zinc_flux_ledger::MigrationError::DuplicateAccount(account)) =
        SettledCut::new(&states, &world.topology)
    {
        assert!(!has_evidence(account), "account {account} exists twice");
    }
}

/// Checks that the restored world delivers what is in transit, and halts no link.
fn check_restore(world: &SalvagedWorld) {
    let mut successor = TestCluster::restore_salvage(world);
    successor.run_for(Duration::from_secs(2));
    successor.assert_balanced(0);
    for &region in world.states.keys() {
        let state = successor.get_leader_state(region);
        assert_eq!(
            state.list_delivery_streams().next(),
            None,
            "region {region}"
        );
        assert_eq!(state.list_halted_peers().next(), None, "region {region}");
    }
}

#[test]
fn any_prefixes_give_a_balanced_backup_or_a_refusal() {
    let (mut causes, mut refusal_count, mut salvage_count) = (BTreeSet::new(), 0, 0);
    let range = std::env::var("ZINC_FLUX_SEEDS").unwrap_or("0..3".into());
    let (start, end) = range.split_once("..").expect("expected START..END");
    for seed in start.parse().unwrap()..end.parse().unwrap() {
        let mut rng = Rng::with_seed(seed);
        let (images, now) = record_disks(&mut rng);
        for index in 0..SALVAGE_COUNT {
            eprintln!("seed {seed}, index {index}");
            let intact_fraction = [1.0, 0.8, 0.5, 0.0][index % 4];
            salvage_count += 1;
            let world = match salvage_disks(draw_disks(&mut rng, &images, intact_fraction), now) {
                Ok(world) => world,
                Err(error) => {
                    eprintln!("refused: {error}");
                    assert!(intact_fraction < 1.0);
                    refusal_count += 1;
                    continue;
                }
            };
            assert!(
                intact_fraction < 1.0 || world.report.adjustments.is_empty(),
                "{:?}",
                world.report
            );
            check_backup(&world);
            if index % RESTORE_INTERVAL == 3 {
                check_restore(&world);
            }
            let adjustments = world.report.adjustments.iter();
            causes.extend(
                adjustments.map(|entry| format!("{:?}", std::mem::discriminant(&entry.cause))),
            );
        }
    }
    assert!(
        causes.len() >= 9,
        "only {} kinds of adjustment occurred",
        causes.len()
    );
    assert!(
        refusal_count * 20 <= salvage_count,
        "refusal_count is {refusal_count}"
    );
}
