//! Each test alters a correct history and expects exactly the matching fields to be non-zero.

use zinc_flux_ledger::{AccountId, CommandKey, OfferId, QuantityId, RegionId};
use zinc_flux_workload::Observation;
use zinc_flux_workload::history::{
    AccountSighting, CommandObservation, CutObservation, LinkObservation, PlayerAction,
    ProbeObservation, RegionEvent, RegionObservation, ReplyObservation, ReplyOutcome,
};

use crate::reference_run::{CENTER, ReferenceRun, Scenario};

#[track_caller]
fn assert_violations(run: &ReferenceRun, expected_fields: &[&str]) {
    let report = run.build_report();
    let fields = report.correctness.list_fields().into_iter();
    let violated_fields: Vec<_> = fields
        .filter(|&(_, value)| value > 0)
        .map(|(name, _)| name)
        .collect();
    assert_eq!(
        violated_fields, expected_fields,
        "{:#?}",
        report.correctness.findings
    );
    assert_eq!(report.failures.len(), expected_fields.len());
    let streamed_fields = run.stream_report().0.correctness.list_fields();
    for name in expected_fields {
        assert!(
            streamed_fields
                .iter()
                .any(|(other, value)| other == name && *value > 0),
            "{name}"
        );
    }
}

fn find_center_cut(run: &mut ReferenceRun) -> &mut CutObservation {
    let cut = run
        .observations
        .iter_mut()
        .find_map(|observation| match observation {
            Observation::Cut(cut) if cut.region == CENTER => Some(cut),
            _ => None,
        });
    cut.unwrap()
}

fn find_center_link(run: &mut ReferenceRun, tick_number: u64) -> &mut LinkObservation {
    let link = run
        .observations
        .iter_mut()
        .find_map(|observation| match observation {
            Observation::Tick(tick) if (tick.region, tick.tick_number) == (CENTER, tick_number) => {
                Some(&mut tick.links[0])
            }
            _ => None,
        });
    link.unwrap()
}

/// Adds `factor` times the largest mine of one account to its final balance, without drift.
fn repeat_mine(run: &mut ReferenceRun, factor: i128) {
    let account = find_center_cut(run).accounts[0].0;
    let mines = run
        .observations
        .iter()
        .filter_map(|observation| match observation {
            Observation::Command(command) if command.account == account => match command.action {
                PlayerAction::Mine {
                    quantity, amount, ..
                } => Some((i128::from(amount), usize::from(quantity.0))),
                _ => None,
            },
            _ => None,
        });
    let (amount, quantity) = mines.max().unwrap();
    let cut = find_center_cut(run);
    cut.accounts[0].1[quantity] += factor * amount;
    cut.cell_totals[quantity] -= factor * amount;
}

#[test]
fn accepts_correct_histories() {
    for scenario in [Scenario::FaultFree, Scenario::Failover] {
        let run = ReferenceRun::record(scenario, &[]);
        assert_violations(&run, &[]);
        let correctness = run.build_report().correctness;
        assert_eq!(
            (
                correctness.verified_account_count,
                correctness.unverified_link_state_count
            ),
            (200, 0)
        );
        assert!(correctness.verified_link_state_count > 5000);
    }
}

