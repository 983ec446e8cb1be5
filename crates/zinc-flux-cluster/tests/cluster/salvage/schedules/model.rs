//! What the clients of a schedule were told, and whether a world agrees with that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_cluster::GroupId;
use zinc_flux_cluster::control::salvage::SalvageReport;
use zinc_flux_ledger::audit::{AuditResult, AuditVerdict};
use zinc_flux_ledger::salvage::{AdjustmentCause, SALVAGE_REASON};
use zinc_flux_ledger::{AccountId, Operation, RegionId, RegionState};

use crate::harness::{ORE, TestCluster};

/// A deposit or an added region. Each has its own reason, so an audit counts its effects.
pub struct Write {
    pub reason: String,
    pub amount: u128,
    /// Its region, and each heir that may have received it.
    pub regions: Vec<RegionId>,
    pub account: Option<AccountId>,
    pub is_acknowledged: bool,
}

#[derive(Default)]
pub struct Model {
    pub writes: Vec<Write>,
    /// The regions that each account may have been in, in order.
    pub account_regions: BTreeMap<AccountId, Vec<RegionId>>,
    /// The regions whose removal was acknowledged, and whose ID no later addition has asked for.
    pub removed_regions: BTreeSet<RegionId>,
    pub has_added_quantity: bool,
}

/// What a salvage has read and reported.
#[derive(Debug, PartialEq)]
pub struct SalvageResult {
    pub report: SalvageReport,
    /// The regions that had a replica on a reachable node.
    pub reachable_regions: BTreeSet<RegionId>,
}

/// Returns whether the report says that something may be lost which has passed through `regions`.
fn names_loss(salvage: Option<&SalvageResult>, regions: &[RegionId]) -> bool {
    let Some(SalvageResult {
        report,
        reachable_regions,
    }) = salvage
    else {
        return false;
    };
    let has_risk = |group| report.risks.iter().any(|risk| risk.group == group);
    let mut adjustments = report.adjustments.iter();
    // Only the directory can know of a region that the salvage has not seen.
    let is_unseen = regions
        .last()
        .is_some_and(|id| !reachable_regions.contains(id));
    regions.iter().any(|region| has_risk(GroupId(region.0)))
        || (is_unseen && has_risk(GroupId::DIRECTORY))
        || adjustments.any(|adjustment| match adjustment.cause {
            // If every replica of a region without a border is old, only the world's sums show that.
            AdjustmentCause::Deliveries => report.risks.is_empty(),
            _ => regions.contains(&adjustment.region),
        })
}

fn get_source_total(result: &AuditResult, reason: &str) -> u128 {
    let mut totals = result.reason_totals.iter();
    let total = totals.find(|total| total.quantity == ORE && total.reason == reason);
    total.map_or(0, |total| total.source_total)
}

impl Model {
    /// Checks the running world in `cluster`. `salvage` has produced it, unless it has continued.
    pub fn check_world(&self, cluster: &mut TestCluster, salvage: Option<&SalvageResult>) {
        // Parcels and deliveries arrive meanwhile.
        cluster.run_for(Duration::from_secs(2));
        let result = cluster.run_audit(cluster.get_gateway(), false).result;
        assert_eq!(result.verdict, AuditVerdict::Balanced, "{result:?}");
        let states = cluster.take_backup();
        self.check_writes(&result, salvage);
        self.check_accounts(&states, salvage);
        for region in states.iter().map(RegionState::get_id) {
            assert!(
                !self.removed_regions.contains(&region) || names_loss(salvage, &[region]),
                "the removed region {region} exists: {salvage:?}"
            );
        }
        assert!(result.quantities.len() > usize::from(self.has_added_quantity));
        if !salvage.is_some_and(|salvage| salvage.report.may_lose_data()) {
            let mut totals = result.reason_totals.iter();
            assert!(
                totals.all(|total| total.reason != SALVAGE_REASON),
                "{result:?}"
            );
        }
        check_carries(cluster, &states);
    }

    fn check_writes(&self, result: &AuditResult, salvage: Option<&SalvageResult>) {
        for write in &self.writes {
            let (reason, total) = (&write.reason, get_source_total(result, &write.reason));
            assert!(
                total == 0 || total == write.amount,
                "{reason} has the total {total}"
            );
            assert!(
                total > 0 || !write.is_acknowledged || names_loss(salvage, &write.regions),
                "{reason} is lost, and the report does not name its region: {salvage:?}"
            );
        }
    }

    fn check_accounts(&self, states: &[RegionState], salvage: Option<&SalvageResult>) {
        for (account, regions) in &self.account_regions {
            let holders =
                (states.iter()).filter(|state| state.get_accounts().get(account).is_some());
            let holders = Vec::from_iter(holders.map(RegionState::get_id));
            assert!(
                holders.len() <= 1,
                "account {account} is in regions {holders:?}"
            );
            let is_created =
                |write: &Write| write.is_acknowledged && write.account == Some(*account);
            assert!(
                holders.len() == 1
                    || !self.writes.iter().any(is_created)
                    || names_loss(salvage, regions),
                "account {account} is lost, and the report does not name its region: {salvage:?}"
            );
        }
    }
}

/// Carries each account to the next region, where it must arrive whole.
fn check_carries(cluster: &mut TestCluster, states: &[RegionState]) {
    let receivers = states.iter().cycle().skip(1).map(RegionState::get_id);
    for (state, to_region) in states.iter().zip(receivers).filter(|_| states.len() > 1) {
        if cluster.get_topology().regions[&state.get_id()]
            .borders
            .get(&to_region)
            .is_some_and(|border| border.is_closed)
        {
            continue;
        }
        for (&account, contents) in state.get_accounts().iter() {
            let carry = Operation::Carry { account, to_region };
            assert_eq!(
                cluster.execute_batch(state.get_id(), vec![carry]),
                [Ok(None)]
            );
            cluster.wait_until(5, |cluster| {
                let receiver = cluster.get_leader_state(to_region);
                let arrived = receiver.get_accounts().get(&account);
                arrived.is_some_and(|arrived| arrived.get_balance(ORE) == contents.get_balance(ORE))
            });
        }
    }
}
