//! Region 1 loses commits that other regions have used.

use super::Outcome::*;
use super::Step::*;
use super::driver::check_schedules;
use super::{ADDED, Schedule, Step};
use crate::player::{REGION_0, REGION_1};

const BASE: Schedule = Schedule {
    name: "",
    node_count: 6,
    regions: &[[0, 1, 2], [3, 4, 5]],
    delays_ms: 0..1,
    steps: &[],
    required_outcome: NamedLoss,
};
const BORDER: [zinc_flux_ledger::RegionId; 2] = [REGION_0, REGION_1];
/// Account 1 is in region 1, and account 2 in region 0.
const CREATE_ACCOUNTS: Step = Steps(&[Deposit(REGION_1, 1), Deposit(REGION_0, 2), WaitMs(500)]);
/// Begins the commits that `LOSE_COMMITS` discards.
const SAVE: Step = Steps(&[WaitMs(500), SaveDisks(&[3, 4, 5])]);
/// Leaves region 1 with one outdated replica.
const LOSE_COMMITS: Step = Steps(&[
    WaitMs(1000),
    Wipe(&[4, 5]),
    RollBack(&[3]),
    Start(&[3]),
    Repair,
]);
/// Returns every replica of region 1 to an earlier state, which no rejoin detects.
const ROLL_BACK: Step = Steps(&[
    WaitMs(1000),
    RollBack(&[3, 4, 5]),
    Start(&[3, 4, 5]),
    WaitMs(3000),
]);
/// Accounts then move between the two regions as deliveries.
const SEPARATE: Step = Steps(&[CREATE_ACCOUNTS, RemoveBorder(BORDER)]);
/// Two audits settle the epoch of the deliveries so far.
const SETTLE: Step = Steps(&[WaitMs(3000), Audit, Audit]);
/// Gives region 1 two further leaders, each with a transfer.
const CHANGE_LEADERS: &[Step] = &[
    Move(REGION_1, [4, 3, 5]),
    Transfer(REGION_1, 1, 2),
    Move(REGION_1, [3, 4, 5]),
    Transfer(REGION_1, 1, 2),
    Deposit(REGION_1, 1),
];

