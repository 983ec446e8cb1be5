//! The cell map of a removal.

use std::fmt::Write;

use zinc_flux_api::parse_cell_map;

use super::{apply_edits, select_sample};

const SAMPLES: [&str; 2] = [
    "cell,heir_cell\n0,5\n1,7\n2,5\n3,1024\n",
    "\u{feff}Süd;;\r\nheir_cell;note;cell\r\n\"5\";\"a;b\";1\r\n;;\r\n7;;0\r\n",
];

/// Parses a cell map. An accepted one must equal that of its clean form.
pub fn fuzz_cell_map(input: &[u8]) {
    let (sample, edits) = select_sample(&SAMPLES, input);
    let Ok(heir_cells) = parse_cell_map(&apply_edits(sample.as_bytes(), edits)) else {
        return;
    };
    let mut text = "cell,heir_cell\n".to_owned();
    for (cell, heir_cell) in heir_cells.iter().enumerate() {
        writeln!(text, "{cell},{heir_cell}").expect("a string accepts every write");
    }
    assert_eq!(parse_cell_map(text.as_bytes()).ok(), Some(heir_cells));
}