#[test]
fn detects_each_altered_observation() {
    type Mutation = fn(&mut ReferenceRun);
    let mutations: [(&str, Mutation); 11] = [
        ("conservation_error_units", |run| {
            find_center_cut(run).cell_totals[1] += 1
        }),
        ("negative_cell_count", |run| {
            find_center_cut(run).negative_cell_count = 1
        }),
        ("duplicate_transfer_count", |run| {
            find_center_link(run, 30).applied.units += 1
        }),
        ("lost_transfer_count", |run| {
            find_center_link(run, 30).applied.units -= 1
        }),
        ("lost_transfer_count", |run| {
            find_center_link(run, 30).sent.units += 1
        }),
        ("reordered_transfer_count", |run| {
            find_center_link(run, 30).applied.checksum ^= 1
        }),
        ("reordered_transfer_count", |run| {
            let LinkObservation {
                applied_sequence,
                applied,
                ..
            } = *find_center_link(run, 10);
            let link = find_center_link(run, 30);
            (link.applied_sequence, link.applied) = (applied_sequence, applied);
        }),
        ("duplicate_command_effect_count", |run| repeat_mine(run, 1)),
        ("lost_acknowledged_command_count", |run| {
            repeat_mine(run, -1)
        }),
        ("duplicate_command_effect_count", |run| {
            let reply = run
                .observations
                .iter()
                .enumerate()
                .find_map(|(index, observation)| match observation {
                    Observation::Reply(reply) => Some((index, *reply)),
                    _ => None,
                });
            let (index, reply) = reply.unwrap();
            let outcome = ReplyOutcome::Refused;
            let contradiction = Observation::Reply(ReplyObservation { outcome, ..reply });
            run.observations.insert(index + 1, contradiction);
        }),
        ("missing_observation_count", |run| {
            drop(run.observations.pop())
        }),
    ];
    let mut run = ReferenceRun::record(Scenario::FaultFree, &[]);
    let observations = run.observations.clone();
    for (field, mutate) in mutations {
        run.observations.clone_from(&observations);
        mutate(&mut run);
        assert_violations(&run, &[field]);
    }
}

#[test]
fn detects_send_before_commit() {
    let report = ReferenceRun::record(Scenario::SendBeforeCommit, &["players.player_count=0"])
        .build_report();
    assert!(
        report.correctness.applied_before_durable_count > 0,
        "{:#?}",
        report.correctness
    );
}

#[test]
fn detects_rollback_of_confirmed_tick() {
    let mut run = ReferenceRun::record(Scenario::Failover, &[]);
    let event = RegionEvent::Resolved {
        term: 1,
        is_committed: Some(true),
    };
    run.observations
        .push(Observation::Region(RegionObservation {
            region: CENTER,
            node: 2,
            time_us: 2_000_000,
            event,
        }));
    assert_violations(&run, &["lost_transfer_count"]);
}

#[test]
fn reports_undrained_escrow_and_exceeded_bound() {
    let mut run = ReferenceRun::record(Scenario::FaultFree, &["run.drain_timeout_s=0"]);
    assert_violations(&run, &["escrow_units_after_drain"]);
    find_center_cut(&mut run)
        .outbound
        .get_mut(&RegionId(1))
        .unwrap()
        .bounds
        .fill(0);
    assert_violations(&run, &["escrow_units_after_drain", "exceeded_bound_count"]);
}

#[test]
fn tolerates_missing_ticks_only_after_a_host_failure_and_resumes_checking() {
    let mut run = ReferenceRun::record(Scenario::FaultFree, &[]);
    run.observations.retain(|observation| {
        !matches!(observation, Observation::Tick(tick) if tick.region == CENTER && (20..25).contains(&tick.tick_number))
    });
    assert_violations(&run, &["missing_observation_count"]);
    run.observations.push(Observation::Truncated {
        host_index: 1,
        host_count: 3,
    });
    assert_violations(&run, &[]);
    assert!(run.build_report().correctness.unverified_link_state_count > 0);
    find_center_link(&mut run, 60).sent.units += 1;
    assert_violations(&run, &["lost_transfer_count"]);
}

#[test]
fn failed_host_exempts_accounts_only_if_it_ran_players() {
    let mut run = ReferenceRun::record(Scenario::FaultFree, &[]);
    let account_count = run.build_report().correctness.verified_account_count;
    // With two spare hosts, host 1 runs all players.
    let host_count = run.plan.workload.deployment.get_machine_count() + 2;
    for (host_index, expected_count) in [(2, account_count), (1, 0)] {
        run.observations.push(Observation::Truncated {
            host_index,
            host_count,
        });
        assert_eq!(
            run.build_report().correctness.verified_account_count,
            expected_count
        );
    }
    assert!(account_count > 0);
}

