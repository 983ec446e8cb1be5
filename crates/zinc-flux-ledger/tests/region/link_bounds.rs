//! The escrow bounds of borders that are added to a running region.

use zinc_flux_ledger::*;

use crate::harness::*;

#[test]
fn new_link_takes_the_bound_of_a_quantity_that_overtook_its_step() {
    let mut world = World::create_pair();
    let region = &mut world.regions[0];
    let step_registry = attach_bound(region.state.get_quantities(), 20);
    let mut registry = step_registry.clone();
    registry.push((QuantityDefinition::new("gold"), 10));
    region.get_leader().add_quantities(&registry).unwrap();
    let links = vec![LinkDefinition {
        peer: RegionId(7),
        local_cells: vec![0],
        peer_cells: vec![0],
        bounds: Vec::new(),
    }];
    let step = TopologyStep {
        position: StepPosition {
            version: 1,
            step_index: 1,
        },
        marker: CutMarker::default(),
        registry: step_registry,
        action: StepAction::AddLinks { attempt: 0, links },
    };
    region.get_leader().execute_step(step).unwrap();
    region.commit_all();
    let definition = region.state.get_definition();
    assert_eq!(definition.links.last().unwrap().bounds, [20, 20, 20, 10]);
}
