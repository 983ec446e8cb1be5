//! World generators and validation.

use std::collections::VecDeque;

use zinc_flux_ledger::world::{CellLayout, GridLayout, Topology, WorldDefinition};
use zinc_flux_ledger::{QuantityDefinition, RegionId, TickRate};

const TOPOLOGIES: [Topology; 3] = [
    Topology::Grid,
    Topology::SquareTorus,
    Topology::HexagonalTorus,
];
const RECTANGLE: CellLayout = CellLayout::Rectangle {
    width: 5,
    height: 3,
};

fn generate_world(
    topology: Topology,
    [column_count, row_count]: [u32; 2],
    cells: CellLayout,
) -> WorldDefinition {
    let grid = GridLayout {
        topology,
        column_count,
        row_count,
        cells,
    };
    let quantities = vec![QuantityDefinition::new("ore")];
    WorldDefinition::generate("test", quantities, &grid, TickRate::from_hz(1.0).unwrap()).unwrap()
}

#[test]
fn hexagonal_torus_has_three_borders_per_region() {
    let cells = CellLayout::Uniform {
        cell_count: 4096,
        cells_per_border: 42,
    };
    let world = generate_world(Topology::HexagonalTorus, [30, 20], cells);
    assert_eq!((world.regions.len(), world.borders.len()), (600, 1800));
    assert!(world.border_layouts.len() <= 6);
    assert!(world.border_layouts.iter().all(|layout| layout.len() == 42));
}

#[test]
fn both_ends_of_a_border_list_the_same_pairs() {
    let single_cell = CellLayout::Uniform {
        cell_count: 1,
        cells_per_border: 3,
    };
    for topology in TOPOLOGIES {
        for (size, cells) in [
            ([1, 2], RECTANGLE),
            ([2, 2], RECTANGLE),
            ([4, 3], RECTANGLE),
            ([2, 3], single_cell),
        ] {
            let world = generate_world(topology, size, cells);
            for region in world.iter_region_definitions() {
                assert!(!region.links.is_empty());
                for link in &region.links {
                    let peer = world.get_region_definition(link.peer).unwrap();
                    let reverse = peer
                        .links
                        .iter()
                        .find(|link| link.peer == region.id)
                        .unwrap();
                    assert_eq!(link.local_cells, reverse.peer_cells);
                }
            }
        }
    }
}

#[test]
fn every_cell_of_a_rectangular_torus_has_four_faces() {
    for topology in [Topology::SquareTorus, Topology::HexagonalTorus] {
        for region in generate_world(topology, [2, 3], RECTANGLE).iter_region_definitions() {
            for cell in 0..15 {
                let (x, y) = (cell % 5, cell / 5);
                let interior_face_count = [x > 0, x < 4, y > 0, y < 2]
                    .map(usize::from)
                    .iter()
                    .sum::<usize>();
                let border_cells = region.links.iter().flat_map(|link| &link.local_cells);
                let border_face_count = border_cells.filter(|&&other| other == cell).count();
                assert_eq!(
                    interior_face_count + border_face_count,
                    4,
                    "{topology:?}, cell {cell}"
                );
            }
        }
    }
}

#[test]
fn distance_equals_breadth_first_search() {
    for topology in TOPOLOGIES {
        for size in [[7, 5], [3, 14], [14, 3]] {
            let world = generate_world(topology, size, RECTANGLE);
            let neighbor_lists = world.get_neighbor_lists();
            let mut is_visited = vec![false; world.regions.len()];
            let mut queue = VecDeque::from([(RegionId(8), 0)]);
            while let Some((region, distance)) = queue.pop_front() {
                if !std::mem::replace(&mut is_visited[region.0 as usize], true) {
                    assert_eq!(
                        world.grid.unwrap().get_distance(RegionId(8), region),
                        distance
                    );
                    queue.extend(
                        neighbor_lists[region.0 as usize]
                            .iter()
                            .map(|&next| (next, distance + 1)),
                    );
                }
            }
            assert!(!is_visited.contains(&false));
        }
    }
}

#[test]
fn validation_errors_name_the_parameter_and_value() {
    type Edit = fn(&mut WorldDefinition);
    let cases: [(Edit, &str); 10] = [
        (|world| world.quantities.clear(), "quantity count 0"),
        (
            |world| world.quantities[0].name = "iron ore".into(),
            "\"iron ore\" must be",
        ),
        (
            |world| world.quantities.push(QuantityDefinition::new("ore")),
            "\"ore\" is defined twice",
        ),
        (
            |world| world.escrow_bounds = vec![1 << 63],
            "escrow_bound 9223372036854775808",
        ),
        (
            |world| world.regions[1].cell_count = 0,
            "region 1: cell_count 0",
        ),
        (
            |world| world.borders[0].layout_index = 99,
            "layout_index 99",
        ),
        (
            |world| world.add_border([RegionId(1); 2], vec![[0, 0]]),
            "must differ",
        ),
        (
            |world| world.add_border([RegionId(1), RegionId(0)], vec![[0, 0]]),
            "[1, 0] is defined twice",
        ),
        (
            |world| world.add_border([RegionId(0), RegionId(3)], vec![[0, 0]]),
            "region 3 is not below",
        ),
        (
            |world| world.add_border([RegionId(0), RegionId(2)], vec![[0, 15]]),
            "cell 15, but region 2",
        ),
    ];
    for (edit, expected_text) in cases {
        let mut world = generate_world(Topology::Grid, [3, 1], RECTANGLE);
        edit(&mut world);
        let message = world.validate().unwrap_err().to_string();
        assert!(
            message.contains(expected_text),
            "{message:?} lacks {expected_text:?}"
        );
    }
}

#[test]
fn cells_per_border_is_limited_by_quantities_and_by_borders() {
    for (side_length, quantity_count, limit) in [(3, 4, 262_144), (256, 1, 1365)] {
        let grid = GridLayout {
            topology: Topology::HexagonalTorus,
            column_count: side_length,
            row_count: side_length,
            cells: CellLayout::Uniform {
                cell_count: 16,
                cells_per_border: limit + 1,
            },
        };
        let quantities =
            (0..quantity_count).map(|index| QuantityDefinition::new(format!("q{index}")));
        let tick_rate = TickRate::from_hz(1.0).unwrap();
        let error =
            WorldDefinition::generate("test", quantities.collect(), &grid, tick_rate).unwrap_err();
        let expected = format!(
            "cells_per_border {} is outside the range 1 to {limit}",
            limit + 1
        );
        assert_eq!(error.to_string(), expected);
    }
}