#[test]
#[rustfmt::skip]
fn lost_parcels_and_flow_are_named() {
    check_schedules(&[
        Schedule {
            name: "a departure is lost",
            steps: &[
                CREATE_ACCOUNTS, SAVE, Carry(1, REGION_1, REGION_0), Deposit(REGION_0, 1),
                LOSE_COMMITS,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "an arrival is lost",
            steps: &[
                CREATE_ACCOUNTS, SAVE, Carry(2, REGION_0, REGION_1), Deposit(REGION_1, 2),
                LOSE_COMMITS,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "a round trip is lost",
            steps: &[
                CREATE_ACCOUNTS, SAVE, Carry(1, REGION_1, REGION_0), WaitMs(500),
                Carry(1, REGION_0, REGION_1), LOSE_COMMITS,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "every replica is rolled back",
            steps: &[
                CREATE_ACCOUNTS, SAVE, Carry(1, REGION_1, REGION_0), Deposit(REGION_1, 3),
                ROLL_BACK, Repair, Carry(2, REGION_0, REGION_1),
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
    ]);
}

#[test]
#[rustfmt::skip]
fn lost_deliveries_are_named() {
    check_schedules(&[
        Schedule {
            name: "a sent transfer is lost",
            steps: &[
                SEPARATE, SAVE, Transfer(REGION_1, 1, 2), SETTLE, LOSE_COMMITS,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "a received transfer is lost",
            steps: &[
                SEPARATE, SAVE, Transfer(REGION_0, 2, 1), SETTLE, LOSE_COMMITS,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "a received offer is lost",
            steps: &[SEPARATE, SAVE, Offer(REGION_0, 2, 1), LOSE_COMMITS],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "a made offer is lost",
            steps: &[SEPARATE, SAVE, Offer(REGION_1, 1, 2), LOSE_COMMITS],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "a visitor is lost",
            steps: &[
                SEPARATE, SAVE, Carry(2, REGION_0, REGION_1), WaitMs(200),
                Carry(2, REGION_1, REGION_0), LOSE_COMMITS,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
    ]);
}

/// N366.
#[test]
#[rustfmt::skip]
fn uncommitted_delivery_of_a_survivor_arrives_once() {
    check_schedules(&[
        Schedule {
            name: "the lost replicas carry another account",
            steps: &[
                SEPARATE, Deposit(REGION_1, 3), Isolate(&[3]),
                Submit(3, &Carry(1, REGION_1, REGION_0)), WaitMs(100), SaveDisks(&[3]),
                WaitMs(2000), Carry(3, REGION_1, REGION_0), SETTLE, Isolate(&[]), LOSE_COMMITS,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "the lost replicas carry the same account",
            steps: &[
                SEPARATE, Isolate(&[3]), Submit(3, &Carry(1, REGION_1, REGION_0)), WaitMs(100),
                SaveDisks(&[3]), WaitMs(2000), Carry(1, REGION_1, REGION_0), SETTLE, Isolate(&[]),
                LOSE_COMMITS,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "the lost replicas repeat its transfer",
            steps: &[
                SEPARATE, Isolate(&[3]), Submit(3, &Transfer(REGION_1, 1, 2)), WaitMs(100),
                SaveDisks(&[3]), WaitMs(2000), Transfer(REGION_1, 1, 2), SETTLE, Isolate(&[]),
                LOSE_COMMITS,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
    ]);
}

/// N500.
#[test]
#[rustfmt::skip]
fn deliveries_arrive_after_the_loss_of_many_leaders_with_wrong_clocks() {
    check_schedules(&[
        Schedule {
            name: "one replica survives",
            steps: &[
                SEPARATE, SAVE, SetClocks(&[3, 4, 5], 50), Repeat(4, CHANGE_LEADERS),
                SetClocks(&[3, 4, 5], 0), Repeat(16, CHANGE_LEADERS), LOSE_COMMITS,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "every replica is rolled back",
            steps: &[
                SEPARATE, SAVE, SetClocks(&[3, 4, 5], 50), Repeat(20, CHANGE_LEADERS),
                SetClocks(&[3, 4, 5], 0), ROLL_BACK, Carry(1, REGION_1, REGION_0), WaitMs(1000),
                Repair,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
    ]);
}

#[test]
#[rustfmt::skip]
fn lost_changes_of_borders_strand_no_account() {
    check_schedules(&[
        Schedule {
            name: "a removal is lost",
            steps: &[CREATE_ACCOUNTS, SAVE, RemoveBorder(BORDER), LOSE_COMMITS],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "a removal is rolled back",
            steps: &[
                CREATE_ACCOUNTS, SAVE, RemoveBorder(BORDER), ROLL_BACK,
                Carry(1, REGION_1, REGION_0), Repair,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "an addition is rolled back",
            steps: &[
                SEPARATE, SAVE, AddBorder(BORDER), ROLL_BACK, Carry(2, REGION_0, REGION_1), Repair,
                RemoveBorder(BORDER),
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "a replacement is rolled back",
            steps: &[
                CREATE_ACCOUNTS, SAVE, RemoveBorder(BORDER), AddBorder(BORDER), ROLL_BACK,
                Carry(1, REGION_1, REGION_0), Carry(2, REGION_0, REGION_1), Repair,
                RemoveBorder(BORDER),
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "the removal of a neighbor is rolled back",
            steps: &[
                CREATE_ACCOUNTS, AddRegion(ADDED, &[]), Move(ADDED, [0, 1, 2]), SAVE,
                RemoveRegion(REGION_0, ADDED), ROLL_BACK, Carry(1, REGION_1, REGION_0), Repair,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "a border is added over a closed end",
            steps: &[
                CREATE_ACCOUNTS, CloseBorder(BORDER), SAVE, RemoveBorder(BORDER), ROLL_BACK,
                AddBorder(BORDER), Repair,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "a region with a stale end is removed",
            steps: &[
                CREATE_ACCOUNTS, SAVE, RemoveBorder(BORDER), ROLL_BACK,
                Carry(1, REGION_1, REGION_0), RemoveRegion(REGION_1, REGION_0), Repair,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
    ]);
}

#[test]
#[rustfmt::skip]
fn lost_inheritance_is_named() {
    check_schedules(&[
        Schedule {
            name: "of an initial region",
            steps: &[
                SEPARATE, SAVE, RemoveRegion(REGION_0, REGION_1), LOSE_COMMITS,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
        Schedule {
            name: "of an added region",
            steps: &[
                AddRegion(ADDED, &[REGION_0]), Move(ADDED, [0, 1, 2]), Deposit(ADDED, 1), Audit,
                SAVE, RemoveRegion(ADDED, REGION_1), LOSE_COMMITS,
            ],
            required_outcome: NamedLoss,
            ..BASE
        },
    ]);
}
