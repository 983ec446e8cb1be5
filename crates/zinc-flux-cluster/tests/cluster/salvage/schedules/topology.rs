//! The directory, or a region that is being removed, loses changes of the topology.

use zinc_flux_cluster::control::ControlRequest;
use zinc_flux_cluster::{GroupId, NodeId};
use zinc_flux_ledger::salvage::AdjustmentCause;

use super::Outcome::*;
use super::Step::*;
use super::driver::check_schedules;
use super::{ADDED, HEIR, Schedule, Step};
use crate::harness::TestCluster;
use crate::player::{REGION_0, REGION_1};

/// No region has a replica on the directory's nodes.
const BASE: Schedule = Schedule {
    name: "",
    node_count: 6,
    regions: &[[3, 4, 5], [3, 4, 5]],
    delays_ms: 0..1,
    steps: &[],
    required_outcome: NamedLoss,
};
const BORDER: [zinc_flux_ledger::RegionId; 2] = [REGION_0, REGION_1];
/// Begins the commits that `LOSE_DIRECTORY` discards.
const SAVE: Step = Steps(&[WaitMs(500), SaveDisks(&[0])]);
/// Leaves the directory with one outdated replica.
const LOSE_DIRECTORY: Step = Steps(&[Wipe(&[1, 2]), RollBack(&[0]), Start(&[0])]);
/// Adds a region on three new nodes, with an account.
const ADD_ON_NEW_NODES: Step = Steps(&[
    AddNodes(3),
    AddRegion(ADDED, &[]),
    Move(ADDED, [6, 7, 8]),
    Deposit(ADDED, 1),
    WaitMs(1000),
]);
/// Leaves the region of `ADD_ON_NEW_NODES` with one replica, from the last `SaveDisks` of node 6.
const LOSE_SEAL: Step = Steps(&[Wipe(&[7, 8]), RollBack(&[6]), Start(&[6, 7, 8])]);