#[test]
fn detects_a_source_that_no_tick_applied() {
    let mut run = ReferenceRun::record(Scenario::Failover, &["quantities.0.source_fraction=0.5"]);
    assert_violations(&run, &[]);
    let cut = find_center_cut(&mut run);
    assert_ne!(cut.net_sources[0], 0);
    cut.net_sources[0] += 1;
    cut.cell_totals[0] += 1;
    assert_violations(&run, &["conservation_error_units"]);
}

#[test]
fn detects_an_empty_account_in_two_regions() {
    let mut run = ReferenceRun::record(Scenario::FaultFree, &["players.player_count=0"]);
    for observation in &mut run.observations {
        if let Observation::Cut(cut) = observation
            && cut.region.0 < 2
        {
            cut.accounts.push((AccountId(u64::MAX), vec![0, 0]));
        }
    }
    assert_violations(&run, &["duplicate_account_count"]);
}

#[test]
fn judges_each_kind_of_probe() {
    let (region, node, account) = (CENTER, 0, AccountId(1));
    let read = |value| ProbeObservation::Read {
        region,
        node,
        min_value: 4,
        max_value: 5,
        value,
    };
    let isolated_read = |is_answered| ProbeObservation::IsolatedRead {
        region,
        node,
        is_answered,
    };
    let retry = |result: &str| ProbeObservation::Retry {
        region,
        key: CommandKey(1),
        original_result: "version 1".into(),
        result: result.into(),
    };
    let sight = |(region, sender, value): (u32, Option<u32>, u64)| AccountSighting {
        region: RegionId(region),
        sender: sender.map(RegionId),
        value,
    };
    let lookup = |sender, result: Option<_>| ProbeObservation::Lookup {
        account,
        expected: sight((1, sender, 7)),
        result: result.map(sight),
    };
    let creation = |count| ProbeObservation::Creation {
        account,
        regions: (0..count).map(RegionId).collect(),
    };
    let mut run = ReferenceRun::record(Scenario::FaultFree, &["players.player_count=0"]);
    let stale = &["stale_read_count"][..];
    for (probe, expected_fields) in [
        (read(4), &[][..]),
        (read(5), &[]),
        (read(3), stale),
        (read(6), stale),
        (isolated_read(false), &[]),
        (isolated_read(true), stale),
        (retry("version 1"), &[]),
        (retry("version 2"), &["duplicate_command_effect_count"]),
        (lookup(Some(0), Some((1, Some(0), 7))), &[]),
        (lookup(Some(0), Some((1, None, 7))), &[]),
        (lookup(None, Some((1, Some(0), 7))), stale),
        (lookup(Some(0), Some((0, None, 7))), stale),
        (lookup(None, Some((1, None, 6))), stale),
        (lookup(None, None), stale),
        (creation(1), &[]),
        (creation(2), &["duplicate_account_count"]),
    ] {
        run.observations.push(Observation::Probe(probe));
        assert_violations(&run, expected_fields);
        run.observations.pop();
    }
}

