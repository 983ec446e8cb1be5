//! Parsing and validation of world files.

use std::time::Duration;

use zinc_flux::RegionId;
use zinc_flux_planet::{BUILT_IN_WORLDS, World};

const DEFAULT_WORLD: &str = BUILT_IN_WORLDS[0].1;

#[test]
fn built_in_worlds_have_their_stated_sizes() {
    let sizes = BUILT_IN_WORLDS.map(|(_, text)| {
        let world = World::parse(text).unwrap();
        (
            world.get_definition().regions.len(),
            world.get_definition().borders.len(),
        )
    });
    assert_eq!(sizes, [(60, 180), (600, 1800)]);
}

#[test]
fn terrain_has_no_seam_at_any_border() {
    let world = World::parse(DEFAULT_WORLD).unwrap();
    let regions: Vec<_> = (0..60)
        .map(|id| world.generate_region(RegionId(id), Duration::ZERO).unwrap())
        .collect();
    let get_water = |region: RegionId| &regions[region.0 as usize].1.columns[1];
    let mut max_difference = 0;
    for (definition, _) in &regions {
        for link in &definition.links {
            for (&cell, &peer_cell) in link.local_cells.iter().zip(&link.peer_cells) {
                let difference = get_water(definition.id)[cell as usize]
                    .abs_diff(get_water(link.peer)[peer_cell as usize]);
                max_difference = max_difference.max(difference);
            }
        }
    }
    assert!(
        (1..100_000).contains(&max_difference),
        "max_difference is {max_difference}"
    );
}

#[test]
fn byte_order_mark_and_crlf_do_not_change_the_world() {
    let variant =
        World::parse(&format!("\u{feff}{}", DEFAULT_WORLD.replace('\n', "\r\n"))).unwrap();
    assert_eq!(
        variant.get_definition(),
        World::parse(DEFAULT_WORLD).unwrap().get_definition()
    );
}

#[test]
fn errors_name_the_parameter_and_value() {
    let cases = [
        ("row_count = 6", "row_count = 0", "row_count 0 is outside"),
        ("row_count = 6", "rows = 6", "unknown field `rows`"),
        (
            "region_width = 64",
            "region_width = 4000000",
            "region_width * region_height 256000000",
        ),
        ("default_hz = 1", "default_hz = nan", "tick_hz NaN"),
        ("slow_hz = 0.1", "", "ticks.slow_hz is missing"),
        ("[0, 5]", "[0, 6]", "ticks.slow_rows is [0, 6]"),
        ("[2, 2]", "[10, 2]", "fast_zones[0].center is [10, 2]"),
        (
            "move_interval_s = 15",
            "move_interval_s = 0",
            "move_interval_s is 0",
        ),
        ("seed = 7", "seed = 7\nescrow_bound = 0", "escrow_bound 0"),
        (
            "[planet]",
            "[[quantities]]\nname = 'ore'\n[planet]",
            "\"ore\" is defined twice",
        ),
    ];
    for (original, replacement, expected_text) in cases {
        let message = World::parse(&DEFAULT_WORLD.replace(original, replacement))
            .unwrap_err()
            .to_string();
        assert!(
            message.contains(expected_text),
            "{message:?} lacks {expected_text:?}"
        );
    }
}

#[test]
fn documented_example_is_valid() {
    let manual = std::fs::read_to_string(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../docs/world-files.md"
    ))
    .unwrap();
    let example = manual
        .split("```")
        .find_map(|block| block.strip_prefix("toml"))
        .unwrap();
    let (_, contents) = World::parse(example)
        .unwrap()
        .generate_region(RegionId(0), Duration::ZERO)
        .unwrap();
    assert_eq!(contents.columns[3], [1000; 4096]);
}
