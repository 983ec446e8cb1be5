//! One region beside the directory, whose nodes stop, return, and lose or roll back their disks.

use super::Outcome::*;
use super::Step::*;
use super::driver::check_schedules;
use super::{Schedule, Step};
use crate::player::REGION_0;

const BASE: Schedule = Schedule {
    name: "",
    node_count: 3,
    regions: &[[0, 1, 2]],
    delays_ms: 0..1,
    steps: &[],
    required_outcome: Whole,
};
const DEPOSIT: Step = Deposit(REGION_0, 1);
/// Leaves node 0 alone with every commit.
const LOSE_TWO_NODES: Step = Steps(&[DEPOSIT, KillInTurn(&[2]), DEPOSIT, KillInTurn(&[1])]);
/// Node 2 returns after its demotion.
const RETURN_NODE: Step = Steps(&[DEPOSIT, KillInTurn(&[2]), DEPOSIT, Start(&[2]), Delay]);

/// N50.
#[test]
#[rustfmt::skip]
fn disk_from_before_a_repair_forks_no_history() {
    check_schedules(&[
        Schedule {
            name: "the spare nodes are cut off",
            steps: &[
                LOSE_TWO_NODES, SaveDisks(&[0]), AddNodes(2), Repair, DEPOSIT, RollBack(&[0]),
                Isolate(&[3, 4]), Start(&[0, 1]), WaitMs(2000), DEPOSIT,
            ],
            required_outcome: Whole,
            ..BASE
        },
        Schedule {
            name: "the spare nodes are reachable",
            steps: &[
                LOSE_TWO_NODES, SaveDisks(&[0]), AddNodes(2), Repair, DEPOSIT, RollBack(&[0]),
                Start(&[0, 1]), DEPOSIT,
            ],
            required_outcome: Whole,
            ..BASE
        },
        Schedule {
            name: "the spare nodes have replaced the lost ones",
            steps: &[
                DEPOSIT, SaveDisks(&[0]), KillInTurn(&[2, 1]), Repair, DEPOSIT, RollBack(&[0]),
                Isolate(&[3, 4]), Start(&[0, 1]), WaitMs(2000), DEPOSIT,
            ],
            required_outcome: Whole,
            node_count: 5,
            ..BASE
        },
        Schedule {
            name: "the disk is from the time of the repair",
            steps: &[
                LOSE_TWO_NODES, Repair, SaveDisks(&[0]), Start(&[1, 2]), WaitMs(5000), DEPOSIT,
                RollBack(&[0]), Start(&[0]), AddNodes(1),
            ],
            required_outcome: Whole,
            ..BASE
        },
    ]);
}

