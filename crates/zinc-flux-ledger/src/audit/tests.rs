use super::*;
use crate::{QuantityId, RegionId};

const ORE: QuantityId = QuantityId(0);
const SENDER: RegionId = RegionId(0);
const RECEIVER: RegionId = RegionId(1);

/// Returns a cut in which 30 lane units and 5 parcel units were sent, and 20 lane units applied.
fn build_balanced_cut() -> [CutReport; 2] {
    let sender = CutReport {
        topology: Default::default(),
        region: SENDER,
        epoch: 2,
        tick: 10,
        cell_totals: vec![66],
        account_totals: vec![3],
        held_totals: Vec::new(),
        deliveries: Default::default(),
        initial_totals: vec![100],
        reason_totals: vec![ReasonTotal {
            quantity: ORE,
            reason: "quest".into(),
            source_total: 7,
            sink_total: 3,
        }],
        outbound: vec![OutboundCut {
            to: RECEIVER,
            sequence: 9,
            totals: vec![35],
            parcel_totals: vec![5],
            bounds: vec![10],
            is_halted: false,
        }],
        inbound: Vec::new(),
    };
    let receiver = CutReport {
        region: RECEIVER,
        cell_totals: vec![124],
        account_totals: Vec::new(),
        held_totals: Vec::new(),
        deliveries: Default::default(),
        outbound: Vec::new(),
        inbound: vec![InboundCut {
            from: SENDER,
            sequence: 6,
            totals: vec![20],
            parcel_totals: Vec::new(),
            is_halted: false,
        }],
        ..sender.clone()
    };
    [sender, receiver]
}

fn audit_altered_cut(alter_cut: impl FnOnce(&mut CutReport, &mut CutReport)) -> AuditResult {
    let [mut sender, mut receiver] = build_balanced_cut();
    alter_cut(&mut sender, &mut receiver);
    audit_cut(2, &[Some(sender), Some(receiver)], &[])
}

#[test]
fn balances_with_escrow_at_the_bound_and_a_parcel_in_transit() {
    let result = audit_altered_cut(|_, _| {});
    assert_eq!(result.verdict, AuditVerdict::Balanced);
    let expected = QuantityBalance {
        initial_total: 200,
        source_total: 14,
        sink_total: 6,
        cell_total: 190,
        account_total: 3,
        escrow_total: 15,
        drift: Some(0),
    };
    assert_eq!(result.quantities, [expected]);
    assert_eq!(result.reason_totals[0].source_total, 14);
}

#[test]
fn treats_an_absent_quantity_as_zero() {
    let result = audit_altered_cut(|sender, _| sender.cell_totals.push(0));
    assert_eq!(
        (result.verdict, result.quantities.len()),
        (AuditVerdict::Balanced, 2)
    );
}

#[test]
fn fails_for_an_altered_cell() {
    let result = audit_altered_cut(|sender, _| sender.cell_totals[0] -= 1);
    assert_eq!(result.verdict, AuditVerdict::Violation);
    assert_eq!(
        result.violations,
        [
            Violation::RegionDrift {
                region: SENDER,
                quantity: ORE,
                drift: -1
            },
            Violation::WorldDrift {
                quantity: ORE,
                drift: -1
            }
        ]
    );
}

#[test]
fn fails_for_altered_cells_that_cancel_in_the_world_sum() {
    let result = audit_altered_cut(|sender, receiver| {
        sender.cell_totals[0] -= 1;
        receiver.cell_totals[0] += 1;
    });
    assert_eq!(
        (result.quantities[0].drift, result.violation_count),
        (Some(0), 2)
    );
}

#[test]
fn fails_for_a_rolled_back_sender() {
    let result = audit_altered_cut(|sender, _| {
        sender.outbound[0].sequence = 4;
        sender.outbound[0].totals[0] -= 14;
        sender.cell_totals[0] += 14;
    });
    let (from, to, quantity) = (SENDER, RECEIVER, ORE);
    assert_eq!(
        result.violations,
        [
            Violation::SequenceAhead {
                from,
                to,
                sent_sequence: 4,
                applied_sequence: 6
            },
            Violation::NegativeEscrow {
                from,
                to,
                quantity,
                sent_total: 16,
                applied_total: 20
            },
            Violation::WorldDrift { quantity, drift: 4 },
        ]
    );
}

