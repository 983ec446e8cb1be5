//! Arguments of the `region` commands. Doc comments in this file are the text of `--help`.

use std::path::PathBuf;

use clap::Args;

#[derive(Args)]
#[group(multiple = false)]
#[command(next_help_heading = "Destination (required unless the region's cells are empty)")]
pub struct DestinationArguments {
    /// Add all cells to this cell of the heir
    #[arg(long, value_name = "CELL")]
    pub to_cell: Option<u32>,
    /// A CSV file with the columns `cell` and `heir_cell`, and one row for each cell
    #[arg(long, value_name = "FILE")]
    pub cell_map: Option<PathBuf>,
    /// Add cell i to cell i modulo the heir's cell count, wherever that lies
    #[arg(long)]
    pub modulo: bool,
}