#[test]
#[rustfmt::skip]
fn lost_changes_of_the_directory_stay_in_the_regions() {
    check_schedules(&[
        Schedule {
            name: "a quantity",
            steps: &[
                SAVE, AddQuantity, WaitMs(1000), LOSE_DIRECTORY, Repair, AddQuantity,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "an addition",
            steps: &[
                SAVE, AddRegion(ADDED, &[REGION_0]), Move(ADDED, [3, 4, 5]), Deposit(ADDED, 1),
                LOSE_DIRECTORY, Repair, RemoveRegion(ADDED, REGION_1),
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "a removal",
            steps: &[
                AddRegion(ADDED, &[]), Deposit(ADDED, 1), SAVE, RemoveRegion(ADDED, REGION_0),
                LOSE_DIRECTORY, Repair, RemoveRegion(ADDED, REGION_1),
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "a chain of removals",
            steps: &[
                AddRegion(ADDED, &[]), AddRegion(HEIR, &[]), Deposit(ADDED, 1), SAVE,
                RemoveRegion(ADDED, HEIR), RemoveRegion(HEIR, REGION_0), LOSE_DIRECTORY, Repair,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "changes of borders",
            steps: &[
                AddRegion(ADDED, &[REGION_0]), Move(ADDED, [3, 4, 5]), SAVE, CloseBorder(BORDER),
                RemoveBorder([REGION_0, ADDED]), AddBorder([REGION_1, ADDED]), Audit,
                LOSE_DIRECTORY, Repair,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "an addition without a quorum",
            steps: &[
                SAVE, AddRegion(ADDED, &[]), Move(ADDED, [1, 2, 3]), Deposit(ADDED, 1),
                LOSE_DIRECTORY, Repair, Kill(&[3]), Repair,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
    ]);
}

#[test]
#[rustfmt::skip]
fn directory_may_be_lost_in_each_step_of_a_change() {
    check_schedules(&[
        Schedule {
            name: "of a border",
            steps: &[
                Deposit(REGION_0, 1), SAVE, Submit(3, &RemoveBorder(BORDER)), Delay,
                LOSE_DIRECTORY, Repair,
            ],
            required_outcome: NamedLoss,
            delays_ms: 0..24,
            ..BASE
        },
        Schedule {
            name: "of an addition",
            steps: &[
                SAVE, Submit(3, &AddRegion(ADDED, &[REGION_0])), Delay, Delay, Delay,
                LOSE_DIRECTORY, Repair,
            ],
            required_outcome: NamedLoss,
            delays_ms: 0..24,
            ..BASE
        },
        Schedule {
            name: "of a removal",
            steps: &[
                Deposit(REGION_1, 1), SAVE, Submit(3, &RemoveRegion(REGION_1, REGION_0)), Delay,
                Delay, Delay, LOSE_DIRECTORY, Repair,
            ],
            required_outcome: NamedLoss,
            delays_ms: 0..24,
            ..BASE
        },
    ]);
}

#[test]
#[rustfmt::skip]
fn directory_may_return_to_each_step_of_an_addition() {
    check_schedules(&[
        Schedule {
            name: "whose region has served",
            steps: &[
                Submit(3, &AddRegion(ADDED, &[REGION_1])), Delay, Delay, Delay, Delay,
                SaveDisks(&[0]), WaitMs(1000), Move(ADDED, [3, 4, 5]), Deposit(ADDED, 1),
                LOSE_DIRECTORY, Repair,
            ],
            required_outcome: NamedLoss,
            delays_ms: 0..16,
            ..BASE
        },
        Schedule {
            name: "whose region is removed",
            steps: &[
                Submit(3, &AddRegion(ADDED, &[REGION_1])), Delay, Delay, Delay, Delay,
                SaveDisks(&[0]), WaitMs(1000), Deposit(ADDED, 1), RemoveRegion(ADDED, REGION_0),
                LOSE_DIRECTORY, Repair,
            ],
            required_outcome: NamedLoss,
            delays_ms: 0..16,
            ..BASE
        },
        Schedule {
            name: "whose neighbor is removed",
            steps: &[
                Submit(3, &AddRegion(ADDED, &[REGION_1])), Delay, Delay, Delay, Delay,
                SaveDisks(&[0]), WaitMs(1000), Move(ADDED, [3, 4, 5]),
                RemoveRegion(REGION_1, REGION_0), LOSE_DIRECTORY, Repair,
            ],
            required_outcome: NamedLoss,
            delays_ms: 0..16,
            ..BASE
        },
    ]);
}

/// N73.
#[test]
#[rustfmt::skip]
fn lost_addition_on_silent_nodes_is_named() {
    check_schedules(&[
        Schedule {
            name: "other nodes have seen it",
            steps: &[
                SAVE, ADD_ON_NEW_NODES, Kill(&[6, 7, 8]), LOSE_DIRECTORY, Repair,
                AddRegion(ADDED, &[]),
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "no other node has seen it",
            steps: &[
                SAVE, SaveDisks(&[3, 4, 5]), ADD_ON_NEW_NODES, Kill(&[6, 7, 8]),
                RollBack(&[3, 4, 5]), Start(&[3, 4, 5]), LOSE_DIRECTORY, Repair,
                AddRegion(ADDED, &[]),
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "it has inherited a region",
            steps: &[
                AddRegion(HEIR, &[]), Deposit(HEIR, 2), SAVE, ADD_ON_NEW_NODES,
                RemoveRegion(HEIR, ADDED), WaitMs(1000), Kill(&[6, 7, 8]), LOSE_DIRECTORY, Repair,
                AddRegion(HEIR, &[]),
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
    ]);
}

/// N277 and N512.
#[test]
#[rustfmt::skip]
fn outdated_replica_of_a_removed_region_is_no_second_copy() {
    check_schedules(&[
        Schedule {
            name: "the directory has lost the addition too",
            steps: &[
                SAVE, ADD_ON_NEW_NODES, SaveDisks(&[6]), RemoveRegion(ADDED, REGION_0), LOSE_SEAL,
                LOSE_DIRECTORY, Repair, CloseBorder(BORDER), Deposit(ADDED, 1),
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "the heir is silent",
            steps: &[
                ADD_ON_NEW_NODES, SAVE, SaveDisks(&[6]), RemoveRegion(ADDED, REGION_0),
                Kill(&[3, 4, 5]), LOSE_SEAL, LOSE_DIRECTORY, Repair, Deposit(ADDED, 1),
                Start(&[3, 4, 5]), Repair,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "a later inheritance follows",
            steps: &[
                ADD_ON_NEW_NODES, AddRegion(HEIR, &[]), SAVE, SaveDisks(&[6]),
                RemoveRegion(ADDED, REGION_0), RemoveRegion(HEIR, REGION_0), LOSE_SEAL,
                LOSE_DIRECTORY, Repair,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "the directory is whole",
            steps: &[
                ADD_ON_NEW_NODES, SaveDisks(&[6]), RemoveRegion(ADDED, REGION_0), LOSE_SEAL,
                Repair, Deposit(ADDED, 1),
            ],
            required_outcome: Whole,
            ..BASE
        },
    ]);
}

/// N278 and N511.
#[test]
#[rustfmt::skip]
fn region_that_loses_its_seal_exists_once() {
    check_schedules(&[
        Schedule {
            name: "the heir is stopped",
            steps: &[
                ADD_ON_NEW_NODES, SaveDisks(&[6]), Deposit(ADDED, 2), Kill(&[3, 4, 5]),
                RemoveRegion(ADDED, REGION_0), LOSE_SEAL, Repair, Deposit(ADDED, 1),
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "the disks of the heir are stalled",
            steps: &[
                ADD_ON_NEW_NODES, SaveDisks(&[6]), Deposit(ADDED, 2), StallDisks(&[3, 4, 5]),
                RemoveRegion(ADDED, REGION_0), LOSE_SEAL, Deposit(ADDED, 1), StallDisks(&[]),
                Repair,
            ],
            required_outcome: Whole,
            ..BASE
        },
        Schedule {
            name: "every other node is stopped",
            steps: &[
                ADD_ON_NEW_NODES, SaveDisks(&[6]), Kill(&[3, 4, 5]), RemoveRegion(ADDED, REGION_0),
                Kill(&[0, 1, 2]), LOSE_SEAL, Repair, Deposit(ADDED, 1),
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "its contents have not left",
            steps: &[
                ADD_ON_NEW_NODES, SaveDisks(&[6]), Submit(0, &RemoveRegion(ADDED, REGION_0)),
                Delay, Delay, Kill(&[0, 1, 2]), LOSE_SEAL, Repair, Deposit(ADDED, 1),
            ],
            required_outcome: NamedLoss,
            delays_ms: 0..24,
            ..BASE
        },
        Schedule {
            name: "it has lost a departure too",
            steps: &[
                ADD_ON_NEW_NODES, AddBorder([REGION_1, ADDED]), SaveDisks(&[6]),
                Carry(1, ADDED, REGION_1), WaitMs(1000), Submit(0, &RemoveRegion(ADDED, REGION_0)),
                Delay, Delay, Delay, Delay, Kill(&[0, 1, 2]), LOSE_SEAL, Start(&[0, 1, 2]), Repair,
            ],
            required_outcome: NamedLoss,
            delays_ms: 0..16,
            ..BASE
        },
    ]);
}

#[test]
fn revived_region_without_a_quorum_is_at_risk() {
    let mut cluster = TestCluster::with_world(6, 2, 20.0);
    for (region, nodes) in [(REGION_0, [0, 1, 2]), (REGION_1, [3, 4, 5])] {
        let nodes = nodes.map(NodeId).to_vec();
        (cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })).unwrap();
    }
    cluster.run_for(std::time::Duration::from_secs(5));
    // Node 3 keeps its replica, and only node 4 tells the salvage of the removal.
    cluster.nodes[3].partition_index = 1;
    let (region, heir) = (REGION_1, REGION_0);
    cluster.begin_change(crate::topology::build_removal(region, heir));
    cluster.wait_until(10, |cluster| {
        let view = cluster.get_core(4).get_cluster_view();
        !view.regions.contains_key(&region)
    });
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.partition_index = u32::from(![3, 4].contains(&index));
        node.blocked_peers.extend([3, 4]);
    }
    let report = cluster.salvage_world(true).unwrap().report;
    let mut causes = report.adjustments.iter().map(|adjustment| adjustment.cause);
    assert!(
        causes.any(|cause| cause == AdjustmentCause::RevivedRegion),
        "{report:?}"
    );
    let mut groups = report.risks.iter().map(|risk| risk.group);
    assert!(groups.any(|group| group == GroupId(region.0)), "{report:?}");
}
