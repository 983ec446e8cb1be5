//! The loss of a zone needs no operator. The example `zone_loss` runs more schedules.

use std::time::Duration;

use rayon::prelude::*;
use zinc_flux_replication::NodeId;
use zinc_flux_sim::ZoneLossSchedule;

#[test]
fn sample_of_zone_losses_passes() {
    (0..8).into_par_iter().for_each(|seed| {
        let (outcome, measurement) = ZoneLossSchedule::generate(seed).run();
        assert_eq!(outcome.failures, [""; 0], "seed {seed}");
        assert!(!measurement.replication_time.is_zero(), "seed {seed}");
    });
}

/// Region 0 moves from nodes 0, 2 and 4 to three others. Its old and its new leader are in zones 0 and 1.
#[test]
fn zone_is_lost_at_every_step_of_a_move() {
    let mut schedule = (0..)
        .map(ZoneLossSchedule::generate)
        .find(|schedule| schedule.scenario.workload.deployment.node_count == 6)
        .unwrap();
    let scenario = &mut schedule.scenario;
    (scenario.workload.faults, scenario.actions) = Default::default();
    (scenario.has_traders, scenario.changes_topology) = (false, false);
    (scenario.workload.run.duration_s, schedule.move_time) = (3.0, Duration::from_secs(1));
    schedule.loss.region_move.1 = [3, 1, 5].map(NodeId).to_vec();
    schedule.loss.returns = false;
    let cases =
        Vec::from_iter((0..45).flat_map(|step_count| [0, 1].map(|zone| (step_count, zone))));
    let measurements: Vec<_> = (cases.into_par_iter())
        .map(|(step_count, zone)| {
            let mut schedule = schedule.clone();
            (schedule.loss.step_count, schedule.loss.zone) = (step_count, zone);
            let (outcome, measurement) = schedule.run();
            assert_eq!(
                outcome.failures, [""; 0],
                "step_count {step_count}, zone {zone}"
            );
            measurement
        })
        .collect();
    assert!(measurements.iter().any(|case| case.hit_joint_configuration));
    assert!(measurements.last().unwrap().has_move_ended);
}