#[test]
fn fails_for_escrow_above_the_bound() {
    let result = audit_altered_cut(|sender, _| sender.outbound[0].bounds[0] = 9);
    assert!(matches!(
        result.violations[..],
        [Violation::EscrowAboveBound {
            escrow: 10,
            bound: 9,
            ..
        }]
    ));
}

#[test]
fn lists_a_halted_link_once() {
    for (is_sender_halted, is_receiver_halted) in [(true, false), (false, true), (true, true)] {
        let result = audit_altered_cut(|sender, receiver| {
            sender.outbound[0].is_halted = is_sender_halted;
            receiver.inbound[0].is_halted = is_receiver_halted;
        });
        assert_eq!(
            result.violations,
            [Violation::HaltedLink {
                from: SENDER,
                to: RECEIVER
            }]
        );
    }
}

#[test]
fn result_does_not_depend_on_the_order_of_reports() {
    let alterations: [fn(&mut CutReport, &mut CutReport); 4] = [
        |sender, _| sender.outbound[0].bounds[0] = 9,
        |sender, _| sender.cell_totals.push(1),
        |sender, _| sender.outbound.clear(),
        |_, receiver| receiver.inbound.clear(),
    ];
    for alter_cut in alterations {
        let [mut sender, mut receiver] = build_balanced_cut();
        alter_cut(&mut sender, &mut receiver);
        let mut auditor = CutAuditor::new(2, 2);
        auditor.add_report(receiver, None);
        auditor.add_report(sender, None);
        let result = auditor.finish();
        assert_eq!(result.verdict, AuditVerdict::Violation);
        assert_eq!(result, audit_altered_cut(alter_cut));
    }
}

#[test]
fn fails_for_a_link_that_only_one_end_reports() {
    let (from, to) = (SENDER, RECEIVER);
    for result in [
        audit_altered_cut(|sender, _| sender.outbound.clear()),
        audit_altered_cut(|_, receiver| receiver.inbound.clear()),
    ] {
        assert!(
            result
                .violations
                .contains(&Violation::UnpairedLink { from, to })
        );
    }
}

#[test]
fn is_incomplete_without_a_region() {
    let [sender, _] = build_balanced_cut();
    let result = audit_cut(2, &[Some(sender), None], &[]);
    assert_eq!(result.verdict, AuditVerdict::Incomplete);
    assert_eq!(
        (result.missing_regions, result.quantities[0].drift),
        (vec![RECEIVER], None)
    );
}

#[test]
fn fails_when_both_ends_roll_back_between_cuts() {
    let previous_reports = build_balanced_cut().map(Some);
    let [mut sender, mut receiver] = build_balanced_cut();
    sender.outbound[0].totals[0] -= 20;
    sender.cell_totals[0] += 20;
    receiver.inbound[0].totals[0] -= 20;
    receiver.cell_totals[0] -= 20;
    let reports = [Some(sender), Some(receiver)];
    assert_eq!(audit_cut(3, &reports, &[]).verdict, AuditVerdict::Balanced);
    let violations = audit_cut(3, &reports, &previous_reports).violations;
    assert!(matches!(
        violations[..],
        [
            Violation::CounterRegression { .. },
            Violation::CounterRegression { .. }
        ]
    ));
}

#[test]
fn exports_amounts_above_2_to_the_53_exactly() {
    let [sender, _] = build_balanced_cut();
    let contents = CutContents {
        cells: vec![vec![0, u64::MAX]],
        accounts: [("42".to_owned(), vec![(ORE, 3)])].into(),
    };
    let line = ExportLine::new(2, &sender, &contents, &["ore".to_owned()]);
    assert_eq!(line.cells["ore"], ["0", "18446744073709551615"]);
    assert_eq!(line.accounts["42"]["ore"], "3");
    assert_eq!(
        [&line.sources["ore"], &line.outbound[0].parcel_totals["ore"]],
        ["7", "5"]
    );
}

/// Version 0.2.0 could duplicate an initial region, after the audit that sets the baseline.
#[test]
fn lost_and_duplicated_initial_regions_are_violations() {
    for expected_total in [300, 150] {
        let mut auditor = CutAuditor::new(2, 2);
        auditor.set_baseline(Some(vec![expected_total]), None);
        for report in build_balanced_cut() {
            auditor.add_report(report, None);
        }
        let result = auditor.finish();
        let expected_violation = Violation::InitialTotalMismatch {
            quantity: ORE,
            expected_total,
            actual_total: 200,
        };
        assert_eq!(result.violations, [expected_violation]);
    }
}
