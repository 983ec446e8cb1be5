//! The lease in a region's state, and what its holder may log.

use zinc_flux_ledger::*;

use crate::harness::*;

const HOLDER: HostId = HostId(7);

fn apply_lease_record(state: &mut RegionState, holder: Option<HostId>) {
    let record = state.encode_lease_record(holder);
    let result = state.apply_record(state.get_applied_index() + 1, &record);
    assert!(result.unwrap().has_lease_change);
}

#[test]
fn a_lease_counts_its_records_and_survives_a_snapshot_but_no_restore() {
    let region = &mut World::create_pair().regions[0];
    region.commit_send([1; 4]);
    apply_lease_record(&mut region.state, Some(HOLDER));
    let epoch = region.state.get_applied_index();
    (0..2).for_each(|_| _ = region.commit_send([1; 4]));
    region.fail_over();
    let expected = Lease {
        holder: HOLDER,
        epoch,
        sequence: 2,
    };
    assert_eq!(region.state.get_lease(), Some(expected));

    let mut restored_state = region.state.clone();
    restored_state.reset_for_restore();
    apply_lease_record(&mut region.state, None);
    assert_eq!(
        [restored_state.get_lease(), region.state.get_lease()],
        [None; 2]
    );
}

#[test]
fn a_host_can_neither_change_its_lease_nor_continue_after_a_refusal() {
    let region = &mut World::create_pair().regions[0];
    let (config, values) = (LedgerConfig::default(), ForwardedValues::default());
    region.get_leader().append_barrier();
    let record = region.get_leader().take_record().unwrap();
    let tags = region.get_leader().take_input_tags();
    let mut validator = RecordValidator::new(&region.state, config);
    assert!(
        validator
            .validate_record(&record, &tags, None, &values)
            .is_ok()
    );
    for record in [region.state.encode_lease_record(Some(HOLDER)), record] {
        let result = validator.validate_record(&record, &tags, None, &values);
        assert!(
            matches!(result, Err(ValidationError::UnexpectedEntry(_))),
            "{result:?}"
        );
    }
}

#[test]
fn a_host_can_halt_a_link_only_with_the_logged_counters() {
    let mut world = World::create_pair();
    // The two states have the same tick number, and differ only in their counters.
    let mut replica = Region::new(world.regions[0].state.clone(), LedgerConfig::default());
    replica.commit_send([0; 4]);
    world.regions[0].commit_send([5; 4]);
    let (outdated_sender, other_state) = (replica.state, world.regions[0].state.clone());
    world.drain_escrow();
    // The receiver then acknowledges more than the sender has sent.
    world.regions[0].restore_snapshot(&outdated_sender.encode_snapshot());
    for from in [0, 1] {
        let packets = world.poll_frames(from);
        world.deliver_frames(&packets);
    }
    let (config, mut values) = (LedgerConfig::default(), ForwardedValues::default());
    let mut inbox = LinkInbox::new(&outdated_sender);
    let input = world.regions[0].exchange.drain_input(&mut values);
    inbox.merge_input(input.unwrap()).unwrap();
    let mut leader = RegionLeader::new(&outdated_sender, config);
    leader.apply_urgent_input(&mut inbox);
    let (record, tags) = (leader.take_record().unwrap(), leader.take_input_tags());
    let validate_record = |state: &RegionState| {
        RecordValidator::new(state, config).validate_record(&record, &tags, None, &values)
    };
    assert!(validate_record(&outdated_sender).is_ok());
    assert_eq!(
        validate_record(&other_state),
        Err(ValidationError::InputMismatch)
    );
}