#[test]
fn detects_a_doubled_transfer_and_half_a_trade() {
    let (quantity, price_quantity, amount) = (QuantityId(0), QuantityId(1), 7);
    for (is_trade, paid_amounts, expected_fields) in [
        (false, [7, 0], &[][..]),
        (false, [14, 0], &["duplicate_command_effect_count"]),
        (true, [-7, 1], &[]),
        (
            true,
            [-7, 0],
            &[
                "lost_acknowledged_command_count",
                "duplicate_command_effect_count",
            ],
        ),
    ] {
        let mut run = ReferenceRun::record(Scenario::FaultFree, &[]);
        let accounts = &mut find_center_cut(&mut run).accounts;
        for (index, paid_amount) in paid_amounts.into_iter().enumerate() {
            accounts[0].1[index] -= paid_amount;
            accounts[1].1[index] += paid_amount;
        }
        let (account, partner, offer) = (accounts[0].0, accounts[1].0, OfferId(1));
        let action = match is_trade {
            true => PlayerAction::Accept {
                partner,
                offer,
                quantity,
                amount,
                price_quantity,
            },
            false => PlayerAction::Transfer {
                partner,
                quantity,
                amount,
            },
        };
        let (key, outcome) = (CommandKey(1), ReplyOutcome::Applied);
        let command = CommandObservation {
            key,
            region: CENTER,
            account,
            scheduled_us: 0,
            action,
            is_duplicated: false,
        };
        let reply = ReplyObservation {
            key,
            time_us: 0,
            outcome,
        };
        (run.observations).extend([Observation::Command(command), Observation::Reply(reply)]);
        assert_violations(&run, expected_fields);
    }
}

#[test]
fn detects_duplicated_lost_and_undrained_deliveries() {
    for (sent_units, pending_units, expected_field) in [
        (-1, 0, "duplicate_transfer_count"),
        (1, 0, "lost_transfer_count"),
        (1, 1, "escrow_units_after_drain"),
    ] {
        let mut run = ReferenceRun::record(Scenario::FaultFree, &[]);
        let cut = find_center_cut(&mut run);
        cut.cell_totals[0] -= sent_units;
        (cut.net_deliveries[0], cut.pending_deliveries[0]) = (sent_units, pending_units);
        assert_violations(&run, &[expected_field]);
    }
}

/// Appends a command of `account` in `CENTER`, and its replies.
fn append_command(
    run: &mut ReferenceRun,
    account: AccountId,
    action: PlayerAction,
    outcomes: &[ReplyOutcome],
) {
    let key = CommandKey(run.observations.len() as u128);
    run.observations
        .push(Observation::Command(CommandObservation {
            key,
            region: CENTER,
            account,
            scheduled_us: 0,
            action,
            is_duplicated: outcomes.len() > 1,
        }));
    for &outcome in outcomes {
        run.observations.push(Observation::Reply(ReplyObservation {
            key,
            time_us: 0,
            outcome,
        }));
    }
}

#[test]
fn counts_payments_and_offers_in_flight_and_detects_other_differences() {
    let quantity = QuantityId(0);
    let mut run = ReferenceRun::record(Scenario::FaultFree, &[]);
    // Account 0 pays 700 units to account 1, which have not arrived, and 500 to account 2, which
    // have. Account 3 has an open offer of 300 units.
    let cut = find_center_cut(&mut run);
    let ids: Vec<AccountId> = cut.accounts.iter().map(|account| account.0).collect();
    for (index, change) in [(0, -1200), (2, 500), (3, -300)] {
        cut.accounts[index].1[0] += change;
    }
    (
        cut.net_deliveries[0],
        cut.pending_deliveries[0],
        cut.held_totals[0],
    ) = (700, 700, 300);
    for (partner, amount) in [(ids[1], 700), (ids[2], 500)] {
        let action = PlayerAction::Transfer {
            partner,
            quantity,
            amount,
        };
        append_command(&mut run, ids[0], action, &[ReplyOutcome::Applied]);
    }
    let action = PlayerAction::Offer {
        partner: ids[0],
        offer: OfferId(1),
        quantity,
        amount: 300,
        price_quantity: quantity,
    };
    append_command(&mut run, ids[3], action, &[ReplyOutcome::Applied]);
    assert_violations(&run, &["escrow_units_after_drain"]);
    let observations = run.observations.clone();
    for (index, change) in [
        // More than its payment.
        (1, -1),
        // Less than its payment, but the other accounts lack all the units in flight.
        (2, -1),
        // More than its offer.
        (3, -1),
        // An account that receives nothing.
        (4, -1),
        // A doubled payment.
        (2, 500),
    ] {
        run.observations.clone_from(&observations);
        let cut = find_center_cut(&mut run);
        cut.accounts[index].1[0] += change;
        cut.cell_totals[0] -= change;
        let result = run.build_report().correctness;
        let error_count =
            result.lost_acknowledged_command_count + result.duplicate_command_effect_count;
        assert_eq!(error_count, 1, "index {index}, change {change}");
    }
}

