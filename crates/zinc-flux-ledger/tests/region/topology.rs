//! A region's steps in topology changes, and the numbers that outlive a restore.

use zinc_flux_ledger::world::WorldTopology;
use zinc_flux_ledger::*;

use crate::harness::*;

pub fn create_region(id: u32, cell_count: u32) -> Region {
    let definition = RegionDefinition {
        id: RegionId(id),
        cell_count,
        ..define_region(0, 1)
    };
    let state = RegionState::new(&definition, RegionContents::default()).unwrap();
    Region::new(state, LedgerConfig::default())
}

pub fn build_step(version: u64, action: StepAction) -> TopologyStep {
    TopologyStep {
        position: StepPosition {
            version,
            step_index: 0,
        },
        marker: CutMarker::default(),
        registry: Vec::new(),
        action,
    }
}

pub fn commit_step(region: &mut Region, step: TopologyStep) -> Result<Vec<AccountId>, StepError> {
    let result = region.get_leader().execute_step(step);
    region.commit_all();
    result
}

pub fn build_inheritance(version: u64, removed_region: &Region) -> TopologyStep {
    let payload = removed_region.state.build_merge_payload();
    let receipts = removed_region.state.get_history_receipts().clone();
    build_step(
        version,
        StepAction::Inherit(
            payload.into(),
            Default::default(),
            Default::default(),
            receipts,
            removed_region.state.freeze_history().unwrap(),
            world::CellDestination::Modulo,
        ),
    )
}

/// Imports `PLAYER` with version 1 of the entry "sword".
fn build_import() -> TopologyStep {
    let entry = StateEntry {
        version: 1,
        value: "gold".into(),
    };
    let account = Account {
        state: [("sword".to_owned(), entry)].into(),
        ..Account::default()
    };
    let (reason, accounts) = ("dungeon".to_owned(), vec![(PLAYER, account)]);
    build_step(1, StepAction::ImportAccounts { reason, accounts })
}

fn put_region_entry(expected_version: Option<u64>) -> Operation {
    Operation::Put {
        account: None,
        key: "owner".to_owned(),
        value: "guild".into(),
        expected_version,
    }
}

#[test]
fn restored_topology_continues_above_every_executed_step() {
    let mut region = create_region(0, 1);
    commit_step(&mut region, build_step(7, StepAction::RetireLinks(vec![]))).unwrap();
    for (directory_version, expected_version) in [(0, 7), (9, 9)] {
        let outlines = [region.state.get_outline()];
        let topology = WorldTopology::from_cut(directory_version, Default::default(), &outlines);
        assert_eq!(topology.version, expected_version);
    }
}

#[test]
fn heir_confirms_only_an_inheritance_that_it_executed() {
    let (mut heir, removed_region) = (create_region(0, 1), create_region(1, 1));
    commit_step(&mut heir, build_step(2, StepAction::RetireLinks(vec![]))).unwrap();
    assert!(commit_step(&mut heir, build_inheritance(1, &removed_region)).is_err());
    for _ in 0..2 {
        commit_step(&mut heir, build_inheritance(3, &removed_region)).unwrap();
    }
}

#[test]
fn repeated_merge_payload_has_no_pointer_version_above_the_heir() {
    // A restart of a one-node world, and a lossy recovery.
    for (is_unreplicated, recovery_count) in [(true, 0), (false, 1)] {
        let [mut heir, mut removed_region] = [0, 1].map(|id| create_region(id, 1));
        removed_region.get_leader().add_claim(PLAYER, false);
        commit_step(&mut removed_region, build_import()).unwrap();
        let seal = StepAction::Seal { heir: RegionId(0) };
        commit_step(&mut removed_region, build_step(2, seal)).unwrap();
        commit_step(&mut heir, build_inheritance(2, &removed_region)).unwrap();

        let mut removed_region = Region::new(removed_region.state, LedgerConfig::default());
        let context = HistoryContext {
            recovery_count,
            is_unreplicated,
            unix_time: std::time::Duration::from_millis(UNIX_TIME_MS),
            random_bits: 0,
        };
        removed_region.get_leader().continue_history(context);
        removed_region.commit_all();
        commit_step(&mut heir, build_inheritance(2, &removed_region)).unwrap();
        let payload = removed_region.state.build_merge_payload();
        let (_, pointer) = payload.list_pointers(RegionId(0)).next().unwrap();
        let heir_version = heir.state.get_pointer_version();
        assert!(
            pointer.version <= heir_version,
            "{pointer:?}, {heir_version}"
        );
    }
}

#[test]
fn inherited_entry_has_no_version_that_the_heir_used() {
    let [mut heir, mut removed_region] = [0, 1].map(|id| create_region(id, 1));
    let deletion = Operation::Delete {
        account: None,
        key: "owner".to_owned(),
        expected_version: Some(1),
    };
    heir.commit_command(&[put_region_entry(None), deletion])
        .unwrap();
    removed_region
        .commit_command(&[put_region_entry(None)])
        .unwrap();
    commit_step(&mut heir, build_inheritance(1, &removed_region)).unwrap();
    let version = heir.state.get_application_state()["owner"].version;
    assert!(version > 1);
    heir.commit_command(&[put_region_entry(Some(version))])
        .unwrap();
    assert!(heir.state.get_application_state()["owner"].version > version);
}