/// N231.
#[test]
#[rustfmt::skip]
fn emptied_or_old_disk_hides_no_earlier_repair() {
    check_schedules(&[
        Schedule {
            name: "the spare node has an old disk",
            steps: &[
                LOSE_TWO_NODES, AddNodes(1), SaveDisks(&[3]), Repair, DEPOSIT, RollBack(&[3]),
                Kill(&[0]), Start(&[1, 2, 3]), Repair, DEPOSIT,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "the spare node is emptied",
            steps: &[
                LOSE_TWO_NODES, AddNodes(1), Repair, DEPOSIT, Wipe(&[3]), Kill(&[0]),
                Start(&[1, 2, 3]), Repair, Start(&[3]), Repair, DEPOSIT,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "the demoted replica has an old disk",
            steps: &[
                LOSE_TWO_NODES, SaveDisks(&[2]), Repair, Start(&[2]), WaitMs(5000), DEPOSIT,
                RollBack(&[2]), Kill(&[0]), Start(&[1, 2]), Repair, DEPOSIT,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "the survivor is emptied",
            steps: &[
                LOSE_TWO_NODES, AddNodes(1), Repair, DEPOSIT, Wipe(&[0]), Kill(&[3]),
                Start(&[0, 1, 2]), Repair, DEPOSIT,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "a replacement has an old disk",
            steps: &[
                DEPOSIT, SaveDisks(&[3]), KillInTurn(&[2]), DEPOSIT, KillInTurn(&[1]), DEPOSIT,
                RollBack(&[3]), Kill(&[0]), Start(&[1, 2, 3]), Repair, DEPOSIT,
            ],
            required_outcome: NamedLoss,
            node_count: 4,
            ..BASE
        },
    ]);
}

#[test]
#[rustfmt::skip]
fn second_repair_discards_nothing_that_silent_nodes_have_committed() {
    check_schedules(&[
        Schedule {
            name: "the silent nodes are voters",
            steps: &[
                DEPOSIT, KillInTurn(&[2, 1]), Repair, DEPOSIT, Kill(&[0, 3]), Start(&[1, 2]),
                Repair, DEPOSIT,
            ],
            required_outcome: NamedLoss,
            node_count: 4,
            ..BASE
        },
        Schedule {
            name: "the view lacks a running node",
            steps: &[
                LOSE_TWO_NODES, Repair, AddNodes(1), WaitMs(5000), DEPOSIT, Kill(&[0]),
                Start(&[1, 2]), Repair, DEPOSIT,
            ],
            required_outcome: Whole,
            ..BASE
        },
        Schedule {
            name: "a quorum restarts",
            steps: &[
                DEPOSIT, Kill(&[1, 2]), Repair, DEPOSIT, Kill(&[0, 3]), Start(&[1, 2]), Repair,
                DEPOSIT,
            ],
            required_outcome: NamedLoss,
            node_count: 4,
            ..BASE
        },
        Schedule {
            name: "the first survivor is abandoned",
            steps: &[
                DEPOSIT, Kill(&[1, 2]), Repair, Kill(&[0]), Start(&[1, 2]), Repair, DEPOSIT,
                Kill(&[1, 2]), Start(&[0, 1]), Repair, DEPOSIT, Kill(&[0]), Start(&[2]), Repair,
                DEPOSIT,
            ],
            required_outcome: Whole,
            ..BASE
        },
        Schedule {
            name: "each node survives in turn",
            steps: &[
                LOSE_TWO_NODES, Repair, Start(&[1, 2]), WaitMs(5000), DEPOSIT, KillInTurn(&[0, 2]),
                Repair, Start(&[0, 2]), WaitMs(5000), DEPOSIT, KillInTurn(&[1, 0]), Repair,
            ],
            required_outcome: Salvaged,
            ..BASE
        },
        Schedule {
            name: "a quorum serves behind a partition",
            steps: &[DEPOSIT, Isolate(&[0, 1]), Repair, DEPOSIT],
            required_outcome: NamedLoss,
            ..BASE
        },
    ]);
}

#[test]
#[rustfmt::skip]
fn survivor_may_fail_while_its_partners_return() {
    check_schedules(&[
        Schedule {
            name: "its disk is lost",
            steps: &[
                LOSE_TWO_NODES, Repair, Start(&[1, 2]), Delay, Wipe(&[0]), Start(&[0]), Repair,
                DEPOSIT,
            ],
            required_outcome: NamedLoss,
            delays_ms: 0..12,
            ..BASE
        },
        Schedule {
            name: "its disk is rolled back",
            steps: &[
                LOSE_TWO_NODES, Start(&[2]), Repair, SaveDisks(&[0]), Delay, RollBack(&[0]),
                Start(&[0, 1]), DEPOSIT,
            ],
            required_outcome: Whole,
            delays_ms: 0..4,
            ..BASE
        },
        Schedule {
            name: "its disk stalls",
            steps: &[
                LOSE_TWO_NODES, StallDisks(&[0]), Repair, Start(&[1, 2]), WaitMs(2000), Kill(&[0]),
                StallDisks(&[]), Repair, DEPOSIT,
            ],
            required_outcome: Refused,
            ..BASE
        },
        Schedule {
            name: "it restarts alone",
            steps: &[
                LOSE_TWO_NODES, Repair, Start(&[0]), AddNodes(1), Repair, DEPOSIT,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
    ]);
}

#[test]
#[rustfmt::skip]
fn voter_may_fail_in_each_step_of_a_promotion() {
    check_schedules(&[
        Schedule {
            name: "node 0 fails",
            steps: &[
                RETURN_NODE, Kill(&[0]), Repair, Isolate(&[2]), Start(&[0]), DEPOSIT,
            ],
            required_outcome: Whole,
            delays_ms: 0..24,
            ..BASE
        },
        Schedule {
            name: "node 1 fails",
            steps: &[
                RETURN_NODE, Kill(&[1]), Repair, Isolate(&[2]), Start(&[1]), DEPOSIT,
            ],
            required_outcome: Whole,
            delays_ms: 0..24,
            ..BASE
        },
        Schedule {
            name: "the other voter restarts",
            steps: &[
                RETURN_NODE, Kill(&[0]), Start(&[1]), Repair, Kill(&[2]), Start(&[0]), Repair,
                DEPOSIT,
            ],
            required_outcome: Whole,
            delays_ms: 0..16,
            ..BASE
        },
    ]);
}

#[test]
#[rustfmt::skip]
fn voter_may_lack_the_entries_of_a_demoted_replica() {
    check_schedules(&[
        Schedule {
            name: "its disk has stalled",
            steps: &[
                RETURN_NODE, StallDisks(&[1]), WaitMs(200), Kill(&[0, 1]), StallDisks(&[]),
                Start(&[1]), Repair, DEPOSIT,
            ],
            required_outcome: Whole,
            delays_ms: 0..8,
            ..BASE
        },
        Schedule {
            name: "its disk is old",
            steps: &[
                SaveDisks(&[1]), DEPOSIT, WaitMs(200), KillInTurn(&[2]), Start(&[2]), Delay,
                Wipe(&[0]), RollBack(&[1]), Start(&[1]), Repair, DEPOSIT,
            ],
            required_outcome: NamedLoss,
            delays_ms: 0..8,
            ..BASE
        },
    ]);
}