#[test]
fn counts_the_balances_of_a_teleport_in_flight() {
    let undrained = "escrow_units_after_drain";
    for (lost_units, expected_fields) in [
        (0, &[undrained][..]),
        (1, &["lost_acknowledged_command_count", undrained]),
    ] {
        let mut run = ReferenceRun::record(Scenario::FaultFree, &[]);
        let cut = find_center_cut(&mut run);
        let mut regions = (0..).map(RegionId);
        let destination = regions.find(|id| *id != CENTER && !cut.outbound.contains_key(id));
        let index = cut.accounts.iter().position(|account| account.1[0] > 1);
        let (account, mut balances) = cut.accounts.remove(index.unwrap());
        balances[0] -= lost_units;
        cut.cell_totals[0] += lost_units;
        (cut.net_deliveries, cut.pending_deliveries) = (balances.clone(), balances);
        let destination = destination.unwrap();
        let action = PlayerAction::Teleport { destination };
        append_command(&mut run, account, action, &[ReplyOutcome::Applied]);
        assert_violations(&run, expected_fields);
    }
}

#[test]
fn detects_the_effect_of_a_shed_command() {
    use ReplyOutcome::{Applied, NotAdmitted, Shed};
    let repeated = &["duplicate_command_effect_count"][..];
    let mut run = ReferenceRun::record(Scenario::FaultFree, &[]);
    let observations = run.observations.clone();
    for (outcomes, mined_units, expected_fields) in [
        (&[Shed][..], 0, &[][..]),
        (&[Shed], 7, repeated),
        (&[NotAdmitted, Shed], 7, repeated),
        (&[NotAdmitted, Applied], 7, &[]),
        (&[Applied, NotAdmitted], 7, &[]),
        (&[Applied, Shed], 7, repeated),
    ] {
        run.observations.clone_from(&observations);
        let cut = find_center_cut(&mut run);
        let account = cut.accounts[0].0;
        cut.accounts[0].1[0] += mined_units;
        cut.cell_totals[0] -= mined_units;
        let action = PlayerAction::Mine {
            cell: 0,
            quantity: QuantityId(0),
            amount: 7,
        };
        append_command(&mut run, account, action, outcomes);
        assert_violations(&run, expected_fields);
        if let [.., Observation::Command(command), _] = run.observations[..]
            && outcomes == [Shed]
        {
            run.observations.truncate(observations.len());
            run.observations.push(Observation::Shed(command));
            assert_violations(&run, expected_fields);
        }
    }
}

#[test]
fn offline_accounts_must_exist_with_explained_balances() {
    let overrides = [
        "players.offline_account_count=100",
        "players.state_bytes=16",
    ];
    let record_run = || ReferenceRun::record(Scenario::FaultFree, &overrides);
    let mut run = record_run();
    assert_violations(&run, &[]);
    let offline_count = &mut find_center_cut(&mut run).offline_account_count;
    assert!(*offline_count > 0);
    *offline_count -= 1;
    assert_violations(&run, &["lost_acknowledged_command_count"]);

    // No payment explains this balance of an offline account, and its cell has lost the unit.
    let mut run = record_run();
    let player_count = run.plan.workload.players.as_ref().unwrap().player_count;
    let cut = find_center_cut(&mut run);
    let mut balances = vec![0; cut.cell_totals.len()];
    (balances[0], cut.cell_totals[0]) = (1, cut.cell_totals[0] - 1);
    (cut.accounts).push((AccountId((player_count + CENTER.0).into()), balances));
    assert_violations(&run, &["lost_acknowledged_command_count"]);
}