#[test]
fn repeated_import_lists_its_skipped_accounts_after_a_failover() {
    let mut region = create_region(0, 1);
    region
        .commit_command(&[put_entry("sword", b"iron", None)])
        .unwrap();
    for _ in 0..2 {
        assert_eq!(commit_step(&mut region, build_import()), Ok(vec![PLAYER]));
        region.fail_over();
    }
}

#[test]
fn region_that_is_too_large_for_a_new_quantity_can_be_removed() {
    let mut region = create_region(0, limits::MAX_CELL_COUNT as u32);
    let mut quantities = region.state.get_quantities().to_vec();
    quantities.extend((3..17).map(|index| QuantityDefinition::new(format!("gem{index}"))));
    let step = TopologyStep {
        registry: attach_bound(&quantities, BOUND),
        ..build_step(1, StepAction::Stop)
    };
    commit_step(&mut region, step).unwrap();
    assert_eq!(region.state.get_phase(), RegionPhase::Stopped);
}

#[test]
fn neighbor_adds_a_quantity_with_its_default_bound() {
    let (mut world, gold) = (World::create_pair(), QuantityId(3));
    let sender = &mut world.regions[0];
    let mut quantities = sender.state.get_quantities().to_vec();
    quantities.push(QuantityDefinition::new("gold"));
    let leader = sender.get_leader();
    leader
        .add_quantities(&attach_bound(&quantities, 10))
        .unwrap();
    leader.set_link_bound(LINK, gold, 600).unwrap();
    let source = Operation::Source {
        to: Location::Cell(0),
        quantity: gold,
        amount: 1,
        reason: "reward".to_owned(),
    };
    sender.commit_command(&[source]).unwrap();
    sender.commit_tick(|tick| tick.send(LINK, gold, &[1, 0, 0, 0], &mut [0; 4]).unwrap());
    world.drain_escrow();
    assert_eq!(
        world.regions[1].state.get_definition().links[0].bounds[3],
        10
    );
}

#[test]
fn cut_includes_an_unsealed_region_with_an_inherited_id() {
    let (mut heir, region) = (create_region(0, 1), create_region(1, 1));
    commit_step(&mut heir, build_inheritance(1, &create_region(1, 1))).unwrap();
    let mut auditor = audit::CutAuditor::for_regions(0, (0..2).map(RegionId));
    for region in [heir, region] {
        auditor.add_report(region.state.build_cut_report(), None);
    }
    assert_eq!(auditor.list_regions().count(), 2);
    assert_eq!(auditor.finish().region_count, 2);
}

#[test]
fn cut_is_incomplete_without_a_required_region_with_an_inherited_id() {
    let mut heir = create_region(0, 1);
    commit_step(&mut heir, build_inheritance(1, &create_region(1, 1))).unwrap();
    let regions = || (0..2).map(RegionId);
    let mut auditor = audit::CutAuditor::for_regions(0, regions());
    auditor.require_regions(regions());
    auditor.add_report(heir.state.build_cut_report(), None);
    assert_eq!(auditor.finish().missing_regions, [RegionId(1)]);
}

/// Audits the sealed region 1, and region 0, which has inherited an earlier region with that ID.
fn audit_reused_id(configure_auditor: fn(&mut audit::CutAuditor)) -> audit::AuditResult {
    let (mut heir, mut region) = (create_region(0, 1), create_region(1, 1));
    commit_step(&mut heir, build_inheritance(1, &create_region(1, 1))).unwrap();
    let seal = StepAction::Seal { heir: RegionId(2) };
    commit_step(&mut region, build_step(2, seal)).unwrap();
    let mut auditor = audit::CutAuditor::for_regions(0, (0..2).map(RegionId));
    configure_auditor(&mut auditor);
    for region in [heir, region] {
        auditor.add_report(region.state.build_cut_report(), None);
    }
    auditor.finish()
}

#[test]
fn cut_includes_a_sealed_region_with_an_inherited_id() {
    for result in [
        audit_reused_id(|auditor| auditor.require_regions([RegionId(1)].into_iter())),
        audit_reused_id(|auditor| auditor.expect_heir(RegionId(1), RegionId(2))),
    ] {
        let region_count = result.region_count;
        assert_eq!(region_count, 2, "the cut omits a region that no heir holds");
        assert_eq!(result.missing_regions, []);
    }
}

#[test]
fn cut_is_incomplete_if_an_heir_may_hold_either_region_with_an_id() {
    let result = audit_reused_id(|auditor| auditor.mark_ambiguous(RegionId(1)));
    assert_eq!(result.missing_regions, [RegionId(1)]);
}

#[test]
fn restored_heir_names_no_region_of_the_restored_world() {
    let (mut heir, region) = (create_region(0, 1), create_region(1, 1));
    commit_step(&mut heir, build_inheritance(1, &create_region(1, 1))).unwrap();
    let outlines = [heir.state.get_outline(), region.state.get_outline()];
    let topology = world::WorldTopology::from_cut(1, Default::default(), &outlines);
    heir.state.restore_topology(&topology);
    assert!(!heir.state.list_inherited_regions().contains(RegionId(1)));
    assert!(topology.restored_heirs.is_empty());
}
